//! Derives the expression that computes PostgreSQL's scale of an inexact `numeric`, and adds the hidden
//! columns that it reads. Each function returns `NotImplemented` if the scale cannot be derived.

use std::collections::HashMap;
use std::mem;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, ScalarValue, not_impl_err};
use datafusion::functions_aggregate::min_max::{max, max_udaf};
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    Aggregate, Case, Cast, Distinct, Expr, ExprSchemable, LogicalPlan, MaterializedCtePlan,
    Operator, Subquery, lit, when,
};
use itertools::Itertools;

use super::aggregates::set_function;
use super::call_builtin;
use super::decimal_origins::is_padded_type;
use super::decimals::{has_declared_scale, has_underflow_policy};
use crate::kernels::numeric::{ROUND_DECIMAL, get_scale};
use crate::kernels::{IDENTITY, decimal, window};
use crate::optimize::plans::{
    any_expression, any_node, any_operator, create_projection, get_subquery, grow_stack,
    list_columns, rename_columns,
};

const SCALE_COLUMN_PREFIX: &str = "pg.scale:";
/// A scale repeats the operands of its value, so nested conditional quotients grow exponentially.
const MAX_SCALE_NODE_COUNT: usize = 500;

/// The inputs of a plan node, to which scale columns are added on demand.
pub(super) struct ScaleInputs(Vec<LogicalPlan>);

impl ScaleInputs {
    pub(super) fn from_node(node: &LogicalPlan) -> Self {
        Self(node.inputs().into_iter().cloned().collect())
    }

