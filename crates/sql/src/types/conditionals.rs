//! `CASE`, `coalesce`, `nullif`, `greatest` and `least`.

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Case, Expr, Operator, lit, try_cast};
use itertools::Itertools;
use shoal_functions::{extrema, floats, lazy_coalesce};

use super::chars::has_mixed_padding;
use super::keys::{get_sort_key, has_comparison_key};
use super::{
    Bound, CharType, Kind, Modifier, SqlType, Typer, call_builtin, call_kernel, create_case,
    create_unsupported_error, list_exprs,
};
use crate::dialects::Dialect;

/// DataFusion plans this many levels of `CASE` and `coalesce` in a time that doubles with each.
const MAX_PLAIN_DEPTH: usize = 3;

impl Typer {
    /// `results` has one value for each condition, and then that of `ELSE` if there is one. With a
    /// `subject`, the conditions are the values that it is compared with.
    pub(crate) fn bind_case(
        &self,
        subject: Option<Bound>,
        mut conditions: Vec<Bound>,
        results: Vec<Bound>,
    ) -> Result<Bound> {
        let mut subject_key = None;
        if let Some(mut subject) = subject {
            // PostgreSQL makes an untyped subject `text`, whose trailing spaces count.
            if subject.is_unknown() && conditions.iter().any(|it| it.get_char_type().is_some()) {
                subject = self.resolve_unknown(subject)?;
            }
            if has_mixed_padding(&subject, &conditions) {
                // A volatile subject must be evaluated once, so it is compared as `text`.
                if !subject.expr.is_volatile() {
                    let compare = |it| self.bind_comparison(subject.clone(), Operator::Eq, it);
                    let tests = conditions.into_iter().map(compare).try_collect()?;
                    return self.bind_case(None, tests, results);
                }
                conditions = conditions.into_iter().map(Bound::trim_char).try_collect()?;
            }
            conditions.push(subject);
            conditions = self.unify_for_comparison(conditions)?;
            for key in conditions.iter_mut().filter(|it| floats::contains_floats(it.get_type())) {
                *key = call_kernel(floats::NORMALIZE, [key.expr.clone()], key.get_type())?;
            }
            subject_key = conditions.pop().map(|key| Box::new(key.expr));
        } else if conditions.iter().any(|it| is_deeply_nested(&it.expr)) {
            // Without a subject, DataFusion also traverses the conditions to derive the nullability.
            subject_key = Some(Box::new(lit(true)));
        }
        // PostgreSQL considers the type of `ELSE` first, which decides among the text types.
        let mut values = results.iter().collect_vec();
        if values.len() > conditions.len()
            && values.iter().any(|it| it.get_text_modifier().is_some())
        {
            values.rotate_right(1);
        }
        let mut sql_type = self.find_common_type(&values, "CASE")?;
        if values.len() == conditions.len() {
            let char_type = sql_type.get_char_type().map(|it| CharType { has_typmod: false, ..it });
            sql_type = sql_type.with_char_type(char_type);
        }
        let results: Vec<_> =
            results.into_iter().map(|it| self.convert_to_common(it, &sql_type)).try_collect()?;
        let mut results =
            results.into_iter().map(|it| Box::new(declare_branch_type(it, &sql_type)));
        let branches =
            conditions.into_iter().map(|it| Box::new(it.expr)).zip(&mut results).collect();
        let expr = Expr::Case(Case::new(subject_key, branches, results.next()));
        drop(results);
        Ok(Bound { expr, sql_type })
    }

    pub(crate) fn bind_coalesce(&self, values: Vec<Bound>) -> Result<Bound> {
        let (values, sql_type) = self.unify(values, "coalesce")?;
        // DataFusion's function becomes a `CASE`, which the fused operators compute.
        let name =
            if values.iter().any(is_deeply_nested) { lazy_coalesce::NAME } else { "coalesce" };
        Ok(Bound { expr: call_builtin(name, values), sql_type })
    }

