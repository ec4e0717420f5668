//! Limits the size of a query as the optimiser traverses it, which can be exponential in its text.
//!
//! Each reference to a `WITH` query is a copy of its plan, and each level of subqueries in
//! expressions roughly doubles the time to plan those below it.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, ObjectName, Query, Select, Visitor};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::Visit;

use super::{fold_identifier, fold_object_name};

/// In `SELECT`s and tables. It allows 12 levels of subqueries that each read one table.
const MAX_EXPANDED_SIZE: usize = 16_384;

/// The depth of `query` must already be bounded.
pub(super) fn check_expanded_size(query: &Query) -> Result<()> {
    let mut counter = SizeCounter { scopes: vec![Scope::default()] };
    query.visit(&mut counter).break_value().map_or(Ok(()), Err)
}

/// The state of one query that is being visited.
#[derive(Default)]
struct Scope {
    size: usize,
    expression_depth: usize,
    /// In reverse order. The `WITH` queries are visited before any other subquery.
    unvisited_cte_names: Vec<String>,
    cte_sizes: HashMap<String, usize>,
}

struct SizeCounter {
    /// From the statement to the innermost query.
    scopes: Vec<Scope>,
}

impl SizeCounter {
    fn get_scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("the statement's scope is never removed")
    }

    fn add_size(&mut self, size: usize) -> ControlFlow<Error> {
        let scope = self.get_scope();
        scope.size += size;
        if scope.size <= MAX_EXPANDED_SIZE {
            return ControlFlow::Continue(());
        }
        let message = format!(
            "the query expands to over {MAX_EXPANDED_SIZE} SELECTs and tables: a WITH query counts \
             at each reference, and a subquery in an expression counts twice at each level"
        );
        ControlFlow::Break(Error::new(ErrorKind::LimitExceeded, message))
    }
}

impl Visitor for SizeCounter {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        let unvisited_cte_names = ctes.rev().map(|cte| fold_identifier(&cte.alias.name)).collect();
        self.scopes.push(Scope { unvisited_cte_names, ..Scope::default() });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        // A `VALUES` list has no `SELECT`.
        let size = self.scopes.pop().map_or(0, |scope| scope.size).max(1);
        let parent = self.get_scope();
        if let Some(name) = parent.unvisited_cte_names.pop() {
            parent.cte_sizes.insert(name, size);
            return ControlFlow::Continue(());
        }
        let factor = if parent.expression_depth > 0 { 2 } else { 1 };
        self.add_size(factor * size)
    }

    fn pre_visit_select(&mut self, _: &Select) -> ControlFlow<Error> {
        self.add_size(1)
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Error> {
        let cte_size = match &fold_object_name(name)[..] {
            [name] => self.scopes.iter().rev().find_map(|scope| scope.cte_sizes.get(name).copied()),
            _ => None,
        };
        self.add_size(cte_size.unwrap_or(1))
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.get_scope().expression_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.get_scope().expression_depth -= 1;
        ControlFlow::Continue(())
    }
}
