//! Tells `json` from `jsonb`, which has the same Arrow type, by the origin of a value.
//!
//! Only a few kernels create either type. Every other function and operator passes on the types of
//! its inputs, so none needs a rule of its own unless it builds or reads the fields of a row.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};

use datafusion::common::{Column, DFSchemaRef, TableReference};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, MaterializedCtePlan};
use datafusion::sql::sqlparser::ast::TableAlias;
use itertools::Itertools;

use super::Binder;
use super::json::contains_jsonb;
use crate::kernels::json::binary::{self, Flavor};
use crate::kernels::json::operators;
use crate::kernels::{Kernel, fallible, lists};
use crate::optimize::plans::grow_stack;

/// The types of the JSON values within one value, each with the field names that lead to it.
type Origins = BTreeSet<(Vec<String>, Flavor)>;

/// The origins of the columns that the binder has seen so far.
#[derive(Debug, Default)]
pub(super) struct JsonColumns {
    /// The columns of the `FROM` items in scope. A later one hides an earlier one of the same name.
    columns: Vec<(Column, Origins)>,
    /// For each subquery or `FROM` item that is being planned, the index of its first own column.
    scope_starts: Vec<usize>,
    /// For each materialised or recursive `WITH` query, whose references do not contain its plan.
    by_cte_name: HashMap<String, Vec<Origins>>,
}

/// Returns the origins of a column.
type ColumnTracer<'a> = &'a dyn Fn(&Column) -> Origins;

impl Binder {
    /// Starts the scope of a subquery or a `FROM` item.
    pub(super) fn enter_json_scope(&self) {
        let state = &mut *self.lock_json_columns();
        state.scope_starts.push(state.columns.len());
    }

    /// Ends the innermost scope. Its columns join the enclosing scope if `keeps_columns`.
    pub(super) fn leave_json_scope(&self, keeps_columns: bool) {
        let state = &mut *self.lock_json_columns();
        if let Some(start) = state.scope_starts.pop().filter(|_| !keeps_columns) {
            state.columns.truncate(start);
        }
    }

    /// Removes the columns of the innermost scope.
    pub(super) fn clear_json_scope(&self) {
        let state = &mut *self.lock_json_columns();
        state.columns.truncate(state.scope_starts.last().copied().unwrap_or(0));
    }

    /// Calls `bind` with the output columns of `plans` in scope.
    pub(super) fn run_in_json_scope<T>(
        &self,
        plans: &[Arc<LogicalPlan>],
        bind: impl FnOnce() -> T,
    ) -> T {
        let mut columns = Vec::new();
        for plan in plans.iter().filter(|_| self.has_jsonb.load(Relaxed)) {
            let outputs = self.trace_outputs(plan, &|column| self.get_outer_origins(column));
            let outputs = plan.schema().columns().into_iter().zip(outputs);
            columns.extend(outputs.filter(|(_, origins)| !origins.is_empty()));
        }
        self.enter_json_scope();
        self.lock_json_columns().columns.extend(columns);
        let result = bind();
        self.leave_json_scope(false);
        result
    }

    /// Records the origins of the columns of `plan`, under the names that `alias` gives them.
    pub(super) fn record_json_columns(
        &self,
        plan: &LogicalPlan,
        alias: Option<&TableAlias>,
        context: &dyn RelationPlannerContext,
    ) {
        let outputs = self.trace_outputs(plan, &|column| self.get_column_origins(column));
        let outputs = plan.schema().iter().zip(outputs).enumerate();
        for (index, (field, origins)) in outputs.filter(|(_, (_, origins))| !origins.is_empty()) {
            let mut column = Column::from(field);
            if let Some(alias) = alias {
                let table = context.normalize_ident(alias.name.clone());
                column.relation = Some(TableReference::bare(table));
                if let Some(definition) = alias.columns.get(index) {
                    column.name = context.normalize_ident(definition.name.clone());
                }
            }
            self.lock_json_columns().columns.push((column, origins));
        }
    }

    /// Records that the `WITH` query `name` has the column types of `plan`.
    pub(super) fn record_json_cte(&self, name: &str, plan: &LogicalPlan) {
        let outputs = self.trace_outputs(plan, &|column| self.get_outer_origins(column));
        self.lock_json_columns().by_cte_name.insert(name.to_owned(), outputs);
    }