    /// The result has the type that `=` converts `value` to. That has a variant for any two integers,
    /// any two floats and any two dates or timestamps.
    pub(super) fn bind_nullif(&self, _: &str, [value, other]: [Bound; 2]) -> Result<Bound> {
        let value = match (value.get_kind(), other.get_kind()) {
            (Kind::Integer, Kind::Decimal | Kind::Numeric) => self.convert_to_decimal(value)?,
            (Kind::Integer | Kind::Decimal | Kind::Numeric, Kind::Float) => {
                self.coerce(value, &SqlType::DOUBLE)?
            }
            (Kind::Unknown | Kind::Text, Kind::Text)
                if let Some(other_type) = other.get_char_type()
                    && (value.is_unknown() || value.sql_type.modifier == Modifier::Varchar) =>
            {
                let char_type =
                    CharType { length: None, is_trimmed: false, has_typmod: false, ..other_type };
                self.resolve_unknown(value)?.with_char_type(Some(char_type))
            }
            // The comparison is of `text`.
            (Kind::Text, Kind::Text | Kind::Unknown)
                if value.sql_type.modifier == Modifier::Varchar
                    || value.get_char_type().is_some_and(|it| !it.is_foreign)
                        && self.dialect == Dialect::Postgres
                        && !other.is_unknown()
                        && other.get_text_modifier().is_none() =>
            {
                value.trim_char()?.with_modifier(Modifier::None)
            }
            _ => self.resolve_unknown(self.convert_like(value, &other.sql_type)?)?,
        };
        // DataFusion's function returns the common type, and compares the bits of intervals and floats.
        let keys = self.unify_pair([value.clone(), other.clone()])?;
        if keys[0].get_type() == value.get_type()
            && !has_comparison_key(value.get_type())
            && !value.is_untrimmed_char()
        {
            return Ok(value.map_expr(|_| call_builtin("nullif", list_exprs(keys))));
        }
        let is_equal = self.bind_comparison(value.clone(), Operator::Eq, other)?.expr;
        let null = Bound::create_null(value.get_type())?.expr;
        Ok(value.map_expr(|value| create_case(is_equal, null, Some(value))))
    }

    /// Binds the function `name`, which is `greatest` or `least`.
    pub(super) fn bind_extremum(&self, name: &str, values: Vec<Bound>) -> Result<Bound> {
        let (values, sql_type) = self.unify(values, name)?;
        if sql_type.data_type.is_nested() {
            return Err(create_unsupported_error(format!("{name} of arrays or rows")));
        }
        let element = Bound::create_element(sql_type.clone());
        let expr = match get_sort_key(&element)? {
            // Among equal values, such as 1.0 and 1.00, PostgreSQL returns the first.
            Expr::ScalarFunction(key)
                if self.dialect == Dialect::Postgres || sql_type.kind != Kind::Float =>
            {
                let key_marker = key.args[key.args.len() - 1].clone();
                let arguments = values.into_iter().chain([lit(name), lit(key.name()), key_marker]);
                extrema::SELECT.call(arguments, &sql_type.data_type)?
            }
            _ => call_builtin(name, values),
        };
        Ok(Bound { expr, sql_type })
    }
}

/// DataFusion traverses a branch of `CASE` once for its type and again for its nullability. `TRY_CAST`
/// states both, and is not evaluated if the operand already has its type.
fn declare_branch_type(branch: Expr, sql_type: &SqlType) -> Expr {
    if is_deeply_nested(&branch) { try_cast(branch, sql_type.data_type.clone()) } else { branch }
}

fn is_deeply_nested(operand: &Expr) -> bool {
    has_conditional_depth(operand, MAX_PLAIN_DEPTH)
}

/// Returns whether a path from `expr` to a leaf has at least `depth` conditional expressions.
fn has_conditional_depth(expr: &Expr, depth: usize) -> bool {
    let is_conditional = match expr {
        Expr::ScalarFunction(call) => call.func.short_circuits(),
        _ => matches!(expr, Expr::Case(_)),
    };
    let remaining_depth = depth - usize::from(is_conditional);
    let search = |child: &Expr| match has_conditional_depth(child, remaining_depth) {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    };
    remaining_depth == 0 || matches!(expr.apply_children(search), Ok(TreeNodeRecursion::Stop))
}
