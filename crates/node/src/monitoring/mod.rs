//! Connects the monitor and the system tables to this node.

pub(crate) mod inspector;
mod padded_table;
pub(crate) mod sampling;
pub(crate) mod system_tables;
pub(crate) mod unpruned_scans;
