//! Tries `ORDER BY … LIMIT` on a prefix of the sorted table first (Carey and Kossmann, "On Saying
//! 'Enough Already!' in SQL", 1997).
//!
//! The prefix is the rows of the files with the best bounds, or the first few rows before a join of
//! facts, or both. No row outside it sorts before a row in it. So if it gives as many result rows as
//! the limit, those are the answer, and otherwise an alternative plan reads all rows.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::stats::Precision;
use datafusion::common::{JoinSide, Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Literal, lit};
use datafusion::physical_expr::{
    PhysicalExprRef, PhysicalSortExpr, conjunction, split_conjunction,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use itertools::Itertools;
use shoal_core::{InputMode, TestSwitch};
use shoal_scan::{ScanSpec, Split, TableScanExec, get_field_id};

use super::columns::{create_column, list_columns, list_output_expressions};
use super::distribution::get_column_index;
use super::join::Join;
use super::key_filter::list_group_keys;
use super::key_pruning::prune_by_join_keys;
use super::top_rows::select_top_rows;
use super::{Splitter, Subplan};
use crate::analysis::{count_scanned_rows, is_deterministic};
use crate::operators::Exchange;
use crate::ordering::{has_order, rebuild_plan, sort_plan};
use crate::{JoinChoice, PlanRef};

/// The keys of the prefix must stay few enough for a [`super::ScanFilter`].
const MAX_LIMIT: usize = 1000;
/// The prefix before a join has this many rows for each of the limit, and some more.
const PREFIX_ROWS_PER_RESULT_ROW: usize = 4;
const EXTRA_PREFIX_ROW_COUNT: usize = 100;
/// With fewer expected rows for each of the limit, the prefix would often be too short.
const MIN_ROWS_PER_RESULT_ROW: f64 = 1000.0;
/// A join with fewer rows costs little more than the scan of the sorted table.
const MIN_JOINED_ROW_COUNT: f64 = 500_000.0;
/// The joined table's filters may be expected to keep this much less than those of the sorted table.
const MIN_RELATIVE_SHARE: f64 = 0.25;
/// A smaller scan costs about as much as the stage that a short prefix wastes.
const MIN_SCANNED_ROW_COUNT: f64 = 2e6;
/// The files of the prefix have between these shares of the scan's rows.
const MIN_FILE_SHARE: f64 = 1.0 / 24.0;
const MAX_FILE_SHARE: f64 = 0.4;

/// An operator whose rows each derive from rows of an input that have their first sort key.
struct PathStep<'a> {
    operator: &'a PlanRef,
    input_index: usize,
    /// The columns of that input that are the leading sort keys.
    key_columns: Vec<usize>,
}

