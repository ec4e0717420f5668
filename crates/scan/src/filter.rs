//! Applies a predicate to the vectors of a segment.

use std::ops::RangeInclusive;

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, InListExpr, IsNotNullExpr, IsNullExpr, Literal,
};
use datafusion::physical_expr::{PhysicalExprRef, conjunction, split_conjunction};
use shoal_vector::{CodedVector, Selection, Values, Vector};

use crate::fixed_comparisons::use_fixed_comparisons;
use crate::{ScanContext, ScanSpec, Segment, SegmentExpression};

/// Once fewer than one in this many rows are selected, a condition is evaluated on a copy of them.
const MIN_ROWS_PER_COPIED_ROW: usize = 16;
/// Each disjunct takes a pass over the rows.
const MAX_DISJUNCT_COUNT: usize = 4;

/// A conjunction of conditions on the columns of a scan, cheapest first.
#[derive(Debug)]
pub struct SegmentFilter {
    conditions: Vec<Condition>,
}

#[derive(Debug)]
struct Condition {
    expression: SegmentExpression,
    /// Unless it is empty, the same condition as a disjunction of tests of operands' codes, which
    /// need no decoding.
    tests: Vec<(SegmentExpression, Test)>,
}

#[derive(Debug)]
enum Test {
    /// It reads no code where the operand's own bounds decide it.
    IntegerRange(RangeInclusive<i128>),
    /// Bounds of [`rank_float`].
    FloatRange(RangeInclusive<i128>),
    /// It has from one to [`Selection::LIST_LENGTH`] values.
    List {
        values: Vec<i128>,
        is_negated: bool,
    },
    IsNull,
    IsNotNull,
}

impl Test {
    /// Returns false, and does nothing, if the test does not apply to the form of `operand`.
    fn retain_rows(&self, operand: &CodedVector, selection: &mut Selection) -> bool {
        match self {
            Self::IntegerRange(range) => return selection.retain_integers(operand, range),
            Self::List { values, is_negated } => {
                let list = std::array::from_fn(|index| values[index % values.len()]);
                return selection.retain_listed(operand, &list, *is_negated);
            }
            Self::IsNull => {
                selection.retain_codes(&operand.codes, 0..=0);
                return true;
            }
            Self::IsNotNull => {}
            Self::FloatRange(range) => {
                let Values::Floats(floats) = &operand.values else { return false };
                let [first, last] = [*range.start(), *range.end()]
                    .map(|bound| bound.clamp(i64::MIN.into(), i64::MAX.into()) as i64);
                selection.retain_values(floats, move |float| {
                    (first <= rank_float(float)) & (rank_float(float) <= last)
                });
            }
        }
        if operand.has_nulls {
            selection.retain_codes(&operand.codes, 1..=u64::MAX);
        }
        true
    }

    /// Returns a sort key that puts the tests first that tend to be cheap and selective.
    fn get_priority(&self) -> u8 {
        match self {
            Self::IntegerRange(range) if range.start() == range.end() => 0,
            Self::IntegerRange(_) | Self::List { is_negated: false, .. } => 1,
            Self::IsNull | Self::IsNotNull => 2,
            Self::List { .. } | Self::FloatRange(_) => 3,
        }
    }
}

impl SegmentFilter {
    /// Compiles the conjunction of `predicates`.
    pub fn new(predicates: &[PhysicalExprRef], spec: &ScanSpec) -> Result<Self> {
        let conjuncts = merge_conjuncts(predicates.iter().flat_map(split_conjunction), spec);
        let conditions = conjuncts.iter().map(|conjunct| Condition::new(conjunct, spec));
        conditions.collect::<Result<_>>().map(Self::from_conditions)
    }

    /// Compiles those conjuncts of `predicate` that can be evaluated on vectors.
    pub(crate) fn from_supported(predicate: Option<&PhysicalExprRef>, spec: &ScanSpec) -> Self {
        let conjuncts = merge_conjuncts(predicate.into_iter().flat_map(split_conjunction), spec);
        Self::from_conditions(
            conjuncts.iter().flat_map(|conjunct| Condition::new(conjunct, spec)).collect(),
        )
    }

    fn from_conditions(mut conditions: Vec<Condition>) -> Self {
        conditions.sort_by_key(|condition| {
            let priorities = condition.tests.iter().map(|(_, test)| test.get_priority());
            (condition.tests.is_empty(), condition.tests.len(), priorities.max())
        });
        Self { conditions }
    }

