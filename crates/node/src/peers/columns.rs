//! Carries requests for decoded columns and split filters over the peer transport, and serves them.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shoal_cluster::Cluster;
use shoal_core::{NodeId, Priority, QueryId, Result, UserKey, WorkloadClass};
use shoal_executor::Executor;
use shoal_scan::{ColumnPeers, PeerRequest, PeerRole, ScanContext};
use shoal_scheduler::Scheduler;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::control::ControlHandle;
use crate::peers::requests::{RequestKind, send_request};

/// For a column that is in memory. The store would have answered by then.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// For a replica that reads the store, and decodes the columns of all its new files.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a request ends after its receiver was excluded.
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a timeout, all columns come from the store.
const BACKOFF_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct ColumnClient {
    cluster: Cluster,
    control: ControlHandle,
    /// A scan may load on a compute thread, which has no timers.
    runtime: Handle,
    resumes_at: Arc<Mutex<Instant>>,
}

impl ColumnClient {
    pub(crate) fn new(cluster: Cluster, control: ControlHandle) -> Self {
        let resumes_at = Arc::new(Mutex::new(Instant::now()));
        Self { cluster, control, runtime: Handle::current(), resumes_at }
    }

    async fn find_peer(&self, role: PeerRole, locality_key: u64) -> Option<NodeId> {
        let find_peer = move |scheduler: &Scheduler| match role {
            PeerRole::Replica(_) => scheduler.find_loading_replica(locality_key),
            PeerRole::FormerReplica => scheduler.find_cache_source(locality_key),
        };
        self.control.inspect_scheduler(find_peer).await.ok()?
    }

    async fn call_peer(self, role: PeerRole, locality_key: u64, request: Bytes) -> Option<Bytes> {
        let peer = self.find_peer(role, locality_key).await?;
        let expires_at = Instant::now()
            + if role == PeerRole::FormerReplica { FETCH_TIMEOUT } else { LOAD_TIMEOUT };
        let mut response = pin!(send_request(&self.cluster, peer, RequestKind::Column, &request));
        while Instant::now() < expires_at {
            if let Ok(response) = timeout(RECHECK_INTERVAL, &mut response).await {
                return response.ok();
            } else if self.find_peer(role, locality_key).await != Some(peer) {
                return None;
            }
        }
        // Dashboards may starve a healthy node's work for analysts.
        if role != PeerRole::Replica(WorkloadClass::Analyst) {
            *self.resumes_at.lock() = Instant::now() + BACKOFF_PERIOD;
        }
        None
    }
}

impl ColumnPeers for ColumnClient {
    fn has_peers(&self, role: PeerRole) -> bool {
        let state = *self.control.state.borrow();
        let has_peers = match role {
            PeerRole::Replica(_) => state.member_count > 1,
            PeerRole::FormerReplica => state.has_cache_sources,
        };
        has_peers && *self.resumes_at.lock() <= Instant::now()
    }

    fn send_request(
        &self,
        role: PeerRole,
        locality_key: u64,
        request: Bytes,
    ) -> BoxFuture<'static, Option<Bytes>> {
        let task = self.runtime.spawn(self.clone().call_peer(role, locality_key, request));
        AbortOnDropHandle::new(task).map(|it| it.ok().flatten()).boxed()
    }
}

/// Answers another node's [`ColumnClient`]. A load runs on the compute threads, like a query that arrives now.
pub(crate) async fn serve_request(
    executor: &Executor,
    scan: Arc<ScanContext>,
    request: &[u8],
) -> Result<Bytes> {
    let request = PeerRequest::decode(request)?;
    if let Some(response) = request.find_response(&scan) {
        return Ok(response);
    }
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let priority =
        Priority { class: request.get_class(), accepted_at_micros: now.as_micros() as u64 };
    let (account_id, load) = (QueryId(rand::random()), request.load_response(scan));
    executor.run_planning(account_id, priority, UserKey::default(), load).await
}