    /// Returns whether `expr`, which has the type [`binary::JSONB`], is known to be `json`.
    pub(super) fn creates_json(&self, expr: &Expr) -> bool {
        let trace_outer = |column: &Column| self.get_outer_origins(column);
        let origins =
            self.trace_expr(expr, &|column| self.get_column_origins(column), &trace_outer);
        origins.into_iter().map(|(_, flavor)| flavor).all_equal_value() == Ok(Flavor::Json)
    }

    fn trace_expr(
        &self,
        expr: &Expr,
        trace_column: ColumnTracer,
        trace_outer: ColumnTracer,
    ) -> Origins {
        let trace = |expr: &Expr| grow_stack(|| self.trace_expr(expr, trace_column, trace_outer));
        match expr {
            Expr::Alias(alias) => trace(&alias.expr),
            Expr::Cast(cast) => trace(&cast.expr),
            Expr::Unnest(unnest) => trace(&unnest.expr),
            Expr::Column(column) => trace_column(column),
            Expr::OuterReferenceColumn(_, column) => trace_outer(column),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, result)| result);
                results.chain(&case.else_expr).flat_map(|result| trace(result)).collect()
            }
            Expr::ScalarFunction(call) => trace_call(call, &trace),
            Expr::AggregateFunction(call) => call.params.args.iter().flat_map(trace).collect(),
            Expr::WindowFunction(call) => call.params.args.iter().flat_map(trace).collect(),
            Expr::ScalarSubquery(query) => self
                .trace_outputs(&query.subquery, trace_column)
                .into_iter()
                .next()
                .unwrap_or_default(),
            _ => Origins::new(),
        }
    }

    /// Returns the origins of each column of `plan`.
    fn trace_outputs(&self, plan: &LogicalPlan, trace_outer: ColumnTracer) -> Vec<Origins> {
        let schema = plan.schema();
        let has_json =
            schema.fields().iter().map(|it| contains_jsonb(it.data_type())).collect_vec();
        if !has_json.contains(&true) {
            return vec![Origins::new(); has_json.len()];
        }
        let trace_in = |inputs: &[(&DFSchemaRef, Vec<Origins>)], column: &Column| {
            let origins = inputs.iter().rev().find_map(|(schema, outputs)| {
                Some(outputs[schema.maybe_index_of_column(column)?].clone())
            });
            origins.unwrap_or_else(|| trace_outer(column))
        };
        let mut inputs = Vec::new();
        for input in plan.inputs() {
            // The right input of a join may be lateral.
            let visible = if matches!(plan, LogicalPlan::Join(_)) { &inputs[..] } else { &[] };
            let outputs = grow_stack(|| self.trace_outputs(input, &|it| trace_in(visible, it)));
            inputs.push((input.schema(), outputs));
        }
        let trace_column = |column: &Column| trace_in(&inputs, column);
        let trace = |expr: &Expr| self.trace_expr(expr, &trace_column, trace_outer);
        let trace_output = |index: usize| match plan {
            LogicalPlan::Projection(projection) => trace(&projection.expr[index]),
            LogicalPlan::Distinct(Distinct::On(distinct)) => trace(&distinct.select_expr[index]),
            LogicalPlan::Values(it) => {
                it.values.iter().flat_map(|row| trace(&row[index])).collect()
            }
            LogicalPlan::RecursiveQuery(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Union(_) => {
                inputs.iter().flat_map(|(_, outputs)| outputs[index].clone()).collect()
            }
            LogicalPlan::Unnest(unnest) => {
                let (source, (input_schema, outputs)) =
                    (unnest.dependency_indices[index], &inputs[0]);
                let prefix = format!("{}.", input_schema.field(source).name());
                match schema.field(index).name().strip_prefix(&prefix) {
                    Some(name) => select_field(outputs[source].clone(), name),
                    None => outputs[source].clone(),
                }
            }
            LogicalPlan::TableScan(scan) => self.get_cte_origins(scan.table_name.table(), index),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => {
                self.get_cte_origins(&scan.name, index)
            }
            _ => {
                let column = Column::from(schema.qualified_field(index));
                find_computed_column(plan, &column).map_or_else(|| trace_column(&column), trace)
            }
        };
        let outputs = has_json.into_iter().enumerate();
        outputs.map(|(index, it)| if it { trace_output(index) } else { Origins::new() }).collect()
    }

    fn get_column_origins(&self, column: &Column) -> Origins {
        find_origins(&self.lock_json_columns().columns, column).unwrap_or_default()
    }

    fn get_outer_origins(&self, column: &Column) -> Origins {
        let state = self.lock_json_columns();
        let (outer, own) = state.columns.split_at(state.scope_starts.last().copied().unwrap_or(0));
        // To a function in `FROM`, the earlier items of its own query are outer too.
        find_origins(outer, column).or_else(|| find_origins(own, column)).unwrap_or_default()
    }

    fn get_cte_origins(&self, name: &str, index: usize) -> Origins {
        let columns = self.lock_json_columns();
        columns.by_cte_name.get(name).and_then(|it| it.get(index)).cloned().unwrap_or_default()
    }

    fn lock_json_columns(&self) -> MutexGuard<'_, JsonColumns> {
        self.json_columns.lock().expect("no holder of the lock panics")
    }
}

