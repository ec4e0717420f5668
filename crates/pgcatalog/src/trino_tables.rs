//! Trino's `information_schema`, `system.jdbc` and `system.metadata`.
//!
//! They are ordinary tables for the planner, so that their queries have Trino's dialect. A scan
//! applies its filters on names first, and loads only the tables that pass.

use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, RecordBatchOptions, new_empty_array};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::{DFSchema, DataFusionError, Result as DataFusionResult};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::scalar::ScalarValue;
use itertools::Itertools;
use shoal_core::{Result, split_namespace};
use shoal_sql::{Session, TrinoType};

use crate::definitions::INFORMATION_SCHEMA;
use crate::types::get_column_comment;
use crate::{SystemCatalog, TableEntry, TableKind, list_catalogs};

/// The catalog of `system.jdbc` and `system.metadata`.
const SYSTEM_CATALOG: &str = "system";

/// What a table has a row for.
#[derive(Clone, Copy, PartialEq)]
enum RowKind {
    Catalog,
    Namespace,
    Table,
    View,
    Column,
    TableType,
    Type,
    None,
}

/// A namespace, a name, the rows, and the columns. Those that start with `#` are `bigint`, those
/// with `?` are `boolean`, and the rest `varchar`. [`Entry::get_value`] fills a column by its name.
type Definition = (&'static str, &'static str, RowKind, &'static str);

#[rustfmt::skip]
const DEFINITIONS: &[Definition] = &[
    (INFORMATION_SCHEMA, "columns", RowKind::Column, "table_catalog table_schema table_name \
        column_name #ordinal_position column_default is_nullable data_type comment extra_info"),
    (INFORMATION_SCHEMA, "schemata", RowKind::Namespace, "catalog_name schema_name"),
    (INFORMATION_SCHEMA, "tables", RowKind::Table, "table_catalog table_schema table_name table_type"),
    (INFORMATION_SCHEMA, "views", RowKind::View, "table_catalog table_schema table_name view_definition"),
    (INFORMATION_SCHEMA, "table_privileges", RowKind::None, "grantor grantor_type grantee \
        grantee_type table_catalog table_schema table_name privilege_type is_grantable with_hierarchy"),
    (INFORMATION_SCHEMA, "roles", RowKind::None, "role_name"),
    (INFORMATION_SCHEMA, "enabled_roles", RowKind::None, "role_name"),
    (INFORMATION_SCHEMA, "applicable_roles", RowKind::None, "grantee grantee_type role_name is_grantable"),
    ("system.jdbc", "catalogs", RowKind::Catalog, "table_cat"),
    ("system.jdbc", "schemas", RowKind::Namespace, "table_schem table_catalog"),
    ("system.jdbc", "table_types", RowKind::TableType, "table_type"),
    ("system.jdbc", "tables", RowKind::Table, "table_cat table_schem table_name table_type remarks \
        type_cat type_schem type_name self_referencing_col_name ref_generation"),
    ("system.jdbc", "columns", RowKind::Column, "table_cat table_schem table_name column_name \
        #data_type type_name #column_size #buffer_length #decimal_digits #num_prec_radix #nullable \
        remarks column_def #sql_data_type #sql_datetime_sub #char_octet_length #ordinal_position \
        is_nullable scope_catalog scope_schema scope_table #source_data_type is_autoincrement \
        is_generatedcolumn"),
    ("system.jdbc", "types", RowKind::Type, "type_name #data_type #precision literal_prefix \
        literal_suffix create_params #nullable ?case_sensitive #searchable ?unsigned_attribute \
        ?fixed_prec_scale ?auto_increment local_type_name #minimum_scale #maximum_scale \
        #sql_data_type #sql_datetime_sub #num_prec_radix"),
    ("system.jdbc", "procedures", RowKind::None, "procedure_cat procedure_schem procedure_name \
        remarks #procedure_type specific_name"),
    ("system.jdbc", "procedure_columns", RowKind::None, "procedure_cat procedure_schem \
        procedure_name column_name #column_type #data_type type_name #precision #length #scale \
        #radix #nullable remarks column_def #sql_data_type #sql_datetime_sub #char_octet_length \
        #ordinal_position is_nullable specific_name"),
    ("system.jdbc", "udts", RowKind::None, "type_cat type_schem type_name class_name data_type \
        remarks base_type"),
    ("system.jdbc", "super_types", RowKind::None, "type_cat type_schem type_name supertype_cat \
        supertype_schem supertype_name"),
    ("system.jdbc", "super_tables", RowKind::None, "table_cat table_schem table_name supertable_name"),
    ("system.jdbc", "attributes", RowKind::None, "type_cat type_schem type_name attr_name #data_type \
        attr_type_name #attr_size #decimal_digits #num_prec_radix #nullable remarks attr_def \
        #sql_data_type #sql_datetime_sub #char_octet_length #ordinal_position is_nullable \
        scope_catalog scope_schema scope_table #source_data_type"),
    ("system.jdbc", "pseudo_columns", RowKind::None, "table_cat table_schem table_name column_name \
        #data_type #column_size #decimal_digits #num_prec_radix column_usage remarks \
        #char_octet_length is_nullable"),
    ("system.metadata", "catalogs", RowKind::Catalog, "catalog_name connector_id connector_name"),
    ("system.metadata", "table_comments", RowKind::Table, "catalog_name schema_name table_name comment"),
    ("system.metadata", "materialized_views", RowKind::None, "catalog_name schema_name name \
        storage_catalog storage_schema storage_table freshness comment definition"),
];

const CATALOG_COLUMNS: [&str; 4] = ["catalog_name", "connector_id", "table_cat", "table_catalog"];
const NAMESPACE_COLUMNS: [&str; 3] = ["schema_name", "table_schem", "table_schema"];

const LISTED_TYPES: &str = "boolean,tinyint,smallint,integer,bigint,real,double,decimal,varchar,\
    varbinary,json,uuid,date,time,timestamp,timestamp with time zone";

impl SystemCatalog {
    /// Returns the table `namespace.name` of Trino's dialect as `session` sees it, if there is one.
    pub fn find_trino_table(
        self: &Arc<Self>,
        session: &Session,
        namespace: &str,
        name: &str,
    ) -> Option<Arc<dyn TableProvider>> {
        let (listed_catalog, namespace) = split_namespace(namespace);
        let definition = find_definition(namespace, name)?;
        let (catalog, session) = (Arc::clone(self), session.with_catalog(listed_catalog));
        let schema = create_schema(definition);
        Some(Arc::new(TrinoTable { catalog, session, definition, schema }))
    }
}

fn find_definition(namespace: &str, name: &str) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|it| (it.0, it.1) == (namespace, name))
}

