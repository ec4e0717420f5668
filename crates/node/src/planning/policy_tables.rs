//! Keeps a user from reading a table that one of their policies is meant for but does not name.
//!
//! A policy whose table is misspelt or was renamed matches nothing. Any table may be the intended one, so
//! such a user reads none. A table that has had a policy's name is denied under its other names, and so is
//! one with a column that has had a mask's name. A table without a UUID cannot be recognised under another
//! name, so no wildcard grants it.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use datafusion::catalog::TableProvider;
use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use quick_cache::sync::Cache;
use shoal_catalog::{Catalog, CatalogObject, ObjectKind, Table, TableVersions, derive_column_id};
use shoal_core::{
    Error, ErrorKind, Grants, Result, TablePolicy, TableVersion, format_table_name,
    qualify_namespace,
};
use shoal_ledger::Ledger;
use shoal_scan::RowVisibility;
use shoal_server::Users;
use shoal_sql::{TableName, may_have_subquery, may_policy_read_column};
use xxhash_rust::xxh3::Xxh3Default;

const MAX_CHECKED_TABLES: usize = 4096;
/// How long a node may still show an unchanged table that another node has since seen under a policy's name.
const APPROVAL_SECONDS: u64 = 5;

/// The tables of a user's policies, and the name and UUID of a table that passed the checks for them.
type CheckedTable = (Vec<String>, (String, String), Option<u64>);

pub(crate) struct PolicyTables {
    catalog: Arc<Catalog>,
    ledger: Arc<Ledger>,
    users: Arc<ArcSwap<Users>>,
    /// A renamed table has a new pair of name and UUID, so its first query is checked and no entry expires.
    checked_names: Cache<CheckedTable, ()>,
    /// The insertions into `checked_names`, each of which may have recorded a table in the ledger.
    name_check_count: AtomicU64,
    /// The digests of the tables that the ledger had under no policy's name. Any node may record one later,
    /// so a digest changes with each commit, with `name_check_count` and after [`APPROVAL_SECONDS`].
    approvals: Cache<u128, ()>,
    created_at: Instant,
    /// The results of [`Self::check_masks`], by a digest of the masks and the columns.
    checked_masks: Cache<u128, Arc<[String]>>,
    /// The names and the UUIDs that [`Self::record_table`] has recorded.
    recorded_tables: Cache<(String, u64), ()>,
}

impl PolicyTables {
    pub(crate) fn new(
        catalog: Arc<Catalog>,
        ledger: Arc<Ledger>,
        users: Arc<ArcSwap<Users>>,
    ) -> Self {
        Self {
            catalog,
            ledger,
            users,
            recorded_tables: Cache::new(MAX_CHECKED_TABLES),
            checked_names: Cache::new(MAX_CHECKED_TABLES),
            name_check_count: AtomicU64::new(0),
            approvals: Cache::new(MAX_CHECKED_TABLES),
            created_at: Instant::now(),
            checked_masks: Cache::new(MAX_CHECKED_TABLES),
        }
    }

    /// Sends requests for the first read of `object` as `name`, and to renew an entry of `approvals`.
    pub(crate) async fn check_read(
        &self,
        grants: &Grants,
        name: &(String, String),
        object: &CatalogObject,
    ) -> Result<()> {
        let policy_tables = Vec::from_iter(grants.list_policy_tables().map(str::to_owned));
        let (CatalogObject::Table(table), false) = (object, policy_tables.is_empty()) else {
            return Ok(());
        };
        let key = (policy_tables, name.clone(), table.find_uuid_hash());
        if key.2.is_none()
            && grants.find_policy(&name.0, &name.1).is_none()
            && !grants.has_exact_grant(&name.0, &name.1)
        {
            let name = format_table_name(&name.0, &name.1);
            let cause = format!(
                "may have the files of \"{name}\"; a table without a UUID needs a grant without a wildcard"
            );
            return Err(report_denial(&key.0[0], &cause));
        }
        let check_names = async {
            self.check_names(grants).await?;
            self.name_check_count.fetch_add(1, Ordering::SeqCst);
            Result::<_>::Ok(())
        };
        self.checked_names.get_or_insert_async(&key, Box::pin(check_names)).await?;
        let (Some(uuid_hash), None) = (key.2, grants.find_policy(&name.0, &name.1)) else {
            return Ok(());
        };
        let check_ledger = try_join_all(key.0.iter().map(async |policy_table| {
            if !self.ledger.was_policy_table(policy_table, uuid_hash).await? {
                return Ok(());
            }
            let name = format_table_name(&name.0, &name.1);
            Err(report_denial(policy_table, &format!("is or was a name of \"{name}\"")))
        }));
        let period = self.created_at.elapsed().as_secs() / APPROVAL_SECONDS;
        let mut hasher = Xxh3Default::new();
        (&key.0, uuid_hash, table.get_state_digest()).hash(&mut hasher);
        (self.name_check_count.load(Ordering::SeqCst), period).hash(&mut hasher);
        let check_ledger = Box::pin(check_ledger.map_ok(drop));
        self.approvals.get_or_insert_async(&hasher.digest128(), check_ledger).await
    }

