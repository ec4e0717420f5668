//! What DataFusion's SQL planner may see of one query's surroundings.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::{DataFusionError, Result, TableReference};
use datafusion::config::ConfigOptions;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{
    ContextProvider, ExprPlanner, RelationPlanner, TypePlanner,
};
use datafusion::logical_expr::{
    AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, LogicalPlanBuilder, LogicalTableSource,
    ScalarUDF, TableSource, WindowUDF,
};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast;
use shoal_core::ErrorKind;

use crate::binder::{self, Binder, ForeignBinder, JsonScopePlanner};
use crate::error::{convert_error, wrap_error};
use crate::kernels;
use crate::lineage::compute_lineage_hash;
use crate::optimize::guards::dependencies::HideDependencies;
use crate::optimize::project_volatile_calls;
use crate::syntax::materialize_view_readers;
use crate::tables::TableSources;
use crate::view_columns::VisibleColumns;
use crate::view_evolution::{TrialPlan, select_original_columns};
use crate::views::{PinnedView, attach_view_name, check_view_limits};
use crate::workarounds::materialized_ctes::MaterializedCtePlanner;
use shoal_functions::deadline::check_deadline;

/// Offers the query's pinned tables and the shared functions, and no files or variables.
pub(crate) struct QueryContext<'a> {
    state: &'a SessionState,
    tables: &'a TableSources,
    binder: Arc<Binder>,
    expr_planners: Vec<Arc<dyn ExprPlanner>>,
    relation_planners: Vec<Arc<dyn RelationPlanner>>,
    /// Whether the query is in a dialect that ignores the case of column names.
    is_case_insensitive: bool,
    /// The views that the whole statement has expanded so far.
    view_count: Rc<Cell<usize>>,
    visible_columns: VisibleColumns,
    /// Whether the plan is only compared with others, so that views need not be expanded.
    is_trial: bool,
}

impl<'a> QueryContext<'a> {
    pub(crate) fn new(
        state: &'a SessionState,
        tables: &'a TableSources,
        binder: &Arc<Binder>,
    ) -> Self {
        binder.lock_table_namespaces().clone_from(&tables.namespaces);
        let mut expr_planners: Vec<Arc<dyn ExprPlanner>> = vec![binder.clone()];
        expr_planners.extend_from_slice(state.expr_planners());
        Self {
            state,
            tables,
            binder: binder.clone(),
            expr_planners,
            relation_planners: vec![
                Arc::new(HideDependencies::default()),
                Arc::new(JsonScopePlanner(binder.clone())),
            ],
            is_case_insensitive: false,
            view_count: Rc::default(),
            visible_columns: VisibleColumns::new(),
            is_trial: false,
        }
    }

    /// Plans the normalised `tree` of a query or a view.
    pub(crate) fn plan_tree(mut self, tree: Box<ast::Query>) -> Result<LogicalPlan> {
        self.relation_planners.push(Arc::new(MaterializedCtePlanner::new(&tree)));
        SqlToRel::new(&self).sql_statement_to_plan(ast::Statement::Query(tree))
    }

    /// Each reference gets a plan of its own, because a materialised `WITH` query has a unique ID.
    fn plan_view(&self, view: &PinnedView) -> Result<LogicalPlan> {
        self.view_count.update(|count| count + 1);
        check_view_limits(self.view_count.get(), 0)
            .map_err(|it| wrap_error(it.kind, it.message))?;
        let columns = select_original_columns(view, |columns| self.plan_trial(view, columns))?;
        let prefix = format!("view#{}:volatile", self.view_count.get());
        let (binder, plan) = self.plan_view_query(view, columns, false)?;
        project_volatile_calls(binder.bind_view_columns(view, plan)?, &prefix)
    }

    /// Returns `None` if `view` is invalid with `columns`.
    fn plan_trial(&self, view: &PinnedView, columns: VisibleColumns) -> Result<Option<TrialPlan>> {
        let outcome = self.plan_view_query(view, columns, true).and_then(|(binder, plan)| {
            Ok((plan.schema().fields().len(), binder.bind_view_columns(view, plan)?))
        });
        check_deadline()?;
        let Ok((column_count, plan)) = outcome else { return Ok(None) };
        Ok(Some(TrialPlan { lineage_hash: compute_lineage_hash(&plan)?, column_count }))
    }

