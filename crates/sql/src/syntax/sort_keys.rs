//! Name resolution in `ORDER BY`.
//!
//! In PostgreSQL only a bare name may mean an output column. Inside an expression a name means an
//! input column, while DataFusion prefers the output column there too. So an alias that a sort
//! expression names is given a suffix, which the binder removes above the sort.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind,
    Select, SelectItem, SetExpr, Value, VisitorMut,
};
use itertools::Itertools;
use shoal_traversal::{Visit, VisitMut, visit_expressions, visit_expressions_mut};

use super::column_names::{derive_name, get_field_name, get_item_name};
use super::grouping::{find_select_item, get_expression, list_keys, list_unmerged_tables};
use super::joins::{has_merging_join, has_several_tables, is_grouped_by_sets};
use super::macros::get_function_name;
use super::normalize::{
    QUERY_TEMPLATE, create_call, create_marked_query, create_string, take_expr,
};
use super::operand_names::returns_sets;
use super::set_returning::{project_keys, resolve_key};
use super::spelling::{Spelling, convert_typed_literal, fold_type_name};
use super::{fold_identifier, fold_object_name};
use crate::binder::markers;

/// Replaces each sort expression that repeats or names a select item with that item's position.
///
/// If two input columns have the item's name too, DataFusion would look for it in an outer query.
pub(super) fn resolve_sort_keys(query: &mut ast::Query) {
    let Some((select, keys)) = get_sorted_select(query) else { return };
    // Positions are unknown after a wildcard.
    let items = select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    for key in keys {
        remove_parentheses(&mut key.expr);
        let index = match &key.expr {
            Expr::Identifier(name)
                if select.distinct != Some(Distinct::Distinct)
                    || may_be_output_column(select, name) =>
            {
                find_output_column(select, name)
            }
            Expr::Value(_) => None,
            expr => items.clone().position(|item| item == expr),
        };
        if let Some(index) = index {
            key.expr = Expr::value(Value::Number((index + 1).to_string(), false));
        }
    }
}

pub(super) fn may_be_output_column(select: &Select, name: &Ident) -> bool {
    select
        .projection
        .iter()
        .any(|item| get_item_name(item).is_none_or(|it| it == fold_identifier(name)))
}

pub(super) fn remove_parentheses(key: &mut Expr) {
    while let Expr::Nested(inner) = key {
        *key = take_expr(inner);
    }
}

/// Returns the index of the select item called `name`, if there is only one and no wildcard.
fn find_output_column(select: &Select, name: &Ident) -> Option<usize> {
    let names = select.projection.iter().map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(Some(alias)),
        SelectItem::UnnamedExpr(expr) => Some(get_column_name(expr)),
        _ => None,
    });
    let (names, name) = (names.collect::<Option<Vec<_>>>()?, fold_identifier(name));
    let is_match = |other: Option<&Ident>| other.is_some_and(|it| fold_identifier(it) == name);
    names.into_iter().positions(is_match).exactly_one().ok()
}

pub(super) fn get_column_name(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    }
}

/// Replaces each position or output name in `DISTINCT ON` with that item's alias or expression.
pub(super) fn resolve_distinct_positions(select: &mut Select) {
    let Some(Distinct::On(mut keys)) = select.distinct.clone() else { return };
    for key in &mut keys {
        remove_parentheses(key);
        let index = match key {
            Expr::Value(it) => {
                it.to_string().parse::<usize>().ok().and_then(|it| it.checked_sub(1))
            }
            Expr::Identifier(name) => find_output_column(select, name),
            _ => None,
        };
        let mut items = select.projection.iter().map_while(|item| match item {
            SelectItem::UnnamedExpr(expr) => Some(expr.clone()),
            SelectItem::ExprWithAlias { alias, .. } => Some(Expr::Identifier(alias.clone())),
            _ => None,
        });
        if let Some(expr) = index.and_then(|index| items.nth(index)) {
            *key = expr;
        }
    }
    select.distinct = Some(Distinct::On(keys));
}

/// Hands to the binder each name in `order_by` that several input columns may have, and that is yet no
/// error: a merged column, or an output column of a wildcard.
pub(super) fn mark_ambiguous_keys(select: &Select, order_by: &mut Option<OrderBy>) {
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order_by else { return };
    if select.from.iter().any(has_merging_join) {
        for key in keys {
            match &mut key.expr {
                name @ Expr::Identifier(_) => mark_own_column(name),
                expr => visit_names(expr, |_, name| match name {
                    // The key of a grouping set or of `DISTINCT *` is the merged column that copies this one.
                    Expr::CompoundIdentifier(_)
                        if is_grouped_by_sets(select) || has_distinct_wildcard(select) =>
                    {
                        *name = create_call(markers::MERGED, [take_expr(name)]);
                    }
                    _ => mark_input_column(name),
                }),
            }
        }
    } else if has_wildcard(select) {
        keys.iter_mut().for_each(|key| mark_own_column(&mut key.expr));
    }
}

