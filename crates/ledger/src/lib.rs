//! The durable tier of the ledger: a few objects per query, whatever its task count.
//!
//! | Record | Written | Decides |
//! |---|---|---|
//! | Binding | by conditional create, for an idempotency key | the ID of the key's query |
//! | Accept | once, while the query starts | what the query is: its snapshots and its graph |
//! | Epoch | by conditional create, at each takeover | which node takes over |
//! | Checkpoint | periodically, by each driver | nothing; it saves work and shows a live driver |
//! | Manifest | by conditional create | the outcome |
//!
//! All I/O and all time come from a [`RecordStore`], so the simulator runs this same protocol.
//! `docs/contributing/ledger-format.md` describes the stored format.

mod clock;
mod codec;
mod collection;
mod damaged_files;
mod deletion_marks;
mod expired_queries;
mod file_budget;
mod full_store;
mod grants;
mod idempotency;
mod identity;
mod ids;
mod keys;
mod leases;
mod legacy;
mod members;
mod orphans;
mod polling;
mod queries;
mod records;
mod requests;
mod results;
mod retention;
mod sessions;
mod store;
#[cfg(test)]
mod tests;
mod unused_files;
mod views;
mod wall_clock;
mod write_fence;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use shoal_core::{Error, NodeId, QueryId};

pub use codec::EXTENDED_PLAN_FEATURE;
pub use collection::ManifestLog;
pub use idempotency::IdempotencyKey;
pub use identity::{ObjectIdentity, report_copied_write};
pub use ids::{
    MAX_SHARED_MANIFESTS, Period, create_query_id, create_shared_ids, create_write_id, is_write_id,
    parse_log_days,
};
pub use keys::CLUSTER as CLUSTER_KEY;
pub use leases::HeldFiles;
pub use members::{MAX_CLOCK_SKEW, REGISTRATION_INTERVAL};
pub use orphans::{Orphan, SweepScope};
pub use queries::{Lookup, RELEASE_PERIOD, RunningQuery, report_unknown_query};
pub use records::{
    Epoch, Manifest, Outcome, QueryHeader, ResultFile, SavedResult, StoreTime, TakeoverReason,
};
pub use results::{MAX_INLINE_BYTES, ResultChunk, ResultPart};
pub use retention::MIN_RETENTION;
pub use sessions::SessionVersion;
pub use store::{ListEntry, PAGE_SIZE, RecordStore, StoredObject};
pub use writes::{WriteMarker, WriteResolver, WrittenTable};

use crate::clock::StoreClock;
use crate::file_budget::FileBudget;
use crate::leases::Leases;
use crate::orphans::SweptDirectory;
use crate::requests::HedgedStore;
use crate::unused_files::WrittenFiles;
use crate::wall_clock::WallStep;
use crate::write_fence::WriteFence;

/// One node's client of the ledger.
pub struct Ledger {
    node_id: NodeId,
    store: HedgedStore,
    clock: Mutex<StoreClock>,
    /// Sorted.
    wall_steps: Mutex<Vec<WallStep>>,
    commit_count: AtomicU64,
    commit_error: Mutex<Option<Error>>,
    result_file_count: AtomicU64,
    file_budget: FileBudget,
    leases: Mutex<Leases>,
    written_files: Mutex<WrittenFiles>,
    /// For the manifests that name result files. Each stays until the query has a manifest.
    result_fences: Mutex<BTreeMap<QueryId, Arc<WriteFence>>>,
    swept_directories: [SweptDirectory; 2],
    membership_test: std::sync::OnceLock<identity::MembershipTest>,
    seen_members: Mutex<BTreeSet<NodeId>>,
    write_resolver: std::sync::OnceLock<std::sync::Weak<dyn WriteResolver>>,
}

impl Ledger {
    /// Creates a client. [`Self::register_member`] or [`Self::estimate_clock`] must succeed once
    /// before any other use, because they set the clock.
    pub fn new(node_id: NodeId, store: Arc<dyn RecordStore>) -> Self {
        Self {
            node_id,
            store: HedgedStore::new(store, node_id.0),
            clock: Mutex::default(),
            wall_steps: Mutex::default(),
            commit_count: AtomicU64::new(0),
            commit_error: Mutex::default(),
            result_file_count: AtomicU64::new(0),
            file_budget: FileBudget::default(),
            leases: Mutex::default(),
            written_files: Mutex::default(),
            result_fences: Mutex::default(),
            swept_directories: SweptDirectory::create_all(),
            membership_test: Default::default(),
            seen_members: Mutex::default(),
            write_resolver: Default::default(),
        }
    }

    /// Sets the most bytes that the result files of all nodes may take when this one writes another.
    pub fn with_file_limit(mut self, limit_bytes: Option<u64>) -> Self {
        self.file_budget.limit_bytes = limit_bytes;
        self
    }

    /// Sets whether a late request is sent again. It is by default.
    pub fn with_hedging(mut self, is_enabled: bool) -> Self {
        self.store.is_hedging_enabled = is_enabled;
        self
    }
}
