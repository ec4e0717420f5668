//! Bounds the memory of all plans at a driver, which grows with the number of files that they scan.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::Poll;
use std::time::Duration;

use bytesize::ByteSize;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use shoal_core::{
    Error, ErrorKind, QueryAccount, QueryGraph, QueryId, Result, Stage, Tasks, WorkloadClass,
};
use shoal_ledger::RunningQuery;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

/// The plannings of a workload class hold the memory limit divided by this, besides one.
const PLANNING_DIVISOR: u64 = 8;
/// The graphs of unfinished queries hold the memory limit divided by this.
const GRAPH_DIVISOR: u64 = 6;
/// A smaller planning is never restarted, and a smaller graph is never refused.
const MIN_LIMITED_BYTES: u64 = 512 << 10;
/// About what a scan task takes besides its descriptor, in the graph and in the scheduler.
const TASK_OVERHEAD_BYTES: usize = 128;
/// A node that runs a fragment holds its constants twice more: as protobuf, and in its operators.
const FRAGMENT_COPY_COUNT: u64 = 2;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(10);
/// A node runs one planning of each workload class for this much of its memory limit.
const LIMIT_BYTES_PER_PLANNING: u64 = 2 << 20;
/// A planning whose size stays the same for this long waits for a store or a catalog.
const STALL_DURATION: Duration = Duration::from_millis(500);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// A miss costs one more decoding of a graph.
const DEFERRED_SIZE_COUNT: usize = 1024;

/// The account of a planning, once that has started. The planning must hold it until it ends.
pub(crate) type PlanningAccount = OnceLock<Option<Arc<QueryAccount>>>;

pub(crate) struct PlanMemory {
    memory_limit_bytes: u64,
    /// For each workload class, the plannings without an exclusive permit, until their memory is freed.
    plannings: [Mutex<Vec<Weak<PlanningAccount>>>; 2],
    /// For each workload class, a permit for each concurrent planning.
    shared_permits: [Semaphore; 2],
    /// For each workload class, one permit, whose planning only the memory guard limits.
    exclusive_permits: [Semaphore; 2],
    /// The number of times that an analyst has waited for the exclusive permit and got it.
    analyst_turn_count: AtomicU64,
    graphs: Mutex<AdmittedGraphs>,
    /// One permit, because decoding a graph takes several times its size.
    decoding_permits: Semaphore,
    /// The sizes of the graphs whose takeover was deferred.
    deferred_sizes: Cache<QueryId, u64>,
}

impl PlanMemory {
    pub(crate) fn new(memory_limit_bytes: u64) -> Self {
        let planning_count = memory_limit_bytes.div_ceil(LIMIT_BYTES_PER_PLANNING) as usize;
        Self {
            memory_limit_bytes,
            plannings: Default::default(),
            shared_permits: [planning_count; 2].map(Semaphore::new),
            exclusive_permits: [1; 2].map(Semaphore::new),
            analyst_turn_count: AtomicU64::new(0),
            graphs: Mutex::default(),
            decoding_permits: Semaphore::new(1),
            deferred_sizes: Cache::new(DEFERRED_SIZE_COUNT),
        }
    }

    /// Returns the output of `plan`, which must set its argument. The size of a planning is not known
    /// in advance. So if there are too many large ones, it is dropped, and repeated after the others.
    pub(crate) async fn limit_planning<T, F: Future<Output = Result<T>>>(
        &self,
        class: WorkloadClass,
        plan: impl Fn(Arc<PlanningAccount>) -> F,
    ) -> Result<T> {
        let shared_permit = wait_for_permit(&self.shared_permits[class as usize]).await?;
        let account = Arc::new(PlanningAccount::new());
        {
            let mut plannings = self.plannings[class as usize].lock();
            plannings.retain(|it| it.strong_count() > 0);
            plannings.push(Arc::downgrade(&account));
        }
        let mut planning = Box::pin(async {
            tokio::select! {
                biased;
                output = plan(Arc::clone(&account)) => output,
                never = release_at_stall(shared_permit, &account) => match never {},
            }
        });
        tokio::select! {
            biased;
            output = &mut planning => return output,
            () = self.wait_for_excess(class, &account) => {}
        }
        let exclusive_permits = &self.exclusive_permits[class as usize];
        if let Ok(_permit) = exclusive_permits.try_acquire() {
            self.plannings[class as usize].lock().retain(|it| it.as_ptr() != Arc::as_ptr(&account));
            return planning.await;
        }
        drop(planning);
        drop(account);
        let _permit = match class {
            WorkloadClass::Dashboard => wait_for_permit(exclusive_permits).await?,
            WorkloadClass::Analyst => self.wait_for_analyst_turn().await?,
        };
        Box::pin(plan(Arc::default())).await
    }

