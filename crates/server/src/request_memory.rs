//! Bounds the memory that clients' input takes before it becomes a query or between queries, and that
//! of the encoding of their results.

use std::sync::Arc;
use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Permit, Quota};

/// A smaller message is not counted: a socket's buffers hold as much.
pub(crate) const MIN_CHARGED_BYTES: usize = 64 << 10;
/// The sender of a message that holds a permit may pause for this long.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A message is held as it was read, as it was decoded, and in copies for the planner.
const BYTES_PER_MESSAGE_BYTE: usize = 3;
/// The peak of an upload's blocks, as they are read, split, converted and saved.
const UPLOAD_BYTES: usize = 32 << 20;
/// The peak of a statement's tokens and trees.
const BYTES_PER_SQL_BYTE: usize = 400;

/// The quota's reserve must fit one page of Trino's protocol.
const MIN_ENCODED_BYTES: usize = 80 << 20;
/// The unit of [`CodecQuotas::buffers`].
const BUFFER_PERMIT_BYTES: usize = 64 << 10;
/// One user of [`CodecQuotas::buffers`] may take this many times the whole, and then runs alone.
const MAX_BUFFER_FACTOR: usize = 5;

/// The quotas of one node. A request takes them in the order of the fields, and waits only for the
/// first four, so that no requests wait for each other.
#[derive(Debug)]
pub struct RequestMemory {
    /// Large messages, while they are read and handled.
    messages: Arc<Quota>,
    /// The blocks of large uploads.
    uploads: Arc<Quota>,
    /// The trees of long catalog queries, which are held for as long as those run.
    catalog_queries: Arc<Quota>,
    /// Long statements, from their parsing until their query is accepted.
    parsing: Arc<Quota>,
    /// The syntax trees of prepared statements. One that does not fit is parsed again for each use.
    trees: Arc<Quota>,
    /// The text of prepared statements, the values of portals, and savepoints.
    sessions: Arc<Quota>,
    codecs: Arc<CodecQuotas>,
}

impl RequestMemory {
    /// Creates the quotas of a node that may use `limit_bytes` in all.
    pub fn new(limit_bytes: u64) -> Self {
        let create_quota = |divisor| Quota::new((limit_bytes / divisor) as usize);
        let buffer_permit_count = limit_bytes / 8 / BUFFER_PERMIT_BYTES as u64;
        let buffer_permit_count = u32::try_from(buffer_permit_count).unwrap_or(u32::MAX);
        Self {
            messages: create_quota(16),
            uploads: create_quota(8),
            catalog_queries: create_quota(16),
            parsing: create_quota(8),
            trees: create_quota(32),
            sessions: create_quota(16),
            codecs: Arc::new(CodecQuotas {
                buffers: Arc::new(Semaphore::new(buffer_permit_count as usize)),
                buffer_permit_count,
                read_ahead: create_quota(32),
                encoded: Quota::new(MIN_ENCODED_BYTES.max((limit_bytes / 8) as usize)),
            }),
        }
    }

    pub(crate) fn open_codec(&self, user: &str) -> CodecMemory {
        CodecMemory { user: user.into(), quotas: Arc::clone(&self.codecs) }
    }

    /// Waits until there is room to read a message of `size_bytes`.
    pub(crate) async fn admit_message(&self, user: &str, size_bytes: usize) -> Result<Permit> {
        wait_for_share(&self.messages, user, size_bytes * BYTES_PER_MESSAGE_BYTE).await
    }

    /// Waits until there is room for one more large upload.
    pub(crate) async fn admit_upload(&self, user: &str) -> Result<Permit> {
        wait_for_share(&self.uploads, user, UPLOAD_BYTES).await
    }

    /// Waits until there is room to parse `size_bytes` of SQL.
    pub(crate) async fn admit_parsing(&self, user: &str, size_bytes: usize) -> Result<Permit> {
        wait_for_share(&self.parsing, user, size_bytes * BYTES_PER_SQL_BYTE).await
    }

    /// Waits until there is room for a catalog query whose tree has `size_bytes`.
    pub(crate) async fn admit_catalog_query(
        &self,
        user: &str,
        size_bytes: usize,
    ) -> Result<Permit> {
        wait_for_share(&self.catalog_queries, user, size_bytes).await
    }

