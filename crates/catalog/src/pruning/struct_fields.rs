//! Presents the fields of structs as columns, so that their bounds prune as those of any other.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ident};
use shoal_scan::get_field_id;

/// Starts the name of each added column. No column of a table has it in its name.
pub(super) const FIELD_NAME_PREFIX: char = '\0';

/// Replaces each access to a field in `filters` by a column, which it adds to the returned schema.
pub(crate) fn flatten_fields(filters: &[Expr], schema: &Schema) -> (Vec<Expr>, Schema) {
    let mut columns = schema.fields().to_vec();
    let mut flatten_access = |expr: Expr| {
        // Writers disagree on whether a field of a NULL struct counts among the field's NULLs.
        if let Expr::IsNull(_) | Expr::IsNotNull(_) = expr {
            return Ok(Transformed::new(expr, false, TreeNodeRecursion::Jump));
        }
        let field = find_field(&expr, schema).filter(|_| expr.try_as_col().is_none());
        let Some((field, id)) = field.and_then(|it| Some((it, get_field_id(it)?))) else {
            return Ok(Transformed::no(expr));
        };
        let name = format!("{FIELD_NAME_PREFIX}{id}");
        if columns.iter().all(|column| *column.name() != name) {
            columns.push(Arc::new(field.as_ref().clone().with_name(&name).with_nullable(true)));
        }
        Ok(Transformed::yes(ident(name)))
    };
    let flatten_filter =
        |filter: &Expr| Some(filter.clone().transform_down(&mut flatten_access).ok()?.data);
    (filters.iter().filter_map(flatten_filter).collect(), Schema::new(columns))
}

fn find_field<'a>(expr: &Expr, schema: &'a Schema) -> Option<&'a FieldRef> {
    let call = match expr {
        Expr::Column(column) => return Some(schema.fields().find(&column.name)?.1),
        Expr::ScalarFunction(call) if call.name() == "get_field" => call,
        _ => return None,
    };
    let (parent, names) = call.args.split_first()?;
    names.iter().try_fold(find_field(parent, schema)?, |field, name| match field.data_type() {
        DataType::Struct(fields) => Some(fields.find(name.as_literal()?.try_as_str()??)?.1),
        _ => None,
    })
}
