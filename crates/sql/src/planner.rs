//! From a [`Query`] to its result schema or its physical plan.

use std::future::poll_fn;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use crate::bind::{self, OutputColumn};
use crate::binder::{Binder, adapt_inexact_results, raise_deferred_errors};
use crate::context::get_shared_state;
use crate::dimensions::check_dimensions;
use crate::kernels::json::binary::JSONB;
use crate::optimize::project_volatile_calls;
use crate::optimize::unnest_subqueries;
use crate::optimize::unwrap_plan;
use crate::pinning::pin_tables;
use crate::provider::QueryContext;
use crate::syntax::{get_field_name, materialize_view_readers, reorder_clauses};
use crate::tables::TableSources;
use crate::types::Typer;
use crate::{Query, Session, TableResolver, convert_error};
use shoal_functions::deadline::run_with_timeout;

/// The type of a parameter that was inferred as `jsonb`. Its value is the text.
pub const JSONB_PARAMETER_TYPE: DataType = JSONB;

/// What a client learns of a prepared statement before it supplies parameters.
#[derive(Clone, Debug)]
pub struct Description {
    /// The declared or inferred type of each parameter. It is text where nothing decides.
    pub parameter_types: Vec<DataType>,
    /// The result's columns under their client-facing names, which may repeat.
    pub schema: SchemaRef,
    /// Set if an operator did not decide a parameter's type, as in `$1 + $2`, so that `integer` was
    /// assumed. It is the error for a client that would convert 1.5 to that type.
    pub ambiguity_error: Option<Error>,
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
        let mut types = declared_types.to_vec();
        types.resize(query.get_parameter_count().max(types.len()), None);
        let mut binder = Binder::for_types(session, &types).map_err(convert_error)?;
        let declared_types = types.clone();
        let create_typer = || Typer::for_types(session, &declared_types);
        let pinning = pin_tables(self.state, session, query, binder.clone(), &create_typer, tables);
        run_with_limits(session, query, pinning, |sources| async move {
            if bind::is_enabled() {
                return self
                    .describe_pinned(session, query, &types, &sources)
                    .map_err(convert_error);
            }
            if types.contains(&None) && query.has_repeated_parameter() {
                let mut tree = query.0.tree.clone();
                reorder_clauses(&mut tree);
                // Planning the query as it was written, below, reports any error.
                let _ = SqlToRel::new(&QueryContext::new(self.state, &sources, &binder))
                    .sql_statement_to_plan(ast::Statement::Query(tree));
                binder = Binder::for_types(session, &binder.get_parameter_types())
                    .map_err(convert_error)?;
            }
            let mut ambiguity_error = None;
            while types.contains(&None) {
                let mut known_types = binder.get_parameter_types();
                types = match self.create_logical_plan(query, &sources, &binder) {
                    Ok(plan) => binder.infer_parameter_types(&plan).map_err(convert_error)?,
                    Err(error) if binder.get_parameter_types() == known_types => {
                        let index = binder.get_ambiguous_parameter_index();
                        let Some(slot @ None) = index.and_then(|it| known_types.get_mut(it)) else {
                            return Err(ambiguity_error.unwrap_or_else(|| convert_error(error)));
                        };
                        *slot = Some(DataType::Int32);
                        ambiguity_error.get_or_insert_with(|| convert_error(error));
                        known_types
                    }
                    // A group key differs from its select item if a parameter got its type between them.
                    Err(_) => binder.get_parameter_types(),
                };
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
            Ok(Description {
                parameter_types: types.into_iter().flatten().collect(),
                schema,
                ambiguity_error,
            })
        })
        .await
    }

