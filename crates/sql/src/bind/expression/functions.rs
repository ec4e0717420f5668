//! Calls of scalar and set-returning functions.

use std::mem;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{
    self, DuplicateTreatment, Expr as Syntax, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use crate::bind::{Binder, CallKind, create_invalid_error, wrap_parse_error};
use crate::dialects::Dialect;
use crate::optimize::plans::any_node;
use crate::parse::{MAX_SQL_BYTES, fold_identifier, fold_object_name, parse_definition};
use crate::types::{
    Bound, Definition, Kind, Modifier, Resolution, are_partition_values, create_unsupported_error,
    list_overloads,
};

/// A definition may repeat an argument, so nested calls can grow exponentially. No text has this many
/// operations without that.
const MAX_EXPANDED_NODE_COUNT: usize = MAX_SQL_BYTES / 2;
/// The names of the parameters of `make_interval`, the only function that has named ones.
const INTERVAL_FIELDS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];

/// The most nodes that one call may copy. Nesting calls that repeat an argument is exponential.
const MAX_COPIED_NODE_COUNT: usize = 16_384;
/// No conversion of an argument adds more nodes than this.
const MAX_CONVERSION_NODE_COUNT: usize = 16;

impl Binder<'_> {
    pub(super) fn bind_function(&mut self, call: &ast::Function) -> Result<Bound> {
        let name = get_function_name(call);
        let is_visible = !name.starts_with('$') || self.template_arguments.is_some();
        let definition = match (name.as_str(), &call.args, list_overloads(&name)) {
            ("array", FunctionArguments::Subquery(query), _) => {
                return self.bind_array_subquery(query);
            }
            ("grouping", ..) => None,
            (.., [function, ..]) if is_visible => Some(function.definition),
            _ => {
                return Err(wrap_error(
                    ErrorKind::UndefinedFunction,
                    format!("function {name} does not exist"),
                ));
            }
        };
        use Definition::{Aggregate, OrderedAggregate, OrderedSet, Rows, Window};
        match (definition, list_arguments(call)) {
            (Some(Aggregate(_) | OrderedAggregate(_) | OrderedSet(_) | Window), _) => {
                self.bind_aggregate_call(&name, call)
            }
            _ if has_aggregate_clause(call) => Err(create_invalid_error(format!(
                "function {name} is not an aggregate, so it takes no DISTINCT, ORDER BY, FILTER, WITHIN GROUP, \
                 IGNORE NULLS or OVER"
            ))),
            (Some(Rows(_)), arguments) => {
                let columns = self.bind_call_arguments(CallKind::SetReturning, |it| {
                    it.bind_table_function(&name, arguments)
                })?;
                let Ok((_, array)) = columns.into_iter().flatten().exactly_one() else {
                    return Err(create_unsupported_error(format!(
                        "{name} with several columns outside of FROM"
                    )));
                };
                let Some(element_type) = array.sql_type.get_element_type() else {
                    return internal_err!("the definition of {name} is not an array");
                };
                self.add_set_returning(array, element_type)
            }
            // A literal is converted as soon as it meets its cast, which is before it meets `try`.
            (
                _,
                [
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(Syntax::Cast {
                        expr,
                        data_type,
                        ..
                    })),
                ],
            ) if name == "try" && matches!(**expr, Syntax::Value(_)) => {
                self.bind_cast_syntax(expr, data_type, true)
            }
            (_, arguments) => {
                let arguments = match name.as_str() {
                    "make_interval" => self.bind_interval_fields(arguments)?,
                    _ => self.bind_arguments(arguments)?,
                };
                if definition.is_some() {
                    self.bind_scalar_call(&name, arguments)
                } else {
                    self.bind_grouping_call(arguments)
                }
            }
        }
    }

    /// Binds the scalar function `name`, which has a syntax of its own.
    pub(super) fn bind_call_syntax<'e>(
        &mut self,
        name: &str,
        arguments: impl IntoIterator<Item = &'e Syntax>,
    ) -> Result<Bound> {
        let arguments = self.bind_exprs(arguments)?;
        self.bind_scalar_call(name, arguments)
    }

    /// Calls the scalar function or the operator `name` of the function table.
    pub(crate) fn bind_scalar_call(&mut self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let has_partition_values = are_partition_values(&arguments);
        let argument_node_count: usize = arguments.iter().map(|it| count_nodes(&it.expr)).sum();
        let max_node_count = argument_node_count
            + MAX_CONVERSION_NODE_COUNT * arguments.len()
            + MAX_COPIED_NODE_COUNT;
        let result =
            match self.typer.resolve_call(name, list_overloads(name).iter().copied(), arguments)? {
                Resolution::Bound(result) => result,
                Resolution::Overload(function, arguments) => match function.definition {
                    Definition::Sql(body) => self.bind_template(body, arguments)?,
                    Definition::Volatile(body) => {
                        self.bind_template(body, arguments).and_then(|it| self.add_volatile(it))?
                    }
                    _ => return internal_err!("function {name} is not scalar"),
                },
            };
        if count_nodes(&result.expr) > max_node_count {
            let message = format!("function {name} repeats an argument that is nested too deeply");
            return Err(wrap_error(ErrorKind::LimitExceeded, message));
        }
        Ok(inherit_modifier(result, has_partition_values))
    }

    /// Returns the name of each column of the set-returning function `name`, which is empty if its alias
    /// names it, and the array of its values. Returns `None` if there is no such function.
    pub(crate) fn bind_table_function(
        &mut self,
        name: &str,
        arguments: &[FunctionArg],
    ) -> Result<Option<Vec<(&'static str, Bound)>>> {
        let overloads = list_overloads(name)
            .iter()
            .copied()
            .filter(|it| matches!(it.definition, Definition::Rows(_)));
        if overloads.clone().next().is_none() {
            return Ok(None);
        }
        let arguments = self.bind_arguments(arguments)?;
        // `unnest` has a column for each of its arguments.
        let calls = if name == "unnest" && arguments.len() > 1 {
            arguments.into_iter().map(|it| vec![it]).collect()
        } else {
            vec![arguments]
        };
        let mut arrays = Vec::new();
        for arguments in calls {
            if let Resolution::Overload(function, arguments) =
                self.typer.resolve_call(name, overloads.clone(), arguments)?
                && let Definition::Rows(columns) = function.definition
            {
                for (column_name, body) in columns {
                    arrays.push((*column_name, self.bind_template(body, arguments.clone())?));
                }
            }
        }
        Ok(Some(arrays))
    }

    /// Binds the expression `body`, in which `x1`, `x2` and so on are the `arguments`. Its operators and
    /// functions are PostgreSQL's in every dialect.
    pub(crate) fn bind_template(&mut self, body: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let body = parse_definition(body, Dialect::Postgres).map_err(wrap_parse_error)?;
        let outer_arguments = self.template_arguments.replace(arguments);
        let result = self.bind_expr(&body);
        self.template_arguments = outer_arguments;
        let mut node_count = 0;
        let exceeds_limit = |_: &_| {
            node_count += 1;
            node_count > MAX_EXPANDED_NODE_COUNT
        };
        if result.as_ref().is_ok_and(|value| any_node(&value.expr, exceeds_limit)) {
            let message =
                format!("nested calls expand to over {MAX_EXPANDED_NODE_COUNT} operations");
            return Err(wrap_error(ErrorKind::LimitExceeded, message));
        }
        result
    }

    pub(crate) fn bind_arguments(&mut self, arguments: &[FunctionArg]) -> Result<Vec<Bound>> {
        arguments.iter().map(|argument| self.bind_argument(argument)).collect()
    }

    pub(super) fn bind_argument(&mut self, argument: &FunctionArg) -> Result<Bound> {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.bind_expr(expr),
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => {
                self.bind_whole_row(name)
            }
            _ => Err(create_argument_error(argument)),
        }
    }

    /// Returns all arguments of `make_interval`, by position.
    fn bind_interval_fields(&mut self, arguments: &[FunctionArg]) -> Result<Vec<Bound>> {
        let mut values = INTERVAL_FIELDS.map(|_| None);
        for (position, argument) in arguments.iter().enumerate() {
            let (index, value) = match argument {
                FunctionArg::Unnamed(value) => (Some(position), value),
                FunctionArg::Named { name, arg, .. }
                | FunctionArg::ExprNamed { name: Syntax::Identifier(name), arg, .. } => {
                    (INTERVAL_FIELDS.iter().position(|field| *field == fold_identifier(name)), arg)
                }
                FunctionArg::ExprNamed { arg, .. } => (None, arg),
            };
            let (Some(slot @ None), FunctionArgExpr::Expr(value)) =
                (index.and_then(|it| values.get_mut(it)), value)
            else {
                return Err(create_argument_error(argument));
            };
            *slot = Some(self.bind_expr(value)?);
        }
        Ok(values
            .iter_mut()
            .map(|value| mem::take(value).unwrap_or(Bound::from_value(0.into())))
            .collect())
    }
}

