//! Applies a predicate to the vectors of a segment.

use std::ops::RangeInclusive;

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::{PhysicalExprRef, conjunction, split_conjunction};
use shoal_vector::Vector;

use crate::{ScanContext, ScanSpec, Segment, SegmentExpression};

/// A conjunction of conditions on the columns of a scan, cheapest first.
#[derive(Debug)]
pub struct SegmentFilter {
    conditions: Vec<Condition>,
}

#[derive(Debug)]
struct Condition {
    expression: SegmentExpression,
    /// The same condition as bounds of an operand that is stored as integers. It is tested on the
    /// operand's codes, and not at all where the operand's own bounds decide it.
    range: Option<(SegmentExpression, RangeInclusive<i128>)>,
}

impl SegmentFilter {
    /// Compiles the conjunction of `predicates`.
    pub fn new(predicates: &[PhysicalExprRef], spec: &ScanSpec) -> Result<Self> {
        let conjuncts = pair_bounds(predicates.iter().flat_map(split_conjunction), spec);
        let conditions = conjuncts.iter().map(|conjunct| Condition::new(conjunct, spec));
        conditions.collect::<Result<_>>().map(Self::from_conditions)
    }

    /// Compiles those conjuncts of `predicate` that can be evaluated on vectors.
    pub(crate) fn from_supported(predicate: Option<&PhysicalExprRef>, spec: &ScanSpec) -> Self {
        let conjuncts = pair_bounds(predicate.into_iter().flat_map(split_conjunction), spec);
        Self::from_conditions(
            conjuncts.iter().flat_map(|conjunct| Condition::new(conjunct, spec)).collect(),
        )
    }

    fn from_conditions(mut conditions: Vec<Condition>) -> Self {
        conditions.sort_by_key(|condition| condition.range.is_none());
        Self { conditions }
    }

    /// Removes the rows that fail a condition from the selection of `segment`.
    pub fn apply(&self, context: &ScanContext, segment: &mut Segment) -> Result<()> {
        for condition in &self.conditions {
            if !segment.selection.is_empty() && !condition.apply_range(context, segment) {
                let result = condition.expression.evaluate(context, segment)?;
                segment.selection.retain_true(&result)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::apply`], but skips the conditions that DataFusion would have to evaluate for
    /// each row, and those that fail.
    pub(crate) fn apply_cheap_conditions(&self, context: &ScanContext, segment: &mut Segment) {
        for condition in &self.conditions {
            if !segment.selection.is_empty()
                && !condition.apply_range(context, segment)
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
        let range = parse_range(conjunct, spec).map(|(operand, range)| {
            SegmentExpression::new_cached(operand, spec).map(|it| (it, range))
        });
        Ok(Self { expression, range: range.transpose()? })
    }

    /// Returns whether the condition could be applied as a range.
    fn apply_range(&self, context: &ScanContext, segment: &mut Segment) -> bool {
        let Some((operand, range)) = &self.range else { return false };
        let Ok(Vector::Coded(operand)) = operand.evaluate(context, segment) else { return false };
        segment.selection.retain_integers(&operand, range)
    }
}

/// Joins adjacent bounds of one operand, as `BETWEEN` gives, so that one pass tests both.
fn pair_bounds<'a>(
    conjuncts: impl Iterator<Item = &'a PhysicalExprRef>,
    spec: &ScanSpec,
) -> Vec<PhysicalExprRef> {
    let (mut conjuncts, mut conditions) = (conjuncts.cloned().peekable(), Vec::new());
    while let Some(first) = conjuncts.next() {
        let pair = conjuncts.peek().map(|second| conjunction([first.clone(), second.clone()]));
        let range = pair.filter(|pair| parse_range(pair, spec).is_some());
        conjuncts.next_if(|_| range.is_some());
        conditions.push(range.unwrap_or(first));
    }
    conditions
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
    let literal = comparison.right().downcast_ref::<Literal>()?.value();
    if comparison.left().data_type(&spec.schema).ok()? != literal.data_type() {
        return None;
    }
    let value = convert_to_integer(literal)?;
    let range = match comparison.op() {
        Operator::Eq => value..=value,
        Operator::Lt => i128::MIN..=value.saturating_sub(1),
        Operator::LtEq => i128::MIN..=value,
        Operator::Gt => value.saturating_add(1)..=i128::MAX,
        Operator::GtEq => value..=i128::MAX,
        _ => return None,
    };
    Some((comparison.left(), range))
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
