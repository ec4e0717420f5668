//! Rewrites `column.field` to `(column).field`, so that no later step takes it for a table's column.
//!
//! DataFusion also refuses the first form for a column of an outer query.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Expr, Ident, JoinConstraint, OrderBy, SetExpr, TableFactor, TableWithJoins,
    VisitorMut,
};
use shoal_traversal::{VisitMut, visit_expressions};

use super::joins::get_constraint;
use super::normalize::{create_call, create_string, take_expr};
use super::relations::get_alias;
use super::{ForeignDialect, fold_identifier, fold_object_name};
use crate::binder::markers;

/// A name keeps its form if its last part but one is the name of a `FROM` item in its scope.
///
/// The binder of another `dialect` has rules of its own for dotted names. There, only a field is
/// rewritten that grouping sets could take for a column.
pub(super) fn parenthesize_struct_columns(tree: &mut ast::Query, dialect: Option<ForeignDialect>) {
    let foreign_names = dialect.map(|_| collect_names_beside_grouping_sets(tree));
    let mut rewriter = FieldRewriter { foreign_names, ..FieldRewriter::default() };
    let ControlFlow::Continue(()) = tree.visit(&mut rewriter);
}

/// Returns the unqualified names of `tree` in lower case, or none if it has no grouping sets.
fn collect_names_beside_grouping_sets(tree: &ast::Query) -> HashSet<String> {
    let (mut names, mut has_grouping_sets) = (HashSet::new(), false);
    let _: ControlFlow<()> = visit_expressions(tree, |expr| {
        match expr {
            Expr::Identifier(name) => drop(names.insert(name.value.to_lowercase())),
            Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Rollup(_) => has_grouping_sets = true,
            _ => {}
        }
        ControlFlow::Continue(())
    });
    if has_grouping_sets { names } else { HashSet::new() }
}

#[derive(Default)]
struct FieldRewriter {
    /// In another dialect, the names of the fields to rewrite.
    foreign_names: Option<HashSet<String>>,
    /// The names of the visible `FROM` items of each enclosing `SELECT`.
    scopes: Vec<Vec<String>>,
    /// For each enclosing `FROM` item, the names of its `SELECT` that it cannot read.
    hidden_names: Vec<Vec<String>>,
    /// The `ORDER BY` of each enclosing query, which is visited in the scope of the query's body.
    orderings: Vec<Option<OrderBy>>,
}

impl FieldRewriter {
    fn is_table(&self, name: &Ident) -> bool {
        let name = fold_identifier(name);
        self.scopes.iter().any(|scope| scope.contains(&name))
    }

    fn parenthesize_column(&self, expr: &mut Expr) {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [.., qualifier, field] = &parts[..]
            && !self.is_table(qualifier)
            && self.foreign_names.as_ref().is_none_or(|it| it.contains(&field.value.to_lowercase()))
        {
            let table_index = parts[..parts.len() - 1].iter().rposition(|it| self.is_table(it));
            let fields = parts.split_off(table_index.map_or(1, |index| index + 2));
            if let [column] = &parts[..] {
                *expr = Expr::Identifier(column.clone());
            }
            *expr = Expr::CompoundFieldAccess {
                root: Box::new(Expr::Nested(Box::new(take_expr(expr)))),
                access_chain: fields.iter().map(|field| self.create_access(field)).collect(),
            };
        }
    }

    /// In another dialect, the binder ignores the case of a field but not that of a map's key.
    fn create_access(&self, field: &Ident) -> AccessExpr {
        let name = match self.foreign_names {
            Some(_) => field.value.clone(),
            None => fold_identifier(field),
        };
        AccessExpr::Dot(Expr::Identifier(Ident::with_quote('"', name)))
    }
}

