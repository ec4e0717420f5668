//! Records a write's idempotency key in its snapshot. A ledger that lacks the key's query, as after a
//! restore, a rollback or with a missing mount, then still does not repeat the write. Without a key, the query's ID
//! serves as one, since a client of Trino's protocol repeats a write under that.

use serde::{Deserialize, Serialize};
use serde_json::json;
use shoal_core::{KeyDigest, QueryId, SnapshotEntry};
use shoal_ledger::{QueryHeader, StoreTime};
use xxhash_rust::xxh3::xxh3_128;

/// The idempotency key of one write, as [`shoal_core::KEY_RECORD_KEY`] has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRecord {
    /// Covers the user, the key, the SQL and the parameters. Another statement with the key is another write.
    hash: String,
    accepted_at: StoreTime,
    expires_at: StoreTime,
}

impl KeyRecord {
    pub(crate) fn from_header(header: &QueryHeader) -> Option<Self> {
        let marker = header.write.as_ref()?;
        let key = marker.binding.map_or(header.query_id, |it| it.hash);
        let period = (header.accepted_at, header.accepted_at + header.retention?);
        Some(Self::new(key, &header.sql, &header.parameters, period))
    }

    /// `key` is the hash of the user and the idempotency key.
    pub fn new(
        key: QueryId,
        sql: &str,
        parameters: &[String],
        (accepted_at, expires_at): (StoreTime, StoreTime),
    ) -> Self {
        let request = json!([key.to_string(), sql, parameters]).to_string();
        Self { hash: format!("{:032x}", xxh3_128(request.as_bytes())), accepted_at, expires_at }
    }

    /// Returns whether one of `snapshots` is of this statement with this key, which had not expired at the accept.
    pub fn is_committed(&self, snapshots: &[SnapshotEntry]) -> bool {
        let own = KeyDigest::new(&self.hash, self.expires_at.0);
        snapshots.iter().filter_map(|it| it.key).any(|other| {
            other.request_hash == own.request_hash && other.expires_at > self.accepted_at.0
        })
    }
}