    /// Pins the query's tables, freezes `now()`, and returns the optimised physical plan.
    ///
    /// A `Utf8` value in `parameters` is converted as a string literal in its position would be.
    /// A `Utf8View` value is `text`, and a `LargeUtf8` value is `json`.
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
        // A time travel clause and the query's other expressions get one value of `now()`.
        let mut session = session.clone();
        session.set_start_times(Some(session.get_start_times()));
        let session = &session;
        let binder = Binder::for_values(session, parameters).map_err(convert_error)?;
        let create_typer = || Typer::for_values(session, parameters);
        let pinning = pin_tables(self.state, session, query, binder.clone(), &create_typer, tables);
        run_with_limits(session, query, pinning, |sources| async move {
            let (plan, columns, has_deferred_error) = if bind::is_enabled() {
                let mut binder =
                    bind::Binder::new(create_typer().map_err(convert_error)?, &sources);
                let bound = binder.bind_statement(&query.0.tree).map_err(convert_error)?;
                (bound.plan, Some(bound.columns), binder.typer.has_deferred_error())
            } else {
                let plan =
                    self.create_logical_plan(query, &sources, &binder).map_err(convert_error)?;
                (plan, None, binder.has_deferred_error())
            };
            let plan = unnest_subqueries(plan).map_err(convert_error)?;
            let mut state = self.state.clone();
            state.mark_start_execution();
            if has_deferred_error {
                let raise_deferred_errors = match bind::is_enabled() {
                    true => crate::types::raise_deferred_errors,
                    false => raise_deferred_errors,
                };
                let optimized = state.optimize(&plan).map_err(convert_error)?;
                optimized
                    .apply_with_subqueries(|node| node.apply_expressions(raise_deferred_errors))
                    .map_err(convert_error)?;
            }
            let plan = state.optimize(&plan).map_err(convert_error)?;
            tables.check_plan(&plan)?;
            let plan = state.query_planner().create_physical_plan(&plan, &state).await;
            let plan = unwrap_plan(&plan.map_err(convert_error)?);
            let schema = match columns {
                Some(columns) => name_result_columns(&plan.schema(), &columns),
                None => rename_columns(query, &plan.schema()),
            };
            Ok(PlannedQuery { schema, plan })
        })
        .await
    }

    /// The first use of a parameter decides its type, which may change that of an earlier select
    /// item. So if any of `types` is unknown, a second pass finds the result's columns.
    fn describe_pinned(
        &self,
        session: &Session,
        query: &Query,
        types: &[Option<DataType>],
        sources: &TableSources,
    ) -> DataFusionResult<Description> {
        let mut binder = bind::Binder::new(Typer::for_types(session, types)?, sources);
        let bound = binder.bind_statement(&query.0.tree)?;
        let parameter_types = binder.typer.infer_parameter_types();
        let schema = if types.contains(&None) {
            let types = parameter_types.iter().cloned().map(Some).collect_vec();
            self.describe_pinned(session, query, &types, sources)?.schema
        } else {
            let (plan, options) = (unnest_subqueries(bound.plan)?, self.state.config_options());
            let plan = self.state.analyzer().execute_and_check(plan, options, |_, _| {})?;
            name_result_columns(plan.schema().as_arrow(), &bound.columns)
        };
        Ok(Description {
            parameter_types,
            schema,
            ambiguity_error: binder.typer.get_ambiguity_error(),
        })
    }

    fn create_logical_plan(
        &self,
        query: &Query,
        tables: &TableSources,
        binder: &Arc<Binder>,
    ) -> DataFusionResult<LogicalPlan> {
        let context = QueryContext::new(self.state, tables, binder);
        let plan = binder.bind_keys(context.plan_tree(materialize_view_readers(query, tables))?)?;
        let plan = binder.decode_json_columns(plan)?;
        check_dimensions(&plan)?;
        project_volatile_calls(adapt_inexact_results(plan)?, "volatile")
    }
}

/// Awaits `pinning` and then `plan` until their timeout. `plan` runs on a stack that is large enough
/// for `query` and its views.
async fn run_with_limits<T, F: Future<Output = Result<T>>>(
    session: &Session,
    query: &Query,
    pinning: impl Future<Output = Result<TableSources>>,
    plan: impl FnOnce(TableSources) -> F,
) -> Result<T> {
    let planning = async {
        let sources = pinning.await?;
        let stack_bytes = sources.estimate_stack_bytes(query);
        let mut future = Box::pin(plan(sources));
        poll_fn(|task| stacker::maybe_grow(stack_bytes, stack_bytes, || future.as_mut().poll(task)))
            .await
    };
    run_with_timeout(session.get_statement_timeout(), planning).await
}

fn name_result_columns(schema: &Schema, columns: &[OutputColumn]) -> SchemaRef {
    let fields = schema.fields().iter().zip(columns);
    let fields = fields.map(|(field, column)| field.as_ref().clone().with_name(&column.name));
    Arc::new(Schema::new(fields.collect_vec()))
}

fn rename_columns(query: &Query, schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| {
        let name = query.0.column_names.get(field.name());
        let name = name.map_or_else(|| get_field_name(field.name()), String::as_str);
        field.as_ref().clone().with_name(name)
    });
    Arc::new(Schema::new(fields.collect_vec()))
}
