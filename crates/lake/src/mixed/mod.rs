//! The mixed benchmark: the layout of its lake, its live changes and its queries.

mod changes;
mod layout;
mod parameters;
mod templates;
mod workload;

pub(crate) use changes::{
    commit_next_change, compact_table, count_appended_rows, get_next_change_number,
};
pub(crate) use layout::plan_files;
pub(crate) use parameters::{Parameter, TimeRange};
pub use templates::TemplateSet;
pub(crate) use templates::{RangeLength, Template};
pub use workload::{MixedWorkload, REFRESH_INTERVAL, TemplateCase};
pub(crate) use workload::{create_range, sample_length};
