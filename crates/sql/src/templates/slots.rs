//! Separates a bound plan from what differs between the queries of one template.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, TableReference, internal_datafusion_err};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, LogicalPlan, LogicalTableSource, MaterializedCteId,
    MaterializedCtePlan, TableSource, lit,
};
use shoal_functions::deadline::check_deadline;
use shoal_functions::result_size::FoldingLimit;

use crate::optimize::plans::{any_node, simplify_expression};

/// Further constants stay in the plan.
const MAX_SLOT_COUNT: usize = 256;
const MAX_CTE_COUNT: usize = 64;
/// The optimiser turns a shorter `IN` list into comparisons, unless it has literals of one of
/// [`SHORT_LIST_TYPES`]. A list of such slots is padded with its last item, so that it is kept too.
const MIN_KEPT_LIST_LENGTH: usize = 4;
const SHORT_LIST_TYPES: [DataType; 4] =
    [DataType::Int32, DataType::Int64, DataType::Float32, DataType::Float64];

/// The binder's IDs are unique in the process, so no two queries would have equal plans.
static CTE_IDS: LazyLock<[MaterializedCteId; MAX_CTE_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|_| MaterializedCteId::next()));

/// The values and the tables of one query.
#[derive(Default)]
pub(super) struct Arguments {
    /// Equal constants have one slot, so that the optimiser still finds equal expressions.
    pub(super) values: Vec<ScalarValue>,
    pub(super) sources: Vec<(TableReference, Arc<dyn TableSource>)>,
}

/// Returns `plan` with the same IDs for its materialised queries as any other query of its form.
pub(super) fn renumber_ctes(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut ids = Vec::new();
    let renumber = |mut operator| {
        let id = match &mut operator {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)) => &mut cte.id,
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => &mut scan.id,
            _ => return Ok(Transformed::no(operator)),
        };
        *id = *CTE_IDS.get(find_or_push(&mut ids, *id, PartialEq::eq)).unwrap_or(id);
        Ok(Transformed::yes(operator))
    };
    plan.transform_down(renumber).data()
}

impl Arguments {
    /// Returns `plan` with a variable for each constant that a column is compared with. The optimiser
    /// cannot read a variable, so its result is right for any values.
    pub(super) fn extract(plan: LogicalPlan) -> Result<(LogicalPlan, Self)> {
        let mut arguments = Self::default();
        let plan = plan.transform_down(|operator| {
            check_deadline()?;
            if let LogicalPlan::TableScan(scan) = &operator {
                arguments.sources.push((scan.table_name.clone(), Arc::clone(&scan.source)));
            }
            operator.map_expressions(|it| it.transform_down(|node| Ok(arguments.add_slots(node))))
        });
        Ok((plan.data()?, arguments))
    }

    fn add_slots(&mut self, mut node: Expr) -> Transformed<Expr> {
        let is_column = |expr: &Expr| matches!(expr, Expr::Column(_));
        match &mut node {
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if is_column(left) && op.negate().is_some() && op.swap().is_some() =>
            {
                self.add_slot(right)
            }
            Expr::Between(Between { expr, low, high, .. }) if is_column(expr) => {
                self.add_slot(low);
                self.add_slot(high);
            }
            Expr::InList(InList { expr, list, .. }) if is_column(expr) => {
                list.iter_mut().for_each(|item| self.add_slot(item));
                if let [_, .., last @ Expr::ScalarVariable(field, _)] = &list[..]
                    && SHORT_LIST_TYPES.contains(field.data_type())
                {
                    list.resize(list.len().max(MIN_KEPT_LIST_LENGTH), last.clone());
                }
            }
            _ => return Transformed::no(node),
        }
        Transformed::yes(node)
    }

    fn add_slot(&mut self, operand: &mut Expr) {
        if self.values.len() < MAX_SLOT_COUNT
            && let Some(value) = evaluate_operand(operand)
        {
            let field = Field::new("", value.data_type(), false).into();
            // `ScalarValue` ignores the time zone in a comparison.
            let is_same =
                |a: &ScalarValue, b: &ScalarValue| a == b && a.data_type() == b.data_type();
            let index = find_or_push(&mut self.values, value, is_same);
            *operand = Expr::ScalarVariable(field, vec![format!("${index}")]);
        }
    }

    /// The inverse of [`Self::extract`], also for the optimised plan.
    pub(super) fn fill_slots(&self, template: &LogicalPlan) -> Result<LogicalPlan> {
        let fill_slot = |mut node| match &mut node {
            Expr::InList(InList { list, .. }) => {
                list.dedup_by(|item, previous| {
                    matches!(item, Expr::ScalarVariable(..)) && item == previous
                });
                Ok(Transformed::yes(node))
            }
            Expr::ScalarVariable(_, names) => {
                let value = names[0][1..].parse().ok().and_then(|it: usize| self.values.get(it));
                let value =
                    value.ok_or_else(|| internal_datafusion_err!("{names:?} has no value"))?;
                Ok(Transformed::yes(lit(value.clone())))
            }
            _ => Ok(Transformed::no(node)),
        };
        let fill_operator = |mut operator| {
            if let LogicalPlan::TableScan(scan) = &mut operator {
                let name = &scan.table_name;
                let source = self.sources.iter().find(|it| it.0 == *name);
                let source =
                    source.ok_or_else(|| internal_datafusion_err!("{name} is not pinned"))?;
                scan.source = Arc::clone(&source.1);
            }
            let filled = operator.map_expressions(|expr| expr.transform_down(fill_slot))?;
            Ok(Transformed::yes(filled.data))
        };
        template.clone().transform_up(fill_operator).data()
    }
}

/// Returns the value of a constant such as `now() - interval '1 day'`. NULL and booleans decide
/// conditions, so they stay in the plan.
fn evaluate_operand(operand: &Expr) -> Option<ScalarValue> {
    let is_variable = |node: &Expr| match node {
        Expr::Literal(..) | Expr::Cast(_) | Expr::Negative(_) => false,
        Expr::BinaryExpr(binary) => !binary.op.is_numerical_operators(),
        Expr::ScalarFunction(_) => node.is_volatile_node(),
        _ => true,
    };
    let value = match operand {
        Expr::Literal(value, None) => value.clone(),
        _ if any_node(operand, is_variable) => return None,
        _ => {
            let _limit = FoldingLimit::enter();
            simplify_expression(operand.clone(), &DFSchema::empty().into()).as_literal()?.clone()
        }
    };
    let is_excluded = matches!(value, ScalarValue::Boolean(_)) || value.data_type().is_nested();
    (!is_excluded && !value.is_null()).then_some(value)
}

fn find_or_push<T>(items: &mut Vec<T>, item: T, is_same: impl Fn(&T, &T) -> bool) -> usize {
    items.iter().position(|it| is_same(it, &item)).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

/// Returns `plan` without references to the snapshots of its tables.
pub(super) fn remove_sources(plan: LogicalPlan) -> Result<LogicalPlan> {
    let remove_source = |mut operator| {
        if let LogicalPlan::TableScan(scan) = &mut operator {
            scan.source = Arc::new(LogicalTableSource::new(scan.source.schema()));
        }
        Ok(Transformed::yes(operator))
    };
    plan.transform_up(remove_source).data()
}
