//! Chooses the tasks that write files. Each batch of tasks writes its own, so few rows must not be
//! spread over many.

use datafusion::common::Result;

use super::columns::create_column;
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::estimates::estimate_scanned_bytes;
use crate::operators::write::{WriteOperator, WritePhase};

/// One task writes up to this estimated size, in about a second.
const MAX_GATHERED_BYTES: u64 = 128 << 20;
/// Rows are written where they are computed if they keep this share of the scanned bytes.
const MIN_LOCAL_SHARE: f64 = 0.1;
/// One task writes up to this size of rows that keep a lesser share.
const MAX_SPARSE_BYTES: u64 = 1 << 30;

impl Splitter<'_> {
    /// `operator` is that of `plan`.
    pub(super) fn split_write(
        &mut self,
        operator: &WriteOperator,
        plan: &PlanRef,
    ) -> Result<Subplan> {
        let input = plan.children()[0];
        if operator.phase == WritePhase::LogChanges {
            return self.split_into_single_task(plan, false);
        } else if operator.phase != WritePhase::Commit {
            return self.split(input, false)?.append(plan);
        }
        let size_bytes = self.estimator.estimate_bytes(input);
        let mut rows = self.split(input, false)?;
        let is_sparse =
            (size_bytes as f64) < estimate_scanned_bytes(input) as f64 * MIN_LOCAL_SHARE;
        let max_gathered_bytes = if is_sparse { MAX_SPARSE_BYTES } else { MAX_GATHERED_BYTES };
        if rows.is_single()
            || size_bytes <= max_gathered_bytes && !self.options.forces_join_rewrites
        {
            rows = Subplan::in_single_task(self.gather_rows(rows));
        } else if operator.is_partitioned {
            rows.plan = operator.create_plan(WritePhase::HashPartitions, rows.plan);
            let key = create_column(&rows.plan.schema(), rows.plan.schema().fields().len() - 1);
            rows = self.shuffle_rows(rows, vec![key]);
        }
        rows.plan = operator.create_plan(WritePhase::WriteFiles, rows.plan);
        Ok(Subplan::in_single_task(
            operator.create_plan(WritePhase::Commit, self.gather_rows(rows)),
        ))
    }
}
