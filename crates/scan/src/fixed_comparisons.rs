//! Rewrites comparisons of `NUMERIC` values as comparisons of `Decimal128` values, which have codes.
//!
//! `amount + coalesce(adjustment, 0)` is a `NUMERIC` only because its scale may differ by row, and
//! the scale does not affect a comparison. The rewritten expression is exact, but it may overflow
//! 128 bits where the original does not.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, IsNotNullExpr, IsNullExpr, Literal, lit,
};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use shoal_functions::decimals::{self, NUMERIC, TRIM_SCALE};

/// The sum of two such scales is a valid one.
const MAX_SCALE: i8 = 18;

/// Returns `expression` with each supported comparison and NULL test of `NUMERIC` values rewritten.
pub(crate) fn use_fixed_comparisons(
    expression: &PhysicalExprRef,
    schema: &Schema,
) -> PhysicalExprRef {
    let rewrite_node = |node: PhysicalExprRef| {
        Ok(rewrite_test(&node, schema).map_or(Transformed::no(node), Transformed::yes))
    };
    expression.clone().transform_up(rewrite_node).data().unwrap_or_else(|_| expression.clone())
}

fn rewrite_test(node: &PhysicalExprRef, schema: &Schema) -> Option<PhysicalExprRef> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_comparison = (node.downcast_ref::<BinaryExpr>())
        .is_some_and(|it| matches!(it.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq));
    let operands = node.children();
    let is_supported = node.is::<IsNullExpr>()
        || node.is::<IsNotNullExpr>()
        || is_comparison && operands.iter().all(|it| is_trimmed(it));
    if !is_supported || operands[0].data_type(schema).ok()? != NUMERIC {
        return None;
    }
    node.clone().with_new_children(align_operands(operands, schema)?).ok()
}

/// Other values also compare by their scales.
fn is_trimmed(node: &PhysicalExprRef) -> bool {
    if let Some(call) = node.downcast_ref::<ScalarFunctionExpr>() {
        return call.name() == TRIM_SCALE.get_name();
    }
    let literal = node.downcast_ref::<Literal>().filter(|it| it.value().data_type() == NUMERIC);
    let Some(Ok(value)) = literal.map(|it| it.value().to_array()) else { return false };
    TRIM_SCALE.evaluate_column(&value, &NUMERIC).is_ok_and(|trimmed| *trimmed == *value)
}

/// Returns the fixed forms of `operands`, all of one type.
fn align_operands<'a>(
    operands: impl IntoIterator<Item = &'a PhysicalExprRef>,
    schema: &Schema,
) -> Option<Vec<PhysicalExprRef>> {
    let forms = operands.into_iter().map(|operand| find_fixed_form(operand, schema));
    let forms: Vec<_> = forms.collect::<Option<_>>()?;
    let scale = forms.iter().map(|(_, scale)| *scale).max()?;
    let data_type = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale);
    let cast_form = |(form, _): (PhysicalExprRef, _)| match form.downcast_ref::<Literal>() {
        Some(literal) => literal.value().cast_to(&data_type).ok().map(lit),
        None if form.data_type(schema).ok()? == data_type => Some(form),
        None => Some(Arc::new(CastExpr::new(form, data_type.clone(), None)) as _),
    };
    forms.into_iter().map(cast_form).collect()
}

/// Returns a `Decimal128` expression that equals `node`, and its scale.
fn find_fixed_form(node: &PhysicalExprRef, schema: &Schema) -> Option<(PhysicalExprRef, i8)> {
    let form = if node.data_type(schema).ok()? != NUMERIC {
        node.clone()
    } else if let Some(literal) = node.downcast_ref::<Literal>() {
        let texts = decimals::format_values(&literal.value().to_array().ok()?).ok()?;
        lit(match texts.as_string_view().iter().next()? {
            Some(text) => decimals::parse_constant(text).ok()?,
            None => ScalarValue::Decimal128(None, 1, 0),
        })
    } else if let Some(case) = node.downcast_ref::<CaseExpr>() {
        let (conditions, results): (Vec<_>, Vec<_>) = case.when_then_expr().iter().cloned().unzip();
        let mut results =
            align_operands(results.iter().chain(case.else_expr()), schema)?.into_iter();
        let branches = conditions.into_iter().zip(&mut results).collect();
        Arc::new(CaseExpr::try_new(case.expr().cloned(), branches, results.next()).ok()?)
    } else {
        convert_call(node.downcast_ref()?, schema)?
    };
    match form.data_type(schema).ok()? {
        DataType::Decimal128(_, scale @ 0..=MAX_SCALE) => Some((form, scale)),
        _ => None,
    }
}

fn convert_call(call: &ScalarFunctionExpr, schema: &Schema) -> Option<PhysicalExprRef> {
    let convert_operand = |index: usize| Some(find_fixed_form(call.args().get(index)?, schema)?.0);
    if [TRIM_SCALE, decimals::FROM_FIXED].iter().any(|it| it.get_name() == call.name()) {
        return convert_operand(0);
    }
    let operators = [
        (decimals::ADD, Operator::Plus),
        (decimals::SUBTRACT, Operator::Minus),
        (decimals::MULTIPLY, Operator::Multiply),
    ];
    let (_, operator) = operators.into_iter().find(|(it, _)| it.get_name() == call.name())?;
    let result = BinaryExpr::new(convert_operand(0)?, operator, convert_operand(1)?);
    Some(Arc::new(result.with_fail_on_overflow(true)))
}
