//! Runs the production scheduler and ledger protocol of a whole cluster in virtual time.
//!
//! A seed determines the cluster, the queries, the faults and every delay, so a seed and a commit
//! replay any failure. Only the executor, the network, gossip and the object store are models.
//! Queries move real rows, and the `checker` compares what clients are told with the promises.

mod checker;
mod clients;
mod execution;
mod faults;
mod load;
mod node;
mod scenario;
mod store;
mod timeline;
mod workload;
mod world;
mod writes;

use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

pub use checker::Statistics;
pub use load::{LoadOptions, LoadReport, SlowKind, WorkloadKind, run_load};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The seed that replays it.
    pub seed: u64,
    /// What happened.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seed {}: {}", self.seed, self.description)
    }
}

/// Simulates one seed. With `is_traced` it prints every event and action, and with `has_writes` the
/// queries write.
pub fn run_seed(seed: u64, is_traced: bool, has_writes: bool) -> Result<Statistics, Violation> {
    let result = catch_unwind(|| {
        let world = world::World::new(seed, is_traced);
        if has_writes { world.with_writes().run() } else { world.run() }
    });
    let result = result.unwrap_or_else(|_| Err("an assertion failed".to_owned()));
    result.map_err(|description| Violation { seed, description })
}

/// Simulates the seeds on all cores, and stops at the first violation.
pub fn run_seeds(seeds: Range<u64>, has_writes: bool) -> Result<Statistics, Violation> {
    let next_seed = AtomicU64::new(seeds.start);
    let run_remaining = || {
        let mut total = Statistics::default();
        loop {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return Ok(total);
            }
            total += run_seed(seed, false, has_writes)
                .inspect_err(|_| next_seed.store(seeds.end, Ordering::Relaxed))?;
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_remaining)).collect();
        let mut total = Statistics::default();
        for thread in threads {
            total += thread.join().expect("`run_seed` catches panics")?;
        }
        Ok(total)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{FAULTS_END, FaultKind};
    use crate::timeline::Time;
    use crate::world::World;

    #[test]
    fn quick_seeds_keep_every_promise() {
        let statistics = run_seeds(0..500, false).unwrap();
        assert!(statistics.succeeded_count > 1_000, "{statistics:?}");
        assert!(statistics.takeover_count > 100 && statistics.shared_count > 10, "{statistics:?}");
        assert!(statistics.trial_count > 100, "{statistics:?}");
        assert!(statistics.refused_count > 10 && statistics.upload_count > 100, "{statistics:?}");
    }

    #[test]
    fn queries_end_in_time_if_no_node_ever_has_memory_for_a_takeover() {
        let crashes = [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::RestartCluster];
        let mut statistics = Statistics::default();
        for seed in 0..3000 {
            let mut world = World::new(seed, false);
            let faults = &world.scenario.faults;
            if !faults.is_empty() && faults.iter().all(|(_, kind)| crashes.contains(kind)) {
                world.takeovers_deferred_until = Time::MAX;
                statistics += world.run().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            }
        }
        assert_eq!(statistics.takeover_count, 0);
        assert!(statistics.fault_failure_count > 10, "{statistics:?}");
    }

    #[test]
    fn takeovers_that_are_deferred_until_the_faults_end_keep_every_promise() {
        for seed in 0..100 {
            let mut world = World::new(seed, false);
            world.takeovers_deferred_until = FAULTS_END;
            world.run().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        }
    }

    #[test]
    fn seed_replays_exactly() {
        for (seed, has_writes) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
            assert_eq!(run_seed(seed, false, has_writes), run_seed(seed, false, has_writes));
        }
    }
}
