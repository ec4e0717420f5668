//! Single attempts: their timeouts, and the classification of their errors.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, GetResultPayload, ListResult, ObjectMeta, ObjectStore};
use shoal_core::{Error, ErrorKind, Result};

/// The longest wait for response headers, for more of a body, or for the next page of a listing.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// A body that arrives slower than this is abandoned. A healthy connection is 100 times faster.
const MIN_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;

/// The timeout of a delimited listing, whose pages `object_store` does not expose.
const DELIMITED_LIST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the body and its entity tag.
pub(crate) async fn get(
    store: &dyn ObjectStore,
    path: &Path,
    range: Option<GetRange>,
) -> Result<(Bytes, Option<String>)> {
    let options = GetOptions::new().with_range(range);
    let response = apply_timeout(PROGRESS_TIMEOUT, store.get_opts(path, options)).await?;
    let e_tag = get_e_tag(&response.meta).map(String::from);
    let byte_count = response.range.end - response.range.start;
    let timeout =
        PROGRESS_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
    let body = async {
        let GetResultPayload::Stream(mut chunks) = response.payload else {
            return response.bytes().await.map_err(classify_error);
        };
        let mut body = BytesMut::with_capacity(byte_count as usize);
        while let Some(chunk) = apply_timeout(PROGRESS_TIMEOUT, chunks.try_next()).await? {
            body.extend_from_slice(&chunk);
        }
        Ok(body.freeze())
    };
    let body = tokio::time::timeout(timeout, body).await.map_err(|_| report_timeout(timeout))??;
    metrics::counter!("shoal_storage_read_bytes_total").increment(body.len() as u64);
    if body.len() as u64 != byte_count {
        let message = format!("received {} of {byte_count} bytes", body.len());
        return Err(Error::new(ErrorKind::Unavailable, message));
    }
    Ok((body, e_tag))
}

/// Returns the entity tag of `object` without quotes, which some stores omit in listings.
pub fn get_e_tag(object: &ObjectMeta) -> Option<&str> {
    Some(object.e_tag.as_ref()?.trim_matches('"'))
}

pub(crate) async fn head(store: &dyn ObjectStore, path: &Path) -> Result<ObjectMeta> {
    let response = store.get_opts(path, GetOptions::new().with_head(true));
    Ok(apply_timeout(PROGRESS_TIMEOUT, response).await?.meta)
}

pub(crate) async fn list(
    store: &dyn ObjectStore,
    prefix: &Path,
    start_after: Option<&str>,
) -> Result<Vec<ObjectMeta>> {
    let mut listing = match start_after {
        Some(name) => store.list_with_offset(Some(prefix), &prefix.clone().join(name)),
        None => store.list(Some(prefix)),
    };
    let mut objects = Vec::new();
    while let Some(object) = apply_timeout(PROGRESS_TIMEOUT, listing.try_next()).await? {
        objects.push(object);
    }
    objects.sort_unstable_by(|left, right| left.location.cmp(&right.location));
    Ok(objects)
}

pub(crate) async fn list_children(store: &dyn ObjectStore, prefix: &Path) -> Result<ListResult> {
    let listing = store.list_with_delimiter(Some(prefix));
    let mut listing = apply_timeout(DELIMITED_LIST_TIMEOUT, listing).await?;
    listing.objects.sort_unstable_by(|left, right| left.location.cmp(&right.location));
    Ok(listing)
}

async fn apply_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = object_store::Result<T>>,
) -> Result<T> {
    let result = tokio::time::timeout(timeout, future).await;
    result.map_err(|_| report_timeout(timeout))?.map_err(classify_error)
}

fn report_timeout(timeout: Duration) -> Error {
    metrics::counter!("shoal_storage_timeouts_total").increment(1);
    Error::new(ErrorKind::Unavailable, format!("the request timed out after {timeout:?}"))
}

/// Maps an error to its kind. Only [`ErrorKind::Unavailable`] is worth retrying.
pub fn classify_error(error: object_store::Error) -> Error {
    use object_store::Error as Source;
    let mut message = error.to_string();
    // The rest of S3's error document may repeat the request's session token.
    message.truncate(message.find("</Message>").unwrap_or(message.len()));
    let kind = match &error {
        Source::NotFound { .. } => ErrorKind::MissingFile,
        Source::PermissionDenied { .. } | Source::Unauthenticated { .. } => {
            ErrorKind::PermissionDenied
        }
        Source::NotSupported { .. } | Source::NotImplemented { .. } => ErrorKind::Unsupported,
        Source::InvalidPath { .. } => ErrorKind::InvalidParameter,
        Source::Generic { store: "LocalFileSystem", .. } => classify_local_error(&error),
        // S3 answers a suffix range of an empty object with 200.
        _ if message.contains("non-partial response when range requested") => ErrorKind::Corrupt,
        _ => match parse_status(&message) {
            Some(401 | 403) => ErrorKind::PermissionDenied,
            Some(404) => ErrorKind::MissingFile,
            Some(416) => ErrorKind::Corrupt,
            Some(400) if message.contains("RequestTimeout") => ErrorKind::Unavailable,
            Some(408 | 409 | 429 | 500..) | None => ErrorKind::Unavailable,
            Some(_) => ErrorKind::InvalidParameter,
        },
    };
    Error::new(kind, message)
}

fn classify_local_error(error: &(dyn std::error::Error + 'static)) -> ErrorKind {
    let io_error = std::iter::successors(Some(error), |error| error.source())
        .find_map(|error| error.downcast_ref::<std::io::Error>());
    match io_error.map(std::io::Error::kind) {
        Some(std::io::ErrorKind::PermissionDenied) => ErrorKind::PermissionDenied,
        Some(std::io::ErrorKind::NotFound | std::io::ErrorKind::NotADirectory) => {
            ErrorKind::MissingFile
        }
        Some(_) => ErrorKind::Unavailable,
        // The range lies outside the file.
        None => ErrorKind::Corrupt,
    }
}

/// Extracts the HTTP status from an error's text: `object_store` keeps its type private.
fn parse_status(message: &str) -> Option<u16> {
    message.split_once("status code: ")?.1.get(..3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_status_messages() {
        for input in shoal_fuzz::generate_inputs(&["non-2xx status code: 503 Slow Down"], 5000) {
            let message = input.to_text();
            assert!(parse_status(&message).is_none_or(|code| message.contains(&code.to_string())));
        }
    }
}
