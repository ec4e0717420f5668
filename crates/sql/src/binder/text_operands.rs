//! Text and a number have no common type. A cast of the text would make `'007'` equal to 7.

use std::collections::HashSet;
use std::sync::MutexGuard;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use shoal_core::ErrorKind;

use super::parameters::find_inferred_index;
use super::types::{Category, Operand, format_type};
use super::{Binder, is_constant};
use crate::error::wrap_error;
use crate::types::FIELD_ID_KEY;

impl Binder {
    /// Fails with `kind` if `operands` or their elements have both a number and text that is not a constant.
    pub(super) fn refuse_text_with_number(
        &self,
        operands: &[Operand],
        kind: ErrorKind,
    ) -> Result<()> {
        // Spark casts the text. Some columns of the system catalogs are numbers only in PostgreSQL.
        if self.dialect.is_some() || self.is_in_catalog_query {
            return Ok(());
        }
        // An inferred parameter beside text has a type conflict, and is bound again as text.
        let is_number = |it: &&Operand| {
            Category::from_type(get_element_type(it)).is_number()
                && find_inferred_index(&it.expr).is_none()
        };
        let is_text = |it: &Operand| {
            let converts_implicitly = it.is_untyped()
                || it.data_type.is_list() && is_constant(&it.expr)
                || self.is_partition_column(it);
            get_element_type(it).is_string() && !converts_implicitly
        };
        match operands.iter().find(is_number) {
            Some(number) if operands.iter().any(is_text) => {
                let type_name = format_type(get_element_type(number));
                let message = format!(
                    "the types text and {type_name} cannot be matched; cast the text to {type_name}, \
                     or the number to text"
                );
                Err(wrap_error(kind, message))
            }
            _ => Ok(()),
        }
    }

    /// Exempts the partition columns of a Parquet directory, which have negative field IDs. Their
    /// values decide their type, so a new `month=01` would make `month = 12` an error.
    pub(crate) fn record_partition_columns(&self, table: &Schema) {
        let fields = table.fields().iter().filter(|field| is_partition_field(field));
        self.lock_partition_columns().extend(fields.map(|field| field.name().clone()));
    }

    /// Returns whether `operand` is such a column, or is computed only from those, as `max(month)` is.
    fn is_partition_column(&self, operand: &Operand) -> bool {
        let names = self.lock_partition_columns();
        let (mut pending, mut has_source) = (vec![&operand.expr], false);
        while let Some(expr) = pending.pop() {
            match expr {
                Expr::Column(column) if !names.contains(&column.name) => return false,
                Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                    has_source |= names.contains(&column.name);
                }
                Expr::ScalarSubquery(query) => {
                    let mut fields = query.subquery.schema().fields().iter();
                    has_source |=
                        fields.any(|it| is_partition_field(it) || names.contains(it.name()));
                }
                // A filter, a sort key or a window only selects among the values of the arguments.
                Expr::AggregateFunction(call) => pending.extend(&call.params.args),
                Expr::WindowFunction(call) => pending.extend(&call.params.args),
                _ => {
                    let _ = expr.apply_children(|child| {
                        pending.push(child);
                        Ok(TreeNodeRecursion::Continue)
                    });
                }
            }
        }
        has_source
    }

    fn lock_partition_columns(&self) -> MutexGuard<'_, HashSet<String>> {
        self.partition_columns.lock().expect("no holder of the lock panics")
    }
}

fn is_partition_field(field: &Field) -> bool {
    field.metadata().get(FIELD_ID_KEY).is_some_and(|id| id.starts_with('-'))
}

/// Returns the type of `operand`, or that of its elements if it is an array.
fn get_element_type(operand: &Operand) -> &DataType {
    match &operand.data_type {
        DataType::List(field) => field.data_type(),
        other => other,
    }
}
