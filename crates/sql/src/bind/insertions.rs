//! The rows of a statement that fills a table's columns.

use arrow::datatypes::{Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::expression::skip_parentheses;
use super::{Binder, BoundQuery};
use crate::WRITE_DEFAULT_KEY;
use crate::dialects::Dialect;
use crate::types::Bound;

impl Binder<'_> {
    /// Binds `tree`, and converts its columns to the types of `targets`.
    pub(super) fn bind_insertion(
        &mut self,
        tree: &ast::Query,
        targets: &[FieldRef],
        has_column_list: bool,
    ) -> Result<BoundQuery> {
        let query = self.bind_written_query(tree, targets)?;
        let values = query.list_values();
        // PostgreSQL gives the last columns their defaults, and Trino does not.
        if values.len() > targets.len()
            || values.len() < targets.len()
                && (has_column_list || self.typer.dialect == Dialect::Trino)
        {
            let message =
                format!("INSERT has {} values for {} columns", values.len(), targets.len());
            return Err(wrap_error(ErrorKind::Syntax, message));
        }
        let values = values.into_iter().zip(targets);
        let values = values.map(|(value, target)| self.typer.bind_assignment(value, target));
        self.project_query(query, values.try_collect()?)
    }

    /// Binds a value for the column `target`. It may be `DEFAULT`, which Trino does not reserve.
    pub(super) fn bind_written_expr(&mut self, expr: &ast::Expr, target: &Field) -> Result<Bound> {
        match skip_parentheses(expr) {
            ast::Expr::Identifier(name)
                if self.typer.dialect == Dialect::Postgres
                    && name.quote_style.is_none()
                    && name.value.eq_ignore_ascii_case("default") =>
            {
                let text = target.metadata().get(WRITE_DEFAULT_KEY);
                Ok(Bound::from_value(text.map_or(ScalarValue::Null, |it| it.as_str().into())))
            }
            _ => self.bind_expr(expr),
        }
    }
}