fn create_schema((.., columns): &Definition) -> SchemaRef {
    let fields = columns.split(' ').map(|column| match column.split_at(1) {
        ("#", name) => Field::new(name, DataType::Int64, true),
        ("?", name) => Field::new(name, DataType::Boolean, true),
        _ => Field::new(column, DataType::Utf8View, true),
    });
    Arc::new(Schema::new(fields.collect_vec()))
}

/// The object that one row describes.
#[derive(Clone, Default)]
struct Entry {
    catalog: Arc<str>,
    namespace: Option<String>,
    table: Option<Arc<TableEntry>>,
    view_text: Option<String>,
    /// A column, and its position from 1.
    column: Option<(FieldRef, i64)>,
    value_type: Option<TrinoType>,
    is_view: bool,
}

impl Entry {
    fn get_value(&self, definition: &Definition, field: &Field) -> ScalarValue {
        match field.data_type() {
            DataType::Int64 => ScalarValue::Int64(self.get_number(field.name())),
            DataType::Boolean => ScalarValue::Boolean(None),
            _ => ScalarValue::Utf8View(self.get_text(definition, field.name())),
        }
    }

    fn get_text(&self, (namespace, _, kind, _): &Definition, name: &str) -> Option<String> {
        let column = self.column.as_ref().map(|it| &it.0);
        let text = match name {
            _ if CATALOG_COLUMNS.contains(&name) => &self.catalog,
            _ if NAMESPACE_COLUMNS.contains(&name) => self.namespace.as_deref()?,
            "connector_name" if &*self.catalog == SYSTEM_CATALOG => SYSTEM_CATALOG,
            "connector_name" => "iceberg",
            "table_name" => &self.table.as_ref()?.name,
            "table_type" if self.is_view => "VIEW",
            "table_type" if *namespace == INFORMATION_SCHEMA => "BASE TABLE",
            "table_type" => "TABLE",
            "view_definition" => self.view_text.as_deref()?,
            "column_name" => return Some(column?.name().to_lowercase()),
            "comment" | "remarks" => get_column_comment(column?)?,
            "is_nullable" if column?.is_nullable() => "YES",
            "is_nullable" => "NO",
            "data_type" | "type_name" => {
                let name = format_type_name(self.value_type.as_ref()?);
                return Some(if *kind == RowKind::Type { remove_parameters(&name) } else { name });
            }
            _ => return None,
        };
        Some(text.to_owned())
    }

