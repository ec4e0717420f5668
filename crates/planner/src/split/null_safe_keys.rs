//! Makes `IS NOT DISTINCT FROM` a key of a join that also has `=` keys.
//!
//! A hash join compares NULLs in one way for all its keys. So the `=` keys become null-safe too, and
//! one input drops the rows in which they are NULL. A full join instead gets a key that those rows fail.

use std::sync::Arc;

use datafusion::common::{JoinSide, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, is_not_null, lit};
use datafusion::physical_expr::{PhysicalExprRef, conjunction, conjunction_opt, split_conjunction};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use itertools::Itertools;
use shoal_functions::fallibility::can_physical_expr_fail;

use super::columns::{list_read_columns, reindex_columns};
use super::join::{Join, SIDES};
use crate::PlanRef;
use crate::ordering::has_order;

/// Returns `plan`, with further keys if it is a hash join whose filter has null-safe equalities.
pub(crate) fn extract_null_safe_keys(plan: PlanRef) -> Result<PlanRef> {
    let Some((join, original)) = Join::from_plan(&plan).zip(plan.downcast_ref::<HashJoinExec>())
    else {
        return Ok(plan);
    };
    let side = SIDES.into_iter().find(|&side| join.drops_unmatched_rows(side));
    let Some(filter) = original.filter() else { return Ok(plan) };
    let (mut keys, mut conditions) = (original.on().to_vec(), Vec::new());
    for condition in split_conjunction(filter.expression()) {
        match parse_null_safe_equality(condition, filter) {
            Some(pair) => keys.push(pair),
            None => conditions.push(Arc::clone(condition)),
        }
    }
    if keys.len() == original.on().len() || !join.can_shuffle() || has_order(&plan) {
        return Ok(plan);
    }
    let mut children = plan.children().into_iter().cloned().collect_vec();
    if !join.matches_nulls() {
        let tested_keys = join.get_keys(side.unwrap_or(JoinSide::Left)).into_iter();
        let has_no_nulls = conjunction(tested_keys.map(is_not_null).collect::<Result<Vec<_>>>()?);
        match side {
            Some(side) => {
                let input = Arc::clone(join.get_input(side));
                children[side as usize] = Arc::new(FilterExec::try_new(has_no_nulls, input)?);
            }
            None => keys.push((has_no_nulls, lit(true))),
        }
    }
    let filter = conjunction_opt(conditions).map(|condition| {
        JoinFilter::new(condition, filter.column_indices().to_vec(), Arc::clone(filter.schema()))
    });
    (original.builder().with_on(keys).with_filter(filter))
        .with_null_equality(NullEquality::NullEqualsNull)
        .with_new_children(children)?
        .recompute_properties()
        .build_exec()
}

/// Returns the operands of `condition` in terms of the left and of the right input.
fn parse_null_safe_equality(
    condition: &PhysicalExprRef,
    filter: &JoinFilter,
) -> Option<(PhysicalExprRef, PhysicalExprRef)> {
    let equality = condition
        .downcast_ref::<BinaryExpr>()
        .filter(|it| *it.op() == Operator::IsNotDistinctFrom)?;
    let origins = filter.column_indices();
    let parse_operand = |operand: &PhysicalExprRef| {
        let sides = list_read_columns([operand]).into_iter().map(|it| origins[it].side);
        // A key is evaluated for every row, and the filter only for those that match.
        let data_type = operand
            .data_type(filter.schema())
            .ok()
            .filter(|it| !it.is_nested() && !can_physical_expr_fail(operand, filter.schema()))?;
        let key = reindex_columns(operand, |column| origins[column].index).ok()?;
        Some((sides.dedup().exactly_one().ok()?, data_type, key))
    };
    match (parse_operand(equality.left())?, parse_operand(equality.right())?) {
        ((JoinSide::Left, left_type, left), (JoinSide::Right, right_type, right))
        | ((JoinSide::Right, right_type, right), (JoinSide::Left, left_type, left)) => {
            (left_type == right_type).then_some((left, right))
        }
        _ => None,
    }
}
