//! Hands each join that merges columns to the binder.

use std::mem;

use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins,
};

use super::normalize::{create_call, take_expr};
use super::relations::create_alias;
use super::sort_keys::visit_names;
use crate::binder::markers;

/// Rewrites `a JOIN b USING (k) JOIN c` to `(a JOIN b USING (k)) AS <marker> JOIN c`. The markers
/// are numbered by `marker_count`, because they qualify the merged columns.
pub(super) fn mark_merging_joins(
    mut from: TableWithJoins,
    marker_count: &mut usize,
) -> TableWithJoins {
    for join in mem::take(&mut from.joins) {
        let is_merging = merges_columns(&join.join_operator);
        from.joins.push(join);
        if is_merging {
            *marker_count += 1;
            let alias = Some(create_alias(&format!("{}{marker_count}", markers::USING)));
            let table_with_joins = Box::new(TableWithJoins {
                relation: from.relation,
                joins: mem::take(&mut from.joins),
            });
            from.relation = TableFactor::NestedJoin { table_with_joins, alias };
        }
    }
    from
}

/// Marks the unqualified names in `select` if it has a marked join. DataFusion finds the name of a
/// merged column ambiguous, and would take an outer query's column of that name instead.
pub(super) fn mark_unqualified_names(select: &mut Select) {
    if select.from.iter().any(has_marked_join) {
        visit_names(select, |_, expr| {
            if let Expr::Identifier(_) = expr {
                *expr = create_call(markers::BIND, [take_expr(expr)]);
            }
        });
    }
}

pub(super) fn has_marked_join(from: &TableWithJoins) -> bool {
    let mut factors =
        std::iter::once(&from.relation).chain(from.joins.iter().map(|join| &join.relation));
    factors.any(|factor| match factor {
        TableFactor::NestedJoin { alias: Some(alias), .. } => {
            alias.name.value.starts_with(markers::USING)
        }
        TableFactor::NestedJoin { table_with_joins, .. } => has_marked_join(table_with_joins),
        _ => false,
    })
}

fn merges_columns(operator: &JoinOperator) -> bool {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match operator {
        Join(constraint)
        | Inner(constraint)
        | Left(constraint)
        | LeftOuter(constraint)
        | Right(constraint)
        | RightOuter(constraint)
        | FullOuter(constraint) => {
            matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural)
        }
        _ => false,
    }
}
