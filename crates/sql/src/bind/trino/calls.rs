//! Calls of the functions in Trino's [table](crate::types::trino::Function).

use std::mem;

use datafusion::common::{Result, internal_err};
use datafusion::sql::sqlparser::ast::{self, Expr as Syntax, FunctionArg, FunctionArgExpr};
use itertools::Itertools;

use super::lambdas::{Argument, Environment};
use crate::bind::expression::functions::{get_function_name, has_aggregate_clause, list_arguments};
use crate::bind::{Binder, CallKind, create_invalid_error, wrap_parse_error};
use crate::dialects::Dialect;
use crate::parse::parse_definition;
use crate::types::trino::{
    Definition, Function, TrinoType, call_trino_kernel, create_operand_error, instantiate_type,
    list_overloads,
};
use crate::types::{AggregateCall, Bound, list_exprs};

/// An overload, its converted arguments, and the type of its result unless the definition decides that.
struct Resolution {
    function: &'static Function,
    arguments: Vec<Argument>,
    result_type: Option<TrinoType>,
}

impl Binder<'_> {
    pub(super) fn bind_trino_call(&mut self, call: &ast::Function) -> Result<Bound> {
        let name = get_function_name(call);
        let is_visible = !name.starts_with('$') || self.environment.is_in_definition;
        if list_overloads(&name).first().is_some_and(|it| it.reads_rows()) && is_visible {
            return self.bind_trino_aggregate(&name, call);
        } else if !is_visible || has_aggregate_clause(call) {
            return Err(
                Dialect::Trino.wrap_refusal(format!("the aggregate or window function {name}"))
            );
        }
        if matches!(name.as_str(), "json_array" | "json_object") {
            return self.bind_json_constructor(&name, list_arguments(call));
        }
        let get_expr = |argument: &'_ FunctionArg| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(_)) => Ok(()),
            _ => Err(Dialect::Trino.wrap_refusal(format!("the argument {argument} of {name}"))),
        };
        list_arguments(call).iter().try_for_each(get_expr)?;
        let operands = list_arguments(call)
            .iter()
            .filter_map(|it| {
                if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = it {
                    Some(expr)
                } else {
                    None
                }
            })
            .collect_vec();
        match (name.as_str(), &operands[..]) {
            ("try", [operand]) => self.bind_try_call(operand),
            ("grouping", _) => self.bind_exprs(operands).and_then(|it| self.bind_grouping_call(it)),
            (
                "json_exists" | "json_query" | "json_value",
                [input, path, Syntax::Value(clauses)],
            ) => {
                let arguments = self.bind_exprs([*input, path])?;
                self.bind_json_call(
                    &name,
                    arguments,
                    &clauses.clone().into_string().unwrap_or_default(),
                )
            }
            ("normalize", [text, Syntax::Identifier(form)]) => self.bind_special_call(
                &name,
                [*text, &Syntax::value(ast::Value::SingleQuotedString(form.value.clone()))],
            ),
            _ if let Some(lambda) = self.environment.find_lambda(&name) => {
                let arguments = self.bind_exprs(operands)?;
                self.apply_lambda(&lambda, arguments)
            }
            _ => {
                let arguments =
                    operands.into_iter().map(|it| self.bind_trino_argument(it)).try_collect()?;
                self.call_with_lambdas(&name, arguments)
            }
        }
    }

    /// Calls the scalar function `name` of the table.
    pub(super) fn call_trino_function(
        &mut self,
        name: &str,
        arguments: Vec<Bound>,
    ) -> Result<Bound> {
        self.call_with_lambdas(name, arguments.into_iter().map(Argument::from).collect())
    }

    fn call_with_lambdas(&mut self, name: &str, arguments: Vec<Argument>) -> Result<Bound> {
        let Resolution { function, arguments, result_type } =
            self.resolve_overload(name, arguments)?;
        let (name, mut values) = (function.get_name(), list_values(&arguments));
        let result = match (function.definition, result_type) {
            (Definition::Kernel, Some(result_type)) => {
                call_trino_kernel(name, list_exprs(values), result_type)?
            }
            (Definition::Postgres(name), Some(result_type)) => self
                .bind_scalar_call(name, values)
                .and_then(|it| self.conform_result(it, result_type))?,
            (Definition::LocalField, Some(result_type)) => {
                let local = self.typer.convert_to_local(values.remove(0))?;
                self.bind_scalar_call(name, vec![local])?.conform_to(result_type)
            }
            (Definition::Rule(rule), result_type) => {
                result_type.into_iter().fold(rule(&self.typer, name, values)?, Bound::conform_to)
            }
            (Definition::Sql(body), result_type) => {
                self.bind_typed_definition(body, arguments, result_type)?
            }
            (Definition::HigherOrder, _) => self.bind_higher_order(name, arguments)?,
            _ => return internal_err!("function {name} is not scalar"),
        };
        self.typer.find_constant_zone(result)
    }

    fn resolve_overload(&mut self, name: &str, mut arguments: Vec<Argument>) -> Result<Resolution> {
        if list_overloads(name).is_empty() {
            return Err(Dialect::Trino.wrap_refusal(format!("function {name}")));
        }
        let mut values = list_values(&arguments);
        for function in list_overloads(name) {
            let Some((parameters, defaults)) = function.split_parameters(arguments.len()) else {
                continue;
            };
            let has_lambdas = parameters
                .iter()
                .zip(&arguments)
                .all(|(parameter, it)| (*parameter == "function") == it.lambda.is_some());
            if !has_lambdas || self.typer.match_parameters(&parameters, &values).is_none() {
                continue;
            }
            for default in defaults {
                values.push(self.bind_definition(default, Vec::new())?);
            }
            let mut variables =
                self.typer.match_parameters(&parameters, &values).unwrap_or_default();
            let values = self.typer.convert_trino_arguments(&parameters, values, &mut variables)?;
            let mut lambdas = arguments.drain(..).map(|it| it.lambda);
            let arguments = values
                .into_iter()
                .map(|value| Argument { value, lambda: lambdas.next().flatten() })
                .collect();
            let result_type = (!function.result.is_empty())
                .then(|| instantiate_type(function.result, &variables))
                .transpose()?;
            return Ok(Resolution { function, arguments, result_type });
        }
        Err(create_operand_error(&format!("function {}", name.trim_start_matches('$')), &values))
    }

    /// Binds the expression `body`, in which `x1`, `x2` and so on are the `arguments`.
    pub(super) fn bind_definition(
        &mut self,
        body: &str,
        arguments: Vec<Argument>,
    ) -> Result<Bound> {
        let body = parse_definition(body, Dialect::Trino).map_err(wrap_parse_error)?;
        let variables = arguments
            .into_iter()
            .zip(1..)
            .map(|(argument, number)| (format!("x{number}"), argument));
        let environment = Environment {
            variables: variables.collect(),
            is_in_definition: true,
            ..self.environment.clone()
        };
        self.run_in_environment(environment, |binder| binder.bind_expr(&body))
    }

    fn bind_typed_definition(
        &mut self,
        body: &str,
        arguments: Vec<Argument>,
        result_type: Option<TrinoType>,
    ) -> Result<Bound> {
        let result = self.bind_definition(body, arguments)?;
        result_type.into_iter().try_fold(result, |result, it| self.typer.convert_trino(result, &it))
    }

    /// Gives the `result` of one of PostgreSQL's functions the type that it has in Trino.
    fn conform_result(&self, result: Bound, result_type: TrinoType) -> Result<Bound> {
        match result_type.is_number() && result.get_kind().is_numeric() {
            true => self.typer.convert_numeric_result(result, result_type),
            false => Ok(result.conform_to(result_type)),
        }
    }

    fn bind_trino_aggregate(&mut self, name: &str, syntax: &ast::Function) -> Result<Bound> {
        if !syntax.within_group.is_empty() && name != "listagg" {
            return Err(create_invalid_error(format!("function {name} takes no WITHIN GROUP")));
        }
        let kind = if syntax.over.is_some() { CallKind::Window } else { CallKind::Aggregate };
        let mut call = self.bind_call_arguments(kind, |it| it.bind_call_clauses(syntax))?;
        let arguments = mem::take(&mut call.arguments).into_iter().map(Argument::from).collect();
        if let Some(outer_call) =
            self.environment.aggregate_call.as_ref().filter(|_| self.environment.is_in_definition)
        {
            call = AggregateCall::clone(outer_call);
        }
        let Resolution { function, arguments, result_type } =
            self.resolve_overload(name, arguments)?;
        let call =
            AggregateCall { name: function.get_name(), arguments: list_values(&arguments), ..call };
        let result = match function.definition {
            Definition::AggregateSql(_)
                if call.is_distinct && !matches!(name, "avg" | "geometric_mean") =>
            {
                return Err(Dialect::Trino.wrap_refusal(format!("DISTINCT in this call of {name}")));
            }
            Definition::AggregateSql(body) => {
                let environment =
                    Environment { aggregate_call: Some(call.into()), ..self.environment.clone() };
                return self.run_in_environment(environment, |binder| {
                    binder.bind_typed_definition(body, arguments, result_type)
                });
            }
            Definition::AggregateRule(rule) => rule(&self.typer, call)?,
            Definition::Aggregate(name) => self.typer.call_postgres_aggregate(name, call)?,
            _ if call.window.is_none() => {
                return Err(create_invalid_error(format!("window function {name} requires OVER")));
            }
            // A bound on an unsigned rank is recognised only without a cast.
            _ if name.ends_with("row_number") || matches!(name, "rank" | "dense_rank") => {
                return self.register_calls(self.typer.call_postgres_aggregate(name, call)?);
            }
            _ => self.typer.call_postgres_aggregate(name, call)?,
        };
        let result = self.register_calls(result)?;
        result_type.into_iter().try_fold(result, |result, it| self.conform_result(result, it))
    }
}

fn list_values(arguments: &[Argument]) -> Vec<Bound> {
    arguments.iter().map(|it| it.value.clone()).collect()
}
