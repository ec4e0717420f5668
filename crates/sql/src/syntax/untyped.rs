//! The places where the syntax alone gives a string literal or a parameter its type.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, CastKind, DataType, Expr, FunctionArg, FunctionArgExpr,
    FunctionArguments, Ident, JoinConstraint, JoinOperator, LimitClause, Query, Select, SelectItem,
    TableFactor, TableWithJoins, UnaryOperator, Value, VisitorMut, WindowType,
};
use shoal_traversal::{VisitMut, visit_expressions};

use super::macros::get_function_name;
use super::normalize::{create_call, list_plain_arguments, take_expr};
use crate::binder::markers;

/// Casts each such value in `tree`, which is not yet normalised.
pub(super) fn cast_untyped_values(tree: &mut Query) {
    let _ = tree.visit(&mut CastInserter);
}

/// Makes DataFusion plan the clauses of the normalised `tree` in PostgreSQL's order: the select list,
/// `WHERE`, `HAVING` and then `ORDER BY`, a window function's arguments before its window, and each
/// comparison of `BETWEEN` or `CASE` before the later operands. The first use of a parameter decides
/// its type, which is all that the result is good for.
pub(crate) fn reorder_clauses(tree: &mut Query) {
    let _ = tree.visit(&mut ClauseMover);
}

struct CastInserter;

impl VisitorMut for CastInserter {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let mut counts = Vec::from_iter(query.fetch.as_mut().and_then(|it| it.quantity.as_mut()));
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
            counts.extend(limit.iter_mut().chain(offset.as_mut().map(|it| &mut it.value)));
        }
        for count in counts.into_iter().filter(|it| !is_integer(it) && !has_subquery(it)) {
            cast_value(count, DataType::BigInt(None));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let clauses = [&mut select.selection, &mut select.having, &mut select.qualify];
        clauses.into_iter().flatten().for_each(cast_condition);
        select.from.iter_mut().for_each(cast_join_conditions);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            cast_join_conditions(table_with_joins);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                cast_condition(left);
                cast_condition(right);
            }
            Expr::Like { expr: left, pattern: right, any: false, .. }
            | Expr::BinaryOp {
                left,
                op:
                    BinaryOperator::PGRegexMatch
                    | BinaryOperator::PGRegexIMatch
                    | BinaryOperator::PGRegexNotMatch
                    | BinaryOperator::PGRegexNotIMatch,
                right,
            } => {
                let operands = [left, right].into_iter().filter(|it| is_parameter(it));
                operands.for_each(|it| cast_value(it, DataType::Text));
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr: operand }
            | Expr::IsTrue(operand)
            | Expr::IsNotTrue(operand)
            | Expr::IsFalse(operand)
            | Expr::IsNotFalse(operand)
            | Expr::IsUnknown(operand)
            | Expr::IsNotUnknown(operand) => cast_condition(operand),
            Expr::Case { operand: None, conditions, .. } => {
                conditions.iter_mut().for_each(|branch| cast_condition(&mut branch.condition));
            }
            // Each element is cast on its own, and not first to the type that all have in common.
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr: operand,
                data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(element_type, _)),
                ..
            } => {
                if let Expr::Array(array) = &mut **operand
                    && !array.elem.iter().all(is_integer)
                    && !array.elem.iter().all(is_string)
                {
                    let elements =
                        array.elem.iter_mut().filter(|it| **it != Expr::value(Value::Null));
                    elements.for_each(|it| cast_value(it, (**element_type).clone()));
                }
            }
            Expr::Function(call) => {
                call.filter.iter_mut().for_each(|condition| cast_condition(condition));
                if let FunctionArguments::List(list) = &call.args
                    && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(argument)))] =
                        &list.args[..]
                    && matches!(argument.value, Value::Placeholder(_))
                    && get_function_name(call) == "date"
                {
                    call.name = Ident::new(markers::DATE_OF_PARAMETER).into();
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn cast_join_conditions(from: &mut TableWithJoins) {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for join in &mut from.joins {
        if let Join(JoinConstraint::On(condition))
        | Inner(JoinConstraint::On(condition))
        | Left(JoinConstraint::On(condition))
        | LeftOuter(JoinConstraint::On(condition))
        | Right(JoinConstraint::On(condition))
        | RightOuter(JoinConstraint::On(condition))
        | FullOuter(JoinConstraint::On(condition)) = &mut join.join_operator
        {
            cast_condition(condition);
        }
    }
}

fn cast_condition(condition: &mut Expr) {
    cast_untyped(condition, DataType::Boolean);
}

fn cast_untyped(expr: &mut Expr, data_type: DataType) {
    match expr {
        Expr::Nested(inner) => cast_untyped(inner, data_type),
        Expr::Value(it)
            if matches!(it.value, Value::Placeholder(_) | Value::SingleQuotedString(_)) =>
        {
            cast_value(expr, data_type);
        }
        _ => {}
    }
}

fn cast_value(expr: &mut Expr, data_type: DataType) {
    let operand = Box::new(take_expr(expr));
    *expr = Expr::Cast { kind: CastKind::Cast, expr: operand, data_type, format: None };
}

fn is_integer(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(it) if matches!(&it.value, Value::Number(text, _) if !text.contains(['.', 'e', 'E'])))
}

fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(it) if matches!(it.value, Value::Placeholder(_)))
}

fn is_string(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)))
}

struct ClauseMover;

impl VisitorMut for ClauseMover {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let last_item = select.projection.iter_mut().rev().find_map(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        if let Some(item) = last_item {
            let conditions = select.selection.take().into_iter().chain(select.having.take());
            *item = conditions
                .fold(take_expr(item), |item, it| create_call(markers::FIRST, [item, it]));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && call.over.is_some()
        {
            let arguments = list_plain_arguments(call).unwrap_or_default();
            // A subquery would be copied again at each level.
            let arguments: Vec<_> =
                arguments.into_iter().filter(|it| !has_subquery(it)).cloned().collect();
            if let Some(WindowType::WindowSpec(window)) = &mut call.over {
                window.partition_by.splice(..0, arguments);
            }
        }
        reorder_comparisons(expr);
        ControlFlow::Continue(())
    }
}

/// DataFusion plans all operands of `BETWEEN` and `CASE` before the binder compares any.
fn reorder_comparisons(expr: &mut Expr) {
    match expr {
        Expr::Between { expr: value, low, high, .. } if !is_normalized_parameter(high) => {
            let (left, right) = (take_expr(value).into(), take_expr(low).into());
            let comparison = Expr::BinaryOp { left, op: BinaryOperator::GtEq, right };
            *expr = create_call(markers::FIRST, [comparison, take_expr(high)]);
        }
        // A `CASE` in `operand` would be copied again at each level.
        Expr::Case { operand: Some(operand), conditions, .. } if !has_case(operand) => {
            let values = conditions.iter().map(|branch| &branch.condition);
            let list: Vec<_> = values.filter(|it| is_normalized_parameter(it)).cloned().collect();
            if !list.is_empty() {
                let comparison = Expr::InList { expr: operand.clone(), list, negated: false };
                let comparison = create_call(markers::BIND, [comparison]);
                **operand = create_call(markers::FIRST, [take_expr(operand), comparison]);
            }
        }
        _ => {}
    }
}

fn is_normalized_parameter(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_normalized_parameter(inner),
        Expr::Function(call) if get_function_name(call) == markers::BIND => {
            list_plain_arguments(call).is_some_and(|it| it.into_iter().all(is_normalized_parameter))
        }
        _ => is_parameter(expr),
    }
}

fn has_case(root: &Expr) -> bool {
    let find = |expr: &Expr| match expr {
        Expr::Case { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(root, find).is_break()
}

fn has_subquery(root: &Expr) -> bool {
    let find = |expr: &Expr| match expr {
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(root, find).is_break()
}
