//! Classifies the errors of `object_store`.

use std::error::Error as StdError;
use std::io;

use object_store::RetryError;
use shoal_core::{Error, ErrorKind};

/// The codes with which S3 rejects a session token. Their status is 400.
const REJECTED_TOKEN_CODES: [&str; 3] = ["ExpiredToken", "InvalidToken", "TokenRefreshRequired"];

/// The codes with status 400 that are worth a retry. They come from S3, from STS, and from KMS for
/// an encrypted object.
const TRANSIENT_CODES: [&str; 12] = [
    "BandwidthLimitExceeded",
    "IDPCommunicationError",
    "KMS.ThrottlingException",
    "PriorRequestNotComplete",
    "RequestLimitExceeded",
    "RequestThrottled",
    "RequestTimeout",
    "SlowDown",
    "ThrottledException",
    "Throttling",
    "ThrottlingException",
    "TooManyRequestsException",
];

/// The codes with which Ceph and MinIO refuse a write beyond a bucket's quota.
const QUOTA_CODES: [&str; 2] = ["QuotaExceeded", "XMinioAdminBucketQuotaExceeded"];

/// Maps an error to its kind. Only [`ErrorKind::Unavailable`] is worth retrying.
pub fn classify_error(error: object_store::Error) -> Error {
    use object_store::Error as Source;
    if let Some(classified) = find_source::<Error>(&error) {
        return classified.clone();
    }
    let mut message = remove_user_info(&error.to_string());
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
        // S3 answers 301 for a bucket in another region. The error has no status.
        _ if message.contains("redirect without LOCATION") => ErrorKind::InvalidParameter,
        // DeleteObjects answers 200 with an error for each key, whose type is private.
        _ if message.ends_with("(code: AccessDenied)") => ErrorKind::PermissionDenied,
        _ => find_source(&error).map_or(ErrorKind::Unavailable, classify_response),
    };
    Error::new(kind, message)
}

/// Returns the error to report once a request is no longer retried. The store's rejection of a
/// request that this node built is not the fault of a query's parameters.
pub fn attribute_to_store(error: Error) -> Error {
    match error.kind {
        ErrorKind::InvalidParameter => Error::new(ErrorKind::Unavailable, error.message),
        _ => error,
    }
}

/// Returns whether a conditional create failed because its object exists.
///
/// `object_store` also reports every 409 as `AlreadyExists`. That is what Azure's `BlobAlreadyExists`
/// means, but S3's 409 only reports a concurrent request.
pub fn is_failed_precondition(error: &object_store::Error) -> bool {
    let is_conflict = find_source::<RetryError>(error).is_some_and(|response| {
        response.status().is_some_and(|status| status == 409)
            && !has_code(response, "BlobAlreadyExists")
    });
    matches!(error, object_store::Error::AlreadyExists { .. }) && !is_conflict
}

/// Returns whether the store has declined a request because of its rate.
pub fn is_throttled(error: &object_store::Error) -> bool {
    find_source::<RetryError>(error).is_some_and(|response| {
        response.status().is_some_and(|status| status == 429) || has_code(response, "SlowDown")
    })
}

/// Returns whether a write failed because the store or its quota is full.
pub fn is_out_of_space(error: &object_store::Error) -> bool {
    let local_kind = find_source(error).map(io::Error::kind);
    matches!(local_kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
        || find_source::<RetryError>(error).is_some_and(|response| {
            response.status().is_some_and(|status| status == 507)
                || QUOTA_CODES.into_iter().any(|code| has_code(response, code))
        })
}

/// Removes `user:password@` from each HTTP URL in `text`.
fn remove_user_info(text: &str) -> String {
    let mut parts = text.split_inclusive("://");
    let mut result = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let authority = part.split(['/', ' ']).next().unwrap_or_default();
        let is_http = result.ends_with("http://") || result.ends_with("https://");
        result += &part[authority.rfind('@').filter(|_| is_http).map_or(0, |index| index + 1)..];
    }
    result
}

fn has_code(response: &RetryError, code: &str) -> bool {
    response.body().is_some_and(|body| body.contains(&format!("<Code>{code}<")))
}

fn classify_response(error: &RetryError) -> ErrorKind {
    let has_code = |code| has_code(error, code);
    match error.status().map(|status| status.as_u16()) {
        Some(400) if TRANSIENT_CODES.into_iter().any(has_code) => ErrorKind::Unavailable,
        Some(400) if REJECTED_TOKEN_CODES.into_iter().any(has_code) => ErrorKind::PermissionDenied,
        Some(401 | 403) => ErrorKind::PermissionDenied,
        Some(404) => ErrorKind::MissingFile,
        Some(416) => ErrorKind::Corrupt,
        // S3 reports a failure that follows the headers in the body of a 200. Servers and proxies
        // that drop a request use various codes from 421 on, such as MinIO's 499.
        Some(200 | 408 | 409 | 421..) | None => ErrorKind::Unavailable,
        Some(_) => ErrorKind::InvalidParameter,
    }
}

fn classify_local_error(error: &object_store::Error) -> ErrorKind {
    match find_source(error).map(io::Error::kind) {
        Some(io::ErrorKind::PermissionDenied) => ErrorKind::PermissionDenied,
        Some(io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => ErrorKind::MissingFile,
        Some(_) => ErrorKind::Unavailable,
        // The range lies outside the file.
        None => ErrorKind::Corrupt,
    }
}

fn find_source<T: StdError + 'static>(error: &object_store::Error) -> Option<&T> {
    std::iter::successors(error.source(), |&error| error.source())
        .find_map(|error| error.downcast_ref())
}
