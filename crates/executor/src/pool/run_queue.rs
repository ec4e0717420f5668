//! The order in which runnable work gets a compute thread: by class, then team, then user, then query.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use rustc_hash::FxHashMap;
use shoal_core::{Priority, QueryAccount, Resource, ShareKey, UserKey, WorkloadClass};

use crate::pool::disk_stalls::DiskCalls;
use crate::pool::steps::StepSizes;

/// While both classes are runnable, dashboards get this many times the analysts' time.
const DASHBOARD_WEIGHT: i64 = 7;
/// One long slice, such as the end of a sort, affects the shares for at most this long.
const MAX_CREDIT_NANOS: i64 = 100_000_000;
/// For each thread, the most compute time for which a user who was idle overtakes the others.
const USER_HEAD_START_NANOS: i64 = 100_000_000;
/// The same for a query among those of its user. It bounds how long an old query is passed over.
const QUERY_HEAD_START_NANOS: i64 = 1_000_000_000;
/// The same for a team, which must regain the time that its queries wait for other nodes.
const TEAM_HEAD_START_NANOS: i64 = 500_000_000;
/// An analyst's query with less compute time counts as new.
pub(crate) const NEW_QUERY_TIME: Duration = Duration::from_millis(20);
/// A new query is ranked as if its user had had this much less time, so that it does not wait for
/// the others to catch up with a slice of that user that overran.
const NEW_QUERY_CREDIT_NANOS: i64 = 2_000_000_000;
/// A reservation that has waited for its input precedes the dashboard queries of this period at most.
const MAX_RESERVATION_LEAD: Duration = Duration::from_millis(1500);

/// The standing of one query on a node's compute threads.
pub(crate) struct QueryShare {
    pub(crate) account: Arc<QueryAccount>,
    pub(crate) priority: Priority,
    pub(crate) disk_calls: DiskCalls,
    team: Arc<Share>,
    weight: i64,
    /// A team may always have new queries, so their credit counts only within it.
    has_team: bool,
    user: Arc<Share>,
    /// Its compute time, counted from a head start before the query that its user ran last.
    virtual_nanos: AtomicI64,
    /// Its rank after [`Self::reserve_half_thread`], and zero before.
    reserved_rank: AtomicU64,
}

/// The standing of a [`ShareKey`] in its class, or of a user in that share.
struct Share {
    virtual_nanos: AtomicI64,
    /// The highest virtual time at which one of its users, or one of the user's queries, was chosen.
    clock_nanos: AtomicI64,
}

impl QueryShare {
    pub(crate) fn get_compute_time(&self) -> Duration {
        Duration::from_nanos(self.account.get_used(Resource::ComputeNanos))
    }

    /// Replaces the penalty for a dashboard's service, which leaves a heavy query almost nothing on a
    /// saturated node. Its rank advances by twice its compute time instead.
    pub(crate) fn reserve_half_thread(&self) {
        self.reserved_rank.store(self.priority.accepted_at_micros, Relaxed);
    }

    /// Returns the virtual times of its team and of its user. Those of a dashboard's user do not count.
    fn rank_shares(&self) -> (i64, i64) {
        let [team, user] = [&self.team, &self.user].map(|it| it.virtual_nanos.load(Relaxed));
        let credit = i64::from(self.get_compute_time() < NEW_QUERY_TIME) * NEW_QUERY_CREDIT_NANOS;
        match self.priority.class {
            WorkloadClass::Dashboard => (team, 0),
            WorkloadClass::Analyst => (team - credit * i64::from(!self.has_team), user - credit),
        }
    }
}

/// One future in the compute pool.
pub(crate) struct Job {
    pub(crate) query: Arc<QueryShare>,
    /// The jobs of one query run in this order, so that they do not all hold memory at once.
    sequence: u64,
    pub(crate) compute_nanos: AtomicU64,
    pub(crate) is_cancelled: AtomicBool,
    /// Whether its future is pending, and has not been woken since.
    pub(crate) is_waiting: AtomicBool,
    pub(crate) step_sizes: StepSizes,
}

