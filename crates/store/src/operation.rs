//! Identifies a request's S3 operation from its head, before any delay or parsing.

use hyper::Method;
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use hyper::http::request::Parts;
use serde::{Deserialize, Serialize};

/// An S3 operation, named as in the S3 API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the S3 API defines each variant")]
pub enum Operation {
    GetObject,
    HeadObject,
    /// Version 1 or 2.
    ListObjects,
    PutObject,
    CopyObject,
    DeleteObject,
    DeleteObjects,
    CreateMultipartUpload,
    UploadPart,
    CompleteMultipartUpload,
    AbortMultipartUpload,
    /// Operations on buckets, and unsupported ones.
    Other,
}

impl Operation {
    /// Returns whether the operation changes objects or uploads.
    pub fn is_write(self) -> bool {
        !matches!(self, Self::GetObject | Self::HeadObject | Self::ListObjects | Self::Other)
    }
}

/// What the simulation needs to know about a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RequestSummary<'a> {
    pub(crate) operation: Operation,
    pub(crate) bucket: &'a str,
    /// Still percent-encoded.
    pub(crate) key: &'a str,
    pub(crate) is_conditional_write: bool,
}

impl<'a> RequestSummary<'a> {
    pub(crate) fn new(head: &'a Parts) -> Self {
        let path = head.uri.path().trim_start_matches('/');
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        let has_parameter = |name| {
            let mut parameters = head.uri.query().unwrap_or("").split('&');
            parameters.any(|parameter| parameter.split('=').next() == Some(name))
        };
        let operation = match head.method {
            Method::POST if has_parameter("delete") => Operation::DeleteObjects,
            _ if bucket.is_empty() || has_parameter("location") => Operation::Other,
            Method::GET if key.is_empty() => Operation::ListObjects,
            _ if key.is_empty() => Operation::Other,
            Method::GET => Operation::GetObject,
            Method::HEAD => Operation::HeadObject,
            Method::PUT if has_parameter("uploadId") => Operation::UploadPart,
            Method::PUT if head.headers.contains_key("x-amz-copy-source") => Operation::CopyObject,
            Method::PUT => Operation::PutObject,
            Method::POST if has_parameter("uploads") => Operation::CreateMultipartUpload,
            Method::POST if has_parameter("uploadId") => Operation::CompleteMultipartUpload,
            Method::DELETE if has_parameter("uploadId") => Operation::AbortMultipartUpload,
            Method::DELETE => Operation::DeleteObject,
            _ => Operation::Other,
        };
        let is_conditional_write = operation.is_write()
            && (head.headers.contains_key(IF_MATCH) || head.headers.contains_key(IF_NONE_MATCH));
        Self { operation, bucket, key, is_conditional_write }
    }
}
