//! The levels of `unnest`, and its columns in `FROM`, where a struct gives one for each of its fields.

use std::mem;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, SchemaError, schema_err};
use datafusion::logical_expr::expr::Unnest;
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::{self, Ident, TableAlias, TableAliasColumnDef};
use itertools::Itertools;

use super::clauses::get_text;
use super::joins::get_item_name;
use super::relations::list_columns;
use super::{call_builtin, markers};
use crate::kernels::IDENTITY;
use crate::syntax::fold_object_name;

/// Leaves a [`markers::WHOLE_ELEMENT`] of `plan` unnamed if what seemed a use of `alias` is a column:
/// of an earlier `FROM` item or, if the query names a field of the element, of an outer query.
pub(super) fn resolve_element_column(
    plan: &LogicalPlan,
    alias: &mut TableAlias,
    context: &mut dyn RelationPlannerContext,
) -> Result<()> {
    if let Some(ast::DataType::Custom(path, names)) = &alias.columns[0].data_type
        && let [marker, items @ ..] = &fold_object_name(path)[..]
        && marker == markers::WHOLE_ELEMENT
        && let DataType::Struct(members) = plan.schema().field(0).data_type()
        && let name = ast::Expr::Identifier(alias.name.clone())
        && let Expr::OuterReferenceColumn(field, column) =
            context.sql_expr_to_logical_expr(name, &DFSchema::empty())?
        // A struct may be the element of an outer `unnest`, which this alias hides.
        && !matches!(field.data_type(), DataType::Struct(_))
        && (column.relation.is_some_and(|it| items.iter().any(|item| item == it.table()))
            || members.iter().any(|member| names.contains(member.name())))
    {
        alias.columns[0] = TableAliasColumnDef::from_name(markers::UNNAMED_COLUMN);
    }
    Ok(())
}

/// Expands the structs of `plan` if `alias` leaves its column unnamed, or has more names than `plan`
/// has columns. Otherwise a name stands for a whole struct.
pub(super) fn expand_structs(plan: LogicalPlan, alias: &mut TableAlias) -> Result<LogicalPlan> {
    let fields = plan.schema().fields();
    if alias.columns[0].name.value == markers::UNNAMED_COLUMN {
        let DataType::Struct(members) = fields[0].data_type() else {
            alias.columns[0].name = alias.name.clone();
            return Ok(plan);
        };
        let names = members.iter().map(|member| Ident::with_quote('"', member.name()));
        alias.columns.splice(..1, names.map(|name| TableAliasColumnDef { name, data_type: None }));
    } else if alias.columns.len() <= fields.len() {
        return Ok(plan);
    }
    let exprs = list_columns(&plan).into_iter().zip(fields).flat_map(|(column, field)| {
        let DataType::Struct(members) = field.data_type() else { return vec![column] };
        let get_member = |name| call_builtin("get_field", vec![column.clone(), lit(name)]);
        members.iter().map(|member| get_member(member.name())).collect()
    });
    let exprs: Vec<_> =
        exprs.zip(0..).map(|(it, index)| it.alias(format!("field#{index}"))).collect();
    LogicalPlanBuilder::from(plan).project(exprs)?.build()
}

/// Gives `unnest(unnest(x))` an operator for each level, as in PostgreSQL. DataFusion would unnest
/// both in one, and pad the result to the length of any other array beside it.
pub(super) fn separate_levels(mut unnest: Unnest, schema: &DFSchema) -> Result<Expr> {
    if let Expr::Unnest(_) = *unnest.expr {
        let data_type = unnest.expr.get_type(schema)?;
        *unnest.expr = IDENTITY.call([mem::take(&mut *unnest.expr)], &data_type)?;
    }
    Ok(Expr::Unnest(unnest))
}

/// Binds [`markers::ELEMENT_FIELD`]. Returns `None` if `name` keeps the meaning of `column`.
pub(super) fn find_element_field(
    column: &Expr,
    name: &str,
    [is_output, is_alias]: [bool; 2],
    sources: &[Expr],
    schema: &DFSchema,
) -> Result<Option<Expr>> {
    // A column without a table is an output column, which may be this field itself.
    if schema
        .columns_with_unqualified_name(name)
        .iter()
        .any(|it| it.relation.is_some() || !(is_output || is_alias))
    {
        return Ok(None);
    }
    let outer_table = match column {
        Expr::OuterReferenceColumn(_, column) => get_item_name(column),
        _ => None,
    };
    let has_field = |element: &&Expr| {
        matches!(element, Expr::Column(it) | Expr::OuterReferenceColumn(_, it)
            if it.relation.as_ref().is_some_and(|relation| relation.table() == it.name))
            && matches!(element.get_type(schema), Ok(DataType::Struct(it)) if it.find(name).is_some())
    };
    // A group key prefers an alias to a column of an outer query.
    let scope_count = if is_alias { 1 } else { usize::MAX };
    for scope in sources.chunk_by(|_, next| next.as_literal().is_none()).take(scope_count) {
        if get_text(&scope[0]).split('\0').any(|table| Some(table) == outer_table) {
            break;
        }
        let Ok(element) = scope.iter().filter(has_field).at_most_one() else {
            let field = Box::new(Column::new_unqualified(name));
            return schema_err!(SchemaError::AmbiguousReference { field });
        };
        if let Some(element) = element {
            let field = call_builtin("get_field", vec![element.clone(), lit(name)]);
            return Ok(Some(if is_output { field.alias(name) } else { field }));
        }
    }
    Ok(None)
}