fn has_distinct_wildcard(select: &Select) -> bool {
    select.distinct == Some(Distinct::Distinct)
        && select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)))
}

/// Makes a name without a table mean the merged column, if there is one.
pub(super) fn mark_input_column(expr: &mut Expr) {
    if matches!(expr, Expr::Identifier(_)) {
        mark_own_column(expr);
        *expr = create_call(markers::MERGED, [take_expr(expr)]);
    }
}

/// Makes each key of `DISTINCT ON` prefer a column that `table.*` selects to a merged column.
pub(super) fn prefer_wildcard_columns(select: &mut Select) {
    if let Some(Distinct::On(keys)) = &mut select.distinct
        && select.from.iter().any(has_merging_join)
    {
        for key in keys.iter_mut().filter(|it| find_select_item(&select.projection, it).is_none()) {
            *key = resolve_key(&select.projection, key);
        }
    }
}

/// Hands to the binder each key of `DISTINCT ON` that may be an output column of a wildcard.
pub(super) fn mark_distinct_keys(select: &mut Select) {
    if has_wildcard(select)
        && let Some(Distinct::On(keys)) = &mut select.distinct
    {
        for key in keys {
            match key {
                Expr::Value(value) if matches!(value.value, Value::Number(..)) => {
                    *key = create_call(markers::OUTPUT_COLUMN, [take_expr(key)]);
                }
                _ => mark_own_column(key),
            }
        }
    }
}

pub(super) fn has_wildcard(select: &Select) -> bool {
    select.projection.iter().any(|item| get_expression(item).is_none())
}

pub(super) fn mark_own_column(expr: &mut Expr) {
    if matches!(expr, Expr::Identifier(_)) {
        *expr = create_call(markers::OWN_COLUMN, [take_expr(expr)]);
    }
}

/// Puts the keys of `DISTINCT ON` in the order in which `ORDER BY` lists them, and appends to that
/// clause those that it lacks. DataFusion requires one list to start the other.
pub(super) fn align_distinct_keys(select: &mut Select, order_by: &mut Option<OrderBy>) {
    if !matches!(select.distinct, Some(Distinct::On(_))) {
        return;
    }
    // Beside `t.*`, a name without a table may be an output column, which hides those of other tables.
    let may_hide_columns = has_wildcard(select) && has_several_tables(select);
    let tables = if may_hide_columns { Vec::new() } else { list_unmerged_tables(select) };
    let has_merged_columns = select.from.iter().any(has_merging_join);
    let (Some(Distinct::On(keys)), Some(OrderBy { kind: OrderByKind::Expressions(sort_keys), .. })) =
        (&mut select.distinct, order_by)
    else {
        return;
    };
    keys.iter_mut()
        .chain(sort_keys.iter_mut().map(|key| &mut key.expr))
        .for_each(remove_parentheses);
    let get_spelling = |key: &Expr| match find_select_item(&select.projection, key) {
        None if has_merged_columns => Spelling::new(&resolve_key(&select.projection, key)),
        item => Spelling::new(item.map_or(key, |it| it.1)),
    };
    remove_repeated_keys(keys, get_spelling, &tables);
    remove_repeated_keys(sort_keys, |key| get_spelling(&key.expr), &tables);
    let resolve = |key: &Expr| {
        fold_spelling(find_select_item(&select.projection, key).map_or(key, |it| it.1).clone())
    };
    let forms = keys.iter().map(resolve).collect_vec();
    let spellings = keys.iter().map(get_spelling).collect_vec();
    let indexes = sort_keys.iter().map_while(|key| {
        let form = resolve(&key.expr);
        let spelling = get_spelling(&key.expr);
        let exact_index = spellings.iter().position(|it| it.is_same(&spelling, |_, _| false));
        exact_index.or_else(|| forms.iter().positions(|other| *other == form).exactly_one().ok())
    });
    let indexes = indexes.take(keys.len()).collect_vec();
    let missing = (0..keys.len()).filter(|index| !indexes.contains(index)).collect_vec();
    // Only the binder knows whether a column of `table.*` repeats a merged column. In a valid query it
    // does, if the next sort key cannot be that column.
    let may_repeat_key = |index: &usize| {
        let next_form = sort_keys.get(indexes.len()).map(|key| resolve(&key.expr));
        has_merged_columns
            && may_hide_columns
            && indexes.iter().any(|it| forms[*it] == forms[*index])
            && next_form.is_some_and(|it| it != forms[*index] && !matches!(it, Expr::Value(_)))
    };
    if indexes.iter().all_unique()
        && (missing.iter().all(may_repeat_key) || indexes.len() == sort_keys.len())
    {
        let create_key = |index: &usize| OrderByExpr {
            expr: keys[*index].clone(),
            options: Default::default(),
            with_fill: None,
        };
        sort_keys.splice(indexes.len()..indexes.len(), missing.iter().map(create_key));
        *keys = indexes.into_iter().chain(missing).map(|index| keys[index].clone()).collect();
    }
}

