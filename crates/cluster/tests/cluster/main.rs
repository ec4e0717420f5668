//! Runs nodes on loopback sockets.

mod membership;
mod node;
mod transport;
