//! Pins the tables of a `REPEATABLE READ` transaction at one moment.
//!
//! No catalog has a version that covers several tables. While no pinned table has changed, a further one is
//! read as it is, and no clock matters. After that, it is read as of the last moment before the change, by the
//! store's clock. A table whose rows of that moment are unknown fails the statement.

use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use shoal_catalog::{Catalog, CatalogObject, TableVersions};
use shoal_core::{Error, ErrorKind, Result, format_table_name};
use shoal_sql::{PinnedObjects, ReadTime};
use shoal_writer::get_metadata_time_ms;

use super::metadata::Tables;

const MAX_CONCURRENT_LOOKUPS: usize = 16;
const MAX_OBSERVED_TABLE_COUNT: usize = 10_000;

/// For each table that is not Iceberg, the digest of its latest known rows, and when this node first had it.
/// A removed file leaves no time behind, so only this shows that a directory has not changed since some moment.
pub(crate) struct ObservedStates(Cache<String, (u128, Instant)>);

impl Default for ObservedStates {
    fn default() -> Self {
        Self(Cache::new(MAX_OBSERVED_TABLE_COUNT))
    }
}

impl ObservedStates {
    /// Returns the time since which all lookups have found the rows of `table`, if that is tracked.
    pub(super) async fn observe_table(&self, table: &TableVersions) -> Option<Instant> {
        let digest = table.compute_file_digest().await?;
        let known = self.0.get(table.get_name()).filter(|it| it.0 == digest);
        Some(known.map_or_else(
            || {
                let observed_at = Instant::now();
                self.0.insert(table.get_name().to_owned(), (digest, observed_at));
                observed_at
            },
            |it| it.1,
        ))
    }
}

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
    let (started_ms, started_at) = (get_time_ms(), Instant::now());
    let object = pin_with_files(&tables.catalog, name).await?;
    let CatalogObject::Table(table) = &object else {
        return Ok(pinned.insert_object(name, object));
    };
    let observed_at = tables.observed_states.observe_table(table).await;
    let commit_ms = table.find_commit_time_ms().await?;
    let existed_at = |time: &ReadTime| {
        observed_at.is_some_and(|it| it <= time.read_at)
            || commit_ms.is_some_and(|it| it <= time.unix_ms)
    };
    let unix_ms = commit_ms.map_or(started_ms, |it| it.min(get_time_ms()).max(started_ms));
    let present = ReadTime { unix_ms, read_at: started_at, is_fixed: false };
    let time = match *read_time {
        Some(time) if time.is_fixed || existed_at(&time) => time,
        Some(time)
            if let Some(change_ms) = find_first_change_ms(&tables.catalog, pinned).await? =>
        {
            // Both clocks must agree before a commit is hidden: this node's, and the store's.
            ReadTime {
                unix_ms: time.unix_ms.max(change_ms.saturating_sub(1)),
                is_fixed: true,
                ..time
            }
        }
        _ => present,
    };
    *read_time = Some(time);
    if !time.is_fixed || existed_at(&time) {
        return Ok(pinned.insert_object(name, object));
    }
    let table =
        table.clone().rewind_to(time.unix_ms).await?.ok_or_else(|| report_unknown_rows(name))?;
    Ok(pinned.insert_object(name, CatalogObject::Table(table)))
}

async fn pin_with_files(
    catalog: &Catalog,
    (namespace, name): &(String, String),
) -> Result<CatalogObject> {
    let object = catalog.pin_object(namespace, name).await?;
    object.pin_all_files().await?;
    Ok(object)
}

/// Returns the time of the first commit that a table of `pinned` lacks, or `None` if all are current. It is
/// [`i64::MIN`] if that time is unknown, as for a table that is not Iceberg.
async fn find_first_change_ms(catalog: &Catalog, pinned: &PinnedObjects) -> Result<Option<i64>> {
    let find_change_ms = |(name, object)| async move {
        let CatalogObject::Table(table) = object else { return Ok(None) };
        match pin_with_files(catalog, &name).await {
            Ok(CatalogObject::Table(current))
                if current.get_state_digest() == table.get_state_digest()
                    && current.compute_file_digest().await == table.compute_file_digest().await =>
            {
                Ok(None)
            }
            Ok(CatalogObject::Table(current)) => {
                Ok(Some(current.find_next_commit_time_ms(&table).await?.unwrap_or(i64::MIN)))
            }
            Err(error) if error.kind.is_transient() => Err(error),
            _ => Ok(Some(i64::MIN)),
        }
    };
    let changes = stream::iter(pinned.list_objects()).map(find_change_ms);
    let change_times: Vec<_> =
        changes.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
    Ok(change_times.into_iter().flatten().min())
}

fn report_unknown_rows((namespace, name): &(String, String)) -> Error {
    let message = format!(
        "a table has changed since this transaction read it, and \"{}\" has no known version with its present columns from that moment: repeat the transaction",
        format_table_name(namespace, name)
    );
    Error::new(ErrorKind::WriteConflict, message)
}
