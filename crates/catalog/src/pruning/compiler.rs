//! Translates SQL filters into a [`Predicate`].

use arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, Like, Operator};
use shoal_scan::Constant;
use shoal_sql::ValueSet;

use super::operand::Operand;
use super::struct_fields::FIELD_NAME_PREFIX;
use super::{Dimension, Key, KeyRange, Predicate, compute_bucket, encode_constant};

/// Subexpressions below this depth do not prune, which bounds the stack.
const MAX_DEPTH: usize = 128;

/// Compiles the conjunction of `filters` over `schema`. `dimensions` lists the hash buckets that
/// the table's indexes may have. An expression that is not recognised prunes nothing.
pub(crate) fn compile_filters(
    filters: &[Expr],
    schema: &Schema,
    dimensions: &[Dimension],
) -> Predicate {
    let compiler = Compiler { schema, dimensions };
    Predicate::And(filters.iter().map(|filter| compiler.compile_expr(filter, true, 0)).collect())
}

struct Compiler<'a> {
    schema: &'a Schema,
    dimensions: &'a [Dimension],
}

impl Compiler<'_> {
    /// Returns a predicate that holds wherever `expr` evaluates to `outcome`. Negation flips
    /// `outcome` and never the predicate, whose complement would not be a superset.
    fn compile_expr(&self, expr: &Expr, outcome: bool, depth: usize) -> Predicate {
        let compile_child = |child, outcome| self.compile_expr(child, outcome, depth + 1);
        let predicate = match expr {
            _ if depth > MAX_DEPTH => None,
            Expr::Not(input) => Some(compile_child(input, !outcome)),
            Expr::IsTrue(input) if outcome => Some(compile_child(input, true)),
            Expr::IsFalse(input) if outcome => Some(compile_child(input, false)),
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::And | Operator::Or),
                right,
            }) => {
                let terms = vec![compile_child(left, outcome), compile_child(right, outcome)];
                Some(combine_terms(terms, (*op == Operator::And) == outcome))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.compile_comparison(left, *op, right, outcome)
            }
            Expr::Between(between) => Some(self.compile_between(between, outcome)),
            Expr::InList(InList { expr, list, negated }) => {
                let values = list.iter().map(|element| element.as_literal().cloned());
                self.compile_membership(expr, values, outcome != *negated)
            }
            Expr::ScalarFunction(call) if let Some(set) = ValueSet::find(&call.func) => {
                let array = set.get_values();
                let values = (0..array.len()).map(|it| ScalarValue::try_from_array(array, it).ok());
                self.compile_membership(&call.args[0], values, outcome)
            }
            Expr::Like(like) if outcome != like.negated => self.compile_like(like),
            Expr::IsNull(input) => self.compile_null_test(input, outcome),
            Expr::IsNotNull(input) => self.compile_null_test(input, !outcome),
            Expr::Column(_) => Operand::parse(expr, self.schema)
                .filter(|operand| *operand.data_type == DataType::Boolean)
                .map(|operand| {
                    test_ranges(&operand, [KeyRange::new(outcome.into(), outcome.into())])
                }),
            _ => None,
        };
        predicate.unwrap_or(Predicate::TRUE)
    }

    fn compile_between(&self, between: &Between, outcome: bool) -> Predicate {
        let is_inside = outcome != between.negated;
        let terms = [(Operator::GtEq, &between.low), (Operator::LtEq, &between.high)].map(
            |(operator, limit)| {
                self.compile_comparison(&between.expr, operator, limit, is_inside)
                    .unwrap_or(Predicate::TRUE)
            },
        );
        combine_terms(terms.into(), is_inside)
    }

    fn compile_comparison(
        &self,
        left: &Expr,
        operator: Operator,
        right: &Expr,
        outcome: bool,
    ) -> Option<Predicate> {
        let operator = if outcome { operator } else { operator.negate()? };
        let (column, operator, literal) = match left {
            Expr::Literal(..) => (right, operator.swap()?, left),
            _ => (left, operator, right),
        };
        let literal = literal.as_literal()?;
        if let Operator::Eq | Operator::NotEq = operator {
            return self.compile_membership(
                column,
                [Some(literal.clone())],
                operator == Operator::Eq,
            );
        }
        let operand = Operand::parse(column, self.schema)?;
        let key = encode_constant(&operand.parse_literal(literal)?, operand.data_type)?;
        let step = Key::from(operand.has_unique_keys());
        let range = match operator {
            Operator::Lt => KeyRange::new(Key::MIN, key.saturating_sub(step)),
            Operator::LtEq => KeyRange::new(Key::MIN, key),
            Operator::Gt => KeyRange::new(key.saturating_add(step), Key::MAX),
            Operator::GtEq => KeyRange::new(key, Key::MAX),
            _ => return None,
        };
        Some(test_ranges(&operand, [range]))
    }

    /// Compiles `expr IN (list)`, or `expr NOT IN (list)` unless `is_member`. An element that is
    /// not a literal is `None`.
    fn compile_membership(
        &self,
        expr: &Expr,
        list: impl IntoIterator<Item = Option<ScalarValue>>,
        is_member: bool,
    ) -> Option<Predicate> {
        let operand = Operand::parse(expr, self.schema)?;
        let values = list.into_iter().map(|item| operand.parse_literal(&item?));
        let mut values = values.collect::<Option<Vec<_>>>()?;
        values.retain(|value| *value != Constant::Null);
        let keys = values.iter().map(|value| encode_constant(value, operand.data_type));
        let keys = keys.collect::<Option<Vec<_>>>()?;
        if is_member {
            let ranges = keys.into_iter().map(|key| KeyRange::new(key, key));
            let mut terms = vec![test_ranges(&operand, ranges)];
            terms.extend(
                self.dimensions.iter().filter_map(|&it| test_buckets(&operand, &values, it)),
            );
            Some(Predicate::And(terms))
        } else if keys.is_empty() {
            None
        } else if operand.has_unique_keys() {
            Some(test_ranges(&operand, compute_gaps(keys)))
        } else {
            Some(test_ranges(&operand, [KeyRange::FULL]))
        }
    }

    fn compile_like(&self, like: &Like) -> Option<Predicate> {
        let operand = Operand::parse(&like.expr, self.schema)?;
        let Constant::String(pattern) = operand.parse_literal(like.pattern.as_literal()?)? else {
            return None;
        };
        let prefix = pattern.split(['%', '_', '\\', like.escape_char.unwrap_or('\\')]).next()?;
        let range = KeyRange::from_prefix(prefix.as_bytes());
        (!like.case_insensitive).then(|| test_ranges(&operand, [range]))
    }

    fn compile_null_test(&self, input: &Expr, is_null: bool) -> Option<Predicate> {
        // A cast is excluded, because TRY_CAST produces NULL from other values.
        let column = input.try_as_col()?;
        let operand = Operand::parse(input, self.schema)?;
        Some(match is_null {
            // Its null count may omit the rows in which its struct is NULL.
            true if column.name.starts_with(FIELD_NAME_PREFIX) => Predicate::TRUE,
            true => Predicate::IsNull(operand.field_id),
            false => test_ranges(&operand, [KeyRange::FULL]),
        })
    }
}

