//! The column types of `VALUES`, set operations and series, and the versions of tables.
//!
//! DataFusion gives a `UNION` the types of its first operand until after the whole query is
//! planned. The expressions above it are bound before that, so its operands are converted here.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{
    DFSchema, Result, ScalarValue, TableReference, UnnestOptions, internal_err,
};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{
    Cast, Distinct, Expr, ExprFunctionExt, ExprSchemable, Join, JoinType, LogicalPlan,
    LogicalPlanBuilder, Operator, Subquery, TableSource, Union, cast, col, lit,
};
use datafusion::sql::sqlparser::ast::{self, SetExpr, TableFactor};
use itertools::Itertools;
use shoal_core::{ErrorKind, TableVersion};

use super::joins::{expose_join_keys, hide_merged_keys};
use super::structs::remove_field_names;
use super::subqueries::name_outer_columns;
use super::types::{
    BIGINT_SCALE, Category, INEXACT_SCALE, INTERVAL, Operand, TEXT, TIMESTAMP, create_decimal_type,
    create_timestamptz_type, find_common_type, normalize_type,
};
use super::unnest::{expand_structs, resolve_element_column};
use super::{Binder, create_signature_error, evaluate_constant, markers, raise_deferred_errors};
use crate::error::wrap_error;
use crate::kernels::IDENTITY;
use crate::kernels::calendar::NANOS_PER_MICRO;
use crate::optimize::plans::grow_stack;
use crate::optimize::plans::has_subquery;
use crate::syntax::{get_alias, is_natural_join, make_names_unique, take_using_alias};
use crate::tables::VersionClause;
use crate::types::FIELD_ID_KEY;
use shoal_functions::deadline::check_deadline;

