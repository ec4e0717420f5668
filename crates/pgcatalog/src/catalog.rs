//! The entry points, which also enforce a session's grants.

use std::collections::BTreeSet;
use std::future::ready;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::record_batch::RecordBatch;
use async_trait::async_trait;
use datafusion::scalar::ScalarValue;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::{AccountLease, Error, ErrorKind, Result, qualify_namespace, split_namespace};
use shoal_sql::{
    Description, Query, STAGED_TABLE, Session, StagedKind, StagedPhase, StagedWrite,
    TEMPORARY_NAMESPACE, convert_error,
};

use crate::constants::Constants;
use crate::context::Context;
use crate::definitions::{INFORMATION_SCHEMA, PG_CATALOG};
use crate::interpreter::CompiledQuery;
use crate::lanes::Lanes;
use crate::{Backends, SettingChange};

const MAX_CONCURRENT_SCHEMA_LOADS: usize = 32;
const MAX_CONCURRENT_NAMESPACE_LOOKUPS: usize = 32;

type DetailLoad<'a, T> = BoxFuture<'a, Result<Option<T>>>;

/// A table in a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableEntry {
    /// The catalog, or `None` for the default one.
    pub catalog: Option<String>,
    /// The namespace, which clients call a schema.
    pub namespace: String,
    /// The name within `namespace`.
    pub name: String,
    /// Where its rows come from.
    pub kind: TableKind,
}

/// The origin of a table's rows. Clients see all kinds but the first as views.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TableKind {
    /// A table of the lake.
    Table,
    /// A view of the lake.
    View,
    /// A description of a table of the lake. Only a query that names it sees it.
    Metadata,
    /// The node computes its rows. It is listed to every user.
    Virtual,
    /// It stands for the tables of a namespace that the node may not list, and has no name. Only a
    /// [`MetadataSource`] returns it.
    Unlisted,
}

impl TableEntry {
    /// Creates the entry of a table that is the same in every catalog.
    pub(crate) fn create_virtual(namespace: &str, name: &str) -> Self {
        let (namespace, name) = (namespace.to_owned(), name.to_owned());
        Self { catalog: None, namespace, name, kind: TableKind::Virtual }
    }

    /// See [`qualify_namespace`].
    pub fn qualify_namespace(&self) -> String {
        qualify_namespace(self.catalog.as_deref(), &self.namespace)
    }

    /// Returns whether clients see it as a view.
    pub fn is_view(&self) -> bool {
        self.kind != TableKind::Table
    }

    /// Returns whether it belongs to the session that listed it.
    pub fn is_temporary(&self) -> bool {
        self.namespace == TEMPORARY_NAMESPACE
    }

    fn is_staged(&self, staged: &StagedWrite) -> bool {
        self.name == staged.name && self.qualify_namespace() == staged.namespace
    }
}

/// Returns the write by which the transaction of `session` has created or dropped a table.
fn find_staged_definition(session: &Session) -> Option<&StagedWrite> {
    let staged = session.get_staged_write();
    staged.filter(|it| it.phase == StagedPhase::Open && it.kind.discards_table())
}

/// The tables that queries can read, whatever the user. The default `catalog` is `None`.
#[async_trait]
pub trait MetadataSource: Send + Sync + 'static {
    /// Returns the namespaces of `catalog`.
    async fn list_namespaces(&self, catalog: Option<&str>) -> Result<Vec<String>>;

    /// Returns whether one qualified namespace has a table or a view.
    async fn has_tables(&self, namespace: &str) -> Result<bool>;

    /// Returns the tables and views of `catalog`.
    async fn list_tables(&self, catalog: Option<&str>) -> Result<Vec<TableEntry>>;

    /// Returns what follows a table's name in the name of each of its metadata tables.
    fn list_metadata_suffixes(&self) -> Vec<&'static str>;

    /// Returns the namespace and the name of each virtual table.
    fn list_virtual_tables(&self) -> Vec<(String, String)>;

    /// Returns the current columns of `table`, or `None` if it has been dropped.
    async fn load_schema(&self, table: &TableEntry) -> Result<Option<SchemaRef>>;

    /// Returns the SQL of `view`, or `None` if it is no longer a view.
    async fn load_view_text(&self, view: &TableEntry) -> Result<Option<String>>;
}

/// The node's limits on each query, which also apply to a catalog query.
pub trait QueryLimiter: Send + Sync + 'static {
    /// Opens the account of one statement of `session`.
    fn open_account(&self, session: &Session) -> AccountLease;

    /// Returns how long a statement of `session` may run.
    fn get_run_time(&self, session: &Session) -> Duration;
}

