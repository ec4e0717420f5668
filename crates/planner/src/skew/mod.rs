//! The operators that divide hot keys among buckets.
//!
//! Every decision is data that flows through ordinary stages:
//!
//! ```text
//! a few tasks ─► sample ─► cells (one task) ─► broadcast ─► all tasks route their rows
//! ```
//!
//! A *cell* is a part of one hot key, with a bucket of its own. Other keys go to the bucket of their
//! hash. The sample is nondeterministic, so its attempts enter the fingerprint of the cells and of
//! all that is routed by them. A bad sample costs balance and never rows.
//!
//! The operators name their inputs by column index. `split` adds the projections around them.

mod carry;
mod cells;
mod join;
mod percentile;
mod router;
mod sample;
mod top_per_key;
mod window;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::SortOptions;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use serde::{Deserialize, Serialize};

pub(crate) use self::carry::{Carry, Merge};
pub(crate) use self::cells::{ChooseCells, SampledInput, create_cell_schema};
pub(crate) use self::join::RouteJoin;
pub use self::percentile::{Percentile, SelectPercentiles};
use self::router::Router;
pub(crate) use self::sample::MAX_SAMPLE_ROW_COUNT;
use self::sample::Sampler;
pub(crate) use self::top_per_key::TopPerKey;
pub(crate) use self::window::{FinishWindow, RouteWindow};
use crate::PlanRef;
use crate::operators::transform::{Transform, run_transform, run_with_broadcast};
use crate::operators::{BatchStream, StreamOperator};

/// What an attempt's operators did about skew. They find it as an extension of the `SessionConfig`.
#[derive(Debug, Default)]
pub struct HotKeyCounters {
    /// See [`shoal_core::OutputSummary::hot_key_count`].
    pub key_count: AtomicU32,
    /// See [`shoal_core::OutputSummary::hot_row_count`].
    pub row_count: AtomicU64,
}

/// Fragments are stored in the ledger: only append variants.
///
/// The second input of each `Route` is the cells, and its last output column is the bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SkewOperator {
    /// Samples the first rows of each attempt.
    Sample,
    ChooseCells(ChooseCells),
    RouteSort(Layout),
    RouteJoin(Layout, RouteJoin),
    DropReplicas,
    RouteWindow(Layout, RouteWindow),
    FinishWindow(FinishWindow),
    RoutePercentiles(Layout),
    SelectPercentiles(SelectPercentiles),
    TopPerKey(Layout, TopPerKey),
    SampleAll {
        max_row_count: usize,
    },
}

/// The columns by which an input is routed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The number of leading columns that are kept. The others were computed for the operator.
    pub(crate) column_count: usize,
    pub(crate) keys: Vec<usize>,
    /// The order in which a hot key is divided into ranges.
    pub(crate) order: Vec<SortColumn>,
    /// The columns whose hash selects among the buckets that a row may go to. Without any, a counter
    /// does, and a rerun puts rows in other buckets.
    pub(crate) spread: Vec<usize>,
    pub(crate) bucket_count: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SortColumn {
    pub(crate) column: usize,
    pub(crate) descending: bool,
    pub(crate) nulls_first: bool,
}

impl SortColumn {
    pub(crate) fn new(column: usize, SortOptions { descending, nulls_first }: SortOptions) -> Self {
        Self { column, descending, nulls_first }
    }

    fn list_ascending(columns: impl IntoIterator<Item = usize>) -> Vec<Self> {
        columns.into_iter().map(|column| Self::new(column, SortOptions::default())).collect()
    }
}

impl Layout {
    fn get_kept_columns(&self, batch: &RecordBatch) -> Vec<ArrayRef> {
        batch.columns()[..self.column_count].to_vec()
    }
}

/// Encodes some columns of a batch as byte strings that compare as the rows do.
struct KeyEncoder {
    columns: Vec<usize>,
    converter: RowConverter,
}

impl KeyEncoder {
    fn new(schema: &Schema, order: &[SortColumn]) -> Result<Self> {
        let fields = order.iter().map(|key| {
            let options = SortOptions::new(key.descending, key.nulls_first);
            SortField::new_with_options(schema.field(key.column).data_type().clone(), options)
        });
        let columns = order.iter().map(|key| key.column).collect();
        Ok(Self { columns, converter: RowConverter::new(fields.collect())? })
    }

    fn encode_batch(&self, batch: &RecordBatch) -> Result<Rows> {
        self.encode_columns(&select_columns(batch, &self.columns), batch.num_rows())
    }

