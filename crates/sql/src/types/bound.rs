//! An expression with its SQL type, and the calls that build one.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::type_coercion::functions::{UDFCoercionExt, fields_with_udf};
use datafusion::logical_expr::{Case, Expr, ReturnFieldArgs, cast, ident, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::Kernel;
use shoal_functions::error::wrap_error;

use super::{Kind, Modifier, SqlType};
use crate::context::get_shared_state;

/// An expression and its type.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Bound {
    pub(crate) expr: Expr,
    pub(crate) sql_type: SqlType,
}

impl Bound {
    pub(crate) fn new(expr: Expr, data_type: DataType) -> Self {
        Self { expr, sql_type: SqlType::new(data_type) }
    }

    pub(crate) fn from_condition(expr: Expr) -> Self {
        Self { expr, sql_type: SqlType::BOOLEAN }
    }

    /// A `Utf8` value has the type `unknown`, as a string literal has.
    pub(crate) fn from_value(value: ScalarValue) -> Self {
        let sql_type = match value.data_type() {
            DataType::Utf8 => SqlType::from_parts(Kind::Unknown, DataType::Utf8),
            data_type => SqlType::new(data_type),
        };
        Self { expr: lit(value), sql_type }
    }

    /// Returns `call` of a kernel with the type that its last argument states.
    pub(crate) fn from_kernel_call(call: Expr) -> Result<Self> {
        match &call {
            Expr::ScalarFunction(function)
                if let Some(Expr::Literal(marker, _)) = function.args.last() =>
            {
                let data_type = marker.data_type();
                Ok(Self::new(call, data_type))
            }
            _ => internal_err!("the expression is no call of a kernel"),
        }
    }

    pub(crate) fn create_null(data_type: &DataType) -> Result<Self> {
        Ok(Self::new(lit(ScalarValue::try_from(data_type)?), data_type.clone()))
    }

    /// Returns a variable that stands for each element of an array. See `map_elements`.
    pub(super) fn create_element(sql_type: SqlType) -> Self {
        Self { expr: ident("element"), sql_type }
    }

    pub(crate) fn get_kind(&self) -> Kind {
        self.sql_type.kind
    }

    pub(crate) fn get_type(&self) -> &DataType {
        &self.sql_type.data_type
    }

    pub(crate) fn is_unknown(&self) -> bool {
        self.get_kind() == Kind::Unknown
    }

    pub(crate) fn with_modifier(self, modifier: Modifier) -> Self {
        Self { expr: self.expr, sql_type: self.sql_type.with_modifier(modifier) }
    }

    /// Replaces the expression with another of the same type.
    pub(crate) fn map_expr(self, replace: impl FnOnce(Expr) -> Expr) -> Self {
        Self { expr: replace(self.expr), sql_type: self.sql_type }
    }

    /// Returns the value where `condition` is true, and otherwise NULL.
    pub(crate) fn guard_with(self, condition: Expr) -> Self {
        self.map_expr(|value| create_case(condition, value, None))
    }

    /// Applies Arrow's cast, unless the type is already `target`. A literal stays a literal.
    pub(crate) fn cast_to(self, target: &DataType) -> Self {
        let expr = match self.expr.as_literal() {
            _ if self.get_type() == target => self.expr,
            Some(value) if let Ok(value) = value.cast_to(target) => lit(value),
            _ => cast(self.expr, target.clone()),
        };
        Self::new(expr, target.clone())
    }

    /// Converts the value to [`SqlType::normalize`] of its type.
    pub(crate) fn normalize(self) -> Self {
        let target = self.sql_type.normalize().data_type;
        if target == *self.get_type() { self } else { self.cast_to(&target) }
    }

    /// Returns the name and the value of each field, or `None` unless this is a row or a struct.
    pub(crate) fn list_fields(&self) -> Option<Vec<(String, Self)>> {
        let DataType::Struct(fields) = self.get_type() else { return None };
        let names = fields.iter().map(|field| field.name().clone());
        Some(names.zip(fields.iter().enumerate().map(|it| self.get_field(it))).collect())
    }

