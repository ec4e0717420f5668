//! Reduces each `GROUP BY` to a list of keys or to one flat `GROUPING SETS`.

use std::mem;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, Ident, Select, SelectItem, TableWithJoins, Value,
};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::field_names::list_own_tables;
use super::joins::has_merging_join;
use super::normalize::{create_call, create_number, create_string};
use super::rows::combine;
use super::spelling::Spelling;
use super::{MAX_SQL_BYTES, fold_identifier, get_item_name};
use crate::binder::markers;

/// The bit string that stands for `DISTINCT`, as the first item of a `GROUP BY`.
pub(super) const DISTINCT_MARKER: &str = "DISTINCT";
/// As in PostgreSQL.
const MAX_SET_COUNT: usize = 4096;
/// DataFusion identifies a set by a bit mask of its keys.
const MAX_KEY_COUNT: usize = 64;

/// The indices of a grouping set's keys, in ascending order.
type KeySet = Vec<usize>;

pub(super) fn flatten_grouping(select: &mut Select) -> Result<()> {
    let GroupByExpr::Expressions(items, _) = &mut select.group_by else { return Ok(()) };
    let is_distinct = items.first().is_some_and(is_distinct_marker);
    let items = mem::take(items).split_off(usize::from(is_distinct));
    if items.is_empty() && select.having.is_none() {
        return Ok(());
    }
    let mut items = items.into_iter().flat_map(flatten_lists).collect_vec();
    if has_grouping_sets(&items) {
        let mut keys = Keys {
            tables: list_own_tables(select),
            from: &select.from,
            item_spellings: select
                .projection
                .iter()
                .map(|it| get_expression(it).map(Spelling::new))
                .collect(),
            projection: &mut select.projection,
            keys: Vec::new(),
            spelled_items: Vec::new(),
        };
        let mut sets = keys.expand_product(items)?;
        if is_distinct {
            sets = sets.into_iter().unique().collect();
        }
        let mut sets = keys.into_expressions(&sets)?;
        if sets.iter().all(Vec::is_empty) {
            // DataFusion needs a key, so a set with one is added and its rows are removed.
            let key = create_call(markers::KEY, [create_number(0), create_number(0)]);
            sets.push(vec![key.clone()]);
            add_condition(select, create_call("grouping", [key]), BinaryOperator::Gt);
        }
        items = vec![Expr::GroupingSets(sets)];
    } else if items.is_empty() {
        // DataFusion forms the single group only for an aggregate.
        add_condition(select, create_call("count", [create_number(1)]), BinaryOperator::GtEq);
    }
    if let GroupByExpr::Expressions(original, _) = &mut select.group_by {
        *original = items;
    }
    Ok(())
}

/// Returns the names of the `FROM` items of `select`, or none if a join merges columns. Only the binder
/// knows which table's column a merged column copies.
pub(super) fn list_unmerged_tables(select: &mut Select) -> Vec<String> {
    if select.from.iter().any(has_merging_join) { Vec::new() } else { list_own_tables(select) }
}

pub(crate) fn is_distinct_marker(item: &Expr) -> bool {
    *item == Expr::value(Value::SingleQuotedByteStringLiteral(DISTINCT_MARKER.to_owned()))
}

pub(super) fn has_grouping_sets(items: &[Expr]) -> bool {
    items.iter().any(|it| matches!(it, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)))
}

/// Adds `<value> <operator> 0` to the `HAVING` clause.
fn add_condition(select: &mut Select, value: Expr, operator: BinaryOperator) {
    let condition = combine(value, operator, create_number(0));
    select.having = (select.having.take().into_iter().chain([condition]))
        .reduce(|left, right| combine(left, BinaryOperator::And, right));
}

/// In `GROUP BY`, `(a, (b, c))` is a list of three keys and not a row.
fn flatten_lists(item: Expr) -> Vec<Expr> {
    match item {
        Expr::Nested(inner) => flatten_lists(*inner),
        Expr::Tuple(items) => items.into_iter().flat_map(flatten_lists).collect(),
        _ => vec![item],
    }
}

/// Two select items are different keys even if their expressions are equal.
#[derive(PartialEq)]
enum Key {
    SelectItem(usize),
    Other(Box<Expr>),
}

