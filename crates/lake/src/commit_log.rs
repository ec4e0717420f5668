//! The commit log, from which the answer checker learns each snapshot's files and lifetime
//! without reading Iceberg metadata.

use std::fs::OpenOptions;
use std::io::Write;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::lake::Lake;

const COMMIT_LOG_FILE: &str = "commits.jsonl";

/// An Iceberg snapshot's operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Files were added.
    Append,
    /// Files were replaced by files with other rows.
    Overwrite,
    /// Files were replaced by files with the same rows.
    Replace,
    /// Delete files were added.
    Delete,
}

/// A delete file. Paths are relative to the lake's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteRecord {
    /// A Parquet file with the column `equality_column`, or else with row positions in `pos`.
    pub path: String,
    /// The column whose values identify the deleted rows.
    pub equality_column: Option<String>,
    /// The data files that it applies to.
    pub data_files: Vec<String>,
}

/// One line of the commit log.
///
/// A snapshot can have been current from its own `started_micros` until the `visible_micros` of
/// the table's next record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    /// `<namespace>.<table>`.
    pub table: String,
    /// A string, because many JSON readers round 64-bit integers.
    pub snapshot_id: String,
    /// The kind of change.
    pub operation: Operation,
    /// Unix time just before the metadata file appeared.
    pub started_micros: i64,
    /// Unix time just after the version hint was replaced.
    pub visible_micros: i64,
    /// Added data files, relative to the lake's directory.
    pub added_files: Vec<String>,
    /// Removed data files, relative to the lake's directory.
    pub removed_files: Vec<String>,
    /// The added delete file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delete_file: Option<DeleteRecord>,
}

impl CommitRecord {
    pub(crate) fn append_to_log(&self, lake: &Lake) -> Result<()> {
        let path = lake.directory.join(COMMIT_LOG_FILE);
        let line = serde_json::to_string(self)? + "\n";
        let file = OpenOptions::new().create(true).append(true).open(&path);
        file.and_then(|mut file| file.write_all(line.as_bytes()))
            .with_context(|| format!("cannot append to {}", path.display()))
    }
}

impl Lake {
    /// Returns every commit so far, oldest first.
    pub fn read_commit_log(&self) -> Result<Vec<CommitRecord>> {
        let path = self.directory.join(COMMIT_LOG_FILE);
        let text = std::fs::read_to_string(&path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        text.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }
}
