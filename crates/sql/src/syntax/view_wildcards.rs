//! Finds the tables whose whole rows a view compares and returns.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::ptr;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, Distinct, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator,
    SetQuantifier, TableFactor, VisitorMut, WildcardAdditionalOptions,
};
use itertools::Itertools;
use shoal_traversal::VisitMut;

use super::joins::has_several_tables;
use super::relations::parse_table_name;
use super::whole_rows::list_from_items;
use super::{fold_identifier, fold_object_name};

/// The output of a query in which each operand selects only the `*` of one table.
#[derive(Clone)]
struct QueryOutput {
    tables: HashSet<TableReference>,
    /// Whether `DISTINCT` or a set operation has compared the rows.
    is_compared: bool,
}

/// Each returned table had as many columns as `tree` when the view was created.
pub(super) fn collect_compared_tables(tree: &mut ast::Query) -> HashSet<TableReference> {
    let mut collector = WildcardCollector::default();
    let ControlFlow::Continue(()) = tree.visit(&mut collector);
    collector.get_output(tree).filter(|it| it.is_compared).map(|it| it.tables).unwrap_or_default()
}

#[derive(Default)]
struct WildcardCollector {
    /// The output of each visited query, by its address.
    outputs: HashMap<*const ast::Query, Option<QueryOutput>>,
    /// The `WITH` queries of each enclosing query.
    cte_scopes: Vec<HashMap<String, *const ast::Query>>,
}

impl WildcardCollector {
    fn get_output(&self, query: &ast::Query) -> Option<QueryOutput> {
        self.outputs.get(&ptr::from_ref(query))?.clone()
    }

    fn trace_body(&self, body: &mut SetExpr) -> Option<QueryOutput> {
        use SetQuantifier::{All, AllByName, ByName, DistinctByName};
        match body {
            SetExpr::Select(select) => self.trace_select(select),
            SetExpr::Query(query) => self.get_output(query),
            SetExpr::SetOperation {
                set_quantifier: AllByName | ByName | DistinctByName, ..
            } => None,
            SetExpr::SetOperation { left, right, op, set_quantifier } => {
                let (mut output, right) = (self.trace_body(left)?, self.trace_body(right)?);
                output.tables.extend(right.tables);
                output.is_compared |=
                    right.is_compared || *op != SetOperator::Union || *set_quantifier != All;
                Some(output)
            }
            _ => None,
        }
    }

    fn trace_select(&self, select: &mut Select) -> Option<QueryOutput> {
        use SelectItemQualifiedWildcardKind::ObjectName;
        let (qualifier, options) = match &select.projection[..] {
            [SelectItem::Wildcard(options)] if !has_several_tables(select) => (None, options),
            [SelectItem::QualifiedWildcard(ObjectName(name), options)] => {
                (Some(fold_object_name(name).into_iter().exactly_one().ok()?), options)
            }
            _ => return None,
        };
        if *options != WildcardAdditionalOptions::default() {
            return None;
        }
        let mut items = list_from_items(select).into_iter();
        let item = items.find(|item| qualifier.as_ref().is_none_or(|it| *it == item.name))?;
        let mut output = self.trace_factor(item.factor)?;
        output.is_compared |= select.distinct == Some(Distinct::Distinct);
        Some(output)
    }

    fn trace_factor(&self, factor: &TableFactor) -> Option<QueryOutput> {
        let reference = match factor {
            TableFactor::Derived { subquery, .. } => return self.get_output(subquery),
            TableFactor::Table { name, args: None, .. } => parse_table_name(name).ok()?.reference,
            _ => return None,
        };
        let scopes = self.cte_scopes.iter().rev().filter(|_| reference.schema().is_none());
        let mut ctes = scopes.filter_map(|scope| self.outputs.get(scope.get(reference.table())?));
        ctes.next().cloned().unwrap_or_else(|| {
            Some(QueryOutput { tables: [reference.clone()].into(), is_compared: false })
        })
    }
}

impl VisitorMut for WildcardCollector {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        let ctes = ctes.map(|cte| (fold_identifier(&cte.alias.name), ptr::from_ref(&*cte.query)));
        self.cte_scopes.push(ctes.collect());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        let output = self.trace_body(&mut query.body);
        self.outputs.insert(ptr::from_ref(query), output);
        self.cte_scopes.pop();
        ControlFlow::Continue(())
    }
}
