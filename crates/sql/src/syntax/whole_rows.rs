//! References to a whole row of a `FROM` item: `t.*` in an expression, or `t` alone.
//!
//! Such a row is NULL where an outer join padded it, which its columns do not show. So the item
//! gets one more column, which is never NULL and which no wildcard selects.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    ExceptSelectItem, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    JoinOperator, ObjectName, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
    TableFactor, TableWithJoins, Value,
};
use itertools::chain;
use shoal_traversal::visit_expressions;

use super::normalize::{
    create_call, create_string, list_plain_arguments, select_all_from, take_expr,
};
use super::relations::{create_alias, get_alias};
use super::scope::visit_own_expressions;
use super::sort_keys::visit_names;
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

/// Makes each argument `t.*` of a function other than `ROW` an expression, which a macro can copy.
pub(super) fn convert_wildcard_arguments(expr: &mut Expr) {
    if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr
        && fold_object_name(name) != ["row"]
    {
        for argument in &mut list.args {
            if let FunctionArg::Unnamed(argument) = argument
                && let FunctionArgExpr::QualifiedWildcard(qualifier) = argument
            {
                let row = Expr::QualifiedWildcard(qualifier.clone(), AttachedToken::empty());
                *argument = FunctionArgExpr::Expr(row);
            }
        }
    }
}

/// `source_count` numbers the items whose rows a lateral function reads.
pub(super) fn mark_whole_rows(select: &mut Select, source_count: &mut usize) {
    let items = list_from_items(select);
    let items = items.into_iter().map(|it| (it.name, it.may_be_padded, get_scalar_name(it.factor)));
    let items: Vec<_> = items.collect();
    let find_item = |name: &str| items.iter().find(|(other, ..)| other == name);
    let create_row = |name: &str, column: Option<Expr>| {
        let may_be_padded = Expr::value(Value::Boolean(find_item(name).is_some_and(|it| it.1)));
        let scalar_name = find_item(name).and_then(|it| it.2.as_deref()).unwrap_or_default();
        let arguments = [create_string(name), may_be_padded, create_string(scalar_name)];
        create_call(markers::ROW, arguments.into_iter().chain(column))
    };
    let mark_name = |name: String, expr: &mut Expr| {
        if matches!(expr, Expr::Identifier(_)) && find_item(&name).is_some() {
            *expr = create_row(&name, Some(take_expr(expr)));
        }
    };
    visit_names(&mut select.projection, mark_name);
    visit_names(&mut select.selection, mark_name);
    // A function may read the row of an earlier table. The alias of an earlier function is its column.
    let mut earlier_tables = Vec::new();
    for item in list_from_items(select) {
        match item.factor {
            TableFactor::UNNEST { array_exprs, .. } => visit_names(array_exprs, |name, expr| {
                if earlier_tables.contains(&name) {
                    mark_name(name, expr);
                }
            }),
            _ => earlier_tables.push(item.name),
        }
    }

    let mut wildcard_names = BTreeSet::new();
    let mut convert_wildcard = |qualifier: &ObjectName| {
        let name = fold_object_name(qualifier).pop().unwrap_or_default();
        wildcard_names.insert(name.clone());
        create_row(&name, None)
    };
    let Ok(()) = visit_own_expressions::<Infallible>(select, |expr| {
        match expr {
            Expr::QualifiedWildcard(qualifier, _) => *expr = convert_wildcard(qualifier),
            // `ROW(t.*)` lists the columns of `t`.
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
                if fold_object_name(name) == ["row"]
                    && list.args.iter().any(|argument| {
                        matches!(
                            argument,
                            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_))
                        )
                    }) =>
            {
                *name = Ident::new(markers::EXPANDED_ROW).into();
            }
            _ => {}
        }
        Ok(())
    });
    let sources = mark_lateral_rows(select, source_count);
    add_presence_columns(select, &wildcard_names);
    for item in list_from_items(select) {
        if let Some(source) = sources.get(&item.name) {
            mark_row_source(item.factor, source);
        }
    }
}