    /// Returns `node` with these inputs. If it emits their columns, it gains their scale columns.
    pub(super) fn attach_inputs(&self, node: LogicalPlan) -> Result<LogicalPlan> {
        let mut inputs = self.0.iter().cloned();
        let node = node.map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?;
        match node.data {
            LogicalPlan::Join(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Unnest(_)
            | LogicalPlan::Window(_) => node.data.recompute_schema(),
            other => Ok(other),
        }
    }

    /// Replaces each estimate in `expr` that affects a result. `is_scale_used` tells whether the
    /// caller of `expr` depends on its scale, if it is a scaled value.
    pub(super) fn replace_estimates(
        &mut self,
        expr: Expr,
        is_scale_used: bool,
    ) -> Result<Transformed<Expr>> {
        let uses_operand_scales = match &expr {
            Expr::Alias(_) => is_scale_used,
            Expr::ScalarFunction(call)
                if [decimal::ADD, decimal::MULTIPLY, decimal::SUBTRACT]
                    .iter()
                    .any(|it| it.kernel.is_called_by(&expr)) =>
            {
                match call.args.last().and_then(Expr::as_literal) {
                    Some(ScalarValue::Decimal128(..)) => false,
                    Some(ScalarValue::Decimal256(..)) => is_scale_used,
                    _ => true,
                }
            }
            _ => true,
        };
        let expr =
            grow_stack(|| expr.map_children(|it| self.replace_estimates(it, uses_operand_scales)))?;
        match &expr.data {
            Expr::ScalarFunction(call)
                if is_scale_used && decimal::ESTIMATE_SCALE.is_called_by(&expr.data) =>
            {
                self.create_scaled_value(&call.args[1]).map(Transformed::yes)
            }
            _ => Ok(expr),
        }
    }

    fn create_scaled_value(&mut self, value: &Expr) -> Result<Expr> {
        if let Expr::ScalarSubquery(query) = value {
            return map_subquery_result(query, Self::create_scaled_value);
        }
        let scaled_type = decimal::create_scaled_type(get_scale(&self.get_type(value)?));
        let arguments = [lit(decimal::ALLOW_UNDERFLOW), value.clone(), self.derive_scale(value)?];
        decimal::SET_SCALE.call(arguments, &scaled_type)
    }

    fn get_type(&self, value: &Expr) -> Result<DataType> {
        if let [input] = &self.0[..] {
            return value.get_type(input.schema());
        }
        let mut schema = DFSchema::empty();
        self.0.iter().for_each(|input| schema.merge(input.schema()));
        value.get_type(&schema)
    }

    /// Makes the input that has `column` emit its scale, and returns that new column.
    pub(super) fn add_input_scale(&mut self, column: &Column) -> Result<Expr> {
        for input in &mut self.0 {
            if let Some(index) = input.schema().maybe_index_of_column(column) {
                return add_scale_column(input, index);
            }
        }
        not_impl_err!("the scale of {column}, which no input has")
    }

    /// Returns the scale of `value` as an `integer`, which is arbitrary where `value` is NULL.
    fn derive_scale(&mut self, value: &Expr) -> Result<Expr> {
        let data_type = self.get_type(value)?;
        let type_scale = get_scale(&data_type);
        if !is_padded_type(&data_type) || has_declared_scale(value) {
            return Ok(lit(i32::from(type_scale)));
        }
        check_repeatable(value, &mut 0)?;
        grow_stack(|| self.derive_padded_scale(value, type_scale))
    }

    fn derive_padded_scale(&mut self, value: &Expr, type_scale: i8) -> Result<Expr> {
        let scaled_type = decimal::create_scaled_type(type_scale);
        match value {
            Expr::Alias(Alias { expr, .. })
            | Expr::Cast(Cast { expr, .. })
            | Expr::Negative(expr) => self.derive_scale(expr),
            Expr::Column(column) => self.add_input_scale(column),
            Expr::OuterReferenceColumn(_, column) => {
                let column = get_scale_column(column);
                Ok(Expr::OuterReferenceColumn(create_scale_field(&column), column))
            }
            Expr::Literal(ScalarValue::Decimal128(_, DECIMAL128_MAX_PRECISION, _), _) => {
                let arguments = [lit(decimal::ALLOW_UNDERFLOW), value.clone()];
                self.extract_scale(decimal::TRIM_ZEROS.call(arguments, &scaled_type)?)
            }
            Expr::Literal(..) => Ok(lit(i32::from(type_scale))),
            Expr::ScalarSubquery(query) => map_subquery_result(query, Self::derive_scale),
            Expr::BinaryExpr(binary) => {
                let left = self.derive_scale(&binary.left)?;
                let right = self.derive_scale(&binary.right)?;
                Ok(match binary.op {
                    Operator::Multiply => {
                        call_builtin("least", vec![left + right, lit(i32::from(type_scale))])
                    }
                    _ => call_builtin("greatest", vec![left, right]),
                })
            }
            Expr::Case(case) => {
                let mut case = case.clone();
                let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
                for result in results.chain(&mut case.else_expr) {
                    **result = self.derive_scale(result)?;
                }
                Ok(Expr::Case(case))
            }
            Expr::ScalarFunction(call) if has_underflow_policy(value) => {
                let mut call = call.clone();
                call.args.pop();
                call.args.push(lit(ScalarValue::try_from(scaled_type)?));
                self.extract_scale(Expr::ScalarFunction(call))
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("abs" | "nullif", [operand, ..]) => self.derive_scale(operand),
                (_, [operand, ..]) if IDENTITY.is_called_by(value) => self.derive_scale(operand),
                ("round" | "trunc", [_, digit_count]) => Ok(digit_count.clone()),
                (_, [_, digit_count, _]) if ROUND_DECIMAL.is_called_by(value) => {
                    Ok(digit_count.clone())
                }
                ("ceil" | "floor", _) => Ok(lit(0)),
                ("coalesce" | "greatest" | "least" | "nvl", operands) => {
                    let branches = operands.iter().map(|operand| {
                        Ok((Box::new(operand.clone()), Box::new(self.derive_scale(operand)?)))
                    });
                    let branches = branches.collect::<Result<_>>()?;
                    Ok(Expr::Case(Case::new(Some(Box::new(value.clone())), branches, None)))
                }
                (name, _) => not_impl_err!("the scale of the function {name}"),
            },
            _ => not_impl_err!("the scale of {}", value.variant_name()),
        }
    }

    fn extract_scale(&mut self, scaled_value: Expr) -> Result<Expr> {
        let scaled_value = self.replace_estimates(scaled_value, true)?.data;
        decimal::GET_SCALE.call([scaled_value], &DataType::Int32)
    }

    /// As [`Self::derive_scale`], but the result is NULL where `value` is.
    fn derive_nullable_scale(&mut self, value: &Expr) -> Result<Expr> {
        when(value.clone().is_not_null(), self.derive_scale(value)?).end()
    }

    /// Returns the aggregate or window function that computes the scale of `call`. For `min` and
    /// `max`, it returns a result of [`decimal::PACK_SCALE`].
    fn derive_call_scale(&mut self, call: &Expr) -> Result<Expr> {
        let mut call = call.clone();
        if let Expr::WindowFunction(it) = &mut call
            && let Some((name, arguments)) = window::get_inner_call(it)
        {
            let scale_type = self.derive_argument_scales(name, arguments)?;
            window::convert_to_scale_call(it, &scale_type)?;
            return Ok(call);
        }
        let (name, arguments, is_distinct) = match &mut call {
            Expr::Alias(alias) => return self.derive_call_scale(&alias.expr),
            Expr::AggregateFunction(it) => {
                (it.func.name(), &mut it.params.args, &mut it.params.distinct)
            }
            Expr::WindowFunction(it) => {
                (it.fun.name(), &mut it.params.args, &mut it.params.distinct)
            }
            other => return not_impl_err!("the scale of {}", other.variant_name()),
        };
        *is_distinct = false;
        self.derive_argument_scales(name, arguments)?;
        if name == "sum" {
            set_function(&mut call, max_udaf());
        }
        Ok(call)
    }

    /// Replaces the values in the `arguments` of the function `name` with their scales, and returns
    /// the type of those.
    fn derive_argument_scales(&mut self, name: &str, arguments: &mut [Expr]) -> Result<DataType> {
        match (name, arguments) {
            ("sum", [value]) => *value = self.derive_nullable_scale(value)?,
            ("max" | "min", [value]) => {
                let operands = [value.clone(), self.derive_scale(value)?];
                *value = decimal::PACK_SCALE.call(operands, &decimal::PACKED_TYPE)?;
                return Ok(decimal::PACKED_TYPE);
            }
            (
                "any_value" | "first_value" | "lag" | "last_value" | "lead" | "nth_value",
                arguments,
            ) => {
                // The third argument is the default of `lag` or `lead`.
                for value in arguments.iter_mut().step_by(2) {
                    *value = self.derive_nullable_scale(value)?;
                }
            }
            _ => return not_impl_err!("the scale of the function {name}"),
        }
        Ok(DataType::Int32)
    }
}

/// Returns the hidden column that holds the scales of `column`.
pub(super) fn get_scale_column(column: &Column) -> Column {
    Column::new(column.relation.clone(), format!("{SCALE_COLUMN_PREFIX}{}", column.name))
}

/// The inverse of [`get_scale_column`].
pub(super) fn get_value_column(column: &Column) -> Option<Column> {
    Some(Column::new(column.relation.clone(), column.name.strip_prefix(SCALE_COLUMN_PREFIX)?))
}

fn create_scale_field(column: &Column) -> FieldRef {
    Arc::new(Field::new(&column.name, DataType::Int32, true))
}

/// Makes `plan` emit the scale of its column at `index`, and returns that new column.
pub(super) fn add_scale_column(plan: &mut LogicalPlan, index: usize) -> Result<Expr> {
    let column = get_scale_column(&plan.schema().qualified_field(index).into());
    let has_scale = |plan: &LogicalPlan| plan.schema().columns().contains(&column);
    if !has_scale(plan) && is_padded_type(plan.schema().field(index).data_type()) {
        *plan = grow_stack(|| extend_node(mem::take(plan), index, &column))?;
    }
    if has_scale(plan) { Ok(Expr::Column(column)) } else { not_impl_err!("the column {column}") }
}

/// Returns `node` with `column`, which holds the scale of its column at `index`.
fn extend_node(mut node: LogicalPlan, index: usize, column: &Column) -> Result<LogicalPlan> {
    let mut inputs = ScaleInputs::from_node(&node);
    let value = Column::from(node.schema().qualified_field(index));
    let name_scale = |scale: Expr| scale.alias_qualified(column.relation.clone(), &column.name);
    let fields = vec![(column.relation.clone(), create_scale_field(column))];
    let schema = DFSchema::new_with_metadata(fields, HashMap::<String, String>::new())?;
    let schema = DFSchemaRef::new(node.schema().join(&schema)?);
    match &mut node {
        LogicalPlan::Projection(it) => {
            it.expr.push(name_scale(inputs.derive_scale(&it.expr[index])?));
            it.schema = schema;
        }
        LogicalPlan::Distinct(Distinct::On(it)) => {
            it.select_expr.push(name_scale(inputs.derive_scale(&it.select_expr[index])?));
            it.schema = schema;
        }
        LogicalPlan::Values(it) => {
            for row in &mut it.values {
                row.push(inputs.derive_scale(&row[index])?);
            }
            it.schema = schema;
        }
        LogicalPlan::Union(it) => {
            for input in &mut inputs.0 {
                let mut exprs = list_columns(input.schema());
                exprs.push(add_scale_column(input, index)?);
                *input = create_projection(mem::take(input), exprs)?;
            }
            it.schema = schema;
        }
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(it)) => it.schema = schema,
        LogicalPlan::TableScan(_) => {
            let scale = i32::from(get_scale(schema.field(index).data_type()));
            let exprs = [list_columns(node.schema()), vec![name_scale(lit(scale))]].concat();
            return create_projection(node, exprs);
        }
        // Of equal keys with different scales, PostgreSQL keeps an arbitrary one.
        LogicalPlan::Distinct(Distinct::All(input)) => {
            let scales = vec![name_scale(max(inputs.add_input_scale(&value)?))];
            let (keys, input) = (list_columns(input.schema()), Arc::new(inputs.0.remove(0)));
            return Aggregate::try_new(input, keys, scales).map(LogicalPlan::Aggregate);
        }
        LogicalPlan::Aggregate(it) => {
            let scale = match index.checked_sub(it.group_expr_len()?) {
                Some(call_index) => inputs.derive_call_scale(&it.aggr_expr[call_index])?,
                None => max(inputs.derive_scale(grouping_set_to_exprlist(&it.group_expr)?[index])?),
            };
            it.aggr_expr.push(name_scale(scale));
            return unpack_last_column(inputs.attach_inputs(node)?.recompute_schema()?);
        }
        LogicalPlan::Window(it) if index >= it.input.schema().fields().len() => {
            let call = &it.window_expr[index - it.input.schema().fields().len()];
            it.window_expr.push(name_scale(inputs.derive_call_scale(call)?));
            return unpack_last_column(inputs.attach_inputs(node)?);
        }
        LogicalPlan::MaterializedCte(_) => drop(add_scale_column(&mut inputs.0[1], index)?),
        LogicalPlan::SubqueryAlias(_) => drop(add_scale_column(&mut inputs.0[0], index)?),
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Window(_) => drop(inputs.add_input_scale(&value)?),
        _ => return not_impl_err!("the scale of a column of {}", node.display()),
    }
    inputs.attach_inputs(node)
}

