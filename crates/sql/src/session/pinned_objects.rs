//! The tables and views that a `REPEATABLE READ` transaction has read.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// A namespace and a name in it.
type ObjectName = (String, String);

/// The catalog's objects as a transaction first saw them. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct PinnedObjects(Arc<Mutex<BTreeMap<ObjectName, Box<dyn Any + Send + Sync>>>>);

impl PinnedObjects {
    /// Returns what [`Self::insert_object`] stored for `name`.
    pub fn find_object<T: Any + Clone>(&self, name: &ObjectName) -> Option<T> {
        self.0.lock().expect("no holder panics").get(name)?.downcast_ref().cloned()
    }

    /// Stores `object` unless `name` has one, and returns the stored one.
    pub fn insert_object<T: Any + Clone + Send + Sync>(&self, name: &ObjectName, object: T) -> T {
        let mut objects = self.0.lock().expect("no holder panics");
        let stored = objects.entry(name.clone()).or_insert(Box::new(object));
        stored.downcast_ref::<T>().expect("all objects have one type").clone()
    }
}
