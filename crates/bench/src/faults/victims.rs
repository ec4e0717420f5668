//! Chooses the nodes of each fault. The choice depends only on the plan, the node count and the
//! seed, so every machine of a run makes the same one.

use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::Fault;
use crate::phases::FAILED_ZONE;

/// Returns the node indexes for each fault of `plan`.
///
/// Nodes without another fault are preferred, which keeps faults from masking each other and makes
/// the slow set move.
pub(super) fn choose_victims(
    plan: &[(Duration, Fault)],
    node_count: usize,
    seed: u64,
) -> Result<Vec<Vec<usize>>> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut live_nodes = Vec::from_iter(0..node_count);
    let mut fault_end_times = vec![None; node_count];
    let mut victims = vec![Vec::new(); plan.len()];
    for (fault_index, &(time, fault)) in plan.iter().enumerate().sorted_by_key(|(_, it)| it.0) {
        let (count, duration) = match fault {
            Fault::Restart { node_index } => {
                victims[fault_index].push(node_index);
                continue;
            }
            Fault::KillZone { zone_count, .. } | Fault::SlowZone { zone_count, .. } => {
                victims[fault_index].extend((FAILED_ZONE..node_count).step_by(zone_count));
                continue;
            }
            Fault::Reclaim { node_count, notice } => (node_count, notice),
            Fault::Kill { .. } => (1, Duration::ZERO),
            Fault::Pause(duration) => (1, duration),
            Fault::Slow { node_count, duration, .. }
            | Fault::SlowLink { node_count, duration, .. } => (node_count, duration),
        };
        let live_count = live_nodes.len();
        ensure!(
            live_count >= count,
            "a fault at {time:?} needs {count} nodes, but {live_count} run"
        );
        live_nodes.shuffle(&mut random);
        live_nodes.sort_by_key(|&node| fault_end_times[node] >= Some(time));
        victims[fault_index] = live_nodes[..count].to_vec();
        live_nodes[..count].iter().for_each(|&node| fault_end_times[node] = Some(time + duration));
        if fault == (Fault::Kill { is_replaced: false }) {
            live_nodes.remove(0);
        }
    }
    Ok(victims)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_set_moves_and_a_dead_node_is_never_chosen_again() {
        let duration = Duration::from_secs(10);
        let slow = Fault::SlowLink { node_count: 2, delay: duration, duration };
        let kill = Fault::Kill { is_replaced: false };
        let plan = [(Duration::ZERO, slow), (duration, slow), (Duration::ZERO, kill)];
        for seed in 0..20 {
            let victims = choose_victims(&plan, 5, seed).unwrap();
            assert_eq!(victims.concat().into_iter().sorted().collect_vec(), [0, 1, 2, 3, 4]);
        }
        assert!(choose_victims(&[(duration, kill); 3], 2, 0).is_err());
    }
}
