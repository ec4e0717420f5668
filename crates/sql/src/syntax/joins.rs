//! Hands each join that merges columns to the binder.

use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::BuildHasher;
use std::mem;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Join, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins,
};

use super::fold_object_name;
use super::normalize::{create_call, list_plain_arguments, take_expr};
use super::relations::create_alias;
use super::scope::visit_own_expressions;
use super::sort_keys::{mark_input_column, visit_names};
use super::subqueries::parenthesize_lateral_tables;
use crate::binder::markers;

/// The parser has no `USING (k) AS x`, which is therefore parsed as `USING (k, <marker>.x)`.
pub(super) const USING_ALIAS_MARKER: &str = "$alias";

/// Numbers the markers of joins, which qualify the merged columns. Equal joins at one depth share a
/// number, so that a subquery that is a group key stays equal to its repetitions.
#[derive(Default)]
pub(super) struct JoinNumbers {
    pub(super) query_depth: usize,
    numbers_by_hash: HashMap<u64, usize>,
}

impl JoinNumbers {
    fn assign_number(&mut self, join: &TableWithJoins) -> usize {
        let hash = self.numbers_by_hash.hasher().hash_one((self.query_depth, join));
        let next_number = self.numbers_by_hash.len() + 1;
        *self.numbers_by_hash.entry(hash).or_insert(next_number)
    }
}

/// Rewrites `a JOIN b USING (k) JOIN c` to `(a JOIN b USING (k)) AS <marker> JOIN c`.
pub(super) fn mark_merging_joins(
    mut from: TableWithJoins,
    numbers: &mut JoinNumbers,
) -> TableWithJoins {
    parenthesize_lateral_tables(&mut from);
    for join in mem::take(&mut from.joins) {
        let is_merging = merges_columns(&join);
        from.joins.push(join);
        if is_merging {
            let table_with_joins = Box::new(TableWithJoins {
                relation: from.relation,
                joins: mem::take(&mut from.joins),
            });
            let number = numbers.assign_number(&table_with_joins);
            let alias = Some(create_alias(&format!("{}{number}", markers::USING)));
            from.relation = TableFactor::NestedJoin { table_with_joins, alias };
        }
    }
    from
}

/// Marks the unqualified names in `select` if it has a marked join. DataFusion finds the name of a
/// merged column ambiguous, and would take an outer query's column of that name instead.
pub(super) fn mark_unqualified_names(select: &mut Select) {
    if select.from.iter().any(has_merging_join) {
        let has_sets = is_grouped_by_sets(select);
        visit_names(select, |_, expr| match expr {
            Expr::Identifier(_) => *expr = create_call(markers::BIND, [take_expr(expr)]),
            _ if has_sets => *expr = create_call(markers::MERGED, [take_expr(expr)]),
            _ => {}
        });
        // The name of a column that `table.*` selects may be ambiguous among the input columns.
        let Ok(()) = visit_own_expressions::<Infallible>(select, |expr| {
            if let Some([name, other, tables @ ..]) =
                list_marker_arguments(expr, markers::WILDCARD_COLUMN).as_deref()
                && let Some([column]) = list_marker_arguments(other, markers::BIND).as_deref()
            {
                let mut arguments =
                    [name, column].into_iter().chain(tables).copied().cloned().collect::<Vec<_>>();
                mark_input_column(&mut arguments[1]);
                *expr = create_call(markers::WILDCARD_COLUMN, arguments);
            }
            Ok(())
        });
    }
}

/// `select` must have a flattened `GROUP BY`.
pub(super) fn is_grouped_by_sets(select: &Select) -> bool {
    matches!(&select.group_by, GroupByExpr::Expressions(keys, _)
        if matches!(keys[..], [Expr::GroupingSets(_)]))
}

fn list_marker_arguments<'a>(expr: &'a Expr, marker: &str) -> Option<Vec<&'a Expr>> {
    match expr {
        Expr::Function(call) if fold_object_name(&call.name) == [marker] => {
            list_plain_arguments(call)
        }
        _ => None,
    }
}

/// Returns whether `from` has a column that `USING` or `NATURAL` merges.
pub(super) fn has_merging_join(from: &TableWithJoins) -> bool {
    has_join(from, &merges_columns)
}

/// Returns whether `USING` or `NATURAL` in `from` may merge the columns called `name`.
pub(super) fn may_merge_column(from: &TableWithJoins, name: &str) -> bool {
    has_join(from, &|join| match get_constraint(join) {
        Some(JoinConstraint::Using(keys)) => keys.iter().any(|key| fold_object_name(key) == [name]),
        _ => is_natural_join(join),
    })
}

fn has_join(from: &TableWithJoins, is_match: &impl Fn(&Join) -> bool) -> bool {
    let mut factors =
        std::iter::once(&from.relation).chain(from.joins.iter().map(|join| &join.relation));
    from.joins.iter().any(is_match)
        || factors.any(|factor| {
            matches!(factor, TableFactor::NestedJoin { table_with_joins, .. }
                if has_join(table_with_joins, is_match))
        })
}

pub(super) fn has_several_tables(select: &Select) -> bool {
    let is_join = |from: &TableWithJoins| {
        !from.joins.is_empty() || matches!(from.relation, TableFactor::NestedJoin { .. })
    };
    select.from.len() > 1 || select.from.iter().any(is_join)
}

fn merges_columns(join: &Join) -> bool {
    matches!(get_constraint(join), Some(JoinConstraint::Using(_) | JoinConstraint::Natural))
}

pub(crate) fn is_natural_join(join: &Join) -> bool {
    get_constraint(join) == Some(&JoinConstraint::Natural)
}

pub(super) fn get_constraint(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match &join.join_operator {
        Join(constraint)
        | Inner(constraint)
        | Left(constraint)
        | LeftOuter(constraint)
        | Right(constraint)
        | RightOuter(constraint)
        | FullOuter(constraint) => Some(constraint),
        _ => None,
    }
}

/// Removes the alias of the merged columns from the `USING` list of `join`.
pub(crate) fn take_using_alias(join: &mut Join) -> Option<String> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let (Join(constraint)
    | Inner(constraint)
    | Left(constraint)
    | LeftOuter(constraint)
    | Right(constraint)
    | RightOuter(constraint)
    | FullOuter(constraint)) = &mut join.join_operator
    else {
        return None;
    };
    let JoinConstraint::Using(names) = constraint else { return None };
    let alias = names.pop_if(
        |name| matches!(&fold_object_name(name)[..], [it, _] if it == USING_ALIAS_MARKER),
    )?;
    fold_object_name(&alias).pop()
}
