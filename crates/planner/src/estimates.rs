//! The sizes of subplans, before they run.
//!
//! Row counts of files are facts. The bounds of a measure are not a distribution: one outlier makes
//! any range of it look nearly empty. So only the bounds of times and of keys are used, a filter is
//! assumed to keep rather many rows, and the errors lead to a shuffle and not to a huge broadcast.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::{ColumnStatistics, JoinSide, JoinType, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, InListExpr, LikeExpr, Literal,
};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use datafusion::physical_plan::unnest::UnnestExec;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use shoal_scan::TableScanExec;

use crate::PlanRef;
use crate::analysis::{list_operators, list_scans, read_integer};
use crate::nesting::run_with_stack;
use crate::operators::OperatorExec;
use crate::operators::key_filter::KeyFilter;
use crate::split::{Join, SIDES, list_output_expressions, reindex_columns};

/// The assumed size of a value of variable length.
const VARIABLE_WIDTH_BYTES: usize = 32;
/// The assumed number of values of a grouping key that has no bounds.
const TYPICAL_KEY_COUNT: f64 = 100.0;
/// The assumed rows of a leaf without statistics, and of a list.
const UNKNOWN_ROW_COUNT: f64 = 1000.0;
const TYPICAL_LIST_LENGTH: f64 = 10.0;
/// The assumed share of rows that equal a constant or match a pattern.
const EQUALITY_SHARE: f64 = 0.1;
/// The assumed share of groups that pass a condition on an aggregate.
const HAVING_SHARE: f64 = 0.25;
/// The assumed share of rows that pass any other condition.
const DEFAULT_SHARE: f64 = 0.75;
/// A join table indexes an array by keys that are at least this dense.
const MAX_DENSE_RANGE_PER_ROW: f64 = 64.0;

/// Returns the decoded size of all that `plan` reads from tables.
pub(crate) fn estimate_scanned_bytes(plan: &PlanRef) -> u64 {
    let estimate_scan = |scan: &TableScanExec| {
        let long_bytes = scan.list_long_value_bytes().fold(0, u64::saturating_add);
        let sizes = scan.get_splits().iter().map(|it| it.row_count.saturating_mul(long_bytes));
        sizes.fold(scan.estimate_total_bytes(), u64::saturating_add)
    };
    list_scans(plan).map(estimate_scan).fold(0, u64::saturating_add)
}

/// Estimates each operator of a query once.
#[derive(Default)]
pub(crate) struct Estimator {
    /// Holding the operator keeps its address from being reused.
    estimates: RefCell<FxHashMap<*const (), (PlanRef, Estimate)>>,
    /// The body of each materialised `WITH` query, by its ID.
    cte_bodies: Rc<FxHashMap<u64, PlanRef>>,
    filter_model: FilterModel,
}

/// How many rows a filter is assumed to keep.
#[derive(Clone, Copy, Default, PartialEq)]
enum FilterModel {
    /// All.
    Ignored,
    /// As many as a frequent value has.
    #[default]
    Cautious,
    /// Like `Cautious`, but one of many IDs is assumed to be of middling frequency.
    Typical,
}

#[derive(Clone)]
struct Estimate {
    /// An aggregate is assumed to have as many groups as it can.
    row_count: f64,
    columns: Rc<[Domain]>,
}

/// The values of a column in the files that it is read from, whatever filters have followed.
#[derive(Clone, Copy)]
struct Domain {
    max_value_count: f64,
    /// How many of them the filters and joins so far can have left.
    remaining_value_count: f64,
    /// Of an integer or a time.
    bounds: Option<(f64, f64)>,
    /// The size of a value if it is known to be long, and otherwise 0.
    long_value_bytes: f64,
}

impl Estimator {
    /// Creates an estimator for `plan` and its parts.
    pub(crate) fn new(plan: &PlanRef) -> Self {
        let ctes = list_operators(plan).filter_map(|it| it.downcast_ref::<MaterializedCteExec>());
        let cte_bodies = ctes.map(|cte| (cte.buffer().id(), Arc::clone(cte.body()))).collect();
        Self { cte_bodies: Rc::new(cte_bodies), ..Self::default() }
    }

    fn with_filter_model(&self, filter_model: FilterModel) -> Self {
        Self { cte_bodies: Rc::clone(&self.cte_bodies), filter_model, ..Self::default() }
    }

