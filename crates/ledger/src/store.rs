//! What the ledger needs from its environment.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, Result};

use crate::{ObjectIdentity, StoreTime};

/// The most keys that S3 lists or deletes in one request.
pub const PAGE_SIZE: usize = 1000;

/// An object store with read-after-write consistency, and a monotonic clock.
///
/// Each call is one request, without retries. A request may hang, and a write that returns an
/// error may have been applied or may be applied later. Keys are relative to the ledger's URL.
#[async_trait]
pub trait RecordStore: Send + Sync {
    /// Returns the object, or `None` if it does not exist.
    async fn get(&self, key: &str) -> Result<Option<StoredObject>>;

    /// Returns when the object was last written, or `None` if it does not exist.
    async fn get_modification_time(&self, key: &str) -> Result<Option<StoreTime>>;

    /// Returns what distinguishes the object from its copies, or `None` if it does not exist.
    async fn get_identity(&self, key: &str) -> Result<Option<ObjectIdentity>> {
        let modified_at = self.get_modification_time(key).await?;
        Ok(modified_at
            .map(|it| ObjectIdentity { location: self.get_url(key), version: it.0.to_string() }))
    }

    /// Writes the object unconditionally.
    async fn put(&self, key: &str, value: Bytes) -> Result<()>;

    /// Writes the object atomically if it does not exist. The error is `AlreadyExists` only if the
    /// store reported that this precondition failed.
    async fn create(&self, key: &str, value: Bytes) -> Result<()>;

    /// Deletes those of the objects that exist.
    async fn delete(&self, keys: &[String]) -> Result<()>;

    /// Tries to remove `directory` if it is empty, in a store that has real directories.
    async fn remove_directory(&self, _directory: &str) {}

    /// Tries to remove what interrupted writes left in `directory`, in a store that keeps such files
    /// out of its listings. `is_garbage` gets each with the key that was being written.
    async fn remove_partial_writes(
        &self,
        _directory: &str,
        _is_garbage: &(dyn for<'a> Fn(&'a ListEntry) -> bool + Sync),
    ) {
    }

    /// Returns all objects under `directory`, at any depth.
    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>>;

    /// Returns, in key order, the first [`PAGE_SIZE`] objects of [`Self::list`] after `start_after`.
    async fn list_page(&self, directory: &str, start_after: &str) -> Result<Vec<ListEntry>>;

    /// Returns the names of the directories directly in `directory`.
    async fn list_directories(&self, directory: &str) -> Result<Vec<String>>;

    /// Returns the key of any object that is not empty. Directory markers are empty.
    async fn find_any_key(&self) -> Result<Option<String>>;

    /// Returns whether the store has just refused a write for lack of space. It sends no request.
    fn is_full(&self) -> bool {
        false
    }

    /// Returns whether the `error` of a write is a refusal for lack of space. Unlike other failed
    /// writes, such a write is never applied later.
    fn is_out_of_space_error(&self, _error: &Error) -> bool {
        false
    }

    /// Returns the URL of an object.
    fn get_url(&self, key: &str) -> String;

    /// Returns the monotonic time since an arbitrary origin. It advances while the process is
    /// stopped.
    fn get_uptime(&self) -> Duration;

    /// Returns the time since the Unix epoch by this machine's wall clock, which may be wrong.
    fn get_wall_time(&self) -> Duration;

    /// Returns the ID of this machine's boot and the time since then, suspends included, if the store has
    /// this machine's clock.
    fn get_machine_uptime(&self) -> Option<(String, Duration)> {
        None
    }

    /// Completes after `duration`.
    async fn sleep(&self, duration: Duration);
}

/// An object that was read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredObject {
    /// Its content.
    pub bytes: Bytes,
    /// When it was last written.
    pub modified_at: StoreTime,
}

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListEntry {
    /// The key, relative to the ledger's URL.
    pub key: String,
    /// The size of the object.
    pub size_bytes: u64,
    /// When the object was last written.
    pub modified_at: StoreTime,
}
