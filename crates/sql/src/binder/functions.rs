//! The functions that the binder defines.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::planner::{PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{Expr, Operator, ScalarUDF, cast, lit, when};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::aggregates::bind_map_aggregate;
use super::arrays::{bind_array_subquery, normalize_searched_floats};
use super::builtins::ADAPTED_FUNCTIONS;
use super::clauses::CLAUSE_MARKERS;
use super::conversions::{find_uuid_field, name_cast, restore_uuid_type};
use super::json::{JSON_FUNCTIONS, is_json_value};
use super::names::resolve_input_or_alias;
use super::signatures::find_signature;
use super::strings::truncate_text;
use super::types::{
    BIGINT_SCALE, Category, Operand, TEXT, TIME, TIMESTAMP, create_decimal_type,
    create_timestamptz_type,
};
use super::{Binder, call_builtin, create_signature_error, markers};
use crate::SERVER_VERSION;
use crate::error::wrap_error;
use crate::kernels::json::binary;
use crate::kernels::{Kernel, bytes, characters, floats, lists, numeric, patterns, regex, strings};

const MAX_NAME_BYTES: &str = "63";

/// The names that [`Binder::bind_own_function`] handles. They hide DataFusion's functions.
const OWN_FUNCTIONS: &[&str] = &[
    markers::ALL,
    markers::ANY,
    markers::ARRAY,
    markers::BIND,
    markers::DATE_OF_PARAMETER,
    markers::IN_LIST,
    markers::INPUT_OR_ALIAS,
    markers::NEGATE,
    markers::NUMBER,
    markers::NUMERIC,
    markers::NUMERIC_ARRAY,
    markers::PERCENTILE_CONTINUOUS,
    markers::PERCENTILE_DISCRETE,
    markers::SERIES,
    markers::SUBSTR,
    markers::TRY_NUMERIC,
    "$contains",
    "$date_parse",
    "$entries",
    "$histogram",
    "$intersects",
    "$map_agg",
    "$overlaps",
    "$parse_datetime",
    "$truncate",
    "$truncate_name",
    "age",
    "contains",
    "current_catalog",
    "current_database",
    "current_date",
    "current_role",
    "current_schema",
    "current_setting",
    "current_time",
    "current_timestamp",
    "current_timezone",
    "current_user",
    "date",
    "date_add",
    "date_diff",
    "date_part",
    "date_trunc",
    "element_at",
    "exp",
    "extract",
    "format",
    "localtime",
    "localtimestamp",
    "log",
    "map_entries",
    "mod",
    "now",
    "pg_advisory_unlock_all",
    "pow",
    "power",
    "quote_ident",
    "quote_literal",
    "quote_nullable",
    "sequence",
    "session_user",
    "statement_timestamp",
    "substring",
    "timezone",
    "to_char",
    "to_date",
    "to_iso8601",
    "to_number",
    "to_timestamp",
    "transaction_timestamp",
    "user",
    "version",
    "width_bucket",
];

/// Returns a stand-in that makes DataFusion hand a call of `name` to the binder, which replaces it.
pub(crate) fn find_function(name: &str) -> Option<Arc<ScalarUDF>> {
    let own_name = OWN_FUNCTIONS
        .iter()
        .chain(JSON_FUNCTIONS)
        .chain(CLAUSE_MARKERS)
        .find(|candidate| **candidate == name);
    let name = own_name.or_else(|| find_signature(name).map(|(name, ..)| name))?;
    Some(Kernel::new(name, |_| internal_err!("a function was not bound")).create_function())
}