pub(crate) struct RunQueue<T> {
    thread_count: u32,
    /// Unordered, because a slice changes the rank of other entries. There are a few for each thread.
    entries: Vec<(Arc<Job>, T)>,
    /// The teams, and with their IDs their users.
    shares: FxHashMap<(ShareKey, Option<u64>), Weak<Share>>,
    /// A configured team keeps its time between its queries.
    kept_teams: FxHashMap<ShareKey, Arc<Share>>,
    /// For each class, the highest virtual time at which a team was chosen.
    team_clock_nanos: [i64; 2],
    /// Positive while waiting analysts have had less than their share.
    analyst_credit_nanos: i64,
    job_count: u64,
}

impl<T> RunQueue<T> {
    pub(crate) fn new(thread_count: usize) -> Self {
        let (entries, shares, kept_teams, team_clock_nanos, analyst_credit_nanos, job_count) =
            Default::default();
        let thread_count = thread_count as u32;
        Self {
            thread_count,
            entries,
            shares,
            kept_teams,
            team_clock_nanos,
            analyst_credit_nanos,
            job_count,
        }
    }

    pub(crate) fn create_share(
        &mut self,
        account: Arc<QueryAccount>,
        priority: Priority,
        user_key: UserKey,
    ) -> Arc<QueryShare> {
        let share_key = user_key.get_share(priority.class);
        let team = self.open_share((share_key, None));
        let user = self.open_share((share_key, Some(user_key.id)));
        let (weight, virtual_nanos) = (share_key.weight.into(), i64::MIN.into());
        let (has_team, disk_calls) = (user_key.team.is_some(), DiskCalls::default());
        if has_team {
            self.kept_teams.insert(share_key, Arc::clone(&team));
        }
        Arc::new(QueryShare {
            account,
            priority,
            disk_calls,
            team,
            weight,
            has_team,
            user,
            virtual_nanos,
            reserved_rank: AtomicU64::default(),
        })
    }