fn find_origins(columns: &[(Column, Origins)], column: &Column) -> Option<Origins> {
    columns.iter().rfind(|(name, _)| name == column).map(|(_, origins)| origins.clone())
}

fn trace_call(call: &ScalarFunction, trace: &dyn Fn(&Expr) -> Origins) -> Origins {
    fn get_text(expr: &Expr) -> Option<&str> {
        expr.as_literal()?.try_as_str()?
    }
    let trace_field = |(name, value): (String, &Expr)| {
        let origins = trace(value).into_iter();
        origins.map(move |(path, flavor)| ([vec![name.clone()], path].concat(), flavor))
    };
    // These two apply the kernel that an argument names.
    let applies_kernel = [fallible::TRY, lists::MAP_ELEMENTS].map(|it| it.get_name());
    let arguments = call.args.iter().filter(|_| applies_kernel.contains(&call.name()));
    let names = arguments.filter_map(get_text).chain([call.name()]).collect_vec();
    let is_called =
        |kernels: &[_]| kernels.iter().any(|it: &Kernel| names.contains(&it.get_name()));
    match (call.name(), &call.args[..]) {
        _ if is_called(&[binary::ENCODE]) => [(Vec::new(), Flavor::Json)].into(),
        _ if is_called(&[binary::NORMALIZE, binary::CONCATENATE, operators::DELETE]) => {
            [(Vec::new(), Flavor::Jsonb)].into()
        }
        _ if is_called(&[binary::DECODE]) => Origins::new(),
        ("get_field", [row, path @ ..]) => {
            path.iter().filter_map(get_text).fold(trace(row), select_field)
        }
        ("struct", values) => {
            (0..).map(|index| format!("c{index}")).zip(values).flat_map(trace_field).collect()
        }
        ("named_struct", arguments) => {
            let fields = arguments.iter().tuples();
            let fields = fields.filter_map(|(name, it)| Some((get_text(name)?.to_owned(), it)));
            fields.flat_map(trace_field).collect()
        }
        (_, arguments) => arguments.iter().flat_map(trace).collect(),
    }
}

/// Returns the origins of the field `name` of a row. The values of a map have no path.
fn select_field(row: Origins, name: &str) -> Origins {
    let selected = row.into_iter().filter(|(path, _)| path.first().is_none_or(|it| it == name));
    selected.map(|(path, flavor)| (path.into_iter().skip(1).collect(), flavor)).collect()
}

/// Returns the group key, aggregate or window function that computes `column` of `plan`.
fn find_computed_column<'a>(plan: &'a LogicalPlan, column: &Column) -> Option<&'a Expr> {
    let exprs = match plan {
        LogicalPlan::Aggregate(it) => it.group_expr.iter().chain(&it.aggr_expr).collect_vec(),
        LogicalPlan::Window(window) => window.window_expr.iter().collect(),
        _ => return None,
    };
    let mut exprs = exprs.into_iter().flat_map(|expr| match expr {
        Expr::GroupingSet(sets) => sets.distinct_expr(),
        _ => vec![expr],
    });
    exprs.find(|expr| expr.qualified_name() == (column.relation.clone(), column.name.clone()))
}
