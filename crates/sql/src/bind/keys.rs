//! Matches the keys of `GROUP BY`, `ORDER BY`, `DISTINCT ON` and windows with other expressions.

use std::borrow::Cow;
use std::mem;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use shoal_functions::volatile::NUMBERED_CALL;

use super::scope::Clause;
use super::views::origins::check_positions;
use super::{Binder, OutputColumn, create_invalid_error};
use crate::optimize::plans::get_subquery_mut;
use crate::optimize::plans::is_same_expr;
use crate::parse::{fold_identifier, fold_object_name};
use crate::types::keys::get_sorted_value;
use crate::types::{Bound, Kind, TEXT};

/// The select items, followed by the keys that equal none of them. A key is an index into this list,
/// so two equal select items can be different keys.
pub(super) struct Targets {
    pub(super) columns: Vec<OutputColumn>,
    pub(super) output_count: usize,
}

impl Targets {
    pub(super) fn new(columns: Vec<OutputColumn>) -> Self {
        Self { output_count: columns.len(), columns }
    }

    pub(super) fn get_expr(&self, index: usize) -> &Expr {
        &self.columns[index].value.expr
    }
}

impl Binder<'_> {
    /// Returns the index of the target that `key` denotes by position, by name or as an expression.
    pub(super) fn resolve_key(&mut self, key: &ast::Expr, targets: &mut Targets) -> Result<usize> {
        let (clause, outputs) = (self.get_scope().clause, &targets.columns[..targets.output_count]);
        let mut index = None;
        match skip_parentheses(key) {
            ast::Expr::Identifier(name) => {
                let name = fold_identifier(name);
                if clause != Clause::GroupBy || !self.has_input_column(&name) {
                    index = self.find_output_index(outputs, &name)?;
                }
            }
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(text, _), .. })
                if text.bytes().all(|it| it.is_ascii_digit()) =>
            {
                let position =
                    text.parse::<usize>().ok().filter(|it| (1..=outputs.len()).contains(it));
                let position = position.ok_or_else(|| {
                    let clause = clause.get_name();
                    create_invalid_error(format!(
                        "{clause} position {text} is not in the select list"
                    ))
                })?;
                check_positions(&outputs[..position])?;
                index = Some(position - 1);
            }
            _ => {}
        }
        let index = match index {
            Some(index) => index,
            None => self.add_target(key, targets)?,
        };
        self.resolve_unknown_key(&mut targets.columns[index].value)?;
        Ok(index)
    }

    /// An untyped key is the same as its cast to `text`.
    pub(super) fn resolve_unknown_key(&self, key: &mut Bound) -> Result<()> {
        if key.is_unknown() {
            *key = self.typer.resolve_unknown(key.clone())?;
            if key.get_kind() == Kind::Text {
                *key = key.clone().cast_to(&TEXT);
            }
        }
        Ok(())
    }

    fn add_target(&mut self, key: &ast::Expr, targets: &mut Targets) -> Result<usize> {
        let value = self.bind_expr(key)?;
        let exprs = targets.columns.iter().map(|it| &it.value.expr);
        Ok(self.find_equal_key(&value.expr, exprs)?.unwrap_or_else(|| {
            targets.columns.push(OutputColumn::new("key", value));
            targets.columns.len() - 1
        }))
    }

    pub(super) fn is_same_key(&self, left: &Expr, right: &Expr) -> Result<bool> {
        Ok(self.find_equal_key(left, [right])?.is_some())
    }

    /// Returns the index of the first of `keys` that `expr` repeats.
    pub(super) fn find_equal_key<'e>(
        &self,
        expr: &Expr,
        keys: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Option<usize>> {
        let form = self.create_key_form(expr)?;
        for (index, key) in keys.into_iter().enumerate() {
            if mem::discriminant(key) == mem::discriminant(expr)
                && is_same_expr(&*self.create_key_form(key)?, &form)
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns `expr` without the numbers of its volatile calls: a key and its repetitions are one call.
    pub(super) fn create_key_form<'e>(&self, expr: &'e Expr) -> Result<Cow<'e, Expr>> {
        if self.volatile_call_count == 0 {
            return Ok(Cow::Borrowed(expr));
        }
        let remove_number = |node: Expr| match node {
            Expr::ScalarFunction(mut call) if NUMBERED_CALL.is_called_by(&node) => {
                Ok(Transformed::yes(call.args.swap_remove(0)))
            }
            _ => Ok(Transformed::no(node)),
        };
        let form = expr.clone().transform_up(|node| {
            remove_number(rewrite_subquery(node, &mut |it| it.transform_up(remove_number))?)
        });
        form.data().map(Cow::Owned)
    }

    /// Makes each volatile one of `keys` the same call as the first equal one of `values` or `keys`.
    pub(super) fn share_volatile_keys<'e>(
        &self,
        keys: impl IntoIterator<Item = &'e mut Expr>,
        values: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<()> {
        let mut candidates = Vec::from_iter(values);
        for key in keys.into_iter().filter(|key| key.is_volatile()).map(get_sorted_value) {
            match self.find_equal_key(key, candidates.iter().copied())? {
                Some(index) => key.clone_from(candidates[index]),
                None => candidates.push(key),
            }
        }
        Ok(())
    }

    /// Keeps apart the expressions that PostgreSQL tells apart but that bind alike, such as `mod(n, 2)`
    /// and `n % 2`, or `n % $1` and `n % $2` for equal values. That matters only for the keys of
    /// grouping sets. The spelling is an alias, which grouping removes.
    pub(crate) fn attach_spelling(&self, source: &ast::Expr, value: Bound) -> Bound {
        if !self.get_scope().keeps_spellings || !value.expr.any_column_refs() {
            return value;
        }
        let spelling = match source {
            ast::Expr::Cast {
                data_type: ast::DataType::Varchar(_) | ast::DataType::CharacterVarying(_),
                ..
            } => "varchar".to_owned(),
            ast::Expr::Function(call) => {
                let mut spelling = fold_object_name(&call.name).pop().unwrap_or_default();
                if let ast::FunctionArguments::List(list) = &call.args {
                    for argument in &list.args {
                        if let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(it)) = argument
                        {
                            spelling += get_parameter_name(it);
                        }
                    }
                }
                spelling
            }
            ast::Expr::BinaryOp { left, right, .. }
            | ast::Expr::AtTimeZone { timestamp: left, time_zone: right } => {
                [left, right].map(|it| get_parameter_name(it)).concat()
            }
            _ => return value,
        };
        match spelling.as_str() {
            // The merged column of a full join is a `coalesce` without a spelling.
            "" | "coalesce" => value,
            _ => value.map_expr(|expr| expr.alias(spelling)),
        }
    }
}

/// Returns `$n` if `expr` is that parameter or a cast of it, and otherwise an empty string.
fn get_parameter_name(expr: &ast::Expr) -> &str {
    match expr {
        ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => get_parameter_name(inner),
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => name,
        _ => "",
    }
}

pub(super) fn remove_spellings(expr: Expr) -> Expr {
    expr.unalias_nested().data
}

fn skip_parentheses(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { skip_parentheses(inner) } else { expr }
}

/// If `node` is a subquery, applies `rewrite` to each expression of its plan, at any depth.
pub(super) fn rewrite_subquery(
    mut node: Expr,
    rewrite: &mut dyn FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Expr> {
    if let Some(nested) = get_subquery_mut(&mut node) {
        let plan: LogicalPlan = Arc::unwrap_or_clone(mem::take(&mut nested.subquery));
        let plan = plan.transform_up_with_subqueries(|it| it.map_expressions(&mut *rewrite))?;
        nested.subquery = Arc::new(plan.data);
    }
    Ok(node)
}
