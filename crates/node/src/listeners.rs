//! Binds the ports of a node, beyond loopback only with authentication and encryption.

use std::net::SocketAddr;

use shoal_core::{Error, ErrorKind, Result};
use tokio::net::{TcpListener, TcpSocket};

use crate::options::NodeOptions;

/// Dashboards that open a connection for each query connect in bursts.
const LISTEN_BACKLOG: u32 = 4096;

pub(crate) fn bind_listener(
    flag: &str,
    address: SocketAddr,
    options: &NodeOptions,
) -> Result<(TcpListener, SocketAddr)> {
    if options.server.users.load().is_empty() {
        require_loopback(flag, address, "users")?;
    }
    check_encryption(
        flag,
        address,
        options.server.tls.is_some() || options.is_tls_terminated_by_proxy,
    )?;
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Connections inherit it, so that those of vanished clients end.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        let bound = socket.local_addr()?;
        Ok((socket.listen(LISTEN_BACKLOG)?, bound))
    };
    bind().map_err(|error: std::io::Error| {
        Error::new(
            ErrorKind::InvalidParameter,
            format!("cannot listen on {flag} {address}: {error}"),
        )
    })
}

/// Fails if the client port `address` requires TLS, and neither the node nor a proxy provides it.
pub fn check_encryption(flag: &str, address: SocketAddr, has_tls: bool) -> Result<()> {
    if has_tls {
        return Ok(());
    }
    require_loopback(flag, address, "[tls] or tls_terminated_by_proxy = true")
}

/// Fails if `peer_listen` requires a peer secret and the configuration has none.
pub fn check_peer_secret(peer_listen: SocketAddr, has_peer_secret: bool) -> Result<()> {
    if has_peer_secret {
        return Ok(());
    }
    require_loopback("--peer-listen", peer_listen, "peer_secret")
}

/// `config_key` is the setting that would protect the port.
fn require_loopback(flag: &str, address: SocketAddr, config_key: &str) -> Result<()> {
    if address.ip().is_loopback() {
        return Ok(());
    }
    let message = format!(
        "{flag} {address} is not a loopback address, which requires {config_key} in --config"
    );
    Err(Error::new(ErrorKind::InvalidParameter, message))
}
