//! Shares the lookups of a table between nodes.
//!
//! One member is the table's *lookup node*. Each query sends it a request, and it answers from a lookup
//! that it began after that request arrived. So the order of messages proves that the answer is
//! current, and only that member's lookups of the table are in flight, whatever the number of nodes.
//!
//! The lookup node is only a shortcut. A node makes its own lookup if the answer is late, is an error
//! or names a version that it lacks. Later queries do not wait for a peer that has failed, until it
//! answers a probe in time.

use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use shoal_core::{NodeId, Result};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::MAX_TRACKED_TABLES;
use crate::hadoop::Listing;

/// An answer is late after this many durations of the node's own lookup, plus [`ROUND_TRIP_ALLOWANCE`].
/// A healthy peer needs up to two: it may first finish a lookup that is in flight.
const TIMEOUT_FACTOR: u32 = 3;
const ROUND_TRIP_ALLOWANCE: Duration = Duration::from_millis(30);
const MAX_PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// After this many answers in a row that named an unknown version, the table changes faster than this
/// node queries it. It then asks no peer for [`MISS_BACKOFF`].
const MAX_MISS_COUNT: u32 = 2;
const MISS_BACKOFF: Duration = Duration::from_secs(2);

/// The other nodes of the cluster, which pass requests to [`Catalog::serve_lookup`](crate::Catalog::serve_lookup).
#[async_trait]
pub trait LookupPeers: Send + Sync {
    /// Returns the member that all nodes select for `key`, or `None` if that is this node.
    fn select_peer(&self, key: u64) -> Option<NodeId>;

    /// Returns the response of `peer` to `request`.
    async fn send_lookup(&self, peer: NodeId, request: &[u8]) -> Result<Bytes>;
}

/// What is asked about a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum LookupKind {
    /// It is answered by [`LookupAnswer::MetadataFiles`].
    MetadataFiles,
    /// It is answered by [`LookupAnswer::Digest`].
    Digest,
    /// The same, for a Delta table in a warehouse.
    DeltaDigest,
    /// Like [`Self::Digest`], for a poll. The answer may come from a lookup that began shortly before the request.
    RecentDigest,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum LookupAnswer {
    /// The latest files of a table in the Hadoop layout.
    MetadataFiles(Listing),
    /// Identifies the state of a Parquet directory, of a Delta table or of a service's object, if that exists.
    Digest(Option<u128>),
}

impl LookupAnswer {
    /// Returns the state that a digest confirms, which is `known` or absence.
    pub(crate) fn confirm_state<T>(
        self,
        known: Option<T>,
        get_digest: impl Fn(&T) -> u128,
    ) -> Option<Option<T>> {
        match self {
            Self::Digest(None) => Some(None),
            Self::Digest(Some(digest)) => known.filter(|it| get_digest(it) == digest).map(Some),
            Self::MetadataFiles(_) => None,
        }
    }
}

/// How this node looks up one table.
#[derive(Default)]
struct Route {
    /// The first lookup also opens connections and loads metadata, so it is not timed.
    has_looked_up: bool,
    /// It derives from the duration of this node's last own lookup.
    peer_timeout: Option<Duration>,
    failed_peer: Option<NodeId>,
    is_probing: bool,
    miss_count: u32,
    missed_at: Option<Instant>,
}

pub(crate) struct PeerLookups {
    /// Nodes that differ in their catalog or its credentials share nothing.
    catalog_digest: u64,
    peers: OnceLock<Arc<dyn LookupPeers>>,
    /// By request.
    routes: Cache<Bytes, Arc<Mutex<Route>>>,
}

impl PeerLookups {
    pub(crate) fn new(catalog_definition: impl Hash) -> Self {
        let mut hasher = Xxh3Default::new();
        catalog_definition.hash(&mut hasher);
        let routes = Cache::new(2 * MAX_TRACKED_TABLES);
        Self { catalog_digest: hasher.finish(), peers: OnceLock::new(), routes }
    }

