//! The functions that the binder defines, and the arguments of those that DataFusion defines.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::planner::{PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{Expr, Operator, ScalarUDF, cast, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::conversions::name_cast;
use super::types::{Category, Operand, TIME, TIMESTAMP, create_timestamptz_type};
use super::{Binder, call_builtin, create_signature_error, markers};
use crate::SERVER_VERSION;
use crate::error::wrap_error;
use crate::kernels::{Kernel, lists, numeric};

/// The names that [`Binder::bind_own_function`] handles. They hide DataFusion's functions.
const OWN_FUNCTIONS: &[&str] = &[
    markers::ALL,
    markers::ANY,
    markers::BIND,
    markers::NUMBER,
    markers::NUMERIC,
    markers::PERCENTILE_CONTINUOUS,
    markers::PERCENTILE_DISCRETE,
    "age",
    "current_catalog",
    "current_database",
    "current_date",
    "current_role",
    "current_schema",
    "current_setting",
    "current_time",
    "current_timestamp",
    "current_user",
    "date",
    "date_part",
    "date_trunc",
    "extract",
    "localtime",
    "localtimestamp",
    "mod",
    "now",
    "pg_advisory_unlock_all",
    "session_user",
    "statement_timestamp",
    "substring",
    "timezone",
    "to_char",
    "to_date",
    "to_timestamp",
    "transaction_timestamp",
    "user",
    "version",
];

