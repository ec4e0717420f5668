//! Runs nodes on loopback sockets.

mod authentication;
mod membership;
mod node;
mod transport;