impl Splitter<'_> {
    /// Returns the plan for the case that a prefix suffices, or `None` if all rows are to be read.
    pub(super) fn split_speculative_sort(&mut self, sort: &SortExec) -> Result<Option<Subplan>> {
        let Some(limit @ 1..=MAX_LIMIT) = sort.fetch() else { return Ok(None) };
        let is_forced = self.options.join_choice == JoinChoice::Forced;
        let is_allowed = (is_forced || self.options.join_choice == JoinChoice::Measured)
            && !self.options.is_incremental
            && self.assumptions.can_prove()
            && is_deterministic(sort.input())
            && (is_forced
                || self.estimator.estimate_rows(sort.input())
                    >= MIN_ROWS_PER_RESULT_ROW * limit as f64);
        if !is_allowed {
            return Ok(None);
        }
        self.assumptions.set_suspended(true);
        let rows = match self.restrict_to_prefix(sort, limit)? {
            Some(prefix) => Some(self.split(&prefix, false)?),
            None => None,
        };
        self.assumptions.set_suspended(false);
        let Some(mut rows) = rows else { return Ok(None) };
        rows.plan = select_top_rows(&rows, sort)?;
        let rows = self.add_exchange(rows, Vec::new(), 1, InputMode::Partitioned);
        let stage = Exchange::from_plan(&rows).expect("an exchange was added").get_input().stage;
        let is_complete = self.assumptions.exceeds_row_limit(stage, limit as u64 - 1, true);
        Ok(is_complete
            .then(|| Subplan::in_single_task(sort_plan(rows, sort.expr().clone(), sort.fetch()))))
    }

    /// Returns the input of `sort` over a prefix. Its row count is the same in every run.
    fn restrict_to_prefix(&mut self, sort: &SortExec, limit: usize) -> Result<Option<PlanRef>> {
        let is_forced = self.options.join_choice == JoinChoice::Forced;
        let (path, source) = trace_sort_keys(sort);
        let is_large_join = |step: &PathStep| {
            (step.find_joined_input())
                .is_some_and(|it| is_forced || count_scanned_rows(it) >= MIN_JOINED_ROW_COUNT)
        };
        // A prefix of the rows below an aggregate would end within a group.
        let group_index = path.iter().position(|step| step.operator.is::<AggregateExec>());
        // The estimated groups err upwards, and a `LIMIT` of a few groups is often never reached.
        let has_few_groups = |step: &PathStep| {
            list_group_keys(step.operator).is_some_and(|keys| {
                self.estimator.guess_key_count(step.operator.children()[0], &keys)
                    < MIN_ROWS_PER_RESULT_ROW * limit as f64
            })
        };
        if !is_forced && path.iter().any(has_few_groups) {
            return Ok(None);
        }
        let join_index = path[..group_index.unwrap_or(path.len())].iter().rposition(is_large_join);
        if let Some(index) = join_index {
            let step = &path[index];
            let input = step.operator.children()[step.input_index];
            let estimate_share =
                |plan| self.estimator.estimate_rows(plan) / self.estimator.bound_rows(plan);
            let is_unselective =
                |joined| estimate_share(joined) >= MIN_RELATIVE_SHARE * estimate_share(input);
            let is_profitable = count_scanned_rows(input) >= MIN_JOINED_ROW_COUNT
                && path[..=index]
                    .iter()
                    .filter_map(PathStep::find_joined_input)
                    .all(is_unselective);
            if step.key_columns.len() < sort.expr().len()
                || !input.schema().fields().iter().all(|it| is_sortable(it.data_type()))
                || !(is_forced || is_profitable)
            {
                return Ok(None);
            }
        }
        let first_key = match path.last() {
            Some(step) => Some(step.key_columns[0]),
            None => get_column_index(&sort.expr().first().expr),
        };
        let restricted = match (source.downcast_ref::<TableScanExec>(), first_key) {
            (Some(scan), Some(column))
                if is_forced || count_scanned_rows(source) >= MIN_SCANNED_ROW_COUNT =>
            {
                restrict_to_best_files(scan, column, sort.expr().first().options)?
            }
            _ => None,
        };
        if restricted.is_none() && join_index.is_none() {
            return Ok(None);
        }
        let mut plan = restricted.unwrap_or_else(|| Arc::clone(source));
        for (index, step) in path.iter().enumerate().rev() {
            if Some(index) == join_index {
                let row_count = match is_forced {
                    true => limit + 1,
                    false => PREFIX_ROWS_PER_RESULT_ROW * limit + EXTRA_PREFIX_ROW_COUNT,
                };
                let first_rows = select_first_rows(plan, &step.key_columns, sort, row_count);
                plan = self.broadcast_input(&first_rows)?;
                self.estimator.copy_estimate(&first_rows, &plan);
            }
            let mut inputs = step.operator.children().into_iter().cloned().collect_vec();
            inputs[step.input_index] = plan;
            plan = rebuild_plan(step.operator, inputs)?;
        }
        prune_by_join_keys(plan, self.options).map(Some)
    }
}

impl<'a> PathStep<'a> {
    /// If the operator is a join, returns its other input.
    fn find_joined_input(&self) -> Option<&'a PlanRef> {
        self.operator.children().get(1 - self.input_index).copied()
    }
}

/// Follows the first key of `sort` as far down as it is a column. Returns the operators that it passes,
/// from the top, and the one at which it ends.
fn trace_sort_keys(sort: &SortExec) -> (Vec<PathStep<'_>>, &PlanRef) {
    let (mut path, mut operator) = (Vec::new(), sort.input());
    let mut columns = sort.expr().iter().map_while(|key| get_column_index(&key.expr)).collect_vec();
    while !has_order(operator) {
        let join = Join::from_plan(operator);
        let outputs = list_output_expressions(operator).or_else(|| list_group_keys(operator));
        let trace_column = |&column: &usize| match &join {
            Some(join) => {
                let (side, keys) = join.trace_columns(&[column])?;
                Some((usize::from(side == JoinSide::Right), get_column_index(&keys[0])?))
            }
            None => Some((0, get_column_index(outputs.as_ref()?.get(column)?)?)),
        };
        let sources = columns.iter().map_while(trace_column).collect_vec();
        let Some(&(input_index, _)) = sources.first() else { break };
        columns = sources.iter().take_while(|it| it.0 == input_index).map(|it| it.1).collect();
        path.push(PathStep { operator, input_index, key_columns: columns.clone() });
        operator = operator.children()[input_index];
    }
    (path, operator)
}

fn is_sortable(data_type: &DataType) -> bool {
    data_type.is_primitive() || data_type.is_string() || *data_type == DataType::Boolean
}

/// Returns the first `row_count` rows of `input` by `sort`, whose keys are its `key_columns`. All other
/// columns break ties, so that every run has the same rows.
fn select_first_rows(
    input: PlanRef,
    key_columns: &[usize],
    sort: &SortExec,
    row_count: usize,
) -> PlanRef {
    let schema = input.schema();
    let keys = std::iter::zip(key_columns, sort.expr())
        .map(|(&column, key)| PhysicalSortExpr::new(create_column(&schema, column), key.options));
    let other_keys = list_columns(&schema).into_iter().map(PhysicalSortExpr::new_default);
    sort_plan(input, keys.chain(other_keys).collect_vec(), Some(row_count))
}

