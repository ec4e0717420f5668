//! Evaluates arithmetic, comparisons and `CASE` on coded integers and decimals, in 64 bits.
//!
//! The bounds of the codes prove that no row overflows. Where they do not, or a node is of another
//! kind, there is no result and DataFusion evaluates the expression.

use std::cmp::Ordering;
use std::iter::zip;

use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, IsNotNullExpr, IsNullExpr, Literal,
};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use shoal_functions::{Kernel, interval};
use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Code, CodedVector, Values, Vector, encode_integer_keys, with_codes};

/// The integers that represent the values of a node.
struct Integers {
    /// They are within `bounds` also where the row is NULL.
    values: Vec<i64>,
    /// `None` if no row is NULL.
    validity: Option<Vec<bool>>,
    bounds: (i64, i64),
}

struct Evaluator<'a> {
    schema: &'a Schema,
    inputs: &'a [Vector],
    row_count: usize,
}

/// Returns whether `expression` has only the kinds of node that [`evaluate_integers`] knows.
pub(crate) fn has_integer_nodes(expression: &PhysicalExprRef) -> bool {
    if let Some(operands) = parse_epoch_difference(expression) {
        return operands.into_iter().all(has_integer_nodes);
    }
    let is_known = expression.is::<Column>()
        || expression.is::<Literal>()
        || expression.is::<BinaryExpr>()
        || expression.is::<CaseExpr>()
        || expression.is::<CastExpr>()
        || expression.is::<IsNullExpr>()
        || expression.is::<IsNotNullExpr>();
    is_known && expression.children().into_iter().all(has_integer_nodes)
}

/// Returns the timestamps of `extract(epoch FROM end - start)`.
pub(crate) fn parse_epoch_difference(node: &PhysicalExprRef) -> Option<[&PhysicalExprRef; 2]> {
    fn list_arguments(node: &PhysicalExprRef, kernel: Kernel) -> Option<[&PhysicalExprRef; 2]> {
        let call = node.downcast_ref::<ScalarFunctionExpr>()?;
        Some(call.args().first_chunk().filter(|_| call.name() == kernel.get_name())?.each_ref())
    }
    let [interval, field] = list_arguments(node, interval::EXTRACT)?;
    let field = field.downcast_ref::<Literal>()?.value().try_as_str()??;
    list_arguments(interval, interval::SUBTRACT_TIMESTAMPS)
        .filter(|_| field.eq_ignore_ascii_case("epoch"))
}

/// `inputs` are the columns of `schema`.
pub(crate) fn evaluate_integers(
    expression: &PhysicalExprRef,
    schema: &Schema,
    inputs: &[Vector],
    row_count: usize,
) -> Option<Vector> {
    let result = Evaluator { schema, inputs, row_count }.evaluate(expression)?;
    let vector = CodedVector::from_integers(expression.data_type(schema).ok()?, &result.values)?;
    Some(Vector::Coded(match result.validity.filter(|validity| validity.contains(&false)) {
        Some(validity) => vector.clear_rows(&validity),
        None => vector,
    }))
}

