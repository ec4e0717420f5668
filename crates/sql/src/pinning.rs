//! Pins the tables of a query, and those of its views.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::common::{DFSchema, Result as DataFusionResult, TableReference};
use datafusion::execution::SessionState;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use shoal_core::{Error, ErrorKind, Result, TableVersion};

use crate::binder::Binder;
use crate::provider::QueryContext;
use crate::tables::{TableSources, VersionClause, resolve_tables};
use crate::types::Typer;
use crate::view_evolution::{SchemaMapping, map_schemas};
use crate::views::{PinnedView, ViewQuery, attach_view_name, check_view_limits};
use crate::{Query, Relation, Session, TableName, TableResolver, View, convert_error};

pub(crate) type TyperFactory<'a> = dyn Fn() -> DataFusionResult<Typer> + Sync + 'a;

pub(crate) async fn pin_tables(
    state: &SessionState,
    session: &Session,
    query: &Query,
    binder: Arc<Binder>,
    create_typer: &TyperFactory<'_>,
    resolver: &dyn TableResolver,
) -> Result<TableSources> {
    let pinner = Pinner { state, session, create_typer, resolver, view_count: AtomicUsize::new(0) };
    pinner.pin_query(query, Scope { binder, namespace: None, catalog_name: None, depth: 0 }).await
}

struct Pinner<'a> {
    state: &'a SessionState,
    session: &'a Session,
    create_typer: &'a TyperFactory<'a>,
    resolver: &'a dyn TableResolver,
    view_count: AtomicUsize,
}

/// How the names and the time travel clauses in one text are interpreted.
struct Scope {
    binder: Arc<Binder>,
    /// The namespace of unqualified names. `None` selects `search_path`.
    namespace: Option<String>,
    /// A name for the catalog, besides the session's database.
    catalog_name: Option<String>,
    /// The number of enclosing views.
    depth: usize,
}

impl Pinner<'_> {
    async fn pin_query(&self, query: &Query, scope: Scope) -> Result<TableSources> {
        let mut mentions = Vec::new();
        for mention in &query.0.tables {
            if mention.database != scope.catalog_name {
                mention.check_database(self.session.get_database())?;
            }
            let version = match &mention.version {
                Some(clause) => {
                    query.inspect_tree(|_| self.evaluate_version(clause, &scope.binder))
                }
                None => Ok(TableVersion::Current),
            };
            mentions.push((mention, version.map_err(convert_error)?));
        }
        let (mut sources, mut views) = (TableSources::default(), Vec::new());
        sources.catalog_name.clone_from(&scope.catalog_name);
        for (reference, name, relation) in resolve_tables(
            mentions,
            scope.namespace.as_ref(),
            &self.session.get_search_path(),
            self.resolver,
        )
        .await?
        {
            if query.0.tables.iter().any(|it| it.reference == reference && it.namespace.is_none()) {
                sources.namespaces.insert(name.name.clone(), name.namespace.clone());
            }
            match relation {
                Relation::Table(table) => {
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
            let namespace = definition.default_namespace.as_ref().unwrap_or(&name.namespace);
            let scope = Scope {
                binder: outer.binder.create_view_binder(body.dialect),
                namespace: Some(namespace.clone()),
                catalog_name: definition.default_catalog.clone(),
                depth: outer.depth + 1,
            };
            let sources = self.pin_query(&body.query, scope).await?;
            let schema_mappings =
                self.map_source_schemas(&body, &sources, definition.created_at_ms).await?;
            Ok(PinnedView { name, definition, body, sources, schema_mappings })
        })
    }

    /// Returns [`PinnedView::schema_mappings`].
    async fn map_source_schemas(
        &self,
        body: &ViewQuery,
        sources: &TableSources,
        created_at_ms: Option<i64>,
    ) -> Result<BTreeMap<TableReference, Vec<SchemaMapping>>> {
        let mut mappings = BTreeMap::new();
        for (reference, name) in &sources.table_names {
            let current = sources.tables[reference].schema();
            let schemas = self.resolver.list_schemas_at(name, None).await?;
            // The search for the schema of one time may read files.
            let is_different = |it| !map_schemas(body, slice::from_ref(it), &current).is_empty();
            if schemas.len() > 1 && schemas.iter().any(is_different) {
                let schemas = self.resolver.list_schemas_at(name, created_at_ms).await?;
                mappings.insert(reference.clone(), map_schemas(body, &schemas, &current));
            }
        }
        for (reference, PinnedView { definition, .. }) in &sources.views {
            if let Some(millis) = created_at_ms
                && definition.created_at_ms > created_at_ms
                && let Some((_, schema)) = definition.schema_log.range(..=millis).next_back()
            {
                let schemas = slice::from_ref(schema);
                mappings.insert(reference.clone(), map_schemas(body, schemas, &definition.schema));
            }
        }
        mappings.retain(|_, candidates| !candidates.is_empty());
        Ok(mappings)
    }

    fn evaluate_version(
        &self,
        clause: &VersionClause,
        binder: &Arc<Binder>,
    ) -> DataFusionResult<TableVersion> {
        let (VersionClause::Snapshot(expr) | VersionClause::Timestamp(expr)) = clause;
        let no_tables = TableSources::default();
        if crate::bind::is_enabled() {
            return crate::bind::Binder::new((self.create_typer)()?, &no_tables)
                .bind_version(clause);
        }
        let context = QueryContext::new(self.state, &no_tables, binder);
        let planner = SqlToRel::new(&context);
        let expr =
            planner.sql_to_expr(expr.clone(), &DFSchema::empty(), &mut PlannerContext::new())?;
        binder.bind_version(clause, expr)
    }
}
