//! Reduces a `GROUP BY` clause to its distinct keys and one flat list of sets.

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::keys::Targets;
use super::scope::Clause;
use super::{Binder, CallKind};
use crate::parse::is_distinct_marker;
use crate::types::create_unsupported_error;

/// As in PostgreSQL.
const MAX_SET_COUNT: usize = 4096;
/// DataFusion identifies a set by a bit mask of its keys.
const MAX_KEY_COUNT: usize = 64;

/// The indexes of a set's keys in [`GroupBy::target_indexes`], in ascending order.
pub(super) type KeySet = Vec<usize>;

pub(super) struct GroupBy {
    /// The target of each distinct key.
    pub(super) target_indexes: Vec<usize>,
    pub(super) sets: Vec<KeySet>,
}

/// The single group of a query that aggregates without `GROUP BY`.
impl Default for GroupBy {
    fn default() -> Self {
        Self { target_indexes: Vec::new(), sets: vec![KeySet::new()] }
    }
}

pub(super) fn has_grouping_sets(clause: &GroupByExpr) -> bool {
    let is_set = |it: &Expr| matches!(it, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
    matches!(clause, GroupByExpr::Expressions(items, _) if items.iter().any(is_set))
}

impl Binder<'_> {
    /// Returns `None` if there is no such clause.
    pub(super) fn bind_group_by(
        &mut self,
        clause: &GroupByExpr,
        targets: &mut Targets,
    ) -> Result<Option<GroupBy>> {
        self.enter_clause(Clause::GroupBy);
        let items = match clause {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => &items[..],
            GroupByExpr::All(modifiers) if modifiers.is_empty() => {
                return self.group_by_all(targets).map(Some);
            }
            _ => return Err(create_unsupported_error(clause)),
        };
        let Some(first) = items.first() else { return Ok(None) };
        let is_distinct = is_distinct_marker(first);
        let mut expander = SetExpander { binder: self, targets, target_indexes: Vec::new() };
        let mut sets = expander.expand_product(&items[usize::from(is_distinct)..])?;
        if is_distinct {
            sets = sets.into_iter().unique().collect();
        }
        if sets.len() > 1 && expander.target_indexes.len() > MAX_KEY_COUNT {
            let message = format!("the grouping sets have over {MAX_KEY_COUNT} different keys");
            return Err(wrap_error(ErrorKind::LimitExceeded, message));
        }
        Ok(Some(GroupBy { target_indexes: expander.target_indexes, sets }))
    }

    /// `GROUP BY ALL` groups by the select items that contain no aggregate or window function.
    fn group_by_all(&self, targets: &mut Targets) -> Result<GroupBy> {
        let mut target_indexes = Vec::new();
        for (index, column) in targets.columns[..targets.output_count].iter_mut().enumerate() {
            let contains = |kind| self.get_scope().contains_call(&column.value.expr, kind);
            if !contains(CallKind::Aggregate) && !contains(CallKind::Window) {
                self.resolve_unknown_key(&mut column.value)?;
                target_indexes.push(index);
            }
        }
        Ok(GroupBy { sets: vec![(0..target_indexes.len()).collect()], target_indexes })
    }
}

struct SetExpander<'a, 'b> {
    binder: &'a mut Binder<'b>,
    targets: &'a mut Targets,
    target_indexes: Vec<usize>,
}

impl SetExpander<'_, '_> {
    fn expand_product(&mut self, items: &[Expr]) -> Result<Vec<KeySet>> {
        items.iter().try_fold(vec![KeySet::new()], |sets, item| {
            let factors = self.expand_item(item)?;
            collect_sets(sets.iter().cartesian_product(&factors).map(|(a, b)| merge_sets([a, b])))
        })
    }

    fn expand_item(&mut self, item: &Expr) -> Result<Vec<KeySet>> {
        match item {
            Expr::Rollup(items) => {
                let lists = self.resolve_lists(items.iter().flatten())?;
                collect_sets((0..=lists.len()).rev().map(|length| merge_sets(&lists[..length])))
            }
            Expr::Cube(items) => {
                let lists = self.resolve_lists(items.iter().flatten())?;
                collect_sets(lists.iter().powerset().map(merge_sets))
            }
            Expr::GroupingSets(items) => {
                items.iter().flatten().try_fold(Vec::new(), |sets, item| {
                    collect_sets(sets.into_iter().chain(self.expand_item(item)?))
                })
            }
            _ => Ok(vec![self.resolve_list(item)?]),
        }
    }

    fn resolve_lists<'e>(&mut self, items: impl Iterator<Item = &'e Expr>) -> Result<Vec<KeySet>> {
        items.map(|item| self.resolve_list(item)).collect()
    }

    /// In `GROUP BY`, `(a, (b, c))` is a list of three keys and not a row.
    fn resolve_list(&mut self, item: &Expr) -> Result<KeySet> {
        let target_index = match item {
            Expr::Nested(inner) => return self.resolve_list(inner),
            Expr::Tuple(items) => return Ok(merge_sets(&self.resolve_lists(items.iter())?)),
            _ => self.binder.resolve_key(item, self.targets)?,
        };
        for kind in [CallKind::Aggregate, CallKind::Window] {
            if self.binder.get_scope().contains_call(self.targets.get_expr(target_index), kind) {
                kind.check_clause(Clause::GroupBy)?;
            }
        }
        let index = self.target_indexes.iter().position(|it| *it == target_index);
        Ok(vec![index.unwrap_or_else(|| {
            self.target_indexes.push(target_index);
            self.target_indexes.len() - 1
        })])
    }
}

fn merge_sets<'a>(sets: impl IntoIterator<Item = &'a KeySet>) -> KeySet {
    sets.into_iter().flatten().copied().sorted().dedup().collect()
}

fn collect_sets(sets: impl Iterator<Item = KeySet>) -> Result<Vec<KeySet>> {
    let sets = sets.take(MAX_SET_COUNT + 1).collect_vec();
    if sets.len() > MAX_SET_COUNT {
        let message = format!("GROUP BY has over {MAX_SET_COUNT} grouping sets");
        return Err(wrap_error(ErrorKind::LimitExceeded, message));
    }
    Ok(sets)
}