impl Evaluator<'_> {
    fn evaluate(&self, node: &PhysicalExprRef) -> Option<Integers> {
        if let Some(column) = node.downcast_ref::<Column>() {
            decode_vector(self.inputs[column.index()].as_coded()?)
        } else if let Some(literal) = node.downcast_ref::<Literal>() {
            let [value] = encode_integer_keys(&literal.value().to_array().ok()?)?[..] else {
                return None;
            };
            Some(self.repeat_value(Some(value).filter(|_| !literal.value().is_null())))
        } else if let Some(cast) = node.downcast_ref::<CastExpr>() {
            let (scale, max_magnitude) = describe_number(cast.cast_type())?;
            self.evaluate_at_scale(cast.expr(), scale)?.check_magnitude(max_magnitude)
        } else if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
            self.evaluate_binary(binary, &node.data_type(self.schema).ok()?)
        } else if let Some(case) = node.downcast_ref::<CaseExpr>() {
            self.evaluate_case(case, &node.data_type(self.schema).ok()?)
        } else if let Some([end, start]) = parse_epoch_difference(node) {
            // The integers of the timestamps and of the result are microseconds.
            let (end, start) = (self.evaluate(end)?, self.evaluate(start)?);
            let min = end.bounds.0.checked_sub(start.bounds.1)?;
            let max = end.bounds.1.checked_sub(start.bounds.0)?;
            Some(end.combine_with(start, (min, max), i64::wrapping_sub))
        } else {
            let is_negated = node.is::<IsNullExpr>();
            let operand =
                node.children().pop().filter(|_| is_negated || node.is::<IsNotNullExpr>())?;
            let validity = match operand.downcast_ref::<Column>() {
                Some(column) => {
                    let codes = &self.inputs[column.index()].as_coded()?.codes;
                    with_codes!(codes, |codes| map_values(codes, |code| code != 0))
                }
                None => self.evaluate(operand)?.into_parts().1,
            };
            let values = map_values(&validity, move |is_valid| i64::from(is_valid != is_negated));
            Some(Integers { values, validity: None, bounds: (0, 1) })
        }
    }

    fn repeat_value(&self, value: Option<i64>) -> Integers {
        let validity = value.is_none().then(|| vec![false; self.row_count]);
        let value = value.unwrap_or(0);
        Integers { values: vec![value; self.row_count], validity, bounds: (value, value) }
    }

    /// Returns the number `node` with `scale` fractional digits, unless it has more.
    fn evaluate_at_scale(&self, node: &PhysicalExprRef, scale: i8) -> Option<Integers> {
        let (own_scale, _) = describe_number(&node.data_type(self.schema).ok()?)?;
        let factor = 10_i64.checked_pow(scale.checked_sub(own_scale)?.try_into().ok()?)?;
        let number = self.evaluate(node)?;
        if factor == 1 {
            return Some(number);
        }
        let bounds = (number.bounds.0.checked_mul(factor)?, number.bounds.1.checked_mul(factor)?);
        let values = map_values(&number.values, move |value| value.wrapping_mul(factor));
        Some(Integers { values, bounds, ..number })
    }

    fn evaluate_binary(&self, binary: &BinaryExpr, data_type: &DataType) -> Option<Integers> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Plus};
        let operands = [binary.left(), binary.right()];
        let [left_type, right_type] = operands.map(|it| it.data_type(self.schema).ok());
        let (left_type, right_type) = (left_type?, right_type?);
        if let operator @ (Eq | NotEq | Lt | LtEq | Gt | GtEq) = *binary.op() {
            let is_true = [[Lt, LtEq, NotEq], [Eq, LtEq, GtEq], [Gt, GtEq, NotEq]]
                .map(|operators| i64::from(operators.contains(&operator)));
            let left = self.evaluate(operands[0]).filter(|_| left_type == right_type)?;
            let compare = move |left: i64, right: i64| match left.cmp(&right) {
                Ordering::Less => is_true[0],
                Ordering::Equal => is_true[1],
                Ordering::Greater => is_true[2],
            };
            return Some(left.combine_with(self.evaluate(operands[1])?, (0, 1), compare));
        }
        let (scale, max_magnitude) = describe_number(data_type)?;
        let left_scale = describe_number(&left_type)?.0;
        let (scales, compute_bound): (_, fn(i64, i64) -> Option<i64>) = match binary.op() {
            Plus => ([scale; 2], i64::checked_add),
            Minus => ([scale; 2], i64::checked_sub),
            Multiply => ([left_scale, scale.checked_sub(left_scale)?], i64::checked_mul),
            _ => return None,
        };
        let left = self.evaluate_at_scale(operands[0], scales[0])?;
        let right = self.evaluate_at_scale(operands[1], scales[1])?;
        let mut bounds = (i64::MAX, i64::MIN);
        for left in [left.bounds.0, left.bounds.1] {
            for right in [right.bounds.0, right.bounds.1] {
                let corner = compute_bound(left, right)?;
                bounds = (bounds.0.min(corner), bounds.1.max(corner));
            }
        }
        let result = match binary.op() {
            Plus => left.combine_with(right, bounds, i64::wrapping_add),
            Minus => left.combine_with(right, bounds, i64::wrapping_sub),
            _ => left.combine_with(right, bounds, i64::wrapping_mul),
        };
        result.check_magnitude(max_magnitude)
    }

    fn evaluate_case(&self, case: &CaseExpr, data_type: &DataType) -> Option<Integers> {
        let evaluate_branch = |branch: &PhysicalExprRef| {
            (case.expr().is_none() && branch.data_type(self.schema).ok()? == *data_type)
                .then(|| self.evaluate(branch))?
        };
        let result = case.else_expr().map_or(Some(self.repeat_value(None)), evaluate_branch)?;
        let (mut bounds, (mut values, mut validity)) = (result.bounds, result.into_parts());
        for (condition, branch) in case.when_then_expr().iter().rev() {
            let (conditions, mut is_taken) = self.evaluate(condition)?.into_parts();
            update_pairs(&mut is_taken, &conditions, |is_taken, value| *is_taken &= value == 1);
            let branch = evaluate_branch(branch)?;
            bounds = (bounds.0.min(branch.bounds.0), bounds.1.max(branch.bounds.1));
            let (branch_values, branch_validity) = branch.into_parts();
            replace_where(&mut values, &branch_values, &is_taken);
            replace_where(&mut validity, &branch_validity, &is_taken);
        }
        Some(Integers { values, validity: Some(validity), bounds })
    }
}

