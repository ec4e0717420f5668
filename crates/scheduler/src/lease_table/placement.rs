//! Chooses the home of each task. A home is only a preference: nothing runs until a node claims.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_core::{InputMode, NodeId, TaskIndex, Tasks};

use super::LeaseTable;
use crate::context::Context;
use crate::message::OfferKind;

/// The fixed cost of opening a range of a file, expressed as bytes of scanning.
const SCAN_OVERHEAD_BYTES: u64 = 32 << 10;
/// A stage of buckets gets one more node for each this much of compute time.
const MIN_WORK_PER_NODE: Duration = Duration::from_millis(15);

impl LeaseTable {
    /// Queues the stage's unplaced tasks at their homes, and tells each of those homes.
    pub(super) fn place_tasks(&mut self, context: &mut Context, index: usize) {
        let mut tasks = std::mem::take(&mut self.stages[index].unplaced);
        if tasks.is_empty() {
            return;
        }
        tasks.sort_unstable();
        let graph = Arc::clone(&self.graph);
        let homes: Vec<NodeId> = match &graph.stages[index].tasks {
            Tasks::Scan(scan_tasks) => {
                let costs = &mut self.stages[index].costs;
                let find_home = |&task: &TaskIndex| {
                    let scan_task = &scan_tasks[task as usize];
                    costs[task as usize] = scan_task.cost_bytes + SCAN_OVERHEAD_BYTES;
                    context.peers.find_home(scan_task.locality_key)
                };
                tasks.iter().map(find_home).collect()
            }
            Tasks::Buckets(_) => {
                self.measure_buckets(index, &tasks);
                self.spread_buckets(context, index, &tasks)
            }
        };
        for (&task, &home) in tasks.iter().zip(&homes) {
            self.stages[index].enqueue_task(home, task, context.now);
        }
        for home in BTreeSet::from_iter(homes) {
            self.send_offer(context, home, OfferKind::Home);
        }
    }

    /// Sets the cost of each bucket to the bytes that the producers wrote for it.
    fn measure_buckets(&mut self, index: usize, buckets: &[TaskIndex]) {
        let (producers, consumers) = self.stages.split_at_mut(index);
        let costs = &mut consumers[0].costs;
        let share_count = costs.len() as u64;
        for &bucket in buckets {
            costs[bucket as usize] = 0;
        }
        for input in &self.graph.stages[index].inputs {
            for output in producers[input.stage as usize].outputs.values() {
                let broadcast_bytes = match input.mode {
                    InputMode::Broadcast => {
                        Some(output.bucket_bytes.iter().sum::<u64>() / share_count)
                    }
                    InputMode::Partitioned => None,
                };
                for bucket in buckets.iter().map(|&bucket| bucket as usize) {
                    costs[bucket] += broadcast_bytes.unwrap_or_else(|| output.bucket_bytes[bucket]);
                }
            }
        }
    }

    /// Divides buckets into runs of equal cost over as few nodes as their bytes justify. Little
    /// work stays on the driver, which usually has its inputs already.
    fn spread_buckets(
        &self,
        context: &Context,
        index: usize,
        buckets: &[TaskIndex],
    ) -> Vec<NodeId> {
        let stage = &self.stages[index];
        let total_cost: u64 = buckets.iter().map(|&bucket| stage.costs[bucket as usize]).sum();
        let width = (total_cost / stage.estimator.estimate_cost(MIN_WORK_PER_NODE).max(1)) as usize;
        if (width <= 1 || stage.costs.len() == 1) && context.peers.is_eligible(context.node_id) {
            return vec![context.node_id; buckets.len()];
        }
        let homes = context.peers.rank_homes(
            self.query_id.0 as u64 ^ stage.fragment_hash,
            width.clamp(1, buckets.len()),
        );
        let mut preceding_cost = 0;
        let choose_home = |&bucket: &TaskIndex| {
            let cost = stage.costs[bucket as usize];
            let midpoint = u128::from(preceding_cost + cost / 2);
            preceding_cost += cost;
            homes[(midpoint * homes.len() as u128 / u128::from(total_cost + 1)) as usize]
        };
        buckets.iter().map(choose_home).collect()
    }
}
