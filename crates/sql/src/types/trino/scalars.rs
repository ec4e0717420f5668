//! The rules of the scalar functions whose result types a signature cannot state.

use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike, Utc};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Operator, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::characters;
use shoal_functions::error::wrap_error;

use super::TrinoType::{self, *};
use super::coercion::{create_decimal_type, get_digits};

use super::datetime::get_precision;
use super::literals::create_varchar;
use super::{call_trino_kernel, create_operand_error};
use crate::types::{
    Bound, TEXT, Typer, call_builtin, call_function, call_kernel, create_unsupported_error,
    list_exprs,
};

/// The characters of Java's `Character.isWhitespace`.
const WHITESPACE: &str = "\t\n\u{b}\u{c}\r\u{1c}\u{1d}\u{1e}\u{1f} \u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\
    \u{2005}\u{2006}\u{2008}\u{2009}\u{200a}\u{2028}\u{2029}\u{205f}\u{3000}";
/// `parse_datetime` reads two digits as a year from this many years ago.
const TWO_DIGIT_YEAR_AGE: i32 = 80;

impl Typer {
    /// The result is a `real` if the first argument is one, and otherwise a `double`.
    pub(super) fn bind_float_function(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let result_type = arguments[0].get_trino_type();
        self.compute_trino_float(name, arguments, result_type)
    }

    /// Binds `ceil`, `floor`, `round` or `truncate` of a decimal to a whole number.
    pub(super) fn bind_whole_decimal(&self, name: &str, [value]: [Bound; 1]) -> Result<Bound> {
        let (precision, scale) = get_digits(&value.get_trino_type()).unwrap_or_default();
        let carry = u8::from(scale > 0 && name != "truncate");
        let result = self.bind_numeric_function(
            name.trim_end_matches("ate"),
            &[self.convert_to_decimal(value)?],
        );
        let result = result.unwrap_or_else(|| Err(create_unsupported_error(name)))?;
        self.convert_numeric_result(result, Decimal((precision - scale + carry).max(1), 0))
    }

    /// The result keeps the scale.
    pub(super) fn bind_decimal_rounding(
        &self,
        name: &str,
        [value, digit_count]: [Bound; 2],
    ) -> Result<Bound> {
        let (precision, scale) = get_digits(&value.get_trino_type()).unwrap_or_default();
        call_trino_kernel(
            name,
            [value.expr, digit_count.expr],
            create_decimal_type(precision + 1, scale),
        )
    }

    /// Gives the `result` of one of PostgreSQL's rules, which may be a `numeric`, the type `target`.
    pub(crate) fn convert_numeric_result(&self, result: Bound, target: TrinoType) -> Result<Bound> {
        match result.get_type() {
            DataType::Decimal128(..) => Ok(result.conform_to(target)),
            _ => Ok(self.convert_operand(result, target.to_arrow())?.with_trino_type(target)),
        }
    }

    /// Binds `greatest` or `least`, which are NULL if any argument is.
    pub(super) fn bind_trino_extremum(&self, name: &str, values: Vec<Bound>) -> Result<Bound> {
        let (values, common) = self.unify_trino_values(values, name)?;
        if common.to_arrow().is_nested() || common == Unknown {
            return call_trino_kernel(
                if name == "least" { "array_min" } else { "array_max" },
                [self.bind_trino_array(values)?.expr],
                common,
            );
        }
        if name == "greatest" && common.is_float() {
            // Trino ignores NaN, as `least` does.
            let negate = |value| self.bind_trino_sign(Operator::Minus, value);
            return negate(
                self.bind_trino_extremum("least", values.into_iter().map(negate).try_collect()?)?,
            );
        }
        let is_known = values
            .iter()
            .map(|it| it.expr.clone().is_not_null())
            .tree_reduce(|left, right| left.and(right));
        Ok(self
            .bind_extremum(name, values)?
            .conform_to(common)
            .guard_with(is_known.unwrap_or(lit(true))))
    }

    pub(super) fn bind_trino_substr(
        &self,
        name: &str,
        [value, start, length]: [Bound; 3],
    ) -> Result<Bound> {
        let result_type = value.get_trino_type();
        let is_positive =
            |it: &Bound| matches!(it.expr.as_literal(), Some(ScalarValue::Int64(Some(1..))));
        match is_positive(&start) && is_positive(&length) && result_type != Varbinary {
            true => Ok(call_function(name, vec![value, start, length])?.conform_to(result_type)),
            false => call_trino_kernel(name, list_exprs([value, start, length]), result_type),
        }
    }

    /// Binds `lower` or `upper`.
    pub(super) fn bind_case_mapping(&self, name: &str, [text]: [Bound; 1]) -> Result<Bound> {
        let result_type = text.get_trino_type();
        Ok(call_kernel(characters::MAP_CASE, [text.expr, lit(name)], &TEXT)?
            .with_trino_type(result_type))
    }

