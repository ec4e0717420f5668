//! Why a statement got an error, as far as that decides what limits the cluster.

use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryCountLimit};

/// An error crosses nodes as its kind and its message, so these tell the busy errors apart.
const QUOTA_SUFFIX: &str = "unfinished queries";
const ADMISSION_PREFIX: &str = "the cluster is busy";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ErrorCause {
    /// Admission refused it.
    Overload,
    /// `max_queries` or `total_max_queries`.
    Quota,
    /// `statement_timeout` or `limits.run_time`.
    Timeout,
    CancelRequest,
    /// It has the SQLSTATE.
    Other(String),
}

impl ErrorCause {
    pub(crate) fn from_error(Error { kind, message }: &Error) -> Self {
        match kind {
            ErrorKind::Busy if message.starts_with(ADMISSION_PREFIX) => Self::Overload,
            ErrorKind::Busy if message.ends_with(QUOTA_SUFFIX) => Self::Quota,
            ErrorKind::Cancelled if message.contains("timeout") => Self::Timeout,
            ErrorKind::Cancelled => Self::CancelRequest,
            _ => Self::Other(kind.get_sqlstate().to_owned()),
        }
    }
}

/// Returns the error of a query of `user` that would exceed `limit`.
pub fn report_query_quota(user: &str, limit: &QueryCountLimit) -> Error {
    let subject = match &limit.group {
        Some(group) => format!("group {group:?} already has total_max_queries"),
        None => format!("user {user:?} already has max_queries"),
    };
    Error::new(ErrorKind::Busy, format!("{subject} ({}) {QUOTA_SUFFIX}", limit.max_count))
}
