//! What recent queries have asked for. Only what recurs is computed apart and kept.
//!
//! It decides only what is cached, so a lost entry or a collision costs only time.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use quick_cache::sync::Cache;
use shoal_core::QueryId;

const SIGNATURE_COUNT: usize = 64 << 10;
const KEY_SLOT_COUNT: usize = 256 << 10;

pub(crate) struct ReuseHistory {
    /// A signature is a hash of a fragment and of the ranges that are not proven.
    signatures: Cache<u128, SignatureState>,
    /// Parts of keys.
    keys: Box<[AtomicU32]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SignatureState {
    FirstSeenIn(QueryId),
    HasLargeResults,
}

impl Default for ReuseHistory {
    fn default() -> Self {
        let keys = (0..KEY_SLOT_COUNT).map(|_| AtomicU32::new(0)).collect();
        Self { signatures: Cache::new(SIGNATURE_COUNT), keys }
    }
}

impl ReuseHistory {
    /// Returns whether the results of `signature` are to be cached.
    pub(super) fn record_signature(&self, signature: u128, query_id: QueryId) -> bool {
        let Some(known) = self.signatures.get(&signature) else {
            self.signatures.insert(signature, SignatureState::FirstSeenIn(query_id));
            return false;
        };
        matches!(known, SignatureState::FirstSeenIn(first) if first != query_id)
    }

    pub(super) fn record_large_result(&self, signature: u128) {
        self.signatures.insert(signature, SignatureState::HasLargeResults);
    }

    /// Returns whether `key` was recorded before.
    pub(crate) fn record_key(&self, key: u128) -> bool {
        let tag = (key >> 96) as u32;
        self.keys[(key >> 64) as usize % KEY_SLOT_COUNT].swap(tag, Relaxed) == tag
    }
}
