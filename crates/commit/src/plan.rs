//! What a write does. The ledger stores it, so that any node can finish the commit.

#![expect(missing_docs, reason = "the fields without a comment are those of Iceberg or of SQL")]

use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WritePlan {
    /// Random and positive. It is also the ID of the write's snapshot.
    pub id: u64,
    /// The statement's first words.
    pub command: String,
    /// Qualified by its catalog.
    pub namespace: String,
    pub name: String,
    pub change: Change,
    /// `None` if no row is written.
    pub layout: Option<FileLayout>,
    /// The commit sets it.
    #[serde(default)]
    pub key: Option<crate::KeyRecord>,
    /// The commit's task sets it, if the write has too many files for its first step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged_files: Option<StagedFiles>,
}

/// Data files that are in manifests already. The first step has at least one other file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StagedFiles {
    pub file_count: usize,
    /// Their part of the number of rows that the write reports.
    pub affected_row_count: i64,
    /// The sum of the files' sizes.
    pub size_bytes: i64,
    /// The entry of each manifest in a manifest list, in an encoding of the environment.
    pub manifests: Vec<Value>,
}

/// Each `uuid` is that of the object that the statement found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// `IF EXISTS` or `IF NOT EXISTS` has left nothing to do.
    Nothing,
    CreateTable {
        staged: Value,
        may_exist: bool,
    },
    /// Adds a snapshot, if the table still has the values of `expected_fields`.
    UpdateTable {
        uuid: String,
        expected_fields: Value,
        keeps_rows: bool,
        /// Set if a replacement has read the table's rows: their snapshot, or -1 if it had none.
        #[serde(default)]
        read_snapshot_id: Option<i64>,
        updates: Vec<Value>,
    },
    PutView {
        uuid: Option<String>,
        schema: Value,
        version: Value,
    },
    /// Applies only if the object still has the values of `expected_fields`, which may be NULL.
    Drop {
        uuid: String,
        #[serde(default)]
        expected_fields: Value,
    },
    Rename {
        uuid: String,
        namespace: String,
        name: String,
    },
    CreateNamespace {
        may_exist: bool,
    },
    DropNamespace,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileLayout {
    /// No other write has a file in it.
    pub directory_url: String,
    pub metadata_url: String,
    /// Iceberg's JSON for the schema and the partition spec.
    pub schema: Value,
    pub spec: Value,
    /// An input that has no `row_changes` has one clause, which applies to all rows.
    pub clauses: Vec<RowClause>,
    pub row_changes: Option<RowChanges>,
}

/// Marks `DELETE`, `UPDATE` and `MERGE`, whose input rows begin with their identity and their clause.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowChanges {
    pub is_merge: bool,
    /// `None` if the table had none.
    pub read_snapshot_id: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowClause {
    pub removes_row: bool,
    /// If it adds a row: for each column of the table, its index in the input, or `None` for NULL.
    pub sources: Option<Vec<Option<usize>>>,
}

impl WritePlan {
    /// See [`shoal_ledger::EXTENDED_PLAN_FEATURE`].
    pub(crate) fn is_extended(&self) -> bool {
        self.staged_files.is_some()
            || matches!(self.change, Change::UpdateTable { read_snapshot_id: Some(_), .. })
            || matches!(self.change, Change::Drop { expected_fields: Value::Object(_), .. })
    }

    /// Returns whether an object with `metadata` has the values of the change's `expected_fields`.
    pub fn has_expected_fields(&self, metadata: &Value) -> bool {
        let (Change::UpdateTable { expected_fields, .. } | Change::Drop { expected_fields, .. }) =
            &self.change
        else {
            return true;
        };
        expected_fields
            .as_object()
            .into_iter()
            .flatten()
            .all(|(key, value)| metadata[key] == *value)
    }

    pub fn format_name(&self) -> String {
        format!("\"{}\"", shoal_core::format_table_name(&self.namespace, &self.name))
    }
}
