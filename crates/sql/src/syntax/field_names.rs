//! Rewrites `column.field` to `(column).field`, so that no later step takes it for a table's column.
//!
//! DataFusion also refuses the first form for a column of an outer query.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Expr, Ident, JoinConstraint, TableFactor, TableWithJoins, VisitMut,
    VisitorMut, visit_expressions_mut,
};

use super::joins::get_constraint;
use super::normalize::take_expr;
use super::relations::get_alias;
use super::{fold_identifier, fold_object_name};

/// A name keeps its form if its last part but one is the name of any `FROM` item in `tree`.
pub(super) fn parenthesize_struct_columns(tree: &mut ast::Query) {
    let mut collector = NameCollector(HashSet::from(["unnest".to_owned()]));
    let ControlFlow::Continue(()) = tree.visit(&mut collector);
    let is_table = |name: &Ident| collector.0.contains(&fold_identifier(name));
    let _: ControlFlow<()> = visit_expressions_mut(tree, |expr| {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [.., qualifier, _] = &parts[..]
            && !is_table(qualifier)
        {
            let table_index = parts[..parts.len() - 1].iter().rposition(is_table);
            let fields = parts.split_off(table_index.map_or(1, |index| index + 2));
            if let [column] = &parts[..] {
                *expr = Expr::Identifier(column.clone());
            }
            let fields = fields.iter().map(|field| Ident::with_quote('"', fold_identifier(field)));
            *expr = Expr::CompoundFieldAccess {
                root: Box::new(Expr::Nested(Box::new(take_expr(expr)))),
                access_chain: fields.map(|it| AccessExpr::Dot(Expr::Identifier(it))).collect(),
            };
        }
        ControlFlow::Continue(())
    });
}

/// Collects the names and aliases of all `FROM` items.
struct NameCollector(HashSet<String>);

impl NameCollector {
    /// The alias of merged columns ends the list of `USING`.
    fn collect_join_aliases(&mut self, from: &TableWithJoins) {
        for join in &from.joins {
            if let Some(JoinConstraint::Using(names)) = get_constraint(join) {
                self.0.extend(
                    names.iter().flat_map(|name| fold_object_name(name).into_iter().skip(1)),
                );
            }
        }
    }
}

impl VisitorMut for NameCollector {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        select.from.iter().for_each(|from| self.collect_join_aliases(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        let alias = get_alias(factor).and_then(|alias| alias.as_ref());
        self.0.extend(alias.map(|alias| fold_identifier(&alias.name)));
        match factor {
            TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
                self.0.extend(fold_object_name(name).pop());
            }
            TableFactor::NestedJoin { table_with_joins, .. } => {
                self.collect_join_aliases(table_with_joins);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
