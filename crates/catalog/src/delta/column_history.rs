//! Finds the schemas that a table has had in the versions that its log still has.

use delta_kernel::Snapshot;
use delta_kernel::table_features::ColumnMappingMode;
use shoal_core::{ErrorKind, Result};

use super::engine::{KERNEL_ROOT, LogEngine};
use super::log::parse_version;
use super::schema::convert_schema;
use crate::format::{ColumnIds, derive_column_id};

/// Bisects the versions up to `current`, so it misses only a change that a later one has undone.
pub(super) fn list_column_history(
    engine: &LogEngine,
    current: &Snapshot,
) -> Result<Vec<ColumnIds>> {
    if current.table_configuration().column_mapping_mode() == ColumnMappingMode::None {
        return Ok(Vec::new());
    }
    let files = engine.list_files("").map_err(|it| engine.convert_error(it))?;
    let first_version = files.iter().find_map(|file| {
        let is_checkpoint = file.location.filename()?.contains(".checkpoint.");
        parse_version(file).filter(|version| *version == 0 || is_checkpoint)
    });
    // No query can read a version whose commits have expired, or that has an unknown feature.
    let load_columns = |version| {
        let snapshot = Snapshot::builder_for(KERNEL_ROOT).at_version(version).build(engine);
        let snapshot = snapshot.map_err(|it| engine.convert_error(it));
        match snapshot.and_then(|it| list_columns(engine, &it)) {
            Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Unsupported) => {
                Ok(None)
            }
            columns => columns.map(Some),
        }
    };
    let first_version = first_version.unwrap_or(current.version()).min(current.version());
    let mut history = vec![load_columns(first_version)?];
    // The last of `history` is the schema at `version`, and `pending` has later ones in descending order.
    let mut version = first_version;
    let mut pending = vec![(current.version(), Some(list_columns(engine, current)?))];
    while let Some((later_version, columns)) = pending.pop() {
        let is_changed = history.last() != Some(&columns);
        if is_changed && later_version > version + 1 {
            let middle = version.midpoint(later_version);
            pending.extend([(later_version, columns), (middle, load_columns(middle)?)]);
        } else {
            history.extend(is_changed.then_some(columns));
            version = later_version;
        }
    }
    Ok(history.into_iter().flatten().collect())
}

fn list_columns(engine: &LogEngine, snapshot: &Snapshot) -> Result<ColumnIds> {
    let declared = convert_schema(engine.get_table_url(), snapshot)?;
    let names = declared.schema.fields().iter().map(|it| it.name().clone());
    Ok(names.zip(declared.mapping.iter().map(|it| derive_column_id(&it.names[0]))).collect())
}
