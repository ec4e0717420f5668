//! The arguments of DataFusion's text functions, and pattern matching against an array.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, ident, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::comparisons::{get_constant_elements, join_tests};
use super::conversions::lift_conversion;
use super::types::{Operand, TEXT, TRINO_JSON};
use super::{Binder, call_builtin, create_signature_error, evaluate_constant};
use crate::alternatives::MAX_ALTERNATIVE_COUNT;
use crate::error::wrap_error;
use crate::kernels::{Kernel, bytes, characters, lists, numeric, regex};

/// DataFusion would read bytes as text in these, or give their result the type of a JSON argument.
const TEXT_FUNCTIONS: &str = "btrim character_length left lower lpad ltrim overlay repeat replace \
    reverse right rpad rtrim split_part substr substr_index translate upper";

impl Binder {
    /// Converts the `arguments` of the function `name`. Returns the call if a kernel replaces it.
    pub(super) fn adapt_text_arguments(
        &self,
        name: &str,
        arguments: &mut [Expr],
        schema: &DFSchema,
    ) -> Result<Option<Expr>> {
        if !TEXT_FUNCTIONS.split(' ').contains(&name) {
            return Ok(None);
        }
        for (index, argument) in arguments.iter_mut().enumerate() {
            let operand = Operand::new(std::mem::take(argument), schema)?;
            *argument = match (name, index) {
                ("lpad" | "rpad", 1) => {
                    let length = self.convert(operand, &DataType::Int32)?;
                    numeric::CLAMP_NEGATIVE.call([length], &DataType::Int32)?
                }
                ("right", 1) if operand.data_type == DataType::Int32 => {
                    numeric::WRAP_MINIMUM.call([operand.expr], &DataType::Int32)?
                }
                _ if operand.data_type.is_binary() => {
                    return self.bind_bytes_function(name, operand).map(Some);
                }
                _ if operand.data_type == TRINO_JSON => cast(operand.expr, TEXT),
                _ => operand.expr,
            };
        }
        Ok(None)
    }

    fn bind_bytes_function(&self, name: &str, operand: Operand) -> Result<Expr> {
        let (kernel, return_type) = match name {
            "character_length" => (bytes::LENGTH, DataType::Int32),
            "reverse" => (bytes::REVERSE, DataType::Binary),
            _ => return Err(create_signature_error(&format!("function {name}"), [&operand])),
        };
        kernel.call([self.convert(operand, &DataType::Binary)?], &return_type)
    }

    /// Binds `value <operator> ANY (patterns)`, or `ALL`, for `~~`, `~` and their variants with `!` and `*`.
    pub(super) fn bind_quantified_match(
        &self,
        value: Operand,
        operator: &str,
        patterns: Operand,
        is_all: bool,
    ) -> Result<Expr> {
        let (is_like, ignores_case) = (operator.contains("~~"), operator.ends_with('*'));
        // `ALL` is the negation of `ANY` with the negated operator.
        let is_negated = operator.starts_with('!') != is_all;
        let convert_text = |operand| {
            let text = self.expect_text(&format!("operator {operator}"), operand)?;
            Result::<_>::Ok(if is_like && ignores_case {
                call_builtin("lower", vec![text])
            } else {
                text
            })
        };
        let value = convert_text(value)?;
        if patterns.expr.exists(|node| Ok(matches!(node, Expr::Placeholder(_))))? {
            // The query is bound again once its parameters have types, and are constants.
            self.convert(patterns, &DataType::new_list(TEXT, true))?;
            return Ok(lit(ScalarValue::Boolean(None)));
        }
        if patterns.expr.as_literal().is_some_and(ScalarValue::is_null) {
            return Ok(lit(ScalarValue::Boolean(None)));
        }
        let constants = get_constant_elements(&patterns)?;
        let constants = constants.filter(|it| !is_like || it.len() <= MAX_ALTERNATIVE_COUNT);
        let has_match = if let Some(patterns) = constants {
            let tests = patterns.into_iter().map(|pattern| {
                let pattern = convert_text(pattern)?;
                let test = if is_like {
                    value.clone().like(pattern)
                } else {
                    let flags = lit(if ignores_case { "i" } else { "" });
                    binary_expr(
                        value.clone(),
                        Operator::RegexMatch,
                        regex::TRANSLATE.call([pattern, flags], &TEXT)?,
                    )
                };
                Result::<_>::Ok(if is_negated { !test } else { test })
            });
            join_tests(tests.try_collect()?)
        } else if is_like {
            let mut patterns = self.convert(patterns, &DataType::new_list(TEXT, true))?;
            if ignores_case {
                patterns = lift_conversion(
                    characters::LOWERCASE.call([ident("element")], &TEXT)?,
                    patterns,
                )?;
            }
            let operator = if is_negated { Operator::NotLikeMatch } else { Operator::LikeMatch };
            lists::COMPARE_ANY.call(
                [cast(value, TEXT), patterns, lit(operator.to_string())],
                &DataType::Boolean,
            )?
        } else {
            let message = format!("the array of {operator} with ANY or ALL must be a constant");
            return Err(wrap_error(ErrorKind::Unsupported, message));
        };
        Ok(if is_all { !has_match } else { has_match })
    }
}

/// Binds `text ~ pattern` if `pattern` is a constant that DataFusion's operator finds too large.
pub(super) fn bind_large_match(
    text: &Expr,
    pattern: &Expr,
    schema: &DFSchema,
) -> Result<Option<Expr>> {
    let pattern = evaluate_constant(pattern)?;
    match pattern.as_ref().and_then(|it| it.try_as_str()?) {
        Some(pattern) if regex::is_large(pattern) && text.get_type(schema)?.is_string() => {
            regex::TEST.call([text.clone(), lit(pattern)], &DataType::Boolean).map(Some)
        }
        _ => Ok(None),
    }
}

/// Cuts text, or each element of an array of text, to the literal `length`.
pub(super) fn truncate_text(value: Operand, kernel: Kernel, length: Expr) -> Result<Expr> {
    let truncate = |text| kernel.call([text, length], &TEXT);
    match value.data_type {
        DataType::List(_) => lift_conversion(truncate(ident("element"))?, value.expr),
        _ => truncate(value.expr),
    }
}