impl RelationPlanner for Binder {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        check_deadline()?;
        let plan = match relation {
            TableFactor::Derived { subquery, alias: Some(alias), lateral, sample }
                if alias.name.value == markers::UNIFY =>
            {
                if let SetExpr::Values(values) = *subquery.body {
                    self.bind_values(values, context)?
                } else {
                    let plan = context.plan(TableFactor::Derived {
                        subquery,
                        alias: None,
                        lateral,
                        sample,
                    })?;
                    Arc::unwrap_or_clone(number_repeated_names(
                        self.bind_unions(plan)?.data.into(),
                    )?)
                }
            }
            TableFactor::Derived { subquery, alias: Some(alias), lateral, sample }
                if [markers::RECURSIVE_TERM, markers::REMOVE_HIDDEN, markers::RESTORE_ALIASES]
                    .contains(&alias.name.value.as_str()) =>
            {
                let relation = TableFactor::Derived { subquery, alias: None, lateral, sample };
                if alias.name.value == markers::RECURSIVE_TERM {
                    self.recursive_term_depth.fetch_add(1, Relaxed);
                    let plan = context.plan(relation);
                    self.recursive_term_depth.fetch_sub(1, Relaxed);
                    normalize_recursive_term(plan?)?
                } else if alias.name.value == markers::REMOVE_HIDDEN {
                    expose_join_keys(remove_hidden_columns(context.plan(relation)?)?)?
                } else {
                    expose_join_keys(restore_aliases(context.plan(relation)?)?)?
                }
            }
            TableFactor::Derived { subquery, alias: Some(alias), lateral, sample }
                if alias.name.value.starts_with(markers::JSON_CTE) =>
            {
                let name = &alias.name.value[markers::JSON_CTE.len()..];
                let relation = TableFactor::Derived { subquery, alias: None, lateral, sample };
                context.plan(relation).inspect(|plan| self.record_json_cte(name, plan))?
            }
            TableFactor::Derived { subquery, alias: Some(alias), .. }
                if alias.name.value == markers::MERGED_SCOPE =>
            {
                let joins = alias.columns.iter().map(|join| join.name.value.as_str());
                plan_in_scope(subquery, &self.collect_merged_columns(joins)?, context)?
            }
            TableFactor::NestedJoin { mut table_with_joins, alias: Some(alias) }
                if alias.name.value.starts_with(markers::USING) =>
            {
                let key_alias = table_with_joins.joins.last_mut().and_then(take_using_alias);
                let is_natural = table_with_joins.joins.last().is_some_and(is_natural_join);
                let join =
                    context.plan(TableFactor::NestedJoin { table_with_joins, alias: None })?;
                self.merge_join_keys(join, &alias.name.value, is_natural, key_alias)?
            }
            TableFactor::NestedJoin { table_with_joins, alias: Some(alias) }
                if alias.name.value == markers::LATERAL_SCOPE =>
            {
                plan_lateral_scope(table_with_joins.relation, context)?
            }
            TableFactor::NestedJoin { table_with_joins, alias: Some(alias) }
                if alias.name.value.starts_with(markers::ROW_SOURCE) =>
            {
                let plan =
                    context.plan(TableFactor::NestedJoin { table_with_joins, alias: None })?;
                self.lock_marked_schemas().insert(alias.name.value, Arc::clone(plan.schema()));
                plan
            }
            TableFactor::NestedJoin { table_with_joins, alias: Some(alias) } => {
                let join =
                    context.plan(TableFactor::NestedJoin { table_with_joins, alias: None })?;
                return Ok(self.apply_alias(hide_merged_keys(join)?, alias, context));
            }
            TableFactor::Derived { lateral: true, subquery, alias, sample } => {
                let plan = context.plan(TableFactor::Derived {
                    lateral: false,
                    subquery,
                    alias,
                    sample,
                })?;
                mark_lateral(name_outer_columns(plan)?)?
            }
            mut relation => {
                let is_derived = matches!(relation, TableFactor::Derived { .. });
                let alias = get_alias(&mut relation)
                    .and_then(|it| it.take_if(|it| is_derived || !it.columns.is_empty()));
                if let TableFactor::Table { name, alias, args: None, .. } = &relation
                    && let Ok(name) = context.object_name_to_table_reference(name.clone())
                    && let Some(plan) = context.get_cte(&name)
                {
                    self.record_json_columns(plan, alias.as_ref(), context);
                    self.record_partition_columns(plan.schema().as_arrow());
                }
                return Ok(match alias {
                    Some(mut alias) if matches!(relation, TableFactor::UNNEST { .. }) => {
                        let plan = context.plan(relation)?;
                        resolve_element_column(&plan, &mut alias, context)?;
                        let plan = expand_structs(plan, &mut alias)?;
                        self.apply_alias(plan, alias, context)
                    }
                    Some(alias) => self.apply_alias(
                        name_outer_columns(context.plan(relation)?)?,
                        alias,
                        context,
                    ),
                    None => RelationPlanning::Original(Box::new(relation)),
                });
            }
        };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}