impl Binder {
    pub(super) fn bind_function(
        &self,
        raw: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        let RawScalarExpr { func, mut args } = raw;
        let name = func.name();
        if name == markers::BIND
            && let Some(expr) = args.pop()
        {
            return self.bind_node(expr, schema).map(PlannerResult::Planned);
        }
        if name == markers::ARRAY
            && let Some(Expr::ScalarSubquery(subquery)) = args.pop()
        {
            return bind_array_subquery(subquery).map(PlannerResult::Planned);
        }
        if name == markers::IN_LIST
            && let [value, Expr::Literal(ScalarValue::Utf8(Some(json)), _)] = &args[..]
        {
            return self.bind_packed_list(value.clone(), json, schema).map(PlannerResult::Planned);
        }
        if name == markers::INPUT_OR_ALIAS
            && let [Expr::Literal(ScalarValue::Utf8(Some(name)), _), column @ ..] = &args[..]
        {
            return Ok(PlannerResult::Planned(resolve_input_or_alias(
                name,
                column.first(),
                schema,
            )));
        }
        if OWN_FUNCTIONS.contains(&name) {
            return self
                .bind_own_function(name, Operand::from_list(args, schema)?)
                .map(PlannerResult::Planned);
        }
        if JSON_FUNCTIONS.contains(&name) {
            return self
                .bind_json_function(name, Operand::from_list(args, schema)?)
                .map(PlannerResult::Planned);
        }
        if let Some(signature) = find_signature(name) {
            return self
                .bind_signature(signature, Operand::from_list(args, schema)?)
                .map(PlannerResult::Planned);
        }
        if let Some(call) = self.convert_scalar_arguments(&func, &mut args, schema)? {
            return Ok(PlannerResult::Planned(call));
        }
        if ADAPTED_FUNCTIONS.split(' ').any(|other| other == name) && !args.is_empty() {
            let operands = Operand::from_list(args, schema)?;
            let uuid_field = match name {
                "coalesce" | "greatest" | "least" | "nullif" | "nvl" => {
                    find_uuid_field(&operands, schema)
                }
                _ => None,
            };
            let call = self.bind_builtin(name, operands)?;
            return Ok(PlannerResult::Planned(restore_uuid_type(call, uuid_field)));
        }
        if let Some(call) = self.adapt_text_arguments(name, &mut args, schema)? {
            return Ok(PlannerResult::Planned(call));
        }
        self.unify_array_arguments(name, &mut args, schema)?;
        normalize_searched_floats(name, &mut args, schema)?;
        self.encode_searched_rows(name, &mut args, schema)?;
        let args = self.type_parameters(&func, args, schema)?;
        // Beside an empty array, DataFusion's result for NULL depends on which argument is a constant.
        if let ("array_has" | "array_has_any", [first, second]) = (name, &args[..]) {
            let is_known = first.clone().is_not_null().and(second.clone().is_not_null());
            return when(is_known, call_builtin(name, args)).end().map(PlannerResult::Planned);
        }
        Ok(PlannerResult::Original(RawScalarExpr { func, args }))
    }

    fn bind_own_function(&self, name: &str, operands: Vec<Operand>) -> Result<Expr> {
        if name == "format" && !operands.is_empty() {
            let arguments = operands.into_iter().map(|it| self.convert_to_output_text(it));
            return strings::FORMAT.call(arguments.collect::<Result<Vec<_>>>()?, &TEXT);
        }
        if name == "width_bucket" {
            return self.bind_width_bucket(operands);
        }
        if let Some(bound) = self.bind_decimal_function(name, &operands) {
            return bound;
        }
        let error = create_signature_error(&format!("function {name}"), &operands);
        let mut operands = operands.into_iter();
        let bound = match [(); 4].map(|()| operands.next()) {
            [None, ..] => self.bind_nullary(name),
            [Some(first), None, ..] => self.bind_unary(name, first),
            [Some(first), Some(second), None, _] => self.bind_binary(name, first, second),
            [Some(first), Some(second), Some(third), None] => {
                self.bind_ternary(name, first, second, third)
            }
            [Some(first), Some(second), Some(third), Some(fourth)] if name == "$overlaps" => {
                Some(self.bind_overlaps([[first, second], [third, fourth]]))
            }
            _ => None,
        };
        // A function's result is text, and not an untyped literal.
        Ok(match bound.unwrap_or(Err(error))? {
            Expr::Literal(ScalarValue::Utf8(text), _) => lit(ScalarValue::Utf8View(text)),
            bound => bound,
        })
    }