impl Integers {
    fn into_parts(self) -> (Vec<i64>, Vec<bool>) {
        let validity = self.validity.unwrap_or_else(|| vec![true; self.values.len()]);
        (self.values, validity)
    }

    fn check_magnitude(self, max_magnitude: u64) -> Option<Self> {
        let (min, max) = self.bounds;
        (min.unsigned_abs().max(max.unsigned_abs()) <= max_magnitude).then_some(self)
    }

    fn combine_with(
        mut self,
        other: Self,
        bounds: (i64, i64),
        combine: impl Fn(i64, i64) -> i64,
    ) -> Self {
        update_pairs(&mut self.values, &other.values, move |left, right| {
            *left = combine(*left, right)
        });
        if let (Some(validity), Some(other)) = (&mut self.validity, &other.validity) {
            update_pairs(validity, other, |is_valid, other| *is_valid &= other);
        }
        Self { values: self.values, validity: self.validity.or(other.validity), bounds }
    }
}

fn decode_vector(vector: &CodedVector) -> Option<Integers> {
    let Values::Integers { base } = vector.values else { return None };
    let bounds = (base, base.checked_add_unsigned(vector.max_code)?);
    Some(with_codes!(&vector.codes, |codes| Integers {
        values: map_values(codes, move |code| base.wrapping_add_unsigned(code.widen())),
        validity: vector.has_nulls.then(|| map_values(codes, |code| code != 0)),
        bounds,
    }))
}

/// Returns the scale of an exact number type, and the greatest magnitude of its integers.
fn describe_number(data_type: &DataType) -> Option<(i8, u64)> {
    Some(match *data_type {
        DataType::Int16 => (0, i16::MAX as u64),
        DataType::Int32 => (0, i32::MAX as u64),
        DataType::Int64 => (0, i64::MAX as u64),
        DataType::Decimal128(precision, scale) => {
            (scale, 10_u64.saturating_pow(precision.into()) - 1)
        }
        _ => return None,
    })
}

fn replace_where<T: Copy>(values: &mut [T], replacements: &[T], mask: &[bool]) {
    for (value, (&replacement, &is_replaced)) in zip(values, zip(replacements, mask)) {
        *value = std::hint::select_unpredictable(is_replaced, replacement, *value);
    }
}
