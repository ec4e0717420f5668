//! Opens sockets.

use std::io;
use std::net::SocketAddr;

use shoal_core::{Error, ErrorKind, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket, lookup_host};

/// Every other node may connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;

/// How many TCP ports to try before concluding that none is also free for UDP.
const MAX_BIND_ATTEMPTS: usize = 64;

/// Binds TCP and UDP to one port, and returns the bound address with the sockets.
pub(crate) async fn bind_pair(
    address: SocketAddr,
) -> io::Result<(TcpListener, UdpSocket, SocketAddr)> {
    let mut remaining_attempts = if address.port() == 0 { MAX_BIND_ATTEMPTS } else { 1 };
    loop {
        remaining_attempts -= 1;
        match try_bind_pair(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && remaining_attempts > 0 => {}
            result => return result,
        }
    }
}

async fn try_bind_pair(address: SocketAddr) -> io::Result<(TcpListener, UdpSocket, SocketAddr)> {
    let socket = create_tcp_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let bound = socket.local_addr()?;
    let udp_socket = UdpSocket::bind(bound).await?;
    Ok((socket.listen(LISTEN_BACKLOG)?, udp_socket, bound))
}

pub(crate) async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    create_tcp_socket(address)?.connect(address).await
}

/// Accepted sockets inherit these options. Keepalive frees idle connections to lost machines.
fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    Ok(socket)
}

/// Returns the address that peers use. It has the family of `bound`, or UDP could not reach it.
pub(crate) async fn resolve_advertised_address(
    bound: SocketAddr,
    host: Option<&str>,
) -> Result<SocketAddr> {
    let create_error = |message| Error::new(ErrorKind::InvalidParameter, message);
    let Some(host) = host else {
        if bound.ip().is_unspecified() {
            return Err(create_error(format!("listening on {bound} requires a host to advertise")));
        }
        return Ok(bound);
    };
    // A port of its own is for a node behind a port mapping. An IPv6 address has several colons.
    let mapping = host.split_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (name, port) = mapping.unwrap_or((host, bound.port()));
    // Debian's hosts file maps a machine's own name to 127.0.1.1, which no other machine reaches.
    let is_loopback_allowed =
        bound.ip().is_loopback() || name == "localhost" || name.parse::<std::net::IpAddr>().is_ok();
    lookup_host((name, port))
        .await
        .map_err(|error| create_error(format!("cannot resolve advertised host {host:?}: {error}")))?
        .filter(|address| is_loopback_allowed || !address.ip().is_loopback())
        .find(|address| address.is_ipv4() == bound.is_ipv4())
        .ok_or_else(|| {
            create_error(format!(
                "advertised host {host:?} has no non-loopback address of the family of {bound}"
            ))
        })
}