/// Removes each of `keys` that means the same as an earlier one. A name without a table means the
/// column of that name in any of `tables`, except in a key that has a subquery.
fn remove_repeated_keys<T>(
    keys: &mut Vec<T>,
    get_spelling: impl Fn(&T) -> Spelling,
    tables: &[String],
) {
    let is_implied = |table: &str, _: &str| tables.iter().any(|it| it == table);
    let mut spellings_by_form = HashMap::<_, Vec<Spelling>>::new();
    keys.retain(|key| {
        let spelling = get_spelling(key);
        let earlier_keys = spellings_by_form.entry(spelling.form.clone()).or_default();
        let is_new = !earlier_keys.iter().any(|it| it.is_same(&spelling, is_implied));
        earlier_keys.extend(is_new.then_some(spelling));
        is_new
    });
}

/// Returns `form` without parentheses, qualifiers, synonyms of types and differences in case.
pub(super) fn fold_spelling(mut form: Expr) -> Expr {
    let fold_name = |name: &Ident| Expr::Identifier(Ident::new(fold_identifier(name)));
    let _: ControlFlow<()> = visit_expressions_mut(&mut form, |node| {
        convert_typed_literal(node);
        match node {
            Expr::Nested(inner) => *node = take_expr(inner),
            Expr::Identifier(name) => *node = fold_name(name),
            Expr::CompoundIdentifier(parts) => *node = fold_name(&parts[parts.len() - 1]),
            Expr::Function(call) => call.name = Ident::new(get_function_name(call)).into(),
            Expr::Cast { kind, data_type, .. } => {
                if *kind == ast::CastKind::DoubleColon {
                    *kind = ast::CastKind::Cast;
                }
                fold_type_name(data_type);
            }
            Expr::Substring { special, .. } => *special = false,
            _ => {}
        }
        ControlFlow::Continue(())
    });
    form
}

/// Makes DataFusion resolve the keys of each `SELECT` at the root of `query` as PostgreSQL does.
pub(super) fn rewrite_keys(query: &mut ast::Query, is_subquery: bool) {
    if let SetExpr::SetOperation { left, right, .. } = &mut *query.body {
        for operand in [left, right] {
            let mut query = create_query(operand);
            rewrite_keys(&mut query, is_subquery);
            *operand = query.body;
        }
    }
    project_keys(query, |query| rename_hiding_aliases(query, is_subquery));
}

/// Renames the aliases that could hide an input column from a sort expression, and those that
/// `DISTINCT ON` names, which DataFusion could take for a column of an outer query. In a subquery, an
/// alias could also hide an outer column from `GROUP BY` and `HAVING`.
fn rename_hiding_aliases(query: &mut ast::Query, is_subquery: bool) {
    let Some((select, keys)) = get_sorted_select(query) else { return };
    let mut sort_names = HashSet::new();
    if let Some(Distinct::On(keys)) = &select.distinct {
        collect_names(keys, &mut sort_names);
    }
    for key in keys.iter().filter(|key| !matches!(key.expr, Expr::Identifier(_))) {
        collect_names(&key.expr, &mut sort_names);
    }
    if is_subquery {
        collect_names(&select.having, &mut sort_names);
        if let GroupByExpr::Expressions(items, _) = &mut select.group_by {
            let keys = list_keys(items).into_iter().filter(|it| get_column_name(it).is_none());
            keys.for_each(|key| collect_names(key, &mut sort_names));
        }
    }
    // A field or an outer column may have the name of a column that a wildcard selects.
    if is_subquery && has_wildcard(select) {
        let names = select.projection.iter().filter_map(|item| match item {
            SelectItem::ExprWithAlias {
                expr: expr @ (Expr::CompoundIdentifier(_) | Expr::CompoundFieldAccess { .. }),
                alias,
            } => derive_name(expr).filter(|name| name == get_field_name(&fold_identifier(alias))),
            _ => None,
        });
        sort_names.extend(names);
    }
    // DataFusion takes the alias `"t.x"` for a repetition of the sort key `t.x`.
    if is_subquery && !keys.is_empty() {
        let names = select.projection.iter().filter_map(get_item_name);
        sort_names.extend(names.filter(|name| name.contains('.')));
    }
    // Below `unnest`, DataFusion projects the select items beside the columns that they read.
    if returns_sets(&mut select.projection) {
        collect_names(&select.projection, &mut sort_names);
    }
    let mut renamed = HashSet::new();
    for item in &mut select.projection {
        if let SelectItem::ExprWithAlias { alias, .. } = item
            && let Some(name) = sort_names.take(&fold_identifier(alias))
        {
            *alias = create_renamed_alias(&name);
            renamed.insert(name);
        }
    }
    if renamed.is_empty() {
        return;
    }
    let prefer_input = |name: String, expr: &mut Expr| {
        if renamed.contains(&name) && matches!(expr, Expr::Identifier(_)) {
            *expr = create_call(markers::INPUT_OR_ALIAS, [create_string(name), take_expr(expr)]);
        }
    };
    let distinct_keys = match &mut select.distinct {
        Some(Distinct::On(keys)) => &mut keys[..],
        _ => &mut [],
    };
    for key in keys.iter_mut().map(|key| &mut key.expr).chain(distinct_keys) {
        match key {
            Expr::Identifier(name) if renamed.contains(&fold_identifier(name)) => {
                *name = create_renamed_alias(&fold_identifier(name));
            }
            _ => visit_names(key, prefer_input),
        }
    }
    if let GroupByExpr::Expressions(items, _) = &mut select.group_by {
        for key in list_keys(items) {
            match key {
                // A key that is a bare name prefers an alias to an outer column.
                Expr::Identifier(name) if renamed.contains(&fold_identifier(name)) => {
                    *key = create_call(
                        markers::INPUT_OR_ALIAS,
                        [create_string(fold_identifier(name))],
                    );
                }
                _ => visit_names(key, prefer_input),
            }
        }
    }
    visit_names(&mut select.having, prefer_input);
    visit_names(&mut select.qualify, prefer_input);
    *query = create_marked_query(markers::RESTORE_ALIASES, query.clone());
}

