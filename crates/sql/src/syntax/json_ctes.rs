//! Shows the binder the plan of each `WITH` query that its references do not contain, because that
//! plan decides whether a column is `json` or `jsonb`.

use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Cte, CteAsMaterialized, Query, SetExpr, VisitMut, VisitorMut,
};

use super::fold_identifier;
use super::normalize::{QUERY_TEMPLATE, create_marked_query, mark_body};
use crate::binder::markers;

/// Returns whether a query with this `text` may create a `jsonb` value.
pub(super) fn may_have_jsonb(text: &str) -> bool {
    text.to_ascii_lowercase().contains("jsonb")
}

/// Marks the materialised and recursive `WITH` queries of the normalised `tree`.
pub(super) fn mark_json_ctes(tree: &mut Query) {
    let _ = tree.visit(&mut CteMarker);
}

struct CteMarker;

impl VisitorMut for CteMarker {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        query.with.iter_mut().flat_map(|with| &mut with.cte_tables).for_each(mark_json_cte);
        ControlFlow::Continue(())
    }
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
