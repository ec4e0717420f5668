//! Accepts connections, up to a limit.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::Session;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::drain::CloseSignal;
use crate::{Drain, Permit, Quota, Tls, Users};

const DEFAULT_MAX_CONNECTIONS: usize = 4096;

/// How long a connection beyond the limit may take to receive its error.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// `accept` fails while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The settings of one listener.
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The limit of the listener's [`Quota`]. The process's file descriptor limit must exceed it.
    pub max_connections: usize,
    /// Who may log in. If there are none, anyone may, and the listener must be on loopback.
    pub users: Users,
    /// If set, clients must use TLS.
    pub tls: Option<Tls>,
    /// Ends the listener and its connections.
    pub drain: Drain,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            max_connections: DEFAULT_MAX_CONNECTIONS,
            users: Users::default(),
            tls: None,
            drain: Drain::default(),
        }
    }
}

impl ServerOptions {
    /// Creates the session of an authenticated user, with the user's grants and workload class.
    pub fn create_session(&self, user: &str, database: &str) -> Session {
        let mut session = Session::new(user, database).with_grants(self.users.get_grants(user));
        if let Some(class) = self.users.get_workload_class(user) {
            session
                .set_default("shoal.workload_class", class.get_name())
                .expect("every workload class is a valid value of the setting");
        }
        session
    }
}

/// Runs `serve` in a task for each connection, until this future is dropped. Beyond the limit,
/// `serve` receives the error to send in its own protocol.
pub(crate) async fn accept_connections<F>(
    listener: TcpListener,
    options: &ServerOptions,
    serve: impl Fn(TcpStream, Result<()>) -> F,
) -> io::Result<()>
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let address = listener.local_addr()?;
    let limit = options.max_connections;
    let slots = Arc::new(Semaphore::new(limit));
    let mut connections = JoinSet::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%address, %error, "cannot accept a client connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        if let Ok(slot) = slots.clone().try_acquire_owned() {
            metrics::counter!("shoal_server_connections_total").increment(1);
            let connection = serve(stream, Ok(()));
            connections.spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%address, %error, "client connection failed");
                }
                drop(slot);
            });
        } else {
            metrics::counter!("shoal_server_connections_refused_total").increment(1);
            let message = format!("too many connections: the limit is {limit}");
            let refusal = serve(stream, Err(Error::new(ErrorKind::TooManyConnections, message)));
            connections.spawn(async move { drop(timeout(REFUSAL_TIMEOUT, refusal).await) });
        }
    }
}
