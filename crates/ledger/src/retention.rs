//! When a query expires.
//!
//! Each query carries its own retention, so no node's flag affects another's queries. The period
//! starts at the commit, which is the manifest's modification time, and never before the accept,
//! which the header holds and a restore therefore cannot change.
//!
//! Deleting a manifest is dangerous, because a driver that was paused for the whole period could
//! then create it again with another outcome. Such a manifest is *late*: it was written over one
//! period after the accept. A late manifest's period starts at the accept, so it has expired.
//! A deletion mark shows that to the nodes whose own clocks disagree.
//!
//! The records of format 1 have no retention. They expire when a *watermark* passes their accept.

use std::time::Duration;

use shoal_core::{QueryId, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Ledger, QueryHeader, StoreTime};

/// The shortest retention period.
pub const MIN_RETENTION: Duration = Duration::from_secs(60);
/// Extends each period, to cover the rounding of modification times and of the clock.
const CLOCK_MARGIN: Duration = Duration::from_secs(5);

/// From the lowest bit, a query ID has 64 random bits, the retention in minutes, a checksum of
/// both, and 12 more random bits.
const HINT_SHIFT: u32 = 64;
const MINUTE_BITS: u32 = 20;
const HINT_MASK: u128 = ((1 << (MINUTE_BITS + u32::BITS)) - 1) << HINT_SHIFT;
const MAX_MINUTES: u64 = (1 << MINUTE_BITS) - 1;

/// Returns the ID of a new query. It includes `retention`, rounded up to minutes and limited to two
/// years, so that a listing shows which objects may have expired.
pub fn create_query_id(random_bits: u128, retention: Duration) -> QueryId {
    let minutes = retention.as_secs().div_ceil(60).min(MAX_MINUTES);
    let checksum = xxh3_64(&[random_bits as u64, minutes].map(u64::to_le_bytes).concat()) as u32;
    let hint = u64::from(checksum) << MINUTE_BITS | minutes;
    QueryId(random_bits & !HINT_MASK | u128::from(hint) << HINT_SHIFT)
}

/// Returns the retention in an ID of [`create_query_id`], and `None` for an ID of format 1.
pub fn parse_retention_hint(query_id: QueryId) -> Option<Duration> {
    let retention = Duration::from_secs(60 * ((query_id.0 >> HINT_SHIFT) as u64 & MAX_MINUTES));
    (create_query_id(query_id.0, retention) == query_id).then_some(retention)
}

impl QueryHeader {
    /// A node of format 1 that cancels or fails a query drops `retention` from its manifest.
    pub(crate) fn get_retention(&self) -> Option<Duration> {
        self.retention.or_else(|| parse_retention_hint(self.query_id))
    }

    pub(crate) fn is_commit_late(&self, committed_at: StoreTime) -> bool {
        self.get_retention().is_some_and(|it| committed_at > self.accepted_at + it + CLOCK_MARGIN)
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
        match header.get_retention() {
            Some(retention) if self.has_outlived(header, committed_at, retention) => Ok(true),
            // Either the store's clock has stepped, or this node's clocks are behind.
            Some(retention)
                if header.is_commit_late(committed_at.unwrap_or(self.get_store_time())) =>
            {
                self.has_deletion_mark(retention, header.accepted_at).await
            }
            Some(_) => Ok(false),
            None if self.measure_elapsed(header.accepted_at) < MIN_RETENTION / 2 => Ok(false),
            None => self.precedes_watermark(header.accepted_at).await,
        }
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
        let wall_start = Duration::from_micros(header.priority.accepted_at_micros);
        self.measure_elapsed(start) >= period.saturating_add(CLOCK_MARGIN)
            && self.store.get_wall_time().saturating_sub(wall_start) >= period
    }
}
