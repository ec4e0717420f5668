//! Writes and deletes objects whose names are unique, so that any request may be repeated. They use the
//! vended credentials of [`Storage::for_table`], and otherwise the node's own.

use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use shoal_core::{Error, Result};
use tokio::time::{Duration, sleep, timeout};

use crate::location::Location;
use crate::{Storage, classify_error};

const ATTEMPT_COUNT: u32 = 6;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const BASE_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_BYTES_PER_SECOND: usize = 1 << 20;

impl Storage {
    /// Creates or replaces the object at `url`.
    pub async fn write_object(&self, url: &str, content: Bytes) -> Result<()> {
        self.write_chunks(url, content.into()).await
    }

    /// Like [`Self::write_object`], for content that is not contiguous.
    pub async fn write_chunks(&self, url: &str, content: PutPayload) -> Result<()> {
        let limit = BASE_TIMEOUT
            + Duration::from_secs((content.content_length() / MIN_BYTES_PER_SECOND) as u64);
        let put = |store: Arc<dyn ObjectStore>, path| {
            let content = content.clone();
            async move { store.put(&path, content).await.map(drop) }
        };
        self.send_write(url, limit, self.table_name.is_some(), put).await
    }

    /// Succeeds if there is no object at `url`.
    pub async fn delete_object(&self, url: &str) -> Result<()> {
        let delete = |store: Arc<dyn ObjectStore>, path| async move {
            match store.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                outcome => outcome,
            }
        };
        // Without a table's name, it repeats the access of the table that has the directory.
        self.send_write(url, BASE_TIMEOUT, true, delete).await
    }

    async fn send_write<F: Future<Output = object_store::Result<()>>>(
        &self,
        url: &str,
        limit: Duration,
        may_use_vending: bool,
        send: impl Fn(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<()> {
        let ((own_store, path), send) = (self.resolve(url)?, &send);
        let send_to = |store: Arc<dyn ObjectStore>| {
            let path = path.clone();
            repeat_request(url, limit, move || send(store.clone(), path.clone()))
        };
        if !may_use_vending {
            return send_to(own_store).await;
        }
        self.read_authorized(url, &Location::parse(url)?, |it| send_to(it.client.store.clone()))
            .await
    }
}

/// A write's latency grows with its size, so it is not hedged and does not inform the timeouts of reads.
async fn repeat_request<T, F: Future<Output = object_store::Result<T>>>(
    url: &str,
    limit: Duration,
    send: impl Fn() -> F,
) -> Result<T> {
    let mut attempt_count = 0;
    loop {
        let error = match timeout(limit, send()).await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => classify_error(error),
            Err(_) => Error::new(
                shoal_core::ErrorKind::Unavailable,
                format!("no response for {url} within {limit:?}"),
            ),
        };
        attempt_count += 1;
        if attempt_count == ATTEMPT_COUNT || !error.kind.is_transient() {
            return Err(error);
        }
        sleep((FIRST_RETRY_DELAY * (1 << attempt_count)).mul_f64(rand::random())).await;
    }
}