impl Binder {
    /// Columns beyond those that `alias` lists keep their names.
    fn apply_alias(
        &self,
        plan: LogicalPlan,
        mut alias: ast::TableAlias,
        context: &dyn RelationPlannerContext,
    ) -> RelationPlanning {
        let names = alias.columns.iter().map(|column| context.normalize_ident(column.name.clone()));
        let fields = plan.schema().fields().iter().skip(alias.columns.len());
        let mut names = names.chain(fields.map(|field| field.name().clone())).collect_vec();
        // DataFusion would rename the second `id` to `id:1`, which clients would see.
        if make_names_unique(&mut names) || !alias.columns.is_empty() {
            let names = names.into_iter().map(|name| ast::Ident::with_quote('"', name));
            alias.columns =
                names.map(|name| ast::TableAliasColumnDef { name, data_type: None }).collect();
        }
        self.record_partition_columns(plan.schema().as_arrow());
        RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, Some(alias))))
    }

    fn bind_values(
        &self,
        values: ast::Values,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<LogicalPlan> {
        let schema = DFSchema::empty();
        let rows = values.rows.into_iter().map(|row| {
            let cells = row.content.into_iter();
            cells.map(|cell| Operand::new(context.sql_to_expr(cell, &schema)?, &schema)).collect()
        });
        let rows = rows.collect::<Result<_>>()?;
        let mut rows = self.unify_columns(rows)?;
        // The cells of a column must have equal metadata, which a table's field IDs prevent.
        for cell in rows.iter_mut().flatten().filter(|cell| cell.as_literal().is_none()) {
            let field = cell.to_field(&schema)?.1;
            if !field.metadata().is_empty() && field.extension_type_name().is_none() {
                *cell = IDENTITY.call([cell.clone()], field.data_type())?;
            }
        }
        LogicalPlanBuilder::values(rows)?.build()
    }

    /// Converts each column of `rows` to its common type.
    fn unify_columns(&self, rows: Vec<Vec<Operand>>) -> Result<Vec<Vec<Expr>>> {
        let Ok(width) = rows.iter().map(Vec::len).all_equal_value() else {
            return Err(wrap_error(ErrorKind::Syntax, "VALUES lists must all be the same length"));
        };
        let mut results = vec![Vec::with_capacity(width); rows.len()];
        let mut rows = rows.into_iter().map(Vec::into_iter).collect_vec();
        for _ in 0..width {
            let column = self.unify(rows.iter_mut().filter_map(Iterator::next).collect())?;
            results.iter_mut().zip(column).for_each(|(row, cell)| row.push(cell));
        }
        Ok(results)
    }

    fn bind_unions(&self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        match plan {
            // Only for `BY NAME` does DataFusion give an operand the schema of the union.
            LogicalPlan::Union(union)
                if union.inputs.iter().all(|it| Arc::ptr_eq(it.schema(), &union.schema)) =>
            {
                let inputs = union.inputs.iter().map(|input| self.bind_named_operand(input));
                let inputs = self.unify_inputs(inputs.try_collect()?)?;
                Ok(Transformed::yes(LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?)))
            }
            LogicalPlan::Union(_)
            | LogicalPlan::Distinct(Distinct::All(_))
            | LogicalPlan::Join(_) => plan
                .map_children(|input| self.bind_unions(input))?
                .transform_data(|plan| match plan {
                    LogicalPlan::Union(mut union) => {
                        union.inputs[0] = number_repeated_names(Arc::clone(&union.inputs[0]))?;
                        let left = Arc::clone(union.inputs[0].schema());
                        for input in &mut union.inputs[1..] {
                            *input = remove_conflicting_names(Arc::clone(input), &left)?;
                        }
                        let union =
                            Union::try_new_with_loose_types(self.unify_inputs(union.inputs)?)?;
                        Ok(Transformed::yes(LogicalPlan::Union(union)))
                    }
                    LogicalPlan::Join(join) => self.bind_difference(join).map(Transformed::yes),
                    _ => plan.recompute_schema().map(Transformed::yes),
                }),
            _ => Ok(Transformed::no(plan)),
        }
    }

    /// Restores the types of an operand of `UNION BY NAME`, whose projection orders its columns.
    fn bind_named_operand(&self, operand: &Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
        let LogicalPlan::Projection(projection) = &**operand else {
            return Ok(Arc::clone(operand));
        };
        let input = self.bind_unions(projection.input.as_ref().clone())?.data;
        let exprs = projection.expr.iter().map(|expr| {
            let index = expr.try_as_col().and_then(|it| input.schema().maybe_index_of_column(it));
            let literal = index.and_then(|index| find_untyped_item(&input, index));
            literal.map_or_else(|| expr.clone(), |it| it.alias(expr.qualified_name().1))
        });
        let exprs = exprs.collect_vec();
        LogicalPlanBuilder::from(input).project(exprs)?.build().map(Arc::new)
    }

    /// Binds `INTERSECT` or `EXCEPT`, which DataFusion plans as a semi or anti `join`. That ignores
    /// how often a row occurs, so for `ALL` each copy of a row is numbered first.
    fn bind_difference(&self, join: Join) -> Result<LogicalPlan> {
        // Values that differ may be equal once they are converted.
        let (left, is_all) = match &*join.left {
            LogicalPlan::Distinct(Distinct::All(input)) => (Arc::clone(input), false),
            _ => (join.left, true),
        };
        let names = join.schema.fields().iter().map(|field| field.name());
        let right = remove_conflicting_names(join.right, left.schema())?;
        let inputs = self.unify_inputs(vec![left, right])?.into_iter().map(Arc::unwrap_or_clone);
        let inputs: Vec<_> = inputs
            .map(|input| if is_all { number_copies(input) } else { Ok(input) })
            .try_collect()?;
        let (left, right) = inputs.into_iter().collect_tuple().unwrap_or_default();
        let plan = match join.join_type {
            JoinType::LeftSemi => LogicalPlanBuilder::intersect(left, right, is_all)?,
            _ => LogicalPlanBuilder::except(left, right, is_all)?,
        };
        let columns =
            list_columns(&plan).into_iter().zip(names).map(|(column, name)| column.alias(name));
        LogicalPlanBuilder::from(plan).project(columns)?.build()
    }

    fn unify_inputs(&self, inputs: Vec<Arc<LogicalPlan>>) -> Result<Vec<Arc<LogicalPlan>>> {
        let rows = inputs.iter().map(|input| {
            let exprs = list_columns(input).into_iter().enumerate();
            let exprs =
                exprs.map(|(index, column)| find_untyped_item(input, index).unwrap_or(column));
            Operand::from_list(exprs.collect(), input.schema())
        });
        let rows = self.run_in_json_scope(&inputs, || self.unify_columns(rows.try_collect()?))?;
        let inputs = inputs.into_iter().zip(rows).map(|(input, exprs)| {
            let types = exprs
                .iter()
                .map(|expr| Operand::new(expr.clone(), input.schema()).map(|it| it.data_type));
            let types: Vec<_> = types.try_collect()?;
            if types.iter().eq(input.schema().fields().iter().map(|field| field.data_type())) {
                return Ok(input);
            }
            let exprs = exprs.into_iter().zip(input.schema().columns());
            let exprs =
                exprs.map(|(expr, column)| expr.alias_qualified(column.relation, column.name));
            LogicalPlanBuilder::from(input).project(exprs)?.build().map(Arc::new)
        });
        inputs.collect()
    }

    /// Binds `generate_series`, which DataFusion computes in `bigint` or in nanoseconds.
    pub(crate) fn bind_series(
        &self,
        name: &str,
        arguments: Vec<Expr>,
        create_table: impl Fn(&[Expr]) -> Result<Arc<dyn TableProvider>>,
    ) -> Result<Arc<dyn TableSource>> {
        let operands =
            self.type_series_bounds(Operand::from_list(arguments, &DFSchema::empty())?)?;
        if let Some(plan) = self.bind_listed_series(name, &operands)? {
            return Ok(provider_as_source(Arc::new(ViewTable::new(plan, None))));
        }
        let element_type = find_common_type(
            operands
                .iter()
                .enumerate()
                .filter(|(index, it)| *index < 2 || it.get_category().is_number())
                .map(|(_, it)| it),
        )
        .unwrap_or(DataType::Int32);
        let (element_type, native_type) = match Category::from_type(&element_type) {
            Category::Integer => (element_type, DataType::Int64),
            Category::Timestamp => (TIMESTAMP, DataType::Timestamp(TimeUnit::Nanosecond, None)),
            Category::Date | Category::TimestampTz => {
                // The step is elapsed time here, which is the same in every zone.
                let native_type = DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into()));
                (create_timestamptz_type(), native_type)
            }
            _ => return Err(create_signature_error("generate_series", &operands)),
        };
        let arguments = operands.into_iter().enumerate().map(|(index, operand)| {
            let expr = match index {
                2 if element_type.is_temporal() => self.convert(operand, &INTERVAL)?,
                _ => cast(self.convert(operand, &element_type)?, native_type.clone()),
            };
            raise_deferred_errors(&expr)?;
            let value = evaluate_constant(&expr)?.ok_or_else(|| {
                wrap_error(
                    ErrorKind::Unsupported,
                    "the arguments of generate_series must be constants in range",
                )
            })?;
            match value.data_type() {
                _ if !(self.is_describing && value.is_null()) => Ok(lit(value)),
                INTERVAL => Ok(lit(ScalarValue::new_interval_mdn(1, 0, 0))),
                data_type => ScalarValue::from(1_i64).cast_to(&data_type).map(lit),
            }
        });
        let arguments: Vec<_> = arguments.try_collect()?;
        let table = create_table(&arguments)?;
        // Plans compare their tables only by name.
        let scan_name = format!("series({})", arguments.iter().join(", "));
        let plan = LogicalPlanBuilder::scan(
            TableReference::bare(scan_name),
            provider_as_source(table),
            None,
        )?;
        let plan =
            plan.project([cast(col("value"), normalize_type(&element_type)).alias("value")])?;
        Ok(provider_as_source(Arc::new(ViewTable::new(plan.build()?, None))))
    }

    /// Returns the series as an unnested list if an operand is NULL or outside the range of
    /// nanoseconds, which DataFusion refuses, or if the step has days or months: DataFusion stops at a
    /// local time that is skipped or repeated.
    fn bind_listed_series(&self, name: &str, operands: &[Operand]) -> Result<Option<LogicalPlan>> {
        let ([start, stop] | [start, stop, _]) = operands else { return Ok(None) };
        let step = match operands.get(2).cloned() {
            Some(step) if start.data_type.is_temporal() || stop.data_type.is_temporal() => {
                Some(self.convert_operand(step, INTERVAL)?)
            }
            step => step,
        };
        let needs_list = |value: ScalarValue| match value {
            ScalarValue::IntervalMonthDayNano(Some(step)) => step.months != 0 || step.days != 0,
            ScalarValue::TimestampMicrosecond(Some(micros), _) => {
                micros.checked_mul(NANOS_PER_MICRO).is_none()
            }
            _ => value.is_null(),
        };
        let values = [start, stop].into_iter().chain(&step).map(|it| evaluate_constant(&it.expr));
        if !values.process_results(|values| values.flatten().any(needs_list))? {
            return Ok(None);
        }
        let list = self.bind_series_array(start.clone(), stop.clone(), step)?;
        let options = UnnestOptions::new().with_preserve_nulls(false);
        let mut plan = LogicalPlanBuilder::empty(true)
            .project([list.alias("value")])?
            .unnest_column_with_options("value", options)?;
        if name == "range" {
            let value = Operand::new(col("value"), plan.schema())?;
            plan = plan.filter(self.bind_comparison(value, Operator::NotEq, stop.clone())?)?;
        }
        plan.build().map(Some)
    }

    /// Evaluates `expr`, the operand of `clause`. While a query is only described, a version that
    /// depends on a parameter is the current one.
    pub(crate) fn bind_version(&self, clause: &VersionClause, expr: Expr) -> Result<TableVersion> {
        raise_deferred_errors(&expr)?;
        let operand = Operand::new(expr, &DFSchema::empty())?;
        let data_type = match clause {
            VersionClause::Snapshot(_) if operand.get_category() == Category::Text => TEXT,
            VersionClause::Snapshot(_) => DataType::Int64,
            VersionClause::Timestamp(_) => create_timestamptz_type(),
        };
        match evaluate_constant(&self.convert(operand, &data_type)?)? {
            Some(ScalarValue::Utf8View(Some(name))) => Ok(TableVersion::Named(name)),
            Some(ScalarValue::Int64(Some(id))) => Ok(TableVersion::Snapshot(id)),
            Some(ScalarValue::TimestampMicrosecond(Some(micros), _)) => {
                Ok(TableVersion::AsOf { micros })
            }
            Some(_) if self.is_describing => Ok(TableVersion::Current),
            _ => Err(wrap_error(
                ErrorKind::InvalidParameter,
                "the operand of AS OF must be a constant that is not NULL",
            )),
        }
    }
}

