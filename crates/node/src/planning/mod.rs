//! From a client's statement to a query graph on pinned snapshots.

mod batches;
pub(crate) mod dotted_grants;
pub(crate) mod limiter;
pub(crate) mod metadata;
pub(crate) mod new_files;
mod policy_tables;
pub(crate) mod predictions;
mod repeatable_read;
pub(crate) mod resolver;
pub(crate) mod saved_relations;
mod staged_writes;
mod temporary_writes;
mod view_bindings;
pub(crate) mod virtual_tables;
mod writes;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::scalar::ScalarValue;
use futures::FutureExt;
use itertools::Either;
use shoal_catalog::Catalog;
use shoal_core::{QueryGraph, RequiredGrants, Result, Snapshots, TestSwitch, WorkloadClass};
use shoal_ledger::WriteMarker;
use shoal_pgcatalog::{Backends, QueryLimiter, SystemCatalog};
use shoal_planner::{PlanRef, Recurrence, check_scan_size};
use shoal_scan::ScanContext;
use shoal_server::QueryRequest;
use shoal_sql::{Description, PlannedQuery, Query, Session, SqlPlanner, convert_error};
use shoal_writer::Writer;

use self::policy_tables::PolicyTables;
use self::saved_relations::SavedRelations;
use self::view_bindings::ViewBindings;
use crate::VirtualTables;
use crate::forwarding::catalog::CatalogRouter;
use crate::planning::metadata::Tables;
use crate::planning::predictions::Predictions;
use crate::planning::resolver::SnapshotRecorder;

pub(crate) enum PlanSource {
    /// With the result's columns under their client-facing names.
    Planned(PlanRef, SchemaRef),
    /// The graph of an identical query.
    Reused(QueryGraph),
}

pub(crate) struct PinnedPlan {
    pub(crate) source: PlanSource,
    /// The longest time that a table took to pin. Tables are pinned concurrently.
    pub(crate) catalog_time: Duration,
    pub(crate) snapshots: Snapshots,
    /// The namespace and name of each table, with or without snapshots.
    pub(crate) tables: BTreeSet<(String, String)>,
    /// See [`shoal_ledger::QueryHeader::listing_grants`].
    pub(crate) listing_grants: RequiredGrants,
    pub(crate) write: Option<WriteMarker>,
}

pub(crate) struct QueryPlanner {
    sql: SqlPlanner,
    /// `None` at a node that accepts no writes.
    writer: Option<Arc<Writer>>,
    pub(crate) tables: Arc<Tables>,
    pub(crate) system_catalog: Arc<SystemCatalog>,
}

impl QueryPlanner {
    pub(crate) fn new(
        template_bytes: u64,
        (catalog, scan): (Arc<Catalog>, Arc<ScanContext>),
        virtual_tables: VirtualTables,
        backends: Arc<Backends>,
        limiter: Arc<dyn QueryLimiter>,
        router: CatalogRouter,
        saved_relations: SavedRelations,
    ) -> Self {
        let view_bindings = ViewBindings::new(saved_relations.ledger.clone());
        let users = saved_relations.owners.get_users();
        let policy_tables =
            PolicyTables::new(catalog.clone(), saved_relations.ledger.clone(), users);
        let tables = Arc::new(Tables {
            catalog,
            scan,
            virtual_tables,
            view_bindings,
            policy_tables,
            observed_states: Default::default(),
            router,
            saved_relations,
        });
        Self {
            sql: SqlPlanner::new().with_templates(template_bytes),
            writer: None,
            system_catalog: SystemCatalog::new(tables.clone(), backends, limiter),
            tables,
        }
    }

    pub(crate) fn with_writer(self, writer: Option<Arc<Writer>>) -> Self {
        Self { writer, ..self }
    }

    pub(crate) async fn describe_query(
        &self,
        session: &Session,
        query: &Query,
        declared_types: &[Option<DataType>],
    ) -> Result<Description> {
        if query.is_catalog_query() {
            return self
                .system_catalog
                .describe_query(session, query, declared_types)
                .boxed()
                .await;
        }
        let tables = SnapshotRecorder::new(&self.tables, &self.system_catalog, session);
        match query.get_write() {
            Some(write) => {
                self.describe_write(session, query, write, declared_types, &tables).boxed().await
            }
            None => self.sql.describe(session, query, declared_types, &tables).boxed().await,
        }
    }

