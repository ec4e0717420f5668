//! Tells nodes with slow clocks which queries have been deleted.
//!
//! A paused node may create a deleted query's accept record or manifest again. To a reader whose
//! own clocks are behind, that looks like a step of the store's clock, which must expire nothing.
//! So a collection first writes a *deletion mark*: the latest accept time that it deletes, for each
//! retention. The period has then also passed since the accept of each earlier query.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use shoal_core::Result;

use crate::{Ledger, StoreTime, keys};

/// The latest accept time, by retention in seconds.
type Marks = BTreeMap<u64, StoreTime>;

/// What one collection knows of the marks.
#[derive(Default)]
pub(crate) struct DeletionMarks {
    /// It includes `unwritten`.
    latest: Marks,
    unwritten: Marks,
    /// The keys of the marks that had a later one when the collection began.
    pub(crate) superseded_keys: Vec<String>,
}

impl Ledger {
    /// Returns whether a query of `retention` that was accepted no earlier than `accepted_at` has
    /// been deleted.
    pub(crate) async fn has_deletion_mark(
        &self,
        retention: Duration,
        accepted_at: StoreTime,
    ) -> Result<bool> {
        let marks = self.read_deletion_marks().await?;
        Ok(marks.latest.get(&retention.as_secs()) >= Some(&accepted_at))
    }

    pub(crate) async fn read_deletion_marks(&self) -> Result<DeletionMarks> {
        let entries = self.store.list(keys::DELETIONS).await?;
        let mut listed: Vec<_> =
            entries.iter().filter_map(|entry| keys::parse_deletion_mark(&entry.key)).collect();
        listed.sort();
        let mut marks = DeletionMarks::default();
        for (seconds, time) in listed {
            if let Some(earlier) = marks.latest.insert(seconds, time) {
                marks.superseded_keys.push(keys::format_deletion_mark(seconds, earlier));
            }
        }
        Ok(marks)
    }

    /// Marks `queries`, each given by its retention and its accept time. Their deletion must not
    /// wait for a store that may be full, so some marks may be left to [`Self::flush_deletion_marks`].
    pub(crate) async fn mark_deletions(
        &self,
        marks: &mut DeletionMarks,
        queries: Vec<(Duration, StoreTime)>,
    ) {
        let is_writable = marks.unwritten.is_empty() && !self.store.is_full();
        for (retention, accepted_at) in queries {
            if marks.latest.get(&retention.as_secs()) < Some(&accepted_at) {
                marks.latest.insert(retention.as_secs(), accepted_at);
                marks.unwritten.insert(retention.as_secs(), accepted_at);
            }
        }
        if is_writable {
            self.flush_deletion_marks(marks).await;
        }
    }

    /// Writes the unwritten marks, up to the first failure.
    pub(crate) async fn flush_deletion_marks(&self, marks: &mut DeletionMarks) {
        while let Some((&seconds, &time)) = marks.unwritten.first_key_value()
            && self
                .store
                .put(&keys::format_deletion_mark(seconds, time), Bytes::new())
                .await
                .is_ok()
        {
            marks.unwritten.pop_first();
        }
    }
}
