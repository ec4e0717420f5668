//! The stages that find hot keys, and the exchange that routes rows by them.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{HashSet, Result, ScalarValue};
use datafusion::logical_expr::Operator::Plus;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use itertools::Itertools;
use shoal_core::{InputMode, StageInput};
use shoal_scan::TableScanExec;

use super::columns::{ComputedColumns, list_columns, list_output_expressions, select_columns};
use super::distribution::Distribution;
use super::{Splitter, Subplan};
use crate::analysis::{list_operators, list_scans};
use crate::operators::{Exchange, OperatorExec};
use crate::skew::{
    ChooseCells, Layout, MAX_SAMPLE_ROW_COUNT, SampledInput, SkewOperator, SortColumn,
    create_cell_schema,
};
use crate::stages::{PlannedStage, PlannedTasks};
use crate::{BucketRule, Fragment, PlanRef, SkewHandling};

/// One in this many tasks runs a second time, for the sample.
const SAMPLING_INTERVAL: usize = 32;
/// Files are often clustered by time, so one would not stand for the others. Buckets are not.
const MIN_SAMPLED_SPLIT_COUNT: usize = 4;
const MAX_SAMPLED_TASK_COUNT: usize = 32;
/// With fewer, one large split between two sampled ones can fill a bucket.
const DENSE_SPLITS_PER_BUCKET: usize = 4;
/// The most rows in a dense sample, which one task sorts.
const MAX_DENSE_ROW_COUNT: usize = 256 << 10;

/// How many splits of a scan a sample reads.
#[derive(Clone, Copy)]
pub(super) enum Density {
    /// Enough to find frequent keys.
    Sparse,
    /// Enough to divide the range of a column by which files are clustered, such as a time. It may
    /// repeat the whole scan, which pays only before a sort.
    Dense,
}

/// A subplan with the columns by which it will be routed.
pub(super) struct RoutedInput {
    pub(super) rows: Subplan,
    pub(super) layout: Layout,
}