fn combine_terms(terms: Vec<Predicate>, is_conjunction: bool) -> Predicate {
    if is_conjunction { Predicate::And(terms) } else { Predicate::Or(terms) }
}

fn test_ranges(operand: &Operand, ranges: impl IntoIterator<Item = KeyRange>) -> Predicate {
    Predicate::from_ranges(Dimension::Value(operand.field_id), Vec::from_iter(ranges))
}

/// Returns the test for the buckets of `values`, if `dimension` is a hash of `operand`.
fn test_buckets(operand: &Operand, values: &[Constant], dimension: Dimension) -> Option<Predicate> {
    let Dimension::Bucket { field_id, bucket_count } = dimension else { return None };
    if field_id != operand.field_id {
        return None;
    }
    let buckets = values.iter().map(|value| compute_bucket(value, bucket_count));
    let ranges = buckets.map(|bucket| Some(KeyRange::new(bucket?, bucket?)));
    Some(Predicate::from_ranges(dimension, ranges.collect::<Option<_>>()?))
}

/// Returns the ranges that cover all keys except `keys`. Some of them may be empty.
fn compute_gaps(mut keys: Vec<Key>) -> Vec<KeyRange> {
    keys.sort_unstable();
    let lowers = [Key::MIN].into_iter().chain(keys.iter().map(|key| key.saturating_add(1)));
    let uppers = keys.iter().map(|key| key.saturating_sub(1)).chain([Key::MAX]);
    lowers.zip(uppers).map(|(lower, upper)| KeyRange::new(lower, upper)).collect()
}
