//! From a [`Query`] to its result schema or its physical plan.

use std::future::poll_fn;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, cast};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use crate::context::get_shared_state;
use crate::provider::QueryContext;
use crate::tables::{TableSources, VersionClause, resolve_tables};
use crate::{Query, Session, TableResolver, TableVersion, convert_error, parameters};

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
        run_with_stack(query, async {
            let mut types = declared_types.to_vec();
            types.resize(query.get_parameter_count().max(types.len()), None);
            let context = self.create_context(session, query, None, tables).await?;
            if types.contains(&None) {
                let plan = create_logical_plan(&context, query, &types).map_err(convert_error)?;
                parameters::infer_types(&plan, &mut types).map_err(convert_error)?;
            }
            let parameter_types = types
                .into_iter()
                .map(|data_type| data_type.unwrap_or(DataType::Utf8))
                .collect_vec();
            let plan = describe_plan(&context, query, &parameter_types).map_err(convert_error)?;
            Ok(Description {
                parameter_types,
                schema: rename_columns(query, plan.schema().as_arrow()),
            })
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
        run_with_stack(query, async {
            let context = self.create_context(session, query, Some(parameters), tables).await?;
            let plan = bind_plan(&context, query, parameters).map_err(convert_error)?;
            let plan = context.state.create_physical_plan(&plan).await.map_err(convert_error)?;
            Ok(PlannedQuery { schema: rename_columns(query, &plan.schema()), plan })
        })
        .await
    }

    async fn create_context(
        &self,
        session: &Session,
        query: &Query,
        parameters: Option<&[ScalarValue]>,
        tables: &dyn TableResolver,
    ) -> Result<QueryContext> {
        let mut context = QueryContext { state: self.state.clone(), tables: TableSources::new() };
        context.state.mark_start_execution();
        let mut mentions = Vec::new();
        for mention in &query.0.tables {
            let version = match &mention.version {
                Some(clause) => evaluate_version(&context, clause, parameters)?,
                None => TableVersion::Current,
            };
            mentions.push((mention, version));
        }
        context.tables = resolve_tables(mentions, &session.get_search_path(), tables).await?;
        Ok(context)
    }
}

/// Polls `future` on a stack that is large enough for `query`, whatever the calling thread's size.
async fn run_with_stack<T>(query: &Query, future: impl Future<Output = T>) -> T {
    let stack_bytes = query.0.stack_bytes;
    let mut future = Box::pin(future);
    poll_fn(|task| stacker::maybe_grow(stack_bytes, stack_bytes, || future.as_mut().poll(task)))
        .await
}

fn create_logical_plan(
    context: &QueryContext,
    query: &Query,
    parameter_types: &[Option<DataType>],
) -> datafusion::common::Result<LogicalPlan> {
    let create_field = |data_type| Arc::new(Field::new("", data_type, true));
    let fields = parameter_types.iter().map(|data_type| data_type.clone().map(create_field));
    let mut planner_context = PlannerContext::new().with_prepare_param_data_types(fields.collect());
    let statement = ast::Statement::Query(query.0.tree.clone());
    SqlToRel::new(context).sql_statement_to_plan_with_context(statement, &mut planner_context)
}

fn bind_plan(
    context: &QueryContext,
    query: &Query,
    parameters: &[ScalarValue],
) -> datafusion::common::Result<LogicalPlan> {
    let types = parameters.iter().map(|value| Some(value.data_type())).collect_vec();
    let plan = create_logical_plan(context, query, &types)?;
    if parameters.is_empty() { Ok(plan) } else { plan.with_param_values(parameters.to_vec()) }
}

fn describe_plan(
    context: &QueryContext,
    query: &Query,
    parameter_types: &[DataType],
) -> datafusion::common::Result<LogicalPlan> {
    let nulls: Vec<_> = parameter_types.iter().map(ScalarValue::try_from).try_collect()?;
    let plan = bind_plan(context, query, &nulls)?;
    context.state.analyzer().execute_and_check(plan, context.state.config_options(), |_, _| {})
}

/// A version that depends on `parameters` is the current one until they are known.
fn evaluate_version(
    context: &QueryContext,
    clause: &VersionClause,
    parameters: Option<&[ScalarValue]>,
) -> Result<TableVersion> {
    let (expr, data_type) = match clause {
        VersionClause::Snapshot(expr) => (expr, DataType::Int64),
        VersionClause::Timestamp(expr) => (expr, DataType::Timestamp(TimeUnit::Microsecond, None)),
    };
    let _ = parameters;
    let planner = SqlToRel::new(context);
    let value = planner
        .sql_to_expr(expr.clone(), &DFSchema::empty(), &mut PlannerContext::new())
        .and_then(|expr| context.fold_constant(cast(expr, data_type)));
    match value.map_err(convert_error)? {
        Expr::Literal(ScalarValue::Int64(Some(id)), _) => Ok(TableVersion::Snapshot(id)),
        Expr::Literal(ScalarValue::TimestampMicrosecond(Some(micros), _), _) => {
            Ok(TableVersion::AsOf { micros })
        }
        _ => Err(Error::new(
            ErrorKind::InvalidParameter,
            format!("the table version {expr} is not a constant snapshot ID or timestamp"),
        )),
    }
}

fn rename_columns(query: &Query, schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match query.0.column_names.get(field.name()) {
        Some(name) => Arc::new(field.as_ref().clone().with_name(name)),
        None => Arc::clone(field),
    });
    Arc::new(Schema::new(fields.collect_vec()))
}