    /// Waits for the exclusive permit. It times out only if the queue stops advancing.
    async fn wait_for_analyst_turn(&self) -> Result<SemaphorePermit<'_>> {
        let mut acquire = pin!(self.exclusive_permits[WorkloadClass::Analyst as usize].acquire());
        loop {
            let turn_count = self.analyst_turn_count.load(Relaxed);
            if let Ok(permit) = timeout(QUEUE_TIMEOUT, &mut acquire).await {
                self.analyst_turn_count.fetch_add(1, Relaxed);
                return permit.map_err(|_| create_queue_error());
            }
            if self.analyst_turn_count.load(Relaxed) == turn_count {
                return Err(create_queue_error());
            }
        }
    }

    /// Completes when all plannings together exceed their share, and `account` is among the larger ones.
    async fn wait_for_excess(&self, class: WorkloadClass, account: &PlanningAccount) {
        while measure_planning(account) < MIN_LIMITED_BYTES
            || self.find_restart_threshold(class).is_none_or(|it| measure_planning(account) < it)
        {
            sleep(MEASUREMENT_INTERVAL).await;
        }
    }

    /// Polls `planning` only while there is no excess. A dropped planning is freed when a compute thread
    /// next runs it, and newer ones would otherwise precede it and allocate meanwhile.
    pub(crate) async fn throttle_planning<F: Future>(
        &self,
        class: WorkloadClass,
        planning: F,
    ) -> F::Output {
        let mut planning = pin!(planning);
        loop {
            let output = poll_fn(|context| match self.find_restart_threshold(class).is_some() {
                true => Poll::Ready(None),
                false => planning.as_mut().poll(context).map(Some),
            });
            match output.await {
                Some(output) => return output,
                None => sleep(MEASUREMENT_INTERVAL).await,
            }
        }
    }

    /// Returns the mean size of the large plannings of `class` if they exceed their share. Each counts as
    /// a quarter of it at most, so that a few careless queries delay no others. The memory guard stops those.
    fn find_restart_threshold(&self, class: WorkloadClass) -> Option<u64> {
        let share_bytes = self.memory_limit_bytes / PLANNING_DIVISOR;
        let plannings = self.plannings[class as usize].lock();
        let sizes = (plannings.iter().filter_map(Weak::upgrade))
            .map(|account| measure_planning(&account).min(share_bytes / 4))
            .filter(|&size_bytes| size_bytes >= MIN_LIMITED_BYTES);
        let (count, total_bytes) = sizes.fold((0, 0), |(count, sum), size| (count + 1, sum + size));
        (total_bytes > share_bytes).then(|| total_bytes / count)
    }

    /// Counts `graph` until the result is dropped, or returns the busy error. Dashboards have a reserve
    /// above the share, and analysts get half of it if `is_memory_short`.
    pub(crate) fn admit_graph(
        &self,
        graph: QueryGraph,
        class: WorkloadClass,
        is_memory_short: bool,
    ) -> Result<Arc<QueryGraph>> {
        let (size_bytes, share_bytes) =
            (estimate_graph_bytes(&graph), self.get_graph_share_bytes());
        let mut graphs = self.graphs.lock();
        let graph_count = graphs.0.iter().filter(|(graph, _)| graph.strong_count() > 0).count();
        let limit_bytes = match class {
            WorkloadClass::Dashboard => share_bytes + share_bytes / 8,
            WorkloadClass::Analyst if is_memory_short && graph_count > 1 => share_bytes / 2,
            WorkloadClass::Analyst => share_bytes,
        };
        graphs.check_room(size_bytes, limit_bytes)?;
        Ok(graphs.add_graph(graph, size_bytes, self.get_graph_share_bytes()))
    }

    /// Like [`Self::admit_graph`], for the graph of `query`, with `None` for the busy error. The share
    /// is larger by half, so that new queries cannot block takeovers. This node has not planned the query,
    /// so it also checks that it can run it, and otherwise leaves it to a larger node.
    pub(crate) async fn admit_takeover(
        &self,
        query: &RunningQuery,
    ) -> Result<Option<Arc<QueryGraph>>> {
        let (query_id, share_bytes) = (query.header.query_id, self.get_graph_share_bytes());
        let check_room = |graphs: &mut AdmittedGraphs, size_bytes: u64| {
            if size_bytes > self.memory_limit_bytes / 2 {
                let message = format!(
                    "its plan needs {}, which is over half of --memory-limit",
                    ByteSize(size_bytes)
                );
                return Err(Error::new(ErrorKind::Busy, message));
            }
            graphs.check_room(size_bytes, share_bytes + share_bytes / 2)
        };
        if let Some(size_bytes) = self.deferred_sizes.get(&query_id)
            && check_room(&mut self.graphs.lock(), size_bytes).is_err()
        {
            return Ok(None);
        }
        let _permit = self.decoding_permits.acquire().await;
        let graph = query.decode_graph()?;
        let fragment_bytes: usize = graph.stages.iter().map(|it| it.fragment.len()).sum();
        let size_bytes = estimate_graph_bytes(&graph) + FRAGMENT_COPY_COUNT * fragment_bytes as u64;
        let mut graphs = self.graphs.lock();
        if let Err(error) = check_room(&mut graphs, size_bytes) {
            tracing::info!(%query_id, %error, "deferred a takeover");
            self.deferred_sizes.insert(query_id, size_bytes);
            return Ok(None);
        }
        Ok(Some(graphs.add_graph(graph, size_bytes, share_bytes)))
    }

    fn get_graph_share_bytes(&self) -> u64 {
        self.memory_limit_bytes / GRAPH_DIVISOR
    }
}