    /// Like [`Self::estimate_typical_bytes`], for a tenant or an ID that is not among the most frequent.
    pub(crate) fn estimate_selective_bytes(&self, plan: &PlanRef) -> u64 {
        self.with_filter_model(FilterModel::Typical).estimate_typical_bytes(plan)
    }

    /// Like [`Self::estimate_rows`], for a tenant or an ID that is not among the most frequent.
    pub(crate) fn estimate_selective_rows(&self, plan: &PlanRef) -> f64 {
        self.with_filter_model(FilterModel::Typical).estimate_rows(plan)
    }

    pub(crate) fn estimate_rows(&self, plan: &PlanRef) -> f64 {
        self.estimate(plan).row_count
    }

    /// Returns the rows of `plan` if its filters drop none.
    pub(crate) fn bound_rows(&self, plan: &PlanRef) -> f64 {
        self.with_filter_model(FilterModel::Ignored).estimate_rows(plan)
    }

    /// Corrects the estimate of `plan` by a measurement.
    pub(crate) fn clamp_rows(&self, plan: &PlanRef, min_row_count: f64, max_row_count: f64) {
        let estimate = self.estimate(plan);
        let row_count = estimate.row_count.clamp(min_row_count, max_row_count).max(1.0);
        self.record_estimate(plan, Estimate { row_count, ..estimate });
    }

    /// Records that `copy` has the rows of `original`.
    pub(crate) fn copy_estimate(&self, original: &PlanRef, copy: &PlanRef) {
        self.record_estimate(copy, self.estimate(original));
    }

    fn record_estimate(&self, plan: &PlanRef, estimate: Estimate) {
        self.estimates.borrow_mut().insert(Arc::as_ptr(plan).cast(), (Arc::clone(plan), estimate));
    }

    /// Returns the decoded size of the rows that `plan` produces.
    pub(crate) fn estimate_bytes(&self, plan: &PlanRef) -> u64 {
        (self.estimate_rows(plan) * self.estimate_width(plan)) as u64
    }

    /// Returns the decoded size of one row of `plan`.
    pub(crate) fn estimate_width(&self, plan: &PlanRef) -> f64 {
        let long_bytes: f64 =
            self.estimate(plan).columns.iter().map(|it| it.long_value_bytes).sum();
        estimate_row_bytes(&plan.schema()) + long_bytes
    }

    /// Like [`Self::estimate_bytes`], but an aggregate is assumed to have few groups, as those of
    /// dashboards do. That is the safe error for a decision to add stages.
    pub(crate) fn estimate_typical_bytes(&self, plan: &PlanRef) -> u64 {
        (self.guess_group_count(plan).min(self.estimate_rows(plan)) * self.estimate_width(plan))
            as u64
    }

    /// Returns the most groups that `keys` can form of the rows of `input`.
    pub(crate) fn bound_group_count(&self, input: &PlanRef, keys: &[PhysicalExprRef]) -> f64 {
        let input = self.estimate(input);
        input.bound_value_count(keys).min(input.row_count)
    }

    /// Returns whether `keys` is one integer whose range is not much larger than the rows of `plan`.
    pub(crate) fn has_dense_key(&self, plan: &PlanRef, keys: &[PhysicalExprRef]) -> bool {
        let (input, [key]) = (self.estimate(plan), keys) else { return false };
        let bounds = input.find_domain(key).bounds;
        bounds
            .is_some_and(|(lower, upper)| upper - lower < MAX_DENSE_RANGE_PER_ROW * input.row_count)
    }

    /// Returns the share of the rows on `side` of `join` that have a match.
    pub(crate) fn estimate_matched_share(&self, join: &Join, side: JoinSide) -> f64 {
        // Two aggregates of one input have the same keys.
        let [left, right] =
            SIDES.map(|side| list_scans(join.get_input(side)).map(std::ptr::from_ref));
        if left.eq(right) && list_scans(join.plan).next().is_some() {
            return 1.0;
        }
        let source = self.estimate(join.get_input(side.negate()));
        let keys = join.get_keys(side.negate());
        let key_count: f64 =
            keys.iter().map(|key| source.find_domain(key).remaining_value_count).product();
        // The share of its own keys that the source has kept bounds the share of the other's.
        let total_count =
            self.count_join_keys(join).max(source.bound_value_count(&keys[..keys.len().min(1)]));
        let common_share =
            self.estimate_common_share(join.get_input(side.negate()), join.get_input(side));
        (key_count.min(source.row_count) / total_count / common_share).min(1.0)
    }