    fn plan_view_query(
        &self,
        view: &PinnedView,
        columns: VisibleColumns,
        is_trial: bool,
    ) -> Result<(Arc<Binder>, LogicalPlan)> {
        let binder = self.binder.create_view_binder(view.body.dialect);
        let mut context = QueryContext::new(self.state, &view.sources, &binder);
        context.view_count = self.view_count.clone();
        context.visible_columns = columns;
        context.is_trial = is_trial;
        if let Some(dialect) = view.body.dialect {
            context
                .expr_planners
                .insert(0, Arc::new(ForeignBinder { binder: binder.clone(), dialect }));
            context.is_case_insensitive = true;
        }
        let tree = materialize_view_readers(&view.body.query, &view.sources);
        let plan = context.plan_tree(tree).map_err(|error| {
            let error = match (convert_error(error), view.body.dialect) {
                // The engine has accepted the call, through an implicit cast or another signature.
                (error, Some(dialect)) if error.kind == ErrorKind::UndefinedFunction => {
                    dialect.create_refusal(format!("a call ({})", error.message))
                }
                (error, _) => error,
            };
            DataFusionError::External(Box::new(error))
        })?;
        Ok((binder, plan))
    }
}

/// DataFusion replaces a scan of the result with `plan`.
fn create_inline_source(plan: LogicalPlan) -> Arc<dyn TableSource> {
    provider_as_source(Arc::new(ViewTable::new(plan, None)))
}

fn lower_column_names(
    name: TableReference,
    source: Arc<dyn TableSource>,
) -> Result<Arc<dyn TableSource>> {
    if !source.schema().fields().iter().any(|field| field.name().contains(char::is_uppercase)) {
        return Ok(source);
    }
    let scan = LogicalPlanBuilder::scan(name, source, None)?;
    let columns = scan.schema().columns().into_iter();
    let columns =
        columns.map(|column| Expr::Column(column.clone()).alias(column.name.to_lowercase()));
    scan.project(columns)?.build().map(create_inline_source)
}

impl ContextProvider for QueryContext<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let mut source = if let Some(table) = self.tables.tables.get(&name) {
            self.binder.record_partition_columns(&table.schema());
            provider_as_source(table.clone())
        } else if let Some(view) = self.tables.views.get(&name).filter(|_| self.is_trial) {
            Arc::new(LogicalTableSource::new(view.definition.schema.clone()))
        } else if let Some(view) = self.tables.views.get(&name) {
            create_inline_source(self.plan_view(view).map_err(|error| {
                DataFusionError::External(Box::new(attach_view_name(
                    &view.name,
                    convert_error(error),
                )))
            })?)
        } else {
            let message = format!("table \"{name}\" does not exist");
            return Err(wrap_error(ErrorKind::UndefinedTable, message));
        };
        if let Some(columns) = self.visible_columns.get(&name) {
            let scan = LogicalPlanBuilder::scan(name.clone(), source, None)?;
            source = create_inline_source(scan.project(columns.clone())?.build()?);
        }
        if self.is_case_insensitive { lower_column_names(name, source) } else { Ok(source) }
    }

    fn get_table_function_source(
        &self,
        name: &str,
        args: Vec<Expr>,
    ) -> Result<Arc<dyn TableSource>> {
        let function = self.state.table_functions().get(name).ok_or_else(|| {
            wrap_error(
                ErrorKind::UndefinedFunction,
                format!("table function {name:?} does not exist"),
            )
        })?;
        self.binder.bind_series(name, args, |args| {
            function.create_table_provider_with_args(TableFunctionArgs::new(args, self.state))
        })
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.expr_planners
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.relation_planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(self.binder.clone())
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        let function = self.state.scalar_functions().get(name);
        let function = function.filter(|_| !name.starts_with(kernels::NAME_PREFIX));
        binder::find_function(name).or_else(|| function.cloned())
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        self.state.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        let function = self.state.aggregate_functions().get(name);
        function.filter(|_| !name.starts_with(kernels::NAME_PREFIX)).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        let names = self.state.scalar_functions().keys();
        names.filter(|name| !name.starts_with(kernels::NAME_PREFIX)).cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        self.state.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.state.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.state.window_functions().keys().cloned().collect()
    }
}
