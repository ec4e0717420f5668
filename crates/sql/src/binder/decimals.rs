//! Operators and functions of `numeric` whose result may have to be rounded.

use std::sync::atomic::Ordering::Relaxed;

use std::cell::LazyCell;
use std::mem;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, Operator, binary_expr, ident, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::Binder;
use super::comparisons::get_constant_elements;
use super::decimal_origins::{InexactColumns, Origin};
use super::exact_scales::replace_estimated_scales;
use super::types::{
    BIGINT_SCALE, Category, INEXACT_SCALE, Operand, TEXT, create_decimal_type, find_common_type,
};
use super::wide_parameters::narrow_to_max_precision;
use crate::error::wrap_error;
use crate::kernels::IDENTITY;
use crate::kernels::decimal::{self, Operation};
use crate::kernels::numeric::{self, get_scale};
use crate::optimize::plans::rebuild_aggregate;

/// The second argument of the [`IDENTITY`] call that [`declare_scale`] adds.
const DECLARED_SCALE_TAG: &str = "declared_scale";

impl Binder {
    /// DataFusion's decimal operators detect overflow, but truncate a quotient after four extra
    /// digits and let a product's scale grow until no integer digit is left.
    pub(super) fn bind_decimals(
        &self,
        left: Operand,
        operator: Operator,
        right: Operand,
    ) -> Result<Expr> {
        let (mut left, mut right) =
            (self.convert_to_decimal(left)?, self.convert_to_decimal(right)?);
        if matches!(operator, Operator::Multiply | Operator::Divide) {
            [left, right] = [left, right].map(narrow_to_max_precision);
        }
        match operator {
            Operator::Divide => self.call_on_decimals(decimal::DIVIDE, [left, right]),
            Operator::Multiply if !is_product_exact(&left, &right) => {
                self.call_on_decimals(decimal::MULTIPLY, [left, right])
            }
            _ => Ok(binary_expr(left.expr, operator, right.expr)),
        }
    }

    /// Gives each untyped operand its own scale if the others are decimals or arrays of them. A
    /// string such as '1.005' must not be rounded to the scale of a column.
    pub(super) fn keep_literal_scales(&self, operands: &mut [Operand]) -> Result<()> {
        let Some(common) = find_common_type(&*operands) else { return Ok(()) };
        for operand in operands {
            self.keep_literal_scale(operand, &common)?;
        }
        Ok(())
    }

    /// As [`Self::keep_literal_scales`], for one `operand` that meets a value of `other_type`.
    pub(super) fn keep_literal_scale(
        &self,
        operand: &mut Operand,
        other_type: &DataType,
    ) -> Result<()> {
        match other_type {
            _ if !operand.is_untyped()
                || operand.expr.as_literal().is_some_and(ScalarValue::is_null) => {}
            DataType::List(element) if element.data_type().is_decimal() => {
                *operand = self.convert_to_decimals(operand.clone())?;
            }
            _ if other_type.is_decimal() => *operand = self.convert_to_decimal(operand.clone())?,
            _ => {}
        }
        Ok(())
    }

    /// Binds a cast to `numeric[]`. The first operand of a recursive `UNION` fixes the type of later
    /// elements too, so there the scale does not depend on `array`.
    pub(super) fn bind_numeric_array(&self, array: Operand) -> Result<Operand> {
        if self.recursive_term_depth.load(Relaxed) == 0 {
            return self.convert_to_decimals(array);
        }
        self.convert_operand(array, DataType::new_list(create_decimal_type(BIGINT_SCALE), true))
    }