    /// Returns the share of the rows of a scan in `source` that pass the conditions that a scan in
    /// `target` has too, such as one on a tenant. Those keep the same keys on both sides of a join.
    fn estimate_common_share(&self, source: &PlanRef, target: &PlanRef) -> f64 {
        let list_conditions = |scan: &TableScanExec| {
            let conditions = scan.get_predicate().into_iter().flat_map(split_conjunction);
            // Two scans have a column at different indexes.
            let add_key =
                |it: &PhysicalExprRef| Some((reindex_columns(it, |_| 0).ok()?, it.clone()));
            conditions.filter_map(add_key).collect_vec()
        };
        let target_keys = list_scans(target).flat_map(list_conditions).map(|it| it.0).collect_vec();
        let estimate_share = |operator: &PlanRef| {
            let conditions = list_conditions(operator.downcast_ref()?).into_iter();
            let common = conditions.filter(|it| target_keys.contains(&it.0)).map(|it| it.1);
            Some(
                self.estimate(operator)
                    .estimate_share(&conjunction_opt(common)?, self.filter_model),
            )
        };
        list_operators(source).filter_map(estimate_share).fold(1.0, f64::min)
    }

    /// Returns the number of keys that the rows of `join` are drawn from. Those of one side are assumed
    /// to refer to those of the other, which has fewer in the same range.
    fn count_join_keys(&self, join: &Join) -> f64 {
        let [(left, left_bounds), (right, right_bounds)] = SIDES.map(|side| {
            let (plan, keys) = (join.get_input(side), join.get_keys(side));
            let scans = list_operators(plan).filter(|operator| operator.children().is_empty());
            let max_row_count =
                scans.chain([plan]).map(|it| self.estimate_rows(it)).fold(1.0, f64::max);
            let input = self.estimate(plan);
            let bounds = keys.first().and_then(|key| input.find_domain(key).bounds);
            (input.bound_value_count(&keys).min(max_row_count), bounds)
        });
        let Some((left_bounds, right_bounds)) = left_bounds.zip(right_bounds) else {
            return left.min(right);
        };
        let measure = |(lower, upper)| upper - lower + 1.0;
        let density = f64::min(left / measure(left_bounds), right / measure(right_bounds));
        // One outlier among the keys would otherwise make the join look empty.
        let count = density * f64::max(measure(left_bounds), measure(right_bounds));
        count.clamp(left.min(right), left.max(right))
    }

    /// Returns the number of values of `keys` in `input`, if a key without bounds has few.
    pub(crate) fn guess_key_count(&self, input: &PlanRef, keys: &[PhysicalExprRef]) -> f64 {
        let input = self.estimate(input);
        // A text key beside an ID is usually an attribute of it.
        let mut counts = [1.0, 1.0];
        for key in keys {
            match input.find_domain(key) {
                Domain { max_value_count, bounds: Some(_), .. } => counts[0] *= max_value_count,
                Domain { bounds: None, .. } => counts[1] *= TYPICAL_KEY_COUNT,
            }
        }
        f64::max(counts[0], counts[1])
    }