    /// Binds `btrim`, `ltrim` or `rtrim`.
    pub(super) fn bind_trimming(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        let result_type = arguments[0].get_trino_type();
        arguments.resize(2, create_varchar(WHITESPACE));
        Ok(call_function(name, arguments)?.conform_to(result_type))
    }

    /// Binds `concat` or `||` of text or bytes, which are NULL if any operand is.
    pub(super) fn bind_trino_concat(&self, _: &str, mut values: Vec<Bound>) -> Result<Bound> {
        let right = values.split_off(values.len().div_ceil(2));
        if right.is_empty() {
            return Ok(values.remove(0));
        }
        self.bind_concatenation(
            self.bind_trino_concat("", values)?,
            self.bind_trino_concat("", right)?,
        )
    }

    /// Binds a function that replaces parts of its first argument with its third, or escapes them.
    pub(super) fn bind_replacement(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let get_length = |index: usize| match arguments.get(index).map(Bound::get_trino_type) {
            Some(Varchar(Some(length))) => i128::from(length),
            _ => i32::MAX.into(),
        };
        let (length, added_length) = (get_length(0), get_length(2));
        let max_length = match name {
            "replace" => length + added_length * (length + 1),
            "regexp_replace" => {
                length + (length * added_length / 2).max(added_length) * (length + 1)
            }
            _ => length * 12,
        };
        let result_type = Varchar((max_length < i32::MAX.into()).then_some(max_length as u32));
        match name == "replace"
            && self.get_literal_text(&arguments[1]).is_some_and(|it| !it.is_empty())
        {
            true => Ok(call_function(name, arguments)?.conform_to(result_type)),
            false => call_trino_kernel(name, list_exprs(arguments), result_type),
        }
    }

    pub(super) fn get_locale(&self) -> Bound {
        create_varchar(self.session.get_value("shoal.locale"))
    }

    pub(super) fn bind_trino_format(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        arguments.insert(0, self.get_locale());
        let convert = |value: Bound| match value.get_trino_type() {
            Real => self.bind_trino_row(vec![create_varchar("real"), value]),
            Date => self.bind_trino_row(vec![
                create_varchar("date"),
                self.convert_trino(value, &Timestamp(0))?,
            ]),
            Timestamp(_) => self.bind_trino_row(vec![create_varchar("timestamp"), value]),
            TimestampTz(..) => {
                self.bind_trino_row(vec![create_varchar("timestamp"), self.convert_to_pair(value)?])
            }
            Unknown | Boolean | Varchar(_) | Json => Ok(value),
            Char { .. } => value.trim_char(),
            other if other.is_number() => Ok(value),
            _ => Err(create_operand_error("function format", [&value])),
        };
        call_trino_kernel(
            name,
            list_exprs(arguments.into_iter().map(convert).collect::<Result<Vec<_>>>()?),
            TrinoType::VARCHAR,
        )
    }

