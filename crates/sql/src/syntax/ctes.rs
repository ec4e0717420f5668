//! The scopes of `WITH` queries, and which of them are evaluated only once.
//!
//! DataFusion evaluates the query once for each reference, and two evaluations of `random()`, of a
//! `LIMIT` or of a sum of floats may differ. PostgreSQL materialises whatever is referenced twice.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Cte, CteAsMaterialized, Distinct, Expr, Ident, Select, SetExpr, SetOperator, TableAlias,
    TableFactor, Visitor, VisitorMut, With,
};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::{Visit, visit_expressions, visit_relations};

use super::grouping::get_expression;
use super::joins::has_several_tables;
use super::json_ctes::{mark_json_cte, may_have_jsonb};
use super::normalize::select_all_from;
use super::volatile::is_volatile_call;
use super::{create_unsupported_error, fold_identifier, fold_object_name};
use crate::Query;
use crate::context::get_shared_state;
use crate::tables::TableSources;
use crate::views::PinnedView;

/// Resolves references to `WITH` queries during a traversal, and gives each such query a name that
/// is unique in the statement. DataFusion lets no name hide another.
#[derive(Default)]
pub(super) struct CteScopes {
    /// One per enclosing query.
    scopes: Vec<Scope>,
    cte_count: usize,
}

/// Pairs of a written and a unique name. Without `RECURSIVE`, a query is visible only after its
/// own definition.
#[derive(Default)]
struct Scope {
    visible: HashMap<String, Ident>,
    pending: VecDeque<(String, Ident)>,
}

impl CteScopes {
    pub(super) fn enter_query(&mut self, query: &mut ast::Query) -> Result<()> {
        let mut scope = Scope::default();
        for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            let name = fold_identifier(&cte.alias.name);
            if scope.pending.iter().any(|(other, _)| *other == name) {
                let message = format!("WITH query name {name:?} specified more than once");
                return Err(Error::new(ErrorKind::InvalidQuery, message));
            }
            self.cte_count += 1;
            cte.alias.name = Ident::with_quote('"', format!("{name}#{}", self.cte_count));
            scope.pending.push_back((name, cte.alias.name.clone()));
        }
        if query.with.as_ref().is_some_and(|with| with.recursive) {
            scope.visible.extend(scope.pending.drain(..));
        }
        self.scopes.push(scope);
        Ok(())
    }

    pub(super) fn leave_query(&mut self, query: &mut ast::Query) -> Result<()> {
        self.scopes.pop();
        // A query's CTEs are its first subqueries to be visited, in order.
        if let Some(parent) = self.scopes.last_mut() {
            parent.visible.extend(parent.pending.pop_front());
        }
        query.with.as_mut().filter(|with| with.recursive).map_or(Ok(()), order_recursive_ctes)
    }

    /// Returns the unique name of the `WITH` query that `name` denotes.
    pub(super) fn find_cte(&self, name: &str) -> Option<&Ident> {
        self.scopes.iter().rev().find_map(|scope| scope.visible.get(name))
    }
}

/// Returns whether `name` has the form that [`CteScopes`] gives to the name of a `WITH` query.
pub(crate) fn is_cte_name(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<usize>().is_ok())
}

/// Returns the name in each reference of `query` to a table or a `WITH` query.
fn list_relations(query: &ast::Query) -> Vec<String> {
    let mut names = Vec::new();
    let _: ControlFlow<()> = visit_relations(query, |name| {
        names.push(fold_object_name(name).join("."));
        ControlFlow::Continue(())
    });
    names
}

pub(super) fn is_recursive(cte: &Cte) -> bool {
    list_relations(&cte.query).contains(&cte.alias.name.value)
}

/// Puts each query of `with` after those that it reads. DataFusion ignores every clause around a
/// recursive `UNION`, so the queries of an inner `WITH` join the list.
fn order_recursive_ctes(with: &mut With) -> Result<()> {
    let mut pending = Vec::new();
    for mut cte in mem::take(&mut with.cte_tables) {
        if is_recursive(&cte) {
            let ast::Query { with, body, order_by, limit_clause, fetch, .. } = &mut *cte.query;
            if !matches!(**body, SetExpr::SetOperation { op: SetOperator::Union, .. })
                || order_by.is_some()
                || limit_clause.is_some()
                || fetch.is_some()
            {
                let feature = "a recursive query other than a UNION without ORDER BY or LIMIT";
                return Err(create_unsupported_error(feature));
            }
            pending.extend(with.take().into_iter().flat_map(|with| with.cte_tables));
        }
        pending.push(cte);
    }
    let mut pending: Vec<_> =
        pending.into_iter().map(|cte| (list_relations(&cte.query), cte)).collect();
    while !pending.is_empty() {
        let is_ready = |(relations, cte): &(Vec<String>, Cte)| {
            let mut others = pending.iter().map(|(_, it)| &it.alias.name);
            others.all(|name| *name == cte.alias.name || !relations.contains(&name.value))
        };
        let index = pending.iter().position(is_ready);
        let index = index.ok_or_else(|| create_unsupported_error("mutual recursion in WITH"))?;
        with.cte_tables.push(pending.remove(index).1);
    }
    Ok(())
}