/// The outcome of a catalog query.
#[derive(Debug)]
pub struct CatalogResult {
    /// All the rows, under the client-facing column names.
    pub rows: RecordBatch,
    /// The changes that the caller must apply to the session, in order.
    pub setting_changes: Vec<SettingChange>,
    /// A message for each table or namespace that the rows may lack, with the cause.
    pub omissions: Vec<String>,
}

impl CatalogResult {
    /// Returns the schema under which the rows are saved. It carries the setting changes to a
    /// client that keeps its session itself, for [`SettingChange::read_changes`].
    pub fn create_annotated_schema(&self) -> SchemaRef {
        let mut schema = Schema::clone(&self.rows.schema());
        SettingChange::write_changes(&self.setting_changes, &mut schema);
        Arc::new(schema)
    }
}

/// Lists a lake's tables for one node, and answers queries on the system tables.
pub struct SystemCatalog {
    pub(crate) source: Arc<dyn MetadataSource>,
    pub(crate) backends: Arc<Backends>,
    limiter: Arc<dyn QueryLimiter>,
    lanes: Lanes,
}

impl SystemCatalog {
    /// Creates a catalog without reading `source`.
    pub fn new(
        source: Arc<dyn MetadataSource>,
        backends: Arc<Backends>,
        limiter: Arc<dyn QueryLimiter>,
    ) -> Arc<Self> {
        Arc::new(Self { source, backends, limiter, lanes: Lanes::default() })
    }

    /// Returns the namespaces that the user of `session` may see in its catalog, in order.
    pub async fn list_namespaces(&self, session: &Session) -> Result<Vec<String>> {
        let namespaces = match session.get_grants().can_list_catalog(session.get_catalog()) {
            true => self.source.list_namespaces(session.get_catalog()).await?.into_iter(),
            false => Vec::new().into_iter(),
        };
        let is_visible =
            |it: &String| session.get_grants().can_list_namespace(&session.qualify_namespace(it));
        let virtual_namespaces = self.source.list_virtual_tables().into_iter().map(|it| it.0);
        let temporary_namespace =
            session.list_temporary_objects().map(|_| TEMPORARY_NAMESPACE.to_owned());
        let own_namespaces = virtual_namespaces.chain(temporary_namespace);
        Ok(namespaces.filter(is_visible).chain(own_namespaces).sorted().dedup().collect())
    }

    /// Returns `session` with the missing namespaces that `current_schema()` skips, or with the error
    /// of their lookup.
    pub async fn resolve_search_path(&self, session: &Session) -> Session {
        let timeout = self.limiter.get_run_time(session);
        let look_up_namespace = |name: String| async {
            let exists = apply_run_time(timeout, self.has_namespace(session, &name)).await?;
            Result::<_>::Ok((name, exists))
        };
        let lookups = stream::iter(session.get_search_path())
            .map(look_up_namespace)
            .buffered(MAX_CONCURRENT_NAMESPACE_LOOKUPS);
        let missing = lookups.try_take_while(|(_, exists)| ready(Ok(!exists))).map_ok(|it| it.0);
        session.clone().with_missing_namespaces(missing.try_collect().await)
    }

    /// Returns whether the namespace `name` exists and the user of `session` may see it.
    async fn has_namespace(&self, session: &Session, name: &str) -> Result<bool> {
        // Tools count on `public`, which every new database of PostgreSQL has.
        let is_built_in = [PG_CATALOG, INFORMATION_SCHEMA, "public"].contains(&name)
            || self.source.list_virtual_tables().iter().any(|(namespace, _)| namespace == name);
        let qualified = session.qualify_namespace(name);
        if is_built_in || !session.get_grants().can_list_namespace(&qualified) {
            return Ok(is_built_in);
        }
        match self.source.has_tables(&qualified).await {
            // A catalog may forbid the listing of a namespace whether or not it exists.
            Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(self
                .source
                .list_namespaces(session.get_catalog())
                .await?
                .iter()
                .any(|namespace| namespace == name)),
            has_tables => has_tables,
        }
    }

    /// Returns the tables that the user of `session` may read in its catalog, in order.
    pub async fn list_tables(&self, session: &Session) -> Result<Vec<TableEntry>> {
        self.collect_tables(session, &mut Vec::new()).await
    }

