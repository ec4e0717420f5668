//! What DataFusion's SQL planner may see of one query's surroundings.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::{Result, TableReference};
use datafusion::config::ConfigOptions;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{
    ContextProvider, ExprPlanner, RelationPlanner, TypePlanner,
};
use datafusion::logical_expr::{
    AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, WindowUDF,
};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast;
use shoal_core::ErrorKind;

use crate::binder::{self, Binder, JsonScopePlanner};
use crate::error::wrap_error;
use crate::kernels;
use crate::optimize::guards::dependencies::HideDependencies;
use crate::tables::TableSources;
use crate::workarounds::materialized_ctes::MaterializedCtePlanner;

/// Offers the query's pinned tables and the shared functions, and no files or variables.
pub(crate) struct QueryContext<'a> {
    state: &'a SessionState,
    tables: &'a TableSources,
    binder: Arc<Binder>,
    expr_planners: Vec<Arc<dyn ExprPlanner>>,
    relation_planners: Vec<Arc<dyn RelationPlanner>>,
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
        }
    }

    /// Plans the normalised `tree` of a query or a view.
    pub(crate) fn plan_tree(mut self, tree: Box<ast::Query>) -> Result<LogicalPlan> {
        self.relation_planners.push(Arc::new(MaterializedCtePlanner::new(&tree)));
        SqlToRel::new(&self).sql_statement_to_plan(ast::Statement::Query(tree))
    }
}

impl ContextProvider for QueryContext<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        if let Some(view) = self.tables.views.get(&name) {
            let typer = crate::types::Typer::for_values(&self.binder.session, &[])?;
            let plan = crate::bind::Binder::new(typer, self.tables).bind_view(view)?.plan;
            let columns = crate::optimize::plans::list_columns(plan.schema());
            let plan = crate::optimize::plans::rename_columns(
                plan,
                columns,
                &view.definition.schema.clone().try_into()?,
                &[],
            )?;
            let plan = crate::optimize::project_volatile_calls(
                plan,
                &format!("{:?}", datafusion::logical_expr::MaterializedCteId::next()),
            )?;
            return Ok(provider_as_source(Arc::new(datafusion::datasource::ViewTable::new(
                plan, None,
            ))));
        }
        let table = self.tables.tables.get(&name).ok_or_else(|| {
            wrap_error(ErrorKind::UndefinedTable, format!("table {name} does not exist"))
        })?;
        self.binder.record_partition_columns(&table.schema());
        Ok(provider_as_source(table.clone()))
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