impl VisitorMut for FieldRewriter {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        self.orderings.push(query.order_by.take());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        query.order_by = self.orderings.pop().flatten();
        if query.order_by.is_some() {
            self.scopes.push(list_body_names(&mut query.body));
            query.order_by.visit(self)?;
            self.scopes.pop();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        self.scopes.push(list_own_tables(select));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut ast::Select) -> ControlFlow<Infallible> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        let own_name = get_item_name(factor);
        let Some(scope) = self.scopes.last_mut() else { return ControlFlow::Continue(()) };
        let hidden_range = match (factor, scope.iter().position(|it| Some(it) == own_name.as_ref()))
        {
            (TableFactor::Derived { lateral: false, .. }, _) => 0..scope.len(),
            (_, Some(index)) => index..index + 1,
            (_, None) => 0..0,
        };
        self.hidden_names.push(scope.drain(hidden_range).collect());
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<Infallible> {
        if let Some(scope) = self.scopes.last_mut() {
            scope.extend(self.hidden_names.pop().unwrap_or_default());
        }
        ControlFlow::Continue(())
    }

    /// In `t.r.a[1]`, the parser makes only `t` the root. If `r` is also a table, the root becomes
    /// `(t.r.a)`, which is resolved as any other name.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundFieldAccess { root, access_chain } = expr
            && let Expr::Identifier(first) = &**root
        {
            let names = access_chain.iter().map_while(|access| match access {
                AccessExpr::Dot(Expr::Identifier(name)) => Some(name),
                _ => None,
            });
            let parts: Vec<_> = [first].into_iter().chain(names).cloned().collect();
            if let [_, middle @ .., _] = &parts[..]
                && middle.iter().any(|it| self.is_table(it))
                && access_chain.len() >= parts.len()
            {
                access_chain.drain(..parts.len() - 1);
                **root = Expr::Nested(Box::new(Expr::CompoundIdentifier(parts)));
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        // In `t.r.a`, `r` may be a column of `t`, although another item has that name.
        let field_path = match expr {
            Expr::CompoundIdentifier(parts)
                if let Some(index) = parts.iter().position(|it| self.is_table(it))
                    && let [_, middle @ .., _] = &parts[index..]
                    && middle.iter().any(|it| self.is_table(it)) =>
            {
                let (column, fields) = parts.split_at(index + 2);
                let fields = fields.iter().map(|field| create_string(fold_identifier(field)));
                [Expr::CompoundIdentifier(column.to_vec())].into_iter().chain(fields).collect()
            }
            _ => Vec::new(),
        };
        self.parenthesize_column(expr);
        if !field_path.is_empty() {
            *expr = create_call(
                markers::FIELD_OR_COLUMN,
                field_path.into_iter().chain([take_expr(expr)]),
            );
        }
        ControlFlow::Continue(())
    }
}

/// Returns the names of the `FROM` items of each `SELECT` that `body` is or combines.
fn list_body_names(body: &mut SetExpr) -> Vec<String> {
    match body {
        SetExpr::Select(select) => list_own_tables(select),
        SetExpr::Query(query) => list_body_names(&mut query.body),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().flat_map(|operand| list_body_names(operand)).collect()
        }
        _ => Vec::new(),
    }
}

pub(super) fn list_own_tables(select: &mut ast::Select) -> Vec<String> {
    select.from.iter_mut().flat_map(list_table_names).collect()
}

/// Returns the names of the items of `from`, also of those in parentheses.
fn list_table_names(from: &mut TableWithJoins) -> Vec<String> {
    let mut names: Vec<_> = from.joins.iter().flat_map(list_using_aliases).collect();
    let joined_factors = from.joins.iter_mut().map(|join| &mut join.relation);
    for factor in [&mut from.relation].into_iter().chain(joined_factors) {
        names.extend(get_item_name(factor));
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            names.extend(list_table_names(table_with_joins));
        }
    }
    names
}

/// Returns the alias of the merged columns of `join`, which ends the list of `USING`.
pub(super) fn list_using_aliases(join: &ast::Join) -> Vec<String> {
    let Some(JoinConstraint::Using(columns)) = get_constraint(join) else { return Vec::new() };
    columns.iter().flat_map(|it| fold_object_name(it).into_iter().skip(1)).collect()
}

pub(super) fn get_item_name(factor: &mut TableFactor) -> Option<String> {
    let alias = get_alias(factor).and_then(|alias| Some(fold_identifier(&alias.as_ref()?.name)));
    alias.or_else(|| match factor {
        TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
            fold_object_name(name).pop()
        }
        TableFactor::UNNEST { .. } => Some("unnest".to_owned()),
        _ => None,
    })
}