    fn open_share(&mut self, key: (ShareKey, Option<u64>)) -> Arc<Share> {
        self.shares.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Share { virtual_nanos: i64::MIN.into(), clock_nanos: 0.into() });
            self.shares.retain(|_, share| share.strong_count() > 0);
            self.shares.insert(key, Arc::downgrade(&share));
            share
        })
    }

    pub(crate) fn create_job(&mut self, query: Arc<QueryShare>) -> Arc<Job> {
        self.job_count += 1;
        let (compute_nanos, is_cancelled, is_waiting, step_sizes) = Default::default();
        let sequence = self.job_count;
        Arc::new(Job { query, sequence, compute_nanos, is_cancelled, is_waiting, step_sizes })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn push(&mut self, job: Arc<Job>, work: T) {
        let (query, thread_count) = (&job.query, i64::from(self.thread_count));
        let head_start = thread_count * USER_HEAD_START_NANOS;
        let team_head_start = if query.has_team {
            thread_count * TEAM_HEAD_START_NANOS / query.weight
        } else {
            head_start
        };
        let team_floor = self.team_clock_nanos[query.priority.class as usize] - team_head_start;
        query.team.virtual_nanos.fetch_max(team_floor, Relaxed);
        let user_floor = query.team.clock_nanos.load(Relaxed) - head_start;
        query.user.virtual_nanos.fetch_max(user_floor, Relaxed);
        let query_floor =
            query.user.clock_nanos.load(Relaxed) - thread_count * QUERY_HEAD_START_NANOS;
        query.virtual_nanos.fetch_max(query_floor, Relaxed);
        self.entries.push((job, work));
    }

    /// Removes the most urgent of the entries whose job `is_eligible`.
    pub(crate) fn pop(&mut self, is_eligible: impl Fn(&Job) -> bool) -> Option<(Arc<Job>, T)> {
        let candidates = self.entries.iter().enumerate().filter(|(_, (job, _))| is_eligible(job));
        let (index, _) = candidates.min_by_key(|(_, (job, _))| self.rank_job(job))?;
        let (job, work) = self.entries.swap_remove(index);
        let query = &job.query;
        if !job.is_cancelled.load(Relaxed) {
            let (team_rank, user_rank) = query.rank_shares();
            let team_clock = &mut self.team_clock_nanos[query.priority.class as usize];
            *team_clock = team_rank.max(*team_clock);
            query.team.clock_nanos.fetch_max(user_rank, Relaxed);
            query.user.clock_nanos.fetch_max(query.virtual_nanos.load(Relaxed), Relaxed);
        }
        Some((job, work))
    }

    /// The least rank runs first. A cancelled job has only its memory to free.
    fn rank_job(&self, job: &Job) -> impl Ord + use<T> {
        let query = &job.query;
        let is_analyst = query.priority.class == WorkloadClass::Analyst;
        let service = if is_analyst {
            query.virtual_nanos.load(Relaxed)
        } else if let rank @ 1.. = query.reserved_rank.load(Relaxed) {
            rank as i64
        } else {
            query.priority.compute_rank(query.get_compute_time() / self.thread_count) as i64
        };
        let is_other_class_due = is_analyst != (self.analyst_credit_nanos > 0);
        (
            is_other_class_due,
            !job.is_cancelled.load(Relaxed),
            query.rank_shares(),
            service,
            job.sequence,
        )
    }

    /// Accounts for a finished time slice. Time that the other class did not wait for is free.
    pub(crate) fn charge_time(&mut self, job: &Job, elapsed: Duration) {
        let (query, nanos) = (&job.query, elapsed.as_nanos() as i64);
        job.compute_nanos.fetch_add(nanos as u64, Relaxed);
        query.account.charge(Resource::ComputeNanos, nanos as u64);
        if query.reserved_rank.load(Relaxed) > 0 {
            let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let min_rank = unix_time.saturating_sub(MAX_RESERVATION_LEAD).as_micros() as u64;
            query.reserved_rank.fetch_add(2 * elapsed.as_micros() as u64, Relaxed);
            query.reserved_rank.fetch_max(min_rank, Relaxed);
        }
        let class = query.priority.class;
        query.team.virtual_nanos.fetch_add(nanos / query.weight, Relaxed);
        if class == WorkloadClass::Analyst {
            query.virtual_nanos.fetch_add(nanos, Relaxed);
            query.user.virtual_nanos.fetch_add(nanos, Relaxed);
        }
        let is_contended = self.entries.iter().any(|(job, _)| job.query.priority.class != class);
        let credit = match (class, is_contended) {
            (WorkloadClass::Dashboard, false) => self.analyst_credit_nanos,
            (WorkloadClass::Dashboard, true) => self.analyst_credit_nanos + nanos,
            (WorkloadClass::Analyst, false) => 0,
            (WorkloadClass::Analyst, true) => self.analyst_credit_nanos - nanos * DASHBOARD_WEIGHT,
        };
        self.analyst_credit_nanos = credit.clamp(-MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
    }
}

#[cfg(test)]
mod tests {
    use WorkloadClass::{Analyst, Dashboard};
    use itertools::Itertools;

    use super::*;

    type Queue = RunQueue<&'static str>;

    fn add_query(queue: &mut Queue, name: &'static str, class: WorkloadClass, id: u64) {
        add_user_query(queue, name, class, UserKey { id, ..UserKey::default() });
    }

    fn add_user_query(queue: &mut Queue, name: &'static str, class: WorkloadClass, user: UserKey) {
        let priority = Priority { class, accepted_at_micros: 100_000 * queue.job_count };
        let share = queue.create_share(Arc::default(), priority, user);
        let job = queue.create_job(share);
        queue.push(job, name);
    }

    /// Returns the queries that run in the next `count` milliseconds.
    fn run_slices(queue: &mut Queue, count: usize) -> Vec<&'static str> {
        let run_slice = |_| {
            let (job, name) = queue.pop(|_| true).unwrap();
            queue.push(Arc::clone(&job), name);
            queue.charge_time(&job, Duration::from_millis(1));
            name
        };
        (0..count).map(run_slice).collect()
    }

    #[test]
    fn older_dashboard_runs_first_until_it_proves_heavy() {
        let mut queue = Queue::new(1);
        add_query(&mut queue, "old", Dashboard, 0);
        add_query(&mut queue, "new", Dashboard, 0);
        assert_eq!(run_slices(&mut queue, 10), ["old"; 10]);
        assert!(run_slices(&mut queue, 1000).contains(&"new"));
    }

    #[test]
    fn reservation_keeps_half_of_a_thread_among_light_queries() {
        let mut queue = Queue::new(1);
        // The positions are in the future, so the wall clock does not affect them.
        let add_job = |queue: &mut Queue, name, millis: u64| {
            let accepted_at_micros = (1 << 60) + 1000 * millis;
            let priority = Priority { class: Dashboard, accepted_at_micros };
            let share = queue.create_share(Arc::default(), priority, UserKey::default());
            let job = queue.create_job(Arc::clone(&share));
            queue.push(job, name);
            share
        };
        let reserved = add_job(&mut queue, "reserved", 0);
        reserved.reserve_half_thread();
        for millis in (0..20_000).step_by(100) {
            add_job(&mut queue, "light", millis);
            while let (job, "reserved") = queue.pop(|_| true).unwrap() {
                queue.charge_time(&job, Duration::from_millis(10));
                queue.push(job, "reserved");
            }
        }
        assert_eq!(reserved.get_compute_time().as_secs_f64().round(), 10.0);
    }

    #[test]
    fn analysts_get_an_eighth_of_contended_time() {
        let mut queue = Queue::new(1);
        add_query(&mut queue, "analyst", Analyst, 1);
        add_query(&mut queue, "dashboard", Dashboard, 0);
        let order = run_slices(&mut queue, 800);
        assert_eq!((order[0], order.iter().counts()[&"analyst"]), ("dashboard", 100));
    }

    #[test]
    fn user_with_many_queries_gets_the_time_of_one_user() {
        let mut queue = Queue::new(1);
        (0..9).for_each(|_| add_query(&mut queue, "many", Analyst, 1));
        add_query(&mut queue, "one", Analyst, 2);
        assert_eq!(run_slices(&mut queue, 1000).iter().counts()[&"one"], 500);
    }

    #[test]
    fn teams_get_time_by_weight_in_each_class() {
        for class in WorkloadClass::ALL {
            let mut queue = Queue::new(1);
            for id in 0..6 {
                let (name, team_id, weight) = if id < 5 { ("five", 1, 1) } else { ("one", 2, 3) };
                let team = Some((team_id, weight.try_into().unwrap()));
                add_user_query(&mut queue, name, class, UserKey { id, team, ..UserKey::default() });
            }
            run_slices(&mut queue, 2000);
            assert_eq!(run_slices(&mut queue, 1000).iter().counts()[&"one"], 750);
        }
    }

    #[test]
    fn new_query_does_not_wait_for_an_overrun_of_its_user() {
        let mut queue = Queue::new(1);
        add_query(&mut queue, "overrunning", Analyst, 1);
        let (job, _) = queue.pop(|_| true).unwrap();
        queue.charge_time(&job, Duration::from_secs(1));
        add_query(&mut queue, "other", Analyst, 2);
        run_slices(&mut queue, 100);
        add_query(&mut queue, "new", Analyst, 1);
        assert_eq!(run_slices(&mut queue, 21)[19..], ["new", "other"]);
    }

    #[test]
    fn new_query_overtakes_those_of_its_user_for_a_bounded_time() {
        let mut queue = Queue::new(1);
        (0..20).for_each(|_| add_query(&mut queue, "old", Analyst, 1));
        run_slices(&mut queue, 40_000);
        add_query(&mut queue, "new", Analyst, 1);
        assert_eq!(run_slices(&mut queue, 1000), ["new"; 1000]);
        assert!(run_slices(&mut queue, 10).contains(&"old"));
    }
}
