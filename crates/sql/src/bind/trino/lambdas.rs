//! Variables, lambdas and `TRY`. The kernels are in [`shoal_functions::trino::lambdas`].

use std::mem;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::logical_expr::{Expr, ident};
use datafusion::sql::sqlparser::ast::{Expr as Syntax, LambdaFunction};
use itertools::Itertools;
use shoal_functions::trino::lambdas::encode_body;
use shoal_functions::volatile::NUMBERED_CALL;

use crate::bind::keys::remove_spellings;
use crate::bind::{Binder, create_invalid_error};
use crate::dialects::Dialect;
use crate::types::trino::{TrinoType, call_trino_kernel, create_operand_error};
use crate::types::{AggregateCall, Bound, SqlType, call_kernel};

/// How often the state of `reduce` may get more parts. One that holds itself would never stop.
const MAX_STATE_NESTING_COUNT: usize = 2;

/// What an expression can read besides columns.
#[derive(Clone, Default)]
pub(in crate::bind) struct Environment {
    /// The parameters of the enclosing lambdas or definition, the innermost last.
    pub(super) variables: Vec<(String, Argument)>,
    /// Whether the expression is part of a function's definition.
    pub(in crate::bind) is_in_definition: bool,
    /// The call of the aggregate that the definition defines.
    pub(super) aggregate_call: Option<Arc<AggregateCall>>,
    /// The column that stands for each parameter of the bodies that are being bound.
    pub(super) parameters: Vec<Bound>,
}

/// A value, or a lambda with NULL as its `value`.
#[derive(Clone)]
pub(super) struct Argument {
    pub(super) value: Bound,
    pub(super) lambda: Option<Arc<Closure>>,
}

/// A lambda, and the environment in which it was written.
pub(super) struct Closure {
    syntax: LambdaFunction,
    environment: Environment,
}

impl From<Bound> for Argument {
    fn from(value: Bound) -> Self {
        Self { value, lambda: None }
    }
}

impl Environment {
    fn find_variable(&self, name: &str) -> Option<&Argument> {
        self.variables.iter().rfind(|it| it.0 == name).map(|it| &it.1)
    }

    pub(super) fn find_value(&self, name: &str) -> Option<&Bound> {
        self.find_variable(name).map(|it| &it.value)
    }

    pub(super) fn find_lambda(&self, name: &str) -> Option<Arc<Closure>> {
        self.find_variable(name)?.lambda.clone()
    }
}

