//! Decides whether this node should get clients.

pub(crate) mod store_access;
