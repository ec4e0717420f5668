//! The ledger's environment in production: an object store and Tokio's clock.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{ListEntry, RecordStore, StoreTime};
use shoal_storage::{Storage, classify_error};

pub(crate) struct LedgerStore {
    store: Arc<dyn ObjectStore>,
    root: Path,
    url: String,
    started_at: Instant,
}

impl LedgerStore {
    pub(crate) fn open(storage: &Storage, url: &str) -> Result<Self> {
        let (store, root) = storage.resolve(url)?;
        Ok(Self {
            store,
            root,
            url: url.trim_end_matches('/').to_owned(),
            started_at: Instant::now(),
        })
    }

    fn resolve_key(&self, key: &str) -> Path {
        self.root.parts().chain(key.split('/').map(Into::into)).collect()
    }
}

#[async_trait]
impl RecordStore for LedgerStore {
    async fn get(&self, key: &str) -> Result<Option<Bytes>> {
        let read = async { self.store.get(&self.resolve_key(key)).await?.bytes().await };
        match read.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).map_err(classify_error),
        }
    }

    async fn put(&self, key: &str, value: Bytes) -> Result<()> {
        self.store.put(&self.resolve_key(key), value.into()).await.map(drop).map_err(classify_error)
    }

    async fn create(&self, key: &str, value: Bytes) -> Result<()> {
        match self
            .store
            .put_opts(&self.resolve_key(key), value.into(), PutMode::Create.into())
            .await
        {
            // S3 also answers so when a racing write failed, which leaves no object: a retry is due.
            Err(error @ object_store::Error::AlreadyExists { .. }) => {
                Err(Error::new(ErrorKind::Unavailable, error.to_string()))
            }
            result => result.map(drop).map_err(classify_error),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let paths: Vec<_> = keys.iter().map(|key| Ok(self.resolve_key(key))).collect();
        let mut results = self.store.delete_stream(stream::iter(paths).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(classify_error(error)),
            }
        }
        Ok(())
    }

    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        let objects = self.store.list(Some(&self.resolve_key(directory)));
        let entries = objects.map_ok(|object| ListEntry {
            key: object.location.as_ref()[self.root.as_ref().len()..]
                .trim_start_matches('/')
                .to_owned(),
            modified_at: StoreTime(object.last_modified.timestamp_micros() as u64),
        });
        entries.try_collect().await.map_err(classify_error)
    }

    fn get_url(&self, key: &str) -> String {
        format!("{}/{key}", self.url)
    }

    fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
