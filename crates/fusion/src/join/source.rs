//! Reads a build side that filters and projects a table straight from its cached vectors.

use std::hash::Hash;
use std::sync::Arc;

use datafusion::common::{DataFusionError, Result};
use datafusion::physical_plan::ExecutionPlan;
use futures::{Stream, StreamExt};
use itertools::Itertools;
use shoal_scan::{RowExpression, ScanContext, SegmentExpression, SegmentFilter, TableScanExec};
use shoal_vector::Vector;
use xxhash_rust::xxh3::Xxh3Default;

use crate::create_fallback_error;
use crate::pipeline::Pipeline;

/// Some rows of a build side.
pub(super) struct BuildPart {
    pub(super) columns: Vec<Vector>,
    pub(super) row_count: usize,
}

pub(super) struct ScanSource<'a> {
    scan: &'a TableScanExec,
    pipeline: Pipeline,
    filter: SegmentFilter,
    columns: Vec<SegmentExpression>,
}

impl<'a> ScanSource<'a> {
    pub(super) fn compile(plan: &'a Arc<dyn ExecutionPlan>) -> Result<Self> {
        let mut leaf = plan;
        while let [input] = leaf.children()[..] {
            leaf = input;
        }
        let scan = leaf
            .downcast_ref()
            .ok_or_else(|| create_fallback_error("a build side is not one scan"))?;
        let pipeline = Pipeline::flatten(plan)?;
        let filter = SegmentFilter::new(&pipeline.conditions, &pipeline.spec)?;
        let columns =
            pipeline.outputs.iter().map(|it| SegmentExpression::new_cached(it, &pipeline.spec));
        Ok(Self { scan, filter, columns: columns.try_collect()?, pipeline })
    }

    /// Hashes all that determines the rows.
    pub(super) fn hash_definition(&self, hasher: &mut Xxh3Default) -> Result<()> {
        let Pipeline { spec, fields, conditions, outputs, .. } = &self.pipeline;
        let spec =
            postcard::to_stdvec(spec).map_err(|error| DataFusionError::External(error.into()))?;
        (spec, self.scan.get_splits(), conditions.len(), outputs.len()).hash(hasher);
        for expression in conditions.iter().chain(outputs).chain(self.scan.get_predicate()) {
            let expression = RowExpression::new(expression, fields)?;
            (expression.compute_definition()?, expression.get_input_indices()).hash(hasher);
        }
        Ok(())
    }

    pub(super) fn read_parts(
        &self,
        context: &Arc<ScanContext>,
    ) -> impl Stream<Item = Result<BuildPart>> {
        self.scan.read_segments(Arc::clone(context)).map(|segment| {
            let mut segment = segment.map_err(|error| DataFusionError::External(error.into()))?;
            self.filter.apply(context, &mut segment)?;
            let row_count = segment.selection.get_selected_count();
            let indices = (!segment.selection.is_full()).then(|| segment.selection.list_indices());
            let columns =
                self.columns.iter().filter(|_| row_count > 0).map(|column| match &indices {
                    Some(indices) => column.evaluate_at(context, &segment, indices),
                    None => column.evaluate(context, &segment),
                });
            Ok(BuildPart { columns: columns.try_collect()?, row_count })
        })
    }
}
