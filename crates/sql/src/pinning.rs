//! Pins the tables of a query, and those of its views.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::datatypes::SchemaRef;
use datafusion::common::{Result as DataFusionResult, TableReference};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result, TablePolicy, TableVersion, split_namespace};

use crate::bind::Binder;
use crate::dialects::Dialect;
use crate::parse::{
    TableMention, VersionClause, ViewQuery, create_policy_query, deny_policy_table,
};
use crate::tables::views::binding::{SourceBinding, ViewBinding, has_prefix, list_source_columns};
use crate::tables::views::{PinnedView, attach_view_name, check_view_limits};
use crate::tables::{PinnedPolicy, TableSources, resolve_tables};
use crate::types::Typer;
use crate::{
    CreationBinding, Query, Relation, Session, TEMPORARY_NAMESPACE, TableName, TableResolver,
    TemporaryView, View, convert_error,
};

pub(crate) type TyperFactory<'a> = dyn Fn() -> DataFusionResult<Typer> + Sync + 'a;

pub(crate) async fn pin_tables(
    session: &Session,
    query: &Query,

    create_typer: &TyperFactory<'_>,
    resolver: &dyn TableResolver,
) -> Result<TableSources> {
    let pinner = Pinner {
        dialect: query.get_dialect(),
        session,
        create_typer,
        resolver,
        view_count: AtomicUsize::new(0),
    };
    let catalog = session.get_catalog().map(str::to_owned);
    pinner
        .pin_query(query, Scope { dialect: query.get_dialect(), catalog, ..Scope::STATEMENT })
        .await
}

/// Makes `resolver` look up each table and view that the user's policy on `table` reads.
pub async fn resolve_policy_sources(
    session: &Session,
    table: &TableName,
    resolver: &dyn TableResolver,
) -> Result<()> {
    let Some(policy) = session.get_grants().find_policy(&table.namespace, &table.name) else {
        return Ok(());
    };
    let create_typer = &|| Typer::for_types(session, &[]);
    let pinner = Pinner {
        dialect: Dialect::Postgres,
        session,
        create_typer,
        resolver,
        view_count: AtomicUsize::new(0),
    };
    pinner.pin_policy_query(table, policy).await.map(drop)
}

struct Pinner<'a> {
    /// That of the statement.
    dialect: Dialect,
    session: &'a Session,
    create_typer: &'a TyperFactory<'a>,
    resolver: &'a dyn TableResolver,
    view_count: AtomicUsize,
}

/// How the names and the time travel clauses in one text are interpreted.
struct Scope {
    dialect: Dialect,

    /// The namespace of unqualified names. `None` selects `search_path`.
    namespace: Option<String>,
    /// The catalog of names that have none. `None` is the default catalog.
    catalog: Option<String>,
    /// A view's name for a catalog, and that catalog.
    catalog_alias: Option<(String, Option<String>)>,
    /// It replaces `namespace` and `search_path`.
    creation_binding: Option<Arc<CreationBinding>>,
    /// The number of enclosing views.
    depth: usize,
    /// Whether the text is a row policy, or a view that one reads.
    is_policy: bool,
    /// The temporary view that has the text.
    temporary_view: Option<TemporaryView>,
}

impl Scope {
    const STATEMENT: Self = Self {
        dialect: Dialect::Postgres,
        namespace: None,
        catalog: None,
        catalog_alias: None,
        creation_binding: None,
        depth: 0,
        is_policy: false,
        temporary_view: None,
    };
}