    fn bind_nullary(&self, name: &str) -> Option<Result<Expr>> {
        Some(match name {
            "now" | "current_timestamp" | "transaction_timestamp" => {
                self.bind_now(&create_timestamptz_type())
            }
            "statement_timestamp" => {
                let time = self.session.get_start_times().statement;
                let micros = chrono::DateTime::<chrono::Utc>::from(time).timestamp_micros();
                Ok(lit(ScalarValue::TimestampMicrosecond(Some(micros), Some("UTC".into()))))
            }
            "localtimestamp" => self.bind_now(&TIMESTAMP),
            "localtime" | "current_time" => self.bind_now(&TIME),
            "current_date" => self.bind_now(&DataType::Date32),
            "current_timezone" => Ok(lit(self.session.get_time_zone().to_string())),
            "current_user" | "session_user" | "current_role" | "user" => {
                Ok(lit(self.session.get_user()))
            }
            "current_database" | "current_catalog" => Ok(lit(self.session.get_database())),
            "current_schema" => match self.session.get_current_schema() {
                Ok(name) => Ok(lit(ScalarValue::Utf8(name))),
                Err(error) => Err(wrap_error(error.kind, error.message)),
            },
            "version" => Ok(lit(format!(
                "PostgreSQL {SERVER_VERSION} (Shoal {})",
                env!("CARGO_PKG_VERSION")
            ))),
            // Connection pools call this on release. No advisory lock can exist.
            "pg_advisory_unlock_all" => Ok(lit("")),
            _ => return None,
        })
    }

    fn bind_unary(&self, name: &str, value: Operand) -> Option<Result<Expr>> {
        Some(match name {
            markers::NEGATE => self.bind_negation(value),
            markers::NUMBER => bind_number(value.get_text()?),
            markers::NUMERIC => {
                self.defer_cast_error(value, &create_decimal_type(BIGINT_SCALE), |value| {
                    self.convert_to_decimal(value).map(|it| name_cast(it.expr, &it.data_type))
                })
            }
            markers::NUMERIC_ARRAY => {
                self.bind_numeric_array(value).map(|it| name_cast(it.expr, &it.data_type))
            }
            markers::TRY_NUMERIC => self.bind_try_numeric(value),
            markers::DATE_OF_PARAMETER if value.is_unknown() => self
                .convert_operand(value, create_timestamptz_type())
                .and_then(|it| self.bind_cast(it, &DataType::Date32)),
            "$entries" | "map_entries" if let DataType::Map(entries, _) = &value.data_type => {
                lists::LIST_ENTRIES
                    .call([value.expr], &DataType::new_list(entries.data_type().clone(), true))
            }
            "$entries" => Ok(value.expr),
            "$truncate_name" => {
                truncate_text(value, characters::TRUNCATE_BYTES, lit(MAX_NAME_BYTES))
            }
            "$histogram" | "$map_agg" => bind_map_aggregate(name == "$histogram", value)?,
            "age" => self.bind_now(&DataType::Date32).and_then(|expr| {
                self.bind_age(Operand { expr, data_type: DataType::Date32 }, value)
            }),
            "current_setting" => self.bind_setting(value, false),
            "date" | markers::DATE_OF_PARAMETER => self.bind_cast(value, &DataType::Date32),
            "exp" => self.call_on_floats(floats::EXPONENTIAL, [value]),
            "log" => self.bind_builtin("log10", vec![value]),
            "quote_ident" => self.call_on_text(strings::QUOTE_IDENTIFIER, value),
            "quote_literal" => self.call_on_text(strings::QUOTE_LITERAL, value),
            "quote_nullable" => self
                .call_on_text(strings::QUOTE_LITERAL, value)
                .map(|quoted| call_builtin("coalesce", vec![quoted, lit("NULL")])),
            "to_iso8601" => self.bind_to_iso8601(value),
            "to_timestamp" => self.bind_from_epoch(value),
            _ => return None,
        })
    }

