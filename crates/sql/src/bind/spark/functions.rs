//! The functions of Spark. An entry is `name`, or `name/2` for one argument count.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::Result;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use itertools::Itertools;

use super::operands::{OperandRule, get_address};
use super::{get_string, list_condition_rules};
use crate::bind::Binder;
use crate::dialects::Dialect::Spark;
use crate::parse::MAX_NESTING_DEPTH;
use crate::types::{Bound, SqlType};

/// Spark's average of decimals has this many more fractional digits than they have.
const SPARK_AVERAGE_DIGITS: i8 = 4;

/// These mean in Spark what they mean in Shoal.
const EQUIVALENT_FUNCTIONS: &str = "\
    abs bool_and bool_or ceiling/1 coalesce concat_ws count/0 count/1 count_if cume_dist current_date \
    current_timestamp/0 day dense_rank every first_value/1 grouping/1 hour if lag last_value/1 \
    lead length lpad/3 max/1 max_by/2 min/1 min_by/2 minute month now nth_value ntile \
    nullif percent_rank pi quarter rank reverse row_number rpad/3 sign/1 year \
    char_length greatest ifnull instr least lower ltrim/1 nvl nvl2 replace/3 rtrim/1 split_part upper";

/// These cast text to a date.
const SPARK_DATE_FUNCTIONS: &str = "day dayofmonth dayofweek month quarter weekofyear year";

/// An entry, and its meaning in Shoal's dialect. Each argument occurs once.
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

impl Binder<'_> {
    /// Binds `expr`, which is `call`.
    pub(super) fn translate_call(&mut self, expr: &Expr, call: &Function) -> Result<Bound> {
        let create_refusal = || Spark.wrap_refusal(format!("`{expr}`"));
        let name = call.name.0.iter().exactly_one().ok().and_then(|part| part.as_ident());
        let name = name.filter(|_| call.null_treatment.is_none()).ok_or_else(create_refusal)?;
        let (name, arguments) = (name.value.as_str(), list_arguments(call));
        let rules = list_argument_rules(name, &arguments);
        self.run_with_rules(&rules, |binder| match (name, &arguments[..]) {
            ("avg" | "sum", [argument]) => {
                let result = binder.bind_standard_expr(expr)?;
                binder.convert_aggregate(
                    name,
                    result,
                    binder.get_operand_type(get_address(argument))?,
                )
            }
            _ if is_equivalent_call(name, &arguments) => binder.bind_standard_expr(expr),
            _ => {
                let values = arguments.iter().map(|it| binder.bind_expr(it)).try_collect()?;
                binder.rewrite_call(name, values).ok_or_else(create_refusal)?
            }
        })
    }

    /// Binds a scalar function that differs from PostgreSQL's. Returns `None` if there is no rule.
    fn rewrite_call(&mut self, name: &str, arguments: Vec<Bound>) -> Option<Result<Bound>> {
        let entry = format!("{name}/{}", arguments.len());
        if let Some((_, body)) = SPARK_DEFINITIONS.iter().find(|(other, _)| *other == entry) {
            return Some(self.bind_template(body, arguments));
        }
        Some(match (name, &arguments[..]) {
            ("exp" | "ln" | "log10" | "sqrt", [value]) => {
                self.compute_float(name, value.clone(), None)
            }
            ("pow" | "power", [base, exponent]) => {
                self.compute_float(name, base.clone(), Some(exponent.clone()))
            }
            ("mod", [dividend, divisor]) => {
                self.translate_operator(dividend.clone(), &BinaryOperator::Modulo, divisor.clone())
            }
            ("round", [value, scale @ ..]) if scale.len() <= 1 => {
                self.round_half_up(value.clone(), scale.first().cloned())
            }
            // It is NULL if any argument is. The operands form a chain, whose depth is limited.
            ("concat", [first, rest @ ..]) if (2..MAX_NESTING_DEPTH).contains(&arguments.len()) => {
                rest.iter().try_fold(first.clone(), |left, right| {
                    self.translate_operator(left, &BinaryOperator::StringConcat, right.clone())
                })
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
                Some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale + SPARK_AVERAGE_DIGITS))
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

fn is_equivalent_call(name: &str, arguments: &[&Expr]) -> bool {
    match (name, arguments) {
        ("date_trunc", [unit, _]) => get_string(unit)
            .is_some_and(|unit| TRUNCATION_UNITS.contains(&unit.to_lowercase().as_str())),
        _ => {
            let entry = format!("{name}/{}", arguments.len());
            [EQUIVALENT_FUNCTIONS, FLOAT_FUNCTIONS]
                .iter()
                .any(|list| has_entry(list, name) || has_entry(list, &entry))
        }
    }
}

fn has_entry(list: &str, entry: &str) -> bool {
    list.split_whitespace().contains(&entry)
}

/// Returns a rule for each of the `arguments` for which the function `name` differs in some types or values.
fn list_argument_rules<'a>(name: &str, arguments: &[&'a Expr]) -> Vec<(&'a Expr, OperandRule)> {
    use OperandRule::*;
    let apply_to_all = |rule| arguments.iter().map(|argument| (*argument, rule)).collect();
    match (name, arguments) {
        ("avg" | "sum", [_]) => apply_to_all(Unchanged),
        ("if" | "count_if", [condition, ..]) => list_condition_rules(condition),
        ("nullif", [_, value]) => vec![(value, Compared)],
        ("lag" | "lead", [value, _, default]) => {
            vec![(value, Unchanged), (default, CastLike(get_address(value)))]
        }

        ("concat_ws", ..) => apply_to_all(JoinedText),
        ("ceiling", ..) => apply_to_all(NonInteger("ceiling")),

        _ if name == "sign" || has_entry(FLOAT_FUNCTIONS, name) => apply_to_all(ToDouble),
        (_, [_]) if has_entry(SPARK_DATE_FUNCTIONS, name) => apply_to_all(TextToDate),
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
