//! From a [`Query`] to its result schema or its physical plan.

use std::future::poll_fn;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result, TableVersion};

use crate::binder::{Binder, adapt_inexact_results};
use crate::context::get_shared_state;
use crate::dimensions::check_dimensions;
use crate::provider::QueryContext;
use crate::tables::{TableSources, VersionClause, resolve_tables};
use crate::timeout::run_with_timeout;
use crate::unnesting::unnest_subqueries;
use crate::workarounds::sanity_check::unwrap_plan;
use crate::{Query, Session, TableResolver, convert_error};

/// What a client learns of a prepared statement before it supplies parameters.
#[derive(Clone, Debug)]
pub struct Description {
    /// The declared or inferred type of each parameter. It is text where nothing decides.
    pub parameter_types: Vec<DataType>,
    /// The result's columns under their client-facing names, which may repeat.
    pub schema: SchemaRef,
}

/// A query that is ready to be split into stages.
#[derive(Clone, Debug)]
pub struct PlannedQuery {
    /// Optimised for one partition. It depends on neither the clock nor the session.
    pub plan: Arc<dyn ExecutionPlan>,
    /// The columns of `plan` under their client-facing names, which may repeat.
    pub schema: SchemaRef,
}

/// Plans queries. All planners share one set of functions and rules.
#[derive(Clone, Debug)]
pub struct SqlPlanner {
    state: &'static SessionState,
}

impl Default for SqlPlanner {
    fn default() -> Self {
        Self::new()
    }
}

impl SqlPlanner {
    /// Creates a planner. The first call in a process builds the function registries.
    pub fn new() -> Self {
        Self { state: get_shared_state() }
    }

    /// Returns the types of the parameters and of the result, without optimising or pruning.
    pub async fn describe(
        &self,
        session: &Session,
        query: &Query,
        declared_types: &[Option<DataType>],
        tables: &dyn TableResolver,
    ) -> Result<Description> {
        run_with_limits(session, query, async {
            let mut types = declared_types.to_vec();
            types.resize(query.get_parameter_count().max(types.len()), None);
            let mut binder = Binder::for_types(session, &types).map_err(convert_error)?;
            let sources = self.pin_tables(session, query, &binder, tables).await?;
            if types.contains(&None) {
                let plan =
                    self.create_logical_plan(query, &sources, &binder).map_err(convert_error)?;
                types = binder.infer_parameter_types(&plan).map_err(convert_error)?;
                binder = Binder::for_types(session, &types).map_err(convert_error)?;
            }
            let plan = self.create_logical_plan(query, &sources, &binder).and_then(|plan| {
                self.state.analyzer().execute_and_check(
                    unnest_subqueries(plan)?,
                    self.state.config_options(),
                    |_, _| {},
                )
            });
            let schema = rename_columns(query, plan.map_err(convert_error)?.schema().as_arrow());
            Ok(Description { parameter_types: types.into_iter().flatten().collect(), schema })
        })
        .await
    }

    /// Pins the query's tables, freezes `now()`, and returns the optimised physical plan.
    ///
    /// A text value in `parameters` is converted as a string literal in its position would be.
    pub async fn plan(
        &self,
        session: &Session,
        query: &Query,
        parameters: &[ScalarValue],
        tables: &dyn TableResolver,
    ) -> Result<PlannedQuery> {
        let (expected, actual) = (query.get_parameter_count(), parameters.len());
        if actual < expected {
            let message = format!("the query has {expected} parameters but {actual} were supplied");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        run_with_limits(session, query, async {
            let binder = Binder::for_values(session, parameters).map_err(convert_error)?;
            let sources = self.pin_tables(session, query, &binder, tables).await?;
            let plan = self.create_logical_plan(query, &sources, &binder).map_err(convert_error)?;
            let plan = unnest_subqueries(plan).map_err(convert_error)?;
            let mut state = self.state.clone();
            state.mark_start_execution();
            let plan =
                unwrap_plan(&state.create_physical_plan(&plan).await.map_err(convert_error)?);
            Ok(PlannedQuery { schema: rename_columns(query, &plan.schema()), plan })
        })
        .await
    }

    async fn pin_tables(
        &self,
        session: &Session,
        query: &Query,
        binder: &Arc<Binder>,
        tables: &dyn TableResolver,
    ) -> Result<TableSources> {
        let mut mentions = Vec::new();
        for mention in &query.0.tables {
            mention.check_database(session.get_database())?;
            let version = match &mention.version {
                Some(clause) => self.evaluate_version(clause, binder).map_err(convert_error)?,
                None => TableVersion::Current,
            };
            mentions.push((mention, version));
        }
        resolve_tables(mentions, &session.get_search_path(), tables).await
    }

    fn evaluate_version(
        &self,
        clause: &VersionClause,
        binder: &Arc<Binder>,
    ) -> DataFusionResult<TableVersion> {
        let (VersionClause::Snapshot(expr) | VersionClause::Timestamp(expr)) = clause;
        let no_tables = TableSources::new();
        let context = QueryContext::new(self.state, &no_tables, binder);
        let planner = SqlToRel::new(&context);
        let expr =
            planner.sql_to_expr(expr.clone(), &DFSchema::empty(), &mut PlannerContext::new())?;
        binder.bind_version(clause, expr)
    }

    fn create_logical_plan(
        &self,
        query: &Query,
        tables: &TableSources,
        binder: &Arc<Binder>,
    ) -> DataFusionResult<LogicalPlan> {
        let context = QueryContext::new(self.state, tables, binder);
        let statement = ast::Statement::Query(query.0.tree.clone());
        let plan = binder.bind_keys(SqlToRel::new(&context).sql_statement_to_plan(statement)?)?;
        let plan = binder.decode_json_columns(plan)?;
        check_dimensions(&plan)?;
        adapt_inexact_results(plan)
    }
}

/// Polls `planning` until its timeout, on a stack that is large enough for `query`.
async fn run_with_limits<T>(
    session: &Session,
    query: &Query,
    planning: impl Future<Output = Result<T>>,
) -> Result<T> {
    let stack_bytes = query.0.stack_bytes;
    let mut future = Box::pin(run_with_timeout(session.get_statement_timeout(), planning));
    poll_fn(|task| stacker::maybe_grow(stack_bytes, stack_bytes, || future.as_mut().poll(task)))
        .await
}

fn rename_columns(query: &Query, schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match query.0.column_names.get(field.name()) {
        Some(name) => Arc::new(field.as_ref().clone().with_name(name)),
        None => Arc::clone(field),
    });
    Arc::new(Schema::new(fields.collect_vec()))
}
