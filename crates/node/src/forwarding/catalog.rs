//! Passes Describe, `EXPLAIN` and catalog listings to a peer while this node is unavailable.
//!
//! These requests write nothing, so any number of nodes may run one.

use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, Result};
use shoal_pgcatalog::TableEntry;
use shoal_server::QueryRequest;
use shoal_sql::Description;
use tokio::time::{sleep, timeout};

use crate::forwarding::queries::{EncodedRequest, Forwarder, decode_value, encode_value};
use crate::readiness::store_access::{StoreAccessChecker, may_be_local_fault};
use crate::submission::service::NodeService;

/// After this time a node that may be able to read the tables does so itself.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time another peer is asked too, in case the earlier ones are paused.
const PEER_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The number of peers that a node without access to the tables asks.
const MAX_PEER_ATTEMPTS: usize = 3;

#[derive(Serialize, Deserialize)]
pub(crate) enum CatalogRequest {
    /// The second field has the declared type of each parameter.
    Describe(EncodedRequest, Vec<Option<EncodedSchema>>),
    Explain(EncodedRequest),
    /// The default catalog is `None`.
    ListNamespaces(Option<String>),
    HasTables(String),
    ListTables(Option<String>),
    LoadSchema(TableEntry),
    LoadViewText(TableEntry),
}

/// An Arrow IPC stream without rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedSchema(Vec<u8>);

impl EncodedSchema {
    fn new(schema: &Schema) -> Result<Self> {
        let writer = StreamWriter::try_new(Vec::new(), schema);
        writer.and_then(StreamWriter::into_inner).map(Self).map_err(report_ipc_error)
    }

    pub(crate) fn decode(self) -> Result<SchemaRef> {
        Ok(StreamReader::try_new(Cursor::new(self.0), None).map_err(report_ipc_error)?.schema())
    }

    fn from_type(data_type: &DataType) -> Result<Self> {
        Self::new(&Schema::new(vec![Field::new("", data_type.clone(), true)]))
    }

    fn decode_type(self) -> Result<DataType> {
        Ok(self.decode()?.field(0).data_type().clone())
    }
}

/// Chooses the node that reads the catalog.
pub(crate) struct CatalogRouter {
    pub(crate) forwarder: Arc<Forwarder>,
    pub(crate) store_access: Arc<StoreAccessChecker>,
}

impl CatalogRouter {
    /// Returns the result of `local_read`, which must end with
    /// [`StoreAccessChecker::observe_catalog`], or a peer's answer to the equivalent request.
    pub(crate) async fn read_catalog<T, Answer: DeserializeOwned>(
        &self,
        local_read: impl Future<Output = Result<T>>,
        create_request: impl Fn() -> Result<CatalogRequest>,
        decode: impl Fn(Answer) -> Result<T>,
    ) -> Result<T> {
        let ask_peer = |(index, peer): (usize, NodeId)| {
            let (create_request, decode) = (&create_request, &decode);
            async move {
                sleep(PEER_HEDGE_DELAY * index as u32).await;
                let request = encode_value(&create_request()?);
                decode(decode_value(&self.forwarder.send_catalog_request(peer, request).await?)?)
            }
        };
        let ask_peers = || async {
            let peers = self.forwarder.list_substitutes(MAX_PEER_ATTEMPTS).await;
            let mut answers =
                FuturesUnordered::from_iter(peers.into_iter().enumerate().map(ask_peer));
            loop {
                match answers.next().await? {
                    // This node allows the statement's write, so only that peer is read-only.
                    Err(error)
                        if error.kind.is_transient() || error.kind == ErrorKind::ReadOnly => {}
                    answer => return Some(answer),
                }
            }
        };
        if !self.forwarder.is_available()
            && let Ok(Some(answer)) = timeout(PEER_TIMEOUT, ask_peers()).await
        {
            return answer;
        }
        let local_result = tokio::select! {
            result = local_read => result,
            Some(answer) = self.forwarder.wait_for_store_fault().then(|_| ask_peers()) => {
                return answer;
            }
        };
        // After a fault, even a listing that succeeded may lack tables.
        if self.store_access.has_table_fault()
            || !self.forwarder.is_available()
                && local_result.as_ref().is_err_and(may_be_local_fault)
        {
            return ask_peers().await.unwrap_or(local_result);
        }
        local_result
    }
}