    fn bind_binary(&self, name: &str, first: Operand, second: Operand) -> Option<Result<Expr>> {
        Some(match name {
            markers::SERIES => self.bind_series_array(first, second, None),
            "$contains" if is_json_value(&first.data_type) || is_json_value(&second.data_type) => {
                self.bind_json_operator(binary::CONTAINS, [first, second], &DataType::Boolean)
            }
            "$contains" => self.bind_array_test("array_has_all", first, second),
            "$intersects" => self.bind_array_test("array_has_any", first, second),
            "$date_parse" => self.bind_strict_parse(first, second, &TIMESTAMP),
            "$parse_datetime" => self.bind_strict_parse(first, second, &create_timestamptz_type()),
            "$truncate" => truncate_text(first, characters::TRUNCATE, second.expr),
            "contains" => self.bind_contains(first, second),
            "element_at" => self.bind_element_at(first, second),
            "sequence" => self.bind_sequence(first, second, None),
            "to_number" => self.bind_to_number(first, second),
            "age" => self.bind_age(first, second),
            "current_setting" => self.bind_setting(first, second.expr == lit(true)),
            "date_part" => {
                self.bind_extract(first, second).and_then(|it| self.convert(it, &DataType::Float64))
            }
            "date_trunc" => self.bind_date_trunc(first, second, None),
            "extract" => self.bind_extract(first, second).map(|value| value.expr),
            "log" => self.bind_float_logarithm(first, second),
            "mod" => self.bind_arithmetic(first, Operator::Modulo, second),
            "pow" | "power" => self.call_on_floats(floats::POWER, [first, second]),
            "substring"
                if second.get_category() <= Category::Text && !first.data_type.is_binary() =>
            {
                self.bind_first_match(first, second)
            }
            "substring" | markers::SUBSTR => self.bind_substring(first, [second]),
            "timezone" => self.bind_timezone(first, second),
            "to_char" if first.get_category().is_number() => {
                self.bind_number_to_char(first, second)
            }
            "to_char" => self.bind_to_char(first, second),
            "to_date" => self
                .bind_parse_pattern(first, second, &TIMESTAMP)
                .map(|it| cast(it, DataType::Date32)),
            "to_timestamp" => self.bind_parse_pattern(first, second, &create_timestamptz_type()),
            _ => return None,
        })
    }

    fn bind_ternary(
        &self,
        name: &str,
        first: Operand,
        second: Operand,
        third: Operand,
    ) -> Option<Result<Expr>> {
        Some(match name {
            markers::ANY | markers::ALL if third.get_text()?.contains('~') => {
                self.bind_quantified_match(first, third.get_text()?, second, name == markers::ALL)
            }
            markers::ANY => lists::parse_comparison(third.get_text()?)
                .and_then(|operator| self.bind_any(first, operator, second)),
            markers::ALL => lists::parse_comparison(third.get_text()?).and_then(|operator| {
                Ok(!self.bind_any(first, operator.negate().unwrap_or(operator), second)?)
            }),
            markers::PERCENTILE_CONTINUOUS => self.bind_percentile(true, first, second, third.expr),
            markers::PERCENTILE_DISCRETE => self.bind_percentile(false, first, second, third.expr),
            markers::SERIES => self.bind_series_array(first, second, Some(third)),
            "date_add" => self.bind_date_add(first, second, third),
            "date_diff" => self.bind_date_diff(first, second, third),
            "date_trunc" => self.bind_date_trunc(first, second, Some(third)),
            "sequence" => self.bind_sequence(first, second, Some(third)),
            "substring"
                if [&first, &second, &third]
                    .iter()
                    .all(|it| it.get_category() == Category::Text) =>
            {
                let message = "substring with a SIMILAR pattern and an escape is not supported; \
                    cast the arguments to integer if they are a position and a length";
                Err(wrap_error(ErrorKind::Unsupported, message))
            }
            "substring" | markers::SUBSTR => self.bind_substring(first, [second, third]),
            _ => return None,
        })
    }

    pub(super) fn call_on_floats<const N: usize>(
        &self,
        kernel: Kernel,
        operands: [Operand; N],
    ) -> Result<Expr> {
        let arguments = operands.into_iter().map(|it| self.convert(it, &DataType::Float64));
        kernel.call(arguments.collect::<Result<Vec<_>>>()?, &DataType::Float64)
    }