    /// Without columns, all rows are equal.
    fn encode_columns(&self, columns: &[ArrayRef], row_count: usize) -> Result<Rows> {
        if !columns.is_empty() {
            return Ok(self.converter.convert_columns(columns)?);
        }
        // With an allocation, because `memcmp` is slow on the dangling pointer of an empty vector.
        let (mut rows, parser) =
            (self.converter.empty_rows(row_count, 64), self.converter.parser());
        (0..row_count).for_each(|_| rows.push(parser.parse(&[])));
        Ok(rows)
    }
}

fn select_columns(batch: &RecordBatch, columns: &[usize]) -> Vec<ArrayRef> {
    columns.iter().map(|&column| Arc::clone(batch.column(column))).collect()
}

impl SkewOperator {
    /// Returns whether a consumer computes the same from any run of the operator. Boundary rows,
    /// duplicates and the rows that a filter fails to drop depend on batching, and change no result.
    pub(crate) fn is_deterministic(&self) -> bool {
        match self {
            Self::ChooseCells(_) | Self::DropReplicas | Self::TopPerKey(..) => true,
            Self::RouteSort(layout) | Self::RouteJoin(layout, _) => !layout.spread.is_empty(),
            Self::RouteWindow(layout, _) => !layout.spread.is_empty() || !layout.order.is_empty(),
            Self::Sample
            | Self::SampleAll { .. }
            | Self::FinishWindow(_)
            | Self::RoutePercentiles(_)
            | Self::SelectPercentiles(_) => false,
        }
    }
}

impl StreamOperator for SkewOperator {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let input = &inputs[0];
        match self.clone() {
            Self::Sample => run_transform(input, schema, context, Sampler::for_prefix()),
            Self::SampleAll { max_row_count } => {
                run_transform(input, schema, context, Sampler::for_all_rows(max_row_count))
            }
            Self::ChooseCells(choice) => Ok(choice.execute(inputs.to_vec(), schema, context)),
            Self::RouteSort(layout) => run_routed(inputs, schema, context, layout, Ok),
            Self::RouteJoin(layout, route) => {
                run_routed(inputs, schema, context, layout, move |router| Ok(route.start(router)))
            }
            Self::DropReplicas => {
                run_transform(input, schema, context, join::ReplicaFilter::default())
            }
            Self::RouteWindow(layout, route) => {
                let input_schema = input.schema();
                run_routed(inputs, schema, context, layout, move |router| {
                    route.start(router, &input_schema)
                })
            }
            Self::FinishWindow(finish) => {
                run_transform(input, schema, context, finish.start(&input.schema())?)
            }
            Self::RoutePercentiles(layout) => {
                run_routed(inputs, schema, context, layout, |router| {
                    Ok(percentile::ValueRouter::new(router))
                })
            }
            Self::SelectPercentiles(select) => {
                run_transform(input, schema, context, select.start())
            }
            Self::TopPerKey(layout, top) => {
                run_transform(input, schema, context, top.start(layout))
            }
        }
    }
}

/// Reads the cells from the second of `inputs`, and then transforms the first.
fn run_routed<T: Transform>(
    inputs: &[PlanRef],
    schema: SchemaRef,
    context: Arc<TaskContext>,
    layout: Layout,
    create_transform: impl FnOnce(Router) -> Result<T> + Send + 'static,
) -> Result<BatchStream> {
    let counters = context.session_config().get_extension().unwrap_or_default();
    run_with_broadcast(inputs, schema, context, |cells| {
        create_transform(Router::new(layout, &cells, counters)?)
    })
}

impl fmt::Display for SkewOperator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Sample | Self::SampleAll { .. } => write!(formatter, "SampleExec"),
            Self::ChooseCells(_) => write!(formatter, "ChooseCellsExec"),
            Self::RouteSort(layout) => write!(formatter, "RouteSortExec: {layout}"),
            Self::RouteJoin(layout, _) => write!(formatter, "RouteJoinExec: {layout}"),
            Self::DropReplicas => write!(formatter, "DropReplicasExec"),
            Self::RouteWindow(layout, _) => write!(formatter, "RouteWindowExec: {layout}"),
            Self::FinishWindow(_) => write!(formatter, "FinishWindowExec"),
            Self::RoutePercentiles(layout) => write!(formatter, "RoutePercentilesExec: {layout}"),
            Self::SelectPercentiles(_) => write!(formatter, "SelectPercentilesExec"),
            Self::TopPerKey(layout, top) => {
                write!(formatter, "TopPerKeyExec: {layout}, limit={}", top.rank_limit)
            }
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let order: Vec<_> = self.order.iter().map(|key| key.column).collect();
        write!(formatter, "keys={:?}, order={order:?}", self.keys)
    }
}
