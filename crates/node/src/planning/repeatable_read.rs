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

/// What lookups have found under each name. A removed file or a rename leaves no time behind, so only this
/// shows that there was none since some moment.
pub(crate) struct ObservedStates {
    /// The digest of the files of each table that is not Iceberg.
    files: Cache<String, Observation>,
    uuids: Cache<String, Observation>,
}

#[derive(Clone, Copy)]
struct Observation {
    value: u128,
    /// Since then, all lookups have found `value`.
    since: Instant,
    /// Whether an earlier one found another.
    has_changed: bool,
}

impl Default for ObservedStates {
    fn default() -> Self {
        Self {
            files: Cache::new(MAX_OBSERVED_TABLE_COUNT),
            uuids: Cache::new(MAX_OBSERVED_TABLE_COUNT),
        }
    }
}

impl ObservedStates {
    /// Records the result of a lookup.
    pub(super) async fn record_table(&self, table: &TableVersions) {
        self.observe_table(table).await;
    }

    /// Returns the observations of the files and of the UUID of `table`, if it has those.
    async fn observe_table(&self, table: &TableVersions) -> [Option<Observation>; 2] {
        let observe_value = |cache: &Cache<String, Observation>, value| {
            let known = cache.get(table.get_name());
            known.filter(|it| it.value == value).unwrap_or_else(|| {
                let observation =
                    Observation { value, since: Instant::now(), has_changed: known.is_some() };
                cache.insert(table.get_name().to_owned(), observation);
                observation
            })
        };
        let file_digest = table.compute_file_digest().await;
        [
            file_digest.map(|it| observe_value(&self.files, it)),
            table.find_uuid_hash().map(|it| observe_value(&self.uuids, it.into())),
        ]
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
    let [files, uuid] = tables.observed_states.observe_table(table).await;
    let commit_ms = table.find_commit_time_ms().await?;
    let existed_at = |time: &ReadTime| {
        files.is_some_and(|it| it.since <= time.read_at)
            || commit_ms.is_some_and(|it| it <= time.unix_ms)
    };
    let unix_ms = commit_ms.map_or(started_ms, |it| it.min(get_time_ms()).max(started_ms));
    let present = ReadTime { unix_ms, read_at: started_at, is_fixed: false };
    // Such a table may have got its name by a rename after the transaction's moment.
    let new_uuid = uuid.filter(|uuid| read_time.is_some_and(|time| uuid.since > time.read_at));
    let changes = match *read_time {
        Some(time) if new_uuid.is_some() || !(time.is_fixed || existed_at(&time)) => {
            list_changes(&tables.catalog, pinned).await?
        }
        _ => Vec::new(),
    };
    let time = match (*read_time, changes.iter().map(|it| it.time_ms).min()) {
        (Some(time), _) if time.is_fixed => time,
        (Some(time), Some(change_ms)) => {
            // Both clocks must agree before a commit is hidden: this node's, and the store's.
            ReadTime {
                unix_ms: time.unix_ms.max(change_ms.saturating_sub(1)),
                is_fixed: true,
                ..time
            }
        }
        (Some(time), None) if new_uuid.is_none() && existed_at(&time) => time,
        _ => present,
    };
    *read_time = Some(time);
    let is_swap =
        |uuid: Observation| uuid.has_changed || changes.iter().any(|it| it.is_replacement);
    if time.is_fixed && new_uuid.is_some_and(is_swap) {
        return Err(report_unknown_rows(name));
    }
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

/// The first commit that a pinned table lacks.
struct TableChange {
    /// It is [`i64::MIN`] if it is unknown, as for a table that is not Iceberg.
    time_ms: i64,
    /// Whether the name now denotes another table, or none.
    is_replacement: bool,
}

/// Returns a change for each table of `pinned` that is no longer current.
async fn list_changes(catalog: &Catalog, pinned: &PinnedObjects) -> Result<Vec<TableChange>> {
    let find_change = |(name, object)| async move {
        let CatalogObject::Table(table) = object else { return Ok(None) };
        match pin_with_files(catalog, &name).await {
            Ok(CatalogObject::Table(current))
                if current.get_state_digest() == table.get_state_digest()
                    && current.compute_file_digest().await == table.compute_file_digest().await =>
            {
                Ok(None)
            }
            Ok(CatalogObject::Table(current)) => {
                let time_ms = current.find_next_commit_time_ms(&table).await?.unwrap_or(i64::MIN);
                let is_replacement = current.find_uuid_hash() != table.find_uuid_hash();
                Ok(Some(TableChange { time_ms, is_replacement }))
            }
            Err(error) if error.kind.is_transient() => Err(error),
            _ => Ok(Some(TableChange { time_ms: i64::MIN, is_replacement: true })),
        }
    };
    let changes = stream::iter(pinned.list_objects()).map(find_change);
    let changes: Vec<_> = changes.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
    Ok(changes.into_iter().flatten().collect())
}

fn report_unknown_rows((namespace, name): &(String, String)) -> Error {
    let message = format!(
        "a table has changed since this transaction read it, and \"{}\" has no known version with its present columns from that moment: repeat the transaction",
        format_table_name(namespace, name)
    );
    Error::new(ErrorKind::WriteConflict, message)
}