impl Pinner<'_> {
    async fn pin_query(&self, query: &Query, scope: Scope) -> Result<TableSources> {
        let (mut mentions, mut tables) = (Vec::new(), self.qualify_temporary_names(query, &scope));
        for (index, mention) in query.parsed.tables.iter().enumerate() {
            if let Some(namespace) =
                scope.creation_binding.as_ref().and_then(|it| it.find_namespace(mention))
            {
                let bound = TableMention { namespace: Some(namespace.clone()), ..mention.clone() };
                tables.to_mut()[index] = bound;
            }
        }
        let mut search_path = match &scope.temporary_view {
            Some(view) => view.search_path.clone(),
            None => self.session.get_search_path(),
        };
        search_path.retain(|it| it != TEMPORARY_NAMESPACE);
        for mention in tables.iter() {
            let catalog = match (&mention.database, &scope.catalog_alias) {
                _ if mention.is_saved_relation() => None,
                (Some(name), Some((alias, catalog))) if name == alias => catalog.as_deref(),
                (Some(name), _) => self.session.resolve_catalog(name)?,
                (None, _) => scope.catalog.as_deref(),
            };
            let version = match &mention.version {
                Some(clause) => query.inspect_tree(|_| self.evaluate_version(clause, &scope)),
                None => Ok(TableVersion::Current),
            };
            mentions.push((mention, catalog, version.map_err(convert_error)?));
        }
        let (mut sources, mut views) = (TableSources::default(), Vec::new());
        sources.catalog_alias = scope.catalog_alias.clone();
        for (reference, name, relation) in resolve_tables(
            mentions,
            scope.namespace.as_ref(),
            &search_path,
            self.resolver,
            scope.is_policy,
        )
        .await?
        {
            sources.namespaces.insert(reference.clone(), name.namespace.clone());
            let policy = self.session.get_grants().find_policy(&name.namespace, &name.name);
            if let Some(policy) = policy.filter(|_| !scope.is_policy) {
                let policy = self.pin_policy(&name, &relation, policy).await;
                let policy = policy.map_err(|error| deny_policy_table(&name, error))?;
                sources.policies.insert(reference.clone(), policy);
            }
            match relation {
                Relation::Table(table) => {
                    if scope.is_policy && self.session.get_pinned_objects().is_some() {
                        sources.unpinned_tables.insert(reference.clone());
                    }
                    sources.table_names.insert(reference.clone(), name);
                    sources.tables.insert(reference, table);
                }
                Relation::View(view) => {
                    views.push(self.pin_view(name.clone(), view, &scope).map(move |view| {
                        Result::<_>::Ok((
                            reference,
                            view.map_err(|it| attach_view_name(&name, it))?,
                        ))
                    }))
                }
            }
        }
        sources.views.extend(try_join_all(views).await?);
        Ok(sources)
    }

    /// A temporary object hides the others of its name, but not in a policy or in a catalog's view.
    fn qualify_temporary_names<'a>(
        &self,
        query: &'a Query,
        scope: &Scope,
    ) -> Cow<'a, [TableMention]> {
        let mut tables = Cow::from(&query.parsed.tables);
        for (index, mention) in query.parsed.tables.iter().enumerate() {
            let namespace = mention.namespace.as_ref().or(scope.namespace.as_ref());
            let name = match (&scope.temporary_view, namespace.map(String::as_str)) {
                (Some(view), None | Some(TEMPORARY_NAMESPACE)) => {
                    view.find_current_name(&mention.name)
                }
                (None, None) => {
                    Some(&*mention.name).filter(|it| self.session.is_temporary_name(it))
                }
                _ => None,
            };
            if mention.is_target && query.target_namespace.is_some() {
                tables.to_mut()[index].namespace = query.target_namespace.clone();
            } else if let Some(name) = name {
                let table = &mut tables.to_mut()[index];
                (table.namespace, table.name) =
                    (Some(TEMPORARY_NAMESPACE.to_owned()), name.to_owned());
            }
        }
        tables
    }

    /// The policy reads the version of `table` that the query names.
    fn pin_policy<'a>(
        &'a self,
        table: &'a TableName,
        relation: &'a Relation,
        policy: &'a TablePolicy,
    ) -> BoxFuture<'a, Result<PinnedPolicy>> {
        Box::pin(async move {
            let Relation::Table(provider) = relation else {
                return Err(Error::new(ErrorKind::Unsupported, "a view cannot have one"));
            };
            let mut policy = policy.clone();
            policy.column_masks.retain(|column, _| !self.resolver.is_mask_obsolete(table, column));
            let (query, mut sources) = self.pin_policy_query(table, &policy).await?;
            let reference = TableReference::bare(table.name.as_str());
            sources.tables.insert(reference.clone(), Arc::clone(provider));
            sources.unpinned_tables.remove(&reference);
            sources.table_names.insert(reference, table.clone());
            let column_masks = policy.column_masks;
            Ok(PinnedPolicy { table: table.clone(), query, column_masks, sources })
        })
    }

    async fn pin_policy_query(
        &self,
        table: &TableName,
        policy: &TablePolicy,
    ) -> Result<(Query, TableSources)> {
        let query = create_policy_query(&table.name, policy)?;
        let (catalog, namespace) = split_namespace(&table.namespace);
        let scope = Scope {
            namespace: Some(namespace.to_owned()),
            catalog: catalog.map(str::to_owned),
            is_policy: true,
            ..Scope::STATEMENT
        };
        let sources = self.pin_query(&query, scope).await?;
        Ok((query, sources))
    }

    fn pin_view<'a>(
        &'a self,
        name: TableName,
        definition: Arc<View>,
        outer: &'a Scope,
    ) -> BoxFuture<'a, Result<PinnedView>> {
        Box::pin(async move {
            check_view_limits(self.view_count.fetch_add(1, Ordering::Relaxed) + 1, outer.depth)?;
            if name.version != TableVersion::Current {
                return Err(Error::new(
                    ErrorKind::Unsupported,
                    "a view has no snapshots to select",
                ));
            }
            let body = definition.parse_query()?;
            let (own_catalog, own_namespace) = split_namespace(&name.namespace);
            let namespace = definition.default_namespace.as_deref().unwrap_or(own_namespace);
            // The engine that created the view may have had another name for the view's own catalog.
            let catalog = definition.default_catalog.as_ref();
            let catalog = catalog.and_then(|it| self.session.find_fixed_catalog(it));
            let object = self.session.find_temporary_object(&name.name);
            let temporary_view = object
                .filter(|_| name.namespace == TEMPORARY_NAMESPACE)
                .and_then(|it| it.get_view().cloned());
            let is_temporary = temporary_view.is_some();
            let catalog = match &temporary_view {
                Some(view) => view.catalog.clone(),
                None => catalog.unwrap_or(own_catalog).map(str::to_owned),
            };
            let creation_binding = definition.creation_binding.as_ref();
            let catalog_alias = creation_binding
                .and_then(|it| it.find_catalog_alias(catalog.as_deref()))
                .or_else(|| Some((definition.default_catalog.clone()?, catalog.clone())));
            let scope = Scope {
                temporary_view,
                dialect: body.dialect,
                namespace: (!is_temporary).then(|| namespace.to_owned()),
                catalog,
                catalog_alias,
                creation_binding: creation_binding.cloned(),
                depth: outer.depth + 1,
                is_policy: outer.is_policy,
            };
            let mut sources = self.pin_query(&body.query, scope).await?;
            if let Some(binding) = creation_binding {
                binding.map_sources((&body.query, body.dialect), &mut sources, self.resolver);
                return Ok(PinnedView { name, definition, body, sources });
            }
            let create_binding = Box::pin(self.create_binding(&sources, definition.created_at_ms));
            let binding = match is_temporary {
                true => Arc::new(create_binding.await?),
                false => {
                    self.resolver
                        .get_or_create_binding(definition.version_hash, create_binding)
                        .await?
                }
            };
            self.map_sources(&mut sources, &binding, &definition, &body);
            Ok(PinnedView { name, definition, body, sources })
        })
    }

    /// For a view without a [`CreationBinding`]. Finds the schemas that `sources` had at `created_at_ms`. Without that time, any of a table's
    /// schemas is a candidate.
    async fn create_binding(
        &self,
        sources: &TableSources,
        created_at_ms: Option<i64>,
    ) -> Result<ViewBinding> {
        let mut bindings = Vec::new();
        let mut add_source = |name: &TableName, table_id, schemas: &[SchemaRef]| {
            let candidates = schemas.iter().map(|it| list_source_columns(it)).unique().collect();
            let TableName { namespace, name, .. } = name.clone();
            bindings.push(SourceBinding { namespace, name, table_id, candidates });
        };
        for name in sources.table_names.values().unique() {
            if let table_id @ Some(_) = self.resolver.find_evolving_table_id(name) {
                add_source(
                    name,
                    table_id,
                    &self.resolver.list_schemas_at(name, created_at_ms).await?,
                );
            }
        }
        for PinnedView { name, definition, .. } in sources.views.values() {
            let schema = match created_at_ms.filter(|_| definition.created_at_ms > created_at_ms) {
                Some(millis) => definition.schema_log.range(..=millis).next_back().map(|it| it.1),
                None => Some(&definition.schema),
            };
            add_source(name, None, schema.cloned().as_slice());
        }
        Ok(ViewBinding { sources: bindings })
    }

    /// Sets [`TableSources::mappings`].
    fn map_sources(
        &self,
        sources: &mut TableSources,
        binding: &ViewBinding,
        definition: &View,
        body: &ViewQuery,
    ) {
        let tables = sources
            .table_names
            .iter()
            .map(|(reference, name)| (reference, name, sources.tables[reference].schema()));
        let views = sources
            .views
            .iter()
            .map(|(reference, view)| (reference, &view.name, view.definition.schema.clone()));
        let current_sources = tables
            .chain(views)
            .map(|(reference, name, schema)| (reference, name, list_source_columns(&schema)))
            .collect_vec();
        let declared_names = definition.list_query_column_names();
        let find_operand =
            |reference| body.output_tables.iter().position(|it| it.as_ref() == Some(reference));
        // The declared columns may be older than the version, as after a representation was added.
        let has_only_appended_columns = current_sources.iter().all(|(reference, _, columns)| {
            find_operand(*reference).is_none() || has_prefix(columns, &declared_names)
        });
        for (reference, name, columns) in current_sources {
            let table_id = self.resolver.find_evolving_table_id(name);
            let can_change = table_id.is_some() || sources.views.contains_key(reference);
            let Some(mut source) = binding.find_source(name).filter(|_| can_change).cloned() else {
                continue;
            };
            if body.dialect == Dialect::Postgres
                && let Some(index) = find_operand(reference)
            {
                if has_only_appended_columns {
                    source.truncate_candidates(&declared_names);
                }
                source.narrow_candidates(&declared_names, index == 0);
            }
            if let Some(mapping) = source.map_columns(&columns, table_id, body.dialect) {
                sources.mappings.insert(reference.clone(), mapping);
            }
        }
    }

    fn evaluate_version(
        &self,
        clause: &VersionClause,
        scope: &Scope,
    ) -> DataFusionResult<TableVersion> {
        let mut typer = (self.create_typer)()?;
        typer.statement_dialect = self.dialect;
        typer.set_dialect(scope.dialect)?;
        Binder::new(typer, &TableSources::default()).bind_version(clause)
    }
}