impl NodeService {
    pub(crate) async fn describe_or_forward(
        &self,
        request: QueryRequest,
        declared_types: &[Option<DataType>],
    ) -> Result<Description> {
        let local_read = self.describe_locally(request.clone(), declared_types.to_vec());
        if !self.is_forwardable(&request) {
            return local_read.await;
        }
        let create_request = || {
            let types = declared_types.iter().map(|it| it.as_ref().map(EncodedSchema::from_type));
            let types = types.map(Option::transpose).collect::<Result<_>>()?;
            Ok(CatalogRequest::Describe(EncodedRequest::new(&request)?, types))
        };
        let decode = |(types, schema, ambiguity_error): (Vec<EncodedSchema>, EncodedSchema, _)| {
            let types = types.into_iter().map(EncodedSchema::decode_type);
            Ok(Description {
                parameter_types: types.collect::<Result<_>>()?,
                schema: schema.decode()?,
                ambiguity_error,
            })
        };
        self.planner.tables.router.read_catalog(local_read, create_request, decode).await
    }

    pub(crate) async fn explain_or_forward(&self, request: QueryRequest) -> Result<String> {
        let local_read = self.explain_locally(request.clone());
        if !self.is_forwardable(&request) {
            return local_read.await;
        }
        let create_request = || Ok(CatalogRequest::Explain(EncodedRequest::new(&request)?));
        self.planner.tables.router.read_catalog(local_read, create_request, Ok).await
    }

    /// Answers a peer's [`CatalogRouter`]. A request is never forwarded twice.
    pub(crate) async fn serve_catalog_request(&self, request: &[u8]) -> Result<Bytes> {
        let tables = &self.planner.tables;
        Ok(match decode_value(request)? {
            CatalogRequest::Describe(request, types) => {
                let types = types.into_iter().map(|it| it.map(EncodedSchema::decode_type));
                let types = types.map(Option::transpose).collect::<Result<_>>()?;
                let request = request.decode()?;
                let Description { parameter_types, schema, ambiguity_error } =
                    self.describe_locally(request, types).await?;
                let types = parameter_types.iter().map(EncodedSchema::from_type);
                let types = types.collect::<Result<Vec<_>>>()?;
                encode_value(&(types, EncodedSchema::new(&schema)?, ambiguity_error))
            }
            CatalogRequest::Explain(request) => {
                encode_value(&self.explain_locally(request.decode()?).await?)
            }
            CatalogRequest::ListNamespaces(catalog) => {
                encode_value(&tables.list_local_namespaces(catalog.as_deref()).await?)
            }
            CatalogRequest::HasTables(namespace) => {
                encode_value(&tables.has_local_tables(&namespace).await?)
            }
            CatalogRequest::ListTables(catalog) => {
                encode_value(&tables.list_local_tables(catalog.as_deref()).await?)
            }
            CatalogRequest::LoadSchema(table) => {
                let schema = tables.load_local_schema(&table).await?;
                encode_value(&EncodedSchema::new(&schema)?)
            }
            CatalogRequest::LoadViewText(view) => {
                encode_value(&tables.load_local_view_text(&view).await?)
            }
        })
    }

    /// A catalog query runs at the client's node, which forwards its reads of the catalog one by one.
    fn is_forwardable(&self, request: &QueryRequest) -> bool {
        request.query.has_tables() && !request.query.is_catalog_query() && self.may_forward(request)
    }
}

fn report_ipc_error(error: ArrowError) -> Error {
    Error::internal(format!("cannot transfer a schema between nodes: {error}"))
}
