//! From a [`Query`] to its result schema or its physical plan.

use std::borrow::Borrow;
use std::convert::Infallible;
use std::future::{poll_fn, ready};
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use itertools::{Either, Itertools};
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::characters::PADDED_KEY;
use shoal_functions::deadline::run_with_timeout;
use shoal_functions::trino::types::TYPE_KEY;

use crate::bind::{Binder, BoundQuery, OutputColumn};
use crate::column_rules::COLUMN_RULE_KEY;
use crate::context::get_shared_state;
use crate::optimize::{unnest_subqueries, unwrap_plan};
use crate::pinning::pin_tables;
use crate::tables::TableSources;
use crate::templates::{ParameterizedPlan, TemplateCache};
use crate::types::{JSONB, Typer, raise_deferred_errors};
use crate::{
    CREATION_BINDING_KEY, CreationBinding, Query, Session, TableResolver, WriteAction,
    convert_error,
};

/// The type of a parameter that was inferred as `jsonb`. Its value is the text.
pub const JSONB_PARAMETER_TYPE: DataType = JSONB;

/// What a client learns of a prepared statement before it supplies parameters.
#[derive(Clone, Debug)]
pub struct Description {
    /// The declared or inferred type of each parameter. It is text where nothing decides.
    pub parameter_types: Vec<DataType>,
    /// The result's columns under their client-facing names, which may repeat. For the query of
    /// `CREATE VIEW`, its metadata has [`CREATION_BINDING_KEY`].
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
#[derive(Clone)]
pub struct SqlPlanner {
    /// The type is erased because proving a logical plan `Sync` takes the compiler seconds, which it
    /// would repeat for each `async_trait` method of every type that holds a planner.
    templates: Option<Arc<dyn Borrow<TemplateCache> + Send + Sync>>,
}

impl Default for SqlPlanner {
    fn default() -> Self {
        Self::new()
    }
}

impl SqlPlanner {
    /// Creates a planner. The first call in a process builds the function registries.
    pub fn new() -> Self {
        get_shared_state();
        Self { templates: None }
    }

    /// Makes the planner and its clones keep templates of optimised plans, up to `capacity_bytes`.
    pub fn with_templates(mut self, capacity_bytes: u64) -> Self {
        self.templates =
            (capacity_bytes > 0).then(|| Arc::new(TemplateCache::new(capacity_bytes)) as _);
        self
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
        let create_typer = || Typer::for_types(session, &types);
        let pinning = pin_tables(session, query, &create_typer, tables);
        run_with_limits(session, query, pinning, async |sources| {
            let description = self.describe_pinned(session, query, &types, &sources);
            let mut description = description.map_err(convert_error)?;
            if let Some(WriteAction::CreateView { sql, .. }) =
                query.get_write().map(|it| &it.action)
            {
                let schema = Arc::make_mut(&mut description.schema);
                let binding =
                    CreationBinding::encode(session, (query, sql), (&sources, tables), schema)?;
                schema.metadata.insert(CREATION_BINDING_KEY, binding);
            }
            Ok(description)
        })
        .await
    }

    /// Pins the query's tables, freezes `now()`, and returns the optimised physical plan.
    ///
    /// A `Utf8` value in `parameters` is converted as a string literal in its position would be.
    /// A `Utf8View` value is `varchar`, one of [`crate::create_text_parameter_type`] is `text`, and a `LargeUtf8` value is `json`.
    pub async fn plan(
        &self,
        session: &Session,
        query: &Query,
        parameters: &[ScalarValue],
        tables: &dyn TableResolver,
    ) -> Result<PlannedQuery> {
        let find_reusable = |_| ready(None::<Infallible>);
        let Either::Left(planned) =
            self.plan_or_reuse(session, query, parameters, tables, find_reusable).await?;
        Ok(planned)
    }