    pub(super) fn get_field(&self, (index, field): (usize, &FieldRef)) -> Self {
        let expr = match self.get_constructor_arguments() {
            Some(arguments)
                if let (Expr::Literal(value, _), None) =
                    (&arguments[index], &self.sql_type.trino_type) =>
            {
                return Self::from_value(value.clone());
            }
            Some(arguments) => arguments[index].clone(),
            None => call_builtin("get_field", vec![self.expr.clone(), lit(field.name())]),
        };
        Self { expr, sql_type: self.sql_type.get_part_type(index, field) }
    }

    pub(super) fn get_constructor_arguments(&self) -> Option<&[Expr]> {
        match &self.expr {
            Expr::ScalarFunction(call) if call.name() == "struct" => Some(&call.args),
            _ => None,
        }
    }
}

pub(crate) fn call_kernel(
    kernel: Kernel,
    arguments: impl IntoIterator<Item = Expr>,
    return_type: &DataType,
) -> Result<Bound> {
    Ok(Bound::new(kernel.call(arguments, return_type)?, return_type.clone()))
}

/// Calls one of DataFusion's scalar functions on arguments that already have its parameter types.
pub(crate) fn call_builtin(name: &str, arguments: Vec<Expr>) -> Expr {
    let function = Arc::clone(&get_shared_state().scalar_functions()[name]);
    Expr::ScalarFunction(ScalarFunction::new_udf(function, arguments))
}

/// Calls one of DataFusion's scalar functions, whose signature decides the remaining casts and the
/// result type.
pub(crate) fn call_function(name: &str, arguments: Vec<Bound>) -> Result<Bound> {
    let function = &get_shared_state().scalar_functions()[name];
    let (arguments, fields) = apply_signature(name, &**function, arguments)?;
    let literals = arguments.iter().map(Expr::as_literal).collect_vec();
    let result = function.return_field_from_args(ReturnFieldArgs {
        arg_fields: &fields,
        scalar_arguments: &literals,
    })?;
    Ok(Bound::new(call_builtin(name, arguments), result.data_type().clone()))
}

/// Casts `arguments` to the parameter types of DataFusion's `function`, which are also returned.
pub(super) fn apply_signature(
    name: &str,
    function: &impl UDFCoercionExt,
    arguments: Vec<Bound>,
) -> Result<(Vec<Expr>, Vec<FieldRef>)> {
    let fields = arguments.iter().map(|it| Arc::new(Field::new("", it.get_type().clone(), true)));
    let fields = fields_with_udf(&fields.collect_vec(), function)
        .map_err(|_| create_signature_error(&format!("function {name}"), &arguments))?;
    let arguments = arguments.into_iter().zip(&fields);
    Ok((arguments.map(|(it, field)| it.cast_to(field.data_type()).expr).collect(), fields))
}

pub(crate) fn create_case(condition: Expr, value: Expr, otherwise: Option<Expr>) -> Expr {
    Expr::Case(Case::new(None, vec![(condition.into(), value.into())], otherwise.map(Box::new)))
}

pub(crate) fn list_exprs(values: impl IntoIterator<Item = Bound>) -> Vec<Expr> {
    values.into_iter().map(|value| value.expr).collect()
}

pub(crate) fn create_signature_error<'a>(
    name: &str,
    operands: impl IntoIterator<Item = &'a Bound>,
) -> DataFusionError {
    let types = operands.into_iter().map(|operand| &operand.sql_type).join(", ");
    wrap_error(ErrorKind::UndefinedFunction, format!("{name} is not defined for ({types})"))
}

pub(crate) fn create_unsupported_error(feature: impl std::fmt::Display) -> DataFusionError {
    wrap_error(ErrorKind::Unsupported, format!("{feature} is not supported"))
}