    fn get_number(&self, name: &str) -> Option<i64> {
        use TrinoType::*;
        let value_type = self.value_type.as_ref()?;
        let (jdbc_type, size) = describe_for_jdbc(value_type);
        match (name, value_type) {
            ("data_type", _) => Some(jdbc_type),
            ("column_size" | "precision", _) => size,
            ("char_octet_length", Varchar(_) | Varbinary) => size,
            ("decimal_digits", Decimal(_, digits) | Time(digits) | Timestamp(digits))
            | ("decimal_digits", TimestampTz(digits, _)) => Some((*digits).into()),
            ("num_prec_radix", Real | Double) => Some(2),
            ("num_prec_radix", _) => value_type.is_number().then_some(10),
            ("buffer_length", _) => Some(0),
            ("searchable", _) => Some(3),
            ("nullable", _) => {
                Some(self.column.as_ref().is_none_or(|it| it.0.is_nullable()).into())
            }
            ("ordinal_position", _) => Some(self.column.as_ref()?.1),
            _ => None,
        }
    }
}

/// Listings write a decimal without the space that a result's description has.
pub fn format_type_name(value_type: &TrinoType) -> String {
    let name = value_type.to_string();
    let mut parts = name.split("decimal(");
    let first = parts.next().map(str::to_owned).into_iter();
    first.chain(parts.map(|part| part.replacen(", ", ",", 1))).join("decimal(")
}

fn remove_parameters(name: &str) -> String {
    name.split(['(', ')']).step_by(2).collect()
}

/// Returns the constant of `java.sql.Types`, and the size in digits, bits or characters.
fn describe_for_jdbc(value_type: &TrinoType) -> (i64, Option<i64>) {
    use TrinoType::*;
    let add_fraction = |length: i64, digits: u8| Some(length + i64::from(digits + digits.min(1)));
    match *value_type {
        Boolean => (16, None),
        TinyInt => (-6, Some(3)),
        SmallInt => (5, Some(5)),
        Integer => (4, Some(10)),
        BigInt => (-5, Some(19)),
        Real => (7, Some(24)),
        Double => (8, Some(53)),
        Decimal(precision, _) => (3, Some(precision.into())),
        Varchar(length) => (12, Some(length.map_or(i32::MAX.into(), i64::from))),
        Varbinary => (-3, Some(i32::MAX.into())),
        Date => (91, Some(14)),
        Time(digits) => (92, add_fraction(8, digits)),
        Timestamp(digits) => (93, add_fraction(22, digits)),
        TimestampTz(digits, _) => (2014, add_fraction(28, digits)),
        Array(_) => (2003, None),
        _ => (2000, None),
    }
}

struct TrinoTable {
    catalog: Arc<SystemCatalog>,
    session: Session,
    definition: &'static Definition,
    schema: SchemaRef,
}

impl fmt::Debug for TrinoTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.definition.0, self.definition.1)
    }
}

impl TrinoTable {
    /// Returns the catalogs whose objects may pass `filters`. `information_schema` has only one.
    fn select_catalogs(
        &self,
        state: &dyn datafusion::catalog::Session,
        filters: &[Expr],
    ) -> DataFusionResult<Vec<Entry>> {
        let names = match self.definition.0 {
            INFORMATION_SCHEMA => vec![self.session.get_database()],
            _ => self.session.list_catalog_names(),
        };
        let entries = names.into_iter().map(|it| Entry { catalog: it.into(), ..Entry::default() });
        let is_on_catalog = |filter: &&Expr| {
            filter.column_refs().iter().all(|it| CATALOG_COLUMNS.contains(&&*it.name))
        };
        self.filter_entries(state, filters.iter().filter(is_on_catalog), entries.collect())
    }

