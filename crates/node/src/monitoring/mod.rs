//! Connects the monitor and the system tables to this node.

pub(crate) mod demand;
pub(crate) mod inspector;
pub(crate) mod system_tables;
