//! The commands that list the server's capabilities, catalogs, namespaces, tables and keys.

use std::collections::HashSet;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::record_batch::RecordBatch;
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder};
use arrow_flight::sql::{Command, CommandGetTables, SqlInfo, SqlSupportedTransaction};
use itertools::Itertools;
use shoal_core::{Error, Result};
use shoal_pgcatalog::{SystemCatalog, TableEntry, list_catalogs};
use shoal_sql::Session;

use super::error::report_unsupported;
use super::results::convert_schema;
use crate::QueryService;

const TABLE: &str = "TABLE";
const VIEW: &str = "VIEW";

/// Returns the columns of [`read_listing`].
pub(super) fn describe_listing(command: Command) -> Result<SchemaRef> {
    Ok(match command {
        Command::CommandGetSqlInfo(_) => create_sql_info(false).schema(),
        Command::CommandGetCatalogs(command) => command.into_builder().schema(),
        Command::CommandGetDbSchemas(command) => command.into_builder().schema(),
        Command::CommandGetTables(command) => command.into_builder().schema(),
        Command::CommandGetTableTypes(command) => command.into_builder().schema(),
        Command::CommandGetPrimaryKeys(_) => {
            let mut fields = create_column_fields("");
            fields.push(Field::new("key_name", DataType::Utf8, true));
            fields.push(Field::new("key_sequence", DataType::Int32, false));
            Arc::new(Schema::new(fields))
        }
        Command::CommandGetImportedKeys(_)
        | Command::CommandGetExportedKeys(_)
        | Command::CommandGetCrossReference(_) => {
            let mut fields = ["pk_", "fk_"].map(create_column_fields).concat();
            fields.push(Field::new("key_sequence", DataType::Int32, false));
            fields.extend(
                ["fk_key_name", "pk_key_name"].map(|it| Field::new(it, DataType::Utf8, true)),
            );
            fields.extend(
                ["update_rule", "delete_rule"].map(|it| Field::new(it, DataType::UInt8, false)),
            );
            Arc::new(Schema::new(fields))
        }
        other => return Err(report_unsupported(other.type_url())),
    })
}

pub(super) async fn read_listing(
    service: &dyn QueryService,
    session: &Session,
    command: Command,
) -> Result<RecordBatch> {
    let rows = match command {
        Command::CommandGetSqlInfo(command) => {
            let allows_writes =
                service.get_write_service().is_ok_and(|it| it.allows_catalog_writes());
            command.into_builder(&create_sql_info(allows_writes)).build()
        }
        Command::CommandGetCatalogs(command) => {
            let mut builder = command.into_builder();
            session.list_catalog_names().into_iter().for_each(|name| builder.append(name));
            builder.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let names = select_catalogs(session, command.catalog.as_deref());
            let list = |session: Session| async move {
                let namespaces = service.get_system_catalog().list_namespaces(&session).await?;
                Ok(namespaces
                    .into_iter()
                    .map(|it| (session.get_database().to_owned(), it))
                    .collect())
            };
            let mut builder = command.into_builder();
            for (catalog, namespace) in list_catalogs(session, names, list).await? {
                builder.append(catalog, namespace);
            }
            builder.build()
        }
        Command::CommandGetTables(command) => {
            return list_tables(service.get_system_catalog(), session, command).await;
        }
        Command::CommandGetTableTypes(command) => {
            let mut builder = command.into_builder();
            [TABLE, VIEW].into_iter().for_each(|table_type| builder.append(table_type));
            builder.build()
        }
        // Tables have no keys.
        other => Ok(RecordBatch::new_empty(describe_listing(other)?)),
    };
    rows.map_err(convert_builder_error)
}

/// Returns the catalogs that pass a command's filter, so that no other is asked.
fn select_catalogs<'a>(session: &'a Session, filter: Option<&str>) -> Vec<&'a str> {
    let mut names = session.list_catalog_names();
    names.retain(|name| filter.is_none_or(|it| it == *name));
    names
}

/// Returns the fields that name a column of a key.
fn create_column_fields(prefix: &str) -> Vec<Field> {
    let parts = [("catalog", true), ("db_schema", true), ("table", false), ("column", false)];
    let create_field = |(part, is_nullable)| {
        Field::new(format!("{prefix}{part}_name"), DataType::Utf8, is_nullable)
    };
    parts.map(create_field).into()
}

fn create_sql_info(allows_writes: bool) -> SqlInfoData {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "Shoal");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    builder.append(SqlInfo::FlightSqlServerReadOnly, !allows_writes);
    builder.append(SqlInfo::FlightSqlServerBulkIngestion, true);
    builder.append(SqlInfo::FlightSqlServerIngestTransactionsSupported, false);
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerSubstrait, false);
    builder.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    builder.append(SqlInfo::FlightSqlServerCancel, true);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    builder.build().expect("every value has a type of the SqlInfo union")
}

/// Loads the schemas of only the tables that pass the command's filters.
async fn list_tables(
    catalog: &SystemCatalog,
    session: &Session,
    command: CommandGetTables,
) -> Result<RecordBatch> {
    let names = select_catalogs(session, command.catalog.as_deref());
    let list = |session: Session| async move { catalog.list_tables(&session).await };
    let mut tables = list_catalogs(session, names, list).await?;
    let no_schemas = repeat_n(Arc::new(Schema::empty()), tables.len()).collect_vec();
    let without_schemas = CommandGetTables { include_schema: false, ..command.clone() };
    let matches = describe_tables(session, without_schemas, &tables, &no_schemas)?;
    if !command.include_schema {
        return Ok(matches);
    }
    let [namespaces, names] = [1, 2].map(|index| matches.column(index).as_string::<i32>());
    let names: HashSet<_> = namespaces.iter().flatten().zip(names.iter().flatten()).collect();
    tables.retain(|table| names.contains(&(table.namespace.as_str(), table.name.as_str())));
    let schemas =
        catalog.load_schemas(session, tables.clone(), tables.len() == 1, &mut Vec::new()).await?;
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
    for (table @ TableEntry { catalog, namespace, name, .. }, schema) in tables.iter().zip(schemas)
    {
        let table_type = if table.is_view() { VIEW } else { TABLE };
        builder
            .append(
                session.get_catalog_name(catalog.as_deref()),
                namespace,
                name,
                table_type,
                schema,
            )
            .map_err(convert_builder_error)?;
    }
    builder.build().map_err(convert_builder_error)
}

fn convert_builder_error(error: FlightError) -> Error {
    Error::internal(format!("cannot build the listing: {error}"))
}
