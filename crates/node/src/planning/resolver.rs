//! Resolves the names in one query, under its user's grants.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::TableProvider;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shoal_catalog::{
    CatalogObject, MetadataTableKind, Table, TableVersions, check_field_uses, prune_by_small_inputs,
};
use shoal_core::{
    Error, ErrorKind, RequiredGrants, Result, Snapshots, TableVersion, format_table_name,
};
use shoal_pgcatalog::SystemCatalog;
use shoal_scan::RowVisibility;
use shoal_sql::{
    Dialect, ROW_IDENTITY_SUFFIX, Relation, SAVED_RESULT_NAMESPACE, Session, TEMPORARY_NAMESPACE,
    TableName, TableResolver, ViewBinding,
};
use shoal_writer::{BatchedTable, RowSource};
use tokio::sync::OnceCell;

use crate::planning::metadata::Tables;
use crate::planning::policy_tables::{
    check_replaced_columns, derive_row_visibility, may_be_same_object,
};
use crate::planning::predictions::Predictions;
use crate::planning::repeatable_read::pin_in_transaction;
use crate::planning::staged_writes::find_staged_table;

/// A qualified namespace and a name in it.
type ObjectName = (String, String);

/// Which state of a table or a view a lookup returns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReadScope {
    /// That of the first read in a `REPEATABLE READ` transaction.
    Transaction,
    /// The current one.
    Statement,
}

type Lookups = BTreeMap<(ObjectName, ReadScope), Arc<OnceCell<CatalogObject>>>;

/// Resolves the tables of one query, and records the snapshot that each was pinned to.
pub(crate) struct SnapshotRecorder<'a> {
    tables: &'a Tables,
    system_catalog: &'a Arc<SystemCatalog>,
    session: &'a Session,
    pub(crate) predictions: Option<&'a Predictions>,
    /// One lookup serves all versions and metadata tables of a table, in all views.
    lookups: Mutex<Lookups>,
    /// The memory of the metadata in `lookups`.
    pinned_bytes: Mutex<u64>,
    pub(crate) catalog_time: Mutex<Duration>,
    pub(crate) snapshots: Mutex<Snapshots>,
    /// The current snapshot, or the empty string, of each table that a write reads and so may change.
    /// If two tables have one key, the table with row identities counts.
    pub(crate) changed_snapshots: Mutex<Snapshots>,
    /// The UUID's hash of each table whose current rows the query reads, with its key in
    /// `changed_snapshots`, unless it names their branch or a time.
    pub(crate) current_reads: Mutex<BTreeSet<(u64, Option<String>)>>,
    /// The tables and views whose grants the query needed.
    pub(crate) names: Mutex<BTreeSet<ObjectName>>,
    /// The names that scans give the tables that have a policy, and those that a policy reads.
    pub(crate) policy_sources: Mutex<BTreeSet<String>>,
    /// The estimated committed rows of the table whose batched changes the query reads.
    pub(super) overlaid_row_count: Mutex<usize>,
    /// The masks of each table whose columns it no longer has, or does not have yet.
    obsolete_masks: Mutex<HashMap<TableName, Arc<[String]>>>,
    /// The virtual tables that the query reads, each of which is read once, in all views.
    pub(crate) virtual_tables: Mutex<BTreeMap<ObjectName, Arc<dyn TableProvider>>>,
    /// For each temporary object or saved result that the query reads, the queries that computed it.
    row_sources: Mutex<Vec<Vec<RowSource>>>,
}

impl<'a> SnapshotRecorder<'a> {
    pub(crate) fn new(
        tables: &'a Tables,
        system_catalog: &'a Arc<SystemCatalog>,
        session: &'a Session,
    ) -> Self {
        let (lookups, pinned_bytes, catalog_time, snapshots, names, virtual_tables) =
            Default::default();
        Self {
            tables,
            system_catalog,
            session,
            predictions: None,
            lookups,
            pinned_bytes,
            catalog_time,
            snapshots,
            changed_snapshots: Mutex::default(),
            current_reads: Mutex::default(),
            names,
            policy_sources: Mutex::default(),
            overlaid_row_count: Mutex::default(),
            obsolete_masks: Mutex::default(),
            virtual_tables,
            row_sources: Mutex::default(),
        }
    }

    pub(crate) fn reads_saved_relations(&self) -> bool {
        !self.row_sources.lock().is_empty()
    }

    /// Returns whether the user's grants have selected some of the rows that the query reads.
    pub(crate) fn reads_listings(&self) -> bool {
        let plain_grants = RequiredGrants::default().with_policies_of(self.session.get_grants());
        !self.virtual_tables.lock().is_empty()
            || self.row_sources.lock().iter().flatten().any(|it| it.listing_grants != plain_grants)
    }

