//! The mixed benchmark: the layout of its lake, its live changes and its queries.

mod changes;
mod layout;
mod parameters;
mod templates;
mod workload;

pub(crate) use changes::{commit_next_change, compact_table};
pub(crate) use layout::plan_files;
pub use templates::TemplateSet;
pub use workload::{MixedWorkload, REFRESH_INTERVAL, TemplateCase};
