//! Selects the overload of a function, and converts the arguments to its parameter types.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use itertools::Itertools;

use super::{
    Bound, Definition, Function, INTERVAL, JSON, JSONB, Kind, Modifier, SqlType, TEXT, TIME,
    TIMESTAMP, Typer, call_function, create_list_type, create_signature_error,
    create_timestamptz_type, is_constant, list_exprs,
};
use crate::context::get_shared_state;

/// One item of [`Function::parameters`].
#[derive(Clone, Copy)]
pub(super) struct Parameter {
    type_name: &'static str,
    default: Option<&'static str>,
    is_required: bool,
}

/// The outcome of [`Typer::resolve_call`].
pub(crate) enum Resolution {
    Bound(Bound),
    /// The overload, whose definition the binder must apply to the converted arguments.
    Overload(&'static Function, Vec<Bound>),
}

impl Function {
    /// Returns the parameters for a call with `argument_count` arguments, followed by those that have
    /// a default. Returns `None` if the function does not take that many.
    pub(super) fn list_parameters(&self, argument_count: usize) -> Option<Vec<Parameter>> {
        let mut parameters = Vec::new();
        for text in self.parameters.split(", ").filter(|it| !it.is_empty()) {
            let (head, default) =
                text.split_once('=').map_or((text, None), |it| (it.0, Some(it.1)));
            let type_name = head.trim_end_matches(['?', '.']);
            let count = if text.ends_with("...") {
                argument_count.saturating_sub(parameters.len())
            } else {
                1
            };
            parameters.extend(vec![
                Parameter { type_name, default, is_required: type_name == text };
                count
            ]);
        }
        let omitted = parameters.get(argument_count..)?;
        let default_count = omitted.iter().take_while(|it| it.default.is_some()).count();
        if omitted.iter().any(|it| it.is_required) {
            return None;
        }
        parameters.truncate(argument_count + default_count);
        Some(parameters)
    }
}

impl Typer {
    /// Selects the first of `overloads` that accepts `arguments`, and applies it if it is a scalar
    /// function that is not defined in SQL. `name` is for errors.
    pub(crate) fn resolve_call(
        &self,
        name: &str,
        overloads: impl IntoIterator<Item = &'static Function>,
        arguments: Vec<Bound>,
    ) -> Result<Resolution> {
        for function in overloads {
            let Some(parameters) = function.list_parameters(arguments.len()) else { continue };
            if let Definition::Numeric = function.definition {
                match self.bind_numeric_function(function.get_name(), &arguments) {
                    Some(result) => return result.map(Resolution::Bound),
                    None => continue,
                }
            }
            if parameters
                .iter()
                .zip(&arguments)
                .all(|(it, value)| self.accepts_argument(it.type_name, value))
            {
                return self.apply_definition(
                    function,
                    self.convert_arguments(name, &parameters, arguments)?,
                );
            }
        }
        let kind = if name.ends_with(char::is_alphanumeric) { "function" } else { "operator" };
        Err(create_signature_error(&format!("{kind} {}", name.trim_start_matches('$')), &arguments))
    }

    fn apply_definition(
        &self,
        function: &'static Function,
        arguments: Vec<Bound>,
    ) -> Result<Resolution> {
        Ok(Resolution::Bound(match function.definition {
            Definition::Builtin => self.call_converting(function.get_name(), arguments)?,
            Definition::Rule(rule) => rule(self, function.get_name(), arguments)?,
            Definition::Kernel(kernel, type_name) | Definition::ZonedKernel(kernel, type_name) => {
                let zone = matches!(function.definition, Definition::ZonedKernel(..))
                    .then(|| self.get_zone_literal());
                let sql_type =
                    find_concrete_type(type_name).expect("a kernel's result has a concrete type");
                Bound {
                    expr: kernel
                        .call(list_exprs(arguments).into_iter().chain(zone), &sql_type.data_type)?,
                    sql_type,
                }
            }
            _ => return Ok(Resolution::Overload(function, arguments)),
        }))
    }

    fn accepts_argument(&self, type_name: &str, value: &Bound) -> bool {
        let kind = value.get_kind();
        let is_match = match type_name {
            "any" | "element" | "value" => true,
            "array" => kind == Kind::Array,
            "int" => kind == Kind::Integer,
            "float" => return kind == Kind::Float,
            "printable" => value.is_textual() || kind.is_number() || kind.is_temporal(),
            "number" | "float8" => kind.is_number(),
            "datetime" | "timestamp" | "timestamptz" => kind.is_datetime(),
            "interval" => matches!(kind, Kind::Interval | Kind::Time),
            "text" => value.is_textual(),
            "json" | "jsonb" => kind.is_textual() || kind >= Kind::Json,
            _ => find_concrete_type(type_name).is_some_and(|it| it.kind == kind),
        };
        is_match
            || kind == Kind::Unknown
            || kind == Kind::Text && type_name != "array" && self.converts_implicitly(value)
    }

