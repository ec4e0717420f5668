//! Gets decoded columns and split filters from other nodes, in place of reading the store.
//!
//! Many nodes need the columns of a large file besides the replica that runs its tasks: evaluators of
//! recurring queries, joins that build on it, and drivers that filter it. They ask that replica, which
//! loads what it lacks. So after a compaction one node of a zone reads and decodes each chunk.
//!
//! A node with new tasks also asks their former replica, but only for what that has in memory.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use metrics::counter;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryAccount, Result, TestSwitch, WorkloadClass};
use shoal_vector::{PackedVector, read_vectors, write_vectors};
use tokio::sync::OnceCell;

use crate::cache::{CachedVectors, ColumnKey, FileKey, RowGroupKey};
use crate::decoder::{RowGroupDecoder, list_segment_row_counts};
use crate::loader::{Loader, SharedScan};
use crate::projection::ProjectedColumn;
use crate::row_group::{SelectedRowGroup, measure_chunks};
use crate::sharing::WeakMap;
use crate::split_filters::{encode_filter, serve_filter};
use crate::stream::yield_once;
use crate::{ScanContext, ScanSpec, Split};

/// The tasks of a smaller file may be grouped, and so have another replica.
const MIN_DELEGATED_FILE_BYTES: u64 = 16 << 20;
/// A smaller chunk costs less to read and decode than its vectors cost to transfer.
const MIN_DELEGATED_CHUNK_BYTES: u64 = 128 << 10;

/// The node that a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRole {
    /// The node of this zone that runs the tasks. It loads its answer at the priority of this class.
    Replica(WorkloadClass),
    /// The node that ran the tasks before this one did.
    FormerReplica,
}

/// Carries requests to the [`PeerRequest::decode`] of other nodes.
pub trait ColumnPeers: Send + Sync {
    /// Returns whether any peer may have `role`, and is worth asking.
    fn has_peers(&self, role: PeerRole) -> bool;

    /// Returns the response of the node that has `role` for the tasks of `locality_key`, or `None` if
    /// there is none or it does not answer in time.
    fn send_request(
        &self,
        role: PeerRole,
        locality_key: u64,
        request: Bytes,
    ) -> BoxFuture<'static, Option<Bytes>>;
}

/// Lets concurrent requests for one column share their transfer, and their load.
pub(crate) struct ColumnTransfers {
    received: WeakMap<ColumnKey, OnceCell<Option<CachedVectors>>>,
    served: WeakMap<ColumnKey, OnceCell<Bytes>>,
}

impl Default for ColumnTransfers {
    fn default() -> Self {
        Self { received: WeakMap::new(true), served: WeakMap::new(true) }
    }
}

/// A scan of the stored rows of one column.
#[derive(Serialize, Deserialize)]
pub(crate) struct ColumnSource {
    pub(crate) spec: ScanSpec,
    pub(crate) split: Split,
}

impl ColumnSource {
    /// Returns `None` unless the replica of `split` should load it for this node.
    pub(crate) fn new(spec: &ScanSpec, field: &FieldRef, split: &Split) -> Option<Self> {
        let is_large = split.file_size >= MIN_DELEGATED_FILE_BYTES;
        // A message does not carry `is_retired`, which forbids reading the store.
        if !is_large || split.is_retired || TestSwitch::NoPeerLoads.is_enabled() {
            return None;
        }
        let spec = ScanSpec {
            name_mapping: spec.name_mapping.clone(),
            is_matched_by_name: spec.is_matched_by_name,
            has_declared_types: spec.has_declared_types,
            name_mapping_conflict: spec.name_mapping_conflict.clone(),
            defaults: spec.defaults.clone(),
            ..ScanSpec::new(&spec.table_name, Arc::new(Schema::new([field.clone()])))
        };
        Some(Self { spec, split: Split { deletes: Vec::new(), ..split.clone() } })
    }
}

/// What another node asks of this one. An empty response means that the sender must read the store.
#[derive(Serialize, Deserialize)]
pub struct PeerRequest(Operation);

#[derive(Serialize, Deserialize)]
enum Operation {
    /// Without a `source`, only a column that is in memory is returned.
    Column {
        key: (u128, usize, u128),
        source: Option<ColumnSource>,
    },
    Filter {
        key: u128,
        source: ColumnSource,
    },
}