    /// Returns infinity if some rows of `plan` have passed through no aggregate.
    fn guess_group_count(&self, plan: &PlanRef) -> f64 {
        if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            return self.guess_key_count(aggregate.input(), &aggregate.group_expr().input_exprs());
        }
        let guess_child = |child| run_with_stack(|| self.guess_group_count(child));
        plan.children().into_iter().map(guess_child).reduce(f64::max).unwrap_or(f64::INFINITY)
    }

    fn estimate(&self, plan: &PlanRef) -> Estimate {
        let address = Arc::as_ptr(plan).cast();
        if let Some((_, estimate)) = self.estimates.borrow().get(&address) {
            return estimate.clone();
        }
        let (row_count, mut columns) = run_with_stack(|| self.estimate_operator(plan));
        let row_count = row_count.min(plan.fetch().unwrap_or(usize::MAX) as f64).max(1.0);
        columns.resize(plan.schema().fields().len(), Domain::create_unknown(row_count));
        for column in &mut columns {
            column.remaining_value_count = column.remaining_value_count.min(row_count);
        }
        let estimate = Estimate { row_count, columns: columns.into() };
        self.record_estimate(plan, estimate.clone());
        estimate
    }

    /// Returns the rows of `plan` before its limit, and the domains of its first columns.
    fn estimate_operator(&self, plan: &PlanRef) -> (f64, Vec<Domain>) {
        let source = match plan.downcast_ref::<MaterializedCteScanExec>() {
            Some(scan) => self.cte_bodies.get(&scan.id()),
            None => plan.children().pop().filter(|_| plan.is::<MaterializedCteExec>()),
        };
        if let Some(source) = source.map(|source| self.estimate(source)) {
            return (source.row_count, source.columns.to_vec());
        }
        let inputs = plan.children().into_iter().map(|child| self.estimate(child)).collect_vec();
        let Some(input) = inputs.first() else { return estimate_leaf(plan) };
        if let Some(join) = Join::from_plan(plan) {
            let columns = join.select_columns(
                [&inputs[0].columns, &inputs[1].columns],
                Domain::create_unknown(2.0),
            );
            (self.estimate_join_rows(&join), columns)
        } else if let Some(outputs) = list_output_expressions(plan) {
            let share = match plan.downcast_ref::<FilterExec>() {
                _ if self.filter_model == FilterModel::Ignored => 1.0,
                Some(filter) if filter.input().is::<AggregateExec>() => HAVING_SHARE,
                Some(filter) => input.estimate_share(filter.predicate(), self.filter_model),
                None => 1.0,
            };
            (share * input.row_count, outputs.iter().map(|it| input.find_domain(it)).collect())
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            let keys = aggregate.group_expr().input_exprs();
            let set_count = aggregate.group_expr().groups().len().max(1) as f64;
            (
                set_count * self.bound_group_count(aggregate.input(), &keys),
                keys.iter().map(|it| input.find_domain(it)).collect(),
            )
        } else if plan.is::<UnnestExec>() {
            (TYPICAL_LIST_LENGTH * input.row_count, Vec::new())
        } else if inputs.len() == 1 || plan.is::<OperatorExec<KeyFilter>>() {
            (input.row_count, input.columns.to_vec())
        } else {
            (inputs.iter().map(|input| input.row_count).sum(), Vec::new())
        }
    }

    fn estimate_join_rows(&self, join: &Join) -> f64 {
        use JoinType::*;
        let [left, right] = SIDES.map(|side| self.estimate_rows(join.get_input(side)));
        let pair_count = left * right / self.count_join_keys(join);
        match join.join_type {
            Inner => pair_count,
            Left => pair_count.max(left),
            Right => pair_count.max(right),
            Full => pair_count.max(left).max(right),
            LeftSemi => pair_count.min(left),
            RightSemi => pair_count.min(right),
            LeftAnti | LeftMark => left,
            RightAnti | RightMark => right,
        }
    }
}

impl Estimate {
    fn find_domain(&self, expression: &PhysicalExprRef) -> Domain {
        if let Some(column) = expression.downcast_ref::<Column>() {
            self.columns[column.index()]
        } else if let Some(cast) =
            expression.downcast_ref::<CastExpr>().filter(|it| it.cast_type().is_integer())
        {
            self.find_domain(cast.expr())
        } else {
            let counts = collect_columns(expression)
                .into_iter()
                .map(|it| self.columns[it.index()].max_value_count);
            Domain::create_unknown(if is_volatile(expression) {
                self.row_count
            } else {
                counts.product()
            })
        }
    }

    fn bound_value_count(&self, keys: &[PhysicalExprRef]) -> f64 {
        keys.iter().map(|key| self.find_domain(key).max_value_count).product()
    }

    /// Returns the share of rows that pass `predicate`. Conditions are often correlated, so each
    /// counts half as much as the next more selective one.
    fn estimate_share(&self, predicate: &PhysicalExprRef, model: FilterModel) -> f64 {
        let (mut shares, mut time_shares) = (Vec::new(), FxHashMap::default());
        for condition in split_conjunction(predicate) {
            match self.estimate_time_cut(condition) {
                Some((column, dropped_share)) => {
                    *time_shares.entry(column).or_insert(1.0) -= dropped_share
                }
                None => shares.push(self.estimate_condition(condition, model)),
            }
        }
        // The bounds of a time may be a placeholder, such as the year 9999.
        shares.extend(time_shares.into_values().map(|share: f64| share.max(EQUALITY_SHARE)));
        shares
            .into_iter()
            .sorted_by(f64::total_cmp)
            .rfold(1.0, |rest: f64, share| share * rest.sqrt())
    }

