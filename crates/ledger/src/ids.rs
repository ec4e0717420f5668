//! What a query's ID encodes, so that its keys and its rows in the query log follow from it alone.
//!
//! From the highest bit: random bits (32), the start minute (26), the retention (12), the query
//! log's days (15), the format (4), the size (4) of a shared manifest, the index (4) in it, and more
//! random bits (31). Both ends are random, because key prefixes and hashes use them. A write shares no
//! manifest, and has the size 0 and the index 1.

use std::fmt;
use std::time::Duration;

use shoal_core::QueryId;

use crate::StoreTime;
use crate::legacy::parse_format_2_retention;

const HIGH_RANDOM_SHIFT: u32 = 96;
const START_SHIFT: u32 = 70;
const RETENTION_SHIFT: u32 = 58;
const LOG_DAYS_SHIFT: u32 = 43;
const FORMAT_SHIFT: u32 = 39;
const SHARED_SIZE_SHIFT: u32 = 35;
const SHARED_INDEX_SHIFT: u32 = 31;
const FORMAT: u64 = 3;
const MAX_LOG_DAYS: u32 = (1 << 15) - 1;
/// A retention is a count of 10 bits, and the index of one of these numbers of minutes.
const RETENTION_UNITS: [u64; 4] = [1, 60, 24 * 60, 64 * 24 * 60];
const MAX_UNIT_COUNT: u64 = (1 << 10) - 1;
/// The most queries whose manifests share one object.
pub const MAX_SHARED_MANIFESTS: usize = 15;

/// The queries that started in one minute and have one retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Period {
    start_minute: u64,
    retention_minutes: u64,
}

impl Period {
    /// Returns `None` for an ID of format 2, and for 15 of 16 IDs of format 1, which are random.
    pub fn from_id(query_id: QueryId) -> Option<Self> {
        let unit = RETENTION_UNITS[extract_bits(query_id, RETENTION_SHIFT + 10, 2) as usize];
        let is_current = extract_bits(query_id, FORMAT_SHIFT, 4) == FORMAT
            && parse_format_2_retention(query_id).is_none();
        is_current.then_some(Self {
            start_minute: extract_bits(query_id, START_SHIFT, 26),
            retention_minutes: unit * extract_bits(query_id, RETENTION_SHIFT, 10),
        })
    }

    /// The inverse of `to_string`.
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (expiry, retention) = name.split_once('-')?;
        let (expiry, retention): (u32, u32) = (expiry.parse().ok()?, retention.parse().ok()?);
        let start_minute = expiry.checked_sub(retention)?.checked_sub(1)?.into();
        Some(Self { start_minute, retention_minutes: retention.into() })
    }

    /// Returns the start of its minute.
    pub fn get_start(self) -> StoreTime {
        StoreTime::default() + Duration::from_mins(self.start_minute)
    }

    /// Returns the end of its minute.
    pub fn get_end(self) -> StoreTime {
        self.get_start() + Duration::from_mins(1)
    }

    /// Returns the retention of [`create_query_id`], rounded up.
    pub fn get_retention(self) -> Duration {
        Duration::from_mins(self.retention_minutes)
    }
}

/// The name of its directories, which sort by the minute in which they expire.
impl fmt::Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let expiry_minute = self.start_minute + 1 + self.retention_minutes;
        write!(formatter, "{expiry_minute:09}-{}", self.retention_minutes)
    }
}

/// Returns the ID of a query that has a manifest of its own, or of a rejected statement.
pub fn create_query_id(
    random_bits: u64,
    started_at: StoreTime,
    retention: Duration,
    log_days: u32,
) -> QueryId {
    let minutes = retention.as_secs().div_ceil(60);
    let counts = RETENTION_UNITS.map(|unit| minutes.div_ceil(unit));
    let unit_index = counts.iter().position(|&it| it <= MAX_UNIT_COUNT).unwrap_or(3);
    let fields = [
        (started_at.0 / 60_000_000, START_SHIFT),
        ((unit_index as u64) << 10 | counts[unit_index].min(MAX_UNIT_COUNT), RETENTION_SHIFT),
        (log_days.min(MAX_LOG_DAYS).into(), LOG_DAYS_SHIFT),
        (FORMAT, FORMAT_SHIFT),
        (random_bits >> 32, HIGH_RANDOM_SHIFT),
        (random_bits % (1 << SHARED_INDEX_SHIFT), 0),
    ];
    let query_id = QueryId(fields.iter().map(|&(value, shift)| u128::from(value) << shift).sum());
    match parse_format_2_retention(query_id) {
        Some(_) => create_query_id(random_bits.wrapping_add(1), started_at, retention, log_days),
        None => query_id,
    }
}

/// Derives from a new ID that of a write to a catalog.
pub fn create_write_id(new_id: QueryId) -> QueryId {
    let mut candidates = (0..).map(|bits: u128| QueryId(new_id.0 ^ bits | 1 << SHARED_INDEX_SHIFT));
    candidates.find(|&it| is_write_id(it)).expect("the candidates never end")
}

/// Returns whether `query_id` comes from [`create_write_id`]. A write of an earlier build has another.
pub fn is_write_id(query_id: QueryId) -> bool {
    extract_bits(query_id, SHARED_INDEX_SHIFT, 8) == 1 && Period::from_id(query_id).is_some()
}

/// Returns the `log_days` of an ID that has a [`Period`].
pub fn parse_log_days(query_id: QueryId) -> Option<u32> {
    Period::from_id(query_id).map(|_| extract_bits(query_id, LOG_DAYS_SHIFT, 15) as u32)
}

/// Derives from a new ID those of `query_count` queries for [`crate::Ledger::commit_shared`].
pub fn create_shared_ids(new_id: QueryId, query_count: usize) -> Vec<QueryId> {
    assert!((1..=MAX_SHARED_MANIFESTS).contains(&query_count), "query_count is {query_count}");
    // One ID in four billion has the checksum of format 2, and so would have no period.
    let derive_ids = |random_bits: u128| {
        let key_id = QueryId(new_id.0 ^ random_bits | (query_count as u128) << SHARED_SIZE_SHIFT);
        Vec::from_iter(list_manifest_ids(key_id))
    };
    let mut candidates = (0..).map(derive_ids);
    let query_ids =
        candidates.find(|ids| ids.iter().all(|&it| parse_format_2_retention(it).is_none()));
    query_ids.expect("the candidates never end")
}

/// For a query whose manifest is shared, returns the ID in that object's key.
pub(crate) fn find_shared_id(query_id: QueryId) -> Option<QueryId> {
    let is_shared =
        extract_bits(query_id, SHARED_SIZE_SHIFT, 4) > 0 && Period::from_id(query_id).is_some();
    is_shared.then_some(QueryId(query_id.0 & !(0xf << SHARED_INDEX_SHIFT)))
}

/// Returns the queries in the manifest whose key has `key_id`, which has a [`Period`].
pub(crate) fn list_manifest_ids(key_id: QueryId) -> impl Iterator<Item = QueryId> {
    let query_count = u128::from(extract_bits(key_id, SHARED_SIZE_SHIFT, 4).max(1));
    (0..query_count).map(move |index| QueryId(key_id.0 | index << SHARED_INDEX_SHIFT))
}

fn extract_bits(query_id: QueryId, shift: u32, bit_count: u32) -> u64 {
    (query_id.0 >> shift) as u64 & ((1 << bit_count) - 1)
}