    /// Like [`Self::list_tables`]. It adds to `omissions`, as [`CatalogResult`] has them.
    pub(crate) async fn collect_tables(
        &self,
        session: &Session,
        omissions: &mut Vec<String>,
    ) -> Result<Vec<TableEntry>> {
        let (catalog, grants) = (session.get_catalog(), session.get_grants());
        let mut tables = match grants.can_list_catalog(catalog) {
            true => self.source.list_tables(catalog).await?,
            false => Vec::new(),
        };
        let unlisted = tables.extract_if(.., |it| it.kind == TableKind::Unlisted);
        omissions.extend(unlisted.filter(|it| grants.can_list_namespace(&it.qualify_namespace())).map(|it| {
            format!("the tables of schema {:?} are omitted, because the catalog forbids their listing", it.namespace)
        }));
        if let Some(staged) = find_staged_definition(session) {
            let (staged_catalog, namespace) = split_namespace(&staged.namespace);
            tables.retain(|table| !table.is_staged(staged));
            if matches!(staged.kind, StagedKind::Create(..)) && staged_catalog == catalog {
                let entry = TableEntry::create_virtual(namespace, &staged.name);
                tables.push(TableEntry {
                    catalog: catalog.map(str::to_owned),
                    kind: TableKind::Table,
                    ..entry
                });
            }
        }
        tables.retain(|table| grants.can_read_table(&table.qualify_namespace(), &table.name));
        let virtual_tables =
            (self.source.list_virtual_tables().into_iter()).map(|(namespace, name)| TableEntry {
                catalog: catalog.map(str::to_owned),
                ..TableEntry::create_virtual(&namespace, &name)
            });
        let temporary_tables = session.list_temporary_objects().map(|(name, object)| TableEntry {
            catalog: catalog.map(str::to_owned),
            kind: if object.get_view().is_some() { TableKind::View } else { TableKind::Table },
            ..TableEntry::create_virtual(TEMPORARY_NAMESPACE, name)
        });
        tables.retain(|table| !table.is_temporary());
        let entries = virtual_tables.chain(temporary_tables).chain(tables);
        Ok(entries.unique_by(|it| (it.namespace.clone(), it.name.clone())).sorted().collect())
    }

    /// Returns the schema of each of `tables`, which come from [`Self::list_tables`].
    ///
    /// A table that was dropped has no columns. Unless the client asked for only that table
    /// (`is_named`), neither has one that is forbidden or corrupt, or needs an unsupported feature, so
    /// that it does not hide the others. `omissions` gets a message for each of those.
    pub async fn load_schemas(
        &self,
        session: &Session,
        tables: Vec<TableEntry>,
        is_named: bool,
        omissions: &mut Vec<String>,
    ) -> Result<Vec<SchemaRef>> {
        let find_schema = |name| {
            ready(Ok(session.find_temporary_object(name).map(|it| it.schema.clone()))).boxed()
        };
        let loads = tables.iter().map(|table| match find_staged_definition(session) {
            _ if table.is_temporary() => find_schema(table.name.as_str()),
            Some(staged) if table.is_staged(staged) => find_schema(STAGED_TABLE),
            _ => self.source.load_schema(table),
        });
        let loads = tables.iter().zip(loads).collect();
        let schemas = self.collect_details(loads, is_named, omissions).await?.into_iter();
        Ok(schemas.map(|schema| schema.unwrap_or_else(|| Arc::new(Schema::empty()))).collect())
    }

    /// Returns the SQL of each of `views`, or `None` where it cannot be read.
    pub(crate) async fn load_view_texts(
        &self,
        session: &Session,
        views: Vec<&TableEntry>,
        omissions: &mut Vec<String>,
    ) -> Result<Vec<Option<String>>> {
        let find_text = |name| Some(session.find_temporary_object(name)?.get_view()?.sql.clone());
        let loads = views.iter().map(|view| match view.is_temporary() {
            true => ready(Ok(find_text(&view.name))).boxed(),
            false => self.source.load_view_text(view),
        });
        let loads = views.iter().copied().zip(loads).collect();
        self.collect_details(loads, false, omissions).await
    }

