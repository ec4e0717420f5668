//! The functions of Trino and Spark. An entry is `name`, or `name/2` for one argument count.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::Result;
use datafusion::logical_expr::lit;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use itertools::Itertools;
use shoal_functions::characters;

use super::operands::{OperandRule, get_address};
use super::{get_string, list_condition_rules};
use crate::bind::Binder;
use crate::dialects::Dialect::{self, Spark, Trino};
use crate::parse::MAX_NESTING_DEPTH;
use crate::types::{Bound, SqlType, TEXT, call_kernel};

/// Spark's average of decimals has this many more fractional digits than they have.
const SPARK_AVERAGE_DIGITS: i8 = 4;

/// These mean in Trino and Spark what they mean in Shoal.
const COMMON_FUNCTIONS: &str = "\
    abs bool_and bool_or ceiling/1 coalesce concat_ws count/0 count/1 count_if cume_dist current_date \
    current_timestamp/0 day dense_rank every first_value/1 grouping/1 hour if lag last_value/1 \
    lead length lpad/3 max/1 max_by/2 min/1 min_by/2 minute month now nth_value ntile \
    nullif percent_rank pi quarter rank reverse row_number rpad/3 sign/1 year";

const TRINO_FUNCTIONS: &str = "\
    any_value approx_distinct approx_percentile/2 arbitrary array_agg array_distinct array_max \
    array_min cardinality contains date date_add date_diff date_parse day_of_month \
    day_of_week day_of_year dow doy element_at from_iso8601_date \
    from_unixtime/1 json_array_length json_extract_scalar last_day_of_month map_keys map_values \
    regexp_extract second split starts_with strpos/2 to_unixtime week week_of_year year_of_week yow";

const SPARK_FUNCTIONS: &str = "char_length greatest ifnull instr least lower ltrim/1 nvl nvl2 replace/3 rtrim/1 split_part upper";

/// These cast text to a date.
const SPARK_DATE_FUNCTIONS: &str = "day dayofmonth dayofweek month quarter weekofyear year";

/// An entry, and its meaning in Shoal's dialect. Each argument occurs once.
const TRINO_DEFINITIONS: [(&str, &str); 4] = [
    // Trino rounds a timestamp to milliseconds before it formats it.
    (
        "date_format/2",
        "date_format(date_trunc('milliseconds', x1 + interval '500 microseconds'), x2)",
    ),
    ("format_datetime/2", "format_datetime(x1 + interval '500 microseconds', x2)"),
    ("regexp_like/2", "cardinality(regexp_extract_all(x1, x2)) > 0"),
    ("replace/2", "replace(x1, x2, '')"),
];

const SPARK_DEFINITIONS: [(&str, &str); 10] = [
    ("date/1", "x1::date"),
    ("date_add/2", "x1::date + x2"),
    ("date_sub/2", "x1::date - x2"),
    ("datediff/2", "date_diff('day', x2::date, x1::date)"),
    ("dayofmonth/1", "day(x1)"),
    ("dayofweek/1", "day_of_week(x1) % 7 + 1"),
    ("last_day/1", "last_day_of_month(x1)"),
    ("replace/2", "replace(x1, x2, '')"),
    ("to_date/1", "x1::date"),
    ("weekofyear/1", "week(x1)"),
];

/// These compute in `double`, where PostgreSQL may compute in `numeric`.
const FLOAT_FUNCTIONS: &str = "\
    cbrt corr covar_pop covar_samp stddev stddev_pop stddev_samp var_pop var_samp variance";

const TRUNCATION_UNITS: [&str; 8] =
    ["year", "quarter", "month", "week", "day", "hour", "minute", "second"];

/// What Trino trims by default: the characters of Java's `Character.isWhitespace`.
pub(super) const JAVA_WHITESPACE: &str = "\t\n\u{b}\u{c}\r\u{1c}\u{1d}\u{1e}\u{1f} \u{1680}\
    \u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\u{2006}\u{2008}\u{2009}\u{200a}\u{2028}\
    \u{2029}\u{205f}\u{3000}";