/// Returns the select item of `plan` at `index` if it is a string literal or a parameter, which takes
/// its type from the other operands of a set operation.
fn find_untyped_item(plan: &LogicalPlan, index: usize) -> Option<Expr> {
    let plan = if let LogicalPlan::Limit(limit) = plan { &limit.input } else { plan };
    let LogicalPlan::Projection(projection) = plan else { return None };
    Some(projection.expr[index].clone().unalias()).filter(|expr| {
        matches!(expr, Expr::Placeholder(_))
            || expr.as_literal().is_some_and(|it| it.try_as_str().is_some())
    })
}

/// DataFusion marks a lateral table with a `Subquery` operator, but not if all its outer references
/// are in subquery expressions.
fn mark_lateral(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !plan.exists(|operator| Ok(has_subquery(operator)))? {
        return Ok(plan);
    }
    let (outer_ref_columns, spans) = Default::default();
    Ok(LogicalPlan::Subquery(Subquery { subquery: Arc::new(plan), outer_ref_columns, spans }))
}

/// The operands of a recursive `UNION` must have equal metadata, which a table's field IDs prevent.
/// An extension type, such as `uuid`, is kept. Decimals get one type, as does text.
fn normalize_recursive_term(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = list_columns(&plan).into_iter().zip(plan.schema().iter());
    let columns = columns.map(|(column, (qualifier, field))| {
        let copy = match *field.data_type() {
            DataType::Decimal128(_, scale) => {
                let data_type =
                    create_decimal_type(if scale > INEXACT_SCALE { scale } else { BIGINT_SCALE });
                IDENTITY.call([cast(column, data_type.clone())], &data_type)?
            }
            DataType::Utf8 => IDENTITY.call([cast(column, TEXT)], &TEXT)?,
            _ if field.extension_type_name().is_some() => {
                let value = IDENTITY.call([column], field.data_type())?;
                Expr::Cast(Cast { expr: value.into(), field: remove_field_ids(field).into() })
            }
            ref source if source.is_nested() => {
                let target = remove_field_ids(field);
                IDENTITY.call([cast(column, target.data_type().clone())], target.data_type())?
            }
            _ if field.metadata().is_empty() => return Ok(column),
            _ => IDENTITY.call([column], field.data_type())?,
        };
        Ok(copy.alias_qualified(qualifier.cloned(), field.name()))
    });
    let columns: Vec<_> = columns.collect::<Result<_>>()?;
    LogicalPlanBuilder::from(plan).project(columns)?.build()
}

