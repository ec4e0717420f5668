//! Name resolution in `ORDER BY`.
//!
//! In PostgreSQL only a bare name may mean an output column. Inside an expression a name means an
//! input column, while DataFusion prefers the output column there too.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, OrderByKind, SelectItem, SetExpr, Value, visit_expressions,
};

use super::fold_identifier;

/// Replaces each sort expression that repeats a select item with that item's position. Returns the
/// names of input columns that the remaining sort expressions use, which no alias should hide.
pub(super) fn resolve_sort_keys(query: &mut ast::Query) -> HashSet<String> {
    let (SetExpr::Select(select), Some(ast::OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&*query.body, &mut query.order_by)
    else {
        return HashSet::new();
    };
    // Positions are unknown after a wildcard.
    let items = select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    let mut sort_names = HashSet::new();
    for key in
        keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_) | Expr::Value(_)))
    {
        match items.clone().position(|item| *item == key.expr) {
            Some(index) => key.expr = Expr::value(Value::Number((index + 1).to_string(), false)),
            None => collect_names(&key.expr, &mut sort_names),
        }
    }
    // A name that no select item reads may be only an alias, which is accepted as an extension.
    let mut input_names = HashSet::new();
    if !sort_names.is_empty() {
        items.for_each(|item| collect_names(item, &mut input_names));
    }
    &sort_names & &input_names
}

fn collect_names(root: &Expr, names: &mut HashSet<String>) {
    let _: ControlFlow<()> = visit_expressions(root, |expr| {
        match expr {
            Expr::Identifier(name) => names.extend([fold_identifier(name)]),
            Expr::CompoundIdentifier(parts) => names.extend(parts.last().map(fold_identifier)),
            _ => {}
        }
        ControlFlow::Continue(())
    });
}
