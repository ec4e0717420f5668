//! Concatenation, pattern matching, and the text functions that need a rule.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, binary_expr, cast, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::json::binary;
use shoal_functions::{bytes, characters, lists, numeric, regex, strings};

use super::arrays::map_elements;
use super::comparisons::MAX_ALTERNATIVE_COUNT;
use super::{
    Bound, JSONB, Kind, SqlType, TEXT, Typer, call_builtin, call_function, call_kernel,
    create_list_type, join_tests, list_exprs,
};

impl Typer {
    /// Binds `||`, which joins arrays, `jsonb`, bytes or text.
    pub(crate) fn bind_concatenation(&self, left: Bound, right: Bound) -> Result<Bound> {
        let kinds = [left.get_kind(), right.get_kind()];
        let has_text = kinds.contains(&Kind::Text);
        let (kernel, result_type, operands) = if kinds.contains(&Kind::Array) {
            return self.concatenate_arrays(left, right);
        } else if kinds.contains(&Kind::Jsonb) && !has_text {
            let convert = |it| self.convert_to_json_text(self.convert_like(it, &SqlType::JSONB)?);
            (binary::CONCATENATE, JSONB, [left, right].map(convert))
        } else if kinds.contains(&Kind::Bytea) && !has_text {
            (
                strings::CONCATENATE,
                DataType::Binary,
                [left, right].map(|it| self.convert_operand(it, DataType::Binary)),
            )
        } else {
            (strings::CONCATENATE, TEXT, [left, right].map(|it| self.convert_to_text(it)))
        };
        let [left, right] = operands;
        call_kernel(kernel, [left?.expr, right?.expr], &result_type)
    }

    /// Binds `concat`, `concat_ws` or `format`, which print arguments of any type.
    pub(super) fn bind_printing_function(
        &self,
        name: &str,
        arguments: Vec<Bound>,
    ) -> Result<Bound> {
        let texts: Vec<_> =
            arguments.into_iter().map(|it| self.convert_to_output_text(it)).try_collect()?;
        if name == "format" {
            call_kernel(strings::FORMAT, list_exprs(texts), &TEXT)
        } else {
            call_function(name, texts)
        }
    }

    pub(super) fn bind_array_to_string(
        &self,
        name: &str,
        mut arguments: Vec<Bound>,
    ) -> Result<Bound> {
        arguments[0] = self.pad_char(arguments[0].clone())?;
        if arguments[0].sql_type.get_element_type().is_some_and(|it| !it.data_type.is_nested()) {
            arguments[0] =
                map_elements(arguments[0].clone(), |it| self.convert_to_output_text(it))?;
        }
        call_function(name, arguments)
    }

    pub(super) fn bind_byte_count(&self, name: &str, [value]: [Bound; 1]) -> Result<Bound> {
        match value.get_kind() {
            Kind::Bytea => call_kernel(
                bytes::LENGTH,
                [self.convert(value, &DataType::Binary)?],
                &DataType::Int32,
            ),
            _ => Ok(Bound::new(
                call_builtin(
                    name,
                    vec![self.expect_text("function octet_length", self.pad_char(value)?)?],
                ),
                DataType::Int32,
            )),
        }
    }

    /// Binds `lpad` or `rpad`, for which a negative length is zero.
    pub(super) fn bind_padding(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        arguments[1] =
            call_kernel(numeric::CLAMP_NEGATIVE, [arguments[1].expr.clone()], &DataType::Int32)?;
        call_function(name, arguments)
    }

    /// Binds `substring` with three arguments.
    pub(super) fn bind_substring(
        &self,
        name: &str,
        [text, start, length]: [Bound; 3],
    ) -> Result<Bound> {
        if text.expr.as_literal().is_some_and(ScalarValue::is_null) {
            return Bound::create_null(&TEXT);
        } else if [&start, &length].iter().all(|it| {
            it.get_type().is_string() || it.get_type().is_null() && it.expr.as_literal().is_some()
        }) {
            let arguments = [text, start, length].map(|it| self.convert(it, &TEXT));
            let arguments: Vec<_> = arguments.into_iter().try_collect()?;
            return call_kernel(regex::SIMILAR_SUBSTRING, arguments, &TEXT);
        }
        let [start, length] =
            [start, length].map(|it| self.convert_implicitly(name, it, &DataType::Int64));
        call_function(
            "substr",
            vec![text, Bound::new(start?, DataType::Int64), Bound::new(length?, DataType::Int64)],
        )
    }