/// The large graphs of unfinished queries, with the bytes that each counts as.
#[derive(Default)]
struct AdmittedGraphs(Vec<(Weak<QueryGraph>, u64)>);

impl AdmittedGraphs {
    fn check_room(&mut self, size_bytes: u64, share_bytes: u64) -> Result<()> {
        if size_bytes < MIN_LIMITED_BYTES {
            return Ok(());
        }
        let graphs = &mut self.0;
        graphs.retain(|(graph, _)| graph.strong_count() > 0);
        let other_bytes = graphs.iter().map(|&(_, size_bytes)| size_bytes).sum();
        // Each graph leaves room for a smaller one.
        let reserve_bytes = size_bytes.min(share_bytes / 8);
        if other_bytes > 0 && other_bytes + size_bytes + reserve_bytes > share_bytes {
            let message = format!(
                "the node is busy: the plans of unfinished queries hold {} of its --memory-limit, \
                 and that of this query needs {}",
                ByteSize(other_bytes),
                ByteSize(size_bytes)
            );
            return Err(Error::new(ErrorKind::Busy, message));
        }
        Ok(())
    }

    fn add_graph(
        &mut self,
        graph: QueryGraph,
        size_bytes: u64,
        share_bytes: u64,
    ) -> Arc<QueryGraph> {
        let graph = Arc::new(graph);
        if size_bytes >= MIN_LIMITED_BYTES {
            // One query must not fill the share by itself.
            self.0.push((Arc::downgrade(&graph), size_bytes.min(share_bytes / 2)));
        }
        graph
    }
}

pub(crate) fn estimate_graph_bytes(graph: &QueryGraph) -> u64 {
    graph.stages.iter().map(estimate_stage_bytes).sum::<usize>() as u64
}

async fn wait_for_permit(permits: &Semaphore) -> Result<SemaphorePermit<'_>> {
    timeout(QUEUE_TIMEOUT, permits.acquire())
        .await
        .ok()
        .and_then(Result::ok)
        .ok_or_else(create_queue_error)
}

fn create_queue_error() -> Error {
    let message = format!(
        "the node is busy: for {QUEUE_TIMEOUT:?}, its --memory-limit had no room to plan this \
         query beside the others"
    );
    Error::new(ErrorKind::Busy, message)
}

/// Holds `permit` until the planning of `account` stalls, so that one slow table blocks no other.
async fn release_at_stall(permit: SemaphorePermit<'_>, account: &PlanningAccount) -> Infallible {
    loop {
        let size_bytes = account.get().map(|_| measure_planning(account));
        sleep(STALL_DURATION).await;
        if size_bytes == Some(measure_planning(account)) {
            drop(permit);
            return pending().await;
        }
    }
}

fn measure_planning(account: &PlanningAccount) -> u64 {
    account.get().and_then(Option::as_ref).map_or(0, |it| it.get_heap_owner().get_live_bytes())
}