    /// Converts to an array of decimals whose scale suits the elements of `array`.
    pub(super) fn convert_to_decimals(&self, array: Operand) -> Result<Operand> {
        let elements = match (&array.data_type, get_constant_elements(&array)?) {
            (DataType::List(field), _) if field.data_type().is_numeric() => {
                vec![Operand { expr: ident("element"), data_type: field.data_type().clone() }]
            }
            (_, Some(elements)) => elements,
            _ if array.expr.as_literal().is_some() => Vec::new(),
            _ => {
                return self.convert_operand(
                    array,
                    DataType::new_list(create_decimal_type(BIGINT_SCALE), true),
                );
            }
        };
        let is_known = |it: &Operand| it.expr.as_literal().is_none_or(|value| !value.is_null());
        let elements = elements.into_iter().filter(is_known).map(|it| self.convert_to_decimal(it));
        let element_type = find_common_type(&elements.collect::<Result<Vec<_>>>()?);
        let element_type = element_type.unwrap_or(DataType::Decimal128(1, 0));
        self.convert_operand(array, DataType::new_list(element_type, true))
    }

    /// Returns `None` unless PostgreSQL computes the function `name` of `operands` in `numeric`.
    pub(super) fn bind_decimal_function(
        &self,
        name: &str,
        operands: &[Operand],
    ) -> Option<Result<Expr>> {
        let category = operands.iter().map(Operand::get_category).max()?;
        Some(match (name, operands) {
            ("log", [base, value]) if category <= Category::Decimal => {
                self.call_on_decimals(decimal::LOGARITHM, [base.clone(), value.clone()])
            }
            _ if category != Category::Decimal => return None,
            ("exp", [value]) => self.call_on_decimals(decimal::EXPONENTIAL, [value.clone()]),
            ("ln", [value]) => self.call_on_decimals(decimal::NATURAL_LOGARITHM, [value.clone()]),
            ("log" | "log10", [value]) => {
                let base = Operand::from_value(10.into());
                self.call_on_decimals(decimal::LOGARITHM, [base, value.clone()])
            }
            ("pow" | "power", [base, exponent]) => {
                self.call_on_decimals(decimal::POWER, [base.clone(), exponent.clone()])
            }
            ("sqrt", [value]) => self.call_on_decimals(decimal::SQUARE_ROOT, [value.clone()]),
            _ => return None,
        })
    }

    /// The result of literals is a literal with PostgreSQL's scale. A parameter must not decide a
    /// scale, because a statement is described before it has values.
    fn call_on_decimals<const N: usize>(
        &self,
        operation: Operation<N>,
        operands: [Operand; N],
    ) -> Result<Expr> {
        let operands: Vec<_> =
            operands.into_iter().map(|it| self.convert_to_decimal(it)).try_collect()?;
        let literals = operands.iter().filter_map(|it| it.expr.as_literal()).collect_array();
        let literals = literals.filter(|_| self.parameters.is_empty());
        if let Some(value) = literals.and_then(|it| operation.evaluate_constants(it)) {
            return Ok(lit(value));
        }
        let result_type = create_decimal_type(select_result_scale(&operands.iter().collect_vec()));
        let arguments = operands.into_iter().map(|operand| operand.expr);
        operation
            .kernel
            .call([lit(decimal::REFUSE_UNDERFLOW)].into_iter().chain(arguments), &result_type)
    }
}

/// A result keeps all fractional digits of a column, and has the range of a first operand that is a
/// `bigint` or a sum of them.
fn select_result_scale(operands: &[&Operand]) -> i8 {
    let scale = match operands[0].data_type {
        DataType::Decimal128(19.., 0 | BIGINT_SCALE) => BIGINT_SCALE,
        _ => INEXACT_SCALE,
    };
    let columns = operands.iter().filter(|operand| !operand.is_literal_or_parameter());
    columns.map(|operand| get_scale(&operand.data_type)).fold(scale, i8::max)
}

/// Returns whether PostgreSQL gives each value of `data_type` a scale of its own.
pub(super) fn is_inexact_type(data_type: &DataType) -> bool {
    matches!(
        *data_type,
        DataType::Decimal128(DECIMAL128_MAX_PRECISION, BIGINT_SCALE | INEXACT_SCALE)
    )
}

