//! Selects the containers (manifests or data files) that may hold a row that matches a filter.
//!
//! Every value maps to an order-preserving integer [`Key`]. A container is then a key range per
//! column, a filter is a set of key ranges per column, and one overlap test serves all types.

mod bounds;
mod compiler;
mod implied_ranges;
mod key;
mod operand;
mod partition_filter;
mod predicate;
mod scan_filters;
mod struct_fields;
mod thresholds;

pub(crate) use bounds::{Bounds, BoundsIndex, BoundsIndexBuilder, Dimension};
pub(crate) use compiler::compile_filters;
pub use key::compute_bucket;
pub(crate) use key::{
    Key, KeyRange, MICROS_PER_DAY, decode_bound, encode_constant, has_same_keys, is_byte_type,
};
pub(crate) use partition_filter::PartitionFilter;
pub(crate) use predicate::Predicate;
pub(crate) use scan_filters::{ScanFilters, create_row_predicate};
use thresholds::ThresholdFinder;
