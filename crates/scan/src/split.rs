//! The unit of scan work.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{ColumnRange, Constant, Deletes, RowMask, contains_uuid};

/// A byte range of one immutable Parquet file.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct Split {
    /// The file's URL.
    pub url: Arc<str>,
    /// The file's size according to the table's metadata. A wrong value loses no rows.
    pub file_size: u64,
    /// Distinguishes the files that have had this URL, so that caches do not confuse them. For an
    /// Iceberg file it is a hash of the table's UUID and of the commit that added the file.
    #[serde(with = "postcard::fixint::le")]
    pub generation: u64,
    /// The split reads the row groups whose first byte is in this range.
    ///
    /// Ranges that cover `0..file_size` without overlap read each row group exactly once, wherever
    /// their boundaries are.
    pub range: Range<u64>,
    /// If set, the split has only those rows of its row groups that are in this range. Only a worker
    /// sets it.
    #[serde(skip)]
    pub restriction: Option<Arc<ColumnRange>>,
    /// If set, the split has only these rows, and no deletes. Only a worker sets it.
    #[serde(skip)]
    pub row_mask: Option<Arc<RowMask>>,
    /// Whether no current snapshot is known to have the file. It is then read only from the caches,
    /// unless its name has a UUID and it has never proved corrupt, since its URL may have other content
    /// by now. Only a worker sets it.
    #[serde(skip)]
    pub is_retired: bool,
    /// The table whose vended credentials and reserve permits the reads use. The reading node sets it.
    #[serde(skip)]
    pub table_name: Option<Arc<str>>,
    /// [`crate::ScanSpec::table_identity`], which the reading node sets too.
    #[serde(skip)]
    pub table_identity: Option<Arc<str>>,
    /// The estimated number of rows. It affects scheduling only.
    pub row_count: u64,
    /// The whole file's row count, if the table's metadata has one that can be trusted.
    pub file_row_count: Option<u64>,
    /// The number and the total bytes of the file's Parquet columns, if the table's metadata has them.
    pub column_sizes: Option<(u32, u64)>,
    /// The least and greatest value of some integer, date and time columns according to the table's
    /// metadata, by field ID. They are compared with the footer's.
    pub column_bounds: Box<[(i32, i64, i64)]>,
    /// The values of the file's identity partition fields, by source field ID.
    pub constants: Vec<(i32, Constant)>,
    /// The version of a file that may be overwritten. Reading another version is an error.
    pub e_tag: Option<Arc<str>>,
    /// The small files of a partition that have the same ID are read by one task.
    pub group_id: Option<NonZeroU64>,
    /// The deletes that apply to the file.
    pub deletes: Vec<Deletes>,
}

impl Split {
    /// Creates a split that reads a whole file and has no constants or deletes.
    pub fn new(url: impl Into<Arc<str>>, file_size: u64, row_count: u64) -> Self {
        Self {
            url: url.into(),
            file_size,
            generation: 0,
            range: 0..file_size,
            row_count,
            file_row_count: None,
            column_sizes: None,
            column_bounds: Box::default(),
            constants: Vec::new(),
            e_tag: None,
            restriction: None,
            row_mask: None,
            is_retired: false,
            table_name: None,
            table_identity: None,
            group_id: None,
            deletes: Vec::new(),
        }
    }

    /// Returns a hash of the file and the range that is equal in all queries and on all nodes.
    pub fn get_locality_key(&self) -> u64 {
        xxh3_64_with_seed(self.url.as_bytes(), self.range.start)
    }

    /// Returns whether the file's name has 128 bits in hexadecimal, so that no other file ever has it.
    pub(crate) fn has_unique_name(&self) -> bool {
        let name = self.url.rsplit('/').next().unwrap_or_default();
        contains_uuid(name)
            || name.split(|it: char| !it.is_ascii_hexdigit()).any(|it| it.len() >= 32)
    }

    /// Returns whether the row group that starts at `offset` belongs to this split.
    ///
    /// The split that holds the last byte also owns every later offset, because `file_size` may be
    /// less than the real size.
    pub(crate) fn owns_offset(&self, offset: u64) -> bool {
        let Range { start, end } = self.range;
        let last_offset = self.file_size.saturating_sub(1);
        let is_last = start <= last_offset && end >= self.file_size;
        if offset >= last_offset { is_last } else { self.range.contains(&offset) }
    }
}
