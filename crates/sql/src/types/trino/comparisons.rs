//! Comparisons. In Trino 434, NaN is neither equal to, less than nor greater than anything.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit};
use itertools::Itertools;
use shoal_functions::foreign;
use shoal_functions::trino::lambdas;

use super::TrinoType::*;
use super::chars::copy_chars;
use super::{call_trino_kernel, split_zoned};
use crate::dialects::Dialect;
use crate::types::keys::get_sort_key;
use crate::types::{
    Bound, Kind, Modifier, Typer, call_builtin, create_case, is_constant, join_tests,
};

impl Typer {
    /// Binds a comparison in any dialect.
    pub(crate) fn compare_in_dialect(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Bound> {
        match self.dialect {
            Dialect::Trino => {
                self.compare_trino_values(left, operator, right).map(Bound::from_condition)
            }
            _ => self.bind_comparison(left, operator, right),
        }
    }

    /// Converts the operands of a comparison with a subquery, in any dialect.
    pub(crate) fn align_in_dialect(&self, pair: [Bound; 2]) -> Result<[Bound; 2]> {
        if self.dialect != Dialect::Trino {
            return Ok(pair);
        }
        let [value, column] = self.align_pair(pair)?;
        Ok([value, refuse_nan(column, "a comparison with a subquery")?])
    }

    /// Returns the keys of a row, an array or a map and of the column in which it is looked up. If
    /// `uses_equality`, a value that holds NULL or NaN has a key that no other has.
    pub(crate) fn create_lookup_keys(
        &self,
        pair: [Bound; 2],
        uses_equality: bool,
    ) -> Result<[Bound; 2]> {
        let common = self.find_common_trino_type(&pair, "IN")?;
        let comparable = match pair.each_ref().map(Bound::list_fields) {
            [Some(left), Some(right)] if matches!(common, Row(_)) => {
                let fields = left.into_iter().zip(right);
                let keys = fields.map(|it| self.unify_pair(self.align_pair([it.0.1, it.1.1])?));
                let (left, right) = keys.map_ok(<(_, _)>::from).try_collect()?;
                [self.bind_row(left)?, self.bind_row(right)?]
            }
            _ => self.align_pair(pair.clone())?,
        };
        let [mut key, column_key] = [get_sort_key(&comparable[0])?, get_sort_key(&comparable[1])?];
        let [value, column] = pair;
        let is_equal = self.compare_trino_values(value.clone(), Operator::Eq, value.clone())?;
        // The optimiser removes this `OR`, unless `require_equality` has replaced it.
        let is_comparable = if uses_equality { is_equal } else { lit(true).or(is_equal) };
        key = create_case(is_comparable, key, Some(lit(Vec::<u8>::new())));
        Ok([(key, value), (column_key, column)].map(|(key, source)| {
            Bound::new(key, DataType::Binary).guard_with(source.expr.is_not_null())
        }))
    }

    /// `BETWEEN`, `IN` and `CASE` compare all their `operands` in one type, which may round some.
    pub(crate) fn unify_floats(&self, operands: Vec<Bound>) -> Result<Vec<Bound>> {
        let is_number = |it: &Bound| it.get_trino_type().is_number();
        let common = self.find_common_trino_type(operands.iter().filter(|it| is_number(it)), "")?;
        let convert = |it: Bound| match common.is_float() && is_number(&it) {
            true => self.convert_trino(it, &common),
            false => Ok(it),
        };
        operands.into_iter().map(convert).collect()
    }

    pub(crate) fn compare_trino_values(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Expr> {
        use Operator::{Eq, IsDistinctFrom, IsNotDistinctFrom, NotEq};
        if operator == NotEq && left.get_trino_type().is_nested() {
            return Ok(!self.compare_trino_values(left, Eq, right)?);
        } else if operator == Eq
            && [&left, &right].iter().all(|it| it.get_constructor_arguments().is_some())
            && let Some((left, right)) =
                left.list_fields().zip(right.list_fields()).filter(|it| it.0.len() == it.1.len())
        {
            let tests = left
                .into_iter()
                .zip(right)
                .map(|(left, right)| self.compare_trino_values(left.1, Eq, right.1));
            return Ok(tests.process_results(|it| it.tree_reduce(Expr::and))?.unwrap_or(lit(true)));
        }
        let [left, right] = self.align_pair([left, right])?;
        match left.get_trino_type() {
            _ if matches!(operator, IsDistinctFrom | IsNotDistinctFrom) => {
                Ok(self.bind_comparison(left, operator, right)?.expr)
            }
            Array(_) | Map(..) | Row(_) => Ok(call_trino_kernel(
                "compare",
                [left.expr, right.expr, lit(operator.to_string())],
                Boolean,
            )?
            .expr),
            Real | Double => self.compare_floats(left, operator, right),
            _ => Ok(self.bind_comparison(left, operator, right)?.expr),
        }
    }

    pub(crate) fn bind_trino_in_list(
        &self,
        value: Bound,
        mut list: Vec<Bound>,
        is_negated: bool,
    ) -> Result<Expr> {
        list.insert(0, value);
        list = self.unify_floats(list)?;
        let value = list.remove(0);
        let value_type = value.get_trino_type();
        let has_floats = list.iter().chain([&value]).any(|it| it.get_kind() == Kind::Float);
        if value_type.is_nested() || has_floats && !list.iter().all(|it| self.is_number(it)) {
            // Trino compares a list of one distinct item by `=`.
            let mut items = list.iter().map(|it| {
                self.evaluate_constant(&it.expr).ok().flatten().map_or(it.expr.clone(), lit)
            });
            let test = match value_type.is_nested() && !items.all_equal() {
                true => self.search_nested_list(value, list)?,
                false => {
                    let tests = list
                        .into_iter()
                        .map(|it| self.compare_trino_values(value.clone(), Operator::Eq, it));
                    join_tests(tests.try_collect()?)
                }
            };
            return Ok(if is_negated { !test } else { test });
        }
        list.insert(0, value);
        let mut list = self.align_operands(list)?;
        self.bind_in_list(list.remove(0), list, is_negated)
    }

    /// Trino looks a row or an array up among the constants that hold no NULL and no lambda, and compares it with the
    /// other items. If there are none, a value that holds a NULL gives NULL.
    fn search_nested_list(&self, value: Bound, list: Vec<Bound>) -> Result<Expr> {
        let compare = |left: &Bound, right: &Bound| {
            self.compare_trino_values(left.clone(), Operator::Eq, right.clone())
        };
        let (mut lookups, mut comparisons) = (Vec::new(), Vec::new());
        for item in &list {
            let has_lambda = item.expr.exists(|it| Ok(lambdas::is_call(it)))?;
            match !has_lambda && self.evaluate_constant(&compare(item, item)?)? == Some(true.into())
            {
                true => lookups.push(compare(&value, item)?.is_true()),
                false => comparisons.push(compare(&value, item)?),
            }
        }
        if comparisons.is_empty() {
            let is_determinate = compare(&value, &value)?.is_not_null();
            comparisons.push(create_case(is_determinate, lit(false), None));
        }
        Ok(join_tests([lookups, comparisons].concat()))
    }

    fn align_pair(&self, pair: [Bound; 2]) -> Result<[Bound; 2]> {
        Ok(self.align_operands(pair.into())?.try_into().expect("each operand has one result"))
    }

    /// Converts `operands` so that PostgreSQL's rules compare them as Trino does.
    pub(crate) fn align_operands(&self, operands: Vec<Bound>) -> Result<Vec<Bound>> {
        // A parameter that was sent as text, or a directory's name, takes the type of the others.
        let is_untyped =
            |it: &Bound| it.is_unknown() || it.sql_type.modifier == Modifier::PartitionValue;
        let mut common = self
            .find_common_trino_type(operands.iter().filter(|it| !is_untyped(it)), "a comparison")?;
        operands.iter().for_each(|it| copy_chars(&mut common, &it.get_trino_type()));
        // The first operand is compared with each other one, and only a date can be compared with such a bound.
        let is_date_column = |it: &Bound| it.get_kind() == Kind::Date && !is_constant(&it.expr);
        let is_date_with_constants =
            operands[1..].iter().all(|it| is_date_column(it) != is_date_column(&operands[0]))
                && operands.iter().all(|it| is_constant(&it.expr) != (it.get_kind() == Kind::Date));
        let convert = |operand: Bound| match &common {
            // This leaves the column of dates as it is, so that it prunes files.
            TimestampTz(..) if is_date_with_constants && operand.get_kind() == Kind::Date => {
                Ok(operand)
            }
            TimestampTz(precision, _) => {
                let zoned_type = self
                    .get_zoned_type(&operand.get_trino_type())
                    .unwrap_or(TimestampTz(*precision, None));
                let (instant, _) = split_zoned(self.convert_trino(operand, &zoned_type)?);
                match self.get_trino_zone() {
                    _ if !is_date_with_constants => Ok(instant),
                    zone if zone == "UTC" => self.convert_to_local(instant),
                    zone => {
                        call_trino_kernel("to_date_bound", [instant.expr, lit(zone)], Timestamp(6))
                    }
                }
            }
            _ if common.is_float() || common.is_nested() => self.convert_trino(operand, &common),
            _ => Ok(operand),
        };
        operands.into_iter().map(convert).collect()
    }

    /// Returns whether `value` is a constant other than NaN.
    fn is_number(&self, value: &Bound) -> bool {
        self.evaluate_constant(&value.expr)
            .is_ok_and(|it| it.is_some_and(|it: ScalarValue| it.to_string() != "NaN"))
    }

    fn compare_floats(&self, left: Bound, operator: Operator, right: Bound) -> Result<Expr> {
        // Shoal's NaN is the greatest value, so only one operand can make the comparison true.
        let (suspect, other) = match operator {
            Operator::Lt | Operator::LtEq => (&right, &left),
            Operator::Eq | Operator::NotEq if !is_constant(&left.expr) => (&right, &left),
            _ => (&left, &right),
        };
        // Unlike `isnan`, a comparison is evaluated on the codes of a column.
        let infinity = Bound::from_value(f64::INFINITY.into()).cast_to(suspect.get_type());
        let mut is_unordered = self.bind_comparison(suspect.clone(), Operator::Gt, infinity)?.expr;
        if other.expr.as_literal().is_none_or(ScalarValue::is_null) {
            is_unordered = is_unordered.and(other.expr.clone().is_not_null());
        }
        let is_ordered = self.is_number(suspect);
        let comparison = self.bind_comparison(left, operator, right)?.expr;
        Ok(match operator {
            _ if is_ordered => comparison,
            Operator::NotEq => comparison.or(is_unordered),
            _ => comparison.and(!is_unordered),
        })
    }
}

/// Converts a key of [`Typer::create_lookup_keys`] to the one with `uses_equality`. Any other is unchanged.
pub(crate) fn require_equality(mut key: Expr) -> Expr {
    if let Expr::Case(guard) = &mut key
        && let Expr::Case(case) = &mut *guard.when_then_expr[0].1
        && case.else_expr.as_deref() == Some(&lit(Vec::<u8>::new()))
        && let Expr::BinaryExpr(test) = &*case.when_then_expr[0].0
        && (&*test.left, test.op) == (&lit(true), Operator::Or)
    {
        case.when_then_expr[0].0 = test.right.clone();
    }
    key
}

/// Returns `value`, which fails in a row in which it is NaN. `construct` would treat that otherwise than Trino.
pub(super) fn refuse_nan(value: Bound, construct: &str) -> Result<Bound> {
    if value.get_kind() != Kind::Float {
        return Ok(value);
    }
    let message = lit(Dialect::Trino.create_refusal(format!("NaN in {construct}")).message);
    let is_nan = call_builtin("isnan", vec![value.expr.clone()]);
    Ok(Bound {
        expr: foreign::REFUSE_IF.call([value.expr, is_nan, message], &value.sql_type.data_type)?,
        ..value
    })
}