fn is_product_exact(left: &Operand, right: &Operand) -> bool {
    let get_precision = |operand: &Operand| match operand.data_type {
        DataType::Decimal128(precision, _) => precision,
        _ => DECIMAL128_MAX_PRECISION,
    };
    get_precision(left) + get_precision(right) <= DECIMAL128_MAX_PRECISION
        || get_scale(&left.data_type) + get_scale(&right.data_type)
            <= select_result_scale(&[left, right])
}

/// Refuses `operands` if the only floats among them stand for `numeric` literals such as `1e300`.
pub(super) fn refuse_wide_literals(operands: &[&Operand]) -> Result<()> {
    let mut floats = operands.iter().filter(|operand| operand.data_type.is_floating()).peekable();
    if floats.peek().is_some() && floats.all(|operand| is_wide_literal(&operand.expr)) {
        let message =
            "computing with a numeric of over 38 digits is not supported; cast it to float8";
        return Err(wrap_error(ErrorKind::NumericOverflow, message));
    }
    Ok(())
}

pub(super) fn is_wide_literal(expr: &Expr) -> bool {
    match expr {
        Expr::Negative(operand) => is_wide_literal(operand),
        _ => numeric::WIDE_LITERAL.is_called_by(expr),
    }
}

/// Lets a result underflow where the query at once rounds it, and keep its own scale where the
/// query at once converts it to text or computes with it. This runs on the finished plan, because
/// `round(a / b)` must first be matched with `GROUP BY a / b`.
pub(crate) fn adapt_inexact_results(plan: LogicalPlan) -> Result<LogicalPlan> {
    replace_estimated_scales(adapt_plan(plan, &mut InexactColumns::default())?.0)
}

/// Returns the adapted `plan` and the origins of its columns. `columns` has those of the outer queries.
fn adapt_plan(
    plan: LogicalPlan,
    columns: &mut InexactColumns,
) -> Result<(LogicalPlan, Vec<Option<Origin>>)> {
    let (outer_column_count, mut input_origins) = (columns.columns.len(), Vec::new());
    let reads_columns = !matches!(plan, LogicalPlan::Union(_));
    let plan = plan.map_children(|input| {
        let (input, origins) = adapt_plan(input, columns)?;
        // A lateral input reads the columns of the input before it.
        if reads_columns {
            columns.add_columns(input.schema(), &origins);
        }
        input_origins.push(origins);
        Ok(Transformed::yes(input))
    })?;
    let plan = plan.data.map_subqueries(|subquery| {
        let (subquery, origins) = adapt_plan(subquery, columns)?;
        if let (LogicalPlan::Subquery(it), [Some(origin)]) = (&subquery, &origins[..]) {
            columns.subqueries.push((it.subquery.clone(), origin.clone()));
        }
        Ok(Transformed::yes(subquery))
    })?;
    let result = adapt_node(plan.data, columns, &input_origins);
    columns.columns.truncate(outer_column_count);
    result
}

fn adapt_node(
    plan: LogicalPlan,
    columns: &InexactColumns,
    input_origins: &[Vec<Option<Origin>>],
) -> Result<(LogicalPlan, Vec<Option<Origin>>)> {
    let inputs = plan.inputs().into_iter().map(|it| it.schema().clone()).collect_vec();
    let schema = LazyCell::new(|| {
        let mut schema = DFSchema::empty();
        inputs.iter().for_each(|input| schema.merge(input));
        schema
    });
    let origins = columns.find_output_origins(&plan, input_origins, || &schema);
    let adapt_expr = |expr: Expr| {
        expr.transform_up(allow_underflow)?
            .transform_data(|expr| columns.propagate_scales(expr, &schema))?
            .transform_data(|expr| expr.transform_up(format_with_own_scale))
    };
    Ok((rewrite_expressions(plan, adapt_expr, |expr| columns.has_inexact_value(expr))?, origins))
}