impl Binder<'_> {
    pub(in crate::bind) fn run_in_environment<T>(
        &mut self,
        environment: Environment,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = mem::replace(&mut self.environment, environment);
        let result = bind(self);
        self.environment = outer;
        result
    }

    pub(super) fn bind_trino_argument(&mut self, argument: &Syntax) -> Result<Argument> {
        let Syntax::Lambda(syntax) = argument else {
            return self.bind_expr(argument).map(Argument::from);
        };
        let closure = Closure { syntax: syntax.clone(), environment: self.environment.clone() };
        Ok(Argument {
            value: Bound::from_value(ScalarValue::Null),
            lambda: Some(Arc::new(closure)),
        })
    }

    /// Binds the body of `lambda` with `arguments` in place of its parameters.
    pub(super) fn apply_lambda(
        &mut self,
        lambda: &Closure,
        arguments: Vec<Bound>,
    ) -> Result<Bound> {
        if lambda.syntax.params.len() != arguments.len() {
            return Err(create_invalid_error(format!(
                "the lambda {} must have {} parameters",
                lambda.syntax,
                arguments.len()
            )));
        }
        let mut environment = Environment {
            parameters: self.environment.parameters.clone(),
            ..lambda.environment.clone()
        };
        environment.variables.extend(
            lambda
                .syntax
                .params
                .iter()
                .zip(arguments)
                .map(|(parameter, it)| (parameter.name.value.clone(), it.into())),
        );
        self.run_in_environment(environment, |binder| binder.bind_expr(&lambda.syntax.body))
    }

    pub(super) fn bind_try_call(&mut self, operand: &Syntax) -> Result<Bound> {
        let value = self.bind_expr(operand)?;
        let (body, captures) = self.close_body(value.expr, &[])?;
        let expr =
            call_trino_kernel("try", [body].into_iter().chain(captures), TrinoType::Unknown)?.expr;
        Ok(Bound {
            expr: replace_return_type(expr, &value.sql_type.data_type)?,
            sql_type: value.sql_type,
        })
    }

    /// Binds `transform(array, lambda)`, `reduce(array, state, lambda)`, or another such kernel.
    pub(super) fn bind_higher_order(
        &mut self,
        name: &str,
        mut arguments: Vec<Argument>,
    ) -> Result<Bound> {
        let (Some(lambda), Some(element_type)) = (
            arguments.pop().and_then(|it| it.lambda),
            arguments[0].value.sql_type.get_element_type(),
        ) else {
            return internal_err!("{name} takes an array and a lambda");
        };
        let mut values = arguments.into_iter().map(|it| it.value).collect_vec();
        let mut nesting_count = 0;
        let (parameters, body, result_type) = match name {
            "reduce" => loop {
                // The type of the state grows until it holds the lambda's result.
                let state_type = values[1].get_trino_type();
                let (parameters, body) = self.bind_lambda_body(
                    &lambda,
                    vec![SqlType::from_trino_type(state_type.clone()), element_type.clone()],
                )?;
                let common = self
                    .typer
                    .find_common_trino_type([&values[1], &body], "the state of reduce")?;
                nesting_count += usize::from(count_parts(&common) > count_parts(&state_type));
                if nesting_count > MAX_STATE_NESTING_COUNT {
                    return Err(create_operand_error("the state of reduce", [&values[1], &body]));
                }
                values[1] = self.typer.convert_trino(values[1].clone(), &common)?;
                match (&common, &state_type) {
                    _ if common == state_type => {
                        break (parameters, self.typer.convert_trino(body, &common)?, common);
                    }
                    (TrinoType::Varchar(_), TrinoType::Varchar(_)) => {
                        values[1] =
                            self.typer.convert_trino(values[1].clone(), &TrinoType::VARCHAR)?
                    }
                    _ => {}
                }
            },
            "array_sort_by" => {
                let (parameters, body) = self.bind_lambda_body(&lambda, vec![element_type; 2])?;
                if !(body.get_trino_type().is_integer() || body.is_unknown()) {
                    return Err(create_operand_error("the comparator of array_sort", [&body]));
                }
                let body = self.typer.convert_trino(body, &TrinoType::BigInt)?;
                (parameters, body, values[0].get_trino_type())
            }
            _ => {
                let (parameters, body) = self.bind_lambda_body(&lambda, vec![element_type])?;
                let (body_type, result_type) = match body.get_trino_type() {
                    body_type if name == "transform" => {
                        (body_type.clone(), body_type.create_array_type())
                    }
                    TrinoType::Boolean | TrinoType::Unknown if name == "any_match" => {
                        (TrinoType::Boolean, TrinoType::Boolean)
                    }
                    TrinoType::Boolean | TrinoType::Unknown => {
                        (TrinoType::Boolean, values[0].get_trino_type())
                    }
                    _ => {
                        return Err(create_operand_error(
                            &format!("the lambda of {name}"),
                            [&body],
                        ));
                    }
                };
                (parameters, self.typer.convert_trino(body, &body_type)?, result_type)
            }
        };
        let array_type = values[0].sql_type.clone();
        let (body, captures) = self.close_body(body.expr, &parameters)?;
        let result = call_trino_kernel(
            name,
            [body].into_iter().chain(values.into_iter().map(|it| it.expr)).chain(captures),
            result_type,
        )?;
        match name {
            "array_sort_by" | "filter" => Ok(Bound {
                expr: replace_return_type(result.expr, &array_type.data_type)?,
                sql_type: array_type,
            }),
            _ => Ok(result),
        }
    }

    /// Returns a column for each of `parameter_types`, and the body of `lambda` that reads them.
    fn bind_lambda_body(
        &mut self,
        lambda: &Closure,
        parameter_types: Vec<SqlType>,
    ) -> Result<(Vec<Bound>, Bound)> {
        let mut environment = self.environment.clone();
        let parameters = parameter_types.into_iter().zip(environment.parameters.len()..);
        let parameters = parameters
            .map(|(sql_type, number)| Bound {
                expr: ident(format!("$parameter#{number}")),
                sql_type,
            })
            .collect_vec();
        environment.parameters.extend(parameters.clone());
        let body = self.run_in_environment(environment, |binder| {
            binder.apply_lambda(lambda, parameters.clone())
        })?;
        Ok((parameters, body))
    }

    /// Calls [`close_body`] with the columns and the lambdas' parameters that are in scope.
    fn close_body(&self, body: Expr, parameters: &[Bound]) -> Result<(Expr, Vec<Expr>)> {
        close_body(body, parameters, |column| {
            let mut outer_parameters = self.environment.parameters.iter();
            let parameter = outer_parameters.find(|it| it.expr.try_as_col() == Some(column));
            parameter
                .map(Bound::get_type)
                .or_else(|| self.get_scope().find_column_type(column))
                .cloned()
        })
    }
}

