//! Accepts connections, up to a limit.

use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::FutureExt;
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::Session;
use tokio::io::{AsyncRead, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::drain::CloseSignal;
use crate::login_throttle::{LoginFailures, LoginThrottle};
use crate::pending_logins::{PendingLogin, PendingLogins};
use crate::{Drain, Permit, Quota, Tls, Users};

const DEFAULT_MAX_CONNECTIONS: usize = 4096;

/// This many connections may be logging in, or as many as the limit has room for.
const MIN_PENDING_LOGIN_COUNT: usize = 1024;

/// How long a connection beyond the limit may take to receive its error.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// `accept` fails while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The settings of one listener.
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The limit of the listener's [`Quota`]. The process's file descriptor limit must exceed it.
    pub max_connections: usize,
    /// Who may log in. If there are none, anyone may, and the listener must be on loopback.
    /// A replacement also applies to open sessions, cursors and transfers.
    pub users: Arc<ArcSwap<Users>>,
    /// If set, clients must use TLS. A replacement applies to new connections.
    pub tls: Option<Arc<ArcSwap<Tls>>>,
    /// Ends the listener and its connections.
    pub drain: Drain,
    /// Counts the connections that were refused for the limit.
    pub refused_connection_count: Arc<AtomicU64>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            max_connections: DEFAULT_MAX_CONNECTIONS,
            users: Arc::default(),
            tls: None,
            drain: Drain::default(),
            refused_connection_count: Arc::default(),
        }
    }
}

impl ServerOptions {
    /// Creates the session of an authenticated user, with the user's grants and workload class.
    pub fn create_session(&self, user: &str, database: &str) -> Session {
        self.users.load().create_session(user, database)
    }

    /// Returns the current certificate. A connection uses one for its whole handshake.
    pub(crate) fn get_tls(&self) -> Option<Arc<Tls>> {
        self.tls.as_ref().map(|tls| tls.load_full())
    }
}

/// A connection's share of [`ServerOptions::max_connections`]. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Admission {
    quota: Arc<Quota>,
    /// `None` if the listener was full when the connection arrived.
    share: Option<Arc<Mutex<Share>>>,
    pub(crate) throttle: Arc<LoginThrottle>,
    /// Starts [`REFUSAL_TIMEOUT`].
    refusal: CancellationToken,
    refusal_count: Arc<AtomicU64>,
}

enum Share {
    /// It takes nothing from the clients that have logged in.
    Pending {
        _registration: PendingLogin,
    },
    Counted(Permit),
}

impl Admission {
    /// Fails if the listener is full, whoever the client is.
    pub(crate) fn check_capacity(&self) -> Result<()> {
        if self.share.is_some() { Ok(()) } else { Err(self.report_refusal()) }
    }

    /// Fails if the remaining connections are reserved for others than the authenticated `user`.
    pub(crate) fn check_user(&self, user: &str) -> Result<()> {
        let is_admitted = self.share.as_ref().is_some_and(|share| match &mut *share.lock() {
            Share::Counted(permit) => permit.try_assign(user),
            share => {
                self.quota.try_acquire(user, 1).map(|it| *share = Share::Counted(it)).is_some()
            }
        });
        if is_admitted { Ok(()) } else { Err(self.report_refusal()) }
    }

    fn report_refusal(&self) -> Error {
        metrics::counter!("shoal_server_connections_refused_total").increment(1);
        self.refusal_count.fetch_add(1, Ordering::Relaxed);
        self.refusal.cancel();
        let message = format!("too many connections: the limit is {}", self.quota.get_limit());
        Error::new(ErrorKind::TooManyConnections, message)
    }
}

/// Runs `serve` in a task for each connection, until this future is dropped or the drain has ended
/// them all. `serve` sends the errors of its [`Admission`] in its own protocol.
pub(crate) async fn accept_connections<F>(
    listener: TcpListener,
    options: &ServerOptions,
    serve: impl Fn(TcpStream, Admission, CloseSignal) -> F,
) -> io::Result<()>
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let address = listener.local_addr()?;
    let (quota, close) = (Quota::new(options.max_connections), options.drain.register_listener());
    let (pending_logins, failures) = <(Arc<PendingLogins>, Arc<LoginFailures>)>::default();
    let mut connections = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            // Closing the listener would reset the connections in its backlog.
            biased;
            accepted = listener.accept() => accepted,
            () = options.drain.wait_for_listener_end(&close) => break,
        };
        let (stream, client) = match accepted {
            Ok((stream, client)) => (stream, get_client_network(client.ip())),
            Err(error) => {
                tracing::warn!(%address, %error, "cannot accept a client connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let (refusal, eviction) = (CancellationToken::new(), CancellationToken::new());
        let share = quota.try_acquire_unassigned(1).map(|permit| {
            if options.users.load().is_empty() {
                return Share::Counted(permit);
            }
            let limit = quota.get_free_amount().max(MIN_PENDING_LOGIN_COUNT);
            let _registration = pending_logins.add_connection(client, limit, eviction.clone());
            Share::Pending { _registration }
        });
        match share {
            Some(_) => metrics::counter!("shoal_server_connections_total").increment(1),
            None => refusal.cancel(),
        }
        let admission = Admission {
            quota: Arc::clone(&quota),
            share: share.map(|it| Arc::new(Mutex::new(it))),
            throttle: Arc::new(LoginThrottle::new(Arc::clone(&failures), client)),
            refusal,
            refusal_count: Arc::clone(&options.refused_connection_count),
        };
        let connection = serve(stream, admission.clone(), options.drain.register_connection());
        connections.spawn(async move {
            tokio::select! {
                result = connection => if let Err(error) = result {
                    tracing::debug!(%address, %error, "client connection failed");
                },
                () = admission.refusal.cancelled().then(|()| sleep(REFUSAL_TIMEOUT)) => {}
                () = eviction.cancelled() => {}
            }
            drop(admission);
        });
    }
    drop((listener, close));
    while connections.join_next().await.is_some() {}
    Ok(())
}

/// One IPv6 host may use any address of its /64 network.
fn get_client_network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Reads `stream` until its end or [`LINGER_TIMEOUT`]. Closing a socket that has unread input resets
/// the connection, and the client then loses what it has not yet read.
pub(crate) async fn discard_input(stream: &mut (impl AsyncRead + Unpin)) {
    _ = timeout(LINGER_TIMEOUT, copy(stream, &mut sink())).await;
}