/// Makes the fields of equal columns of tables equal. The fields of a struct keep an empty ID, which
/// tells them from those of a row constructor.
fn remove_field_ids(field: &Field) -> Field {
    let clear_id = |child: &Field| {
        let mut metadata = child.metadata().clone();
        if metadata.contains_key(FIELD_ID_KEY) {
            metadata.insert(FIELD_ID_KEY.to_owned(), String::new());
        }
        remove_field_ids(child).with_metadata(metadata)
    };
    let data_type = match field.data_type() {
        DataType::List(element) => {
            let element = remove_field_ids(element).with_name(Field::LIST_FIELD_DEFAULT_NAME);
            DataType::List(element.with_nullable(true).into())
        }
        DataType::Map(entries, is_sorted) => {
            DataType::Map(remove_field_ids(entries).into(), *is_sorted)
        }
        DataType::Struct(children) => {
            DataType::Struct(children.iter().map(|it| clear_id(it)).collect())
        }
        other => other.clone(),
    };
    let mut metadata = field.metadata().clone();
    metadata.remove(FIELD_ID_KEY);
    field.clone().with_data_type(data_type).with_metadata(metadata)
}

/// Plans `subquery` as if the innermost query around it had the columns of `scope`.
fn plan_in_scope(
    subquery: Box<ast::Query>,
    scope: &DFSchema,
    context: &mut dyn RelationPlannerContext,
) -> Result<LogicalPlan> {
    let test = ast::Expr::Exists { subquery, negated: false };
    match grow_stack(|| context.sql_expr_to_logical_expr(test, scope))? {
        Expr::Exists(test) => Ok(Arc::unwrap_or_clone(test.subquery.subquery)),
        _ => internal_err!("EXISTS was planned as another expression"),
    }
}

