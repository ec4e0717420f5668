//! Derives ranges of columns from filters on monotonic functions of them, such as
//! `date_trunc('day', t) = …`. Those ranges then prune as if the query had named them.
//!
//! No function has an inverse here. A search evaluates the function itself, one step of the
//! expression at a time, until it finds where the comparison changes its outcome.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator, binary_expr, ident, lit};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal};
use shoal_functions::monotonicity::{Disorder, find_monotonic_operand};
use shoal_functions::trino::lambdas::inline_caught_body;

use super::{Key, KeyRange};

/// A round of a search divides its range into this many parts.
const SEARCH_FANOUT: Key = 32;
/// A search starts with the widest of these fractions of the type's range in which the function works.
const DOMAIN_SHIFTS: [u32; 7] = [0, 5, 10, 22, 32, 43, 64];
/// A longer `IN` list implies only the range from its least value to its greatest.
const MAX_LIST_LENGTH: usize = 8;
/// These bound the time and the stack for one scan.
const MAX_SEARCH_COUNT: usize = 256;
const MAX_DEPTH: usize = 32;
/// The year bounds the month, which bounds the day, which bounds the hour.
const PERIOD_LEVEL_COUNT: usize = 4;

/// Returns comparisons of columns with constants that are true wherever all `conjuncts` are.
pub(crate) fn derive_ranges(mut conjuncts: Vec<PhysicalExprRef>, schema: &Schema) -> Vec<Expr> {
    let mut deriver = Deriver { schema, known_ranges: Vec::new(), search_count: 0 };
    let mut ranges = Vec::new();
    for _ in 0..PERIOD_LEVEL_COUNT {
        let range_count = ranges.len();
        conjuncts.retain(|conjunct| {
            let context = Context { depth: 0, is_conjunct: true };
            deriver.derive_condition(conjunct, context).map(|it| ranges.push(it)).is_none()
        });
        if ranges.len() == range_count {
            break;
        }
    }
    ranges
}

struct Deriver<'a> {
    schema: &'a Schema,
    /// The ranges that subexpressions have in every row that passes the filters.
    known_ranges: Vec<(PhysicalExprRef, KeyRange)>,
    search_count: usize,
}

#[derive(Clone, Copy)]
struct Context {
    depth: usize,
    /// Whether every row that passes the filters satisfies this condition.
    is_conjunct: bool,
}

impl Deriver<'_> {
    fn derive_condition(&mut self, condition: &PhysicalExprRef, context: Context) -> Option<Expr> {
        let context = Context { depth: context.depth + 1, ..context };
        let alternative = Context { is_conjunct: false, ..context };
        let get_value = |node: &PhysicalExprRef| node.downcast_ref().map(Literal::value).cloned();
        if context.depth > MAX_DEPTH {
            return None;
        } else if let Some(body) = inline_caught_body(condition, self.schema) {
            return self.derive_condition(&body, context);
        } else if let Some(list) = condition.downcast_ref::<InListExpr>() {
            let values = list.list().iter().map(get_value).collect::<Option<Vec<_>>>();
            let mut values = values.filter(|_| !list.negated())?;
            values.retain(|value| !value.is_null());
            if values.len() > MAX_LIST_LENGTH {
                let compare = |left: &&ScalarValue, right: &&ScalarValue| {
                    left.partial_cmp(right).unwrap_or(std::cmp::Ordering::Equal)
                };
                let (least, greatest) =
                    (values.iter().min_by(compare)?, values.iter().max_by(compare)?);
                return self.derive_between(list.expr(), least, greatest, context);
            }
            let terms =
                values.iter().map(|it| self.derive_between(list.expr(), it, it, alternative));
            return terms.collect::<Option<Vec<_>>>()?.into_iter().reduce(Expr::or);
        }
        let binary = condition.downcast_ref::<BinaryExpr>()?;
        let (left, operator, right) = (binary.left(), *binary.op(), binary.right());
        if operator == Operator::And {
            let terms = [left, right].map(|term| self.derive_condition(term, context));
            return terms.into_iter().flatten().reduce(Expr::and);
        } else if operator == Operator::Or {
            let left = self.derive_condition(left, alternative)?;
            return Some(left.or(self.derive_condition(right, alternative)?));
        }
        let (operand, operator, value) = match get_value(left) {
            Some(value) => (right, operator.swap()?, value),
            None => (left, operator, get_value(right)?),
        };
        match operator {
            Operator::Eq => self.derive_between(operand, &value, &value, context),
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq => {
                self.derive_comparison(operand, operator, value, context)
            }
            _ => None,
        }
    }

    fn derive_between(
        &mut self,
        node: &PhysicalExprRef,
        least: &ScalarValue,
        greatest: &ScalarValue,
        context: Context,
    ) -> Option<Expr> {
        let terms =
            [(Operator::GtEq, least), (Operator::LtEq, greatest)].map(|(operator, value)| {
                self.derive_comparison(node, operator, value.clone(), context)
            });
        terms.into_iter().flatten().reduce(Expr::and)
    }

    /// `operator` is an inequality.
    fn derive_comparison(
        &mut self,
        node: &PhysicalExprRef,
        operator: Operator,
        value: ScalarValue,
        context: Context,
    ) -> Option<Expr> {
        if let Some(column) = node.downcast_ref::<Column>() {
            return Some(binary_expr(ident(column.name()), operator, lit(value)));
        }
        self.search_count += 1;
        if self.search_count > MAX_SEARCH_COUNT {
            return None;
        }
        let (function, operand, disorder) = self.split_last_step(node, 0)?;
        let condition =
            Arc::new(BinaryExpr::new(function, operator, Arc::new(Literal::new(value))));
        let search = Search { condition, data_type: operand.data_type(self.schema).ok()? };
        let (boundary, is_lower_bound, distance) = if let Disorder::Period(_) = disorder {
            let domain = Some(self.find_known_range(operand)).filter(|it| !it.is_empty())?;
            let distance = disorder.measure_distance(domain.lower, domain.upper)?;
            let (boundary, is_lower_bound) = search.find_boundary(domain)??;
            (boundary, is_lower_bound, distance)
        } else {
            let limit = get_key_limit(&search.data_type)?;
            let domains =
                DOMAIN_SHIFTS.map(|shift| KeyRange::new(-(limit >> shift), limit >> shift));
            let (boundary, is_lower_bound) =
                domains.iter().find_map(|&it| search.find_boundary(it))??;
            (boundary, is_lower_bound, disorder.measure_distance(boundary, boundary)?)
        };
        let (operator, key, range) = match is_lower_bound {
            true => {
                (Operator::GtEq, boundary - distance, KeyRange::new(boundary - distance, Key::MAX))
            }
            false => {
                (Operator::LtEq, boundary + distance, KeyRange::new(Key::MIN, boundary + distance))
            }
        };
        self.known_ranges.extend(context.is_conjunct.then(|| (operand.clone(), range)));
        let value = ScalarValue::try_from_array(&search.create_array(&[key])?, 0).ok()?;
        self.derive_comparison(operand, operator, value, context)
    }

    /// Returns `node` as a monotonic function of column 0, and the operand that this column stands
    /// for: the nearest one whose values are integers.
    fn split_last_step<'n>(
        &self,
        node: &'n PhysicalExprRef,
        depth: usize,
    ) -> Option<(PhysicalExprRef, &'n PhysicalExprRef, Disorder)> {
        let (child, disorder) = find_monotonic_operand(node, self.schema)?;
        let (input, operand, disorder) = match get_key_limit(&child.data_type(self.schema).ok()?) {
            Some(_) => (Arc::new(Column::new("", 0)) as _, child, disorder),
            None if disorder == Disorder::None && depth < MAX_DEPTH => {
                self.split_last_step(child, depth + 1)?
            }
            None => return None,
        };
        let replace_child = |it| if Arc::ptr_eq(it, child) { &input } else { it }.clone();
        let children = node.children().into_iter().map(replace_child).collect();
        Some((node.clone().with_new_children(children).ok()?, operand, disorder))
    }

    fn find_known_range(&self, node: &PhysicalExprRef) -> KeyRange {
        let ranges = self.known_ranges.iter().filter(|(known, _)| known == node);
        ranges.fold(KeyRange::FULL, |all, (_, it)| {
            KeyRange::new(all.lower.max(it.lower), all.upper.min(it.upper))
        })
    }
}

