//! The tables and views that a `REPEATABLE READ` transaction has read.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use futures::lock::{Mutex as AsyncMutex, MutexGuard};

/// A namespace and a name in it.
type ObjectName = (String, String);

/// The catalog's objects as a transaction first saw them. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct PinnedObjects {
    objects: Arc<Mutex<BTreeMap<ObjectName, Box<dyn Any + Send + Sync>>>>,
    read_time: Arc<AsyncMutex<Option<ReadTime>>>,
}

/// The moment at which all pinned tables were current.
#[derive(Clone, Copy, Debug)]
pub struct ReadTime {
    /// That moment, in Unix milliseconds.
    pub unix_ms: i64,
    /// A time that is not after it.
    pub read_at: Instant,
    /// Whether a pinned table is known to have changed since. Otherwise it may advance.
    pub is_fixed: bool,
}

impl PinnedObjects {
    /// The caller holds the lock while it pins a further object.
    pub async fn lock_read_time(&self) -> MutexGuard<'_, Option<ReadTime>> {
        self.read_time.lock().await
    }

    /// Returns all that [`Self::insert_object`] has stored.
    pub fn list_objects<T: Any + Clone>(&self) -> Vec<(ObjectName, T)> {
        let objects = self.objects.lock().expect("no holder panics");
        let entries = objects
            .iter()
            .filter_map(|(name, it)| Some((name.clone(), it.downcast_ref::<T>()?.clone())));
        entries.collect()
    }

    /// Returns what [`Self::insert_object`] stored for `name`.
    pub fn find_object<T: Any + Clone>(&self, name: &ObjectName) -> Option<T> {
        self.objects.lock().expect("no holder panics").get(name)?.downcast_ref().cloned()
    }

    /// Stores `object` unless `name` has one, and returns the stored one.
    pub fn insert_object<T: Any + Clone + Send + Sync>(&self, name: &ObjectName, object: T) -> T {
        let mut objects = self.objects.lock().expect("no holder panics");
        let stored = objects.entry(name.clone()).or_insert(Box::new(object));
        stored.downcast_ref::<T>().expect("all objects have one type").clone()
    }
}
