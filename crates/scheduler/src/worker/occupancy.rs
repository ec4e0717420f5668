//! Estimates what a worker's threads have yet to do, and how many more batches it should claim.

use std::time::{Duration, Instant};

use shoal_core::{QueryId, WorkloadClass};

use super::Rank;
use crate::context::Context;
use crate::message::OfferKind;

/// Bounds the memory of batches that are loading or loaded, for each class.
const MAX_ATTEMPTS_PER_THREAD: u32 = 8;
/// More concurrent shuffles would not finish sooner, but share the link regardless of their ranks.
const MAX_FETCHES_PER_THREAD: u32 = 2;
/// A batch is long once it has run this much longer than twice its estimate.
pub(super) const MAX_OVERRUN: Duration = Duration::from_millis(200);
/// No query waits for the end of a batch that is estimated to take longer.
const MAX_TRACKED_TIME: Duration = Duration::from_secs(1);
/// A claim or a load that takes longer than this waits on the network and occupies no thread.
pub(super) const IO_WAIT_THRESHOLD: Duration = Duration::from_millis(8);

#[derive(Clone, Copy)]
pub(super) struct PendingClaim {
    pub(super) batch_count: u32,
    pub(super) sent_at: Instant,
}

impl PendingClaim {
    pub(super) fn measure_occupancy(self, now: Instant, rank: Rank) -> Occupancy {
        Occupancy {
            rank,
            batch_count: self.batch_count,
            needs_thread: now < self.sent_at + IO_WAIT_THRESHOLD,
            is_long: false,
            is_fetching: false,
            remaining_time: Duration::ZERO,
        }
    }
}

pub(super) struct Attempt {
    pub(super) query_id: QueryId,
    pub(super) task_count: usize,
    pub(super) started_at: Instant,
    pub(super) estimated_time: Duration,
    /// The time for which it is believed to have had a thread. Only a dashboard's is counted.
    pub(super) served_time: Duration,
    /// Like `served_time`, with the time since it became long.
    pub(super) run_time: Duration,
    /// Whether `run_time` grows.
    pub(super) is_running: bool,
    pub(super) is_scan: bool,
    /// `None` once the inputs are loaded.
    pub(super) loading_since: Option<Instant>,
    /// Whether it reads further inputs after those, and so needs no thread.
    pub(super) is_waiting: bool,
    pub(super) is_blocked: bool,
    pub(super) renewed_at: Instant,
}

impl Attempt {
    /// Returns whether its end cannot be foreseen, so that it keeps no other query from being leased.
    ///
    /// A dashboard's batch that has only waited is not long. Otherwise a node would claim the more
    /// the further it is behind, and leave nothing for its peers to steal.
    pub(super) fn is_long(&self, now: Instant, class: WorkloadClass) -> bool {
        let overrun = match self.is_tracked(class) && self.loading_since.is_none() {
            true => self.served_time.saturating_sub(2 * self.estimated_time),
            false => now - self.started_at,
        };
        overrun >= MAX_OVERRUN
    }

    /// Returns the threads that it occupies. One that loads has a share of a thread's slots for that.
    pub(super) fn count_busy_threads(&self) -> f64 {
        match self.loading_since {
            None if !self.is_waiting => 1.0,
            _ if self.is_scan => 1.0 / f64::from(MAX_ATTEMPTS_PER_THREAD),
            _ => 1.0 / f64::from(MAX_FETCHES_PER_THREAD),
        }
    }

    fn is_tracked(&self, class: WorkloadClass) -> bool {
        class == WorkloadClass::Dashboard && self.estimated_time < MAX_TRACKED_TIME
    }

    pub(super) fn measure_occupancy(&self, context: &Context, rank: Rank) -> Occupancy {
        let now = context.now;
        let served_time =
            if self.is_tracked(rank.class) { self.served_time } else { now - self.started_at };
        let total_time = self.estimated_time.mul_f32(context.loads.get_local_load().slowdown);
        Occupancy {
            rank,
            batch_count: 1,
            needs_thread: !self.is_waiting
                && self.loading_since.is_none_or(|time| now < time + IO_WAIT_THRESHOLD),
            is_fetching: self.loading_since.is_some() && !self.is_scan,
            is_long: self.is_long(now, rank.class),
            remaining_time: total_time.saturating_sub(served_time),
        }
    }
}

/// Batches that run here, or will when a claim is answered.
pub(super) struct Occupancy {
    pub(super) rank: Rank,
    pub(super) batch_count: u32,
    pub(super) needs_thread: bool,
    pub(super) is_long: bool,
    pub(super) is_fetching: bool,
    pub(super) remaining_time: Duration,
}

/// Returns the estimated compute time of the batches that run before a new one of `rank`.
pub(super) fn sum_remaining_times(occupancy: &[Occupancy], rank: Rank) -> Duration {
    occupancy.iter().filter(|entry| entry.rank <= rank).map(|entry| entry.remaining_time).sum()
}

/// Returns how many batches to claim for an offer, and how many of them have an idle thread.
///
/// Preferred tasks wait only for work of a lesser rank, because the executor preempts the rest, and
/// a few are claimed ahead so that no thread waits for a round trip. An idle thread is one that no
/// work of the same or a higher class will want, even after loading.
pub(super) fn compute_room(
    thread_count: u32,
    occupancy: &[Occupancy],
    rank: Rank,
    kind: OfferKind,
) -> (u32, u32) {
    // Teams claim independently, and the executor divides the time among them.
    let is_other_team = |entry: &Occupancy| {
        entry.rank.class == rank.class && entry.rank.user.team != rank.user.team
    };
    let count_all = |is_counted: &dyn Fn(&Occupancy) -> bool| -> u32 {
        occupancy.iter().filter(|entry| is_counted(entry)).map(|entry| entry.batch_count).sum()
    };
    let count_batches = |is_counted: &dyn Fn(&Occupancy) -> bool| {
        count_all(&|entry| !is_other_team(entry) && is_counted(entry))
    };
    let in_class = count_all(&|entry| entry.rank.class == rank.class);
    let in_team = count_batches(&|entry| entry.rank.class == rank.class);
    let is_obstacle = |entry: &Occupancy| entry.rank == rank || !entry.is_long;
    let ahead =
        count_batches(&|entry| entry.needs_thread && entry.rank <= rank && is_obstacle(entry));
    let ahead_in_class = count_batches(&|entry| {
        entry.rank.class == rank.class && entry.rank <= rank && is_obstacle(entry)
    });
    let fetching = count_batches(&|entry| entry.is_fetching && entry.rank <= rank);
    let competing = count_all(&|entry| entry.rank.class <= rank.class);

    let preferred_limit = thread_count + thread_count.div_ceil(4);
    let memory_room = (thread_count * MAX_ATTEMPTS_PER_THREAD)
        .saturating_sub(in_class)
        .max(preferred_limit.saturating_sub(in_team));
    let idle_thread_count = thread_count.saturating_sub(competing).min(memory_room);
    let batch_count = match kind {
        OfferKind::IfIdle => idle_thread_count,
        // The first query of each class always gets a batch, whatever the others hold.
        OfferKind::Preferred => preferred_limit
            .saturating_sub(ahead)
            .min(memory_room)
            .min((thread_count * MAX_FETCHES_PER_THREAD).saturating_sub(fetching))
            .max(u32::from(ahead_in_class == 0)),
    };
    (batch_count, idle_thread_count)
}