    pub(crate) fn set_peers(&self, peers: Arc<dyn LookupPeers>) {
        self.peers.get_or_init(|| peers);
    }

    /// Returns the kind, namespace and table name of a peer's request, if it is for this catalog.
    pub(crate) fn decode_request(&self, request: &[u8]) -> Option<(LookupKind, String, String)> {
        let (digest, kind, namespace, name) =
            serde_json::from_slice::<(u64, _, _, _)>(request).ok()?;
        (digest == self.catalog_digest).then_some((kind, namespace, name))
    }

    /// Returns what `accept` makes of the lookup node's answer, or else the outcome of `own_lookup`.
    pub(crate) async fn share_lookup<T>(
        &self,
        (kind, namespace, name): (LookupKind, &str, &str),
        accept: impl Fn(LookupAnswer) -> Option<T>,
        own_lookup: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let request = serde_json::to_vec(&(self.catalog_digest, kind, namespace, name));
        let request = Bytes::from(request.expect("names are serialisable"));
        let Ok(route) =
            self.routes.get_or_insert_with(&request, || Ok::<_, Infallible>(Arc::default()));
        let own_lookup = Box::pin(time_lookup(&route, own_lookup));
        let Some((peers, peer, peer_timeout)) = self.select_healthy_peer(&route, &request) else {
            return own_lookup.await;
        };
        let mut answer = pin!(request_answer(&*peers, peer, &request));
        match timeout(peer_timeout, &mut answer).await {
            Ok(Some(answer)) => {
                let (value, mut route) = (accept(answer), route.lock());
                if let Some(value) = value {
                    route.miss_count = 0;
                    return Ok(value);
                }
                // No query waits for a poll, and the direct polls of all nodes would load the catalog.
                route.miss_count += u32::from(!matches!(kind, LookupKind::RecentDigest));
                route.missed_at = Some(Instant::now());
            }
            Ok(None) => route.lock().failed_peer = Some(peer),
            Err(_) => {
                route.lock().failed_peer = Some(peer);
                return tokio::select! {
                    Some(value) = async { accept(answer.await?) } => Ok(value),
                    outcome = own_lookup => outcome,
                };
            }
        }
        own_lookup.await
    }

    /// Returns the lookup node and its timeout, if it is worth asking. Probes one that has failed.
    fn select_healthy_peer(
        &self,
        shared_route: &Arc<Mutex<Route>>,
        request: &Bytes,
    ) -> Option<(Arc<dyn LookupPeers>, NodeId, Duration)> {
        let peers = self.peers.get()?.clone();
        let peer = peers.select_peer(xxh3_64(request))?;
        let mut route = shared_route.lock();
        let peer_timeout = route.peer_timeout?;
        if route.miss_count >= MAX_MISS_COUNT && route.missed_at?.elapsed() < MISS_BACKOFF {
            return None;
        }
        if route.failed_peer != Some(peer) {
            return Some((peers, peer, peer_timeout));
        }
        if !std::mem::replace(&mut route.is_probing, true) {
            let (route, request) = (shared_route.clone(), request.clone());
            tokio::spawn(async move {
                let answer = timeout(peer_timeout, request_answer(&*peers, peer, &request)).await;
                let mut route = route.lock();
                route.is_probing = false;
                route
                    .failed_peer
                    .take_if(|failed| *failed == peer && matches!(answer, Ok(Some(_))));
            });
        }
        None
    }
}

async fn request_answer(
    peers: &dyn LookupPeers,
    peer: NodeId,
    request: &[u8],
) -> Option<LookupAnswer> {
    metrics::counter!("shoal_catalog_peer_lookups_total").increment(1);
    serde_json::from_slice(&peers.send_lookup(peer, request).await.ok()?).ok()
}