    /// Returns whether the query has looked up this name in any case, whether or not it exists, or its
    /// table or view under another name.
    pub(crate) async fn has_looked_up(&self, namespace: &str, name: &str) -> Result<bool> {
        let fold_case =
            |namespace: &str, name: &str| (namespace.to_lowercase(), name.to_lowercase());
        if self
            .lookups
            .lock()
            .keys()
            .any(|(it, _)| fold_case(&it.0, &it.1) == fold_case(namespace, name))
        {
            return Ok(true);
        }
        let objects =
            Vec::from_iter(self.lookups.lock().values().filter_map(|it| it.get().cloned()));
        if objects.is_empty() {
            return Ok(false);
        }
        match self.tables.catalog.inspect_object(namespace, name).await {
            Ok(object) => Ok(objects.iter().any(|it| may_be_same_object(it, &object))),
            Err(Error { kind: ErrorKind::UndefinedTable, .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn pin_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        let (grants, key) = (self.session.get_grants(), (namespace.to_owned(), name.to_owned()));
        grants.check_table(namespace, name)?;
        let scope = match self.session.get_pinned_objects() {
            Some(_) => ReadScope::Transaction,
            None => ReadScope::Statement,
        };
        let object = self.pin_without_grant(namespace, name, scope).await?;
        self.tables.policy_tables.record_table(&key, &object).await?;
        self.tables.policy_tables.check_read(grants, &key, &object).await?;
        self.names.lock().insert(key);
        Ok(object)
    }

    async fn pin_without_grant(
        &self,
        namespace: &str,
        name: &str,
        scope: ReadScope,
    ) -> Result<CatalogObject> {
        let key = (namespace.to_owned(), name.to_owned());
        let lookup = self.lookups.lock().entry((key.clone(), scope)).or_default().clone();
        let pin_object = || async {
            let kept =
                self.session.get_pinned_objects().filter(|_| scope == ReadScope::Transaction);
            let object = match (kept, self.predictions) {
                (Some(kept), _) => Box::pin(pin_in_transaction(self.tables, kept, &key)).await?,
                (None, Some(predictions)) => predictions.pin_object(namespace, name).await?,
                (None, None) => self.tables.catalog.pin_object(namespace, name).await?,
            };
            self.tables.catalog.charge_metadata(&object, &mut self.pinned_bytes.lock())?;
            if let CatalogObject::Table(table) = &object {
                self.tables.catalog.check_damaged_files(table).await;
                if kept.is_none() {
                    self.tables.observed_states.record_table(table).await;
                }
            }
            Result::<_>::Ok(object)
        };
        let object = lookup.get_or_try_init(pin_object).await?;
        // A view binds its columns by the one ID that `find_pinned_table` gives for a name.
        match self.list_pinned_objects(key).as_slice() {
            [CatalogObject::Table(earlier), CatalogObject::Table(current)]
                if earlier.find_uuid_hash() != current.find_uuid_hash() =>
            {
                let name = format_table_name(namespace, name);
                let message = format!(
                    "another transaction has replaced \"{name}\", which a policy reads, since this one read it"
                );
                Err(Error::new(ErrorKind::WriteConflict, message))
            }
            _ => Ok(object.clone()),
        }
    }

    /// Returns the object of each [`ReadScope`] in which the query has read `name`.
    fn list_pinned_objects(&self, name: ObjectName) -> Vec<CatalogObject> {
        let scopes = (name.clone(), ReadScope::Transaction)..=(name, ReadScope::Statement);
        self.lookups.lock().range(scopes).filter_map(|(_, it)| it.get().cloned()).collect()
    }

    fn find_pinned_table(&self, name: &TableName) -> Option<TableVersions> {
        match self.list_pinned_objects((name.namespace.clone(), name.name.clone())).pop()? {
            CatalogObject::Table(table) => Some(table),
            CatalogObject::View(_) => None,
        }
    }

    /// Returns `None` unless `name` is that of a table that the user may read, with a suffix.
    async fn find_metadata_table(&self, name: &TableName) -> Result<Option<Relation>> {
        let Some((table_name, kind)) = MetadataTableKind::split_name(&name.name)
            .filter(|(it, _)| self.session.get_grants().can_read_table(&name.namespace, it))
        else {
            return Ok(None);
        };
        if self.session.get_grants().find_policy(&name.namespace, table_name).is_some() {
            self.session
                .get_grants()
                .check_statistics(&format!("the metadata table \"{name}\""))?;
        }
        match self.pin_object(&name.namespace, table_name).await {
            Ok(CatalogObject::Table(versions)) => {
                Ok(Some(Relation::Table(versions.load_metadata_table(kind, &name.version).await?)))
            }
            Ok(CatalogObject::View(_)) | Err(Error { kind: ErrorKind::UndefinedTable, .. }) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    pub(super) async fn load_relation(&self, name: &TableName) -> Result<Relation> {
        if let Some(relation) = self.find_metadata_table(name).await? {
            return Ok(relation);
        }
        let Some(plain_name) = name.name.strip_suffix(ROW_IDENTITY_SUFFIX) else {
            let object = self.pin_object(&name.namespace, &name.name).await?;
            let policy = self.session.get_grants().find_policy(&name.namespace, &name.name);
            let visibility = derive_row_visibility(policy);
            let relation = self.open_object(name, object.clone(), false, visibility).await?;
            if let Some(policy) = policy
                && let (CatalogObject::Table(versions), Relation::Table(table)) =
                    (&object, &relation)
                && let Some(table) = table.downcast_ref()
            {
                let masks =
                    self.tables.policy_tables.check_masks(name, policy, versions, table).await?;
                self.obsolete_masks.lock().insert(name.clone(), masks);
                check_replaced_columns(name, policy, versions, table).await?;
            }
            return Ok(relation);
        };
        let name = &TableName { name: plain_name.to_owned(), ..name.clone() };
        if self.session.get_grants().find_policy(&name.namespace, plain_name).is_some() {
            let message = format!(
                "permission denied to change \"{name}\", on which the user has a row filter or a mask"
            );
            return Err(Error::new(ErrorKind::PermissionDenied, message));
        }
        let object = self.pin_object(&name.namespace, &name.name).await?;
        self.open_object(name, object, true, RowVisibility::All).await
    }

    async fn open_object(
        &self,
        name: &TableName,
        object: CatalogObject,
        has_row_identities: bool,
        row_visibility: RowVisibility,
    ) -> Result<Relation> {
        let report_other_kind =
            || Error::new(ErrorKind::UndefinedTable, format!("\"{name}\" is not an Iceberg table"));
        let is_current = name.version == TableVersion::Current;
        if let CatalogObject::Table(versions) = &object
            && let Some(hash) = versions.find_uuid_hash()
            && match &name.version {
                TableVersion::Current => true,
                TableVersion::Named(branch) => branch == "main",
                TableVersion::AsOf { .. } => versions.selects_current_snapshot(&name.version),
                TableVersion::Snapshot(_) => false,
            }
        {
            self.current_reads.lock().insert((hash, is_current.then(|| name.to_string())));
        }
        let mut table = match object {
            CatalogObject::Table(versions) => versions.load_table(&name.version).await?,
            CatalogObject::View(_) if has_row_identities => return Err(report_other_kind()),
            CatalogObject::View(view) => return Ok(Relation::View(view)),
        };
        if has_row_identities {
            table = table.with_row_identities().ok_or_else(report_other_kind)?.into();
        }
        if name.version == TableVersion::Current {
            let id = table.get_snapshot_id().map(|it| it.to_string()).unwrap_or_default();
            self.changed_snapshots.lock().entry(name.to_string()).or_insert(id);
        }
        if let Some(snapshot_id) = table.get_snapshot_id() {
            if has_row_identities && name.version == TableVersion::Current {
                self.changed_snapshots.lock().insert(name.to_string(), snapshot_id.to_string());
            }
            // If a query reads several versions of a table, its status shows the current one.
            let mut snapshots = self.snapshots.lock();
            let is_shown =
                name.version == TableVersion::Current || !snapshots.contains_key(&name.to_string());
            // It must not name a table that only a policy reads.
            if is_shown && self.session.get_grants().can_read_table(&name.namespace, &name.name) {
                snapshots.insert(name.to_string(), snapshot_id.to_string());
            }
        }
        Ok(Relation::Table(Arc::new(
            Arc::unwrap_or_clone(table)
                .with_scan_context(&self.tables.scan)
                .with_row_visibility(row_visibility),
        )))
    }
}

#[async_trait]
impl TableResolver for SnapshotRecorder<'_> {
    async fn resolve_table(&self, name: &TableName) -> Result<Relation> {
        if self.session.get_staged_write().is_some()
            && let Some(relation) = Box::pin(self.resolve_batched_table(self.session, name)).await?
        {
            return Ok(relation);
        } else if let Some(table) = find_staged_table(self.session, name)? {
            return self.resolve_table(&table).await;
        } else if [TEMPORARY_NAMESPACE, SAVED_RESULT_NAMESPACE].contains(&&*name.namespace) {
            let (relation, sources) =
                self.tables.saved_relations.resolve_relation(self.session, name).await?;
            self.names.lock().extend(sources.iter().flat_map(|it| it.tables.iter().cloned()));
            self.row_sources.lock().push(sources);
            return Ok(relation);
        }
        let is_trino = self.session.get_dialect() == Dialect::Trino;
        let table = match is_trino && name.version == TableVersion::Current {
            true => self.system_catalog.find_trino_table(self.session, &name.namespace, &name.name),
            false => None,
        };
        if let Some(table) =
            table.or(self.tables.virtual_tables.find_table(self.session, name).await?)
        {
            let key = (name.namespace.clone(), name.name.clone());
            return Ok(Relation::Table(
                self.virtual_tables.lock().entry(key).or_insert(table).clone(),
            ));
        }
        let started_at = Instant::now();
        let relation = self.load_relation(name).await?;
        let mut catalog_time = self.catalog_time.lock();
        *catalog_time = started_at.elapsed().max(*catalog_time);
        Ok(relation)
    }

    async fn resolve_policy_table(&self, name: &TableName) -> Result<Relation> {
        // No transaction keeps an entitlement that has been removed.
        let object =
            self.pin_without_grant(&name.namespace, &name.name, ReadScope::Statement).await?;
        if let CatalogObject::Table(table) = &object {
            self.policy_sources.lock().insert(table.get_name().to_owned());
        }
        let policy = self.session.get_grants().find_policy(&name.namespace, &name.name);
        let visibility = derive_row_visibility(policy).max(RowVisibility::ByExpression);
        self.open_object(name, object, false, visibility).await
    }

    fn find_evolving_table_id(&self, name: &TableName) -> Option<u64> {
        self.find_pinned_table(name)?.find_evolving_table_id(&name.version)
    }

    fn identify_columns(
        &self,
        name: &TableName,
        table: &dyn TableProvider,
    ) -> Option<(u64, Vec<u64>)> {
        let table_id = self.find_pinned_table(name)?.find_uuid_hash();
        let table_id = table_id.or(self.find_evolving_table_id(name))?;
        let committed = table.downcast_ref().and_then(|it: &BatchedTable| it.committed.as_deref());
        let mut column_ids = committed.unwrap_or(table).downcast_ref::<Table>()?.list_column_ids();
        column_ids.truncate(table.schema().fields().len());
        Some((table_id, column_ids))
    }

    async fn list_schemas_at(
        &self,
        name: &TableName,
        millis: Option<i64>,
    ) -> Result<Vec<SchemaRef>> {
        match self.find_pinned_table(name) {
            Some(table) => table.list_schemas_at(millis).await,
            None => Ok(Vec::new()),
        }
    }

    async fn get_or_create_binding(
        &self,
        version_hash: u128,
        create: BoxFuture<'_, Result<ViewBinding>>,
    ) -> Result<Arc<ViewBinding>> {
        // A binding is permanent, so it must not come from a stale schema.
        let create = async {
            let binding = create.await?;
            match self.predictions {
                Some(it) if !it.check_objects().await => {
                    Err(Error::internal("a view was bound to a stale table"))
                }
                _ => Ok(binding),
            }
        };
        self.tables.view_bindings.get_or_create_binding(version_hash, Box::pin(create)).await
    }

    fn is_mask_obsolete(&self, table: &TableName, column: &str) -> bool {
        self.obsolete_masks.lock().get(table).is_some_and(|it| it.iter().any(|it| it == column))
    }

    fn is_hidden(&self, name: &TableName) -> bool {
        let is_readable = |it| self.session.get_grants().can_read_table(&name.namespace, it);
        !is_readable(name.name.strip_suffix(ROW_IDENTITY_SUFFIX).unwrap_or(&name.name))
            && !MetadataTableKind::split_name(&name.name).is_some_and(|(it, _)| is_readable(it))
    }

    fn find_table_digest(&self, table: &dyn TableProvider) -> Option<u128> {
        let table = table.downcast_ref::<Table>()?;
        let damaged_files = self.tables.catalog.get_damaged_files();
        // A restored file changes a table's rows, but not its metadata.
        Some(table.compute_digest()?.wrapping_add(damaged_files.compute_digest(table.get_name())))
    }

    fn check_plan(&self, plan: &LogicalPlan) -> Result<()> {
        check_field_uses(plan)
    }

    async fn prune_tables(&self, plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
        prune_by_small_inputs(plan, state, &self.tables.scan)
            .await
            .map_err(shoal_sql::convert_error)
    }
}