/// Returns whether the normalised `tree` has an expression that may be a whole row.
#[expect(dead_code)]
pub(super) fn has_whole_row(tree: &Query) -> bool {
    let is_marker = |name: Vec<String>| name == [markers::ROW] || name == [markers::LATERAL_ROW];
    let search = visit_expressions(tree, |expr| match expr {
        Expr::Function(call) if is_marker(fold_object_name(&call.name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// Returns the name of the column of `factor`, if that calls a function which may return scalars.
fn get_scalar_name(factor: &TableFactor) -> Option<String> {
    let (TableFactor::Table { alias: Some(alias), args: Some(_), .. }
    | TableFactor::Function { alias: Some(alias), .. }
    | TableFactor::UNNEST { alias: Some(alias), .. }) = factor
    else {
        return None;
    };
    match &alias.columns[..] {
        [column] if column.name.value == markers::UNNAMED_COLUMN => Some(&alias.name),
        [column] => Some(&column.name),
        _ => None,
    }
    .map(fold_identifier)
}

pub(super) fn list_from_items(select: &mut Select) -> Vec<FromItem<'_>> {
    let mut items = Vec::new();
    select.from.iter_mut().for_each(|from| list_items(from, false, &mut items));
    items
}

/// Converts each [`markers::ROW`] in a function of `FROM` to a [`markers::LATERAL_ROW`] if it names an
/// earlier item. Returns the name of each item's source.
fn mark_lateral_rows(select: &mut Select, source_count: &mut usize) -> HashMap<String, String> {
    let (mut sources, mut earlier_names) = (HashMap::new(), Vec::new());
    for item in list_from_items(select) {
        if let TableFactor::UNNEST { array_exprs, .. } = item.factor {
            let Ok(()) = visit_own_expressions::<Infallible>(array_exprs, |expr| {
                if let Expr::Function(call) = expr
                    && fold_object_name(&call.name) == [markers::ROW]
                    && let Some(arguments) = list_plain_arguments(call)
                    && let Some(name) =
                        earlier_names.iter().find(|it| create_string(it) == *arguments[0])
                {
                    let source = sources.entry(String::clone(name)).or_insert_with(|| {
                        *source_count += 1;
                        format!("{}{source_count}", markers::ROW_SOURCE)
                    });
                    let arguments = chain([create_string(source)], arguments.into_iter().cloned());
                    *expr = create_call(markers::LATERAL_ROW, arguments);
                }
                Ok(())
            });
        }
        earlier_names.push(item.name);
    }
    sources
}

/// Makes the binder record the schema of `factor` under the name `source`.
pub(super) fn mark_row_source(factor: &mut TableFactor, source: &str) {
    let table = TableWithJoins { relation: factor.clone(), joins: Vec::new() };
    let alias = Some(create_alias(source));
    *factor = TableFactor::NestedJoin { table_with_joins: table.into(), alias };
}

pub(super) struct FromItem<'a> {
    pub(super) name: String,
    pub(super) factor: &'a mut TableFactor,
    pub(super) may_be_padded: bool,
}

fn list_items<'a>(from: &'a mut TableWithJoins, is_padded: bool, items: &mut Vec<FromItem<'a>>) {
    use JoinOperator::{AsOf, FullOuter, Left, LeftOuter, Right, RightOuter};
    let first_index = items.len();
    list_factor(&mut from.relation, is_padded, items);
    for join in &mut from.joins {
        if matches!(join.join_operator, Right(_) | RightOuter(_) | FullOuter(_)) {
            items[first_index..].iter_mut().for_each(|item| item.may_be_padded = true);
        }
        let pads_right =
            matches!(join.join_operator, Left(_) | LeftOuter(_) | FullOuter(_) | AsOf { .. });
        list_factor(&mut join.relation, is_padded || pads_right, items);
    }
}

fn list_factor<'a>(
    factor: &'a mut TableFactor,
    may_be_padded: bool,
    items: &mut Vec<FromItem<'a>>,
) {
    let alias = get_alias(factor).and_then(|alias| Some(fold_identifier(&alias.as_ref()?.name)));
    let alias =
        alias.filter(|it| !it.starts_with(markers::USING) && !it.starts_with(markers::ROW_SOURCE));
    let name = match &*factor {
        TableFactor::Table { name, .. } => alias.or_else(|| fold_object_name(name).pop()),
        _ => alias,
    };
    match (name, factor) {
        (Some(name), factor) => items.push(FromItem { name, factor, may_be_padded }),
        (None, TableFactor::NestedJoin { table_with_joins, .. }) => {
            list_items(table_with_joins, may_be_padded, items);
        }
        _ => {}
    }
}

fn add_presence_columns(select: &mut Select, names: &BTreeSet<String>) {
    let mut items = Vec::new();
    select.from.iter_mut().for_each(|from| list_items(from, false, &mut items));
    for item in items.into_iter().filter(|item| item.may_be_padded && names.contains(&item.name)) {
        let column = Ident::with_quote('"', format!("{}{}", markers::PRESENCE_PREFIX, item.name));
        let lateral = matches!(
            item.factor,
            TableFactor::Derived { lateral: true, .. } | TableFactor::UNNEST { .. }
        );
        let mut subquery = Box::new(select_all_from(item.factor.clone()));
        if let SetExpr::Select(inner) = &mut *subquery.body {
            let expr = Expr::value(Value::Boolean(true));
            inner.projection.push(SelectItem::ExprWithAlias { expr, alias: column.clone() });
        }
        let alias = Some(create_alias(&item.name));
        *item.factor = TableFactor::Derived { lateral, subquery, alias, sample: None };
        select.projection.iter_mut().for_each(|it| hide_column(it, &item.name, column.clone()));
    }
}

/// Removes `column` of `relation` from `item`, if that is a wildcard which would select it.
pub(super) fn hide_column(item: &mut SelectItem, relation: &str, column: Ident) {
    let options = match item {
        SelectItem::Wildcard(options) => options,
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(name),
            options,
        ) if fold_object_name(name) == [relation] => options,
        _ => return,
    };
    match &mut options.opt_except {
        Some(except) => except.additional_elements.push(column),
        except => {
            *except =
                Some(ExceptSelectItem { first_element: column, additional_elements: Vec::new() });
        }
    }
}