/// Returns the rows of `scan` from a threshold of `column` on, if few files can have such rows.
fn restrict_to_best_files(
    scan: &TableScanExec,
    column: usize,
    SortOptions { descending, nulls_first }: SortOptions,
) -> Result<Option<PlanRef>> {
    let schema = scan.schema();
    let field = schema.field(column);
    let excludes_nulls = |condition: &&PhysicalExprRef| {
        condition.downcast_ref::<BinaryExpr>().is_some_and(|it| {
            matches!(it.op(), Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
                && get_column_index(it.left()) == Some(column)
                && it.right().is::<Literal>()
        })
    };
    let conditions = scan.get_predicate().map(split_conjunction).unwrap_or_default();
    let has_leading_nulls =
        nulls_first && field.is_nullable() && !conditions.iter().any(excludes_nulls);
    let Some(field_id) =
        get_field_id(field).filter(|_| !has_leading_nulls && !TestSwitch::NoPruning.is_enabled())
    else {
        return Ok(None);
    };
    // The ranks of the first and the last value of a split. An inversion orders as a negation does.
    let direction = -i64::from(descending);
    let rank_bounds = |split: &Split| {
        let bounds = split.column_bounds.iter().find(|it| it.0 == field_id && it.1 <= it.2);
        let (first, last) =
            bounds.map_or((i64::MIN, i64::MAX), |it| (it.1 ^ direction, it.2 ^ direction));
        (first.min(last), first.max(last), split.row_count as f64)
    };
    let Some(end_rank) = choose_end_rank(scan.get_splits().iter().map(rank_bounds).collect())
    else {
        return Ok(None);
    };
    let threshold = end_rank ^ direction;
    let threshold = match field.data_type() {
        DataType::Int64 => Some(threshold.into()),
        DataType::Int32 => i32::try_from(threshold).ok().map(ScalarValue::from),
        DataType::Date32 => i32::try_from(threshold).ok().map(|it| ScalarValue::Date32(Some(it))),
        DataType::Timestamp(TimeUnit::Microsecond, zone) => {
            Some(ScalarValue::TimestampMicrosecond(Some(threshold), zone.clone()))
        }
        _ => None,
    };
    let Some(threshold) = threshold else { return Ok(None) };
    let operator = if descending { Operator::Gt } else { Operator::Lt };
    let condition =
        Arc::new(BinaryExpr::new(create_column(&schema, column), operator, lit(threshold)));
    let splits = scan.get_splits().iter().filter(|it| rank_bounds(it).0 < end_rank);
    let splits = splits.cloned().collect_vec();

    let original: PlanRef = Arc::new(scan.clone());
    let statistics = StatisticsContext::new().compute_arc(&original, &StatisticsArgs::new())?;
    let row_count = splits.iter().map(|it| it.row_count as usize).fold(0, usize::saturating_add);
    let statistics =
        Arc::unwrap_or_clone(statistics).to_inexact().with_num_rows(Precision::Inexact(row_count));
    let mut spec = ScanSpec::clone(scan.get_spec());
    spec.pruning_field_ids.insert(field_id);
    let predicate = conjunction(conditions.into_iter().cloned().chain([condition.clone() as _]));
    let scan = TableScanExec::new(Arc::new(spec), Some(predicate), splits, statistics);
    Ok(Some(Arc::new(FilterExec::try_new(condition, Arc::new(scan))?)))
}

/// Given the first rank, the last rank and the row count of each split, returns a rank that the splits
/// of the prefix start before. Most of their rows should precede it too.
fn choose_end_rank(mut splits: Vec<(i64, i64, f64)>) -> Option<i64> {
    splits.sort_unstable_by_key(|it| it.0);
    let total_count: f64 = splits.iter().map(|it| it.2).sum();
    let (mut read_count, mut next_check_count) = (0.0, MIN_FILE_SHARE * total_count);
    for (index, &(end_rank, _, row_count)) in splits.iter().enumerate() {
        if read_count > MAX_FILE_SHARE * total_count {
            break;
        } else if index > 0 && read_count >= next_check_count && end_rank > splits[index - 1].0 {
            let estimate_count = |&(first, last, row_count): &(i64, i64, f64)| {
                let share = end_rank.abs_diff(first) as f64 / (last.abs_diff(first) as f64 + 1.0);
                row_count * share.min(1.0)
            };
            if splits[..index].iter().map(estimate_count).sum::<f64>() >= read_count / 2.0 {
                return Some(end_rank);
            }
            next_check_count = 1.25 * read_count;
        }
        read_count += row_count;
    }
    None
}
