//! Finds the wildcards of a view whose meaning depends on the order or the number of a table's columns.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::ptr;
use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, Distinct, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator,
    SetQuantifier, TableFactor, VisitMut, VisitorMut,
};

use super::relations::parse_table_name;
use super::whole_rows::list_from_items;
use super::{fold_identifier, fold_object_name, get_item_name};

/// Bounds the expansion of chained `WITH` queries, each of which may double its columns.
pub(crate) const MAX_ITEM_COUNT: usize = 4096;

#[derive(Clone)]
pub(crate) enum OutputItem {
    Column(Arc<str>),
    /// All columns of a table, in its current order.
    Table(TableReference),
}

#[derive(Clone, Default)]
pub(crate) struct QueryOutput {
    pub(crate) items: Vec<OutputItem>,
    /// The tables in `items`, and in the items of the other operands of set operations.
    pub(crate) tables: HashSet<TableReference>,
    /// Whether `DISTINCT` or a set operation has compared the rows.
    pub(crate) is_compared: bool,
}

pub(crate) struct ViewWildcards {
    pub(crate) output: QueryOutput,
    /// The operands of each set operation that matches columns by position.
    pub(crate) operand_pairs: Vec<[QueryOutput; 2]>,
}

pub(super) fn collect_wildcards(tree: &mut ast::Query) -> ViewWildcards {
    let mut collector = WildcardCollector::default();
    let ControlFlow::Continue(()) = tree.visit(&mut collector);
    ViewWildcards { output: collector.get_output(tree), operand_pairs: collector.operand_pairs }
}

#[derive(Default)]
struct WildcardCollector {
    /// The output of each visited query, by its address.
    outputs: HashMap<*const ast::Query, QueryOutput>,
    /// The `WITH` queries of each enclosing query.
    cte_scopes: Vec<HashMap<String, *const ast::Query>>,
    operand_pairs: Vec<[QueryOutput; 2]>,
}

impl WildcardCollector {
    fn get_output(&self, query: &ast::Query) -> QueryOutput {
        self.outputs.get(&ptr::from_ref(query)).cloned().unwrap_or_default()
    }

    fn trace_body(&mut self, body: &mut SetExpr) -> QueryOutput {
        use SetQuantifier::{All, AllByName, ByName, DistinctByName};
        match body {
            SetExpr::Select(select) => self.trace_select(select),
            SetExpr::Query(query) => self.get_output(query),
            SetExpr::SetOperation { left, right, op, set_quantifier } => {
                let operands = [left, right].map(|operand| self.trace_body(operand));
                let mut output = operands[0].clone();
                output.tables.extend(operands[1].tables.iter().cloned());
                output.is_compared |= operands[1].is_compared
                    || *op != SetOperator::Union
                    || !matches!(set_quantifier, All | AllByName);
                if !matches!(set_quantifier, AllByName | ByName | DistinctByName) {
                    self.operand_pairs.push(operands);
                }
                output
            }
            _ => QueryOutput::default(),
        }
    }

    fn trace_select(&self, select: &mut Select) -> QueryOutput {
        let sources = list_from_items(select).into_iter();
        let sources: Vec<_> = sources.map(|it| (it.name, self.trace_factor(it.factor))).collect();
        let is_compared = select.distinct == Some(Distinct::Distinct);
        let mut output = QueryOutput { is_compared, ..QueryOutput::default() };
        for item in &select.projection {
            let qualifier = match item {
                SelectItem::Wildcard(_) => None,
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => fold_object_name(name).pop(),
                _ => {
                    output
                        .items
                        .extend(get_item_name(item).map(|it| OutputItem::Column(it.into())));
                    continue;
                }
            };
            for (name, source) in &sources {
                if qualifier.as_ref().is_none_or(|it| it == name) {
                    let free_count = MAX_ITEM_COUNT.saturating_sub(output.items.len());
                    output.items.extend(source.items.iter().take(free_count).cloned());
                    output.tables.extend(source.tables.iter().cloned());
                    output.is_compared |= source.is_compared;
                }
            }
        }
        output
    }

    fn trace_factor(&self, factor: &TableFactor) -> QueryOutput {
        let reference = match factor {
            TableFactor::Derived { subquery, .. } => return self.get_output(subquery),
            TableFactor::Table { name, args: None, .. }
                if let Ok(table) = parse_table_name(name) =>
            {
                table.reference
            }
            _ => return QueryOutput::default(),
        };
        let scopes = self.cte_scopes.iter().rev().filter(|_| reference.schema().is_none());
        let mut ctes = scopes.filter_map(|scope| self.outputs.get(scope.get(reference.table())?));
        ctes.next().cloned().unwrap_or_else(|| QueryOutput {
            items: vec![OutputItem::Table(reference.clone())],
            tables: [reference.clone()].into(),
            is_compared: false,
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
