//! Routes requests between peers by their first byte.

use std::future::ready;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use shoal_catalog::Catalog;
use shoal_cluster::{Cluster, ForeignNode, RequestHandler};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, QueryState, Result};
use shoal_executor::{Executor, ResultIndex};
use shoal_monitor::Monitor;
use shoal_pgcatalog::Peers;
use shoal_scan::ScanContext;
use shoal_server::QueryService;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::control::report_shutdown;
use crate::membership::other_versions::OtherVersions;
use crate::peers::columns;
use crate::peers::damaged_files::receive_epochs;
use crate::submission::service::NodeService;

/// How long a paused or unreachable member may delay a broadcast.
const BROADCAST_TIMEOUT: Duration = Duration::from_secs(2);

/// The part of the receiving node that answers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum RequestKind {
    Fetch,
    Monitor,
    Forward,
    /// Other versions send it too, so its index must not change.
    Backends,
    ResultIndex,
    Catalog,
    TableLookup,
    DamagedFiles,
    Sharing,
    QueryCount,
    Column,
}

pub(crate) async fn send_request(
    cluster: &Cluster,
    to: NodeId,
    kind: RequestKind,
    body: &[u8],
) -> Result<Bytes> {
    cluster.request(to, encode_request(kind, body)).await
}

fn encode_request(kind: RequestKind, body: &[u8]) -> Bytes {
    let mut request = postcard::to_stdvec(&kind).expect("a kind has a known length");
    request.extend_from_slice(body);
    request.into()
}

/// Carries cancellations, and listings of connections, to the other members.
pub(crate) struct BackendPeers {
    pub(crate) id: NodeId,
    pub(crate) cluster: Cluster,
    pub(crate) other_versions: OtherVersions,
    /// Set once the service, which owns this, exists.
    pub(crate) service: Arc<OnceLock<Weak<NodeService>>>,
}

#[async_trait]
impl Peers for BackendPeers {
    fn broadcast_request(&self, request: Bytes) -> BoxStream<'_, Bytes> {
        let members = self.cluster.list_members();
        let responses = members.iter().filter(|member| member.id != self.id).map(|member| {
            let (peer, request) = (member.id, request.clone());
            async move {
                let response = send_request(&self.cluster, peer, RequestKind::Backends, &request);
                timeout(BROADCAST_TIMEOUT, response).await.ok()?.ok()
            }
        });
        FuturesUnordered::from_iter(responses).filter_map(ready).boxed()
    }

    fn broadcast_to_other_versions(&self, request: Bytes) -> BoxStream<'_, Bytes> {
        let request = encode_request(RequestKind::Backends, &request);
        let send_request = move |node: ForeignNode| {
            let request = request.clone();
            async move {
                let response = self.cluster.request_foreign_node(&node, request);
                timeout(BROADCAST_TIMEOUT, response).await.ok()?.ok()
            }
        };
        let responses = self
            .other_versions
            .list_nodes()
            .map(move |nodes| FuturesUnordered::from_iter(nodes.into_iter().map(send_request)));
        responses.flatten_stream().filter_map(ready).boxed()
    }

    async fn cancel_query(&self, user: &str, query_id: QueryId) -> Result<bool> {
        let service = upgrade_target(self.service.wait())?;
        Ok(matches!(service.cancel(user, query_id).await?.state, QueryState::Cancelled(_)))
    }
}

/// The references are weak, because their targets own the cluster handle that owns this.
#[derive(Clone)]
pub(crate) struct RequestRouter {
    pub(crate) executor: Weak<Executor>,
    pub(crate) result_index: Weak<ResultIndex>,
    pub(crate) catalog: Weak<Catalog>,
    pub(crate) scan: Weak<ScanContext>,
    pub(crate) monitor: Weak<Monitor>,
    pub(crate) service: Weak<NodeService>,
    /// Encoding a response must not occupy the transfer threads, on which requests arrive.
    pub(crate) runtime: Handle,
    pub(crate) analyst_runtime: Handle,
}

impl RequestRouter {
    async fn route_request(self, kind: RequestKind, body: Bytes) -> Result<Bytes> {
        match kind {
            RequestKind::Fetch => upgrade_target(&self.executor)?.serve_fetch(body).await,
            RequestKind::ResultIndex => {
                upgrade_target(&self.result_index)?.serve_request(body).await
            }
            RequestKind::Monitor => upgrade_target(&self.monitor)?.serve_request(&body).await,
            RequestKind::Forward => upgrade_target(&self.service)?.serve_forwarded(&body).await,
            RequestKind::Catalog => {
                upgrade_target(&self.service)?.serve_catalog_request(&body).await
            }
            RequestKind::TableLookup => upgrade_target(&self.catalog)?.serve_lookup(&body).await,
            RequestKind::Column => {
                let executor = upgrade_target(&self.executor)?;
                columns::serve_request(&executor, upgrade_target(&self.scan)?, &body).await
            }
            RequestKind::DamagedFiles => receive_epochs(&*upgrade_target(&self.scan)?, &body),
            RequestKind::Sharing => {
                upgrade_target(&self.service)?.sharing.serve_request(&body).await
            }
            RequestKind::QueryCount => {
                upgrade_target(&self.service)?.query_counter.serve_request(&body).await
            }
            RequestKind::Backends => upgrade_target(&self.service)?.backends.serve_request(&body),
        }
    }
}

#[async_trait]
impl RequestHandler for RequestRouter {
    async fn handle_request(&self, request: Bytes) -> Result<Bytes> {
        let (kind, body) = postcard::take_from_bytes(&request).map_err(|error| {
            Error::new(ErrorKind::ProtocolViolation, format!("malformed peer request: {error}"))
        })?;
        let is_for_analyst = matches!(kind, RequestKind::Fetch)
            && upgrade_target(&self.executor)?.is_analyst_fetch(body);
        let runtime = if is_for_analyst { &self.analyst_runtime } else { &self.runtime };
        let task = runtime.spawn(self.clone().route_request(kind, request.slice_ref(body)));
        AbortOnDropHandle::new(task).await.map_err(|_| report_shutdown())?
    }
}

pub(crate) fn upgrade_target<T>(target: &Weak<T>) -> Result<Arc<T>> {
    target.upgrade().ok_or_else(report_shutdown)
}
