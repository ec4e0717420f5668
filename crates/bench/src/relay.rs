//! Links whose delay can be changed while connections are open.
//!
//! They run in user space because delaying packets in the kernel needs privileges and `netem`.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const CHUNK_BYTES: usize = 64 << 10;
/// With [`CHUNK_BYTES`], the link's window: at most 4 MiB in flight in each direction.
const MAX_CHUNKS_IN_FLIGHT: usize = 64;

/// The delay in each direction.
#[derive(Clone, Default)]
struct Delay(Arc<Mutex<Duration>>);

impl Delay {
    /// Returns a future that completes after the current delay, counted from now.
    fn start_timer(&self) -> impl Future<Output = ()> + use<> {
        let delay = *self.0.lock();
        let deadline = Instant::now() + delay;
        async move {
            if !delay.is_zero() {
                sleep_until(deadline).await;
            }
        }
    }
}

/// Forwards TCP connections, and datagrams in one direction, from a port to `target`.
pub(crate) struct Relay {
    address: SocketAddr,
    delay: Delay,
    task: AbortOnDropHandle<io::Result<((), ())>>,
}

impl Relay {
    pub(crate) async fn start(listen: SocketAddr, target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(listen).await?;
        let address = listener.local_addr()?;
        let socket = UdpSocket::bind(address).await?;
        let delay = Delay::default();
        let connections = forward_connections(listener, target, delay.clone());
        let datagrams = forward_datagrams(socket, target, delay.clone());
        let task = tokio::spawn(async { tokio::try_join!(connections, datagrams) });
        Ok(Self { address, delay, task: AbortOnDropHandle::new(task) })
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns once the port is free.
    pub(crate) async fn stop(self) {
        self.task.abort();
        let _ = self.task.await;
    }

    pub(crate) fn set_delay(&self, delay: Duration) {
        *self.delay.0.lock() = delay;
    }
}

async fn forward_connections(
    listener: TcpListener,
    target: SocketAddr,
    delay: Delay,
) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        let (client, _) = listener.accept().await?;
        while connections.try_join_next().is_some() {}
        let delay = delay.clone();
        connections.spawn(async move {
            let server = TcpStream::connect(target).await?;
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            let (client, server) = (client.into_split(), server.into_split());
            tokio::try_join!(
                copy_stream(client.0, server.1, &delay),
                copy_stream(server.0, client.1, &delay)
            )
        });
    }
}

async fn copy_stream(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    delay: &Delay,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let byte_count @ 1.. = reader.read(&mut buffer).await? {
            let chunk = (delay.start_timer(), buffer[..byte_count].to_vec());
            sender.send(chunk).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(())
    };
    let write = async {
        while let Some((timer, chunk)) = receiver.recv().await {
            timer.await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

async fn forward_datagrams(socket: UdpSocket, target: SocketAddr, delay: Delay) -> io::Result<()> {
    // Delayed datagrams must not keep the listening socket open.
    let sender = Arc::new(UdpSocket::bind((socket.local_addr()?.ip(), 0)).await?);
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let (byte_count, _) = socket.recv_from(&mut buffer).await?;
        let (sender, timer) = (sender.clone(), delay.start_timer());
        let datagram = buffer[..byte_count].to_vec();
        tokio::spawn(async move {
            timer.await;
            sender.send_to(&datagram, target).await
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn delays_an_open_connection_in_both_directions() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Relay::start("127.0.0.1:0".parse().unwrap(), server.local_addr().unwrap());
        let relay = relay.await.unwrap();
        let mut client = TcpStream::connect(relay.get_address()).await.unwrap();
        let (mut connection, _) = server.accept().await.unwrap();

        relay.set_delay(Duration::from_millis(30));
        let start = Instant::now();
        client.write_u8(7).await.unwrap();
        let request = connection.read_u8().await.unwrap();
        connection.write_u8(request + 1).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 8);
        assert!(start.elapsed() >= Duration::from_millis(60));
    }
}
