//! Keeps a transaction's write on the table, and the snapshot, that its first statement found.

use shoal_catalog::StoredObject;
use shoal_commit::Change;
use shoal_core::{Error, ErrorKind, Result, format_table_name};
use shoal_sql::{OnConflict, Session, TableState, Write, WriteAction};

const SNAPSHOT_KEY: &str = "current-snapshot-id";

pub(crate) fn describe_table_state(table: &StoredObject) -> TableState {
    TableState {
        uuid: table.get_uuid().to_owned(),
        schema_id: table.metadata["current-schema-id"].as_i64(),
        snapshot_id: table.metadata[SNAPSHOT_KEY].as_i64().filter(|it| *it != -1),
    }
}

/// Fails if the transaction has staged a write to `name` on another base than `current`.
///
/// A drop or a replacement would discard the rows of a later commit, so it needs the same snapshot too.
pub(crate) fn check_staged_base(
    session: &Session,
    write: &Write,
    (namespace, name): (&str, &str),
    current: Option<&TableState>,
) -> Result<()> {
    let staged = session.get_staged_write();
    let Some(staged) = staged.filter(|it| it.namespace == namespace && it.name == name) else {
        return Ok(());
    };
    let is_replacement =
        matches!(write.action, WriteAction::CreateTable { on_conflict: OnConflict::Replace, .. });
    let cause = match (&staged.base, current) {
        (None, Some(_)) if is_replacement => "created it",
        (None, _) => return Ok(()),
        (Some(_), None) => "dropped or renamed it",
        (Some(base), Some(it)) if base.uuid != it.uuid => "given its name to another table",
        (Some(base), Some(it)) if base.schema_id != it.schema_id => "changed its columns",
        (Some(base), Some(it))
            if base.snapshot_id != it.snapshot_id && staged.kind.discards_table() =>
        {
            "changed its rows"
        }
        _ => return Ok(()),
    };
    let name = format_table_name(namespace, name);
    let message =
        format!("the transaction cannot write \"{name}\", because another one has {cause}");
    Err(Error::new(ErrorKind::WriteConflict, message))
}

/// Extends [`check_staged_base`] from the planning of a drop or a replacement to its commit.
pub(crate) fn require_staged_snapshot(
    session: &Session,
    table: Option<&StoredObject>,
    mut change: Change,
) -> Change {
    if let Change::UpdateTable { expected_fields, keeps_rows: false, .. }
    | Change::Drop { expected_fields, .. } = &mut change
        && let Some(table) = table.filter(|_| session.get_staged_write().is_some())
    {
        expected_fields[SNAPSHOT_KEY] = table.metadata[SNAPSHOT_KEY].clone();
    }
    change
}
