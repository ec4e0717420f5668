//! Separates the joined tables of a decoded fragment from it, so that a refresh can follow their changes.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinSide, Result, Statistics};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateOutputMode,
};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use shoal_scan::{RowSetReader, Split, TableScanExec, separate_row_sets};

use super::columns::{list_columns, list_output_expressions};
use super::distribution::get_column_index;
use super::join::Join;
use super::window::list_window_functions;
use crate::PlanRef;
use crate::analysis::{has_limit, list_operators, list_scans};
use crate::operators::{Concat, OperatorExec};

/// A table that is the build side of a join. A probe row depends only on its rows of the same key.
pub struct JoinedTable {
    /// The original scan.
    pub scan: TableScanExec,
    /// It reads the rows that pass the scan's deletes and time ranges.
    pub reader: RowSetReader,
    /// The build side without those. Its scan has no splits.
    pub plan: PlanRef,
    /// The index of an integer key among the columns of `scan`.
    pub key_index: usize,
    /// The earlier joined table that has the probe key. `None` stands for the tasks' scan.
    pub probe_table: Option<usize>,
    /// The probe key among the columns of that table's scan.
    pub probe_key_index: usize,
}

impl JoinedTable {
    /// A larger table is always joined only with the rows that have the keys of the probe rows.
    pub const MAX_WHOLE_ROW_COUNT: u64 = 500_000;

    /// Returns `plan`, which contains [`Self::plan`], with `splits` for this table.
    pub fn assign_splits(&self, plan: PlanRef, splits: Vec<Split>) -> Result<PlanRef> {
        let mut splits = Some(splits);
        let replace_scan = |operator: PlanRef| {
            let scan = operator.downcast_ref().filter(|scan| self.has_scan(scan));
            let Some((scan, splits)) = scan.and_then(|scan| Some((scan, splits.take()?))) else {
                return Ok(Transformed::no(operator));
            };
            let (predicate, schema) = (scan.get_predicate().cloned(), operator.schema());
            let statistics = Statistics::new_unknown(&schema);
            // A scan without splits would read those of the tasks.
            Ok(Transformed::yes(match splits.is_empty() {
                true => Arc::new(EmptyExec::new(schema)) as PlanRef,
                false => Arc::new(TableScanExec::new(
                    scan.get_spec().clone(),
                    predicate,
                    splits,
                    statistics,
                )),
            }))
        };
        plan.transform_up(replace_scan).data()
    }

    /// Returns whether `scan` is that of [`Self::plan`].
    pub fn has_scan(&self, scan: &TableScanExec) -> bool {
        list_scans(&self.plan).any(|own| Arc::ptr_eq(own.get_spec(), scan.get_spec()))
    }
}

/// Returns the tables that the last leaf of `fragment` is joined with by an integer key, lowest first,
/// and the fragment with their [`JoinedTable::plan`]s. Other build sides stay as they are.
pub fn separate_joined_tables(fragment: &PlanRef) -> Result<(PlanRef, Vec<JoinedTable>)> {
    let mut children = Vec::from_iter(fragment.children().into_iter().cloned());
    let Some(probe) = children.last_mut() else { return Ok((Arc::clone(fragment), Vec::new())) };
    let mut tables;
    (*probe, tables) = separate_joined_tables(probe)?;
    if let Some(table) = find_joined_table(fragment, &children, &tables)? {
        children[0] = Arc::clone(&table.plan);
        tables.push(table);
    }
    let mut children = children.into_iter();
    let replace_child = |_| Ok(Transformed::yes(children.next().expect("each child has a copy")));
    Ok((Arc::clone(fragment).map_children(replace_child).data()?, tables))
}

/// `inputs` are those of `operator`, in which `lower_tables` have been separated.
fn find_joined_table(
    operator: &PlanRef,
    inputs: &[PlanRef],
    lower_tables: &[JoinedTable],
) -> Result<Option<JoinedTable>> {
    let trace_keys = || {
        let join = operator.downcast_ref::<HashJoinExec>().filter(|join| !join.null_aware)?;
        let (build_key, probe_key) = join.on().first()?;
        let output_index = get_column_index(build_key)?;
        let is_supported = !Join::from_plan(operator)?.matches_nulls()
            && inputs[0].schema().field(output_index).data_type().is_signed_integer()
            && list_operators(&inputs[0]).all(maps_rows_independently);
        let build = trace_scan_column(&inputs[0], output_index).filter(|_| is_supported)?;
        let (probe, probe_key_index) = trace_scan_column(&inputs[1], get_column_index(probe_key)?)?;
        let probe_table = lower_tables.iter().position(|table| table.has_scan(probe));
        // Only the tasks' scan has masks, whose keys select the rows of a large table.
        let row_counts = build.0.get_splits().iter().map(|split| split.row_count);
        let is_large = row_counts.fold(0, u64::saturating_add) > JoinedTable::MAX_WHOLE_ROW_COUNT;
        let is_followed = probe.get_splits().is_empty()
            && !(build.0.is_indexed() && is_large && probe_table.is_some());
        is_followed.then_some((build.0.clone(), build.1, probe_table, probe_key_index))
    };
    let Some((scan, key_index, probe_table, probe_key_index)) = trace_keys() else {
        return Ok(None);
    };
    let remove_splits = |operator: PlanRef| {
        Ok(match operator.is::<TableScanExec>() {
            true => Transformed::yes(Arc::new(scan.with_splits(Vec::new())) as PlanRef),
            false => Transformed::no(operator),
        })
    };
    let (plan, reader) =
        separate_row_sets(Arc::clone(&inputs[0]).transform_up(remove_splits).data()?)?;
    Ok(Some(JoinedTable { scan, reader, plan, key_index, probe_table, probe_key_index }))
}

