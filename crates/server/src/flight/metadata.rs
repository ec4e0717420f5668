//! The calls that list catalogs, namespaces and tables.

use std::collections::HashSet;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::record_batch::RecordBatch;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{
    CommandGetCatalogs, CommandGetDbSchemas, CommandGetTableTypes, CommandGetTables,
};
use itertools::Itertools;
use shoal_core::{Error, Result};
use shoal_pgcatalog::{SystemCatalog, TableEntry};
use shoal_sql::Session;

use super::results::convert_schema;

const TABLE: &str = "TABLE";
const VIEW: &str = "VIEW";

pub(super) fn list_catalogs(session: &Session, command: CommandGetCatalogs) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    builder.append(session.get_database());
    builder.build().map_err(convert_builder_error)
}

pub(super) fn list_table_types(command: CommandGetTableTypes) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    [TABLE, VIEW].into_iter().for_each(|table_type| builder.append(table_type));
    builder.build().map_err(convert_builder_error)
}

pub(super) async fn list_namespaces(
    catalog: &SystemCatalog,
    session: &Session,
    command: CommandGetDbSchemas,
) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    for namespace in catalog.list_namespaces(session).await? {
        builder.append(session.get_database(), namespace);
    }
    builder.build().map_err(convert_builder_error)
}

/// Loads the schemas of only the tables that pass the command's filters.
pub(super) async fn list_tables(
    catalog: &SystemCatalog,
    session: &Session,
    command: CommandGetTables,
) -> Result<RecordBatch> {
    let mut tables = catalog.list_tables(session).await?;
    let no_schemas = repeat_n(Arc::new(Schema::empty()), tables.len()).collect_vec();
    let without_schemas = CommandGetTables { include_schema: false, ..command.clone() };
    let matches = describe_tables(session, without_schemas, &tables, &no_schemas)?;
    if !command.include_schema {
        return Ok(matches);
    }
    let [namespaces, names] = [1, 2].map(|index| matches.column(index).as_string::<i32>());
    let names: HashSet<_> = namespaces.iter().flatten().zip(names.iter().flatten()).collect();
    tables.retain(|table| names.contains(&(table.namespace.as_str(), table.name.as_str())));
    let schemas = catalog.load_schemas(tables.clone()).await?;
    describe_tables(
        session,
        command,
        &tables,
        &schemas.iter().map(|it| convert_schema(it)).collect_vec(),
    )
}

fn describe_tables(
    session: &Session,
    command: CommandGetTables,
    tables: &[TableEntry],
    schemas: &[SchemaRef],
) -> Result<RecordBatch> {
    let mut builder = command.into_builder();
    for (TableEntry { namespace, name, is_virtual }, schema) in tables.iter().zip(schemas) {
        let table_type = if *is_virtual { VIEW } else { TABLE };
        builder
            .append(session.get_database(), namespace, name, table_type, schema)
            .map_err(convert_builder_error)?;
    }
    builder.build().map_err(convert_builder_error)
}

fn convert_builder_error(error: FlightError) -> Error {
    Error::internal(format!("cannot build the listing: {error}"))
}