/// Returns a stand-in that makes DataFusion hand a call of `name` to the binder, which replaces it.
pub(crate) fn find_function(name: &str) -> Option<Arc<ScalarUDF>> {
    let name = OWN_FUNCTIONS.iter().find(|candidate| **candidate == name)?;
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
        if OWN_FUNCTIONS.contains(&name) {
            return self
                .bind_own_function(name, Operand::from_list(args, schema)?)
                .map(PlannerResult::Planned);
        }
        let convert_each = |args, convert: &dyn Fn(Operand) -> Result<Expr>| -> Result<Vec<Expr>> {
            Operand::from_list(args, schema)?.into_iter().map(convert).collect()
        };
        let args = match name {
            "coalesce" | "greatest" | "least" | "nullif" => {
                self.unify(Operand::from_list(args, schema)?)?
            }
            "concat" | "concat_ws" => convert_each(args, &|operand| match operand.data_type {
                DataType::Boolean => {
                    Ok(call_builtin("left", vec![self.convert_to_text(operand)?, lit(1_i64)]))
                }
                _ => self.convert_to_text(operand),
            })?,
            // DataFusion computes these in the argument's type, which truncates.
            "power" | "log" | "exp" | "ln" | "log10" | "log2" | "sqrt" => {
                convert_each(args, &|operand| self.convert(operand, &DataType::Float64))?
            }
            "round" if args.len() == 1 => match Operand::new(args.remove(0), schema)? {
                value if value.get_category() == Category::Float => {
                    let value = self.convert(value, &DataType::Float64)?;
                    return numeric::ROUND_TO_EVEN
                        .call([value], &DataType::Float64)
                        .map(PlannerResult::Planned);
                }
                value => vec![value.expr],
            },
            _ => self.type_parameters(&func, args, schema)?,
        };
        Ok(PlannerResult::Original(RawScalarExpr { func, args }))
    }

    fn bind_own_function(&self, name: &str, operands: Vec<Operand>) -> Result<Expr> {
        let error = create_signature_error(&format!("function {name}"), &operands);
        let mut operands = operands.into_iter();
        let bound = match [(); 4].map(|()| operands.next()) {
            [None, ..] => self.bind_nullary(name),
            [Some(first), None, ..] => self.bind_unary(name, first),
            [Some(first), Some(second), None, _] => self.bind_binary(name, first, second),
            [Some(first), Some(second), Some(third), None] => {
                self.bind_ternary(name, first, second, third)
            }
            _ => None,
        };
        bound.unwrap_or(Err(error))
    }

    fn bind_nullary(&self, name: &str) -> Option<Result<Expr>> {
        Some(match name {
            "now" | "current_timestamp" | "statement_timestamp" | "transaction_timestamp" => {
                self.bind_now(&create_timestamptz_type())
            }
            "localtimestamp" => self.bind_now(&TIMESTAMP),
            "localtime" | "current_time" => self.bind_now(&TIME),
            "current_date" => self.bind_now(&DataType::Date32),
            "current_user" | "session_user" | "current_role" | "user" => {
                Ok(lit(self.session.get_user()))
            }
            "current_database" | "current_catalog" => Ok(lit(self.session.get_database())),
            "current_schema" => {
                let mut path = self.session.get_search_path().into_iter();
                let user = self.session.get_user();
                let first =
                    path.clone().find(|namespace| namespace != user).or_else(|| path.next());
                Ok(lit(ScalarValue::Utf8(first)))
            }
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
            markers::NUMBER => bind_number(value.get_text()?),
            markers::NUMERIC => {
                self.convert_to_decimal(value).map(|it| name_cast(it.expr, &it.data_type))
            }
            "age" => self.bind_now(&DataType::Date32).and_then(|expr| {
                self.bind_age(Operand { expr, data_type: DataType::Date32 }, value)
            }),
            "current_setting" => self.bind_setting(value, false),
            "date" => self.bind_cast(value, &DataType::Date32),
            "to_timestamp" => self.bind_from_epoch(value),
            _ => return None,
        })
    }

    fn bind_binary(&self, name: &str, first: Operand, second: Operand) -> Option<Result<Expr>> {
        Some(match name {
            "age" => self.bind_age(first, second),
            "current_setting" => self.bind_setting(first, second.expr == lit(true)),
            "date_part" => {
                self.bind_extract(first, second).and_then(|it| self.convert(it, &DataType::Float64))
            }
            "date_trunc" => self.bind_date_trunc(first, second, None),
            "extract" => self.bind_extract(first, second).map(|value| value.expr),
            "mod" => self.bind_arithmetic(first, Operator::Modulo, second),
            "substring" if second.get_category() == Category::Text => {
                let groups = call_builtin("regexp_match", vec![first.expr, second.expr]);
                Ok(call_builtin("array_element", vec![groups, lit(1_i64)]))
            }
            "substring" => self.bind_substring(first, [second]),
            "timezone" => self.bind_timezone(first, second),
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
            markers::ANY => lists::parse_comparison(third.get_text()?)
                .and_then(|operator| self.bind_any(first, operator, second)),
            markers::ALL => lists::parse_comparison(third.get_text()?).and_then(|operator| {
                Ok(!self.bind_any(first, operator.negate().unwrap_or(operator), second)?)
            }),
            markers::PERCENTILE_CONTINUOUS => self.bind_percentile(true, first, second, third.expr),
            markers::PERCENTILE_DISCRETE => self.bind_percentile(false, first, second, third.expr),
            "date_trunc" => self.bind_date_trunc(first, second, Some(third)),
            "substring" => self.bind_substring(first, [second, third]),
            _ => return None,
        })
    }

    fn bind_substring(
        &self,
        text: Operand,
        bounds: impl IntoIterator<Item = Operand>,
    ) -> Result<Expr> {
        let bounds = bounds.into_iter().map(|bound| self.convert(bound, &DataType::Int64));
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

/// A literal that needs more than 38 digits, such as `1e300`, is a float.
fn bind_number(text: &str) -> Result<Expr> {
    if let Some((digits, precision, scale)) = numeric::parse_decimal(text) {
        return Ok(lit(ScalarValue::Decimal128(Some(digits), precision, scale)));
    }
    let value = text.parse::<f64>().ok().filter(|value| value.is_finite());
    value.map(lit).ok_or_else(|| {
        wrap_error(ErrorKind::NumericOverflow, format!("the number {text} is out of range"))
    })
}
