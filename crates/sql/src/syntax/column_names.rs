//! PostgreSQL's names for output columns.
//!
//! PostgreSQL names `count(*)` `count` and allows duplicates. DataFusion needs the names in a
//! projection to be unique, so a name that could collide becomes `<name>#<number>` in the plan and
//! is mapped back for the client.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, DataType, Distinct, Expr, GroupByExpr, Ident, OrderByKind, Select, SelectItem, SetExpr,
    SetQuantifier, TableFactor, TimezoneInfo, TrimWhereField, VisitorMut,
};
use shoal_functions::field_names::NAME_TERMINATOR;
pub use shoal_functions::field_names::get_field_name;
pub(crate) use shoal_functions::field_names::make_names_unique;
use shoal_traversal::VisitMut;

use super::normalize::{is_function_keyword, list_plain_arguments};
use super::whole_rows::list_from_items;
use super::{fixed_text, fold_identifier, fold_object_name, sort_keys};
use crate::binder::markers;

const ANONYMOUS_NAME: &str = "?column?";

/// Gives every computed column an alias. Returns the client-facing name of each numbered alias.
pub(super) fn name_columns(tree: &mut ast::Query) -> HashMap<String, String> {
    let mut namer = ColumnNamer::default();
    let ControlFlow::Continue(()) = tree.visit(&mut namer);
    namer.client_names
}

#[derive(Default)]
struct ColumnNamer {
    client_names: HashMap<String, String>,
    query_depth: usize,
}

impl ColumnNamer {
    fn create_alias(&mut self, name: String) -> String {
        // A column of a subquery may become a field of its whole row, where no map restores the name.
        let terminator = if self.query_depth > 1 { NAME_TERMINATOR } else { "" };
        let alias = format!("{name}{terminator}#{}", self.client_names.len() + 1);
        self.client_names.insert(alias.clone(), name);
        alias
    }

