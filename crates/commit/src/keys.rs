//! Records a write's idempotency key in its snapshot. A ledger that lacks the key's query, as after a
//! restore or with a missing mount, then still does not repeat the write. Without a key, the query's ID
//! serves as one, since a client of Trino's protocol repeats a write under that.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shoal_ledger::{ObjectIdentity, QueryHeader, StoreTime};
use xxhash_rust::xxh3::xxh3_128;

/// The entry of a snapshot's summary that has a [`KeyRecord`] as JSON.
pub const KEY_RECORD_KEY: &str = "shoal.idempotency-key";

/// The idempotency key of one write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRecord {
    /// Covers the user, the key, the SQL and the parameters. Another statement with the key is another write.
    hash: String,
    /// The [`ObjectIdentity::version`] of the ledger, which itself decides when its keys expire.
    ledger_version: String,
    accepted_at: StoreTime,
    expires_at: StoreTime,
}

impl KeyRecord {
    pub(crate) fn from_header(header: &QueryHeader) -> Option<Self> {
        let marker = header.write.as_ref()?;
        let ObjectIdentity { version, .. } = marker.ledger_identity.as_ref()?;
        let key = marker.binding.map_or(header.query_id, |it| it.hash).to_string();
        let request = json!([key, header.sql, header.parameters]).to_string();
        Some(Self {
            hash: format!("{:032x}", xxh3_128(request.as_bytes())),
            ledger_version: version.clone(),
            accepted_at: header.accepted_at,
            expires_at: header.accepted_at + header.retention?,
        })
    }

    /// Returns whether another ledger has committed this statement with this key to the table with `metadata`,
    /// and would still return that write for the key.
    pub(crate) fn is_committed(&self, metadata: &Value) -> bool {
        let snapshots = metadata["snapshots"].as_array().into_iter().flatten();
        let texts = snapshots.filter_map(|it| it["summary"][KEY_RECORD_KEY].as_str());
        texts.filter_map(|it| serde_json::from_str::<Self>(it).ok()).any(|other| {
            other.hash == self.hash
                && other.ledger_version != self.ledger_version
                && other.expires_at > self.accepted_at
        })
    }
}
