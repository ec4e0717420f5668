//! When a query expires.
//!
//! Each query carries its own retention, so no node's flag affects another's queries. The period
//! starts at the commit, which is the manifest's modification time, and never before the accept,
//! which the header holds and a restore therefore cannot change.
//!
//! Deleting a manifest is dangerous, because a driver that was paused for the whole period could
//! then create it again with another outcome. Such a manifest is *late*: it was written over one
//! period after the accept. A late manifest's period starts at the accept, so it has expired.
//! A deletion mark shows that to the nodes whose own clocks disagree. A shared manifest has only one
//! possible content, and so is never late.

use std::time::Duration;

use shoal_core::Result;

use crate::ids::find_shared_id;
use crate::legacy::parse_format_2_retention;
use crate::{Ledger, Period, QueryHeader, StoreTime};

/// The shortest retention period.
pub const MIN_RETENTION: Duration = Duration::from_secs(60);
/// Extends each period, to cover the rounding of modification times and of the clock.
const CLOCK_MARGIN: Duration = Duration::from_secs(5);

impl QueryHeader {
    /// Returns `None` for a query of format 1, which is readable until it is deleted.
    pub(crate) fn get_retention(&self) -> Option<Duration> {
        self.retention.or_else(|| parse_format_2_retention(self.query_id))
    }

    pub(crate) fn is_commit_late(&self, committed_at: StoreTime) -> bool {
        let is_late = |retention| committed_at > self.accepted_at + retention + CLOCK_MARGIN;
        find_shared_id(self.query_id).is_none() && self.get_retention().is_some_and(is_late)
    }
}

impl Ledger {
    /// Returns whether the query's retention period has ended. `committed_at` is the modification
    /// time of its manifest, if it has one. Call it after reading or writing that record.
    pub(crate) async fn is_expired(
        &self,
        header: &QueryHeader,
        committed_at: Option<StoreTime>,
    ) -> Result<bool> {
        if header.get_retention().is_some_and(|it| self.has_outlived(header, committed_at, it)) {
            return Ok(true);
        }
        match Period::from_id(header.query_id) {
            // Either the store's clock has stepped, or this node's clocks are behind.
            Some(period)
                if header.is_commit_late(committed_at.unwrap_or(self.get_store_time())) =>
            {
                self.has_deletion_mark(period).await
            }
            _ => Ok(false),
        }
    }

    /// Returns the time in which the query of `header` must get its manifest. It is the longer one by
    /// the store's clock and by the wall clock, so that a step of either does not shorten it.
    pub fn measure_remaining_time(&self, header: &QueryHeader) -> Duration {
        let wall_start = Duration::from_micros(header.priority.accepted_at_micros);
        let wall_age = self.store.get_wall_time().saturating_sub(wall_start);
        let age = self.measure_elapsed(header.accepted_at).min(wall_age);
        header.get_retention().unwrap_or(Duration::MAX).saturating_sub(age)
    }

    /// Returns whether `period` has passed by the store's clock and also by the nodes' wall clocks,
    /// so that an error of either only delays the expiry.
    pub(crate) fn has_outlived(
        &self,
        header: &QueryHeader,
        committed_at: Option<StoreTime>,
        period: Duration,
    ) -> bool {
        let committed_at = committed_at.filter(|&time| !header.is_commit_late(time));
        let start = header.accepted_at.max(committed_at.unwrap_or_default());
        let wall_start = StoreTime(header.priority.accepted_at_micros);
        self.measure_elapsed(start) >= period.saturating_add(CLOCK_MARGIN)
            && self.measure_wall_elapsed(wall_start) >= period
    }
}