    fn name_body(&mut self, body: &mut SetExpr, sort_names: &HashSet<String>) {
        match body {
            SetExpr::Select(select) => self.name_select(select, sort_names),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                use SetQuantifier::{AllByName, ByName, DistinctByName};
                // `BY NAME` sees the names of its operands, as an outer query does.
                let depth =
                    usize::from(matches!(set_quantifier, AllByName | ByName | DistinctByName));
                self.query_depth += depth;
                self.name_body(left, sort_names);
                self.name_body(right, sort_names);
                self.query_depth -= depth;
            }
            _ => {}
        }
    }

    /// Numbers each alias that `*` could repeat, unless another clause of `query` names it. DataFusion also
    /// takes the alias `"t.x"` for a repetition of the column `t.x`.
    fn number_aliases_beside_wildcard(&mut self, query: &mut ast::Query) {
        let SetExpr::Select(select) = &mut *query.body else { return };
        let has_wildcard = sort_keys::has_wildcard(select);
        let may_repeat = |name: &String| has_wildcard || name.contains('.');
        if !select.projection.iter().filter_map(get_item_name).any(|name| may_repeat(&name)) {
            return;
        }
        let mut used_names: HashSet<_> = self.client_names.keys().cloned().collect();
        sort_keys::collect_names(&query.order_by, &mut used_names);
        sort_keys::collect_names(&select.distinct, &mut used_names);
        sort_keys::collect_names(&select.group_by, &mut used_names);
        sort_keys::collect_names(&select.having, &mut used_names);
        sort_keys::collect_names(&select.qualify, &mut used_names);
        for item in &mut select.projection {
            if let Some(name) =
                get_item_name(item).filter(|name| may_repeat(name) && !used_names.contains(name))
            {
                set_alias(item, &self.create_alias(name));
            }
        }
    }

    /// Numbers each unqualified column that `*` could repeat and that is a sort key, in both clauses.
    fn number_sorted_columns(&mut self, query: &mut ast::Query) {
        let Some((select, keys)) = sort_keys::get_sorted_select(query) else { return };
        if !sort_keys::has_wildcard(select) || matches!(select.distinct, Some(Distinct::On(_))) {
            return;
        }
        for item in &mut select.projection {
            let SelectItem::UnnamedExpr(Expr::Identifier(name)) = item else { continue };
            let name = fold_identifier(name);
            let is_key =
                |key: &Expr| matches!(key, Expr::Identifier(it) if fold_identifier(it) == name);
            if keys.iter().any(|key| is_key(&key.expr)) {
                let alias = self.create_alias(name.clone());
                set_alias(item, &alias);
                for key in keys.iter_mut().filter(|key| is_key(&key.expr)) {
                    key.expr = Expr::Identifier(Ident::with_quote('"', &alias));
                }
            }
        }
    }

    fn name_select(&mut self, select: &mut Select, sort_names: &HashSet<String>) {
        let group_names = match &select.group_by {
            GroupByExpr::Expressions(keys, _) => collect_bare_names(keys.iter()),
            GroupByExpr::All(_) => HashSet::new(),
        };
        let distinct_names = match &select.distinct {
            Some(Distinct::On(keys)) => collect_bare_names(keys.iter()),
            _ => HashSet::new(),
        };
        let has_wildcard = select.projection.iter().any(|item| get_item_name(item).is_none());
        let table_names = list_table_names(select);
        let mut used_names = HashSet::new();
        // Names that the user wrote take precedence over derived ones.
        let (written, derived): (Vec<_>, Vec<_>) = select.projection.iter_mut().partition(
            |item| !matches!(item, SelectItem::UnnamedExpr(expr) if !is_column(expr, &table_names)),
        );
        for (item, is_derived) in written
            .into_iter()
            .map(|item| (item, false))
            .chain(derived.into_iter().map(|item| (item, true)))
        {
            let Some(name) = get_item_name(item) else { continue };
            // Nothing but the client sees the other names of the outermost query.
            let is_referable = self.query_depth > 1
                || sort_names.contains(&name)
                || group_names.contains(&name)
                || distinct_names.contains(&name)
                    && is_derived
                    && (!has_wildcard
                        || matches!(item, SelectItem::UnnamedExpr(Expr::CompoundIdentifier(_))));
            let may_collide =
                is_derived || has_wildcard && matches!(item, SelectItem::UnnamedExpr(_));
            if !used_names.insert(name.clone()) || may_collide && !is_referable {
                set_alias(item, &self.create_alias(name));
            } else if is_derived {
                set_alias(item, &name);
            }
        }
        sort_keys::resolve_distinct_positions(select);
    }
}

impl VisitorMut for ColumnNamer {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        self.query_depth += 1;
        sort_keys::resolve_sort_keys(query);
        if self.query_depth == 1 {
            self.number_sorted_columns(query);
        }
        let sort_names = match query.order_by.as_ref().map(|order_by| &order_by.kind) {
            Some(OrderByKind::Expressions(keys)) => {
                collect_bare_names(keys.iter().map(|key| &key.expr))
            }
            _ => HashSet::new(),
        };
        self.name_body(&mut query.body, &sort_names);
        if self.query_depth == 1 {
            self.number_aliases_beside_wildcard(query);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        if self.query_depth == 1 {
            fixed_text::pad_result_columns(query);
        }
        sort_keys::rewrite_keys(query, self.query_depth > 1);
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }
}

fn collect_bare_names<'a>(keys: impl Iterator<Item = &'a Expr>) -> HashSet<String> {
    keys.filter(|key| matches!(key, Expr::Identifier(_))).filter_map(derive_name).collect()
}

/// Returns the names of the `FROM` items of `select`, without those of functions, which may be structs.
fn list_table_names(select: &mut Select) -> HashSet<String> {
    let items = list_from_items(select).into_iter();
    items.filter(|it| !matches!(it.factor, TableFactor::UNNEST { .. })).map(|it| it.name).collect()
}

