//! What one catalog query sees: the objects of the lake with their OIDs, read on first use.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::{Schema, SchemaRef};
use futures::FutureExt;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_sql::names::{parse_qualified_name, quote_identifier};
use shoal_sql::{Session, TEMPORARY_NAMESPACE};
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_64;

use crate::backends::{Backend, BackendRequest};
use crate::constants::Constants;
use crate::definitions::{DEFINITIONS, Definition, INFORMATION_SCHEMA, PG_CATALOG};
use crate::lanes::{Attempt, create_cancelled_error};
use crate::memory::{PARSER_BYTES_PER_BYTE, check_limits, reserve_bytes};
use crate::type_catalog::{
    find_function_name, find_type_by_name, find_type_by_oid, format_catalog_type, list_functions,
};
use crate::value::{ObjectKind, Row, Value};
use crate::{SettingChange, SystemCatalog, TableEntry, TableKind};

/// The role that owns every object. `definitions.sql` has both values too.
const OWNER: (i64, &str) = (10, "shoal");
const PG_CATALOG_OID: i64 = 11;

/// PostgreSQL reserves the lower OIDs, and some clients hold an OID in a signed 32-bit integer.
const OID_RANGE: std::ops::Range<i64> = 16_384..1 << 31;

/// Bounds the work of a query: it counts every row that was ever examined.
const MAX_PROCESSED_BYTES: usize = 512 << 20;

pub(crate) struct Context {
    pub(crate) session: Session,
    pub(crate) process_id: Option<i32>,
    pub(crate) setting_changes: RefCell<Vec<SettingChange>>,
    /// See [`crate::CatalogResult::omissions`].
    pub(crate) omissions: RefCell<Vec<String>>,
    /// The session after `setting_changes`.
    pub(crate) changed_session: RefCell<Session>,
    catalog: Arc<SystemCatalog>,
    constants: Constants,
    attempt: Arc<Attempt>,
    processed_bytes: Cell<usize>,
    namespaces: OnceCell<Result<Vec<String>>>,
    tables: OnceCell<Result<Tables>>,
    schemas: RefCell<HashMap<i64, SchemaRef>>,
}

/// The tables that the session may see, the system tables included.
#[derive(Default)]
pub(crate) struct Tables {
    by_oid: HashMap<i64, TableEntry>,
    oids: BTreeMap<(String, String), i64>,
}

impl Tables {
    pub(crate) fn get_table(&self, oid: i64) -> Option<&TableEntry> {
        self.by_oid.get(&oid)
    }

    /// Returns the tables in the order of their names.
    pub(crate) fn list_tables(&self) -> impl Iterator<Item = (i64, &TableEntry)> {
        self.oids.values().map(|oid| (*oid, &self.by_oid[oid]))
    }

    fn add_table(&mut self, table: TableEntry) {
        let mut oid = derive_table_oid(&table.namespace, &table.name);
        while self.by_oid.contains_key(&oid) {
            oid = hash_name(&oid.to_string());
        }
        self.oids.insert((table.namespace.clone(), table.name.clone()), oid);
        self.by_oid.insert(oid, table);
    }
}

impl Context {
    pub(crate) fn new(
        catalog: Arc<SystemCatalog>,
        session: Session,
        constants: Constants,
        process_id: Option<i32>,
        attempt: Arc<Attempt>,
    ) -> Self {
        Self {
            changed_session: RefCell::new(session.clone()),
            session,
            process_id,
            setting_changes: RefCell::default(),
            omissions: RefCell::default(),
            catalog,
            constants,
            attempt,
            processed_bytes: Cell::new(0),
            namespaces: OnceCell::new(),
            tables: OnceCell::new(),
            schemas: RefCell::default(),
        }
    }

    /// Fails once the query has processed too much, holds too much or has been stopped.
    pub(crate) fn charge_bytes(&self, byte_count: usize) -> Result<()> {
        self.processed_bytes.update(|total| total + byte_count);
        if self.processed_bytes.get() > MAX_PROCESSED_BYTES {
            let limit = MAX_PROCESSED_BYTES >> 20;
            let message = format!("the catalog query processed more than {limit} MiB of rows");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        check_limits()
    }

    pub(crate) fn charge_value(&self, value: Value) -> Result<Value> {
        self.charge_bytes(value.count_bytes()).map(|()| value)
    }

    pub(crate) fn charge_row(&self, row: Row) -> Result<Row> {
        self.charge_bytes(row.iter().map(Value::count_bytes).sum()).map(|()| row)
    }

    fn wait_for<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome =
            Handle::current().block_on(self.attempt.cancellation.run_until_cancelled(future));
        outcome.ok_or_else(create_cancelled_error)?
    }

    pub(crate) fn list_namespaces(&self) -> Result<&Vec<String>> {
        let namespaces = self.namespaces.get_or_init(|| {
            let namespaces = self.wait_for(self.catalog.list_namespaces(&self.session))?;
            let system_namespaces = [PG_CATALOG, INFORMATION_SCHEMA].map(String::from);
            Ok(system_namespaces.into_iter().chain(namespaces).unique().collect())
        });
        namespaces.as_ref().map_err(Error::clone)
    }