    fn filter_entries<'a>(
        &self,
        state: &dyn datafusion::catalog::Session,
        filters: impl Iterator<Item = &'a Expr>,
        mut entries: Vec<Entry>,
    ) -> DataFusionResult<Vec<Entry>> {
        for filter in filters {
            let names = self.create_rows(&entries, self.schema())?;
            let filter =
                state.create_physical_expr(filter.clone(), &DFSchema::try_from(self.schema())?)?;
            // The plan applies the filter again, and raises any error that it has for a row.
            if let Ok(matches) = filter.evaluate(&names).and_then(|it| it.into_array(entries.len()))
            {
                let mut matches = matches.as_boolean().iter();
                entries.retain(|_| matches.next() == Some(Some(true)));
            }
        }
        Ok(entries)
    }

    /// Returns the namespaces or the tables in the catalog of `session`.
    async fn list_objects(&self, session: Session) -> Result<Vec<Entry>> {
        let base = Entry { catalog: session.get_database().into(), ..Entry::default() };
        if self.definition.2 == RowKind::Namespace {
            let names = self.catalog.list_namespaces(&session).await?;
            let names = names.into_iter().chain([INFORMATION_SCHEMA.to_owned()]).sorted().dedup();
            return Ok(names.map(|name| Entry { namespace: Some(name), ..base.clone() }).collect());
        }
        let tables = self.catalog.list_tables(&session).await?;
        let own_tables = DEFINITIONS.iter().filter(|it| it.0 == INFORMATION_SCHEMA);
        let own_tables = own_tables.map(|it| TableEntry::create_virtual(it.0, it.1));
        let entries = own_tables.chain(tables).map(|table| Entry {
            namespace: Some(table.namespace.clone()),
            is_view: table.kind == TableKind::View,
            table: Some(Arc::new(table)),
            ..base.clone()
        });
        Ok(entries.filter(|entry| entry.is_view || self.definition.2 != RowKind::View).collect())
    }

    /// Returns the rows of `catalogs` without loading any table. For columns, it returns their tables.
    async fn list_entries(&self, catalogs: Vec<Entry>) -> Result<Vec<Entry>> {
        let base = Entry::default();
        Ok(match self.definition.2 {
            RowKind::Catalog => {
                let system = Entry { catalog: SYSTEM_CATALOG.into(), ..base };
                catalogs.into_iter().chain([system]).unique_by(|it| it.catalog.clone()).collect()
            }
            RowKind::Namespace | RowKind::Table | RowKind::View | RowKind::Column => {
                let names = catalogs.iter().map(|it| &*it.catalog).collect();
                list_catalogs(&self.session, names, |it| self.list_objects(it)).await?
            }
            RowKind::TableType => {
                [false, true].map(|is_view| Entry { is_view, ..base.clone() }).into()
            }
            RowKind::Type => (LISTED_TYPES.split(','))
                .map(|name| Entry { value_type: TrinoType::parse(name).ok(), ..base.clone() })
                .collect(),
            RowKind::None => Vec::new(),
        })
    }

    async fn load_details(&self, mut entries: Vec<Entry>) -> Result<Vec<Entry>> {
        let tables = entries.iter().filter_map(|entry| entry.table.as_deref()).collect_vec();
        match self.definition.2 {
            RowKind::View => {
                let texts =
                    self.catalog.load_view_texts(&self.session, tables, &mut Vec::new()).await?;
                entries.iter_mut().zip(texts).for_each(|(entry, text)| entry.view_text = text);
                Ok(entries)
            }
            RowKind::Column => {
                let schemas = self
                    .catalog
                    .load_schemas(
                        &self.session,
                        tables.iter().copied().cloned().collect(),
                        tables.len() == 1,
                        &mut Vec::new(),
                    )
                    .await?;
                let mut columns = Vec::new();
                for ((entry, table), schema) in entries.iter().zip(tables).zip(schemas) {
                    let definition = find_definition(&table.namespace, &table.name);
                    let schema = definition.map_or(schema, create_schema);
                    columns.extend(schema.fields().iter().zip(1..).map(|(field, position)| {
                        Entry {
                            column: Some((field.clone(), position)),
                            value_type: Some(TrinoType::from_field(field)),
                            ..entry.clone()
                        }
                    }));
                }
                Ok(columns)
            }
            _ => Ok(entries),
        }
    }

    fn create_rows(&self, entries: &[Entry], schema: SchemaRef) -> DataFusionResult<RecordBatch> {
        let columns = schema.fields().iter().map(|field| match entries {
            [] => Ok(new_empty_array(field.data_type())),
            _ => ScalarValue::iter_to_array(
                entries.iter().map(|entry| entry.get_value(self.definition, field)),
            ),
        });
        let options = RecordBatchOptions::new().with_row_count(Some(entries.len()));
        Ok(RecordBatch::try_new_with_options(schema.clone(), columns.try_collect()?, &options)?)
    }
}

#[async_trait]
impl TableProvider for TrinoTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> DataFusionResult<Vec<TableProviderFilterPushDown>> {
        let is_name = |name: &str| {
            name == "table_name"
                || CATALOG_COLUMNS.contains(&name)
                || NAMESPACE_COLUMNS.contains(&name)
        };
        let classify = |filter: &&Expr| match !filter.is_volatile()
            && filter.column_refs().iter().all(|it| is_name(&it.name))
        {
            true => TableProviderFilterPushDown::Inexact,
            false => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(classify).collect())
    }

    async fn scan(
        &self,
        state: &dyn datafusion::catalog::Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        let wrap_error = |error| DataFusionError::External(Box::new(error));
        let catalogs = self.select_catalogs(state, filters)?;
        let entries = self.list_entries(catalogs).await.map_err(wrap_error)?;
        let entries = self.filter_entries(state, filters.iter(), entries)?;
        let entries = self.load_details(entries).await.map_err(wrap_error)?;
        let schema = match projection {
            Some(indexes) => Arc::new(self.schema.project(indexes)?),
            None => self.schema(),
        };
        let rows = self.create_rows(&entries, schema.clone())?;
        Ok(MemorySourceConfig::try_new_exec(&[vec![rows]], schema, None)?)
    }
}
