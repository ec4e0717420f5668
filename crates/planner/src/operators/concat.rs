//! `UNION ALL` in one partition.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};

use super::{BatchStream, StreamOperator, cast_batch};
use crate::PlanRef;

/// Runs its inputs one after another.
///
/// DataFusion's `UnionExec` has a partition for each input, and merging those spawns tasks.
pub(crate) struct Concat;

impl StreamOperator for Concat {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let batches = stream::iter(Vec::from(inputs))
            .map(move |input| input.execute(0, Arc::clone(&context)))
            .try_flatten()
            .map(move |batch| cast_batch(batch?, &schema));
        Ok(batches.boxed())
    }
}

impl fmt::Display for Concat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("ConcatExec")
    }
}