    fn bind_float_logarithm(&self, base: Operand, value: Operand) -> Result<Expr> {
        let [base, value] = [base, value].map(|operand| {
            self.bind_builtin("ln", vec![self.convert_operand(operand, DataType::Float64)?])
        });
        floats::DIVIDE.call([value?, base?], &DataType::Float64)
    }

    fn call_on_text(&self, kernel: Kernel, operand: Operand) -> Result<Expr> {
        kernel.call([self.convert_to_text(operand)?], &TEXT)
    }

    fn bind_number_to_char(&self, value: Operand, pattern: Operand) -> Result<Expr> {
        let value = match value.get_category() {
            Category::Float => value,
            _ => self.convert_to_decimal(value)?,
        };
        patterns::FORMAT_NUMBER.call([value.expr, self.expect_text("to_char", pattern)?], &TEXT)
    }

    fn bind_to_number(&self, text: Operand, pattern: Operand) -> Result<Expr> {
        let text = self.expect_text("to_number", text)?;
        match self.expect_constant_text("the pattern of to_number", pattern)? {
            Some(pattern) if !pattern.is_empty() => {
                let data_type = create_decimal_type(patterns::count_fraction_digits(&pattern)?);
                patterns::PARSE_NUMBER.call([text, lit(pattern)], &data_type)
            }
            _ => ScalarValue::try_from(create_decimal_type(0)).map(lit),
        }
    }

    /// Binds `substring(text FROM pattern)`.
    fn bind_first_match(&self, text: Operand, pattern: Operand) -> Result<Expr> {
        let arguments = [text.expr, self.convert_to_text(pattern)?, lit("")];
        let groups = regex::MATCH.call(arguments, &DataType::new_list(TEXT, true))?;
        Ok(call_builtin("array_element", vec![groups, lit(1_i64)]))
    }

    fn bind_substring(
        &self,
        text: Operand,
        bounds: impl IntoIterator<Item = Operand>,
    ) -> Result<Expr> {
        let bounds = bounds.into_iter().map(|bound| self.convert(bound, &DataType::Int64));
        if text.is_bytea() {
            let arguments = [self.convert(text, &DataType::Binary)].into_iter().chain(bounds);
            let arguments = arguments.chain([Ok(lit(i64::MAX))]).take(3);
            return bytes::SUBSTRING
                .call(arguments.collect::<Result<Vec<_>>>()?, &DataType::Binary);
        }
        let arguments = [self.expect_text("substring", text)].into_iter().chain(bounds);
        Ok(call_builtin("substr", arguments.try_collect()?))
    }

    fn bind_setting(&self, name: Operand, is_missing_allowed: bool) -> Result<Expr> {
        let name = self.expect_constant_text("the argument of current_setting", name)?;
        let value = match name.map(|name| self.session.show(&name)) {
            Some(Ok(setting)) => Some(setting.value),
            Some(Err(error)) if !is_missing_allowed => {
                return Err(DataFusionError::External(error.into()));
            }
            _ => None,
        };
        Ok(lit(ScalarValue::Utf8(value)))
    }
}

/// A literal that needs more than 38 digits, such as `1e300`, is a float if one has its digits.
fn bind_number(text: &str) -> Result<Expr> {
    if let Some((digits, precision, scale)) = numeric::parse_decimal(text) {
        return Ok(lit(ScalarValue::Decimal128(Some(digits), precision, scale)));
    }
    let value = text.parse::<f64>().ok().filter(|value| {
        let list_digits = |text: &str| {
            let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
            mantissa.replace('.', "").trim_matches('0').to_owned()
        };
        list_digits(&format!("{value:e}")) == list_digits(text)
    });
    let value = value.ok_or_else(|| {
        wrap_error(
            ErrorKind::NumericOverflow,
            format!("the number {text} needs more than 38 digits"),
        )
    })?;
    numeric::WIDE_LITERAL.call([lit(value)], &DataType::Float64)
}
