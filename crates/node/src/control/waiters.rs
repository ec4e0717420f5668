//! The clients that wait on this node for a query to be accepted or to finish.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use shoal_core::{QueryId, Result};
use shoal_ledger::{Manifest, Outcome, QueryHeader};
use shoal_scheduler::Progress;
use tokio::sync::oneshot;

/// A query often finishes before its client asks for the result, so recent manifests are kept.
const RECENT_MANIFEST_BYTES: u64 = 16 << 20;
/// Short, so that a result is not served long after its retention period.
const RECENT_MANIFEST_LIFETIME: Duration = Duration::from_secs(10);

/// About the size of a result file's description, with its key and its checksum.
const FILE_ENTRY_BYTES: usize = 192;

pub(crate) type AcceptSender = oneshot::Sender<Result<Progress>>;
pub(crate) type OutcomeSender = oneshot::Sender<Result<Arc<Manifest>>>;

pub(crate) struct Waiters {
    accepts: HashMap<QueryId, Vec<AcceptSender>>,
    outcomes: HashMap<QueryId, Vec<OutcomeSender>>,
    recent_manifests: Cache<QueryId, (Arc<Manifest>, Instant), ManifestWeighter>,
}

#[derive(Clone)]
struct ManifestWeighter;

impl Weighter<QueryId, (Arc<Manifest>, Instant)> for ManifestWeighter {
    fn weight(&self, _: &QueryId, (manifest, _): &(Arc<Manifest>, Instant)) -> u64 {
        let outcome_bytes = match &manifest.outcome {
            Outcome::Succeeded(result) => {
                result.inline.len() + FILE_ENTRY_BYTES * result.files.len()
            }
            Outcome::Failed(error) | Outcome::Cancelled(error) => error.message.len(),
        };
        let QueryHeader { sql, parameters, settings, listing_grants, .. } = &manifest.header;
        let texts = parameters.iter().chain(settings.values()).chain([sql]);
        let text_bytes: usize = texts.map(|text| size_of::<String>() + text.len()).sum();
        (2048 + text_bytes + listing_grants.measure_bytes() + outcome_bytes) as u64
    }
}

impl Waiters {
    pub(crate) fn new() -> Self {
        let recent_manifests = Cache::with_weighter(1024, RECENT_MANIFEST_BYTES, ManifestWeighter);
        let (accepts, outcomes) = Default::default();
        Self { accepts, outcomes, recent_manifests }
    }

    pub(crate) fn add_accept_waiter(&mut self, query_id: QueryId, sender: AcceptSender) {
        self.accepts.entry(query_id).or_default().push(sender);
    }

    pub(crate) fn add_outcome_waiter(&mut self, query_id: QueryId, sender: OutcomeSender) {
        let senders = self.outcomes.entry(query_id).or_default();
        senders.retain(|sender| !sender.is_closed());
        senders.push(sender);
    }

    pub(crate) fn get_recent_manifest(&self, query_id: QueryId) -> Option<Arc<Manifest>> {
        let (manifest, stored_at) = self.recent_manifests.get(&query_id)?;
        (stored_at.elapsed() < RECENT_MANIFEST_LIFETIME).then(|| Arc::clone(manifest))
    }

    /// A send fails only if its client has disconnected, which changes nothing for the query.
    pub(crate) fn notify(&mut self, query_id: QueryId, progress: Result<Progress>) {
        for sender in self.accepts.remove(&query_id).unwrap_or_default() {
            let _ = sender.send(progress.clone());
        }
        let outcome = match progress {
            Ok(Progress::Accepted { .. }) => return,
            Ok(Progress::Finished(manifest)) => {
                self.recent_manifests.insert(query_id, (Arc::clone(&manifest), Instant::now()));
                Ok(manifest)
            }
            Err(error) => Err(error),
        };
        for sender in self.outcomes.remove(&query_id).unwrap_or_default() {
            let _ = sender.send(outcome.clone());
        }
    }
}