impl Binder<'_> {
    /// Binds `expr`, which is `call`.
    pub(super) fn translate_call(&mut self, expr: &Expr, call: &Function) -> Result<Bound> {
        let dialect = self.typer.dialect;
        let create_refusal = || dialect.wrap_refusal(format!("`{expr}`"));
        let name = call.name.0.iter().exactly_one().ok().and_then(|part| part.as_ident());
        let name = name.filter(|_| call.null_treatment.is_none()).ok_or_else(create_refusal)?;
        let (name, arguments) = (name.value.as_str(), list_arguments(call));
        let rules = list_argument_rules(dialect, name, &arguments);
        self.run_with_rules(&rules, |binder| match (name, dialect, &arguments[..]) {
            // Trino's maximum ignores NaN.
            ("max" | "array_max", Trino, [_]) => {
                let maximum = binder.bind_standard_expr(expr)?;
                binder.apply_rule(OperandRule::OrderedValue, maximum)
            }
            ("avg" | "sum", _, [argument]) => {
                let result = binder.bind_standard_expr(expr)?;
                binder.convert_aggregate(
                    name,
                    result,
                    binder.get_operand_type(get_address(argument))?,
                )
            }
            _ if is_equivalent_call(dialect, name, &arguments) => binder.bind_standard_expr(expr),
            _ => {
                let values = arguments.iter().map(|it| binder.bind_expr(it)).try_collect()?;
                binder.rewrite_call(name, values).ok_or_else(create_refusal)?
            }
        })
    }

    /// Binds a scalar function that differs from PostgreSQL's. Returns `None` if there is no rule.
    fn rewrite_call(&mut self, name: &str, arguments: Vec<Bound>) -> Option<Result<Bound>> {
        let (dialect, entry) = (self.typer.dialect, format!("{name}/{}", arguments.len()));
        let definitions =
            if dialect == Trino { &TRINO_DEFINITIONS[..] } else { &SPARK_DEFINITIONS };
        if let Some((_, body)) = definitions.iter().find(|(other, _)| *other == entry) {
            return Some(self.bind_template(body, arguments));
        }
        Some(match (name, dialect, &arguments[..]) {
            ("exp" | "ln" | "log10" | "sqrt", _, [value]) => {
                self.compute_float(name, value.clone(), None)
            }
            ("pow" | "power", _, [base, exponent]) => {
                self.compute_float(name, base.clone(), Some(exponent.clone()))
            }
            ("mod", _, [dividend, divisor]) => {
                self.translate_operator(dividend.clone(), &BinaryOperator::Modulo, divisor.clone())
            }
            ("round", _, [value, scale @ ..]) if scale.len() <= 1 => {
                self.round_half_up(value.clone(), scale.first().cloned())
            }
            ("ltrim" | "rtrim", Trino, [text]) => self.bind_scalar_call(
                name,
                vec![text.clone(), Bound::from_value(JAVA_WHITESPACE.into())],
            ),
            // It is NULL if any argument is. The operands form a chain, whose depth is limited.
            ("concat", _, [first, rest @ ..])
                if (2..MAX_NESTING_DEPTH).contains(&arguments.len()) =>
            {
                rest.iter().try_fold(first.clone(), |left, right| {
                    self.translate_operator(left, &BinaryOperator::StringConcat, right.clone())
                })
            }
            // It is NULL beyond the last part.
            ("split_part", Trino, [_, delimiter, _])
                if !self.typer.get_literal_text(delimiter)?.is_empty() =>
            {
                self.bind_template("element_at(split(x1, x2), x3)", arguments)
            }
            ("lower" | "upper", Trino, [text]) => {
                let text = self.typer.convert(text.clone(), &TEXT);
                text.and_then(|text| call_kernel(characters::MAP_CASE, [text, lit(name)], &TEXT))
            }
            _ => return None,
        })
    }

    /// Gives the `result` of `avg` or `sum` the type that the dialect derives from `argument_type`.
    fn convert_aggregate(
        &self,
        name: &str,
        result: Bound,
        argument_type: &SqlType,
    ) -> Result<Bound> {
        let target = match (name, &argument_type.data_type) {
            (_, DataType::Float32) => None,
            ("avg", &(DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale))) => {
                let added_digits =
                    if self.typer.dialect == Spark { SPARK_AVERAGE_DIGITS } else { 0 };
                Some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale + added_digits))
            }
            ("avg", _) => argument_type.kind.is_number().then_some(DataType::Float64),
            (_, data_type) if data_type.is_integer() => Some(DataType::Int64),
            _ => return Ok(result),
        };
        self.typer.convert_operand(
            result,
            target.ok_or_else(|| self.create_type_refusal(name, [argument_type]))?,
        )
    }
}