    /// Fails if `table`, which is one of `versions`, has an unmasked column that has had the name of a mask
    /// of `policy`. Returns the masks whose column it lacks although all its unmasked columns have existed
    /// beside that column, so that none has replaced it. Sends requests only for the first read of a schema.
    pub(crate) async fn check_masks(
        &self,
        name: &TableName,
        policy: &TablePolicy,
        versions: &TableVersions,
        table: &Table,
    ) -> Result<Arc<[String]>> {
        if policy.column_masks.is_empty() {
            return Ok(Arc::default());
        }
        let (schema, uuid_hash) = (table.schema(), versions.find_uuid_hash());
        let columns = schema.fields().iter().map(|it| it.name()).zip(table.list_column_ids());
        let (masked_columns, unmasked_columns): (Vec<_>, Vec<_>) =
            columns.partition(|it| policy.column_masks.contains_key(it.0));
        let mut hasher = Xxh3Default::new();
        (uuid_hash, &policy.column_masks, &masked_columns, &unmasked_columns).hash(&mut hasher);
        let check = async {
            let (history, mut obsolete_masks) = (versions.list_column_history().await?, Vec::new());
            for masked_name in policy.column_masks.keys() {
                let schemas =
                    Vec::from_iter(history.iter().filter(|it| it.contains_key(masked_name)));
                // Without column mapping, Delta's files have the column's first name.
                let known_ids = schemas.iter().map(|it| it[masked_name]);
                let mut ids = BTreeSet::from_iter(known_ids.chain([derive_column_id(masked_name)]));
                if let Some(uuid_hash) = uuid_hash {
                    ids = self.ledger.record_masked_columns(uuid_hash, masked_name, &ids).await?;
                }
                if let Some((other_name, _)) =
                    unmasked_columns.iter().find(|it| ids.contains(&it.1))
                {
                    let cause = format!("is or was a name of the unmasked column \"{other_name}\"");
                    return Err(report_denial(&format!("{name}.{masked_name}"), &cause));
                }
                let sibling_ids = BTreeSet::from_iter(schemas.iter().flat_map(|it| it.values()));
                if !schemas.is_empty()
                    && masked_columns.iter().all(|it| it.0 != masked_name)
                    && unmasked_columns.iter().all(|it| sibling_ids.contains(&it.1))
                {
                    obsolete_masks.push(masked_name.clone());
                }
            }
            Ok(obsolete_masks.into())
        };
        self.checked_masks.get_or_insert_async(&hasher.digest128(), Box::pin(check)).await
    }

    /// Records `object` if any user has a policy on `name`. It then stays protected under another name,
    /// whoever has read it. Sends requests only for the first read.
    pub(crate) async fn record_table(
        &self,
        name: &(String, String),
        object: &CatalogObject,
    ) -> Result<()> {
        let grants = self.users.load().get_all_policies();
        let CatalogObject::Table(table) = object else { return Ok(()) };
        let Some(uuid_hash) = table.find_uuid_hash() else { return Ok(()) };
        for policy_table in grants.list_policy_keys(&name.0, &name.1) {
            let record = async {
                self.ledger.record_policy_table(policy_table, uuid_hash).await?;
                self.name_check_count.fetch_add(1, Ordering::SeqCst);
                Result::<_>::Ok(())
            };
            let key = (policy_table.to_owned(), uuid_hash);
            self.recorded_tables.get_or_insert_async(&key, Box::pin(record)).await?;
        }
        Ok(())
    }

