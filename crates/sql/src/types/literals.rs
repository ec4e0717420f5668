//! Where literals enter an expression, and where a rule reads the value of a constant.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringBuilder};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::ast::Value;
use shoal_core::{ErrorKind, check_preemption};
use shoal_functions::error::wrap_error;
use shoal_functions::interval_input::parse_interval;
use shoal_functions::{bytes, floats, text};

use super::{Bound, Kind, Typer, create_unsupported_error};

/// A [`Bound`] is many times the size of an array element, so a list of them grows in steps of this
/// many, between which its query can be stopped.
pub(super) const STEP_ELEMENT_COUNT: usize = 4096;

impl Typer {
    /// Binds a literal or a parameter of the statement.
    pub(crate) fn bind_literal(&self, value: &Value) -> Result<Bound> {
        Ok(Bound::from_value(match value {
            Value::Placeholder(name) => return self.bind_parameter(name),
            Value::Number(digits, _) => return self.bind_number(digits),
            Value::Null => ScalarValue::Null,
            Value::Boolean(value) => (*value).into(),
            Value::DollarQuotedString(text) => text.value.as_str().into(),
            Value::SingleQuotedString(text)
            | Value::DoubleQuotedString(text)
            | Value::EscapedStringLiteral(text)
            | Value::NationalStringLiteral(text)
            | Value::UnicodeStringLiteral(text) => text.as_str().into(),
            _ => return Err(create_unsupported_error(format!("the literal {value}"))),
        }))
    }

    /// `text` may have a sign. An integer is an `integer` or a `bigint` if it fits.
    pub(crate) fn bind_number(&self, text: &str) -> Result<Bound> {
        let text = text.replace('_', "");
        let Ok(integer) = text.parse::<i64>() else { return self.bind_numeric_literal(&text) };
        Ok(Bound::from_value(i32::try_from(integer).map_or(integer.into(), ScalarValue::from)))
    }

    /// Returns the value of `target` that a string literal denotes.
    pub(crate) fn parse_value(&self, text: &str, target: &DataType) -> Result<ScalarValue> {
        if let DataType::List(field) = target {
            return self.parse_list(text, field.data_type())?.cast_to(target);
        }
        let value = match Kind::from_type(target) {
            Kind::TimestampTz => {
                let zone = self.literal_zone.as_ref().unwrap_or(&self.zone);
                let micros = text::parse_timestamp(text, Some(zone))?;
                ScalarValue::TimestampMicrosecond(Some(micros), Some("UTC".into()))
            }
            Kind::Timestamp => {
                ScalarValue::TimestampMicrosecond(Some(text::parse_timestamp(text, None)?), None)
            }
            Kind::Date => ScalarValue::Date32(Some(text::parse_days(text)?)),
            Kind::Time => ScalarValue::Time64Microsecond(Some(text::parse_time_of_day(text)?)),
            Kind::Interval => ScalarValue::IntervalMonthDayNano(Some(parse_interval(text)?)),
            Kind::Float => floats::parse_float(text, target)?.into(),
            Kind::Bytea | Kind::Uuid => {
                ScalarValue::Binary(Some(bytes::parse_bytes(text, target)?))
            }
            Kind::Integer | Kind::Decimal => text.trim().into(),
            Kind::Numeric | Kind::Jsonb => {
                let value = self.convert(Bound::from_value(text.into()), target)?;
                self.evaluate_constant(&value)?.unwrap_or(ScalarValue::Null)
            }
            _ => text.into(),
        };
        if value.data_type() == *target { Ok(value) } else { value.cast_to(target) }
    }