fn is_equivalent_call(dialect: Dialect, name: &str, arguments: &[&Expr]) -> bool {
    match (name, dialect, arguments) {
        ("date_trunc", _, [unit, _]) => get_string(unit)
            .is_some_and(|unit| TRUNCATION_UNITS.contains(&unit.to_lowercase().as_str())),
        ("replace", Trino, [_, pattern, _]) => get_string(pattern).is_some_and(|it| !it.is_empty()),
        _ => {
            let entry = format!("{name}/{}", arguments.len());
            let own_functions = if dialect == Trino { TRINO_FUNCTIONS } else { SPARK_FUNCTIONS };
            [COMMON_FUNCTIONS, FLOAT_FUNCTIONS, own_functions]
                .iter()
                .any(|list| has_entry(list, name) || has_entry(list, &entry))
        }
    }
}

fn has_entry(list: &str, entry: &str) -> bool {
    list.split_whitespace().contains(&entry)
}

/// Returns a rule for each of the `arguments` for which the function `name` differs in some types or values.
fn list_argument_rules<'a>(
    dialect: Dialect,
    name: &str,
    arguments: &[&'a Expr],
) -> Vec<(&'a Expr, OperandRule)> {
    use OperandRule::*;
    let apply_to_all = |rule| arguments.iter().map(|argument| (*argument, rule)).collect();
    match (name, dialect, arguments) {
        ("avg" | "sum", _, [_]) => apply_to_all(Unchanged),
        ("if" | "count_if", _, [condition, ..]) => list_condition_rules(condition),
        ("nullif", _, [_, value]) | ("contains", Trino, [_, value]) => vec![(value, ComparedValue)],
        ("max_by", Trino, [_, key]) | ("approx_percentile", Trino, [key, _]) => {
            vec![(key, OrderedValue)]
        }
        ("regexp_extract" | "regexp_like", Trino, [_, pattern, ..]) => vec![(pattern, Pattern)],
        ("lag" | "lead", Spark, [value, _, default]) => {
            vec![(value, Unchanged), (default, CastLike(get_address(value)))]
        }
        ("cardinality", ..) => apply_to_all(CountedArray),
        ("concat_ws", ..) => apply_to_all(JoinedText),
        ("ceiling", ..) => apply_to_all(NonInteger("ceiling")),
        ("sign", Trino, _) => apply_to_all(NonInteger("sign")),
        _ if name == "sign" || has_entry(FLOAT_FUNCTIONS, name) => apply_to_all(ToDouble),
        (_, Spark, [_]) if has_entry(SPARK_DATE_FUNCTIONS, name) => apply_to_all(TextToDate),
        _ => Vec::new(),
    }
}

fn list_arguments(call: &Function) -> Vec<&Expr> {
    let FunctionArguments::List(list) = &call.args else { return Vec::new() };
    let arguments = list.args.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    arguments.collect()
}