impl Splitter<'_> {
    /// Returns whether a hot key in the rows of `plan` would be worth handling.
    pub(super) fn should_handle_skew(&self, plan: &PlanRef) -> bool {
        self.options.skew_handling != SkewHandling::Off && self.is_worth_sampling(plan)
    }

    pub(super) fn is_worth_sampling(&self, plan: &PlanRef) -> bool {
        self.options.skew_handling == SkewHandling::Forced
            || self.estimator.estimate_typical_bytes(plan) >= self.options.min_sampled_bytes
    }

    /// Adds `keys` and `order` to `columns`, which the routed rows will not keep.
    pub(super) fn create_layout(
        &self,
        columns: &mut ComputedColumns,
        keys: &[PhysicalExprRef],
        order: &[PhysicalSortExpr],
    ) -> Layout {
        let schema = columns.get_input().schema();
        // Equal keys must have equal bytes. Adding zero turns -0.0 into 0.0.
        let add_key = |key: &PhysicalExprRef| match key.data_type(&schema) {
            Ok(kind)
                if kind.is_floating()
                    && let Ok(zero) = ScalarValue::new_zero(&kind) =>
            {
                columns
                    .add_column(&(Arc::new(BinaryExpr::new(Arc::clone(key), Plus, lit(zero))) as _))
            }
            _ => columns.add_column(key),
        };
        let key_columns = keys.iter().map(add_key).collect();
        let routed_by = keys.iter().chain(order.iter().map(|key| &key.expr));
        Layout {
            column_count: columns.get_input().schema().fields().len(),
            spread: list_independent_columns(columns.get_input(), routed_by),
            keys: key_columns,
            order: columns.add_sort_columns(order),
            bucket_count: self.bucket_count,
        }
    }

    /// Adds a stage that samples each of `inputs`, and one that chooses cells from the samples.
    /// Returns the leaf that reads the cells. The `scale` of each input is filled in here.
    pub(super) fn add_cell_stages(
        &mut self,
        inputs: &[(&RoutedInput, SampledInput)],
        ignores_nulls: bool,
        density: Density,
    ) -> Result<PlanRef> {
        let (mut samples, mut sampled_inputs) = (Vec::new(), Vec::new());
        for &(input, sampled_input) in inputs {
            let (sample, scale) = self.add_sample_stage(input, density)?;
            samples.push(sample);
            sampled_inputs.push(SampledInput { scale, ..sampled_input });
        }
        let Layout { keys, order, .. } = &inputs[0].0.layout;
        let fields = samples[0].schema().fields()[..keys.len() + order.len()].to_vec();
        let choice = ChooseCells {
            inputs: sampled_inputs,
            key_count: keys.len(),
            order: order
                .iter()
                .zip(keys.len()..)
                .map(|(&key, column)| SortColumn { column, ..key })
                .collect(),
            bucket_count: self.bucket_count,
            ignores_nulls,
            is_forced: self.options.skew_handling == SkewHandling::Forced,
        };
        let schema = create_cell_schema(fields.iter().map(|field| field.data_type().clone()));
        let cells = OperatorExec::create_plan(SkewOperator::ChooseCells(choice), samples, schema);
        Ok(self.broadcast_rows(Subplan::in_single_task(cells)))
    }

    /// Samples `input` alone, and runs `route` above it. See [`append_route`].
    pub(super) fn route_by_sample(
        &mut self,
        input: RoutedInput,
        route: SkewOperator,
        appended: &[Field],
    ) -> Result<Subplan> {
        let cells = self.add_own_cells(&input, Density::for_route(&route, &input.layout))?;
        Ok(append_route(input, cells, route, appended))
    }

    /// Like [`Self::add_cell_stages`], for one input whose keys can be divided.
    pub(super) fn add_own_cells(
        &mut self,
        input: &RoutedInput,
        density: Density,
    ) -> Result<PlanRef> {
        let sampled = SampledInput { scale: 1.0, can_divide: true, is_deduplicated: false };
        self.add_cell_stages(&[(input, sampled)], false, density)
    }

    /// Returns false if this plan is for the case that a sample of `input` has no hot value of `keys`.
    pub(super) fn sample_hot_keys(
        &mut self,
        input: &Subplan,
        keys: &[PhysicalExprRef],
    ) -> Result<bool> {
        let mut columns = ComputedColumns::new(&input.plan);
        let layout = self.create_layout(&mut columns, keys, &[]);
        let rows = Subplan { plan: columns.into_plan()?, ..input.clone() };
        let cells = self.add_own_cells(&RoutedInput { rows, layout }, Density::Sparse)?;
        Ok(self.has_hot_keys(&cells))
    }

    /// Returns false if this plan is for the case that the leaf `cells` has no rows.
    pub(super) fn has_hot_keys(&mut self, cells: &PlanRef) -> bool {
        let stage = Exchange::from_plan(cells).expect("cells are broadcast").get_input().stage;
        self.options.skew_handling == SkewHandling::Forced
            || self.assumptions.exceeds_row_limit(stage, 0, true)
    }

    /// Partitions `input` by its last column, which the returned leaf lacks.
    pub(super) fn shuffle_by_last_column(&mut self, input: Subplan) -> PlanRef {
        let schema = input.plan.schema();
        let schema = extend_schema(&schema, schema.fields().len() - 1, &[]);
        let stage = self.add_stage(input, Vec::new(), self.bucket_count);
        self.get_last_fragment().bucket_rule = BucketRule::LastColumn;
        Exchange::create_leaf(StageInput { stage, mode: InputMode::Partitioned }, schema, None)
    }

    /// Returns the leaf that reads the sample, and the ratio of all tasks to the sampled ones.
    fn add_sample_stage(
        &mut self,
        RoutedInput { rows, layout }: &RoutedInput,
        density: Density,
    ) -> Result<(PlanRef, f64)> {
        let columns = layout.keys.iter().copied().chain(layout.order.iter().map(|key| key.column));
        let keys = select_columns(Arc::clone(&rows.plan), columns)?;
        let weight = Field::new("weight", DataType::UInt64, false);
        let schema = extend_schema(&keys.schema(), keys.schema().fields().len(), &[weight]);
        let (tasks, scale, sample) = self.sample_tasks(&rows.distribution, density);
        let plan = OperatorExec::create_plan(sample, vec![keys], Arc::clone(&schema));
        let stage = self.push_stage(PlannedStage { fragment: Fragment::new(plan), tasks });
        Ok((
            Exchange::create_leaf(StageInput { stage, mode: InputMode::Partitioned }, schema, None),
            scale,
        ))
    }

    /// Returns the tasks of a sample, their scale, and the operator that samples their rows.
    pub(super) fn sample_tasks(
        &self,
        distribution: &Distribution,
        density: Density,
    ) -> (PlannedTasks, f64, SkewOperator) {
        let task_count = match distribution {
            Distribution::Scan(scans) => return self.sample_scans(scans, density),
            Distribution::Single => 1,
            Distribution::Buckets(_) | Distribution::Routed { .. } => self.bucket_count,
        };
        let count = (task_count / SAMPLING_INTERVAL as u32).clamp(1, MAX_SAMPLED_TASK_COUNT as u32);
        let scale = f64::from(task_count) / f64::from(count);
        (PlannedTasks::Buckets(count), scale, density.create_sampler(count as usize))
    }

    fn sample_scans(
        &self,
        scans: &[PlanRef],
        density: Density,
    ) -> (PlannedTasks, f64, SkewOperator) {
        let scans = scans.iter().flat_map(list_scans).collect_vec();
        let sample_scan = |scan: &&TableScanExec| {
            let split_count = match density {
                Density::Sparse => (scan.get_splits().len() / SAMPLING_INTERVAL)
                    .clamp(MIN_SAMPLED_SPLIT_COUNT, MAX_SAMPLED_TASK_COUNT),
                Density::Dense => DENSE_SPLITS_PER_BUCKET * self.bucket_count as usize,
            };
            sample_splits(scan, split_count)
        };
        let sampled = scans.iter().map(sample_scan).collect_vec();
        let scale = count_rows(scans.into_iter()) / count_rows(sampled.iter());
        let sampler = density.create_sampler(sampled.iter().map(|it| it.get_splits().len()).sum());
        let tasks = sampled.into_iter().map(|scan| Arc::new(scan) as _).collect();
        (PlannedTasks::Scan(tasks), scale, sampler)
    }
}

