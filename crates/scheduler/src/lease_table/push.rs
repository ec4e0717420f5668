//! For the pushed shuffle: chooses the homes of buckets before their sizes are known.

use shoal_core::{InputMode, NodeId, PushTargets, StageIndex, StageInput, TaskIndex, TestSwitch};

use super::LeaseTable;
use crate::context::Context;

impl LeaseTable {
    /// Returns where a batch of `stage` sends an output of more than `min_bytes`.
    pub(super) fn choose_push_targets(
        &mut self,
        context: &Context,
        stage: StageIndex,
        min_bytes: u64,
    ) -> PushTargets {
        let edge = StageInput { stage, mode: InputMode::Partitioned };
        let consumer = self.graph.stages.iter().rposition(|stage| stage.inputs.contains(&edge));
        let Some(index) = consumer.filter(|_| TestSwitch::PushShuffle.is_enabled()) else {
            return PushTargets::default();
        };
        let consumer = &mut self.stages[index];
        if consumer.push_ranges.is_empty() {
            let bucket_count = consumer.costs.len();
            let key = self.query_id.0 as u64 ^ consumer.fragment_hash;
            let homes = match bucket_count {
                1 => vec![context.node_id],
                _ => context.peers.rank_homes(self.group, key, bucket_count),
            };
            let get_bound = |index: usize| (index * bucket_count / homes.len()) as u32;
            let ranges = (0..homes.len()).map(|index| (get_bound(index), get_bound(index + 1)));
            consumer.push_ranges = homes.iter().copied().zip(ranges).collect();
        }
        PushTargets { ranges: consumer.push_ranges.clone(), min_bytes }
    }

    /// Replaces the `homes` of `buckets` by the nodes to which their rows were pushed, unless most
    /// of the rows came to this node with the reports.
    pub(super) fn prefer_push_targets(
        &self,
        context: &Context,
        index: usize,
        buckets: &[TaskIndex],
        homes: &mut [NodeId],
    ) {
        let inputs = self.graph.stages[index].inputs.iter();
        let mut sizes = [0, 0];
        for output in inputs.flat_map(|input| self.stages[input.stage as usize].outputs.values()) {
            sizes[usize::from(output.holder == context.node_id)] +=
                output.bucket_bytes.iter().sum::<u64>();
        }
        let [pushed_bytes, local_bytes] = sizes;
        for &(target, (first, end)) in &self.stages[index].push_ranges {
            if pushed_bytes > local_bytes
                && context.peers.is_eligible(target)
                && !self.exhausted_workers.contains(&target)
            {
                let [first, end] = [first, end].map(|it| buckets.partition_point(|&b| b < it));
                homes[first..end].fill(target);
            }
        }
    }
}