    pub(crate) fn get_tables(&self) -> Result<&Tables> {
        let tables = self.tables.get_or_init(|| {
            let system_tables =
                DEFINITIONS.iter().map(|it| TableEntry::create_virtual(&it.namespace, &it.name));
            let mut lake_tables = self.wait_for(
                self.catalog.collect_tables(&self.session, &mut self.omissions.borrow_mut()),
            )?;
            lake_tables
                .retain(|table| ![PG_CATALOG, INFORMATION_SCHEMA].contains(&&*table.namespace));
            let mut tables = Tables::default();
            let metadata_tables = self.find_metadata_tables(&lake_tables);
            system_tables
                .chain(lake_tables)
                .chain(metadata_tables)
                .for_each(|table| tables.add_table(table));
            Ok(tables)
        });
        tables.as_ref().map_err(Error::clone)
    }

    /// Returns the metadata tables of `tables` that the query identifies.
    fn find_metadata_tables(&self, tables: &[TableEntry]) -> Vec<TableEntry> {
        let suffixes = self.catalog.source.list_metadata_suffixes();
        (tables
            .iter()
            .filter(|table| !table.is_view() && !table.is_temporary())
            .cartesian_product(suffixes))
        .map(|(table, suffix)| TableEntry {
            name: format!("{}{suffix}", table.name),
            kind: TableKind::Metadata,
            ..table.clone()
        })
        .filter(|table| {
            self.constants
                .identifies_table(&table.name, derive_table_oid(&table.namespace, &table.name))
        })
        .collect()
    }

    /// Returns the SQL of those of `oids` that are views of the lake.
    pub(crate) fn load_view_texts(
        &self,
        oids: impl Iterator<Item = i64>,
    ) -> Result<HashMap<i64, String>> {
        let tables = self.get_tables()?;
        let views = oids.filter_map(|oid| Some((oid, tables.get_table(oid)?)));
        let (oids, views): (Vec<_>, _) = views.filter(|(_, it)| it.kind == TableKind::View).unzip();
        let texts = self.wait_for(self.catalog.load_view_texts(
            &self.session,
            views,
            &mut self.omissions.borrow_mut(),
        ))?;
        Ok(oids.into_iter().zip(texts).filter_map(|(oid, text)| Some((oid, text?))).collect())
    }

    /// Loads the schemas that [`Self::get_schema`] will be asked for, concurrently.
    pub(crate) fn load_schemas(&self, oids: impl Iterator<Item = i64>) -> Result<()> {
        let mut schemas = self.schemas.borrow_mut();
        let (mut missing_oids, mut missing_tables) = (Vec::new(), Vec::new());
        for oid in oids.unique().filter(|oid| !schemas.contains_key(oid)).collect_vec() {
            let Some(table) = self.get_tables()?.get_table(oid) else { continue };
            if let Some(definition) = Definition::find_by_name(&table.namespace, &table.name) {
                let fields = definition.columns.iter().map(|it| it.sql_type.create_field(&it.name));
                schemas.insert(oid, Arc::new(Schema::new(fields.collect_vec())));
            } else {
                missing_oids.push(oid);
                missing_tables.push(table.clone());
            }
        }
        let is_named = matches!((&missing_tables[..], &missing_oids[..]), ([table], [oid])
            if self.constants.names_table(&table.name, *oid));
        let loaded = self.wait_for(self.catalog.load_schemas(
            &self.session,
            missing_tables,
            is_named,
            &mut self.omissions.borrow_mut(),
        ))?;
        schemas.extend(missing_oids.into_iter().zip(loaded));
        Ok(())
    }

    pub(crate) fn get_schema(&self, oid: i64) -> Option<SchemaRef> {
        self.schemas.borrow().get(&oid).cloned()
    }

    /// Returns the owner of all objects and the session's user. Other users are not revealed.
    pub(crate) fn list_roles(&self) -> Vec<(i64, &str)> {
        let user = self.session.get_effective_user();
        [OWNER, (hash_name(user), user)].into_iter().unique_by(|(_, name)| *name).collect()
    }

    /// Applies `request` to the connections whose queries the session's user may manage.
    pub(crate) fn request_backends(&self, request: BackendRequest) -> Result<Vec<Backend>> {
        self.attempt.has_side_effects.fetch_or(request.is_cancellation, Relaxed);
        let user = self.session.get_grants().get_visible_owner().map(str::to_owned);
        self.wait_for(self.catalog.backends.run_request(BackendRequest { user, ..request }).map(Ok))
    }

    pub(crate) fn cancel_query(&self, query_id: QueryId) -> Result<bool> {
        self.attempt.has_side_effects.store(true, Relaxed);
        self.wait_for(self.catalog.backends.cancel_query(self.session.get_user(), query_id))
    }

    /// Returns the OID of the table that an unqualified `name` denotes.
    fn find_unqualified_table(&self, name: &str) -> Result<Option<i64>> {
        let tables = self.get_tables()?;
        let listed = self.session.get_search_path();
        let implicit = [TEMPORARY_NAMESPACE, PG_CATALOG].map(String::from);
        let mut path = implicit.into_iter().filter(|it| !listed.contains(it)).chain(listed.clone());
        Ok(path.find_map(|namespace| tables.oids.get(&(namespace, name.to_owned())).copied()))
    }

