//! Writes and deletes objects whose names are unique, so that any request may be repeated. They use the
//! node's own credentials.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use shoal_core::{Error, Result};
use tokio::time::{Duration, sleep, timeout};

use crate::{Storage, classify_error};

const ATTEMPT_COUNT: u32 = 6;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const BASE_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_BYTES_PER_SECOND: usize = 1 << 20;

impl Storage {
    /// Creates or replaces the object at `url`.
    pub async fn write_object(&self, url: &str, content: Bytes) -> Result<()> {
        let (store, path) = self.resolve(url)?;
        let limit =
            BASE_TIMEOUT + Duration::from_secs((content.len() / MIN_BYTES_PER_SECOND) as u64);
        repeat_request(url, limit, || store.put(&path, content.clone().into())).await.map(drop)
    }

    /// Succeeds if there is no object at `url`.
    pub async fn delete_object(&self, url: &str) -> Result<()> {
        let (store, path) = self.resolve(url)?;
        let delete = || async {
            match store.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                outcome => outcome,
            }
        };
        repeat_request(url, BASE_TIMEOUT, delete).await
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
