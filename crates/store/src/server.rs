//! The listener and the threads that serve it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;

use crate::backend::Backend;
use crate::catalog::RestCatalog;
use crate::service::Service;
use crate::simulation::{Counters, Profile, Simulator};
use crate::upstream::Upstream;

const MAX_DEFAULT_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// A cluster that starts a scan opens thousands of connections at once.
const LISTEN_BACKLOG: u32 = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The configuration of a [`StoreServer`].
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Each subdirectory is a bucket. The directory is created if it is missing.
    pub root: PathBuf,
    /// Port 0 picks a free port.
    pub listen: SocketAddr,
    /// The initial latencies and fault rates.
    pub profile: Profile,
    /// The same requests in the same order get the same latencies and faults.
    pub seed: u64,
    /// The number of threads that serve requests.
    pub thread_count: NonZeroUsize,
    /// Whether a read of `NAME~NUMBER.EXT` returns the object `NAME.EXT`, so that a table can have
    /// more data files than the disk could hold.
    pub has_aliases: bool,
    /// The `HOST:PORT` of another stand-in. If set, this one is a read replica: it serves reads of
    /// the objects in `root`, which must be immutable, and forwards every other request.
    pub upstream: Option<String>,
    /// A replica keeps the upstream objects whose keys end in one of these. They must never change.
    pub immutable_suffixes: Vec<String>,
}

impl StoreOptions {
    /// Returns the options for a server on a free loopback port, with seed 0.
    pub fn new(root: impl Into<PathBuf>, profile: Profile) -> Self {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            root: root.into(),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            profile,
            seed: 0,
            thread_count: core_count.min(MAX_DEFAULT_THREAD_COUNT),
            has_aliases: false,
            upstream: None,
            immutable_suffixes: Vec::new(),
        }
    }
}

/// A running stand-in. Dropping it closes all connections and discards pending writes.
///
/// It has its own runtime, so it may be started from synchronous or asynchronous code, and the
/// host program's load does not add to its latency.
pub struct StoreServer {
    address: SocketAddr,
    simulator: Arc<Simulator>,
    runtime: Option<Runtime>,
}

impl StoreServer {
    /// Starts serving, and raises the process's file descriptor limit.
    pub fn start(options: StoreOptions) -> io::Result<Self> {
        raise_file_descriptor_limit();
        let catalog = RestCatalog::new(options.root.clone());
        let backend = Backend::open(options.root, options.has_aliases, options.thread_count.get())?;
        let upstream = options.upstream.map(|it| Upstream::new(&it, options.immutable_suffixes));
        let simulator = Arc::new(Simulator::new(options.seed));
        simulator.set_profile(options.profile)?;
        let service =
            Arc::new(Service::new(backend, catalog, simulator.clone(), upstream.transpose()?));

        let socket =
            if options.listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(options.listen)?;
        let address = socket.local_addr()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(options.thread_count.get())
            .thread_name("shoal-store")
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let server = Self { address, simulator, runtime: Some(runtime) };
        let _context = handle.enter();
        handle.spawn(accept_connections(socket.listen(LISTEN_BACKLOG)?, service));
        Ok(server)
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the value for `AWS_ENDPOINT_URL`.
    pub fn get_endpoint_url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Applies `profile` to the requests that arrive from now on. Fails if a field is out of range.
    pub fn set_profile(&self, profile: Profile) -> io::Result<()> {
        self.simulator.set_profile(profile)
    }

    /// Returns the totals since the server started.
    pub fn get_counters(&self) -> Counters {
        self.simulator.get_counters()
    }
}

impl Drop for StoreServer {
    fn drop(&mut self) {
        // Tokio refuses to drop a runtime on a thread that is running another one.
        let runtime = self.runtime.take();
        std::thread::scope(|scope| {
            scope.spawn(|| drop(runtime));
        });
    }
}

async fn accept_connections(listener: TcpListener, service: Arc<Service>) {
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let service = service.clone();
        tokio::spawn(async move {
            // Both errors mean only that this connection is gone, which faults cause on purpose.
            let _ = stream.set_nodelay(true);
            service.simulate_handshake().await;
            let handler = service_fn(|request| service.handle_request(request));
            let _ = http1::Builder::new().serve_connection(TokioIo::new(stream), handler).await;
        });
    }
}

fn raise_file_descriptor_limit() {
    let resource = Resource::RLIMIT_NOFILE;
    if let Err(error) = getrlimit(resource).and_then(|(_, hard)| setrlimit(resource, hard, hard)) {
        tracing::warn!(%error, "cannot raise the file descriptor limit");
    }
}