    /// Looks up which schemas of the search path exist, if `query` may depend on that.
    async fn resolve_current_schema<'a>(
        &self,
        session: &'a Session,
        query: &Query,
    ) -> Cow<'a, Session> {
        match query.may_call_function("current_schema") {
            true => Cow::Owned(self.system_catalog.resolve_search_path(session).boxed().await),
            false => Cow::Borrowed(session),
        }
    }

    /// See [`SqlPlanner::plan_or_reuse`] for `find_graph`.
    ///
    /// The futures are boxed because the compiler would otherwise prove each of them `Send` again for
    /// every caller, which takes minutes.
    pub(crate) async fn plan_query<F: Future<Output = Option<QueryGraph>> + Send>(
        &self,
        QueryRequest { session, query, parameters, idempotency_key, .. }: &QueryRequest,
        scan_limit_bytes: Option<u64>,
        predictions: Option<&Predictions>,
        find_graph: impl FnOnce(u128) -> F + Send,
    ) -> Result<PinnedPlan> {
        let mut tables = SnapshotRecorder::new(&self.tables, &self.system_catalog, session);
        tables.predictions = predictions;
        let mut marker = None;
        let planned = if let Some(write) = query.get_write() {
            let session = &self.resolve_current_schema(session, query).await;
            let planned = self
                .plan_write(session, query, write, parameters, idempotency_key.as_deref(), &tables)
                .boxed()
                .await?;
            marker = planned.1;
            Either::Left(planned.0)
        } else if query.is_catalog_query() {
            Either::Left(self.plan_catalog_query(session, query, parameters).boxed().await?)
        } else {
            let session = &self.resolve_current_schema(session, query).await;
            self.sql.plan_or_reuse(session, query, parameters, &tables, find_graph).boxed().await?
        };
        if let (Either::Left(planned), Some(limit_bytes)) = (&planned, scan_limit_bytes) {
            // Pruning uses the bounds of hidden rows too, so a refusal would reveal those.
            let policy_sources = tables.policy_sources.lock();
            check_scan_size(&planned.plan, limit_bytes, |it| policy_sources.contains(it))?;
        }
        let source = match planned {
            Either::Left(it) => PlanSource::Planned(it.plan, it.schema),
            Either::Right(graph) => PlanSource::Reused(graph),
        };
        let is_listing = query.is_catalog_query() || tables.reads_listings();
        let listing_grants = is_listing.then(|| session.get_grants().to_required());
        Ok(PinnedPlan {
            source,
            catalog_time: tables.catalog_time.into_inner(),
            snapshots: tables.snapshots.into_inner(),
            tables: tables.names.into_inner(),
            listing_grants: listing_grants
                .unwrap_or_default()
                .with_policies_of(session.get_grants()),
            write: marker,
        })
    }

    /// HTTP and Flight SQL fetch every result by its query ID, so the rows become a constant plan.
    async fn plan_catalog_query(
        &self,
        session: &Session,
        query: &Query,
        parameters: &[ScalarValue],
    ) -> Result<PlannedQuery> {
        let result =
            self.system_catalog.run_query(session, query, parameters.to_vec(), None).await?;
        let (schema, rows) = (result.create_annotated_schema(), result.rows);
        let plan = MemorySourceConfig::try_new_exec(&[vec![rows.clone()]], rows.schema(), None);
        Ok(PlannedQuery { plan: plan.map_err(convert_error)?, schema })
    }
}

/// Returns what identifies the refreshes of `request`, if they may be evaluated incrementally.
pub(crate) fn describe_recurrence(
    QueryRequest { session, query, .. }: &QueryRequest,
    plan: &PlanRef,
) -> Option<Recurrence> {
    let is_eligible = session.get_workload_class() == WorkloadClass::Dashboard
        && ![TestSwitch::NoIncrementalQueries, TestSwitch::NoQuerySharing, TestSwitch::NoCaches]
            .iter()
            .any(|it| it.is_enabled());
    (session.is_fragment_cache_enabled()
        && query.get_write().is_none()
        && !session.has_temporary_objects()
        && !query.may_call_function("query_result")
        && (is_eligible || TestSwitch::ForceIncremental.is_enabled()))
    .then(|| {
        shoal_planner::describe_recurrence(
            plan,
            query.get_text(),
            session.get_time_zone().to_string(),
        )
    })?
}