/// Applies `adapt_expr` to the expressions of `plan`, and keeps the names of its columns. It may skip
/// those for which `is_affected` is false.
pub(super) fn rewrite_expressions(
    mut plan: LogicalPlan,
    mut adapt_expr: impl FnMut(Expr) -> Result<Transformed<Expr>>,
    is_affected: impl Fn(&Expr) -> bool,
) -> Result<LogicalPlan> {
    // The keys of grouping sets and of `grouping` can keep their names only in a projection.
    let mut has_new_keys = false;
    if let LogicalPlan::Aggregate(aggregate) = &mut plan
        && (matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)])
            || aggregate.aggr_expr.iter().any(is_grouping_call))
    {
        for key in &mut aggregate.group_expr {
            let adapted = adapt_expr(mem::take(key))?;
            *key = adapted.data;
            has_new_keys |= adapted.transformed;
        }
    }
    let names = NamePreserver::new(&plan);
    let plan = plan.map_expressions(|expr| {
        if !is_affected(&expr) {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        Ok(adapt_expr(expr)?.update_data(|expr| name.restore(expr)))
    })?;
    match plan.data {
        LogicalPlan::Aggregate(aggregate) if has_new_keys => {
            let input = aggregate.input.as_ref().clone();
            rebuild_aggregate(aggregate, input, &[])
        }
        plan => Ok(plan),
    }
}

/// Marks `expr`, an explicit cast to `target`, if that type could be taken for an inexact result's.
pub(super) fn declare_scale(expr: Expr, target: &DataType) -> Result<Expr> {
    if get_scale(target) < BIGINT_SCALE || expr.as_literal().is_some() {
        return Ok(expr);
    }
    IDENTITY.call([expr, lit(DECLARED_SCALE_TAG)], target)
}

pub(super) fn has_declared_scale(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call)
        if IDENTITY.is_called_by(expr) && call.args[1] == lit(DECLARED_SCALE_TAG))
}

fn is_grouping_call(expr: &Expr) -> bool {
    matches!(expr, Expr::AggregateFunction(call) if call.func.name() == "grouping")
}

fn allow_underflow(mut expr: Expr) -> Result<Transformed<Expr>> {
    if !decimal::FORMAT_INEXACT.is_called_by(&expr)
        && let Some(Expr::ScalarFunction(call)) =
            get_rounded_operand(&mut expr).filter(|it| has_underflow_policy(it))
        && call.args[0] == lit(decimal::REFUSE_UNDERFLOW)
    {
        call.args[0] = lit(decimal::ALLOW_UNDERFLOW);
        return Ok(Transformed::yes(expr));
    }
    Ok(Transformed::no(expr))
}

fn format_with_own_scale(mut expr: Expr) -> Result<Transformed<Expr>> {
    if decimal::FORMAT_INEXACT.is_called_by(&expr)
        && let Some(Expr::ScalarFunction(call)) =
            get_rounded_operand(&mut expr).filter(|it| has_underflow_policy(it))
        && let Some(type_marker) = call.args.last_mut()
    {
        *type_marker = lit(ScalarValue::try_from(TEXT)?);
        return Ok(Transformed::yes(Expr::ScalarFunction(call.clone())));
    }
    Ok(Transformed::no(expr))
}

/// Returns the operand that `expr` rounds to a scale or converts to text.
pub(super) fn get_rounded_operand(expr: &mut Expr) -> Option<&mut Expr> {
    let is_kernel =
        [decimal::FORMAT_INEXACT, numeric::ROUND_DECIMAL].iter().any(|it| it.is_called_by(expr));
    match expr {
        Expr::ScalarFunction(call) if is_kernel || matches!(call.name(), "round" | "trunc") => {
            call.args.first_mut().map(skip_aliases)
        }
        Expr::Cast(Cast { expr, field })
            if matches!(field.data_type(), DataType::Decimal128(_, ..BIGINT_SCALE)) =>
        {
            Some(skip_aliases(expr))
        }
        _ => None,
    }
}

pub(super) fn skip_aliases(mut expr: &mut Expr) -> &mut Expr {
    while let Expr::Alias(alias) = expr {
        expr = &mut alias.expr;
    }
    expr
}

pub(super) fn has_underflow_policy(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name().starts_with(decimal::NAME_PREFIX))
}