    /// A `ScalarValue` is many times the size of an array element, so few exist at a time.
    fn parse_list(&self, text: &str, element_type: &DataType) -> Result<ScalarValue> {
        let (mut chunks, mut elements, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        let create_chunk = |it: &[_]| ScalarValue::new_list_nullable(it, element_type);
        let mut add_element = |element: Option<String>| {
            if elements.len() == STEP_ELEMENT_COUNT {
                chunks.push(create_chunk(&std::mem::take(&mut elements)).value(0));
            }
            elements.push(match element {
                Some(text) => self.parse_value(&text, element_type)?,
                None => ScalarValue::try_from(element_type)?,
            });
            Result::<_>::Ok(())
        };
        text::visit_array(text, |element| {
            if outcome.is_ok() {
                outcome = add_element(element);
            }
        })?;
        let last = outcome.map(|()| create_chunk(&elements))?;
        if chunks.is_empty() {
            return Ok(ScalarValue::List(last));
        }
        chunks.push(last.value(0));
        let values = concat(&Vec::from_iter(chunks.iter().map(AsRef::as_ref)))?;
        Ok(SingleRowListArrayBuilder::new(values).build_list_scalar())
    }

    /// Returns the text of `value` if it is a literal of a string type.
    pub(crate) fn get_literal_text<'a>(&self, value: &'a Bound) -> Option<&'a str> {
        value.expr.as_literal()?.try_as_str()?
    }

    /// Evaluates `expr` if it reads no column, subquery, untyped parameter or volatile function.
    pub(crate) fn evaluate_constant(&self, expr: &Expr) -> Result<Option<ScalarValue>> {
        if expr.as_literal().is_some() || !is_constant(expr) {
            return Ok(expr.as_literal().cloned());
        }
        let simplifier = ExprSimplifier::new(SimplifyContext::default());
        let expr = simplifier.simplify(simplifier.coerce(expr.clone(), &DFSchema::empty())?)?;
        Ok(expr.as_literal().cloned())
    }

    /// Returns the text of `value`, or `None` for NULL. `role` names it in errors.
    pub(crate) fn expect_constant_text(&self, role: &str, value: Bound) -> Result<Option<String>> {
        match self.evaluate_constant(&self.expect_text(role, value)?)? {
            Some(value) => Ok(value.try_as_str().flatten().map(str::to_owned)),
            None => Err(wrap_error(ErrorKind::Unsupported, format!("{role} must be a constant"))),
        }
    }

    /// Returns `None` unless `array` is a one-dimensional constant other than NULL.
    pub(crate) fn list_constant_elements(&self, array: &Bound) -> Result<Option<Vec<Bound>>> {
        self.find_constant_elements(array)?.map(|it| bind_elements(&it)).transpose()
    }

    /// Like [`Self::list_constant_elements`], as an argument of [`bind_elements`].
    pub(super) fn find_constant_elements(&self, array: &Bound) -> Result<Option<ArrayRef>> {
        Ok(match self.evaluate_constant(&array.expr)? {
            Some(ScalarValue::Utf8(Some(text))) if array.is_unknown() => {
                let mut elements = StringBuilder::new();
                text::visit_array(&text, |element| elements.append_option(element))?;
                Some(Arc::new(elements.finish()))
            }
            Some(ScalarValue::List(list)) if list.is_valid(0) && !list.value_type().is_nested() => {
                Some(list.value(0))
            }
            _ => None,
        })
    }
}

pub(super) fn bind_elements(array: &ArrayRef) -> Result<Vec<Bound>> {
    let mut values = (0..array.len()).map(|index| ScalarValue::try_from_array(array, index));
    let mut elements = Vec::new();
    while values.len() > 0 {
        check_preemption().map_err(|error| DataFusionError::External(error.into()))?;
        if elements.len() == elements.capacity() {
            elements.reserve_exact(elements.len().max(STEP_ELEMENT_COUNT).min(values.len()));
        }
        for value in values.by_ref().take(STEP_ELEMENT_COUNT) {
            elements.push(Bound::from_value(value?));
        }
    }
    Ok(elements)
}

/// Returns whether `expr` has one value for the whole statement, which planning can compute.
pub(crate) fn is_constant(expr: &Expr) -> bool {
    let is_variable = |node: &Expr| {
        Ok(node.is_volatile_node()
            || matches!(
                node,
                Expr::AggregateFunction(_)
                    | Expr::Column(_)
                    | Expr::Exists(_)
                    | Expr::InSubquery(_)
                    | Expr::OuterReferenceColumn(..)
                    | Expr::Placeholder(_)
                    | Expr::ScalarSubquery(_)
                    | Expr::SetComparison(_)
                    | Expr::Unnest(_)
                    | Expr::WindowFunction(_)
            ))
    };
    matches!(expr.exists(is_variable), Ok(false))
}