/// Converts the last column of `plan` to a scale, if it is a result of [`decimal::PACK_SCALE`].
fn unpack_last_column(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = Arc::clone(plan.schema());
    if schema.fields().last().is_none_or(|it| *it.data_type() != decimal::PACKED_TYPE) {
        return Ok(plan);
    }
    let mut exprs = list_readable_columns(&schema);
    let scale = decimal::UNPACK_SCALE.call(exprs.pop(), &DataType::Int32)?;
    exprs.push(scale);
    rename_columns(plan, exprs, &schema, &[])
}

/// Lists the columns of `schema`, with a constant for the grouping ID, which the analyser may remove.
pub(super) fn list_readable_columns(schema: &DFSchema) -> Vec<Expr> {
    let convert = |column: Column| match column.name == Aggregate::INTERNAL_GROUPING_ID {
        true => lit(0_u8),
        false => Expr::Column(column),
    };
    schema.columns().into_iter().map(convert).collect_vec()
}

/// Returns a scalar subquery that applies `convert` to the result of `query`.
fn map_subquery_result(
    query: &Subquery,
    convert: fn(&mut ScaleInputs, &Expr) -> Result<Expr>,
) -> Result<Expr> {
    let mut inputs = ScaleInputs(vec![query.subquery.as_ref().clone()]);
    let result = convert(&mut inputs, &list_columns(query.subquery.schema())[0])?;
    let plan = create_projection(inputs.0.remove(0), vec![result])?;
    Ok(Expr::ScalarSubquery(query.with_plan(Arc::new(plan))))
}

/// Fails if `expr` is volatile, or if it raises `node_count` above [`MAX_SCALE_NODE_COUNT`].
fn check_repeatable(expr: &Expr, node_count: &mut usize) -> Result<()> {
    let is_unrepeatable = any_node(expr, |node| {
        *node_count += 1;
        *node_count > MAX_SCALE_NODE_COUNT
            || node.is_volatile_node()
            || get_subquery(node).is_some_and(|query| {
                any_operator(&query.subquery, |operator| {
                    any_expression(operator, |it| check_repeatable(it, node_count).is_err())
                })
            })
    });
    if is_unrepeatable { not_impl_err!("the scale of a volatile or large value") } else { Ok(()) }
}