impl PeerRequest {
    pub(crate) fn encode_for_filter(key: u128, source: ColumnSource) -> Bytes {
        Self(Operation::Filter { key, source }).encode()
    }

    fn encode_for_column(key: ColumnKey, source: Option<ColumnSource>) -> Bytes {
        let key = (key.row_group.file.0, key.row_group.row_group_index, key.definition);
        Self(Operation::Column { key, source }).encode()
    }

    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a request has a known length").into()
    }

    /// Decodes an argument of [`ColumnPeers::send_request`].
    pub fn decode(request: &[u8]) -> Result<Self> {
        postcard::from_bytes(request).map_err(|error| {
            Error::new(ErrorKind::ProtocolViolation, format!("malformed column request: {error}"))
        })
    }

    /// Returns the class at whose priority [`Self::load_response`] should run.
    pub fn get_class(&self) -> WorkloadClass {
        match self.0 {
            Operation::Column { .. } => WorkloadClass::Dashboard,
            Operation::Filter { .. } => WorkloadClass::Analyst,
        }
    }

    /// Returns the response if it needs no load.
    pub fn find_response(&self, context: &ScanContext) -> Option<Bytes> {
        match &self.0 {
            Operation::Column { key, source } => {
                (context.cache.get_column(create_column_key(*key)))
                    .map(|column| encode_column(&column))
                    .or_else(|| source.is_none().then(Bytes::new))
            }
            Operation::Filter { key, .. } => {
                context.cache.get_split_filter(*key).map(encode_filter)
            }
        }
    }

    /// Loads and caches what the request names. One poll decodes at most one segment.
    pub async fn load_response(self, context: Arc<ScanContext>) -> Result<Bytes> {
        match self.0 {
            Operation::Column { source: None, .. } => Ok(Bytes::new()),
            Operation::Column { key, source: Some(source) } => {
                let key = create_column_key(key);
                let load_response = || async {
                    let column = load_column(&context, key, source).await?;
                    Ok(column.as_ref().map(encode_column).unwrap_or_default())
                };
                let response = context.column_transfers.served.get_or_create(key);
                response.get_or_try_init(load_response).await.cloned()
            }
            Operation::Filter { key, source } => serve_filter(&context, key, source).await,
        }
    }
}

fn create_column_key((file, row_group_index, definition): (u128, usize, u128)) -> ColumnKey {
    ColumnKey { row_group: RowGroupKey { file: FileKey(file), row_group_index }, definition }
}

fn encode_column(column: &CachedVectors) -> Bytes {
    let mut encoded = Vec::with_capacity(column.memory_bytes);
    write_vectors(&column.vectors, &mut encoded);
    encoded.into()
}

/// Returns `None` if the first row group of `source` has another key on this node, as that of a
/// damaged file does, or if the cache has no room for the column.
async fn load_column(
    context: &Arc<ScanContext>,
    key: ColumnKey,
    ColumnSource { spec, split }: ColumnSource,
) -> Result<Option<CachedVectors>> {
    if context.get_file_key(&split).with_constants(&split.constants) != key.row_group.file {
        return Ok(None);
    }
    let scan = Arc::new(SharedScan::new(Arc::new(spec), None));
    let mut loader = Loader::new(scan.clone(), vec![split]).without_delegation();
    loader.load_row_groups(context).await?;
    let Some(loaded) = loader.take_row_group() else { return Ok(None) };
    let row_group = &loaded.row_group;
    if row_group.projection.columns.first().map(|it| row_group.get_column_key(it)) != Some(key) {
        return Ok(None);
    } else if let Some(column) = &row_group.cached_columns[0] {
        return Ok(Some(column.clone()));
    }
    let split = &loader.splits[0];
    let mut decoder = RowGroupDecoder::new(context, &scan, split, loaded)?;
    while !decoder.is_finished() {
        decoder.read_segment(context, &scan.spec, split).await?;
        yield_once().await;
    }
    Ok(context.cache.get_column(key))
}

