//! Shows the binder the plan of each `WITH` query that its references do not contain, because that
//! plan decides whether a column is `json` or `jsonb`. Also shows it where each subquery starts and ends.

use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    Cte, CteAsMaterialized, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Query,
    SetExpr, Value, VisitorMut, With,
};
use shoal_traversal::VisitMut;

use super::fold_identifier;
use super::normalize::{QUERY_TEMPLATE, create_call, create_marked_query, mark_body};
use super::relations::create_alias;
use crate::binder::markers;

/// Returns whether a query with this `text` may create a `jsonb` value.
pub(super) fn may_have_jsonb(text: &str) -> bool {
    text.to_ascii_lowercase().contains("jsonb")
}

/// Marks the subqueries and the materialised and recursive `WITH` queries of the normalised `tree`.
pub(super) fn mark_json_ctes(tree: &mut Query) {
    let _ = tree.visit(&mut CteMarker);
}

/// Ends the scope of each `WITH` query and set operand of `tree`, for which the planner has no hook.
/// The marker is an unused `WITH` query, which leaves nothing in the plan.
pub(super) fn separate_json_scopes(tree: &mut Query) {
    let _ = tree.visit(&mut ScopeSeparator { marker_count: 0 });
}

struct ScopeSeparator {
    marker_count: usize,
}

impl ScopeSeparator {
    fn create_marker(&mut self) -> Cte {
        self.marker_count += 1;
        let mut body = QUERY_TEMPLATE.clone();
        if let SetExpr::Select(select) = &mut *body.body {
            select.from.clear();
        }
        Cte {
            alias: create_alias(&format!("{}{}", markers::JSON_RESET, self.marker_count)),
            query: Box::new(create_marked_query(markers::JSON_RESET, body)),
            from: None,
            materialized: None,
            closing_paren_token: AttachedToken::empty(),
        }
    }

    fn mark_operands(&mut self, body: &mut SetExpr) {
        let SetExpr::SetOperation { left, right, .. } = body else { return };
        self.mark_operands(left);
        self.mark_operands(right);
        let (mut query, cte_tables) = (QUERY_TEMPLATE.clone(), vec![self.create_marker()]);
        query.with =
            Some(With { with_token: AttachedToken::empty(), recursive: false, cte_tables });
        mem::swap(right, &mut query.body);
        **right = SetExpr::Query(Box::new(query));
    }
}

impl VisitorMut for ScopeSeparator {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let Some(with) = &mut query.with {
            let ctes = mem::take(&mut with.cte_tables).into_iter();
            with.cte_tables = ctes.flat_map(|cte| [cte, self.create_marker()]).collect();
        }
        self.mark_operands(&mut query.body);
        ControlFlow::Continue(())
    }
}

struct CteMarker;

impl VisitorMut for CteMarker {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        query.with.iter_mut().flat_map(|with| &mut with.cte_tables).for_each(mark_json_cte);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let create_boundary =
            |is_start| create_call(markers::JSON_SCOPE, [Expr::value(Value::Boolean(is_start))]);
        let prepend_boundary = |expr: &mut Expr, is_start| {
            *expr = create_call(markers::JSON_SCOPE, [create_boundary(is_start), take_expr(expr)]);
        };
        // DataFusion plans the subquery of a comparison before its left operand.
        match expr {
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => {
                let Some(subquery) = find_marked_subquery(right) else {
                    return ControlFlow::Continue(());
                };
                **right = take_expr(subquery);
                prepend_boundary(left, false);
            }
            Expr::InSubquery { expr: left, .. } => prepend_boundary(left, false),
            Expr::Subquery(_) | Expr::Exists { .. } => {
                let arguments = [create_boundary(true), take_expr(expr), create_boundary(false)];
                *expr = create_call(markers::JSON_SCOPE, arguments);
                return ControlFlow::Continue(());
            }
            _ => return ControlFlow::Continue(()),
        }
        prepend_boundary(expr, true);
        ControlFlow::Continue(())
    }
}

fn take_expr(expr: &mut Expr) -> Expr {
    mem::replace(expr, Expr::value(Value::Null))
}

/// Returns the subquery in `expr`, if that is a [`markers::JSON_SCOPE`] around one.
fn find_marked_subquery(expr: &mut Expr) -> Option<&mut Expr> {
    if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr
        && name.0.first()?.as_ident()?.value == markers::JSON_SCOPE
        && let [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(it @ Expr::Subquery(_))), _] =
            &mut list.args[..]
    {
        return Some(it);
    }
    None
}

pub(super) fn mark_json_cte(cte: &mut Cte) {
    let marker = format!("{}{}", markers::JSON_CTE, fold_identifier(&cte.alias.name));
    // Normalisation has made every other set operation a derived table.
    if let SetExpr::SetOperation { left, .. } = &mut *cte.query.body {
        mark_body(left, &marker);
    } else if cte.materialized == Some(CteAsMaterialized::Materialized) {
        let body = mem::replace(&mut *cte.query, QUERY_TEMPLATE.clone());
        *cte.query = create_marked_query(&marker, body);
    }
}
