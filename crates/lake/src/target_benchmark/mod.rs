//! The target benchmark: its three workloads, and the live changes that it adds to a mixed lake.

mod changes;
mod drilldown;
mod portal;
mod tenants;

pub(crate) use changes::{commit_next_change, open_dimensions};
pub use drilldown::DrilldownSession;
pub use portal::{PageSet, PortalWorkload};
