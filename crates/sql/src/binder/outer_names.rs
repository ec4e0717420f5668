//! The names that [`crate::syntax`] has traced to `FROM` items of enclosing queries.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, SchemaError, TableReference, schema_err};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use itertools::Itertools;

use super::joins::is_merged;
use super::{Binder, call_builtin};

impl Binder {
    /// Binds [`OUTER_COLUMN`](super::markers::OUTER_COLUMN). A missing column is an error only once it
    /// is read, because another marker may discard it.
    pub(super) fn bind_outer_column(
        &self,
        [source, table, name]: [&str; 3],
        may_be_padded: bool,
        row: &Expr,
        schema: &DFSchema,
    ) -> Expr {
        let table = TableReference::bare(table);
        if let Some(source) = self.lock_marked_schemas().get(source)
            && let Ok((qualifier, field)) = source.qualified_field_with_name(Some(&table), name)
        {
            let column = Column::from((qualifier, field));
            let field = field.as_ref().clone().with_nullable(field.is_nullable() || may_be_padded);
            return Expr::OuterReferenceColumn(Arc::new(field), column);
        }
        match row.get_type(schema) {
            Ok(DataType::Struct(_) | DataType::Map(..)) => {
                call_builtin("get_field", vec![row.clone(), lit(name)])
            }
            _ => Expr::Column(Column::new(Some(table), name)),
        }
    }

    /// Binds [`OUTER_NAME`](super::markers::OUTER_NAME).
    pub(super) fn check_outer_name<'a>(
        &self,
        expr: &Expr,
        source_lists: impl Iterator<Item = &'a str>,
        schema: &DFSchema,
    ) -> Result<Expr> {
        if let Expr::OuterReferenceColumn(_, Column { name, .. }) = expr
            && !schema.has_column_with_unqualified_name(name)
        {
            let schemas = self.lock_marked_schemas();
            let mut scopes = source_lists.map(|sources| {
                let items = sources.split(' ').filter_map(|source| schemas.get(source));
                items
                    .flat_map(|item| item.columns_with_unqualified_name(name))
                    .unique()
                    .collect_vec()
            });
            let columns = scopes.find(|columns| !columns.is_empty()).unwrap_or_default();
            if columns.len() > 1 && !columns.iter().any(is_merged) {
                let field = Box::new(Column::new_unqualified(name));
                return schema_err!(SchemaError::AmbiguousReference { field });
            }
        }
        Ok(expr.clone())
    }
}
