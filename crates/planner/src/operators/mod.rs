//! The operators that the planner adds to DataFusion's.

mod adapter;
mod compaction;
mod concat;
mod exchange;
mod external_sort;
pub(crate) mod key_filter;
mod packed_sort;
mod positional_window;
mod sizes;
mod specialization;
pub(crate) mod transform;
mod vector_steps;
pub(crate) mod write;

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;

pub use adapter::{BatchStream, OperatorExec, StreamOperator};
pub use compaction::{compact_batch, compact_column, map_columns};
pub(crate) use concat::Concat;
pub use exchange::{Exchange, RowSource};
pub(crate) use packed_sort::pack_sort_keys;
pub use packed_sort::{is_full_sort, replace_full_sort};
pub use sizes::{measure_batch, measure_column};
pub use specialization::specialize_operators;
pub use vector_steps::{compile_vector_step, get_first_rows_input};

/// Returns `batch` with the names and types of `schema`. Columns of equal type are not copied.
pub fn cast_batch(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    if batch.schema_ref() == schema {
        return Ok(batch);
    }
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let columns = std::iter::zip(batch.columns(), schema.fields())
        .map(|(column, field)| cast_with_options(column, field.data_type(), &strict))
        .collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
}
