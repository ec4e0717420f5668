//! Subqueries as values, and as the operands of `IN`, `ANY` and `ALL`.

use std::ptr;

use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::{Expr, Operator};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr as Syntax, SetExpr, TableFactor};

use super::{find_operator, negate_if};
use crate::bind::views::origins::check_positions;
use crate::bind::{Binder, BoundQuery, wrap_parse_error};
use crate::dialects::Dialect;
use crate::optimize::is_correlated;
use crate::parse::parse_definition;
use crate::types::Bound;

/// Trino compares a value with the extremes of a subquery, which replaces the `SELECT 1`.
const SUMMARY: &str = "(SELECT ROW(min(v), max(v), count(*), count(v)) FROM (SELECT 1) AS s (v))";

impl Binder<'_> {
    /// Records the conjuncts of a `condition` that filters the rows of a query.
    pub(in crate::bind) fn record_filter_conjuncts(&mut self, condition: &Syntax) {
        let mut pending = vec![condition];
        while let Some(expr) = pending.pop() {
            match expr {
                Syntax::Nested(inner) => pending.push(inner),
                Syntax::BinaryOp { left, op: BinaryOperator::And, right } => {
                    pending.extend([&**left, right]);
                }
                Syntax::InSubquery { .. } | Syntax::AnyOp { .. } => {
                    self.get_scope_mut().filter_conjuncts.push(ptr::from_ref(expr).addr());
                }
                _ => {}
            }
        }
    }

    pub(super) fn bind_trino_subquery(&mut self, query: &ast::Query) -> Result<Bound> {
        let query = self.bind_subquery(query)?;
        let value = self.combine_columns(&query)?;
        let subquery = self.project_query(query, vec![value.clone()])?.into_subquery();
        Ok(value.map_expr(|_| Expr::ScalarSubquery(subquery)))
    }

    /// Several columns are one row.
    fn combine_columns(&self, query: &BoundQuery) -> Result<Bound> {
        match &query.columns[..] {
            [column] => Ok(column.value.clone()),
            columns => check_positions(columns).and(self.typer.bind_trino_row(query.list_values())),
        }
    }

    /// Binds `test`, which is `value [NOT] IN (query)` in any spelling.
    ///
    /// A row or an array that holds NULL is not NULL. Trino looks it up as a whole, except where it
    /// joins by `=`: in a conjunct of a filter, and in a correlated subquery. The conjuncts that are not
    /// written as such are found by [`super::rewrite_filtered_lookups`].
    pub(super) fn bind_trino_membership(
        &mut self,
        test: &Syntax,
        value: &Syntax,
        query: &ast::Query,
        is_negated: bool,
    ) -> Result<Bound> {
        let is_filter =
            !is_negated && self.get_scope().filter_conjuncts.contains(&ptr::from_ref(test).addr());
        let (value, query) = (self.bind_expr(value)?, self.bind_subquery(query)?);
        check_positions(&query.columns)?;
        let column = self.combine_columns(&query)?;
        let is_scalar = |it: &Bound| !it.get_trino_type().is_nested();
        let fields = value.list_fields().filter(|_| is_filter && !is_scalar(&value));
        let parts = match fields.filter(|it| it.len() > 1 && it.len() == query.columns.len()) {
            Some(fields) => fields.into_iter().map(|it| it.1).collect(),
            None => vec![value.clone()],
        };
        if parts.len() == query.columns.len()
            && parts.iter().chain(&query.list_values()).all(is_scalar)
        {
            let operator = if is_negated { Operator::NotEq } else { Operator::Eq };
            return self
                .compare_with_subquery(parts, operator, query, is_negated)
                .map(Bound::from_condition);
        }
        let uses_equality = is_filter || is_correlated(&query.plan)?;
        self.has_row_lookup |= !uses_equality;
        let [key, column] = self.typer.create_lookup_keys([value, column], uses_equality)?;
        let subquery = self.project_query(query, vec![column])?.into_subquery();
        let test = InSubquery::new(key.expr.into(), subquery, is_negated);
        Ok(Bound::from_condition(Expr::InSubquery(test)))
    }

    /// Binds `test`, which is `value <operator> ALL (query)` if `is_all`, and otherwise has `ANY`.
    pub(super) fn bind_trino_quantifier(
        &mut self,
        test: &Syntax,
        (value, operator, query): (&Syntax, &BinaryOperator, &ast::Query),
        is_all: bool,
    ) -> Result<Bound> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let (comparison, is_all, is_negated) = match (find_operator(operator), is_all) {
            (Some(Eq), false) | (Some(NotEq), true) => {
                return self.bind_trino_membership(test, value, query, is_all);
            }
            (Some(Eq | NotEq), _) => ("x2[1] = x2[2] AND x1 = x2[2]".to_owned(), true, !is_all),
            (Some(Gt | GtEq), true) | (Some(Lt | LtEq), false) => {
                (format!("x1 {operator} x2[2]"), is_all, false)
            }
            (Some(Gt | GtEq | Lt | LtEq), _) => (format!("x1 {operator} x2[1]"), is_all, false),
            _ => return Err(Dialect::Trino.wrap_refusal(format!("`{test}`"))),
        };
        let arguments = vec![self.bind_expr(value)?.into(), self.bind_summary(query)?.into()];
        let connective = if is_all { "AND" } else { "OR" };
        let body = format!(
            "if(x2[3] = 0, {is_all}, ({comparison}) {connective} if(x2[3] = x2[4], {is_all}))"
        );
        Ok(negate_if(is_negated, self.bind_definition(&body, arguments)?.expr))
    }

    fn bind_summary(&mut self, query: &ast::Query) -> Result<Bound> {
        if let Syntax::Subquery(mut summary) =
            parse_definition(SUMMARY, Dialect::Trino).map_err(wrap_parse_error)?
            && let SetExpr::Select(select) = &mut *summary.body
            && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
        {
            (**subquery).clone_from(query);
            return self.bind_trino_subquery(&summary);
        }
        internal_err!("the summary of a subquery has no derived table")
    }
}