impl ScanContext {
    /// Makes scans ask `peers` for a column before they read it from the store.
    pub fn set_column_peers(&self, peers: Arc<dyn ColumnPeers>) {
        self.column_peers.get_or_init(|| peers);
    }

    pub(crate) fn find_peers(&self, role: PeerRole) -> Option<&dyn ColumnPeers> {
        self.column_peers.get().map(|it| &**it).filter(|it| it.has_peers(role))
    }
}

/// Gives `row_groups` those of their missing columns that a peer returns. A replica is asked to
/// load them only for a dashboard, and if `delegated_spec` has their scan's.
pub(crate) async fn load_peer_columns(
    context: &ScanContext,
    delegated_spec: Option<&ScanSpec>,
    splits: &[Split],
    row_groups: &mut [SelectedRowGroup],
) {
    // A small file has been read with its footer.
    let is_incomplete = |it: &&mut SelectedRowGroup| it.small_file.is_none() && !it.is_cached();
    let loads = row_groups.iter_mut().filter(is_incomplete).map(|row_group| async {
        let (split, selected) = (&splits[row_group.split_index], &*row_group);
        let fetches = selected.list_missing_columns().map(|(index, column)| async move {
            let column = fetch_column(context, delegated_spec, split, selected, column).await?;
            Some((index, column))
        });
        for (index, column) in join_all(Vec::from_iter(fetches)).await.into_iter().flatten() {
            row_group.restored_bytes += column.memory_bytes as u64;
            row_group.cached_columns[index] = Some(column);
        }
    });
    join_all(Vec::from_iter(loads)).await;
}

async fn fetch_column(
    context: &ScanContext,
    delegated_spec: Option<&ScanSpec>,
    split: &Split,
    row_group: &SelectedRowGroup,
    column: &ProjectedColumn,
) -> Option<CachedVectors> {
    let (key, role) =
        (row_group.get_column_key(column), PeerRole::Replica(WorkloadClass::Dashboard));
    let is_delegated = row_group.pages.is_none()
        && (MIN_DELEGATED_CHUNK_BYTES..context.get_load_limit())
            .contains(&measure_chunks(row_group.list_chunks(column)))
        && QueryAccount::get_current().is_none_or(|account| account.is_dashboard());
    let source = (delegated_spec.filter(|_| is_delegated && context.find_peers(role).is_some()))
        .and_then(|spec| ColumnSource::new(spec, &column.field, split));
    if source.is_none() && context.find_peers(PeerRole::FormerReplica).is_none() {
        return None;
    }
    let send_request = |role, source| {
        let request = PeerRequest::encode_for_column(key, source);
        let response = (context.find_peers(role))
            .map(|peers| peers.send_request(role, split.get_locality_key(), request));
        receive_column(context, row_group, column, response)
    };
    let transfer_column = || async {
        if let Some(cached) = context.cache.get_column(key) {
            return Some(cached);
        } else if let Some(mut source) = source {
            let offset = row_group.footer.row_group_offsets[key.row_group.row_group_index];
            source.split.range = offset..offset + 1;
            if let Some(column) = send_request(role, Some(source)).await {
                return Some(column);
            }
        }
        send_request(PeerRole::FormerReplica, None).await
    };
    context.column_transfers.received.get_or_create(key).get_or_init(transfer_column).await.clone()
}

/// Decodes and caches the result of `response`.
async fn receive_column(
    context: &ScanContext,
    row_group: &SelectedRowGroup,
    column: &ProjectedColumn,
    response: Option<impl Future<Output = Option<Bytes>>>,
) -> Option<CachedVectors> {
    let vectors = read_vectors(&response?.await?, column.field.data_type())?;
    let row_counts = list_segment_row_counts(row_group.get_metadata());
    if !vectors.iter().map(PackedVector::get_row_count).eq(row_counts) {
        return None;
    }
    let (key, column) = (row_group.get_column_key(column), CachedVectors::new(vectors));
    counter!("shoal_scan_peer_columns_total").increment(1);
    counter!("shoal_scan_peer_bytes_total").increment(column.memory_bytes as u64);
    context.cache.insert_column(key, column.clone());
    if let Some(disk_cache) = &context.disk_cache {
        disk_cache.insert_column(context, key, &column);
    }
    Some(column)
}