    /// Returns whether the table's name needs no namespace, or `None` if there is no such table.
    pub(crate) fn is_table_visible(&self, oid: i64) -> Result<Option<bool>> {
        let Some(table) = self.get_tables()?.get_table(oid) else { return Ok(None) };
        Ok(Some(self.find_unqualified_table(&table.name)? == Some(oid)))
    }

    /// Returns the OID of the object that `text` names in SQL syntax.
    pub(crate) fn find_object(&self, kind: ObjectKind, text: &str) -> Result<Option<i64>> {
        reserve_bytes(text.len() * PARSER_BYTES_PER_BYTE)?;
        let parts = parse_qualified_name(text).unwrap_or_default();
        let parts = match (kind, &parts[..]) {
            (ObjectKind::Class, [database, _, _]) | (ObjectKind::Namespace, [database, _])
                if self.session.resolve_catalog(database) == Ok(self.session.get_catalog()) =>
            {
                &parts[1..]
            }
            (_, parts) => parts,
        };
        Ok(match (kind, parts) {
            (ObjectKind::Type, _) => find_type_by_name(text).map(|it| it.oid().into()),
            (ObjectKind::Class, [name]) => self.find_unqualified_table(name)?,
            (ObjectKind::Class, [namespace, name]) => {
                self.get_tables()?.oids.get(&(namespace.clone(), name.clone())).copied()
            }
            (ObjectKind::Namespace, [name]) => {
                self.list_namespaces()?.contains(name).then(|| get_namespace_oid(name))
            }
            (ObjectKind::Role, [name]) => {
                self.list_roles().into_iter().find(|role| role.1 == name).map(|role| role.0)
            }
            (ObjectKind::Function, [.., name]) => {
                list_functions().find(|function| function.1 == *name).map(|function| function.0)
            }
            _ => None,
        })
    }

    /// Casts `text`, a name or a number, to an OID alias type.
    pub(crate) fn resolve_object(&self, kind: ObjectKind, text: &str) -> Result<i64> {
        if let Ok(oid) = text.parse::<u32>() {
            return Ok(oid.into());
        }
        let oid = self.find_object(kind, text)?;
        if oid.is_none()
            && kind == ObjectKind::Class
            && let Some([.., namespace, name]) = parse_qualified_name(text).as_deref()
            && ![PG_CATALOG, INFORMATION_SCHEMA].contains(&namespace.as_str())
        {
            self.session
                .get_grants()
                .check_table(&self.session.qualify_namespace(namespace), name)?;
        }
        oid.ok_or_else(|| {
            let (error_kind, noun) = match kind {
                ObjectKind::Class => (ErrorKind::UndefinedTable, "table"),
                ObjectKind::Type => (ErrorKind::InvalidQuery, "type"),
                ObjectKind::Namespace => (ErrorKind::InvalidQuery, "schema"),
                ObjectKind::Role => (ErrorKind::InvalidQuery, "role"),
                ObjectKind::Function => (ErrorKind::UndefinedFunction, "function"),
            };
            Error::new(error_kind, format!("{noun} {text:?} does not exist"))
        })
    }

    /// Casts an OID alias to text. An OID that denotes no object is printed as a number.
    pub(crate) fn format_object(&self, kind: ObjectKind, oid: i64) -> Result<String> {
        let name = match kind {
            _ if oid == 0 => Some("-".to_owned()),
            ObjectKind::Class => {
                let is_visible = self.is_table_visible(oid)? == Some(true);
                self.get_tables()?.get_table(oid).map(|table| {
                    let parts = [&table.namespace, &table.name].into_iter();
                    parts.skip(is_visible.into()).map(|part| quote_identifier(part)).join(".")
                })
            }
            ObjectKind::Type => find_type_by_oid(oid).map(|it| format_catalog_type(&it, -1)),
            ObjectKind::Namespace => {
                let mut names = self.list_namespaces()?.iter();
                names.find(|name| get_namespace_oid(name) == oid).map(|it| quote_identifier(it))
            }
            ObjectKind::Role => {
                self.list_roles().iter().find(|role| role.0 == oid).map(|role| role.1.to_owned())
            }
            ObjectKind::Function => find_function_name(oid),
        };
        Ok(name.unwrap_or_else(|| oid.to_string()))
    }
}

pub(crate) fn get_namespace_oid(name: &str) -> i64 {
    if name == PG_CATALOG { PG_CATALOG_OID } else { hash_name(name) }
}

pub(crate) fn derive_table_oid(namespace: &str, name: &str) -> i64 {
    hash_name(&format!("{namespace}\0{name}"))
}

/// An OID depends only on the name, so that it is the same at every node and in every query.
pub(crate) fn hash_name(name: &str) -> i64 {
    let range_size = (OID_RANGE.end - OID_RANGE.start) as u64;
    OID_RANGE.start + (xxh3_64(name.as_bytes()) % range_size) as i64
}
