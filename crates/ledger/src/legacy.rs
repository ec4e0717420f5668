//! The expiry of the queries of formats 1 and 2, whose keys have no period.

use std::time::Duration;

use shoal_core::{ErrorKind, QueryId, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::collection::DELETION_DELAY;
use crate::{Ledger, ListEntry, Lookup, keys};

/// The default retention of the nodes that wrote format 1.
const MIN_FORMAT_1_RETENTION: Duration = Duration::from_hours(24);

/// Bits 64 to 83 of an ID of format 2 are its retention in minutes, and the next 32 a checksum.
pub(crate) fn parse_format_2_retention(QueryId(bits): QueryId) -> Option<Duration> {
    let minutes = (bits >> 64) as u64 & 0xf_ffff;
    let checksum = xxh3_64([bits as u64, minutes].map(u64::to_le_bytes).as_flattened());
    (checksum as u32 == (bits >> 84) as u32).then(|| Duration::from_mins(minutes))
}

impl Ledger {
    /// Deletes the expired objects of `results/<digit>`.
    ///
    /// A record of format 1 has no retention. It gets the longest that a node of format 2 has
    /// recorded, and without any is kept.
    pub(crate) async fn collect_legacy_results(&self, directory: &str) -> Result<()> {
        let records = self.store.list(keys::RETENTIONS).await?;
        let seconds = records.iter().filter_map(|it| keys::get_file_name(&it.key).parse().ok());
        let format_1 = seconds.max().map(|it| MIN_FORMAT_1_RETENTION.max(Duration::from_secs(it)));
        let is_garbage = |entry: ListEntry| async move {
            let Some(query_id) = keys::parse_file_query_id(&entry.key) else { return Ok(false) };
            let retention = parse_format_2_retention(query_id).or(format_1);
            let age = self.measure_elapsed(entry.modified_at);
            let Some(retention) = retention.filter(|&it| age >= it) else { return Ok(false) };
            let key = keys::format_legacy_manifest(query_id);
            let (header, committed_at) = match self.read_manifest_at(&key, query_id).await {
                Ok(Some((manifest, committed_at))) => (manifest.header, committed_at),
                Ok(None) => return Ok(matches!(self.look_up(query_id).await?, Lookup::Unknown)),
                Err(error) => return Ok(error.kind == ErrorKind::Corrupt),
            };
            let lifetime = header.retention.unwrap_or(retention).saturating_add(DELETION_DELAY);
            Ok(self.has_outlived(&header, Some(committed_at), lifetime))
        };
        self.collect_by_sampling(directory, is_garbage).await
    }
}