    /// Returns the result of each of `loads`, or `None` after an error that describes only its table.
    /// Any other error may be a failure of the catalog.
    async fn collect_details<T>(
        &self,
        loads: Vec<(&TableEntry, DetailLoad<'_, T>)>,
        is_named: bool,
        omissions: &mut Vec<String>,
    ) -> Result<Vec<Option<T>>> {
        use ErrorKind::{
            Corrupt, LimitExceeded, MissingFile, PermissionDenied, UndefinedTable, Unsupported,
        };
        let table_error_kinds: &[_] = match is_named {
            true => &[UndefinedTable],
            false => &[
                Corrupt,
                LimitExceeded,
                MissingFile,
                PermissionDenied,
                UndefinedTable,
                Unsupported,
            ],
        };
        let (tables, loads): (Vec<_>, Vec<_>) = loads.into_iter().unzip();
        let mut results = stream::iter(loads).buffered(MAX_CONCURRENT_SCHEMA_LOADS);
        let (mut details, mut denying_catalogs) = (Vec::new(), BTreeSet::new());
        while let Some(result) = results.next().await {
            details.push(match result {
                Err(error) if table_error_kinds.contains(&error.kind) => {
                    tracing::debug!(%error, "a table is listed without its details");
                    let TableEntry { catalog, namespace, name, .. } = tables[details.len()];
                    if error.kind == PermissionDenied {
                        denying_catalogs.insert(catalog.as_deref());
                    }
                    if error.kind != UndefinedTable {
                        omissions.push(format!(
                            "the definition of \"{namespace}.{name}\" is omitted: {error}"
                        ));
                    }
                    None
                }
                result => result?,
            });
        }
        // Expired credentials deny this request too, unlike a rule for one table.
        for catalog in denying_catalogs {
            self.source.list_namespaces(catalog).await?;
        }
        Ok(details)
    }

    /// Returns the types of the parameters and of the result of a [`Query::is_catalog_query`].
    pub async fn describe_query(
        self: &Arc<Self>,
        session: &Session,
        query: &Query,
        declared_types: &[Option<DataType>],
    ) -> Result<Description> {
        let create_null =
            |data_type: &Option<_>| data_type.as_ref().map(ScalarValue::try_new_null).transpose();
        let mut parameters: Vec<_> =
            declared_types.iter().map(create_null).try_collect().map_err(convert_error)?;
        parameters.resize(query.get_parameter_count().max(parameters.len()), None);
        self.compile_query(session, query, parameters, None, |compiled, _| {
            Ok(Description {
                parameter_types: compiled.parameter_types,
                schema: compiled.schema,
                ambiguity_error: None,
            })
        })
        .await
    }

    /// Runs a [`Query::is_catalog_query`] for the connection `process_id`, if there is one.
    /// Dropping the future stops it.
    pub async fn run_query(
        self: &Arc<Self>,
        session: &Session,
        query: &Query,
        parameters: Vec<ScalarValue>,
        process_id: Option<i32>,
    ) -> Result<CatalogResult> {
        let parameters = parameters.into_iter().map(Some).collect();
        self.compile_query(session, query, parameters, process_id, |compiled, context| {
            let rows = compiled.run()?;
            let (setting_changes, omissions) =
                (context.setting_changes.take(), context.omissions.take());
            Ok(CatalogResult { rows, setting_changes, omissions })
        })
        .await
    }

    /// Compiles `query` and calls `finish`, outside the asynchronous workers and within the limits
    /// of `session`.
    async fn compile_query<T: Send + 'static>(
        self: &Arc<Self>,
        session: &Session,
        query: &Query,
        parameters: Vec<Option<ScalarValue>>,
        process_id: Option<i32>,
        finish: fn(CompiledQuery, &Context) -> Result<T>,
    ) -> Result<T> {
        let run = async {
            let session = &match query.get_listed_catalog() {
                // A node with one unnamed catalog lists it under any name.
                Some(name) if session.get_grants().get_catalogs().has_names() => {
                    session.with_catalog(session.resolve_catalog(name)?)
                }
                _ => session.clone(),
            };
            let mut resolved = match query.may_call_function("current_schema") {
                true => self.resolve_search_path(session).await,
                false => session.clone(),
            };
            resolved.set("shoal.dialect", "postgresql")?;
            // Each operator is bound on its own, and all must see one time.
            resolved.set_start_times(Some(session.get_start_times()));
            let (catalog, query) = (self.clone(), query.clone());
            let job = move |attempt| {
                query.inspect_tree(|tree| {
                    let constants = Constants::collect(tree, &parameters);
                    let context =
                        Rc::new(Context::new(catalog, resolved, constants, process_id, attempt));
                    finish(CompiledQuery::compile(context.clone(), tree, parameters)?, &context)
                })
            };
            self.lanes.run_job(session.get_user(), || self.limiter.open_account(session), job).await
        };
        apply_run_time(self.limiter.get_run_time(session), run).await
    }
}

/// Joins the results of `list` for a copy of `session` in each of the catalogs `names`.
pub async fn list_catalogs<T, F: Future<Output = Result<Vec<T>>>>(
    session: &Session,
    names: Vec<&str>,
    list: impl Fn(Session) -> F,
) -> Result<Vec<T>> {
    let mut listings = Vec::new();
    for name in names {
        listings.push(list(session.with_catalog(session.resolve_catalog(name)?)));
    }
    let has_several = listings.len() > 1;
    let listings = try_join_all(listings).await.map_err(|error| match error.kind {
        ErrorKind::Unavailable if has_several => {
            let message =
                format!("{}; filter the listing by catalog to see the others", error.message);
            Error::new(ErrorKind::IncompleteListing, message)
        }
        _ => error,
    })?;
    Ok(listings.into_iter().flatten().collect())
}

async fn apply_run_time<T>(timeout: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(timeout, work).await.map_err(|_| {
        let message = format!("the query exceeded statement_timeout or run_time ({timeout:?})");
        Error::new(ErrorKind::Cancelled, message)
    })?
}