/// Returns whether `operator` has at most one input, and its output for each row is independent of the
/// other rows. That does not hold for a window or a limit.
fn maps_rows_independently(operator: &PlanRef) -> bool {
    let is_row_operator = operator.is::<TableScanExec>()
        || list_output_expressions(operator).is_some()
        || keeps_columns(operator) && list_window_functions(operator).is_none();
    is_row_operator && !has_limit(operator)
}

/// Returns whether `operator` has one input, and the rows and columns of that as its first columns.
fn keeps_columns(operator: &PlanRef) -> bool {
    operator.is::<SortExec>() && !has_limit(operator)
        || list_window_functions(operator).is_some()
        || operator.is::<OperatorExec<Concat>>() && operator.children().len() == 1
}

/// Follows a column to its scan, through filters, projections, windows and joins. An outer join may have
/// replaced a value of its build side by NULL. Above a window, a row also depends on other rows of the scan.
pub fn trace_scan_column(plan: &PlanRef, column_index: usize) -> Option<(&TableScanExec, usize)> {
    let (leaf, column_index) = trace_column(plan, column_index, false)?;
    Some((leaf.downcast_ref()?, column_index))
}

/// Returns a leaf and its column that has every value of a column of `plan`, other than NULL. It also
/// follows the keys, minimums and maximums of aggregates.
pub fn trace_leaf_column(plan: &PlanRef, column_index: usize) -> Option<(&PlanRef, usize)> {
    trace_column(plan, column_index, true)
}

/// Returns the input column that has every value of a column of `aggregate`.
fn trace_aggregate_column(
    aggregate: &AggregateExec,
    column_index: usize,
) -> Option<PhysicalExprRef> {
    let (group_by, functions) = (aggregate.group_expr(), aggregate.aggr_expr());
    if let Some((key, _)) = group_by.expr().get(column_index) {
        return Some(Arc::clone(key));
    }
    let (key_count, mode) = (group_by.num_group_exprs(), aggregate.mode());
    let (earlier, later) = functions.split_at_checked(column_index.checked_sub(key_count)?)?;
    let function =
        later.first().filter(|it| matches!(it.fun().name(), "min" | "max") && !it.is_distinct());
    let function = function.filter(|_| mode.output_mode() == AggregateOutputMode::Final)?;
    if mode.input_mode() == AggregateInputMode::Raw {
        return function.expressions().pop();
    }
    let state_counts = earlier.iter().map(|it| Some(it.state_fields().ok()?.len()));
    list_columns(&aggregate.input().schema())
        .into_iter()
        .nth(key_count + state_counts.sum::<Option<usize>>()?)
}

fn trace_column(
    plan: &PlanRef,
    column_index: usize,
    follows_aggregates: bool,
) -> Option<(&PlanRef, usize)> {
    if plan.children().is_empty() {
        return Some((plan, column_index));
    }
    let (child_index, column) = match Join::from_plan(plan) {
        None if follows_aggregates && let Some(aggregate) = plan.downcast_ref() => {
            (0, trace_aggregate_column(aggregate, column_index)?)
        }
        None if keeps_columns(plan) => {
            (0, list_columns(&plan.children()[0].schema()).into_iter().nth(column_index)?)
        }
        None => (0, list_output_expressions(plan)?.swap_remove(column_index)),
        Some(join) => match join.trace_columns(&[column_index]) {
            Some((JoinSide::Right, mut columns)) => (1, columns.remove(0)),
            Some((side, mut columns)) => match join.find_equal_keys(side, &columns) {
                Some(mut keys) => (1, keys.remove(0)),
                None => (0, columns.remove(0)),
            },
            None => {
                let [build, probe] =
                    [0, 1].map(|index| list_columns(&plan.children()[index].schema()));
                let sides = [Vec::from_iter(build.iter().map(Some)), vec![None; probe.len()]];
                (0, Arc::clone(join.select_columns([&sides[0], &sides[1]], None)[column_index]?))
            }
        },
    };
    trace_column(plan.children()[child_index], get_column_index(&column)?, follows_aggregates)
}
