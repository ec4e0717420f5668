//! The clients that wait on this node for a query to be accepted or to finish.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use shoal_core::{Error, QueryId, Result};
use shoal_ledger::{Manifest, Outcome, QueryHeader};
use shoal_scheduler::Progress;
use tokio::sync::oneshot;

/// A query often finishes before its client asks for the result, so recent manifests are kept.
const RECENT_MANIFEST_BYTES: u64 = 16 << 20;
/// Short, so that a result is not served long after its retention period.
const RECENT_MANIFEST_LIFETIME: Duration = Duration::from_secs(10);

/// About the size of a result file's description, with its key and its checksum.
const FILE_ENTRY_BYTES: usize = 192;

/// The answer to a submission.
pub(crate) enum Acceptance {
    Durable(Progress),
    Unconfirmed(UnconfirmedCommit),
}

/// See [`shoal_scheduler::Action::NotifyUnconfirmed`].
pub(crate) struct UnconfirmedCommit {
    pub(crate) manifests: Arc<[Arc<Manifest>]>,
    /// Of the client's query in `manifests`.
    pub(crate) index: usize,
    pub(crate) error: Error,
}

pub(crate) type AcceptSender = oneshot::Sender<Result<Acceptance>>;
pub(crate) type OutcomeSender = oneshot::Sender<Result<Arc<Manifest>>>;

pub(crate) struct Waiters {
    accepts: HashMap<QueryId, Vec<AcceptSender>>,
    outcomes: HashMap<QueryId, Vec<OutcomeSender>>,
    /// Like `outcomes`, but only for as long as this node drives the query.
    pub(crate) followers: HashMap<QueryId, OutcomeSender>,
    pub(crate) recent_manifests: Arc<RecentManifests>,
}

pub(crate) struct RecentManifests(Cache<QueryId, (Arc<Manifest>, Instant), ManifestWeighter>);

impl RecentManifests {
    pub(crate) fn find_manifest(&self, query_id: QueryId) -> Option<Arc<Manifest>> {
        let (manifest, stored_at) = self.0.get(&query_id)?;
        (stored_at.elapsed() < RECENT_MANIFEST_LIFETIME).then_some(manifest)
    }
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
        // With one shard, the largest manifest fits.
        let options = OptionsBuilder::new()
            .estimated_items_capacity(1024)
            .weight_capacity(RECENT_MANIFEST_BYTES)
            .shards(1)
            .build()
            .expect("the options are complete");
        let cache =
            Cache::with_options(options, ManifestWeighter, Default::default(), Default::default());
        let recent_manifests = Arc::new(RecentManifests(cache));
        let (accepts, outcomes, followers) = Default::default();
        Self { accepts, outcomes, followers, recent_manifests }
    }

    pub(crate) fn add_accept_waiter(&mut self, query_id: QueryId, sender: AcceptSender) {
        self.accepts.entry(query_id).or_default().push(sender);
    }

    pub(crate) fn add_outcome_waiter(&mut self, query_id: QueryId, sender: OutcomeSender) {
        let senders = self.outcomes.entry(query_id).or_default();
        senders.retain(|sender| !sender.is_closed());
        senders.push(sender);
    }

    pub(crate) fn rename_query(&mut self, from: QueryId, to: QueryId) {
        if let Some(senders) = self.accepts.remove(&from) {
            self.accepts.insert(to, senders);
        }
        if let Some(senders) = self.outcomes.remove(&from) {
            self.outcomes.insert(to, senders);
        }
        if let Some(sender) = self.followers.remove(&from) {
            self.followers.insert(to, sender);
        }
    }

    fn remove_accept_waiters(&mut self, query_id: QueryId) -> Vec<AcceptSender> {
        self.accepts.remove(&query_id).unwrap_or_default()
    }

    pub(crate) fn notify_unconfirmed(&mut self, manifests: &Arc<[Arc<Manifest>]>, error: &Error) {
        for (index, manifest) in manifests.iter().enumerate() {
            for sender in self.remove_accept_waiters(manifest.header.query_id) {
                let (manifests, error) = (Arc::clone(manifests), error.clone());
                let commit = UnconfirmedCommit { manifests, index, error };
                let _ = sender.send(Ok(Acceptance::Unconfirmed(commit)));
            }
            self.notify(manifest.header.query_id, Err(error.clone()));
        }
    }

    /// A send fails only if its client has disconnected, which changes nothing for the query.
    pub(crate) fn notify(&mut self, query_id: QueryId, progress: Result<Progress>) {
        if let Ok(Progress::Finished(manifest)) = &progress {
            self.recent_manifests.0.insert(query_id, (Arc::clone(manifest), Instant::now()));
        }
        for sender in self.remove_accept_waiters(query_id) {
            let _ = sender.send(progress.clone().map(Acceptance::Durable));
        }
        let outcome = match progress {
            Ok(Progress::Accepted { .. }) => return,
            Ok(Progress::Finished(manifest)) => Ok(manifest),
            Err(error) => Err(error),
        };
        let senders = self.outcomes.remove(&query_id).unwrap_or_default();
        for sender in senders.into_iter().chain(self.followers.remove(&query_id)) {
            let _ = sender.send(outcome.clone());
        }
    }
}