/// The distinct keys of one `GROUP BY`.
struct Keys<'a> {
    projection: &'a mut [SelectItem],
    item_spellings: Vec<Option<Spelling>>,
    from: &'a [TableWithJoins],
    /// The names of the items of `from`.
    tables: Vec<String>,
    keys: Vec<Key>,
    /// The indices of the select items that a key repeats as an expression.
    spelled_items: Vec<usize>,
}

impl Keys<'_> {
    fn expand_product(&mut self, items: Vec<Expr>) -> Result<Vec<KeySet>> {
        items.into_iter().try_fold(vec![KeySet::new()], |sets, item| {
            let factors = self.expand_item(item)?;
            collect_sets(sets.iter().cartesian_product(&factors).map(|(a, b)| merge_sets([a, b])))
        })
    }

    fn expand_item(&mut self, item: Expr) -> Result<Vec<KeySet>> {
        let mut resolve_lists = |items: Vec<Vec<Expr>>| -> Result<Vec<KeySet>> {
            items.into_iter().flatten().map(|item| self.resolve_list(item)).collect()
        };
        match item {
            Expr::Rollup(items) => {
                let lists = resolve_lists(items)?;
                collect_sets((0..=lists.len()).rev().map(|length| merge_sets(&lists[..length])))
            }
            Expr::Cube(items) => {
                collect_sets(resolve_lists(items)?.iter().powerset().map(merge_sets))
            }
            Expr::GroupingSets(items) => {
                items.into_iter().flatten().try_fold(Vec::new(), |sets, item| {
                    collect_sets(sets.into_iter().chain(self.expand_item(item)?))
                })
            }
            _ => Ok(vec![self.resolve_list(item)?]),
        }
    }

    fn resolve_list(&mut self, item: Expr) -> Result<KeySet> {
        flatten_lists(item).into_iter().map(|key| self.resolve_key(key)).collect()
    }

    /// Returns the index of the key that `expr` denotes: as a position, an alias or an expression.
    fn resolve_key(&mut self, expr: Expr) -> Result<usize> {
        let items = self.projection.iter();
        let item_index = match &expr {
            Expr::Value(value) if let Ok(position) = value.to_string().parse::<usize>() => {
                // Positions are unknown after a wildcard.
                if !(1..=items.map_while(get_expression).count()).contains(&position) {
                    let message = format!(
                        "GROUP BY position {position} is not in the select list, or follows a wildcard"
                    );
                    return Err(Error::new(ErrorKind::InvalidQuery, message));
                }
                Some(position - 1)
            }
            _ => {
                let spelling = Spelling::new(&expr);
                let mut items = self.item_spellings.iter();
                let index = items
                    .position(|item| item.as_ref().is_some_and(|it| self.is_same(it, &spelling)));
                self.spelled_items.extend(index);
                index
            }
        };
        let key = item_index.map_or(Key::Other(Box::new(expr)), Key::SelectItem);
        let index = self.keys.iter().position(|other| *other == key);
        if index.is_none() {
            self.keys.push(key);
        }
        if self.keys.len() > MAX_KEY_COUNT {
            let message = format!("the grouping sets have over {MAX_KEY_COUNT} different keys");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        Ok(index.unwrap_or(self.keys.len() - 1))
    }

    /// Returns whether the expressions are equal, with or without the tables of their columns.
    fn is_same(&self, left: &Spelling, right: &Spelling) -> bool {
        left.is_same_in(right, self.from, &self.tables)
    }

    /// Returns the index of the select item that `key` is or, by its alias, may be.
    fn find_item(&self, key: &Key) -> Option<usize> {
        match key {
            Key::SelectItem(index) => Some(*index),
            Key::Other(expr) => self.projection.iter().position(|item| {
                matches!((item, &**expr), (SelectItem::ExprWithAlias { alias, .. }, Expr::Identifier(name))
                    if fold_identifier(alias) == fold_identifier(name))
            }),
        }
    }

    /// Marks each select item that is a key, if it is a literal or repeats an earlier key.
    /// DataFusion would take every equal expression for that key.
    fn distinguish_items(&mut self) {
        let indices = self.keys.iter().filter_map(|key| self.find_item(key)).sorted().dedup();
        let mut earlier_keys = Vec::<(Expr, Spelling)>::new();
        for index in indices {
            let item = &self.projection[index];
            let Some((expr, name)) = get_expression(item).cloned().zip(get_item_name(item)) else {
                continue;
            };
            let spelling = Spelling::new(&expr);
            let similar_keys =
                earlier_keys.iter().filter(|it| it.1.form == spelling.form).collect_vec();
            let marked_expr = if matches!(expr, Expr::Value(_))
                || similar_keys.iter().any(|it| self.is_same(&it.1, &spelling))
            {
                Some(create_call(markers::KEY, [expr.clone(), create_number(index as u64)]))
            } else if !similar_keys.is_empty()
                && !self.spelled_items.contains(&index)
                && self.from.iter().any(has_merging_join)
            {
                // Only the binder knows which table's column a merged column copies.
                let arguments = [expr.clone(), create_string(index)].into_iter();
                let others = similar_keys.iter().map(|it| it.0.clone());
                Some(create_call(markers::DISTINCT_KEY, arguments.chain(others)))
            } else {
                None
            };
            if let Some(expr) = marked_expr {
                self.projection[index] =
                    SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) };
            }
            earlier_keys.push((expr, spelling));
        }
    }

    fn into_expressions(mut self, sets: &[KeySet]) -> Result<Vec<Vec<Expr>>> {
        self.distinguish_items();
        let exprs = self.keys.iter().filter_map(|key| match key {
            Key::SelectItem(index) => get_expression(&self.projection[*index]),
            Key::Other(expr) => Some(&**expr),
        });
        let exprs = exprs.collect_vec();
        let lengths = exprs.iter().map(|expr| expr.to_string().len()).collect_vec();
        if sets.iter().flatten().map(|index| lengths[*index]).sum::<usize>() > MAX_SQL_BYTES {
            let message = format!("the grouping sets expand to over {MAX_SQL_BYTES} bytes of SQL");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        Ok(sets.iter().map(|set| set.iter().map(|index| exprs[*index].clone()).collect()).collect())
    }
}