fn count_parts(value_type: &TrinoType) -> usize {
    value_type.list_parts().into_iter().map(|it| 1 + count_parts(it)).sum()
}

/// Returns `body` as a literal, and the values that it captures. Its first columns are the `parameters`.
pub(in crate::bind) fn close_body(
    body: Expr,
    parameters: &[Bound],
    find_column_type: impl Fn(&Column) -> Option<DataType>,
) -> Result<(Expr, Vec<Expr>)> {
    let mut inputs =
        parameters.iter().map(|it| (it.expr.clone(), it.get_type().clone())).collect_vec();
    let replace_input = |node: Expr| {
        let index = match inputs.iter().position(|it| it.0 == node) {
            Some(index) => index,
            None if NUMBERED_CALL.is_called_by(&node) && !parameters.is_empty() => {
                return Err(Dialect::Trino.wrap_refusal("a random value in a lambda"));
            }
            None => {
                let Some(data_type) = find_captured_type(&node, &find_column_type)? else {
                    return Ok(Transformed::no(node));
                };
                inputs.push((node, data_type));
                inputs.len() - 1
            }
        };
        Ok(Transformed::new(ident(format!("#{index}")), true, TreeNodeRecursion::Jump))
    };
    let body = remove_spellings(body).transform_down(replace_input).data()?;
    let fields = inputs
        .iter()
        .enumerate()
        .map(|(index, it)| Field::new(format!("#{index}"), it.1.clone(), true));
    Ok((
        encode_body(body, fields.collect())?,
        inputs.into_iter().skip(parameters.len()).map(|it| it.0).collect(),
    ))
}

/// Returns the type of `node` if it is computed outside a body.
fn find_captured_type(
    node: &Expr,
    find_column_type: impl Fn(&Column) -> Option<DataType>,
) -> Result<Option<DataType>> {
    Ok(Some(match node {
        Expr::Column(column) => find_column_type(column)
            .ok_or_else(|| internal_datafusion_err!("column {column} has no type"))?,
        Expr::OuterReferenceColumn(field, _) => field.data_type().clone(),
        Expr::ScalarSubquery(query) => query.subquery.schema().field(0).data_type().clone(),
        Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => DataType::Boolean,
        _ if NUMBERED_CALL.is_called_by(node) => {
            Bound::from_kernel_call(node.clone())?.sql_type.data_type
        }
        _ => return Ok(None),
    }))
}

/// Makes `call` of a kernel return exactly `data_type`, which may be that of a table's column.
fn replace_return_type(call: Expr, data_type: &DataType) -> Result<Expr> {
    let Expr::ScalarFunction(mut call) = call else { return internal_err!("expected a call") };
    let kernel = shoal_functions::find_kernel(call.name())
        .ok_or_else(|| internal_datafusion_err!("expected a kernel"))?;
    call.args.pop();
    Ok(call_kernel(kernel, call.args, data_type)?.expr)
}
