//! Refuses the queries that use a field whose files cannot be merged: they differ in its type, or in
//! the unit of a duration, which is read as an integer.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use rustc_hash::FxHashMap;
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::DurationField;

use super::DataFile;
use super::schema::get_children;

/// These return a part or the size of their first argument, without reading the fields in it.
const ACCESSORS: [&str; 5] =
    ["get_field", "array_element", "pg.look_up_key", "array_length", "cardinality"];

pub(super) struct FieldConflict {
    column_name: String,
    /// The name of the innermost struct field that holds a duration, if the other fields are readable.
    field_name: Option<String>,
    error: Error,
}

impl FieldConflict {
    /// Creates a conflict that makes a whole column unreadable.
    pub(super) fn for_column(column_name: String, error: Error) -> Self {
        Self { column_name, field_name: None, error }
    }

    /// Fails if the conflict makes one of `columns` unreadable as a whole.
    pub(super) fn check_columns(&self, columns: &Schema) -> Result<()> {
        let is_used =
            self.field_name.is_none() && columns.column_with_name(&self.column_name).is_some();
        if is_used { Err(self.error.clone()) } else { Ok(()) }
    }

    /// Fails if `plan`, which scans `columns` of the directory, may use the field.
    pub(super) fn check_plan(&self, columns: &Schema, plan: &LogicalPlan) -> Result<()> {
        let is_used = columns.column_with_name(&self.column_name).is_some()
            && self.field_name.as_ref().is_none_or(|name| may_use_field(plan, name));
        if is_used { Err(self.error.clone()) } else { Ok(()) }
    }
}

/// `schema` is the merged schema of `files`.
pub(super) fn find_unit_conflicts(files: &[DataFile], schema: &Schema) -> Vec<FieldConflict> {
    let (mut first_uses, mut conflicts) = (FxHashMap::default(), BTreeMap::new());
    for file in files {
        let url = &file.listed.url;
        for DurationField { path, unit } in &file.summary.duration_fields {
            let Some((path, field_name)) = resolve_path(schema, path) else { continue };
            let (first_unit, first_url) = *first_uses.entry(path.clone()).or_insert((unit, url));
            if unit != first_unit && !conflicts.contains_key(&path) {
                let message = format!(
                    "column \"{}\" is a duration with the unit {unit:?} in {url}, but \
                     {first_unit:?} in {first_url}; rewrite the files with one unit",
                    path.join(".")
                );
                let conflict = FieldConflict {
                    column_name: path[0].clone(),
                    field_name,
                    error: Error::new(ErrorKind::Unsupported, message),
                };
                conflicts.insert(path, conflict);
            }
        }
    }
    conflicts.into_values().collect()
}

/// Returns a file's `path` in the spelling of `schema`, and its last name that is a struct's field.
fn resolve_path(schema: &Schema, path: &[String]) -> Option<(Vec<String>, Option<String>)> {
    let (mut names, mut field_name) = (Vec::new(), None);
    let mut parent_type = &DataType::Struct(schema.fields.clone());
    for name in path {
        let children = get_children(parent_type);
        let child = children.iter().find(|it| it.name() == name).or_else(|| {
            children.iter().find(|it| it.name().to_lowercase() == name.to_lowercase())
        })?;
        if !names.is_empty() && matches!(parent_type, DataType::Struct(_)) {
            field_name = Some(child.name().clone());
        }
        names.push(child.name().clone());
        // A lookup compares a map's keys as a whole.
        if matches!(parent_type, DataType::Map(..)) && name == "key" {
            names.extend(path[names.len()..].iter().map(|it| it.to_lowercase()));
            break;
        }
        parent_type = child.data_type();
    }
    Some((names, field_name))
}

/// Returns false only if `plan` does nothing with a struct that has `field_name` but pass it between
/// operators and select its other fields.
fn may_use_field(plan: &LogicalPlan, field_name: &str) -> bool {
    let has_field = |schema: &DFSchema| {
        schema.fields().iter().any(|column| contains_field(column.data_type(), field_name))
    };
    let outcome = plan.apply_with_subqueries(|operator| {
        use LogicalPlan::*;
        let input = merge_schema(&operator.inputs());
        let is_forwarded = match operator {
            // A filter above it repeats its expressions.
            TableScan(_) => return Ok(TreeNodeRecursion::Continue),
            Projection(_) => true,
            Unnest(unnest) if unnest.struct_type_columns.is_empty() => true,
            Filter(_) | Aggregate(_) | Window(_) | Sort(_) | Limit(_) | Join(_) | Union(_)
            | Subquery(_) | SubqueryAlias(_) => false,
            _ if has_field(&input) => return Ok(TreeNodeRecursion::Stop),
            _ => false,
        };
        operator.apply_expressions(|expr| find_field_use(expr, is_forwarded, &input, field_name))
    });
    has_field(plan.schema()) || !matches!(outcome, Ok(TreeNodeRecursion::Continue))
}

/// Stops at a possible use of `field_name`. `is_forwarded` says that the parent of `expr` reads no
/// field of its value.
fn find_field_use(
    expr: &Expr,
    is_forwarded: bool,
    input: &DFSchema,
    field_name: &str,
) -> datafusion::common::Result<TreeNodeRecursion> {
    let is_field_name =
        |it: &Expr| it.as_literal().and_then(|it| it.try_as_str()?) == Some(field_name);
    let is_selected = matches!(expr, Expr::ScalarFunction(call)
        if call.name() == "get_field" && call.args.iter().any(is_field_name));
    if is_selected || !is_forwarded && contains_field(&expr.get_type(input)?, field_name) {
        return Ok(TreeNodeRecursion::Stop);
    }
    let is_accessor = match expr {
        Expr::ScalarFunction(call) => ACCESSORS.contains(&call.name()),
        _ => matches!(expr, Expr::Alias(_) | Expr::IsNull(_) | Expr::IsNotNull(_)),
    };
    expr.apply_children(|child| find_field_use(child, is_accessor, input, field_name))
}

fn contains_field(data_type: &DataType, field_name: &str) -> bool {
    match data_type {
        DataType::Struct(fields) => fields
            .iter()
            .any(|it| it.name() == field_name || contains_field(it.data_type(), field_name)),
        DataType::List(child) | DataType::Map(child, _) => {
            contains_field(child.data_type(), field_name)
        }
        _ => false,
    }
}