    /// Binds `text LIKE pattern`, whose only escape character is `escape`.
    pub(super) fn bind_trino_like(&self, _: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        let (text, mut pattern) = (arguments.remove(0), arguments.remove(0));
        pattern = match (arguments.pop(), self.get_literal_text(&pattern)) {
            (Some(escape), _) => call_kernel(
                shoal_functions::strings::TRANSLATE_LIKE,
                [pattern.expr, escape.expr],
                &TEXT,
            )?,
            (None, Some(pattern)) => create_varchar(&pattern.replace('\\', r"\\")),
            (None, None) => call_function(
                "replace",
                vec![pattern, create_varchar(r"\"), create_varchar(r"\\")],
            )?,
        };
        self.bind_match("~~", [text, pattern])
    }

    pub(super) fn bind_trino_to_iso8601(&self, name: &str, [value]: [Bound; 1]) -> Result<Bound> {
        let (precision, has_zone) = (get_precision(&value), value.get_type().is_nested());
        let length =
            22 + u32::from(precision) + u32::from(precision > 0) + if has_zone { 6 } else { 0 };
        call_trino_kernel(name, [value.expr, lit(i64::from(precision))], Varchar(Some(length)))
    }

    /// Binds `date_parse` or `parse_datetime`.
    pub(super) fn bind_pattern_parsing(
        &self,
        name: &str,
        [text, pattern]: [Bound; 2],
    ) -> Result<Bound> {
        let year = DateTime::<Utc>::from(self.session.get_start_times().transaction).year();
        let has_zone = self
            .get_literal_text(&pattern)
            .is_none_or(|it| it.split('\'').step_by(2).any(|it| it.contains(['Z', 'z'])));
        let (first_year, result_type) = match name {
            "date_parse" => (1970, Timestamp(3)),
            _ => (
                year - TWO_DIGIT_YEAR_AGE,
                TimestampTz(3, (!has_zone).then(|| self.get_trino_zone())),
            ),
        };
        call_trino_kernel(
            name,
            [
                pattern.expr,
                self.get_locale().expr,
                text.expr,
                lit(self.get_trino_zone()),
                lit(first_year),
            ],
            result_type,
        )
    }

    pub(super) fn bind_zip(&self, name: &str, arrays: Vec<Bound>) -> Result<Bound> {
        let get_field = |array: &Bound| match array.get_trino_type() {
            Array(element) => Ok((None, *element)),
            _ => Err(create_operand_error("function zip", &arrays)),
        };
        let row_type = Row(arrays.iter().map(get_field).try_collect()?);
        call_trino_kernel(name, list_exprs(arrays), row_type.create_array_type())
    }

    /// Binds `cardinality`, which counts only the outermost elements.
    pub(super) fn bind_trino_cardinality(
        &self,
        _: &str,
        [collection]: [Bound; 1],
    ) -> Result<Bound> {
        let name =
            if let Map(..) = collection.get_trino_type() { "cardinality" } else { "array_length" };
        Ok(Bound::new(call_builtin(name, vec![collection.expr]), DataType::UInt64)
            .cast_to(&DataType::Int64))
    }

    /// Binds `element_at` of a map.
    pub(super) fn bind_trino_map_element(
        &self,
        name: &str,
        [map, key]: [Bound; 2],
    ) -> Result<Bound> {
        let value_type = map.get_trino_type().list_parts()[1].clone();
        match key.get_trino_type() {
            Varchar(_) | Char { .. } => {
                Ok(self.bind_subscript(map, key)?.with_trino_type(value_type))
            }
            _ => call_trino_kernel(name, [map.expr, key.expr], value_type),
        }
    }

    /// Binds `row[position]`.
    pub(super) fn bind_row_subscript(&self, _: &str, [row, position]: [Bound; 2]) -> Result<Bound> {
        let fields = row.list_fields().filter(|_| matches!(row.get_trino_type(), Row(_)));
        match (fields, position.expr.as_literal()) {
            (Some(mut fields), Some(&ScalarValue::Int64(Some(position @ 1..))))
                if position as usize <= fields.len() =>
            {
                Ok(fields.swap_remove(position as usize - 1).1)
            }
            _ => Err(create_operand_error("a subscript", [&row, &position])),
        }
    }

    /// Binds `row.name`, in any case.
    pub(crate) fn bind_trino_field(&self, row: Bound, name: &str) -> Result<Bound> {
        let row_type = row.get_trino_type();
        let fields = if let Row(fields) = &row_type { &fields[..] } else { &[] };
        let position = fields
            .iter()
            .positions(|it| it.0.as_ref().is_some_and(|it| it.to_lowercase() == name))
            .exactly_one();
        let index = position.map_err(|_| {
            wrap_error(ErrorKind::UndefinedColumn, format!("type {row_type} has no field {name:?}"))
        })?;
        self.bind_row_subscript("", [row, Bound::from_value((index as i64 + 1).into())])
    }

    /// Binds `bitwise_and`, `bitwise_or` or `bitwise_xor`.
    pub(super) fn bind_trino_bitwise(
        &self,
        name: &str,
        [left, right]: [Bound; 2],
    ) -> Result<Bound> {
        let operator = match name {
            "bitwise_and" => Operator::BitwiseAnd,
            "bitwise_or" => Operator::BitwiseOr,
            _ => Operator::BitwiseXor,
        };
        self.bind_bitwise(left, operator, right)
    }

    /// Binds a shift within the bits of the type of `value`.
    pub(super) fn bind_shift(&self, name: &str, [value, shift]: [Bound; 2]) -> Result<Bound> {
        let result_type = value.get_trino_type();
        let bit_count = 8 * result_type.to_arrow().primitive_width().unwrap_or(8) as i64;
        let direction = name.trim_start_matches("bitwise_").trim_end_matches("_shift");
        call_trino_kernel(
            "shift",
            [value.expr, shift.expr, lit(direction), lit(bit_count)],
            result_type,
        )
    }

    pub(super) fn bind_typeof(&self, _: &str, [value]: [Bound; 1]) -> Result<Bound> {
        let name = match value.get_trino_type() {
            Decimal(precision, scale) => format!("decimal({precision},{scale})"),
            interval @ (IntervalDayToSecond | IntervalYearToMonth) => {
                interval.to_string().to_lowercase()
            }
            other
                if other.to_string().contains("INTERVAL")
                    || other.to_string().contains("decimal") =>
            {
                return Err(create_operand_error("function typeof", [&value]));
            }
            other => other.to_string(),
        };
        Ok(create_varchar(&name).with_trino_type(TrinoType::VARCHAR))
    }
}
