//! An application's connection pool behind a TCP load balancer with the rules of
//! `deploy/haproxy.cfg`. Connections go directly to the node that the balancer selects.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use itertools::Itertools;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::connection::{Connection, ConnectionPool};
use crate::nodes::{HttpClient, NodeDirectory, NodeInfo};

/// Also the timeout of a probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive probes without and with a reply after which a node is down, and up again.
const FALL_COUNT: u32 = 3;
const RISE_COUNT: u32 = 2;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONNECT_ATTEMPTS: usize = 4;
/// Each connection gets a random lifetime of a half to the whole of this.
const MAX_CONNECTION_LIFETIME: Duration = Duration::from_mins(5);

#[derive(Default)]
struct Health {
    is_down: bool,
    is_unready: bool,
    /// The consecutive probes that contradict `is_down`.
    contrary_probe_count: u32,
    /// Cancelled when the node is marked as down.
    shutdown: CancellationToken,
}

impl Health {
    /// `is_ready` is `None` for a probe without a reply.
    fn record_probe(&mut self, is_ready: Option<bool>) {
        self.is_unready = is_ready.map_or(self.is_unready, |is_ready| !is_ready);
        let is_contrary = is_ready.is_some() == self.is_down;
        self.contrary_probe_count = if is_contrary { self.contrary_probe_count + 1 } else { 0 };
        if self.contrary_probe_count == if self.is_down { RISE_COUNT } else { FALL_COUNT } {
            (self.is_down, self.contrary_probe_count) = (!self.is_down, 0);
            std::mem::take(&mut self.shutdown).cancel();
        }
    }
}

/// Each session holds one reference, so the reference count orders backends by their sessions.
struct Backend {
    node: NodeInfo,
    health: Arc<Mutex<Health>>,
    _prober: AbortOnDropHandle<()>,
}

impl Backend {
    fn start(node: NodeInfo, http: HttpClient) -> Self {
        let health = Arc::<Mutex<Health>>::default();
        let (address, probed_health) = (node.http.clone(), health.clone());
        let prober = tokio::spawn(async move {
            loop {
                sleep(PROBE_INTERVAL).await;
                let request = http.create_request(Method::GET, &address, "/health/ready");
                let response = request.timeout(PROBE_INTERVAL).send().await.ok();
                probed_health.lock().record_probe(response.map(|it| it.status().is_success()));
            }
        });
        Self { node, health, _prober: AbortOnDropHandle::new(prober) }
    }
}

/// A connection through the load balancer.
pub(super) struct Session {
    pub(super) connection: Connection,
    /// Cancelled when the load balancer closes the connection.
    pub(super) shutdown: CancellationToken,
    backend: Arc<Backend>,
    expiry: Instant,
}

impl Session {
    pub(super) fn get_node_id(&self) -> &str {
        &self.backend.node.id
    }

    fn is_usable(&self) -> bool {
        !self.connection.is_closed()
            && !self.shutdown.is_cancelled()
            && Instant::now() < self.expiry
    }
}

pub(super) struct LoadBalancer {
    directory: NodeDirectory,
    http: HttpClient,
    backends: Mutex<Vec<Arc<Backend>>>,
    /// By user, with the least recently used first.
    idle_sessions: Mutex<HashMap<String, VecDeque<Session>>>,
}

impl LoadBalancer {
    pub(super) fn new(directory: NodeDirectory, http: HttpClient) -> Self {
        Self { directory, http, backends: Mutex::default(), idle_sessions: Mutex::default() }
    }

    /// Lists the nodes that get new connections.
    pub(super) fn list_eligible_nodes(&self) -> Vec<NodeInfo> {
        self.list_eligible_backends().iter().map(|backend| backend.node.clone()).collect()
    }

    /// Returns an idle session, or connects to the node with the fewest. Appends the ID of each node
    /// that it tries to `node_ids`.
    pub(super) async fn acquire_session(
        &self,
        user: &str,
        connector: &ConnectionPool,
        node_ids: &mut Vec<String>,
    ) -> Result<Session> {
        let pop_session = || self.idle_sessions.lock().get_mut(user)?.pop_front();
        if let Some(session) = std::iter::from_fn(pop_session).find(Session::is_usable) {
            node_ids.push(session.get_node_id().to_owned());
            return Ok(session);
        }
        let mut error = anyhow!("no connection was attempted");
        for _ in 0..MAX_CONNECT_ATTEMPTS {
            let backend = (self.list_eligible_backends().into_iter())
                .min_by_key(|it| (node_ids.contains(&it.node.id), Arc::strong_count(it)))
                .context("all nodes are down")?;
            node_ids.push(backend.node.id.clone());
            let shutdown = backend.health.lock().shutdown.clone();
            let stream = match timeout(CONNECT_TIMEOUT, TcpStream::connect(&backend.node.pg)).await
            {
                Ok(outcome) => outcome.map_err(anyhow::Error::from),
                Err(elapsed) => Err(elapsed.into()),
            };
            match stream {
                Ok(stream) => {
                    let login = shutdown.run_until_cancelled(connector.log_in(stream, user));
                    let connection = login.await.context("the node was marked as down")??;
                    let lifetime = MAX_CONNECTION_LIFETIME.mul_f64(rand::random_range(0.5..1.0));
                    let expiry = Instant::now() + lifetime;
                    return Ok(Session { connection, shutdown, backend, expiry });
                }
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }

    pub(super) fn release_session(&self, user: &str, session: Session) {
        self.idle_sessions.lock().entry(user.to_owned()).or_default().push_back(session);
    }

    /// Follows the directory, and returns the ready backends or, without any, those that reply.
    fn list_eligible_backends(&self) -> Vec<Arc<Backend>> {
        let mut backends = self.backends.lock();
        let find_or_start = |node: &NodeInfo| match backends.iter().find(|it| it.node.id == node.id)
        {
            Some(backend) => backend.clone(),
            None => Arc::new(Backend::start(node.clone(), self.http.clone())),
        };
        *backends = self.directory.read().iter().map(find_or_start).collect();
        let live_backends = backends.iter().filter(|backend| !backend.health.lock().is_down);
        live_backends.cloned().min_set_by_key(|backend| backend.health.lock().is_unready)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_three_consecutive_probes_without_a_reply_close_the_sessions() {
        let mut health = Health::default();
        let shutdown = health.shutdown.clone();
        [None, None, Some(false), None, None].into_iter().for_each(|it| health.record_probe(it));
        assert!(health.is_unready && !health.is_down && !shutdown.is_cancelled());
        health.record_probe(None);
        assert!(health.is_down && shutdown.is_cancelled());
        health.record_probe(Some(true));
        assert!(health.is_down);
        health.record_probe(Some(true));
        assert!(!health.is_down && !health.is_unready && !health.shutdown.is_cancelled());
    }
}
