//! The expressions that keep a declared `numeric(p, s)`, so that a new table's column rounds to it.

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{AccessExpr, Expr, FunctionArg, FunctionArgExpr};
use itertools::Itertools;

use super::Binder;
use super::expression::functions::{get_function_name, list_arguments};
use crate::ColumnRule;
use crate::optimize::plans::grow_stack;
use crate::types::get_decimal_type;

impl Binder<'_> {
    /// Returns the declared type of `expr`, or of its elements. As in PostgreSQL, a subscript keeps it, and so
    /// does a choice among values that all have it.
    pub(super) fn find_declared_decimal(&mut self, expr: &Expr) -> Option<DataType> {
        let is_fixed = |rule| rule == Some(ColumnRule::FixedScale(true));
        let operands = match expr {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => {
                let value = self.bind_expr(expr).ok()?;
                let is_declared = is_fixed(self.find_column_rule(expr, &value));
                return get_decimal_type(value.get_type()).filter(|_| is_declared);
            }
            Expr::Cast { data_type, .. } if is_fixed(ColumnRule::from_type_name(data_type)) => {
                return get_decimal_type(&self.typer.resolve_type_name(data_type).ok()?);
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                let accesses =
                    access_chain.iter().filter(|it| !matches!(it, AccessExpr::Subscript(_)));
                match (&**root, &accesses.collect_vec()[..]) {
                    (_, []) => vec![&**root],
                    (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column))]) => {
                        let names = vec![table.clone(), column.clone()];
                        return self.find_declared_decimal(&Expr::CompoundIdentifier(names));
                    }
                    _ => return None,
                }
            }
            Expr::Nested(inner) => vec![&**inner],
            Expr::Array(array) => array.elem.iter().collect(),
            Expr::Case { conditions, else_result: Some(otherwise), .. } => {
                conditions.iter().map(|it| &it.result).chain([&**otherwise]).collect()
            }
            Expr::Function(call) => {
                let value_count = match get_function_name(call).as_str() {
                    "coalesce" | "greatest" | "least" => usize::MAX,
                    "nullif" => 1,
                    _ => return None,
                };
                let values = list_arguments(call).iter().take(value_count).map(|it| match it {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                    _ => None,
                });
                values.collect::<Option<_>>()?
            }
            _ => return None,
        };
        let mut types =
            operands.into_iter().map(|it| grow_stack(|| self.find_declared_decimal(it)));
        types.all_equal_value().ok()?
    }
}