    fn convert_arguments(
        &self,
        name: &str,
        parameters: &[Parameter],
        mut arguments: Vec<Bound>,
    ) -> Result<Vec<Bound>> {
        let defaults = parameters[arguments.len()..].iter().filter_map(|it| it.default);
        arguments.extend(defaults.map(|text| Bound::from_value(text.into())));
        let convert = |(value, parameter): (Bound, &Parameter)| match parameter.type_name {
            "text" | "printable" => self.convert_to_text(value),
            "value" => Ok(value),
            "json" => self.convert_to_json_text(value),
            "int" => self.convert_untyped(value, DataType::Int32),
            "number" if value.get_kind() == Kind::Numeric => {
                self.convert_operand(value, DataType::Float64)
            }
            "number" => self.convert_untyped(value, DataType::Float64),
            type_name if let Some(target) = find_concrete_type(type_name) => {
                self.convert_operand(value, target.data_type)
            }
            _ => value.normalize().normalize_char(),
        };
        let mut arguments: Vec<_> =
            arguments.into_iter().zip(parameters).map(convert).try_collect()?;
        let polymorphic = arguments
            .iter_mut()
            .zip(parameters)
            .filter(|it| matches!(it.1.type_name, "array" | "element"));
        let (mut values, array_flags): (Vec<_>, Vec<_>) =
            polymorphic.map(|(value, it)| (value, it.type_name == "array")).unzip();
        if !values.is_empty() {
            self.unify_elements(name, &mut values, &array_flags)?;
        }
        Ok(arguments)
    }

    fn convert_untyped(&self, value: Bound, target: DataType) -> Result<Bound> {
        if value.get_kind().is_textual() {
            self.convert_operand(value, target)
        } else {
            Ok(value.normalize())
        }
    }

    /// Calls DataFusion's function `name`. An argument that is untyped or a `numeric` is converted to
    /// the type in its signature by the dialect's rules, and not by Arrow's.
    pub(super) fn call_converting(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        let function = &get_shared_state().scalar_functions()[name];
        let expected_fields = [DataType::Utf8, DataType::Int64, DataType::Float64]
            .into_iter()
            .find_map(|candidate| {
                let fields = arguments.iter().map(|value| {
                    let data_type = if matches!(value.expr, Expr::Placeholder(_)) {
                        &candidate
                    } else {
                        value.get_type()
                    };
                    Arc::new(Field::new("", data_type.clone(), true))
                });
                fields_with_udf(&fields.collect_vec(), &**function).ok()
            });
        // An array function returns the values of its arguments.
        let modifier = arguments.iter().find_map(|it| it.get_text_modifier());
        let has_array = arguments.iter().any(|it| it.get_kind() == Kind::Array);
        for (value, field) in arguments.iter_mut().zip(expected_fields.unwrap_or_default()) {
            if value.is_unknown() || shoal_functions::decimals::contains_numeric(value.get_type()) {
                *value = self.convert_operand(value.clone(), field.data_type().clone())?;
            }
        }
        let result = call_function(name, arguments)?;
        let keeps_values = has_array || name == "array_repeat";
        Ok(result.with_text_modifier(modifier.filter(|_| keeps_values)))
    }
}

/// Returns whether a text that is computed from `arguments` converts implicitly, as they do.
pub(crate) fn are_partition_values(arguments: &[Bound]) -> bool {
    let is_partition_value = |it: &Bound| it.sql_type.modifier == Modifier::PartitionValue;
    arguments.iter().any(is_partition_value)
        && arguments.iter().all(|it| is_partition_value(it) || is_constant(&it.expr))
}

/// Returns the type that the function table calls `name`, or `None` if that stands for several.
fn find_concrete_type(name: &str) -> Option<SqlType> {
    Some(SqlType::new(match name {
        _ if let Some(name) = name.strip_suffix("[]") => {
            create_list_type(find_concrete_type(name)?.data_type)
        }
        "bool" => DataType::Boolean,
        "bytea" => DataType::Binary,
        "date" => DataType::Date32,
        "float8" => DataType::Float64,
        "int4" => DataType::Int32,
        "int8" => DataType::Int64,
        "interval" => INTERVAL,
        "jsonb" => JSONB,
        "text" => TEXT,
        "time" => TIME,
        "timestamp" => TIMESTAMP,
        "timestamptz" => create_timestamptz_type(),
        "trino_json" => return Some(SqlType::new(JSON).with_modifier(Modifier::TrinoJson)),
        _ => return None,
    }))
}
