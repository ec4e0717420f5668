//! Iceberg's row-level deletes.
//!
//! Deletes that apply to many data files are listed once, as a [`DeleteGroup`] of the scan's spec.
//! A node decodes a whole group into one hash table and caches it, so neither the size of a split
//! nor the cost of a row grows with the number of delete files. It also caches which rows of a row
//! group are live, and after a commit applies only the new delete files to that mask.
//! A cached group is extended by its new files.

mod decoded;
mod equality;
mod file_url;
mod filter;
mod ids;
mod key_table;
mod mask;
mod mask_update;
mod position;
mod reader;
mod recent_keys;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::decoded::{DecodedDeletes, SharedDeletes};
pub use self::file_url::{contains_uuid, find_uuid, get_url_suffix, is_same_data_file};
pub(crate) use self::filter::add_row_filters;
pub(crate) use self::ids::GroupKeys;
pub(crate) use self::mask::{DeleteMask, LiveRows, RowFilter};
use crate::Split;

/// A Parquet file of position deletes or equality deletes, or a Puffin file of deletion vectors.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeleteFile {
    /// The file's URL.
    pub url: Arc<str>,
    /// The file's size according to the table's metadata. It may be wrong.
    pub file_size: u64,
    /// See [`Split::generation`](crate::Split::generation).
    pub generation: u64,
    /// See [`Split::file_row_count`](crate::Split::file_row_count).
    pub row_count: Option<u64>,
}

impl DeleteFile {
    /// Creates the split that reads all of a Parquet file.
    pub fn create_split(&self) -> Split {
        Split {
            generation: self.generation,
            file_row_count: self.row_count,
            ..Split::new(self.url.clone(), self.file_size.max(1), 0)
        }
    }
}

/// Delete files that have one scope and one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeleteGroup {
    /// The field IDs of the equality columns. Empty for position deletes.
    pub key_ids: Vec<i32>,
    /// In order of sequence number, so that those that apply to a data file are a suffix.
    pub files: Vec<DeleteFile>,
}

/// Deletes that apply to one data file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deletes {
    /// A deletion vector.
    Vector {
        /// A Puffin file, or one of Delta's deletion vector files.
        file: DeleteFile,
        /// The bytes of the blob in that file.
        range: Range<u64>,
    },
    /// A deletion vector of a Delta log, as a portable 64-bit Roaring bitmap.
    InlineVector(Arc<[u8]>),
    /// A position delete file that refers to this data file only.
    Positions(DeleteFile),
    /// A suffix of the files of a group.
    Group {
        /// An index into the spec's `delete_groups`.
        group_index: usize,
        /// The index of the first file that applies.
        first_file_index: usize,
    },
}
