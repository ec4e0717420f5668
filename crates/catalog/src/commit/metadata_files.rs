//! Reads and encodes the metadata files of commits within one memory budget for the node.
//!
//! A large file's text is held only during one call, which waits for no other memory meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use object_store::PutPayload;
use parking_lot::Mutex;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result, SnapshotEntry};
use shoal_storage::Storage;
use xxhash_rust::xxh3::xxh3_128;

use super::history::RawDocument;
use super::{StoredObject, report_outdated_base};
use crate::decode_budget::{DecodeBudget, ReadReservation};
use crate::iceberg::decompress_document;
use crate::{ObjectKind, run_decoder};

/// A larger file is read again when its text is needed.
const MAX_RETAINED_BYTES: usize = 512 << 10;
/// Concurrent commits share the decoded form of this many large files.
const SHARED_DOCUMENT_COUNT: usize = 2;

/// What a [`StoredObject`] has of its file beyond `metadata`.
#[derive(Debug, Default)]
pub(super) struct History {
    pub snapshots: Vec<SnapshotEntry>,
    pub column_rules: Option<String>,
    /// Of the stored content.
    digest: u128,
    /// The size of the decompressed content.
    pub size_bytes: u64,
    /// The decompressed content, if that is small.
    json: Option<Bytes>,
}

type Document = (Arc<Value>, Arc<History>);

#[derive(Clone)]
pub(crate) struct MetadataFiles {
    pub storage: Storage,
    budget: DecodeBudget,
    /// The newest is last.
    shared_documents: Arc<Mutex<VecDeque<Document>>>,
}

impl MetadataFiles {
    pub(crate) fn new(storage: Storage) -> Self {
        let budget =
            DecodeBudget::new(storage.get_runtime().clone(), storage.get_max_metadata_bytes());
        Self { storage, budget, shared_documents: Arc::default() }
    }

    /// Returns a clone with the same budget.
    pub(crate) fn with_storage(&self, storage: Storage) -> Self {
        Self { storage, ..self.clone() }
    }

    /// Reads the file `url`, or returns `None` if it does not exist. An unknown `size` costs a request.
    pub(crate) async fn load_object(
        &self,
        kind: ObjectKind,
        url: &str,
        size: Option<u64>,
    ) -> Result<Option<StoredObject>> {
        let size = match size {
            Some(size) => size,
            None => self.storage.head_optional(url).await?.map_or(0, |it| it.size),
        };
        let reservation = self.budget.reserve_for_read(size).await;
        let Some(content) = self.storage.read_optional(url).await? else { return Ok(None) };
        self.decode_object(kind, url.to_owned(), content, Some(reservation)).await.map(Some)
    }

    /// `reservation` is the one under which `content` was read.
    pub(crate) async fn decode_object(
        &self,
        kind: ObjectKind,
        url: String,
        content: Bytes,
        reservation: Option<ReadReservation>,
    ) -> Result<StoredObject> {
        let files = self.clone();
        let decode = move |content| {
            let (metadata, history) = files.decode_document(&url, content)?;
            Ok(StoredObject { history, ..StoredObject::new(kind, metadata, url) })
        };
        self.budget.decode_bytes(reservation, content, decode).await
    }

    fn decode_document(&self, url: &str, content: Bytes) -> Result<Document> {
        let (digest, max_bytes) = (xxh3_128(&content), self.storage.get_max_metadata_bytes());
        if let Some(shared) = self.shared_documents.lock().iter().find(|it| it.1.digest == digest) {
            return Ok(shared.clone());
        }
        let json = decompress_document(url, &content, max_bytes)?.map_or(content, Bytes::from);
        let raw_document = RawDocument::parse(url, &json)?;
        let (metadata, snapshots) = raw_document.decode_metadata(max_bytes)?;
        let column_rules = raw_document.decode_current_rules(&metadata);
        let size_bytes = json.len() as u64;
        let json = (json.len() <= MAX_RETAINED_BYTES).then_some(json);
        let document = (
            Arc::new(metadata),
            Arc::new(History { snapshots, column_rules, digest, size_bytes, json }),
        );
        if document.1.json.is_none() {
            let mut shared = self.shared_documents.lock();
            if shared.len() == SHARED_DOCUMENT_COUNT {
                shared.pop_front();
            }
            shared.push_back(document.clone());
        }
        Ok(document)
    }

    /// Waits until there is memory for a text of the size of that of `object`, if it is large.
    pub(crate) async fn reserve_text(&self, object: &StoredObject) -> Option<ReadReservation> {
        match &object.history.json {
            Some(_) => None,
            None => Some(self.budget.reserve_for_read(object.history.size_bytes).await),
        }
    }

    /// Calls `visit` with the file of `object`. The reservation covers its text.
    async fn visit_document<T: Send + 'static>(
        &self,
        object: &StoredObject,
        visit: impl FnOnce(&RawDocument) -> Result<T> + Send + 'static,
    ) -> Result<(T, Option<ReadReservation>)> {
        if let Some(json) = &object.history.json {
            return Ok((visit(&RawDocument::parse(&object.url, json)?)?, None));
        }
        let reservation = self.reserve_text(object).await;
        let content = self.storage.read_optional(&object.url).await?;
        let (url, digest) = (object.url.clone(), object.history.digest);
        run_decoder(self.storage.get_runtime(), move || {
            let content =
                content.filter(|it| xxh3_128(it) == digest).ok_or_else(report_outdated_base)?;
            let json = decompress_document(&url, &content, u64::MAX)?.map_or(content, Bytes::from);
            Ok((visit(&RawDocument::parse(&url, &json)?)?, reservation))
        })
        .await
    }

    /// Returns the snapshot `id` of `object`, which need not be its current one.
    pub(crate) async fn read_snapshot(&self, object: &StoredObject, id: i64) -> Result<Value> {
        let snapshot = if object.metadata["current-snapshot-id"] == id {
            object.metadata["snapshots"].get(0).cloned()
        } else {
            // A REST server's reply is not the text of its file.
            let reloaded = match object.history.json {
                Some(_) => None,
                None => self.load_object(object.kind, &object.url, None).await?,
            };
            let find = move |it: &RawDocument| Ok(it.decode_snapshots(Some(id))?.1);
            self.visit_document(reloaded.as_ref().unwrap_or(object), find).await?.0
        };
        snapshot.ok_or_else(|| Error::internal(format!("{} lacks the snapshot {id}", object.url)))
    }

    /// Returns the file of `next`, with the history of `base`. The reservation covers it.
    pub(super) async fn encode_file(
        &self,
        base: Option<&StoredObject>,
        next: &Arc<Value>,
    ) -> Result<(PutPayload, Option<ReadReservation>)> {
        let Some(base) = base else { return Ok((next.to_string().into(), None)) };
        let (previous, next) = (base.metadata.clone(), next.clone());
        let encode = move |it: &RawDocument| Ok(it.encode_successor(&previous, &next));
        let (content, reservation) = self.visit_document(base, encode).await?;
        self.check_size(base, content.content_length() as u64)?;
        Ok((content, reservation))
    }

    /// Fails if this node could not read a successor of `base` that has `size_bytes`.
    pub(crate) fn check_size(&self, base: &StoredObject, size_bytes: u64) -> Result<()> {
        let max_bytes = self.storage.get_max_metadata_bytes();
        if size_bytes > max_bytes {
            let message = format!(
                "the successor of {} would have {size_bytes} bytes, and --memory-limit allows a metadata file {max_bytes}; expire snapshots",
                base.url
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        Ok(())
    }
}