/// Moves the column names of a `WITH` query that may have more columns to a derived table. DataFusion
/// requires a name for each column. The binder also numbers the names that a wildcard repeats there.
pub(super) fn move_column_lists(query: &mut ast::Query) {
    for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
        let items = cte.query.body.as_select().map(|select| &select.projection);
        let is_complete = items.is_some_and(|items| {
            items.len() <= cte.alias.columns.len()
                && items.iter().all(|it| get_expression(it).is_some())
        });
        let needs_names = !cte.alias.columns.is_empty()
            || cte.query.body.as_select().is_some_and(may_repeat_names);
        if needs_names && !is_complete && !is_recursive(cte) {
            let (subquery, alias) = (cte.query.clone(), Some(cte.alias.clone()));
            let alias = alias.map(|it| TableAlias { name: Ident::new("columns"), ..it });
            *cte.query = select_all_from(TableFactor::Derived {
                lateral: false,
                subquery,
                alias,
                sample: None,
            });
            cte.alias.columns.clear();
        }
    }
}

/// Returns whether `select` has a wildcard, and reads several tables or has other items.
pub(super) fn may_repeat_names(select: &Select) -> bool {
    select.projection.iter().any(|item| get_expression(item).is_none())
        && (select.projection.len() > 1 || has_several_tables(select))
}

/// Marks as `MATERIALIZED` each `WITH` query of the normalised `query` that is volatile, or that
/// would be evaluated several times and does more than filter and join. Any other stays inline,
/// where the filters of each reference can prune.
pub(super) fn materialize_shared_ctes(query: &mut ast::Query) {
    let Some(mut with) = query.with.take() else { return };
    let mut evaluation_counts = list_relations(query).into_iter().counts();
    for cte in with.cte_tables.iter_mut().rev() {
        let is_shared = evaluation_counts.get(&cte.alias.name.value).is_some_and(|it| *it > 1);
        let find_volatile_call = |expr: &Expr| stop_if(classify_call(expr) == Some(Call::Volatile));
        if visit_expressions(&cte.query, find_volatile_call).is_break() {
            cte.materialized = Some(CteAsMaterialized::Materialized);
        } else if is_shared && cte.query.visit(&mut VariationFinder).is_break() {
            cte.materialized.get_or_insert(CteAsMaterialized::Materialized);
        }
        let is_inline = cte.materialized != Some(CteAsMaterialized::Materialized);
        let count = if is_shared && is_inline || is_recursive(cte) { 2 } else { 1 };
        for name in list_relations(&cte.query) {
            *evaluation_counts.entry(name).or_default() += count;
        }
    }
    query.with = Some(with);
}

/// Returns the tree of `query`, in which each `WITH` query that reads a volatile view of `sources` is
/// `MATERIALIZED`. The views are unknown while a query is parsed.
pub(crate) fn materialize_view_readers(query: &Query, sources: &TableSources) -> Box<ast::Query> {
    let views = sources.views.iter().filter(|(_, view)| is_volatile_view(view));
    let view_names = views.map(|(name, _)| name.to_vec().join(".")).collect_vec();
    let mut tree = query.0.tree.clone();
    if !view_names.is_empty() {
        let mut materializer =
            ReaderMaterializer { view_names, may_have_jsonb: may_have_jsonb(&query.0.text) };
        let ControlFlow::Continue(()) =
            shoal_traversal::VisitMut::visit(&mut tree, &mut materializer);
    }
    tree
}

fn is_volatile_view(view: &PinnedView) -> bool {
    visit_expressions(&view.body.query.0.tree, |expr| stop_if(is_volatile_call(expr))).is_break()
        || view.sources.views.values().any(is_volatile_view)
}

struct ReaderMaterializer {
    view_names: Vec<String>,
    may_have_jsonb: bool,
}

impl VisitorMut for ReaderMaterializer {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            if list_relations(&cte.query).iter().any(|name| self.view_names.contains(name)) {
                let previous = cte.materialized.replace(CteAsMaterialized::Materialized);
                // Parsing has marked the other materialised queries, and the recursive ones.
                if self.may_have_jsonb && previous != cte.materialized && !is_recursive(cte) {
                    mark_json_cte(cte);
                }
            }
            if is_recursive(cte) {
                inline_recursive_readers(cte);
            }
        }
        ControlFlow::Continue(())
    }
}

/// Keeps inline each `WITH` query inside the recursive `cte` that reads it, because the rows of
/// such a query change with each iteration.
pub(super) fn inline_recursive_readers(cte: &mut Cte) {
    let mut inliner = ReaderInliner { changing_names: vec![cte.alias.name.value.clone()] };
    let ControlFlow::Continue(()) = shoal_traversal::VisitMut::visit(&mut cte.query, &mut inliner);
}

struct ReaderInliner {
    changing_names: Vec<String>,
}

impl VisitorMut for ReaderInliner {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            if list_relations(&cte.query).iter().any(|name| self.changing_names.contains(name)) {
                cte.materialized = None;
                self.changing_names.push(cte.alias.name.value.clone());
            }
        }
        ControlFlow::Continue(())
    }
}

/// A function call whose result may vary between evaluations.
#[derive(PartialEq)]
enum Call {
    Volatile,
    AggregateOrWindow,
}

fn classify_call(expr: &Expr) -> Option<Call> {
    let Expr::Function(call) = expr else { return None };
    let (name, state) = (fold_object_name(&call.name).pop()?, get_shared_state());
    if call.over.is_some() || state.aggregate_functions().contains_key(&name) {
        return Some(Call::AggregateOrWindow);
    }
    is_volatile_call(expr).then_some(Call::Volatile)
}

/// Stops at the first construct whose result may vary between evaluations.
struct VariationFinder;

impl Visitor for VariationFinder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        stop_if(query.limit_clause.is_some())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        stop_if(matches!(select.distinct, Some(Distinct::On(_))))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        stop_if(classify_call(expr).is_some())
    }
}

fn stop_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}
