//! Counts the unqualified names that may mean the alias of a function in `FROM`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, OrderByKind, Select, SelectItem, Visitor,
};
use shoal_traversal::Visit;

use super::fold_identifier;
use super::grouping::list_keys;

/// Returns how often each unqualified name occurs in `root`, other than as a key that is the alias of a
/// select item.
pub(super) fn count_bare_names(root: &impl Visit) -> HashMap<String, usize> {
    let mut counter = NameCounter::default();
    let ControlFlow::Continue(()) = root.visit(&mut counter);
    counter.counts.retain(|_, count| *count > 0);
    counter.counts
}

#[derive(Default)]
struct NameCounter {
    counts: HashMap<String, usize>,
}

impl NameCounter {
    /// Removes each of `keys`, which are already counted, that names an output column of `select`.
    fn remove_output_names<'a>(&mut self, select: &Select, keys: impl Iterator<Item = &'a Expr>) {
        for key in keys {
            if let Expr::Identifier(name) = key
                && let name = fold_identifier(name)
                && select.projection.iter().any(|item| {
                    matches!(item, SelectItem::ExprWithAlias { alias, .. } if fold_identifier(alias) == name)
                })
            {
                self.counts.entry(name).and_modify(|count| *count -= 1);
            }
        }
    }
}

impl Visitor for NameCounter {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Infallible> {
        if let Some(select) = query.body.as_select()
            && let Some(OrderByKind::Expressions(keys)) = query.order_by.as_ref().map(|it| &it.kind)
        {
            self.remove_output_names(select, keys.iter().map(|key| &key.expr));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        if let Some(Distinct::On(keys)) = &select.distinct {
            self.remove_output_names(select, keys.iter());
        }
        if let GroupByExpr::Expressions(mut items, _) = select.group_by.clone() {
            self.remove_output_names(select, list_keys(&mut items).into_iter().map(|key| &*key));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        if let Expr::Identifier(name) = expr {
            *self.counts.entry(fold_identifier(name)).or_default() += 1;
        }
        ControlFlow::Continue(())
    }
}
