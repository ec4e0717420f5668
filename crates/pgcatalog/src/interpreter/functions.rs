//! Dispatches a function call.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use itertools::Itertools;
use shoal_core::Result;
use shoal_sql::names::{fold_identifier, fold_object_name};

use super::aggregates::AGGREGATES;
use super::expressions::{pack_columns, pack_row};
use super::generators::GENERATORS;
use super::{Compiler, Expression, Position, Relation, create_unsupported_error};
use crate::functions::{find_constant_function, find_function};
use crate::value::{Column, SqlType, Value, reserve_copies};

impl Compiler {
    /// Returns `None` if the function is left to the dialect.
    pub(super) fn compile_function(&mut self, function: &Function) -> Result<Option<Expression>> {
        let name = fold_object_name(&function.name).pop().unwrap_or_default();
        let arguments = match &function.args {
            FunctionArguments::Subquery(query) if name == "array" => {
                return self.compile_array_subquery(query).map(Some);
            }
            FunctionArguments::List(list)
                if let Some(parts) = find_true_type_column(&name, &list.args) =>
            {
                return self.resolve_column(&parts).map(Some);
            }
            FunctionArguments::List(list) => list_arguments(&list.args)?,
            _ => return Ok(None),
        };
        if function.over.is_some() {
            return self.compile_window(&name, function).map(Some);
        }
        if AGGREGATES.contains(&name.as_str()) {
            return self.compile_aggregate(&name, function, &arguments).map(Some);
        }
        if GENERATORS.contains(&name.as_str()) {
            let arguments = self.compile_all(arguments)?;
            let generator = self.compile_generator(&name, arguments)?;
            return self.add_generator(generator).map(Some);
        }
        self.compile_scalar_function(&name, &arguments)
    }

    /// Also accepts a function that is not set-returning, whose result is one row.
    pub(super) fn compile_table_function(
        &mut self,
        name: &str,
        arguments: &[&Expr],
    ) -> Result<Relation> {
        if GENERATORS.contains(&name) {
            let arguments = self.compile_all(arguments.iter().copied())?;
            return self.compile_generator(name, arguments);
        }
        let value = match self.compile_scalar_function(name, arguments)? {
            Some(value) => value,
            // As a table it has a row for each element of its value.
            None if name == "range" => return Err(create_unsupported_error("range in FROM")),
            None => {
                let operands = self.compile_all(arguments.iter().copied())?;
                let name = name.replace('"', "\"\"");
                let template = format!("\"{name}\"({})", operands.iter().map(|_| "x").join(", "));
                self.delegate_template(&template, operands)?
            }
        };
        let column = Column { name: name.to_owned(), sql_type: value.sql_type.clone() };
        Ok(Relation::new(vec![column], move |frame| Ok(vec![[value.evaluate(frame)?].into()])))
    }

    fn add_generator(
        &mut self,
        Relation { columns, produce_rows }: Relation,
    ) -> Result<Expression> {
        let sql_type = pack_columns(&columns);
        let packed = Relation::new(Vec::new(), move |frame| {
            produce_rows(frame)?.iter().map(|row| Ok([pack_row(row)?].into())).collect()
        });
        let slot = self.allocate_slot()?;
        self.get_scope()?.generators.push((slot, packed));
        Ok(self.read_position(Position { level: self.get_level(), slot, index: 0 }, sql_type))
    }

    fn compile_scalar_function(
        &mut self,
        name: &str,
        arguments: &[&Expr],
    ) -> Result<Option<Expression>> {
        let (exprs, context) = (arguments.iter().copied(), self.context.clone());
        Ok(Some(match (name, arguments.len()) {
            ("coalesce", _) => {
                let (operands, sql_type) = self.compile_unified(exprs)?;
                Expression::from_closure(sql_type, move |frame| {
                    let mut values = operands.iter().map(|operand| operand.evaluate(frame));
                    values.find(|value| *value != Ok(Value::Null)).unwrap_or(Ok(Value::Null))
                })
            }
            ("nullif", 2) => {
                let operands = self.compile_all(exprs)?;
                if operands.iter().any(|operand| operand.sql_type.get_other_type().is_some()) {
                    return self.delegate_template("nullif(x, y)", operands).map(Some);
                }
                let (operands, sql_type) = self.unify_types(operands)?;
                Expression::from_call(sql_type, operands, |values| {
                    Ok((values[0] != values[1]).then(|| values[0].clone()).into())
                })
            }
            ("array_lower" | "array_upper", 2) => {
                let is_lower = name == "array_lower";
                Expression::from_call(SqlType::Integer, self.compile_all(exprs)?, move |values| {
                    let array = values[0]
                        .as_array()
                        .filter(|it| !it.is_empty() && values[1] == 1_i64.into());
                    Ok(array.map(|array| if is_lower { 1 } else { array.len() as i64 }).into())
                })
            }
            _ if let Some((sql_type, value)) = find_constant_function(name) => {
                self.compile_all(exprs)?;
                Expression::from_value(sql_type, value)
            }
            (_, count) if let Some(function) = find_function(name, count) => {
                let operands = exprs.zip(&function.parameter_types);
                let operands = operands.map(|(expr, sql_type)| self.compile_as(expr, sql_type));
                let (operands, evaluate) = (operands.try_collect()?, function.evaluate);
                let create_call = if function.is_strict {
                    Expression::from_strict_call
                } else {
                    Expression::from_call
                };
                create_call(function.return_type, operands, move |it: &[Value]| {
                    reserve_copies(it)?;
                    evaluate(&context, it)
                })
            }
            _ => return Ok(None),
        }))
    }
}

/// Returns the column that `_pg_truetypid(a.*, t.*)` or `_pg_truetypmod(a.*, t.*)` equals, since no
/// type is a domain.
fn find_true_type_column(name: &str, arguments: &[FunctionArg]) -> Option<[String; 2]> {
    let column = match name {
        "_pg_truetypid" => "atttypid",
        "_pg_truetypmod" => "atttypmod",
        _ => return None,
    };
    let table = match arguments {
        [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)), _] => {
            fold_object_name(table).pop()?
        }
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Identifier(table))), _] => {
            fold_identifier(table)
        }
        _ => return None,
    };
    Some([table, column.to_owned()])
}

/// The `*` of `count(*)` is no argument.
pub(super) fn list_arguments(arguments: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let exprs = arguments.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(Ok(expr)),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => None,
        _ => Some(Err(create_unsupported_error(format!("the argument {argument}")))),
    });
    exprs.collect()
}