/// Returns whether DataFusion names `expr` as PostgreSQL does, which it does not for the field of a
/// struct or for the column of an outer query.
fn is_column(expr: &Expr, table_names: &HashSet<String>) -> bool {
    match expr {
        Expr::Identifier(name) => !is_function_keyword(name),
        Expr::CompoundIdentifier(parts) => {
            let position = parts.iter().position(|it| table_names.contains(&fold_identifier(it)));
            position.is_some_and(|position| position + 2 == parts.len())
        }
        _ => false,
    }
}

fn set_alias(item: &mut SelectItem, alias: &str) {
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
        let expr = std::mem::replace(expr, Expr::value(ast::Value::Null));
        *item = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', alias) };
    }
}

/// Applies `rewrite` to the expression of `item`, which keeps its name.
pub(super) fn rewrite_item(item: &mut SelectItem, rewrite: impl FnOnce(&mut Expr)) {
    let name = get_item_name(item);
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
        rewrite(expr);
    }
    if let Some(name) = name.filter(|name| Some(name) != get_item_name(item).as_ref()) {
        set_alias(item, &name);
    }
}

/// Returns the name of an output column, or `None` for a wildcard.
pub fn get_item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(fold_identifier(alias)),
        SelectItem::UnnamedExpr(expr) => {
            let name = derive_name(expr).or_else(|| derive_fallback_name(expr));
            Some(name.unwrap_or_else(|| ANONYMOUS_NAME.to_owned()))
        }
        _ => None,
    }
}

/// Returns the name of a column or function, which shows through a cast.
pub(super) fn derive_name(expr: &Expr) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => return Some(fold_identifier(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(fold_identifier),
        Expr::Function(call)
            if matches!(
                &*fold_object_name(&call.name).concat(),
                markers::FIELD_OR_COLUMN | markers::QUALIFIED_COLUMN
            ) =>
        {
            return derive_name(list_plain_arguments(call)?.last()?);
        }
        Expr::Function(function) => return fold_object_name(&function.name).pop(),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|access| match access {
                ast::AccessExpr::Dot(field) => Some(field),
                ast::AccessExpr::Subscript(_) => None,
            });
            return derive_name(field.unwrap_or(root));
        }
        Expr::Nested(expr)
        | Expr::Cast { expr, .. }
        | Expr::Collate { expr, .. }
        | Expr::Case { else_result: Some(expr), .. } => return derive_name(expr),
        Expr::Subquery(query) => return get_first_column_name(&query.body),
        Expr::Array(_) => "array",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Ceil { .. } => "ceil",
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Floor { .. } => "floor",
        Expr::Overlay { .. } => "overlay",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        Expr::Tuple(_) => "row",
        _ => return None,
    };
    Some(name.to_owned())
}

fn get_first_column_name(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Query(query) => get_first_column_name(&query.body),
        SetExpr::SetOperation { left, .. } => get_first_column_name(left),
        _ => get_item_name(body.as_select()?.projection.first()?),
    }
}

fn derive_fallback_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(expr) => derive_fallback_name(expr),
        Expr::Cast { data_type, .. } => Some(get_type_name(data_type)),
        Expr::TypedString(literal) => Some(get_type_name(&literal.data_type)),
        Expr::Interval(_) => Some("interval".to_owned()),
        Expr::Case { .. } => Some("case".to_owned()),
        _ => None,
    }
}

/// Returns the name that `pg_type` has for `data_type`.
fn get_type_name(data_type: &DataType) -> String {
    let name = match data_type {
        DataType::SmallInt(_) => "int2",
        DataType::Int(_) | DataType::Integer(_) => "int4",
        DataType::BigInt(_) => "int8",
        DataType::Real => "float4",
        DataType::Float(_) | DataType::DoublePrecision => "float8",
        DataType::Decimal(_) | DataType::Dec(_) => "numeric",
        DataType::Boolean => "bool",
        DataType::Char(_) | DataType::Character(_) => "bpchar",
        DataType::CharacterVarying(_) => "varchar",
        DataType::Timestamp(_, TimezoneInfo::WithTimeZone) => "timestamptz",
        _ => {
            let text = data_type.to_string().to_lowercase();
            return text.split(['(', ' ', '[']).next().unwrap_or_default().to_owned();
        }
    };
    name.to_owned()
}
