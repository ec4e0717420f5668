//! The rows of a statement that fills a table's columns.

use arrow::datatypes::{Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::sql::sqlparser::ast::{self, SetExpr};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::expression::skip_parentheses;
use super::{Binder, BoundQuery};
use crate::column_rules::list_leading_exprs;
use crate::dialects::Dialect;
use crate::types::{Bound, ValueOrigin};
use crate::{UPLOAD_TABLE, WRITE_DEFAULT_KEY};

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
        let is_upload = self.sources.tables.keys().any(|it| it.table() == UPLOAD_TABLE);
        let values = values.into_iter().zip(targets).enumerate().map(|(index, (value, target))| {
            let origin = match is_upload {
                true => ValueOrigin::Supplied,
                false => find_column_origin(&tree.body, index),
            };
            self.typer.bind_assignment(self.typer.fit_numeric_scale(value, origin, target)?, target)
        });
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
            _ => {
                let value = self.bind_expr(expr)?;
                self.typer.fit_numeric_scale(value, find_value_origin(expr), target)
            }
        }
    }
}

/// The cells of a `VALUES` list have their own origins, which [`Binder::bind_written_expr`] applies.
fn find_column_origin(body: &SetExpr, index: usize) -> ValueOrigin {
    match body {
        SetExpr::Query(query) => find_column_origin(&query.body, index),
        SetExpr::SetOperation { left, right, .. } => {
            let origins = [left, right].map(|it| find_column_origin(it, index));
            origins.into_iter().all_equal_value().unwrap_or(ValueOrigin::Computed)
        }
        SetExpr::Select(select) => {
            list_leading_exprs(select).nth(index).map_or(ValueOrigin::Computed, find_value_origin)
        }
        _ => ValueOrigin::Computed,
    }
}

fn find_value_origin(expr: &ast::Expr) -> ValueOrigin {
    use ast::Expr::*;
    match expr {
        Value(_) | TypedString(_) => ValueOrigin::Supplied,
        Nested(expr) | Cast { expr, .. } | UnaryOp { expr, .. } => find_value_origin(expr),
        Array(array) => {
            let mut origins = array.elem.iter().map(find_value_origin);
            origins.all_equal_value().unwrap_or(ValueOrigin::Computed)
        }
        _ => ValueOrigin::Computed,
    }
}
