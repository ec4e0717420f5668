//! Refuses what the parser accepts beyond PostgreSQL's grammar and would give a misleading result.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins, Value, Visitor,
};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::Visit;

pub(super) fn check_grammar(tree: &ast::Query) -> Result<()> {
    let create_error = |cause| Error::new(ErrorKind::Syntax, format!("syntax error: {cause}"));
    tree.visit(&mut GrammarChecker).break_value().map(create_error).map_or(Ok(()), Err)
}

struct GrammarChecker;

impl Visitor for GrammarChecker {
    type Break = String;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        select.from.iter().try_for_each(check_join_constraints)
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<String> {
        match factor {
            TableFactor::NestedJoin { table_with_joins: from, .. } => check_join_constraints(from),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        if let Expr::TypedString(literal) = expr
            && let Value::Placeholder(name) = &literal.value.value
        {
            let data_type = &literal.data_type;
            return ControlFlow::Break(format!(
                "parameter {name} cannot follow a type name; write CAST({name} AS {data_type})"
            ));
        }
        ControlFlow::Continue(())
    }
}

fn check_join_constraints(from: &TableWithJoins) -> ControlFlow<String> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let lacks_constraint = |join: &ast::Join| {
        matches!(&join.join_operator,
        Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it) | FullOuter(it)
            if matches!(it, JoinConstraint::None))
    };
    if from.joins.iter().any(lacks_constraint) {
        return ControlFlow::Break("JOIN needs ON or USING, unless it is CROSS or NATURAL".into());
    }
    ControlFlow::Continue(())
}
