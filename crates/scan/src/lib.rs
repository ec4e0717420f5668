//! Reads ranges of Parquet files into a table's schema.
//!
//! A [`TableScanExec`] works in two phases, so that waiting for the object store holds no compute
//! thread:
//!
//! 1. **Load** (`loader`): read the footers (`footer`), match each file's fields to the table's
//!    (`projection`), drop the row groups that another split owns or that statistics exclude
//!    (`pruning`) or that indexes do (`skipping`), and read the chunks of the columns that are not cached (`chunks`), all through
//!    the node's `cache` and `disk_cache`. Decode the splits' delete files (`deletes`).
//! 2. **Compute** (`decoder`): decode one [`Segment`] of a row group at a time to compact vectors,
//!    and cache them. Common columns go there straight from their pages (`direct`), and the others
//!    through Arrow arrays in the table's types (`conversion`).
//!
//! Where value indexes find the few rows that a filter allows (`value_lookup`), the rows of many row
//! groups become one segment (`gather`). On disk, they are read from copies in the index's order
//! (`clustered`).
//!
//! Concurrent scans of the same files share the work of both phases (`sharing`), and nodes ask each
//! other for decoded columns (`peer_reads`).
//!
//! A consumer takes either the segments, on which it evaluates a [`SegmentFilter`] and
//! [`SegmentExpression`]s, or record batches of the rows that pass the scan's cheap conditions.
//!
//! Most splits are small, so whatever depends only on the predicate or on a file's schema is
//! computed once per scan, not once per split.

mod admission;
mod cache;
mod chunks;
mod clustered;
mod constant;
mod context;
mod conversion;
mod damaged_files;
mod decoder;
mod deletes;
mod derived;
mod detached;
mod direct;
mod disk_cache;
mod durations;
mod error;
mod exec;
mod expression;
mod file_schema;
mod filter;
mod fixed_comparisons;
mod footer;
mod footer_repair;
mod fragment_cache;
mod gather;
mod int96;
mod integer_expression;
mod intervals;
mod joined_rows;
mod joint_domain;
mod julian;
mod key_history;
mod legacy_lists;
mod legacy_zones;
mod loader;
mod manifest_checks;
mod memory;
mod new_files;
mod page_stream;
mod pages;
mod peer_reads;
mod prefetch;
mod projection;
mod pruning;
mod ranges;
mod read_counts;
mod row_group;
mod row_mask;
mod segment;
mod sharing;
mod skipping;
mod sort_bound;
mod spec;
mod split;
mod split_filters;
mod step_function;
mod stream;
mod struct_fields;
mod tasks;
mod value_lookup;
mod wide_deltas;
mod zstd_pages;

pub use constant::Constant;
pub use context::{FileSummary, ScanContext};
pub use conversion::convert_primitive;
pub use damaged_files::{DamagedFiles, FileEpochs, FileLocations};
pub use deletes::{
    DeleteFile, DeleteGroup, Deletes, contains_uuid, find_uuid, get_url_suffix, is_same_data_file,
};
pub use disk_cache::DiskCache;
pub use durations::DurationField;
pub use exec::{TableScanExec, has_variable_width};
pub use expression::{RowExpression, SegmentExpression};
pub use filter::SegmentFilter;
pub use fragment_cache::{
    CachedResult, IndexLookup, KeySet, PartialResult, ResultScope, ResultSlot, ReuseMode,
    ReuseOptions, ReusePlan, RowSet, RowSetReader, ScanScope, ScopedResult, UnitResult,
    find_moved_rows, find_rows_in_range, separate_row_sets,
};
pub use int96::has_undeclared_zone;
pub use peer_reads::{ColumnPeers, PeerRequest, PeerRole};
pub use prefetch::PrefetchedFile;
pub use ranges::{ColumnRange, declare_ranges, remove_pruning_columns, remove_split_details};
pub use read_counts::ReadCounter;
pub use row_mask::RowMask;
pub use segment::{RowOrigin, Segment};
pub use sharing::{SMALL_FILE_BYTES, WeakMap};
pub use shoal_functions::characters::PADDED_KEY;
pub use sort_bound::SortBound;
pub use spec::{
    MappedField, POSITION_FIELD_ID, RowVisibility, ScanSpec, contains_field_id, get_field_id,
};
pub use split::Split;
pub use struct_fields::narrow_struct_columns;
pub use tasks::TaskSplits;