/// Moves `body` to a query of its own.
fn create_query(body: &mut SetExpr) -> ast::Query {
    let mut query = QUERY_TEMPLATE.clone();
    mem::swap(body, &mut query.body);
    query
}

/// Adds the name of each column reference in `root` and in its subqueries.
pub(super) fn collect_names(root: &impl Visit, names: &mut HashSet<String>) {
    let _: ControlFlow<()> = visit_expressions(root, |expr| {
        names.extend(get_column_name(expr).map(fold_identifier));
        ControlFlow::Continue(())
    });
}

pub(super) fn get_sorted_select(
    query: &mut ast::Query,
) -> Option<(&mut Select, &mut [OrderByExpr])> {
    match (&mut *query.body, query.order_by.as_mut().map(|it| &mut it.kind)) {
        (SetExpr::Select(select), Some(OrderByKind::Expressions(keys))) => Some((select, keys)),
        (SetExpr::Select(select), None) => Some((select, &mut [])),
        _ => None,
    }
}

fn create_renamed_alias(name: &str) -> Ident {
    Ident::with_quote('"', format!("{name}{}", markers::ALIAS_SUFFIX))
}

/// Calls `visit` with the name and the node of each column reference outside of subqueries.
pub(super) fn visit_names(root: &mut impl VisitMut, visit: impl FnMut(String, &mut Expr)) {
    let ControlFlow::Continue(()) =
        VisitMut::visit(root, &mut NameVisitor { visit, skipped_depth: 0 });
}

struct NameVisitor<F> {
    visit: F,
    skipped_depth: usize,
}

impl<F: FnMut(String, &mut Expr)> VisitorMut for NameVisitor<F> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.skipped_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.skipped_depth -= 1;
        ControlFlow::Continue(())
    }

    /// The identifiers in `table.column[1].field` are parts of one name.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let (0, Expr::CompoundFieldAccess { root, access_chain }) =
            (self.skipped_depth, &mut *expr)
        {
            if get_column_name(root).is_none()
                || !matches!(access_chain[..], [AccessExpr::Dot(_), ..])
            {
                VisitMut::visit(root, self)?;
            }
            for access in access_chain {
                if let AccessExpr::Subscript(subscript) = access {
                    VisitMut::visit(subscript, self)?;
                }
            }
        }
        self.skipped_depth += usize::from(has_own_names(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.skipped_depth -= usize::from(has_own_names(expr));
        let identifier = get_column_name(expr);
        if let Some(name) = identifier.filter(|_| self.skipped_depth == 0).map(fold_identifier) {
            (self.visit)(name, expr);
        }
        ControlFlow::Continue(())
    }
}

/// Returns whether an identifier in `expr` may be something other than a column.
fn has_own_names(expr: &Expr) -> bool {
    match expr {
        Expr::Function(call) => fold_object_name(&call.name) == [markers::INPUT_OR_ALIAS],
        _ => matches!(expr, Expr::CompoundFieldAccess { .. }),
    }
}
