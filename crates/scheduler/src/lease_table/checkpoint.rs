//! The part of the lease table that a later driver can use: which tasks are finished, and where.

use serde::{Deserialize, Serialize};
use shoal_core::{
    AttemptId, Fingerprint, InputMode, NodeId, StageIndex, StageInput, Tasks, WorkloadClass,
};

use super::LeaseTable;
use super::stage::Output;
use crate::Action;
use crate::context::Context;

pub(crate) const MAX_CHECKPOINTED_OUTPUT_BYTES: u64 = 64 << 10;

/// Leases are left out: they end with their driver, and their batches are short.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    stages: Vec<StageCheckpoint>,
}

#[derive(Debug, Serialize, Deserialize)]
struct StageCheckpoint {
    fingerprint: Option<Fingerprint>,
    result_fingerprint: Option<Fingerprint>,
    outputs: Vec<(AttemptId, Output)>,
}

impl LeaseTable {
    /// Returns whether a stage has one task and is broadcast, like the choice of hot keys or a
    /// scalar subquery. Checkpoints hold its output if that is small: it runs on the driver, and a
    /// later driver that computed another one would have to discard all that depends on it.
    pub(crate) fn is_single_task_broadcast(&self, index: usize) -> bool {
        let input = StageInput { stage: index as StageIndex, mode: InputMode::Broadcast };
        self.graph.stages[index].tasks == Tasks::Buckets(1)
            && self.graph.stages.iter().any(|consumer| consumer.inputs.contains(&input))
    }

    pub(crate) fn create_checkpoint(&self) -> Checkpoint {
        let stages = self.stages.iter().map(|stage| StageCheckpoint {
            fingerprint: stage.fingerprint,
            result_fingerprint: stage.result_fingerprint,
            outputs: stage.get_outputs().iter().map(|(&id, output)| (id, output.clone())).collect(),
        });
        Checkpoint { stages: stages.collect() }
    }

    /// Adopts the outputs that survive. Call it on a new table.
    pub(crate) fn restore_checkpoint(
        &mut self,
        context: &mut Context,
        checkpoint: Checkpoint,
        class: WorkloadClass,
        previous_driver: NodeId,
    ) {
        // An analyst's outputs cost more to recompute than to fetch from a slow node.
        let is_analyst = class == WorkloadClass::Analyst;
        let has_survived = |output @ &Output { producer, .. }: &Output| {
            let is_alive =
                context.peers.is_member(producer) && !context.peers.is_unreachable(producer);
            output.is_self_contained()
                || context.peers.is_eligible(producer)
                || (is_analyst && is_alive && producer != previous_driver)
        };
        for (stage, saved) in self.stages.iter_mut().zip(checkpoint.stages) {
            stage.fingerprint = saved.fingerprint;
            stage.result_fingerprint = saved.result_fingerprint;
            stage.first_row_count = stage.count_rows(saved.outputs.iter().map(|(_, it)| it));
            let have_all_survived = saved.outputs.iter().all(|(_, output)| has_survived(output));
            for (attempt_id, output) in saved.outputs {
                if has_survived(&output) && (have_all_survived || !output.has_skipped_tasks) {
                    metrics::counter!("shoal_tasks_inherited_total")
                        .increment(output.tasks.len() as u64);
                    let mut holder = output.producer;
                    if let Some(contents) = output.contents.clone() {
                        context.actions.push_back(Action::ImportOutput(
                            self.query_id,
                            attempt_id,
                            contents,
                        ));
                        holder = context.node_id;
                    }
                    stage.add_output(attempt_id, Output { holder, ..output });
                }
            }
        }
        self.update_stages(context);
    }
}