    /// PostgreSQL pads Base64 and breaks it into lines.
    pub(super) fn bind_encode(&self, name: &str, [bytes, format]: [Bound; 2]) -> Result<Bound> {
        if self.get_literal_text(&format) != Some("base64") {
            return call_function(name, vec![bytes, format]);
        }
        let text = call_function(name, vec![bytes, Bound::from_value("base64pad".into())])?;
        call_kernel(strings::WRAP_LINES, [text.expr], &TEXT)
    }

    /// Binds `text <operator> pattern` for `~~` (`LIKE`), `~`, and their variants with `!` and `*`.
    pub(crate) fn bind_match(&self, operator: &str, [text, pattern]: [Bound; 2]) -> Result<Bound> {
        let text = self.pad_char(text)?;
        let [text, pattern] = [text, pattern].map(|operand| match operand.get_kind() {
            Kind::Bytea if operator.ends_with("~~") => operand.cast_to(&DataType::Utf8),
            _ => operand,
        });
        let construct = format!("operator {operator}");
        let (text, pattern) =
            (self.expect_text(&construct, text)?, self.expect_text(&construct, pattern)?);
        let (is_negated, ignores_case) = (operator.starts_with('!'), operator.ends_with('*'));
        if operator.contains("~~") {
            // DataFusion's `ILIKE` folds the case, which also equates `ς` and `σ`.
            let [text, pattern] = [text, pattern]
                .map(|it| if ignores_case { call_builtin("lower", vec![it]) } else { it });
            return Ok(Bound::from_condition(if is_negated {
                text.not_like(pattern)
            } else {
                text.like(pattern)
            }));
        }
        self.test_regex([text, pattern, lit(if ignores_case { "i" } else { "" })], is_negated)
    }

    pub(super) fn bind_regexp_like(&self, _: &str, arguments: [Bound; 3]) -> Result<Bound> {
        self.test_regex(arguments.map(|it| it.expr), false)
    }

    fn test_regex(&self, [text, pattern, flags]: [Expr; 3], is_negated: bool) -> Result<Bound> {
        let pattern = regex::TRANSLATE.call([pattern, flags], &TEXT)?;
        let constant = self.evaluate_constant(&pattern)?;
        Ok(Bound::from_condition(match constant.as_ref().and_then(|it| it.try_as_str()?) {
            // DataFusion's operator would find it too large.
            Some(pattern) if regex::is_large(pattern) => {
                let test = regex::TEST.call([text, lit(pattern)], &DataType::Boolean)?;
                if is_negated { !test } else { test }
            }
            _ => binary_expr(
                text,
                if is_negated { Operator::RegexNotMatch } else { Operator::RegexMatch },
                pattern,
            ),
        }))
    }

    /// Binds `text <operator> ANY (patterns)` for an operator of [`Self::bind_match`].
    pub(crate) fn bind_any_match(
        &self,
        text: Bound,
        operator: &str,
        patterns: Bound,
    ) -> Result<Expr> {
        let is_like = operator.contains("~~");
        let text = self.resolve_unknown(self.pad_char(text)?)?;
        let patterns = self.convert_operand(patterns, create_list_type(TEXT))?;
        if patterns.expr.as_literal().is_some_and(ScalarValue::is_null) {
            return Ok(lit(ScalarValue::Boolean(None)));
        }
        match self.list_constant_elements(&patterns)? {
            Some(patterns) if !is_like || patterns.len() <= MAX_ALTERNATIVE_COUNT => {
                let tests =
                    patterns.into_iter().map(|it| self.bind_match(operator, [text.clone(), it]));
                Ok(join_tests(tests.map_ok(|test| test.expr).try_collect()?))
            }
            _ if is_like => {
                let (mut text, mut patterns) =
                    (self.expect_text(&format!("operator {operator}"), text)?, patterns);
                if operator.ends_with('*') {
                    text = call_builtin("lower", vec![text]);
                    patterns = map_elements(patterns, |it| {
                        call_kernel(characters::LOWERCASE, [it.expr], &TEXT)
                    })?;
                }
                let operator = if operator.starts_with('!') {
                    Operator::NotLikeMatch
                } else {
                    Operator::LikeMatch
                };
                lists::COMPARE_ANY.call(
                    [cast(text, TEXT), patterns.expr, lit(operator.to_string())],
                    &DataType::Boolean,
                )
            }
            _ => {
                let message = format!("the array of {operator} with ANY or ALL must be a constant");
                Err(wrap_error(ErrorKind::Unsupported, message))
            }
        }
    }
}
