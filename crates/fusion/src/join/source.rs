//! Reads a build side that filters, joins and projects a table straight from its cached vectors.

use std::hash::Hash;
use std::pin::pin;
use std::sync::Arc;

use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use itertools::Itertools;
use shoal_scan::{RowExpression, ScanContext, TableScanExec};
use shoal_vector::Vector;
use xxhash_rust::xxh3::Xxh3Default;

use super::JoinTable;
use crate::pipeline::Pipeline;
use crate::program::{Operand, Program};
use crate::rows::Rows;
use crate::{BuildSide, check_preemption, create_fallback_error};

/// Some rows of a build side.
pub(super) struct BuildPart {
    pub(super) columns: Vec<Vector>,
    pub(super) row_count: usize,
}

pub(super) struct ScanSource<'a> {
    scan: &'a TableScanExec,
    pipeline: Pipeline,
    program: Program<Vec<Operand>>,
    tables: Vec<Option<Arc<JoinTable>>>,
    _table_reservation: MemoryReservation,
}

impl<'a> ScanSource<'a> {
    pub(super) async fn prepare(
        build: &'a BuildSide,
        context: &Arc<TaskContext>,
        reservation: MemoryReservation,
    ) -> Result<Self> {
        let mut leaf = &build.plan;
        while let Some(input) = leaf.children().pop() {
            leaf = input;
        }
        let scan = leaf
            .downcast_ref()
            .ok_or_else(|| create_fallback_error("a build side reads no table"))?;
        let pipeline = Pipeline::flatten(&build.plan)?;
        let program = Program::compile_outputs(&pipeline, build.plan.schema())?;
        if pipeline.joins.iter().any(|join| join.is_indexed) {
            return Err(create_fallback_error("a build side has an indexed join"));
        }
        let tables = program.load_tables(&build.builds, context, &reservation).await?;
        Ok(Self { scan, pipeline, program, tables, _table_reservation: reservation })
    }

    /// Hashes the plan and its inputs. Returns whether that determines the rows.
    pub(super) fn hash_definition(&self, hasher: &mut Xxh3Default) -> Result<bool> {
        let Pipeline { spec, fields, joins, conditions, outputs } = &self.pipeline;
        let spec =
            postcard::to_stdvec(spec).map_err(|error| DataFusionError::External(error.into()))?;
        (spec, self.scan.get_splits(), joins.len()).hash(hasher);
        for (join, table) in self.program.joins.iter().zip(self.tables.iter().flatten()) {
            (join.join_type, table.cache_key).hash(hasher);
        }
        let predicate = Vec::from_iter(self.scan.get_predicate().cloned());
        let join_expressions = joins.iter().flat_map(|join| [&join.probe_keys, &join.filter]);
        for expressions in join_expressions.chain([conditions, outputs, &predicate]) {
            expressions.len().hash(hasher);
            for expression in expressions {
                let expression = RowExpression::new(expression, fields)?;
                (expression.compute_definition()?, expression.get_input_indices()).hash(hasher);
            }
        }
        Ok(self.tables.iter().flatten().all(|table| table.cache_key.is_some()))
    }

    pub(super) async fn read_parts(
        &self,
        context: &Arc<ScanContext>,
        mut add_part: impl FnMut(&BuildPart) -> Result<()>,
    ) -> Result<()> {
        let segments = self.scan.read_segments(Arc::clone(context));
        let mut segments = pin!(segments.map_err(|error| DataFusionError::External(error.into())));
        while let Some(mut segment) = segments.try_next().await? {
            self.program.filter.apply(context, &mut segment)?;
            Rows::select(&self.program, &self.tables, &[], context, &segment, &mut |rows| {
                if !rows.get_selection().is_full() {
                    rows.compact();
                }
                let columns =
                    self.program.root.iter().map(|column| rows.evaluate(column)).try_collect()?;
                add_part(&BuildPart { columns, row_count: rows.get_selection().get_row_count() })
            })?;
            check_preemption()?;
        }
        Ok(())
    }
}
