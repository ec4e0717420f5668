//! Remembers which directories of a large warehouse are tables, because each check takes a request.
//!
//! Every listing still lists the directories and checks the others, so it shows each new table, and none
//! whose directory is gone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

/// The tables of a smaller warehouse are checked for each listing.
const MIN_TABLE_COUNT: usize = 256;
/// For this long, a listing may show a former table whose directory still has other files.
const MAX_AGE: Duration = Duration::from_secs(10);

/// By namespace.
#[derive(Default)]
pub(crate) struct ListedTables(Mutex<FxHashMap<String, Arc<NamespaceTables>>>);

pub(crate) struct NamespaceTables {
    pub names: FxHashSet<String>,
    /// The end of the last listing that checked all of the namespace's tables.
    checked_at: Instant,
}

impl ListedTables {
    /// Returns the tables of `namespace` that need no check.
    pub(crate) fn find_tables(&self, namespace: &str) -> Option<Arc<NamespaceTables>> {
        let mut namespaces = self.0.lock();
        namespaces.retain(|_, it| it.checked_at.elapsed() < MAX_AGE);
        let table_count: usize = namespaces.values().map(|it| it.names.len()).sum();
        namespaces.get(namespace).filter(|_| table_count >= MIN_TABLE_COUNT).cloned()
    }

    /// Records the `names` of a listing that did not check the `known` tables.
    pub(crate) fn record_tables(
        &self,
        namespace: &str,
        names: &[String],
        known: Option<&NamespaceTables>,
    ) {
        let checked_at = known.map_or_else(Instant::now, |it| it.checked_at);
        let tables = NamespaceTables { names: names.iter().cloned().collect(), checked_at };
        self.0.lock().insert(namespace.to_owned(), Arc::new(tables));
    }
}