/// Plans the query of `derived_table`, which has the form that `syntax::lateral_scopes` creates, as a
/// subquery of no columns. Returns the plan of the original `FROM` list.
fn plan_lateral_scope(
    derived_table: TableFactor,
    context: &mut dyn RelationPlannerContext,
) -> Result<LogicalPlan> {
    if let TableFactor::Derived { subquery, .. } = derived_table
        && let LogicalPlan::Projection(outer) =
            plan_in_scope(subquery, &DFSchema::empty(), context)?
        && let LogicalPlan::Join(join) = &*outer.input
        && let LogicalPlan::Projection(inner) = &*join.right
    {
        return Ok(inner.input.as_ref().clone());
    }
    internal_err!("the scope of a lateral item has an unexpected plan")
}

/// A set operation would rename the second `id` of `plan` to `id_1` or `id:1`, which clients would see.
fn number_repeated_names(plan: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let mut names = plan.schema().fields().iter().map(|field| field.name().clone()).collect_vec();
    if !make_names_unique(&mut names) {
        return Ok(plan);
    }
    let exprs = list_columns(&plan).into_iter().zip(names).enumerate();
    let exprs =
        exprs.map(|(index, (it, name))| find_untyped_item(&plan, index).unwrap_or(it).alias(name));
    let exprs = exprs.collect_vec();
    LogicalPlanBuilder::from(plan).project(exprs)?.build().map(Arc::new)
}