/// Text that is computed only from partition values converts implicitly, as they do.
pub(super) fn inherit_modifier(result: Bound, has_partition_values: bool) -> Bound {
    if has_partition_values
        && result.sql_type.get_element_type().map_or(result.get_kind(), |it| it.kind) == Kind::Text
    {
        result.with_modifier(Modifier::PartitionValue)
    } else {
        result
    }
}

pub(crate) fn get_function_name(call: &ast::Function) -> String {
    let name = fold_object_name(&call.name).join(".");
    name.strip_prefix("pg_catalog.").unwrap_or(&name).to_owned()
}

pub(crate) fn list_arguments(call: &ast::Function) -> &[FunctionArg] {
    if let FunctionArguments::List(list) = &call.args { &list.args } else { &[] }
}

pub(crate) fn count_nodes(expr: &Expr) -> usize {
    let mut node_count = 0;
    let _ = expr.apply(|_| {
        node_count += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    node_count
}

pub(crate) fn has_aggregate_clause(call: &ast::Function) -> bool {
    matches!(&call.args, FunctionArguments::List(list)
        if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) || !list.clauses.is_empty())
        || call.filter.is_some()
        || call.null_treatment.is_some()
        || call.over.is_some()
        || !call.within_group.is_empty()
}

fn create_argument_error(argument: &FunctionArg) -> DataFusionError {
    wrap_error(
        ErrorKind::UndefinedFunction,
        format!("the function does not take the argument {argument}"),
    )
}
