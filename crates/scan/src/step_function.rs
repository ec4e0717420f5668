//! Evaluates time buckets such as `floor(extract(epoch from t) / 300) * 300` on few rows.
//!
//! Their decimal arithmetic is slow, but they are monotonic: where the results at both ends of an
//! interval of the input are equal, so are all results within it.

use arrow::datatypes::Schema;
use datafusion::logical_expr::Operator::{Minus, Multiply, Plus};
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use shoal_vector::loops::map_values;
use shoal_vector::{Code, CodedVector, Values, Vector, with_codes};

/// The input's range is divided into intervals that hold at least this many rows on average.
const MIN_INTERVAL_ROW_COUNT: usize = 32;

/// Returns whether `expression` rounds a monotonic function of a column, and is monotonic itself.
pub(crate) fn is_step_function(expression: &PhysicalExprRef, schema: &Schema) -> bool {
    let (mut node, mut is_rounded) = (expression, false);
    while let Some(operand) = get_monotonic_operand(node, schema) {
        is_rounded |= node
            .downcast_ref()
            .is_some_and(|call: &ScalarFunctionExpr| call.name() == "pg.numeric_floor");
        node = operand;
    }
    is_rounded && node.is::<Column>()
}

/// Returns the only operand of `node` that is not a literal, if `node` is monotonic in it.
fn get_monotonic_operand<'a>(
    node: &'a PhysicalExprRef,
    schema: &Schema,
) -> Option<&'a PhysicalExprRef> {
    // Decimals fail where integers would wrap, and have no NaN.
    let is_decimal =
        |node: &PhysicalExprRef| node.data_type(schema).is_ok_and(|it| it.is_decimal());
    let is_literal = |node: &PhysicalExprRef| node.is::<Literal>();
    if !is_decimal(node) {
        return None;
    } else if let Some(cast) = node.downcast_ref::<CastExpr>() {
        return Some(cast.expr()).filter(|operand| is_decimal(operand));
    } else if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
        let is_linear =
            matches!(binary.op(), Plus | Minus | Multiply) && is_literal(binary.right());
        return is_linear.then(|| binary.left());
    }
    let call = node.downcast_ref::<ScalarFunctionExpr>()?;
    let (operand, constants) = match (call.name(), call.args()) {
        (
            "pg.numeric_add"
            | "pg.numeric_divide"
            | "pg.numeric_floor"
            | "pg.numeric_multiply"
            | "pg.numeric_subtract",
            [operand, constants @ ..],
        ) => (operand, constants),
        ("pg.extract", [operand, constants @ ..])
            if constants.first()?.downcast_ref::<Literal>()?.value().try_as_str()?? == "EPOCH" =>
        {
            (operand, constants)
        }
        _ => return None,
    };
    constants.iter().all(is_literal).then_some(operand)
}

/// Returns the result of `evaluate`, a step function, for `input`. It is `None` if `evaluate` fails.
pub(crate) fn evaluate_steps(
    input: &CodedVector,
    evaluate: impl Fn(Vector) -> Option<Vector>,
) -> Option<Vector> {
    let max_interval_count = (input.codes.get_count() / MIN_INTERVAL_ROW_COUNT) as u64;
    let shift =
        input.max_code.checked_div(max_interval_count)?.checked_next_power_of_two()?.ilog2();
    let evaluate_codes = |codes: Vec<u64>| {
        evaluate(Vector::Coded(CodedVector { codes: codes.into(), ..input.clone() }))
    };
    let get_bound = |interval: u64| interval.saturating_mul(1 << shift).max(1).min(input.max_code);
    let mut points: Vec<_> = (0..=(input.max_code >> shift) + 1).map(get_bound).collect();
    let Vector::Coded(CodedVector { codes: results, values: Values::Integers { .. }, .. }) =
        evaluate_codes(points.clone())?
    else {
        return None;
    };
    let is_constant: Vec<_> = with_codes!(&results, |results| {
        results.windows(2).map(|ends| ends[0] == ends[1] && ends[0] != 0).collect()
    });

    let null_index = points.len() as u32;
    points.extend(input.has_nulls.then_some(0));
    let choose_point = |code: u64| match (code >> shift) as usize {
        _ if code == 0 => null_index,
        interval if is_constant[interval] => interval as u32,
        _ => {
            points.push(code);
            points.len() as u32 - 1
        }
    };
    let codes = with_codes!(&input.codes, |codes| map_values(codes, Code::widen));
    let indices: Vec<_> = codes.into_iter().map(choose_point).collect();
    evaluate_codes(points)?.take_rows(&indices.into()).ok()
}