async fn time_lookup<T>(
    route: &Mutex<Route>,
    lookup: impl Future<Output = Result<T>>,
) -> Result<T> {
    let started_at = Instant::now();
    let value = lookup.await?;
    let mut route = route.lock();
    if std::mem::replace(&mut route.has_looked_up, true) {
        let peer_timeout = TIMEOUT_FACTOR * started_at.elapsed() + ROUND_TRIP_ALLOWANCE;
        route.peer_timeout = Some(peer_timeout.min(MAX_PEER_TIMEOUT));
    }
    Ok(value)
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use shoal_core::{Error, ErrorKind};

    use super::*;

    const LOOKUP_DURATION: Duration = Duration::from_millis(40);
    const KNOWN_DIGEST: u128 = u128::MAX;

    /// Answers after a delay, with a digest or an error.
    struct MockPeer(Mutex<(Duration, Option<u128>)>);

    #[async_trait]
    impl LookupPeers for MockPeer {
        fn select_peer(&self, _: u64) -> Option<NodeId> {
            Some(NodeId(1))
        }

        async fn send_lookup(&self, _: NodeId, _: &[u8]) -> Result<Bytes> {
            let (delay, digest) = *self.0.lock();
            sleep(delay).await;
            digest.ok_or_else(|| Error::new(ErrorKind::PermissionDenied, "403"))?;
            Ok(serde_json::to_vec(&LookupAnswer::Digest(digest)).unwrap().into())
        }
    }

    /// Returns who answered, and after how many milliseconds.
    async fn run_lookup(lookups: &PeerLookups) -> (&'static str, u128) {
        let started_at = Instant::now();
        let accept = |answer: LookupAnswer| answer.confirm_state(Some("peer"), |_| KNOWN_DIGEST);
        let own_lookup = async {
            sleep(LOOKUP_DURATION).await;
            Ok(Some("own"))
        };
        let source =
            lookups.share_lookup((LookupKind::Digest, "db", "t"), accept, own_lookup).await;
        (source.unwrap().unwrap(), started_at.elapsed().as_millis())
    }

    async fn create_lookups() -> (PeerLookups, Arc<MockPeer>) {
        let peer = Arc::new(MockPeer(Mutex::new((Duration::from_millis(20), Some(KNOWN_DIGEST)))));
        let lookups = PeerLookups::new("catalog");
        lookups.set_peers(peer.clone());
        for expected in [("own", 40), ("own", 40), ("peer", 20)] {
            assert_eq!(run_lookup(&lookups).await, expected);
        }
        (lookups, peer)
    }

    #[tokio::test(start_paused = true)]
    async fn silent_or_failing_peer_delays_one_lookup_and_is_used_after_its_recovery() {
        for (fault, first_delay_ms) in
            [((Duration::from_secs(60), None), 150), ((Duration::ZERO, None), 0)]
        {
            let (lookups, peer) = create_lookups().await;
            let healthy_state = std::mem::replace(&mut *peer.0.lock(), fault);
            assert_eq!(run_lookup(&lookups).await, ("own", first_delay_ms + 40));
            for _ in 0..20 {
                assert_eq!(run_lookup(&lookups).await, ("own", 40));
            }
            *peer.0.lock() = healthy_state;
            sleep(MAX_PEER_TIMEOUT).await;
            assert_eq!(run_lookup(&lookups).await, ("own", 40));
            assert_eq!(run_lookup(&lookups).await, ("peer", 20));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn table_that_changes_between_all_lookups_is_looked_up_directly() {
        let (lookups, peer) = create_lookups().await;
        peer.0.lock().1 = Some(7);
        for expected_ms in [60, 60, 40, 40] {
            assert_eq!(run_lookup(&lookups).await, ("own", expected_ms));
        }
    }

    #[test]
    fn request_for_another_catalog_is_refused() {
        let lookups = PeerLookups::new("catalog");
        let request =
            serde_json::to_vec(&(lookups.catalog_digest, LookupKind::Digest, "db", "t")).unwrap();
        assert!(lookups.decode_request(&request).is_some());
        assert!(PeerLookups::new("other").decode_request(&request).is_none());
    }
}
