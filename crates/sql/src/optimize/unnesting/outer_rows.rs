//! The input of an operator, while its subqueries are joined to it one after another.

use std::mem;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, Expr, JoinType, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan,
    MaterializedCteScan, SortExpr, SubqueryAlias, lit, when,
};

use super::Unnester;
use super::decorrelation::{Decorrelator, Relation};
use super::domain::is_domain_value;
use super::references::Parameters;
use crate::optimize::plans::{
    add_filter, add_sort, add_window, any_expression, any_operator, convert_columns, create_join,
    create_projection, find_order_source, inline_cte, is_volatile, list_columns, name_expression,
    replace_columns,
};

/// A larger plan is not copied for a domain, so that a chain of lateral joins cannot double the
/// plan at each step.
const MAX_COPIED_OPERATOR_COUNT: usize = 64;

pub(super) struct OuterRows<'a> {
    pub(super) unnester: &'a Unnester,
    /// The outer rows with the columns that have been joined so far.
    pub(super) plan: LogicalPlan,
    /// Each subquery expression that has been joined, with its guard and its value.
    pub(super) values: Vec<(Expr, Option<Expr>, Expr)>,
    /// A condition on `source` that holds in each row that evaluates the current subquery.
    pub(super) guard: Option<Expr>,
    /// The order that the rows get back after the joins.
    order: Vec<SortExpr>,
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
        Self {
            unnester,
            plan: source.clone(),
            values: Vec::new(),
            guard: None,
            order: Vec::new(),
            source,
            shared,
        }
    }

    /// As [`Self::new`], but the rows of a sorted `source` stay sorted.
    pub(super) fn with_order(unnester: &'a Unnester, source: LogicalPlan) -> Result<Self> {
        if !matches!(find_order_source(&source), LogicalPlan::Sort(_)) {
            return Ok(Self::new(unnester, source));
        }
        let rows = Decorrelator::without_parameters(unnester).decorrelate_input(&source)?;
        Ok(Self { order: rows.order, ..Self::new(unnester, rows.plan) })
    }

    pub(super) fn into_plan(mut self) -> Result<LogicalPlan> {
        Ok(add_sort(self.take_plan()?, self.order))
    }

    /// Returns the joined rows. The outer rows are materialised only if a domain reads them too.
    fn take_plan(&mut self) -> Result<LogicalPlan> {
        let plan = mem::take(&mut self.plan);
        let Some((id, shared)) = self.shared.take() else { return Ok(plan) };
        if MaterializedCteScan::find_in(&plan, id)?.len() == 1 {
            return inline_cte(plan, id, &shared);
        }
        let cte = MaterializedCte::try_new(id, "outer rows", shared.into(), plan.into())?;
        Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)))
    }

    /// Finds the parameters of `subquery`, and returns it with the decorrelator for them.
    pub(super) fn capture(
        &mut self,
        subquery: LogicalPlan,
    ) -> Result<(LogicalPlan, Decorrelator<'a>)> {
        let unnester = self.unnester;
        let (subquery, mut parameters) =
            Parameters::capture(subquery, self.source.schema(), unnester)?;
        if !parameters.columns.is_empty() && is_volatile(&subquery) {
            let row_id = unnester.create_column();
            let numbered =
                Self::new(unnester, add_window(self.take_plan()?, row_number(), &row_id)?);
            (self.plan, self.source, self.shared) =
                (numbered.plan, numbered.source, numbered.shared);
            parameters.add_row_id(&row_id, unnester);
        }
        let outer_rows = add_filter(self.source.clone(), self.guard.clone())?;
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

    /// Prepares `relation` for its join to the outer rows, and unnests its own subqueries.
    pub(super) fn create_join_input(
        &self,
        relation: Relation,
        select_list: Vec<Expr>,
        parameters: &Parameters,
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
            self.guard_outer_values(parameters.substitute(condition, &parameters.columns)?)
        });
        let conditions = conditions.collect::<Result<_>>()?;
        let marker = columns.split_off(column_count).swap_remove(0);
        Ok(JoinInput { plan: LogicalPlan::SubqueryAlias(alias), conditions, columns, marker })
    }

    /// Makes `condition` compute a value from outer columns, which may fail, only under the guard.
    fn guard_outer_values(&self, condition: Expr) -> Result<Expr> {
        let Some(guard) = &self.guard else { return Ok(condition) };
        let guard_node = |node: Expr| {
            let is_outer = node.column_refs().iter().all(|it| self.source.schema().has_column(it));
            if !is_outer || !node.any_column_refs() || node.try_as_col().is_some() {
                return Ok(Transformed::no(node));
            }
            Ok(Transformed::new(when(guard.clone(), node).end()?, true, TreeNodeRecursion::Jump))
        };
        condition.transform_down(guard_node).data()
    }
}

/// Returns whether `plan` is small, and returns the same rows whenever it is evaluated.
pub(super) fn can_copy(plan: &LogicalPlan) -> bool {
    let mut operator_count = 0;
    !any_operator(plan, |operator| {
        operator_count += 1;
        let depends_on_order = match operator {
            LogicalPlan::Aggregate(aggregate) => !aggregate.aggr_expr.iter().all(is_domain_value),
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