    /// Like [`Self::plan`], but returns the output of `find_reusable` instead if that has one.
    ///
    /// It is called after binding, with a digest that two queries of one text and parameters share only
    /// if they must have the same result. A query with a volatile function has no digest.
    pub async fn plan_or_reuse<T, F: Future<Output = Option<T>>>(
        &self,
        session: &Session,
        query: &Query,
        parameters: &[ScalarValue],
        tables: &dyn TableResolver,
        find_reusable: impl FnOnce(u128) -> F,
    ) -> Result<Either<PlannedQuery, T>> {
        let (expected, actual) = (query.get_parameter_count(), parameters.len());
        if actual < expected {
            let message = format!("the query has {expected} parameters but {actual} were supplied");
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        // A time travel clause and the query's other expressions get one value of `now()`.
        let mut session = session.clone();
        session.set_start_times(Some(session.get_start_times()));
        let session = &session;
        let create_typer = || Typer::for_values(session, parameters);
        let pinning = pin_tables(session, query, &create_typer, tables);
        run_with_limits(session, query, pinning, |sources| async move {
            let (BoundQuery { plan, columns }, has_deferred_error) = {
                let mut binder = Binder::new(create_typer().map_err(convert_error)?, &sources);
                let bound = binder.bind_statement(query).map_err(convert_error)?;
                (bound, binder.typer.has_deferred_error())
            };
            let plan = unnest_subqueries(plan).map_err(convert_error)?;
            let parameterized = ParameterizedPlan::new(&plan, tables).map_err(convert_error)?;
            if let Some(digest) =
                parameterized.as_ref().and_then(|it| it.compute_result_digest(&columns))
                && let Some(reusable) = find_reusable(digest).await
            {
                return Ok(Either::Right(reusable));
            }
            // Each run of the optimiser numbers its generated columns from 1.
            let optimize = |plan: &LogicalPlan| self.create_query_state().optimize(plan);
            let plan = match self.templates.as_deref().map(Borrow::borrow).zip(parameterized) {
                // The values decide whether a branch with such an error remains.
                Some((templates, parameterized)) if !has_deferred_error => {
                    TemplateCache::optimize_plan(templates, &parameterized, optimize)
                }
                _ => optimize(&plan),
            };
            let plan = plan.map_err(convert_error)?;
            if has_deferred_error {
                plan.apply_with_subqueries(|node| node.apply_expressions(raise_deferred_errors))
                    .map_err(convert_error)?;
            }
            tables.check_plan(&plan)?;
            let state = self.create_query_state();
            let plan = tables.prune_tables(plan, &state).await?;
            let plan = state.query_planner().create_physical_plan(&plan, &state).await;
            let plan = unwrap_plan(&plan.map_err(convert_error)?);
            let schema = name_result_columns(&plan.schema(), &columns);
            Ok(Either::Left(PlannedQuery { schema, plan }))
        })
        .await
    }

    fn create_query_state(&self) -> SessionState {
        let mut state = get_shared_state().clone();
        state.mark_start_execution();
        state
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
        let mut binder = Binder::new(Typer::for_types(session, types)?, sources);
        let bound = binder.bind_statement(query)?;
        let parameter_types = binder.typer.infer_parameter_types();
        let schema = if types.contains(&None) {
            let types = parameter_types.iter().cloned().map(Some).collect_vec();
            self.describe_pinned(session, query, &types, sources)?.schema
        } else {
            let (plan, options) =
                (unnest_subqueries(bound.plan)?, get_shared_state().config_options());
            let plan = get_shared_state().analyzer().execute_and_check(plan, options, |_, _| {})?;
            name_result_columns(plan.schema().as_arrow(), &bound.columns)
        };
        Ok(Description {
            parameter_types,
            schema,
            ambiguity_error: binder.typer.get_ambiguity_error(),
        })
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
    let fields = fields.map(|(field, column)| {
        let mut field = field.as_ref().clone().with_name(&column.name);
        field.metadata_mut().remove(COLUMN_RULE_KEY);
        field.metadata_mut().remove(PADDED_KEY);
        if let Some(rule) = column.rule {
            field = rule.attach_to(field);
        }
        if let Some(trino_type) = &column.value.sql_type.trino_type {
            field.metadata_mut().insert(TYPE_KEY.to_owned(), trino_type.encode());
        }
        field
    });
    Arc::new(Schema::new(fields.collect_vec()))
}
