//! The optional counts in a snapshot's summary, which reveal a truncated manifest list.

use std::array;

use serde::{Deserialize, Deserializer};

/// The numbers of data files, their rows, delete files and their rows. `None` is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ContentCounts(pub [Option<u64>; 4]);

impl ContentCounts {
    pub(super) const ZERO: Self = Self([Some(0); 4]);

    pub(super) fn get_data_file_count(self) -> Option<u64> {
        self.0[0]
    }

    pub(super) fn get_data_row_count(self) -> Option<u64> {
        self.0[1]
    }

    pub(super) fn is_unknown(self) -> bool {
        self == Self::default()
    }

    /// Returns whether there are both fewer files and fewer rows than `expected`, among either the
    /// data or the deletes. Some writers get one of the two wrong.
    pub(super) fn is_below(self, expected: Self) -> bool {
        [0, 2].into_iter().any(|index| {
            self.0[index].is_some_and(|count| Some(count) < expected.0[index])
                && self.0[index + 1].is_none_or(|count| Some(count) < expected.0[index + 1])
        })
    }

    /// Returns these counts plus `added` and minus `removed`, in which an omitted count is 0.
    pub(super) fn apply_change(self, added: Self, removed: Self) -> Self {
        Self(array::from_fn(|index| {
            let [added, removed] = [added, removed].map(|counts| counts.0[index].unwrap_or(0));
            Some(self.0[index]?.saturating_add(added).saturating_sub(removed))
        }))
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(from = "Document")]
pub(crate) struct SnapshotSummary {
    pub totals: ContentCounts,
    pub added: ContentCounts,
    pub removed: ContentCounts,
    pub is_append: bool,
    /// Whether files that were listed twice were removed. Java subtracts them only once.
    pub has_removed_duplicates: bool,
    /// Whether the commit only rewrote files, as a compaction does.
    is_rewrite: bool,
}

impl SnapshotSummary {
    /// Returns the most that the commit removed, if its delete files are deletion vectors. Each may
    /// replace an earlier one, which DuckDB does not count.
    pub(super) fn estimate_removed_with_vectors(self) -> ContentCounts {
        let mut removed = self.removed;
        if removed.0[2].unwrap_or(0) == 0 {
            removed.0[2] = self.added.0[2];
        }
        removed
    }

    /// Returns whether the snapshot evidently has the rows of its parent, whose summary is `parent`.
    pub(super) fn keeps_rows(self, parent: Option<Self>) -> bool {
        let is_zero = |counts: ContentCounts| counts.0.into_iter().flatten().all(|it| it == 0);
        self.is_rewrite
            || is_zero(self.added)
                && is_zero(self.removed)
                && !self.totals.is_unknown()
                && parent.is_some_and(|parent| parent.totals == self.totals)
    }
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
struct Document {
    operation: serde_json::Value,
    total_data_files: Count,
    total_records: Count,
    total_delete_files: Count,
    total_position_deletes: Count,
    total_equality_deletes: Count,
    added_data_files: Count,
    added_records: Count,
    added_delete_files: Count,
    added_position_deletes: Count,
    added_equality_deletes: Count,
    deleted_data_files: Count,
    deleted_records: Count,
    removed_delete_files: Count,
    removed_position_deletes: Count,
    removed_equality_deletes: Count,
    deleted_duplicate_files: Count,
}

/// A count is a string. One that is not a number is unknown.
#[derive(Default)]
struct Count(Option<u64>);

impl<'de> Deserialize<'de> for Count {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = serde_json::Value::deserialize(deserializer)?;
        Ok(Self(value.as_str().and_then(|text| text.parse().ok())))
    }
}

impl From<Document> for SnapshotSummary {
    fn from(document: Document) -> Self {
        let create_counts = |counts: [Count; 5]| {
            let [files, rows, delete_files, positions, keys] = counts.map(|count| count.0);
            let delete_rows = positions.into_iter().chain(keys).reduce(u64::saturating_add);
            ContentCounts([files, rows, delete_files, delete_rows])
        };
        Self {
            totals: create_counts([
                document.total_data_files,
                document.total_records,
                document.total_delete_files,
                document.total_position_deletes,
                document.total_equality_deletes,
            ]),
            added: create_counts([
                document.added_data_files,
                document.added_records,
                document.added_delete_files,
                document.added_position_deletes,
                document.added_equality_deletes,
            ]),
            removed: create_counts([
                document.deleted_data_files,
                document.deleted_records,
                document.removed_delete_files,
                document.removed_position_deletes,
                document.removed_equality_deletes,
            ]),
            is_append: document.operation == "append",
            is_rewrite: document.operation == "replace",
            has_removed_duplicates: document.deleted_duplicate_files.0 > Some(0),
        }
    }
}
