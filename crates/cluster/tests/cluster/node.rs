//! A node on its own thread, so that it can be paused and killed like a process.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use shoal_cluster::{Cluster, ClusterEvent, ClusterOptions, Member, RequestHandler};
use shoal_core::{Error, ErrorKind, NodeId, Result};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Node {
    pub(crate) cluster: Cluster,
    pub(crate) member: Member,
    /// The number of `hang` requests whose handler is running.
    pub(crate) hanging_count: watch::Sender<usize>,
    events: mpsc::Receiver<ClusterEvent>,
    runtime: Handle,
    stop: oneshot::Sender<()>,
    thread: std::thread::JoinHandle<()>,
}

pub(crate) fn create_options(id: u64) -> ClusterOptions {
    ClusterOptions {
        id: NodeId(id),
        listen: SocketAddr::from(([127, 0, 0, 1], 0)),
        advertise_host: None,
        thread_count: 2,
        metadata: [("pg".to_owned(), "127.0.0.1:5432".to_owned())].into(),
        cluster_id: 7,
        secret: None,
        transfer_runtime: None,
    }
}

pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

impl Node {
    pub(crate) async fn start(id: u64) -> Self {
        Self::start_with_options(create_options(id)).await
    }

    pub(crate) async fn start_with_options(options: ClusterOptions) -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel::<()>();
        let thread = std::thread::spawn(move || runtime.block_on(stopped).unwrap_or_default());
        let (cluster, events) = handle.spawn(Cluster::bind(options)).await.unwrap().unwrap();
        let hanging_count = watch::Sender::new(0);
        cluster.set_request_handler(Arc::new(Handler(hanging_count.clone())));
        let member = cluster.get_local_member();
        Self { cluster, member, hanging_count, events, runtime: handle, stop, thread }
    }

    /// Closes every socket without notifying peers.
    pub(crate) fn kill(self) {
        drop(self.stop);
        self.thread.join().unwrap();
    }

    /// Blocks the node's thread until the returned value is dropped.
    pub(crate) async fn pause(&self) -> impl Drop + use<> {
        let (resume, resumed) = mpsc::channel::<()>(1);
        let (paused, has_paused) = oneshot::channel();
        self.runtime.spawn(async move {
            paused.send(()).unwrap();
            while !resume.is_closed() {
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        has_paused.await.unwrap();
        Box::new(resumed)
    }

    pub(crate) async fn wait_for_event<T>(
        &mut self,
        select: impl Fn(ClusterEvent) -> Option<T>,
    ) -> T {
        run_with_timeout(async {
            loop {
                if let Some(selected) = select(self.events.recv().await.unwrap()) {
                    return selected;
                }
            }
        })
        .await
    }

    pub(crate) async fn wait_for_members(&mut self, expected: &[Member]) {
        let expected = ClusterEvent::MembersChanged(expected.to_vec());
        self.wait_for_event(|event| (event == expected).then_some(())).await;
    }

    pub(crate) async fn wait_for_unreachable(&mut self, peer: NodeId) {
        let expected = ClusterEvent::PeerUnreachable(peer);
        self.wait_for_event(|event| (event == expected).then_some(())).await;
    }

    pub(crate) async fn wait_for_silent(&mut self, peer: NodeId) {
        let expected = ClusterEvent::PeerSilent(peer);
        self.wait_for_event(|event| (event == expected).then_some(())).await;
    }

    pub(crate) async fn receive_message(&mut self) -> (NodeId, Bytes) {
        self.wait_for_event(|event| match event {
            ClusterEvent::Message { from, payload } => Some((from, payload)),
            _ => None,
        })
        .await
    }
}

/// Starts nodes 1 to `count` and waits until each knows all the others.
pub(crate) async fn start_cluster(count: u64) -> (Vec<Node>, Vec<Member>) {
    let mut nodes = Vec::new();
    let mut members = Vec::new();
    for id in 1..=count {
        let node = Node::start(id).await;
        members.push(node.member.clone());
        node.cluster.announce(members.clone());
        nodes.push(node);
    }
    for node in &mut nodes {
        node.wait_for_members(&members).await;
    }
    (nodes, members)
}

/// Echoes any request that is not one of its commands.
struct Handler(watch::Sender<usize>);

struct DecrementOnDrop<'a>(&'a watch::Sender<usize>);

impl Drop for DecrementOnDrop<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

#[async_trait]
impl RequestHandler for Handler {
    async fn handle_request(&self, request: Bytes) -> Result<Bytes> {
        match &request[..] {
            b"fail" => return Err(Error::new(ErrorKind::MissingFile, "no such output")),
            b"panic" => panic!("requested by the test"),
            b"slow" => tokio::time::sleep(Duration::from_secs(6)).await,
            b"hang" => {
                self.0.send_modify(|count| *count += 1);
                let _guard = DecrementOnDrop(&self.0);
                std::future::pending::<()>().await;
            }
            _ => {}
        }
        Ok(request)
    }
}
