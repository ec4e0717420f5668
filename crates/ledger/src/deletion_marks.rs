//! Tells nodes with slow clocks which queries have been deleted.
//!
//! A paused node may create a deleted query's accept record or manifest again. To a reader whose
//! own clocks are behind, that looks like a step of the store's clock, which must expire nothing.
//! So a collection first writes a *deletion mark*, which names the latest period that has expired
//! for each retention.

use bytes::Bytes;
use shoal_core::Result;

use crate::{Ledger, Period, StoreTime, keys};

impl Ledger {
    /// Returns whether the deletion of `period`, or of a later one of its retention, has begun.
    pub(crate) async fn has_deletion_mark(&self, period: Period) -> Result<bool> {
        Ok(self.list_deletion_marks(period).await?.iter().any(|it| it.0 >= period.get_start()))
    }

    /// Makes [`Self::has_deletion_mark`] true, and deletes the marks that this supersedes.
    pub(crate) async fn write_deletion_mark(&self, period: Period) -> Result<()> {
        let marks = self.list_deletion_marks(period).await?;
        if marks.iter().any(|it| it.0 >= period.get_start()) {
            return Ok(());
        }
        self.store.put(&keys::format_deletion_mark(period), Bytes::new()).await?;
        self.delete_keys(marks.into_iter().map(|(_, key)| key).collect()).await
    }

    /// Returns the time and the key of each mark that has the retention of `period`.
    async fn list_deletion_marks(&self, period: Period) -> Result<Vec<(StoreTime, String)>> {
        let marks = self.store.list(keys::DELETIONS).await?.into_iter().filter_map(|entry| {
            let (retention, time) = keys::parse_deletion_mark(&entry.key)?;
            (retention == period.get_retention()).then_some((time, entry.key))
        });
        Ok(marks.collect())
    }
}