    /// Like [`Self::admit_catalog_query`], for a caller that must not wait.
    pub(crate) fn try_admit_catalog_query(&self, user: &str, size_bytes: usize) -> Option<Permit> {
        self.catalog_queries.try_acquire(user, limit_share(&self.catalog_queries, size_bytes))
    }

    pub(crate) fn try_keep_tree(&self, user: &str, size_bytes: usize) -> Option<Permit> {
        self.trees.try_acquire(user, size_bytes)
    }

    pub(crate) fn open_session(&self, user: &str) -> SessionMemory {
        let (allowance, shared) = (Quota::new(MIN_CHARGED_BYTES), Arc::clone(&self.sessions));
        SessionMemory { user: user.to_owned(), allowance, shared }
    }
}

/// The largest requests run one at a time, and leave room for small ones.
fn limit_share(quota: &Quota, size_bytes: usize) -> usize {
    size_bytes.min(quota.get_limit() / 4 * 3)
}

async fn wait_for_share(quota: &Arc<Quota>, user: &str, size_bytes: usize) -> Result<Permit> {
    quota.wait_for_permit(user, limit_share(quota, size_bytes)).await.ok_or_else(|| {
        let message =
            "this node has no memory for another large statement, parameter or upload: retry";
        Error::new(ErrorKind::Busy, message)
    })
}

#[derive(Debug)]
struct CodecQuotas {
    /// The working memory of conversions. No holder waits for a client, so the queue needs no timeout.
    buffers: Arc<Semaphore>,
    buffer_permit_count: u32,
    /// The chunks that are encoded before their client asks for them.
    read_ahead: Arc<Quota>,
    /// What stays in memory until its client has read it: Trino's pages, and Parquet's footers.
    encoded: Arc<Quota>,
}

/// Charges the encoding of one result, or the decoding of one upload. Cheap to clone.
#[derive(Clone)]
pub(crate) struct CodecMemory {
    user: Arc<str>,
    quotas: Arc<CodecQuotas>,
}

impl CodecMemory {
    /// Waits for `size_bytes` of working memory for `noun`. The holder must not wait for a client.
    pub(crate) async fn reserve_buffers(
        &self,
        noun: &str,
        size_bytes: usize,
    ) -> Result<OwnedSemaphorePermit> {
        let total_count = self.quotas.buffer_permit_count as usize;
        let max_bytes = total_count * BUFFER_PERMIT_BYTES * MAX_BUFFER_FACTOR;
        if size_bytes > max_bytes {
            let message = format!(
                "{noun} needs {size_bytes} bytes of memory, and --memory-limit allows {max_bytes}"
            );
            return Err(Error::new(ErrorKind::OutOfMemory, message));
        }
        let count = size_bytes.div_ceil(BUFFER_PERMIT_BYTES).min(total_count) as u32;
        let permit = Arc::clone(&self.quotas.buffers).acquire_many_owned(count).await;
        Ok(permit.expect("the semaphore is never closed"))
    }

    pub(crate) fn try_read_ahead(&self, size_bytes: usize) -> Option<Permit> {
        self.quotas.read_ahead.try_acquire(&self.user, size_bytes)
    }

    pub(crate) fn try_keep_encoded(&self, size_bytes: usize) -> Result<Permit> {
        self.quotas.encoded.try_acquire(&self.user, size_bytes).ok_or_else(|| {
            let message = format!(
                "this node holds too many unread results to encode more for user {:?}",
                self.user
            );
            Error::new(ErrorKind::TooManyConnections, message)
        })
    }
}

/// Charges what one connection keeps between its messages.
#[derive(Clone)]
pub(crate) struct SessionMemory {
    user: String,
    /// What the connection may keep whatever the others hold.
    allowance: Arc<Quota>,
    shared: Arc<Quota>,
}

impl SessionMemory {
    pub(crate) fn try_charge(&self, noun: &str, size_bytes: usize) -> Result<Permit> {
        let try_acquire = |quota: &Arc<Quota>| quota.try_acquire(&self.user, size_bytes);
        try_acquire(&self.allowance).or_else(|| try_acquire(&self.shared)).ok_or_else(|| {
            let message = format!(
                "a {noun} of {size_bytes} bytes exceeds the {} bytes that this node keeps for \
                 prepared statements, portals, savepoints and small temporary tables: close some",
                self.shared.get_limit()
            );
            Error::new(ErrorKind::LimitExceeded, message)
        })
    }
}
