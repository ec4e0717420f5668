//! Selects the overload of a function, converts its arguments, and derives the type of its result.

use std::collections::HashMap;

use datafusion::common::Result;
use itertools::Itertools;

use super::TrinoType::{self, *};
use super::chars::{contains_char, copy_chars, erase_chars};
use super::{Function, call_trino_kernel};
use crate::types::{Bound, Typer};

/// The types that the variables of a signature stand for, by their names.
pub(crate) type Variables = HashMap<String, TrinoType>;

impl Function {
    /// Returns the parameters of `argument_count` arguments, and the defaults of the others.
    pub(crate) fn split_parameters(
        &self,
        argument_count: usize,
    ) -> Option<(Vec<&'static str>, Vec<&'static str>)> {
        let mut parameters = self.parameters.split(", ").filter(|it| !it.is_empty()).collect_vec();
        if let Some(repeated) = parameters.pop_if(|it| it.ends_with("...")) {
            parameters.resize(argument_count.max(parameters.len()), repeated.trim_end_matches('.'));
        }
        let defaults = parameters
            .get(argument_count..)?
            .iter()
            .map(|it| Some(it.split_once('=')?.1))
            .collect::<Option<_>>()?;
        Some((
            parameters.into_iter().map(|it| it.split_once('=').map_or(it, |it| it.0)).collect(),
            defaults,
        ))
    }
}

impl Typer {
    /// Returns `None` unless `arguments` convert to `parameters`.
    pub(crate) fn match_parameters(
        &self,
        parameters: &[&str],
        arguments: &[Bound],
    ) -> Option<Variables> {
        let mut variables = Variables::new();
        for (parameter, argument) in parameters.iter().zip(arguments) {
            match is_generic(parameter) {
                true => {
                    self.match_pattern(parameter, &argument.get_trino_type(), &mut variables)?
                }
                false => drop(self.find_parameter_type(parameter, &argument.get_trino_type())?),
            }
        }
        Some(variables)
    }

    /// Converts `arguments` to `parameters`, and adds the type of each to `variables` as `x1`, `x2` and so on.
    pub(crate) fn convert_trino_arguments(
        &self,
        parameters: &[&str],
        arguments: Vec<Bound>,
        variables: &mut Variables,
    ) -> Result<Vec<Bound>> {
        let mut converted = Vec::with_capacity(arguments.len());
        for (parameter, argument) in parameters.iter().zip(arguments) {
            let source = argument.get_trino_type();
            let target = match self.find_parameter_type(parameter, &source) {
                Some(target) => target,
                None => instantiate_type(parameter, variables)?,
            };
            // A table's array or struct is not copied only for the names and the metadata of its fields.
            let argument = match self.has_same_values(&source, &target)
                && (source.is_nested() || source == target)
                && !argument.is_unknown()
                && !argument.is_untrimmed_char()
            {
                true => argument.with_trino_type(target.clone()),
                false if *parameter == "any" || *parameter == "function" => argument,
                false => self.convert_trino(argument, &target)?,
            };
            converted.push(match *parameter {
                "pattern" => call_trino_kernel("check_pattern", [argument.expr], target.clone())?,
                "zoned" => self.convert_to_pair(argument)?,
                _ => argument,
            });
            variables.insert(format!("x{}", converted.len()), target);
        }
        Ok(converted)
    }

    /// Returns the type that an argument of `source` gets for a `parameter` without variables.
    fn find_parameter_type(&self, parameter: &str, source: &TrinoType) -> Option<TrinoType> {
        match (parameter, source) {
            ("any" | "function", _) | ("char", Char { .. }) => Some(source.clone()),
            _ if contains_char(source) => {
                self.find_parameter_type(parameter, &erase_chars(source.clone()))
            }
            ("decimal", Decimal(..))
            | ("float", Real | Double)
            | ("varchar" | "pattern", Varchar(_))
            | ("time", Time(_))
            | ("timestamp", Timestamp(_)) => Some(source.clone()),
            ("integral", _) if source.is_integer() => Some(source.clone()),
            ("integral", Unknown) => Some(TinyInt),
            ("varchar" | "pattern", Unknown) => Some(Varchar(Some(0))),
            ("timestamp", Unknown | Date) => Some(Timestamp(0)),
            ("timestamptz" | "zoned", _) => self.get_zoned_type(source),
            ("temporal", Date | Time(_) | Timestamp(_) | TimestampTz(..))
            | ("interval", IntervalDayToSecond | IntervalYearToMonth) => Some(source.clone()),
            ("temporal", Unknown) => Some(Date),
            ("char" | "decimal" | "float" | "varchar" | "time" | "timestamp", _) => None,
            _ if is_generic(parameter) => None,
            _ => TrinoType::parse(parameter)
                .ok()
                .filter(|target| self.find_supertype(source, target).as_ref() == Some(target)),
        }
    }

    /// Widens the `variables` of `pattern` so that a value of `source` converts to it.
    fn match_pattern(
        &self,
        pattern: &str,
        source: &TrinoType,
        variables: &mut Variables,
    ) -> Option<()> {
        let Some((name, parts)) = pattern.strip_suffix(')').and_then(|it| it.split_once('('))
        else {
            let variable = variables.entry(pattern.to_owned()).or_insert(Unknown);
            let mut common = self.find_supertype(variable, source)?;
            if matches!(pattern, "C" | "K") {
                copy_chars(&mut common, variable);
            }
            if pattern == "C" {
                copy_chars(&mut common, source);
            }
            *variable = common;
            return Some(());
        };
        let parts = if name == "array" { vec![parts] } else { parts.split(',').collect() };
        let sources = match (name, source) {
            (_, Unknown) => vec![source; parts.len()],
            ("array", Array(_)) | ("map", Map(..)) | ("row", Row(_)) => source.list_parts(),
            _ => return None,
        };
        (parts.len() == sources.len()).then_some(())?;
        parts
            .into_iter()
            .zip(sources)
            .try_for_each(|(part, source)| self.match_pattern(part, source, variables))
    }
}

/// Returns the type `text`, in which `variables` may occur.
pub(crate) fn instantiate_type(text: &str, variables: &Variables) -> Result<TrinoType> {
    TrinoType::parse_generic(text, &|name| variables.get(name).cloned())
}

fn is_generic(parameter: &str) -> bool {
    parameter.contains(char::is_uppercase)
}
