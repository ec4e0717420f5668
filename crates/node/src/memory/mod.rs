//! Keeps the process within the node's memory limit.

pub(crate) mod allocator;
pub(crate) mod cache_turnover;
pub(crate) mod crash_markers;
pub(crate) mod fluctuation;
pub(crate) mod guard;
pub(crate) mod plans;
