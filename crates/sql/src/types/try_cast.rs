//! Errors that become NULL, in `TRY_CAST` and Trino's `try`, or that are raised only after optimisation.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit, try_cast};
use shoal_functions::error::{convert_error, wrap_error};
use shoal_functions::fallible::{self, RAISE};
use shoal_functions::{find_kernel, text};

use super::casts::conceal_narrowing_cast;
use super::{Bound, Kind, Typer, call_builtin, call_kernel};

/// The functions of casts and arithmetic. Each is NULL if an operand is.
const STRICT_FUNCTIONS: &str = "abs btrim ceil floor ln log10 round sqrt pg.add pg.add_floats pg.add_intervals \
    pg.divide_floats pg.expect_between pg.expect_positive pg.from_local pg.identity pg.json_extract \
    pg.json_unquote pg.multiply pg.multiply_floats pg.narrow_float pg.round_to_even \
    pg.subtract pg.subtract_floats pg.subtract_intervals pg.to_local";
/// The kernels of `numeric` are strict too.
const STRICT_PREFIX: &str = "pg.numeric_";

impl Typer {
    /// The result is that of `CAST`, or NULL where that fails on the value.
    pub(crate) fn bind_try_cast(&self, value: Bound, target: &DataType) -> Result<Bound> {
        let value = self.unquote_json(value)?;
        let source = value.get_type().clone();
        let expr = match (value.get_kind(), Kind::from_type(target)) {
            _ if self.get_literal_text(&value).is_some() => match self.convert(value, target) {
                Ok(expr) => tolerate_errors(expr)?,
                Err(error) => {
                    fallible::catch_data_error(error).and(ScalarValue::try_from(target).map(lit))?
                }
            },
            (Kind::Text, to) if to.is_temporal() => {
                text::TRY_PARSE.call([value.expr, self.get_zone_literal()], target)?
            }
            (Kind::Unknown, _) | (_, Kind::Text) => self.convert(value, target)?,
            (from, to) if from.is_datetime() && to.is_datetime() => self.convert(value, target)?,
            // Only the conversion's errors become NULL, and not the operand's.
            _ => {
                let conversion = self.convert(Bound::create_element(value.sql_type), target)?;
                let insert_operand = |node| match node {
                    Expr::Column(_) => Ok(Transformed::yes(value.expr.clone())),
                    _ => Ok(Transformed::no(node)),
                };
                tolerate_errors(conversion)?.transform_up(insert_operand).data()?
            }
        };
        conceal_narrowing_cast(Bound::new(expr, target.clone()), &source)
    }

    /// Binds Trino's `try`, which is NULL where its argument fails on a value.
    pub(super) fn bind_try(&self, _: &str, [value]: [Bound; 1]) -> Result<Bound> {
        Ok(Bound { expr: tolerate_strict_errors(value.expr)?, ..value })
    }

    /// Returns `cast(value)`. If that fails on a parameter or a constant of the type `text`, it returns
    /// an expression that fails in the same way unless the optimiser removes it. PostgreSQL answers the
    /// optional filter `$1 = '' OR day >= $1::date` for an empty value.
    pub(super) fn defer_cast_error(
        &self,
        value: Bound,
        target: &DataType,
        cast: impl FnOnce(Bound) -> Result<Bound>,
    ) -> Result<Bound> {
        let is_deferred = self.get_literal_text(&value).is_some()
            && (!value.is_unknown() || self.is_parameter_value(&value));
        match cast(value) {
            Err(error) if is_deferred => {
                let error = convert_error(error);
                if !fallible::is_data_error(&error) {
                    return Err(wrap_error(error.kind, error.message));
                }
                self.has_deferred_error.set(true);
                call_kernel(RAISE, [lit(error.kind.get_sqlstate()), lit(error.message)], target)
            }
            result => result,
        }
    }

    pub(crate) fn has_deferred_error(&self) -> bool {
        self.has_deferred_error.get()
    }
}

/// Returns the first error that is deferred in the simplified `root`.
pub(crate) fn raise_deferred_errors(root: &Expr) -> Result<TreeNodeRecursion> {
    root.apply(|expr| match expr {
        Expr::ScalarFunction(call) if RAISE.is_called_by(expr) => {
            let get_text = |index: usize| call.args[index].as_literal()?.try_as_str()?;
            let [sqlstate, message] = [0, 1].map(|it| get_text(it).unwrap_or_default().to_owned());
            Err(wrap_error(sqlstate.into(), message))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })
}

/// Makes each cast and kernel of `conversion` return NULL where it would fail.
fn tolerate_errors(conversion: Expr) -> Result<Expr> {
    conversion.transform_up(|node| tolerate_error(node).map(Transformed::yes)).data()
}

fn tolerate_error(node: Expr) -> Result<Expr> {
    Ok(match node {
        // Arrow's own variant would replace only the invalid elements or fields.
        Expr::Cast(cast) if cast.field.data_type().is_nested() => fallible::TRY
            .call([lit(fallible::CAST.get_name()), *cast.expr], cast.field.data_type())?,
        Expr::Cast(cast) => try_cast(*cast.expr, cast.field.data_type().clone()),
        Expr::ScalarFunction(call) if find_kernel(call.name()).is_some() => {
            fallible::wrap_call(call)
        }
        _ => node,
    })
}

/// Makes each operation of `expr` return NULL instead of failing, if that NULL must reach the root.
/// Any other operation still fails, because `coalesce` or `CASE` would replace its NULL with a value.
fn tolerate_strict_errors(mut expr: Expr) -> Result<Expr> {
    let is_strict = match &expr {
        Expr::Cast(_) | Expr::Negative(_) | Expr::Not(_) | Expr::TryCast(_) => true,
        Expr::BinaryExpr(binary) => binary.op.returns_null_on_null(),
        Expr::ScalarFunction(call) => {
            STRICT_FUNCTIONS.split(' ').any(|name| name == call.name())
                || call.name().starts_with(STRICT_PREFIX)
        }
        _ => false,
    };
    if is_strict {
        expr = expr
            .map_children(|child| tolerate_strict_errors(child).map(Transformed::yes))
            .data()?;
    }
    match expr {
        Expr::BinaryExpr(mut binary)
            if matches!(binary.op, Operator::Divide | Operator::Modulo) =>
        {
            // Zero has the narrowest type, so that the divisor keeps its own.
            *binary.right = call_builtin("nullif", vec![*binary.right, lit(0_i8)]);
            Ok(Expr::BinaryExpr(binary))
        }
        _ => tolerate_error(expr),
    }
}