fn remove_hidden_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut columns = plan.schema().columns();
    columns.retain(|column| !column.name.starts_with(markers::HIDDEN_PREFIX));
    LogicalPlanBuilder::from(plan).project(columns.into_iter().map(Expr::Column))?.build()
}

fn restore_aliases(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    let restore = |name: &str| name.strip_suffix(markers::ALIAS_SUFFIX).unwrap_or(name).to_owned();
    let mut names = columns.iter().map(|column| restore(&column.name)).collect_vec();
    make_names_unique(&mut names);
    let columns = columns.into_iter().zip(names).map(|(column, name)| match column.name == name {
        true => Expr::Column(column),
        false => Expr::Column(column).alias(name),
    });
    LogicalPlanBuilder::from(plan).project(columns)?.build()
}

/// A set operation has the names of its left operand, whose schema is `left`. So the structs of `right`
/// are matched by position, whatever the names of their fields.
fn remove_conflicting_names(right: Arc<LogicalPlan>, left: &DFSchema) -> Result<Arc<LogicalPlan>> {
    let columns = list_columns(&right);
    let exprs = right.schema().iter().zip(left.fields()).map(|((qualifier, field), target)| {
        let expr = Expr::Column((qualifier, field).into());
        let row = Operand { expr, data_type: field.data_type().clone() };
        Ok(match remove_field_names(&row, target.data_type())? {
            Some(unnamed) => unnamed.alias_qualified(qualifier.cloned(), field.name()),
            None => row.expr,
        })
    });
    let mut exprs: Vec<_> = exprs.collect::<Result<_>>()?;
    if exprs == columns {
        return Ok(right);
    }
    for (index, (expr, column)) in exprs.iter_mut().zip(right.schema().columns()).enumerate() {
        if let Some(literal) = find_untyped_item(&right, index) {
            *expr = literal.alias_qualified(column.relation, column.name);
        }
    }
    LogicalPlanBuilder::from(right).project(exprs)?.build().map(Arc::new)
}

/// Appends a column that counts the occurrences of each distinct row.
fn number_copies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let copy_number = row_number().partition_by(list_columns(&plan)).build()?;
    LogicalPlanBuilder::from(plan).window([copy_number.alias("copy#")])?.build()
}

pub(super) fn list_columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}
