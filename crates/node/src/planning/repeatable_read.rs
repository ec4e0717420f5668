//! Pins the tables of a `REPEATABLE READ` transaction at one moment.
//!
//! No catalog has a version that covers several tables. While no pinned table has changed, a further one is
//! read as it is, and no clock matters. After that, an Iceberg table is read as of the last moment before the change.

use shoal_catalog::{Catalog, CatalogObject, TableVersions};
use shoal_core::{Error, ErrorKind, Result, format_table_name};
use shoal_sql::{PinnedObjects, ReadTime};
use shoal_writer::get_metadata_time_ms;

use super::metadata::Tables;

/// Returns the object `name` as the transaction with `pinned` sees it, and adds it to those.
pub(super) async fn pin_in_transaction(
    tables: &Tables,
    pinned: &PinnedObjects,
    name: &(String, String),
) -> Result<CatalogObject> {
    let mut read_time = pinned.lock_read_time().await;
    if let Some(object) = pinned.find_object(name) {
        return Ok(object);
    }
    let get_time_ms = || get_metadata_time_ms(&tables.saved_relations.ledger);
    let started_ms = get_time_ms();
    let mut object = tables.catalog.pin_object(&name.0, &name.1).await?;
    object.pin_all_files().await?;
    let commit_ms = match &object {
        CatalogObject::Table(table) => find_last_commit_ms(table).unwrap_or(i64::MIN),
        CatalogObject::View(_) => i64::MIN,
    };
    *read_time = match *read_time {
        ReadTime::Open(read_ms) if commit_ms > read_ms => {
            match find_first_change_ms(&tables.catalog, pinned).await? {
                // Both clocks must agree before a commit is hidden: this node's, and that of the change's writer.
                Some(change_ms) => ReadTime::Fixed(read_ms.max(change_ms.saturating_sub(1))),
                None => ReadTime::Open(started_ms.max(commit_ms)),
            }
        }
        ReadTime::Unset => ReadTime::Open(started_ms.max(commit_ms)),
        unchanged => unchanged,
    };
    // A commit that is dated in the future may have been confirmed long before the transaction began.
    if let (ReadTime::Fixed(read_ms), CatalogObject::Table(table)) = (*read_time, &object)
        && read_ms < commit_ms
        && commit_ms <= get_time_ms()
    {
        let table = table.clone().rewind_to(read_ms).await?;
        object = CatalogObject::Table(table.ok_or_else(|| report_missing_snapshot(name))?);
    }
    Ok(pinned.insert_object(name, object))
}

fn find_last_commit_ms(table: &TableVersions) -> Option<i64> {
    table.list_commit_times_ms()?.pop()
}

/// Returns the time of the first commit that a table of `pinned` lacks, or `None` if all are current. It is
/// [`i64::MIN`] if that time is unknown, as for a table that is not Iceberg.
async fn find_first_change_ms(catalog: &Catalog, pinned: &PinnedObjects) -> Result<Option<i64>> {
    let mut change_times = Vec::new();
    for ((namespace, name), object) in pinned.list_objects() {
        let CatalogObject::Table(table) = object else { continue };
        let Some(mut pinned_times) = table.list_commit_times_ms() else {
            return Ok(Some(i64::MIN));
        };
        match catalog.pin_object(&namespace, &name).await {
            Ok(CatalogObject::Table(current))
                if current.get_state_digest() == table.get_state_digest() => {}
            Ok(CatalogObject::Table(current)) => {
                let (last_ms, times) = (pinned_times.pop(), current.list_commit_times_ms());
                change_times.push(
                    times.into_iter().flatten().find(|it| Some(*it) > last_ms).unwrap_or(i64::MIN),
                );
            }
            Err(error) if error.kind.is_transient() => return Err(error),
            _ => return Ok(Some(i64::MIN)),
        }
    }
    Ok(change_times.into_iter().min())
}

fn report_missing_snapshot((namespace, name): &(String, String)) -> Error {
    let message = format!(
        "\"{}\" has no snapshot with its present columns from the moment of this transaction's earlier reads",
        format_table_name(namespace, name)
    );
    Error::new(ErrorKind::WriteConflict, message)
}