    /// Removes the rows that fail a condition from the selection of `segment`.
    pub fn apply(&self, context: &ScanContext, segment: &mut Segment) -> Result<()> {
        for condition in &self.conditions {
            if !segment.selection.is_empty() && !condition.apply_test(context, segment) {
                condition.apply_expression(context, segment)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::apply`], but skips the conditions that DataFusion would have to evaluate for
    /// each row, and those that fail.
    pub(crate) fn apply_cheap_conditions(&self, context: &ScanContext, segment: &mut Segment) {
        for condition in &self.conditions {
            if !segment.selection.is_empty()
                && !condition.apply_test(context, segment)
                && let Some(result) = condition.expression.evaluate_cheaply(segment)
            {
                segment.selection.retain_true(&result).ok();
            }
        }
    }
}

impl Condition {
    fn new(conjunct: &PhysicalExprRef, spec: &ScanSpec) -> Result<Self> {
        let expression = SegmentExpression::new_uncached(conjunct, spec)?;
        let fixed_form = use_fixed_comparisons(conjunct, &spec.schema);
        let disjuncts = split_disjunction(&fixed_form);
        let tests = (disjuncts.len() <= MAX_DISJUNCT_COUNT)
            .then(|| disjuncts.iter().map(|it| parse_test(it, spec)).collect::<Option<Vec<_>>>());
        let tests = tests.flatten().into_iter().flatten().map(|(operand, test)| {
            SegmentExpression::new_cached(operand, spec).map(|it| (it, test))
        });
        Ok(Self { expression, tests: tests.collect::<Result<_>>()? })
    }

    /// Returns whether the condition could be applied to codes.
    fn apply_test(&self, context: &ScanContext, segment: &mut Segment) -> bool {
        let apply_to = |(operand, test): &(SegmentExpression, Test)| {
            let Ok(Vector::Coded(operand)) = operand.evaluate(context, segment) else {
                return None;
            };
            let mut selection = segment.selection.clone();
            test.retain_rows(&operand, &mut selection).then_some(selection)
        };
        let unite = |left: Option<Selection>, right: Option<Selection>| {
            let mut selection = left?;
            selection.add_rows(right?);
            Some(selection)
        };
        if let [(operand, test)] = &self.tests[..] {
            let Ok(Vector::Coded(operand)) = operand.evaluate(context, segment) else {
                return false;
            };
            return test.retain_rows(&operand, &mut segment.selection);
        }
        let selection = self.tests.iter().map(apply_to).reduce(unite).flatten();
        selection.map(|selection| segment.selection = selection).is_some()
    }

    fn apply_expression(&self, context: &ScanContext, segment: &mut Segment) -> Result<()> {
        let selected_count = segment.selection.get_selected_count();
        if selected_count * MIN_ROWS_PER_COPIED_ROW > segment.selection.get_row_count() {
            let result = self.expression.evaluate(context, segment)?;
            return Ok(segment.selection.retain_true(&result)?);
        }
        let (indices, mut passed) =
            (segment.selection.list_indices(), Selection::new(selected_count));
        passed.retain_true(&self.expression.evaluate_at(context, segment, &indices)?)?;
        segment.selection.retain_indexed(&indices, &passed.get_mask());
        Ok(())
    }
}

fn split_disjunction(condition: &PhysicalExprRef) -> Vec<&PhysicalExprRef> {
    match condition.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::Or) {
        Some(it) => [split_disjunction(it.left()), split_disjunction(it.right())].concat(),
        None => vec![condition],
    }
}

/// Joins adjacent tests of one operand, as `BETWEEN` and `NOT IN` give, so that one pass does all.
fn merge_conjuncts<'a>(
    conjuncts: impl Iterator<Item = &'a PhysicalExprRef>,
    spec: &ScanSpec,
) -> Vec<PhysicalExprRef> {
    let mut conditions: Vec<PhysicalExprRef> = Vec::new();
    for conjunct in conjuncts {
        let pair = conditions.last().map(|last| conjunction([last.clone(), conjunct.clone()]));
        let merged = pair.filter(|pair| parse_test(pair, spec).is_some());
        conditions.pop_if(|_| merged.is_some());
        conditions.push(merged.unwrap_or_else(|| conjunct.clone()));
    }
    conditions
}

/// Returns the operand of `conjunct` and an equivalent test of it.
fn parse_test<'a>(
    conjunct: &'a PhysicalExprRef,
    spec: &ScanSpec,
) -> Option<(&'a PhysicalExprRef, Test)> {
    // The limit on merged conjuncts keeps a long conjunction from taking quadratic time.
    let parts =
        Some(split_conjunction(conjunct)).filter(|it| it.len() <= Selection::LIST_LENGTH)?;
    let (operand, mut test) = parse_comparison(parts[0], spec)?;
    for part in &parts[1..] {
        let (_, other) = parse_comparison(part, spec).filter(|(other, _)| *other == operand)?;
        test = match (test, other) {
            (Test::IntegerRange(left), Test::IntegerRange(right)) => {
                Test::IntegerRange(intersect_ranges(&left, &right))
            }
            (Test::FloatRange(left), Test::FloatRange(right)) => {
                Test::FloatRange(intersect_ranges(&left, &right))
            }
            (
                Test::List { values: left, is_negated: true },
                Test::List { values: right, is_negated: true },
            ) => Test::List { values: [left, right].concat(), is_negated: true },
            _ => return None,
        };
    }
    match &test {
        Test::List { values, .. } if !(1..=Selection::LIST_LENGTH).contains(&values.len()) => None,
        _ => Some((operand, test)),
    }
}

fn parse_comparison<'a>(
    conjunct: &'a PhysicalExprRef,
    spec: &ScanSpec,
) -> Option<(&'a PhysicalExprRef, Test)> {
    if let Some((operand, range)) = parse_range(conjunct, spec) {
        return Some((operand, Test::IntegerRange(range)));
    } else if let Some(test) = conjunct.downcast_ref::<IsNullExpr>() {
        return Some((test.arg(), Test::IsNull));
    } else if let Some(test) = conjunct.downcast_ref::<IsNotNullExpr>() {
        return Some((test.arg(), Test::IsNotNull));
    } else if let Some(test) = conjunct.downcast_ref::<InListExpr>() {
        let values = test
            .list()
            .iter()
            .map(|item| convert_to_integer(get_literal(item, test.expr(), spec)?));
        return Some((
            test.expr(),
            Test::List { values: values.collect::<Option<_>>()?, is_negated: test.negated() },
        ));
    }
    let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
    let test = match (comparison.op(), get_literal(comparison.right(), comparison.left(), spec)?) {
        (operator, &ScalarValue::Float64(Some(bound))) if !bound.is_nan() => {
            Test::FloatRange(create_range(operator, rank_float(bound).into())?)
        }
        (Operator::NotEq, literal) => {
            Test::List { values: vec![convert_to_integer(literal)?], is_negated: true }
        }
        _ => return None,
    };
    Some((comparison.left(), test))
}

/// Returns an integer in the order of DataFusion's comparisons: the total order, with equal zeros.
#[inline(always)]
fn rank_float(float: f64) -> i64 {
    let magnitude = float.abs().to_bits() as i64;
    if float.is_sign_negative() { -magnitude } else { magnitude }
}

/// Returns the value of `expression` if it is a literal of the type of `operand`.
fn get_literal<'a>(
    expression: &'a PhysicalExprRef,
    operand: &PhysicalExprRef,
    spec: &ScanSpec,
) -> Option<&'a ScalarValue> {
    let literal = expression.downcast_ref::<Literal>()?.value();
    (operand.data_type(&spec.schema).ok()? == literal.data_type()).then_some(literal)
}

/// Recognises `operand <comparison> literal`, where both have the same type, and a conjunction of
/// those with one operand.
pub(crate) fn parse_range<'a>(
    conjunct: &'a PhysicalExprRef,
    spec: &ScanSpec,
) -> Option<(&'a PhysicalExprRef, RangeInclusive<i128>)> {
    let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
    if *comparison.op() == Operator::And {
        let (operand, left) = parse_range(comparison.left(), spec)?;
        let (other_operand, right) = parse_range(comparison.right(), spec)?;
        return (operand == other_operand).then(|| (operand, intersect_ranges(&left, &right)));
    }
    let value = convert_to_integer(get_literal(comparison.right(), comparison.left(), spec)?)?;
    Some((comparison.left(), create_range(comparison.op(), value)?))
}

/// Returns the integers `x` for which `x <operator> value` is true.
fn create_range(operator: &Operator, value: i128) -> Option<RangeInclusive<i128>> {
    Some(match operator {
        Operator::Eq => value..=value,
        Operator::Lt => i128::MIN..=value.saturating_sub(1),
        Operator::LtEq => i128::MIN..=value,
        Operator::Gt => value.saturating_add(1)..=i128::MAX,
        Operator::GtEq => value..=i128::MAX,
        _ => return None,
    })
}

pub(crate) fn intersect_ranges(
    left: &RangeInclusive<i128>,
    right: &RangeInclusive<i128>,
) -> RangeInclusive<i128> {
    *left.start().max(right.start())..=*left.end().min(right.end())
}

fn convert_to_integer(literal: &ScalarValue) -> Option<i128> {
    use ScalarValue::*;
    match *literal {
        Int16(value) => value.map(i128::from),
        Int32(value) | Date32(value) => value.map(i128::from),
        Int64(value)
        | Time64Microsecond(value)
        | TimestampMicrosecond(value, _)
        | TimestampNanosecond(value, _) => value.map(i128::from),
        Decimal128(value, ..) => value,
        _ => None,
    }
}
