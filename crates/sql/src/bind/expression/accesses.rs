//! Names, and the fields and subscripts that follow them.

use std::slice;

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{AccessExpr, Expr as Syntax, Ident, Subscript, Value};

use super::skip_parentheses;
use crate::bind::Binder;
use crate::parse::fold_identifier;
use crate::types::{Bound, create_unsupported_error, refuse_dimensions};

impl Binder<'_> {
    pub(super) fn bind_identifier(&mut self, identifier: &Ident) -> Result<Bound> {
        let number = identifier.value.strip_prefix('x').and_then(|it| it.parse::<usize>().ok());
        if let Some((arguments, number)) = self.template_arguments.as_ref().zip(number) {
            return Ok(arguments[number - 1].clone());
        }
        match fold_identifier(identifier).as_str() {
            // The parser takes these calls without parentheses for columns.
            name @ ("current_role" | "current_schema") if identifier.quote_style.is_none() => {
                self.bind_scalar_call(name, Vec::new())
            }
            _ => self.bind_name(slice::from_ref(identifier)),
        }
    }

    /// Binds a column's name, and the names of any fields after it.
    pub(super) fn bind_name(&mut self, parts: &[Ident]) -> Result<Bound> {
        let (column, part_count) = self.resolve_name(parts)?;
        parts[part_count..]
            .iter()
            .try_fold(column, |value, it| self.typer.bind_field(value, &fold_identifier(it)))
    }

    pub(super) fn bind_accesses(
        &mut self,
        root: &Syntax,
        accesses: &[AccessExpr],
    ) -> Result<Bound> {
        let (mut value, access_count) = self.bind_access_root(root, accesses)?;
        for (index, access) in accesses.iter().enumerate().skip(access_count) {
            value = match access {
                AccessExpr::Dot(Syntax::Identifier(name)) => {
                    self.typer.bind_field(value, &fold_identifier(name))?
                }
                AccessExpr::Dot(key @ Syntax::Value(_))
                | AccessExpr::Subscript(Subscript::Index { index: key }) => {
                    if !matches!(
                        accesses.get(index + 1),
                        Some(AccessExpr::Subscript(Subscript::Index { .. }))
                    ) {
                        refuse_dimensions("a single subscript", &value)?;
                    }
                    let key = self.bind_expr(key)?;
                    self.typer.bind_subscript(value, key)?
                }
                AccessExpr::Subscript(Subscript::Slice {
                    lower_bound,
                    upper_bound,
                    stride: None,
                }) => {
                    let (start, stop) =
                        (self.bind_exprs(lower_bound)?.pop(), self.bind_exprs(upper_bound)?.pop());
                    self.typer.bind_slice(value, start, stop)?
                }
                _ => return Err(create_unsupported_error(format!("the access {access}"))),
            };
        }
        Ok(value)
    }

    /// Binds `root` together with some of the first `accesses`, whose number it also returns.
    fn bind_access_root(
        &mut self,
        root: &Syntax,
        accesses: &[AccessExpr],
    ) -> Result<(Bound, usize)> {
        // In `t.a[1]`, the parser makes only `t` the root.
        if let (Syntax::Identifier(first), [AccessExpr::Dot(_), ..]) = (root, accesses) {
            let names = accesses.iter().map_while(|access| match access {
                AccessExpr::Dot(Syntax::Identifier(name)) => Some(name),
                _ => None,
            });
            let parts: Vec<_> = [first].into_iter().chain(names).cloned().collect();
            return Ok((self.bind_name(&parts)?, parts.len() - 1));
        }
        if let Syntax::Function(call) = skip_parentheses(root)
            && let [AccessExpr::Subscript(Subscript::Index { index: Syntax::Value(index) }), ..] =
                accesses
            && let Value::Number(digits, _) = &index.value
            && let Ok(position) = digits.parse()
            && let Some(element) = self.bind_aggregated_element(call, position)?
        {
            return Ok((element, 1));
        }
        Ok((self.bind_expr(root)?, 0))
    }
}