/// Returns the greatest magnitude that a search tries, if the values of `data_type` are integers.
fn get_key_limit(data_type: &DataType) -> Option<Key> {
    Some(match data_type {
        DataType::Int16 => i16::MAX.into(),
        DataType::Int32 => i32::MAX.into(),
        DataType::Int64 => i64::MAX.into(),
        // Both are some thousand years.
        DataType::Date32 => 1 << 21,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 1 << 58,
        // The difference of two keys must not overflow.
        DataType::Decimal128(precision, _) => Key::pow(10, u32::from(*precision).min(36)) - 1,
        _ => return None,
    })
}

/// A monotonic condition on one column.
struct Search {
    condition: PhysicalExprRef,
    data_type: DataType,
}

impl Search {
    /// Returns a key at which the condition is true although it is false at a neighbour, and whether
    /// that is the lower one. It is `Some(None)` without such a key, and `None` after an error.
    fn find_boundary(&self, mut range: KeyRange) -> Option<Option<(Key, bool)>> {
        loop {
            let width = range.upper - range.lower;
            let step = width / SEARCH_FANOUT + 1;
            let keys = (0..=SEARCH_FANOUT).map(|index| range.upper.min(range.lower + index * step));
            let keys = Vec::from_iter(keys);
            let outcomes = self.evaluate_condition(&keys)?;
            let Some(index) = outcomes.iter().position(|&it| it != outcomes[0]) else {
                return Some(None);
            };
            // Only a change between the ends is a boundary. Any other is a local disorder.
            if outcomes.last() == outcomes.first() {
                return Some(None);
            }
            range = KeyRange::new(keys[index - 1], keys[index]);
            if step == 1 {
                return Some(Some((
                    if outcomes[0] { range.lower } else { range.upper },
                    !outcomes[0],
                )));
            }
        }
    }

    fn evaluate_condition(&self, keys: &[Key]) -> Option<Vec<bool>> {
        let schema = Schema::new(vec![Field::new("", self.data_type.clone(), true)]);
        let batch = RecordBatch::try_new(Arc::new(schema), vec![self.create_array(keys)?]).ok()?;
        let outcomes = self.condition.evaluate(&batch).ok()?.into_array(keys.len()).ok()?;
        outcomes.as_boolean_opt()?.iter().collect()
    }

    fn create_array(&self, keys: &[Key]) -> Option<ArrayRef> {
        if let DataType::Decimal128(..) = self.data_type {
            let values = Decimal128Array::from(keys.to_vec());
            return Some(Arc::new(values.with_data_type(self.data_type.clone())));
        }
        let values = keys.iter().map(|&key| i64::try_from(key).ok()).collect::<Int64Array>();
        cast(&values, &self.data_type).ok().filter(|array| array.null_count() == 0)
    }
}
