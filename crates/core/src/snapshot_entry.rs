//! What a commit needs of each snapshot in an Iceberg table's history.

use xxhash_rust::xxh3::xxh3_128;

/// The entry of a snapshot's summary that has its write's idempotency key, as JSON.
pub const KEY_RECORD_KEY: &str = "shoal.idempotency-key";

/// One snapshot, without heap memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotEntry {
    /// Iceberg's `snapshot-id`.
    pub id: i64,
    /// Iceberg's `parent-snapshot-id`.
    pub parent_id: Option<i64>,
    /// A snapshot of format 1 has none.
    pub sequence_number: Option<i64>,
    /// The `operation` of its summary.
    pub operation: SnapshotOperation,
    /// Set if its summary has [`KEY_RECORD_KEY`].
    pub key: Option<KeyDigest>,
}

/// What a snapshot did to the rows of its parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SnapshotOperation {
    /// It only added rows.
    Append,
    /// It rewrote files, and changed no row.
    Replace,
    /// It may have changed any row.
    #[default]
    Other,
}

/// The value of [`KEY_RECORD_KEY`], with a number in place of its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyDigest {
    /// Identifies the key and the statement.
    pub request_hash: u128,
    /// In microseconds of the store's clock.
    pub expires_at: u64,
}

impl KeyDigest {
    /// The parameters are the fields of the record.
    pub fn new(hash: &str, expires_at: u64) -> Self {
        Self { request_hash: xxh3_128(hash.as_bytes()), expires_at }
    }
}