impl Density {
    pub(super) fn for_route(route: &SkewOperator, layout: &Layout) -> Self {
        let is_sorted =
            !matches!(route, SkewOperator::RoutePercentiles(_)) && !layout.order.is_empty();
        if is_sorted { Self::Dense } else { Self::Sparse }
    }

    fn create_sampler(self, task_count: usize) -> SkewOperator {
        let max_row_count =
            (MAX_DENSE_ROW_COUNT / task_count.max(1)).clamp(1, MAX_SAMPLE_ROW_COUNT);
        match self {
            Self::Sparse => SkewOperator::Sample,
            Self::Dense => SkewOperator::SampleAll { max_row_count },
        }
    }
}

/// Runs `route` above `input`. Its output is the kept columns, `appended`, and the bucket.
pub(super) fn append_route(
    RoutedInput { rows, layout }: RoutedInput,
    cells: PlanRef,
    route: SkewOperator,
    appended: &[Field],
) -> Subplan {
    let appended = [appended, &[Field::new("bucket", DataType::UInt32, false)]].concat();
    let schema = extend_schema(&rows.plan.schema(), layout.column_count, &appended);
    Subplan { plan: OperatorExec::create_plan(route, vec![rows.plan, cells], schema), ..rows }
}

/// Returns the first `kept_count` fields of `schema`, and then `appended`.
pub(super) fn extend_schema(schema: &Schema, kept_count: usize, appended: &[Field]) -> SchemaRef {
    let kept = schema.fields()[..kept_count].iter().cloned();
    let fields = kept.chain(appended.iter().cloned().map(Arc::new)).collect_vec();
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// Returns whether cells can be chosen by these columns.
pub(super) fn can_route(
    schema: &Schema,
    keys: &[PhysicalExprRef],
    order: &[PhysicalSortExpr],
) -> bool {
    let mut expressions = keys.iter().chain(order.iter().map(|key| &key.expr));
    expressions.all(|it| !is_volatile(it) && it.data_type(schema).is_ok_and(|it| is_flat(&it)))
}

/// Like [`can_route`], for the keys of a join, which may also be arrays and rows without floats.
pub(super) fn can_route_join(schema: &Schema, keys: &[PhysicalExprRef]) -> bool {
    fn is_exact(kind: &DataType) -> bool {
        match kind {
            DataType::List(element) => is_exact(element.data_type()),
            DataType::Struct(fields) => fields.iter().all(|field| is_exact(field.data_type())),
            _ => is_flat(kind) && !kind.is_floating(),
        }
    }
    let is_supported = |kind: DataType| is_flat(&kind) || is_exact(&kind);
    keys.iter().all(|key| !is_volatile(key) && key.data_type(schema).is_ok_and(is_supported))
}

fn is_flat(kind: &DataType) -> bool {
    !kind.is_nested() && !matches!(kind, DataType::Dictionary(..) | DataType::Null)
}

/// Returns the columns of `input` that are likely to vary among rows with equal `keys`. Text is often
/// one of a few categories, and the columns that a join adds often depend on its key.
fn list_independent_columns<'a>(
    input: &PlanRef,
    keys: impl Iterator<Item = &'a PhysicalExprRef>,
) -> Vec<usize> {
    if list_operators(input)
        .any(|plan| plan.children().len() > 1 || plan.is::<OperatorExec<Exchange>>())
    {
        return Vec::new();
    }
    let schema = input.schema();
    // A key may be a cast of another column.
    let sources = list_output_expressions(input).unwrap_or_else(|| list_columns(&schema));
    let key_sources: HashSet<_> = keys
        .flat_map(collect_columns)
        .flat_map(|key| collect_columns(&sources[key.index()]))
        .collect();
    let is_independent = |&column: &usize| {
        schema.field(column).data_type().is_primitive()
            && !collect_columns(&sources[column]).is_subset(&key_sources)
    };
    (0..sources.len()).filter(is_independent).collect()
}

/// Returns `scan` with at most `max_count` evenly spaced splits. One with hidden rows keeps all, which are
/// [placeholders](crate::hidden_rows).
fn sample_splits(scan: &TableScanExec, max_count: usize) -> TableScanExec {
    let splits = scan.get_splits();
    let count = if scan.has_hidden_rows() { splits.len() } else { splits.len().min(max_count) };
    let select = |index: usize| splits[(2 * index + 1) * splits.len() / (2 * count)].clone();
    scan.with_splits((0..count).map(select).collect())
}

/// The result is at least one.
fn count_rows<'a>(scans: impl Iterator<Item = &'a TableScanExec>) -> f64 {
    scans
        .flat_map(TableScanExec::get_splits)
        .map(|split| split.row_count as f64)
        .sum::<f64>()
        .max(1.0)
}
