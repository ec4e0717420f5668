//! The input of an operator, while its subqueries are joined to it one after another.

use std::mem;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{
    Distinct, Expr, JoinType, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan,
    MaterializedCteScan, SubqueryAlias, lit,
};

use super::Unnester;
use super::decorrelation::{Decorrelator, Relation};
use super::plans::{
    add_filter, any_expression, any_operator, convert_columns, create_join, create_projection,
    list_columns, name_expression, replace_columns,
};
use super::references::Parameters;

/// A larger plan is not copied for a domain, so that a chain of lateral joins cannot double the
/// plan at each step.
const MAX_COPIED_OPERATOR_COUNT: usize = 64;

pub(super) struct OuterRows<'a> {
    pub(super) unnester: &'a Unnester,
    /// The outer rows with the columns that have been joined so far.
    pub(super) plan: LogicalPlan,
    /// Each subquery expression that has been joined, and its value.
    pub(super) values: Vec<(Expr, Expr)>,
    /// The outer rows before any join, from which domains are computed.
    source: LogicalPlan,
    /// The plan that `source` scans, if it must be evaluated only once.
    shared: Option<(MaterializedCteId, LogicalPlan)>,
}

/// A decorrelated subquery as the right input of a join. No outer column has one of its names.
#[derive(Clone)]
pub(super) struct JoinInput {
    pub(super) plan: LogicalPlan,
    /// Selects the rows of `plan` that belong to an outer row.
    pub(super) conditions: Vec<Expr>,
    /// The select list of the subquery.
    pub(super) columns: Vec<Expr>,
    /// A column that is true, and so is NULL only where an outer join found no row.
    pub(super) marker: Expr,
}

impl<'a> OuterRows<'a> {
    pub(super) fn new(unnester: &'a Unnester, mut source: LogicalPlan) -> Self {
        let shared = (!can_copy(&source)).then(|| {
            let id = MaterializedCteId::next();
            let scan = MaterializedCteScan::new(id, "outer rows", Arc::clone(source.schema()));
            let scan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan));
            (id, mem::replace(&mut source, scan))
        });
        Self { unnester, plan: source.clone(), values: Vec::new(), source, shared }
    }

    /// Returns the joined rows. The outer rows are materialised only if a domain reads them too.
    pub(super) fn into_plan(self) -> Result<LogicalPlan> {
        let Some((id, mut shared)) = self.shared else { return Ok(self.plan) };
        if MaterializedCteScan::find_in(&self.plan, id)?.len() > 1 {
            let cte = MaterializedCte::try_new(id, "outer rows", shared.into(), self.plan.into())?;
            return Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)));
        }
        let replace_scan = |operator| match operator {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id == id => {
                Ok(Transformed::yes(mem::take(&mut shared)))
            }
            _ => Ok(Transformed::no(operator)),
        };
        self.plan.transform_up(replace_scan).data()
    }

    /// Finds the parameters of `subquery`, and returns it with the decorrelator for them.
    pub(super) fn capture(&self, subquery: LogicalPlan) -> Result<(LogicalPlan, Decorrelator<'a>)> {
        let (unnester, outer_rows) = (self.unnester, self.source.clone());
        let (subquery, parameters) = Parameters::capture(subquery, outer_rows.schema(), unnester)?;
        Ok((subquery, Decorrelator { unnester, outer_rows, parameters }))
    }

    pub(super) fn join(&mut self, input: JoinInput, join_type: JoinType) -> Result<()> {
        let join = create_join(mem::take(&mut self.plan), input.plan, join_type, input.conditions)?;
        self.plan = LogicalPlan::Join(join);
        Ok(())
    }

    pub(super) fn filter(&mut self, condition: Expr) -> Result<()> {
        self.plan = add_filter(mem::take(&mut self.plan), [condition])?;
        Ok(())
    }
}

impl Decorrelator<'_> {
    /// Prepares `relation` for its join to the outer rows, and unnests its own subqueries.
    pub(super) fn create_join_input(
        &self,
        relation: Relation,
        select_list: Vec<Expr>,
    ) -> Result<JoinInput> {
        let column_count = select_list.len();
        let outputs = select_list.into_iter().chain([lit(true)]);
        let outputs = outputs.map(|expr| name_expression(expr, self.unnester.create_column()));
        let outputs = outputs.chain(convert_columns(&relation.list_added_columns())).collect();
        let plan = create_projection(self.unnester.unnest_plan(relation.plan)?, outputs)?;
        let schema = Arc::clone(plan.schema());
        // The output of a mark join gets the qualifier of this input.
        let alias = SubqueryAlias::try_new(Arc::new(plan), self.unnester.create_column().name)?;
        let mut columns = list_columns(&alias.schema);
        let conditions = relation.conditions.into_iter().map(|condition| {
            let condition = replace_columns(condition, &schema, &columns)?;
            self.parameters.substitute(condition, &self.parameters.columns)
        });
        let conditions = conditions.collect::<Result<_>>()?;
        let marker = columns.split_off(column_count).swap_remove(0);
        Ok(JoinInput { plan: LogicalPlan::SubqueryAlias(alias), conditions, columns, marker })
    }
}

/// Returns whether `plan` is small, and returns the same rows whenever it is evaluated.
fn can_copy(plan: &LogicalPlan) -> bool {
    let mut operator_count = 0;
    !any_operator(plan, |operator| {
        operator_count += 1;
        let depends_on_order = match operator {
            LogicalPlan::Aggregate(aggregate) => !aggregate.aggr_expr.is_empty(),
            LogicalPlan::AsOfJoin(_)
            | LogicalPlan::Distinct(Distinct::On(_))
            | LogicalPlan::Limit(_)
            | LogicalPlan::Window(_) => true,
            _ => false,
        };
        depends_on_order
            || any_expression(operator, Expr::is_volatile)
            || operator_count > MAX_COPIED_OPERATOR_COUNT
    })
}