    /// Records the tables of each new configuration, which may be swapped before anyone reads them.
    pub(crate) async fn record_configured_tables(&self) {
        let mut recorded_users = None;
        loop {
            let users = self.users.load_full();
            if recorded_users.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &users)) {
                match self.record_tables(&users.get_all_policies()).await {
                    Ok(()) => recorded_users = Some(users),
                    Err(error) => {
                        tracing::warn!(%error, "cannot record the tables of the policies")
                    }
                }
            }
            tokio::time::sleep(Duration::from_secs(APPROVAL_SECONDS)).await;
        }
    }

    /// Like [`Self::check_names`], but ignores a policy that names no table.
    async fn record_tables(&self, grants: &Grants) -> Result<()> {
        let checks =
            join_all(grants.list_policy_tables().map(|it| self.check_name(grants, it))).await;
        self.name_check_count.fetch_add(1, Ordering::SeqCst);
        let mut errors = checks.into_iter().filter_map(Result::err);
        errors.find(|it| it.kind.is_transient()).map_or(Ok(()), Err)
    }

    /// Fails if a write may not change the object `name`, because a read of it would be denied.
    pub(crate) async fn check_write(&self, grants: &Grants, name: &(String, String)) -> Result<()> {
        if self.users.load().get_all_policies().find_policy(&name.0, &name.1).is_none()
            && grants.list_policy_tables().next().is_none()
        {
            return Ok(());
        }
        let object = match self.catalog.pin_object(&name.0, &name.1).await {
            Err(Error { kind: ErrorKind::UndefinedTable, .. }) => return Ok(()),
            object => object?,
        };
        self.record_table(name, &object).await?;
        self.check_read(grants, name, &object).await
    }

    /// Fails unless each policy of `grants` names a table, and records and returns those tables.
    pub(crate) async fn check_names(&self, grants: &Grants) -> Result<Vec<TableName>> {
        try_join_all(grants.list_policy_tables().map(|it| self.check_name(grants, it))).await
    }

    /// The first part of `full_name` may be a catalog, or a level of a namespace of the default catalog.
    async fn check_name(&self, grants: &Grants, full_name: &str) -> Result<TableName> {
        let split =
            grants.get_catalogs().split_dotted_name(full_name).filter(|it| it.1.contains('.'));
        for (catalog_name, local_name) in split.into_iter().chain([(None, full_name)]) {
            if let Some((name, table)) = self.find_table(catalog_name, local_name).await? {
                if let Some(uuid_hash) = table.find_uuid_hash() {
                    self.ledger.record_policy_table(full_name, uuid_hash).await?;
                }
                return Ok(name);
            }
        }
        Err(report_denial(full_name, "is not a table"))
    }

    /// `local_name` is in lower case, and matches a name in any case.
    async fn find_table(
        &self,
        catalog_name: Option<&str>,
        local_name: &str,
    ) -> Result<Option<(TableName, TableVersions)>> {
        let inspect_table = async |namespace: &str, name: &str| {
            let namespace = qualify_namespace(catalog_name, namespace);
            match self.catalog.inspect_object(&namespace, name).await {
                Ok(CatalogObject::Table(table)) => Ok(Some((
                    TableName { namespace, name: name.to_owned(), version: TableVersion::Current },
                    table,
                ))),
                Err(error) if error.kind.is_transient() => Err(error),
                _ => Ok(None),
            }
        };
        let (namespace, name) = local_name.rsplit_once('.').unwrap_or_default();
        if let Some(table) = inspect_table(namespace, name).await? {
            return Ok(Some(table));
        }
        let objects = self.catalog.list_objects(catalog_name).await?;
        let listed = objects.into_iter().find(|(namespace, name, kind)| {
            *kind == ObjectKind::Table && format!("{namespace}.{name}").to_lowercase() == local_name
        });
        let Some((namespace, name, _)) = listed else { return Ok(None) };
        inspect_table(&namespace, &name).await
    }
}

/// Fails if `table` is an earlier one of `versions`, in which `policy` would read another column or field
/// than it does in the current version.
pub(crate) async fn check_replaced_columns(
    name: &TableName,
    policy: &TablePolicy,
    versions: &TableVersions,
    table: &Table,
) -> Result<()> {
    if name.version == TableVersion::Current {
        return Ok(());
    }
    let columns =
        table.list_replaced_columns(&*versions.clone().load_table(&TableVersion::Current).await?);
    let Some(column) = columns.iter().find(|it| may_policy_read_column(policy, &name.name, it))
    else {
        return Ok(());
    };
    let cause =
        format!("reads \"{column}\"; that column or a field of it was another in this version");
    Err(report_denial(&name.to_string(), &cause))
}

/// Returns whether two names lead to one object. Hive's views have no UUID, so views compare by definition.
pub(crate) fn may_be_same_object(left: &CatalogObject, right: &CatalogObject) -> bool {
    match (left, right) {
        (CatalogObject::Table(left), CatalogObject::Table(right)) => {
            left.find_uuid_hash().is_some_and(|it| Some(it) == right.find_uuid_hash())
        }
        (CatalogObject::View(left), CatalogObject::View(right)) => {
            let [left_texts, right_texts] =
                [left, right].map(|it| it.texts.iter().map(|it| &it.sql));
            left.created_at_ms == right.created_at_ms && left_texts.eq(right_texts)
        }
        _ => false,
    }
}

pub(crate) fn derive_row_visibility(policy: Option<&TablePolicy>) -> RowVisibility {
    match policy.filter(|it| !it.has_only_null_masks()) {
        None => RowVisibility::All,
        Some(policy)
            if (policy.row_filters.iter().chain(policy.column_masks.values()))
                .any(|it| may_have_subquery(it)) =>
        {
            RowVisibility::BySubquery
        }
        Some(_) => RowVisibility::ByExpression,
    }
}

fn report_denial(policy_table: &str, cause: &str) -> Error {
    let message = format!(
        "permission denied: the user has a row filter or a mask on \"{policy_table}\", which {cause}"
    );
    Error::new(ErrorKind::PermissionDenied, message)
}