fn merge_sets<'a>(sets: impl IntoIterator<Item = &'a KeySet>) -> KeySet {
    sets.into_iter().flatten().copied().sorted().dedup().collect()
}

fn collect_sets(sets: impl Iterator<Item = KeySet>) -> Result<Vec<KeySet>> {
    let sets = sets.take(MAX_SET_COUNT + 1).collect_vec();
    if sets.len() > MAX_SET_COUNT {
        let message = format!("GROUP BY has over {MAX_SET_COUNT} grouping sets");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(sets)
}

pub(super) fn get_expression(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// Returns each key in the `items` of a `GROUP BY`, including those in lists and grouping sets.
pub(super) fn list_keys(items: &mut [Expr]) -> Vec<&mut Expr> {
    let (mut pending, mut keys) = (items.iter_mut().rev().collect_vec(), Vec::new());
    while let Some(item) = pending.pop() {
        match item {
            Expr::Cube(lists) | Expr::GroupingSets(lists) | Expr::Rollup(lists) => {
                pending.extend(lists.iter_mut().flatten());
            }
            Expr::Tuple(list) => pending.extend(list),
            Expr::Nested(inner) => pending.push(inner),
            _ => keys.push(item),
        }
    }
    keys
}

/// Returns the index and the expression of the item that `key` denotes by position or name.
pub(super) fn find_select_item<'a>(
    items: &'a [SelectItem],
    key: &Expr,
) -> Option<(usize, &'a Expr)> {
    let index = match key {
        Expr::Value(value) => {
            let index = value.to_string().parse::<usize>().ok()?.checked_sub(1)?;
            // Positions are unknown after a wildcard.
            items.iter().map_while(get_expression).nth(index).and(Some(index))?
        }
        Expr::Identifier(name) => {
            items.iter().position(|item| get_item_name(item) == Some(fold_identifier(name)))?
        }
        _ => return None,
    };
    Some((index, get_expression(items.get(index)?)?))
}
