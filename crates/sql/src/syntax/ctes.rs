//! Makes all references to a `WITH` query see the same rows.
//!
//! DataFusion evaluates the query once for each reference, and two evaluations of `random()`, of a
//! `LIMIT` or of a sum of floats may differ. PostgreSQL materialises whatever is referenced twice.

use std::ops::ControlFlow;

use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{
    self, CteAsMaterialized, Distinct, Expr, Select, Visit, Visitor, visit_relations,
};

use super::{fold_identifier, fold_object_name};
use crate::binder::find_function;
use crate::context::get_shared_state;

/// Marks as `MATERIALIZED` each `WITH` query of `query` that has several references, unless it only
/// filters and joins. Such a query stays inline, where the filters of each reference can prune.
pub(super) fn materialize_shared_ctes(query: &mut ast::Query) {
    if query.with.as_ref().is_none_or(|with| with.recursive) {
        return;
    }
    let mut names = Vec::new();
    let _: ControlFlow<()> = visit_relations(&*query, |name| {
        names.push(fold_object_name(name));
        ControlFlow::Continue(())
    });
    for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
        let name = [fold_identifier(&cte.alias.name)];
        if names.iter().filter(|other| **other == name).count() > 1
            && cte.query.visit(&mut VariationFinder).is_break()
        {
            cte.materialized.get_or_insert(CteAsMaterialized::Materialized);
        }
    }
}

/// Stops at the first construct whose result may vary between evaluations.
struct VariationFinder;

impl Visitor for VariationFinder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        stop_if(query.limit_clause.is_some() || query.fetch.is_some())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        stop_if(matches!(select.distinct, Some(Distinct::On(_))))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let Expr::Function(call) = expr else { return ControlFlow::Continue(()) };
        let name = fold_object_name(&call.name).pop().unwrap_or_default();
        let function = get_shared_state().scalar_functions().get(&name);
        let is_volatile = function.map(|it| it.signature().volatility == Volatility::Volatile);
        // Any other function is an aggregate or a window function.
        stop_if(is_volatile.unwrap_or_else(|| find_function(&name).is_none()))
    }
}

fn stop_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}
