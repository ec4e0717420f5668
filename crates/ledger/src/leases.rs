//! Keeps the files of temporary tables beyond their retention, for as long as a session uses them.
//!
//! A *file lease* is a small object beside the files of one ID. Collection deletes none of those until
//! that ID's retention has passed since the lease's last write, so a renewal copies no rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use shoal_core::{QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::collection::{DELETION_DELAY, READ_CONCURRENCY};
use crate::{Ledger, Period, ResultFile, StoreTime, keys};

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The IDs of files whose leases this node renews until the last clone is dropped.
pub type HeldFiles = Arc<BTreeSet<QueryId>>;

#[derive(Default)]
pub(crate) struct Leases {
    holders: Vec<Weak<BTreeSet<QueryId>>>,
    /// The time until which each lease that this node has written needs no renewal.
    due_times: BTreeMap<QueryId, StoreTime>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Lease {
    /// The writer's wall clock.
    renewed_at: StoreTime,
    /// In the lease of a session, the number of the oldest state that it keeps.
    pub(crate) first_state: u32,
}

impl Period {
    /// Returns the time between two writes of a lease by one node.
    pub(crate) fn get_renewal_interval(self) -> Duration {
        self.get_retention() / 4
    }
}

impl ResultFile {
    /// Returns the ID under which it is stored.
    pub fn get_owner_id(&self) -> Option<QueryId> {
        keys::parse_file_query_id(&self.key)
    }
}

impl Ledger {
    /// Keeps the files of `owner_ids` while the result exists and [`Self::maintain_leases`] runs.
    pub fn hold_files(&self, owner_ids: BTreeSet<QueryId>) -> HeldFiles {
        let (held_files, mut leases) = (Arc::new(owner_ids), self.leases.lock());
        if !held_files.is_empty() {
            leases.holders.retain(|it| it.strong_count() > 0);
            leases.holders.push(Arc::downgrade(&held_files));
        }
        held_files
    }

    pub(crate) fn list_held_ids(&self) -> BTreeSet<QueryId> {
        let holders = Vec::from_iter(self.leases.lock().holders.iter().filter_map(Weak::upgrade));
        holders.iter().flat_map(|it| it.iter().copied()).collect()
    }

    /// Renews the leases of [`Self::hold_files`]. It runs until it is dropped.
    pub async fn maintain_leases(self: Arc<Self>) {
        loop {
            self.store.sleep(RENEWAL_CHECK_INTERVAL).await;
            // A failed renewal stays due.
            _ = self.renew_held_leases().await;
        }
    }

    pub(crate) async fn renew_held_leases(&self) -> Result<()> {
        let now = self.get_latest_time();
        self.leases.lock().due_times.retain(|_, due_at| now < *due_at);
        let owner_ids = self.list_held_ids().into_iter().filter(|&it| !self.is_recent_id(it));
        self.renew_leases(owner_ids.map(|it| (it, 0)).collect()).await
    }

    /// Returns whether less than one renewal interval has passed since the start of `owner_id`.
    pub fn is_recent_id(&self, owner_id: QueryId) -> bool {
        Period::from_id(owner_id)
            .is_some_and(|it| self.get_latest_time() < it.get_start() + it.get_renewal_interval())
    }

    /// Keeps the files of each ID for at least its retention from now. An ID's value is its
    /// [`Lease::first_state`].
    pub(crate) async fn renew_leases(&self, leases: BTreeMap<QueryId, u32>) -> Result<()> {
        let renewals = stream::iter(leases).map(|(id, state)| self.renew_lease(id, state));
        let results = renewals.buffer_unordered(READ_CONCURRENCY);
        results.fold(Ok(()), async |first, next| first.and(next)).await
    }

    async fn renew_lease(&self, owner_id: QueryId, first_state: u32) -> Result<()> {
        let (Some(period), now) = (Period::from_id(owner_id), self.get_latest_time()) else {
            return Ok(());
        };
        let next_due_at = now + period.get_renewal_interval();
        // A due time beyond `next_due_at` precedes a backward step of the clock.
        let is_current = |due_at: &StoreTime| now < *due_at && *due_at <= next_due_at;
        if self.leases.lock().due_times.get(&owner_id).is_some_and(is_current) {
            return Ok(());
        }
        let lease = Lease { renewed_at: self.get_wall_time(), first_state };
        self.store.put(&keys::format_lease(owner_id), encode_record(&lease, &[])).await?;
        self.leases.lock().due_times.insert(owner_id, next_due_at);
        Ok(())
    }

    /// Returns the lease of `owner_id`, unless it has expired by the store's clock and also by the wall clock.
    pub(crate) async fn read_lease(
        &self,
        owner_id: QueryId,
        period: Period,
    ) -> Result<Option<Lease>> {
        let key = keys::format_lease(owner_id);
        let Some(object) = self.store.get_object(&key).await? else { return Ok(None) };
        // The modification time of a damaged lease still counts.
        let lease = decode_record::<Lease>(&key, &object.bytes).map(|it| it.0).unwrap_or_default();
        let lifetime = period.get_retention() + period.get_renewal_interval();
        let is_live = self.measure_elapsed(object.modified_at) < lifetime + DELETION_DELAY
            || self.measure_wall_elapsed(lease.renewed_at) < lifetime;
        Ok(is_live.then_some(lease))
    }
}