    fn estimate_condition(&self, condition: &PhysicalExprRef, model: FilterModel) -> f64 {
        let binary = condition.downcast_ref::<BinaryExpr>();
        let share = match binary.map(|it| (it.left(), it.op(), it.right())) {
            // The geometric mean of a frequent value's share and of the mean share.
            Some((left, Operator::Eq, right))
                if model == FilterModel::Typical
                    && right.is::<Literal>()
                    && let Domain { max_value_count, bounds: Some(_), .. } =
                        self.find_domain(left) =>
            {
                (EQUALITY_SHARE / max_value_count).sqrt().min(EQUALITY_SHARE)
            }
            Some((_, Operator::Eq, _)) => EQUALITY_SHARE,
            Some((left, Operator::Or, right)) => run_with_stack(|| {
                self.estimate_share(left, model) + self.estimate_share(right, model)
            }),
            _ if condition.downcast_ref::<LikeExpr>().is_some_and(|it| !it.negated()) => {
                EQUALITY_SHARE
            }
            _ => (condition.downcast_ref::<InListExpr>().filter(|it| !it.negated()))
                .map_or(DEFAULT_SHARE, |list| EQUALITY_SHARE * (list.list().len() as f64).sqrt()),
        };
        share.min(DEFAULT_SHARE)
    }

    /// If `condition` limits a time column, returns the column and the share of its range that fails.
    fn estimate_time_cut(&self, condition: &PhysicalExprRef) -> Option<(usize, f64)> {
        let binary = condition.downcast_ref::<BinaryExpr>()?;
        let column = binary.left().downcast_ref::<Column>()?.index();
        let limit = binary.right().downcast_ref::<Literal>()?.value();
        let (lower, upper) =
            self.columns[column].bounds.filter(|_| limit.data_type().is_temporal())?;
        let limit = read_number(limit)?;
        let dropped_count = match binary.op() {
            Operator::GtEq => limit - lower,
            Operator::Gt => limit - lower + 1.0,
            Operator::LtEq => upper - limit,
            Operator::Lt => upper - limit + 1.0,
            _ => return None,
        };
        Some((column, dropped_count.max(0.0) / (upper - lower + 1.0)))
    }
}

impl Domain {
    fn create_unknown(max_value_count: f64) -> Self {
        Self {
            max_value_count,
            remaining_value_count: max_value_count,
            bounds: None,
            long_value_bytes: 0.0,
        }
    }
}

fn estimate_leaf(plan: &PlanRef) -> (f64, Vec<Domain>) {
    let Ok(statistics) = StatisticsContext::new().compute_arc(plan, &StatisticsArgs::new()) else {
        return (UNKNOWN_ROW_COUNT, Vec::new());
    };
    let row_count =
        statistics.num_rows.get_value().map_or(UNKNOWN_ROW_COUNT, |&count| count as f64);
    let describe_column = |column: &ColumnStatistics| {
        let [lower, upper] =
            [&column.min_value, &column.max_value].map(|bound| read_number(bound.get_value()?));
        let bounds = lower.zip(upper).filter(|(lower, upper)| lower <= upper);
        let value_count = bounds.map_or(row_count, |(lower, upper)| upper - lower + 1.0);
        Domain { bounds, ..Domain::create_unknown(value_count.min(row_count).max(1.0)) }
    };
    let mut columns = statistics.column_statistics.iter().map(describe_column).collect_vec();
    if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
        for (column, size_bytes) in columns.iter_mut().zip(scan.list_long_value_bytes()) {
            column.long_value_bytes = size_bytes as f64;
        }
    }
    (row_count, columns)
}

fn read_number(value: &ScalarValue) -> Option<f64> {
    match *value {
        ScalarValue::Date32(days) => days.map(f64::from),
        ScalarValue::TimestampMicrosecond(micros, _) => micros.map(|micros| micros as f64),
        _ => read_integer(value).map(|integer| integer as f64),
    }
}

pub(crate) fn estimate_row_bytes(schema: &Schema) -> f64 {
    let estimate_width = |data_type: &DataType| match data_type {
        DataType::Boolean => 1,
        other => other.primitive_width().unwrap_or(VARIABLE_WIDTH_BYTES),
    };
    schema.fields().iter().map(|field| estimate_width(field.data_type())).sum::<usize>().max(1)
        as f64
}