fn estimate_stage_bytes(stage: &Stage) -> usize {
    let task_bytes = match &stage.tasks {
        Tasks::Scan(tasks) => {
            tasks.iter().map(|it| it.descriptor.len() + TASK_OVERHEAD_BYTES).sum()
        }
        Tasks::Buckets(_) => 0,
    };
    stage.fragment.len() + task_bytes
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use shoal_core::HeapTag;

    use super::*;

    fn create_graph(size_mib: usize) -> QueryGraph {
        let stage = Stage {
            fragment: vec![0; size_mib << 20].into(),
            shape: 0,
            is_reducing: false,
            tasks: Tasks::Buckets(1),
            inputs: Vec::new(),
            is_deterministic: true,
        };
        QueryGraph { stages: vec![stage], result_schema: Default::default() }
    }

    #[tokio::test]
    async fn planning_that_waits_for_the_store_blocks_no_other() {
        let memory = PlanMemory::new(LIMIT_BYTES_PER_PLANNING);
        let stalled = memory.limit_planning::<(), _>(WorkloadClass::Analyst, |account| {
            account.get_or_init(|| None);
            pending()
        });
        tokio::select! {
            biased;
            _ = stalled => unreachable!(),
            outcome = memory.limit_planning(WorkloadClass::Analyst, |_| async { Ok(()) }) => {
                assert_eq!(outcome, Ok(()));
            }
        }
    }

    fn set_planning_size(planning: &PlanningAccount, size_mib: i64) {
        let account = Arc::new(QueryAccount::default());
        account.run_in_scope(|| HeapTag::get_current().unwrap().add_bytes(size_mib << 20));
        planning.get_or_init(|| Some(account));
    }

    #[tokio::test]
    async fn small_planning_is_not_restarted_for_the_excess_of_large_ones() {
        let memory = PlanMemory::new(PLANNING_DIVISOR * (64 << 20));
        let small_start_count = &Mutex::new(0);
        let run_planning = |size_mib: i64| {
            memory.limit_planning(WorkloadClass::Analyst, move |planning| async move {
                set_planning_size(&planning, size_mib);
                *small_start_count.lock() += u32::from(size_mib == 1);
                sleep(3 * MEASUREMENT_INTERVAL).await;
                Ok(())
            })
        };
        try_join_all([16, 16, 16, 16, 1, 1].map(run_planning)).await.unwrap();
        assert_eq!(*small_start_count.lock(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn large_plannings_that_take_turns_all_finish() {
        let memory = PlanMemory::new(PLANNING_DIVISOR * (64 << 20));
        let plan = |planning: Arc<PlanningAccount>| async move {
            set_planning_size(&planning, 16);
            sleep(QUEUE_TIMEOUT / 3).await;
            Ok(())
        };
        let plannings = (0..10).map(|_| memory.limit_planning(WorkloadClass::Analyst, plan));
        try_join_all(plannings).await.unwrap();

        let stall = |planning: Arc<PlanningAccount>| async move {
            set_planning_size(&planning, 16);
            pending::<Result<()>>().await
        };
        let plannings = (0..10).map(|_| memory.limit_planning(WorkloadClass::Analyst, stall));
        assert_eq!(try_join_all(plannings).await.unwrap_err().kind, ErrorKind::Busy);
    }

    #[test]
    fn large_graph_is_refused_only_beside_others_and_leaves_room_for_small_ones() {
        let memory = PlanMemory::new(GRAPH_DIVISOR * (16 << 20));
        let oversized =
            memory.admit_graph(create_graph(20), WorkloadClass::Analyst, false).unwrap();
        let refusal = memory.admit_graph(create_graph(10), WorkloadClass::Analyst, false).err();
        assert_eq!(refusal.map(|error| error.kind), Some(ErrorKind::Busy));
        memory.admit_graph(create_graph(1), WorkloadClass::Analyst, false).unwrap();
        drop(oversized);
        memory.admit_graph(create_graph(10), WorkloadClass::Analyst, false).unwrap();
    }

    #[test]
    fn graphs_of_analysts_leave_room_for_a_dashboard() {
        let memory = PlanMemory::new(GRAPH_DIVISOR * (16 << 20));
        for (is_memory_short, expected_count) in [(false, 15), (true, 7)] {
            let admit_graph = |class| memory.admit_graph(create_graph(1), class, is_memory_short);
            let graphs =
                Vec::from_iter(std::iter::from_fn(|| admit_graph(WorkloadClass::Analyst).ok()));
            assert_eq!(graphs.len(), expected_count);
            admit_graph(WorkloadClass::Dashboard).unwrap();
        }
    }
}
