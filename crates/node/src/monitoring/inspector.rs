//! Gives the monitor its view of this node.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::physical_plan::displayable;
use shoal_cluster::Cluster;
use shoal_core::{NodeId, QueryId, QueryUsage, Result};
use shoal_executor::Executor;
use shoal_monitor::{DrivenQuery, MonitoredNode, NodeCondition, NodeStatus};
use shoal_planner::Fragment;
use shoal_scheduler::Scheduler;
use shoal_sql::{create_session_config, create_task_context};

use crate::control::ControlHandle;
use crate::membership::labels::ZONE_LABEL;
use crate::peers::requests::{RequestKind, send_request};
use crate::process::ProcessUsage;
use crate::{ENGINE_VERSION, NodeOptions};

pub(crate) struct NodeInspector {
    cluster: Cluster,
    control: ControlHandle,
    executor: Arc<Executor>,
    http_address: SocketAddr,
    started_at_micros: u64,
    thread_count: u32,
    memory_limit_bytes: u64,
}

impl NodeInspector {
    pub(crate) fn new(
        cluster: Cluster,
        control: ControlHandle,
        executor: Arc<Executor>,
        mut http_address: SocketAddr,
        options: &NodeOptions,
    ) -> Self {
        if http_address.ip().is_unspecified() {
            http_address.set_ip(cluster.get_local_member().address.ip());
        }
        Self {
            cluster,
            control,
            executor,
            http_address,
            started_at_micros: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros()
                as u64,
            thread_count: options.thread_count as u32,
            memory_limit_bytes: options.memory_limit_bytes,
        }
    }
}

#[async_trait]
impl MonitoredNode for NodeInspector {
    fn list_members(&self) -> Vec<(NodeId, SocketAddr)> {
        self.cluster.list_members().iter().map(|member| (member.id, member.address)).collect()
    }

    fn list_zones(&self) -> HashMap<NodeId, String> {
        let members = self.cluster.list_members();
        members
            .iter()
            .filter_map(|it| Some((it.id, it.metadata.get(ZONE_LABEL)?.clone())))
            .collect()
    }

    fn get_peer_address(&self) -> SocketAddr {
        self.cluster.get_local_member().address
    }

    async fn send_request(&self, to: NodeId, request: Bytes) -> Result<Bytes> {
        send_request(&self.cluster, to, RequestKind::Monitor, &request).await
    }

    async fn inspect_node(&self) -> Result<(NodeStatus, Vec<DrivenQuery>)> {
        let inspect = |scheduler: &Scheduler| {
            (get_condition(scheduler), scheduler.list_driven_queries(Instant::now()))
        };
        let (condition, queries) = self.control.inspect_scheduler(inspect).await?;
        let usage = ProcessUsage::measure();
        let status = NodeStatus {
            condition,
            version: ENGINE_VERSION.clone(),
            http_address: self.http_address,
            started_at_micros: self.started_at_micros,
            thread_count: self.thread_count,
            running_query_count: queries.len() as u32,
            cpu_seconds: usage.cpu_time.as_secs_f64(),
            memory_bytes: usage.resident_bytes,
            memory_limit_bytes: self.memory_limit_bytes,
        };
        Ok((status, queries))
    }

    fn list_usage(&self) -> Vec<(QueryId, QueryUsage)> {
        let accounts = self.executor.list_accounts().into_iter();
        accounts.map(|(query_id, account)| (query_id, account.get_usage())).collect()
    }

    fn format_fragment(&self, fragment: &[u8]) -> String {
        let context = create_task_context(create_session_config(), Default::default());
        match Fragment::decode(fragment, &context) {
            Ok(fragment) => displayable(fragment.plan.as_ref()).indent(false).to_string(),
            Err(error) => format!("cannot decode the fragment: {error}"),
        }
    }
}

pub(super) fn get_condition(scheduler: &Scheduler) -> NodeCondition {
    if scheduler.is_available() {
        NodeCondition::Active
    } else if scheduler.is_draining() {
        NodeCondition::Draining
    } else if scheduler.is_slow() {
        NodeCondition::Slow
    } else {
        NodeCondition::Isolated
    }
}
