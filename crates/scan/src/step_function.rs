//! Evaluates time buckets such as `date_trunc('day', t)` and `floor(extract(epoch from t) / 300)` on
//! few rows. They are monotonic: where the results at both ends of an interval of the input are
//! equal, so are all results within it.

use arrow::datatypes::{DataType, Schema};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use shoal_functions::monotonicity::{Disorder, find_monotonic_operand};
use shoal_vector::loops::map_values;
use shoal_vector::{Code, CodedVector, Values, Vector, with_codes};

/// The input's range is divided into intervals that hold at least this many rows on average.
const MIN_INTERVAL_ROW_COUNT: usize = 32;

/// Returns the exceptions to the order of `expression`, if it rounds a monotonic function of a column
/// and is monotonic itself.
pub(crate) fn find_step_disorder(
    expression: &PhysicalExprRef,
    schema: &Schema,
) -> Option<Disorder> {
    let (mut node, mut is_rounded, mut disorder) = (expression, false, Disorder::None);
    while let Some((operand, step_disorder)) = find_monotonic_operand(node, schema) {
        is_rounded |= match node.downcast_ref().map(ScalarFunctionExpr::name) {
            Some(name) => name.ends_with("floor") || name.contains("date_"),
            None => node.data_type(schema).is_ok_and(|it| it == DataType::Date32),
        };
        match step_disorder {
            Disorder::None => {}
            // Integers are exact at every scale of a quotient.
            Disorder::Rounding if is_rounded => {}
            // The values of other operands are unknown, so their exceptions cannot be ruled out.
            _ if operand.is::<Column>() => disorder = step_disorder,
            _ => return None,
        }
        node = operand;
    }
    (is_rounded && node.is::<Column>()).then_some(disorder)
}

/// Returns the result of `evaluate`, a step function, for `input`. It is `None` if `evaluate` fails.
pub(crate) fn evaluate_steps(
    input: &CodedVector,
    disorder: Disorder,
    evaluate: impl Fn(Vector) -> Option<Vector>,
) -> Option<Vector> {
    let Values::Integers { base } = input.values else { return None };
    let base = i128::from(base);
    disorder.measure_distance(base + 1, base + i128::from(input.max_code)).filter(|&it| it == 0)?;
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
