//! `ORDER BY`, `DISTINCT`, `DISTINCT ON`, `LIMIT`, `OFFSET` and `FETCH`.

use std::mem;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::functions_window::expr_fn::{rank, row_number};
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprFunctionExt, Limit, LogicalPlan, SortExpr, lit,
};
use datafusion::sql::sqlparser::ast::{self, LimitClause, OrderByKind, OrderBySort};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::keys::Targets;
use super::scope::{Clause, FromItem, any_reference};
use super::{Binder, BoundQuery, CallKind, OutputColumn, create_invalid_error};
use crate::optimize::plans::{
    add_filter, add_sort, add_window, create_projection, get_subquery, list_columns,
};
use crate::optimize::rewrite_large_counts;
use crate::types::keys::get_sort_key;
use crate::types::{SqlType, create_unsupported_error};

#[derive(Clone, Copy)]
struct SortKey {
    target_index: usize,
    is_ascending: bool,
    has_nulls_first: bool,
}

/// The `ORDER BY` and `DISTINCT` clauses of one query.
#[derive(Default)]
pub(super) struct Ordering {
    keys: Vec<SortKey>,
    pub(super) is_distinct: bool,
    /// The targets of `DISTINCT ON`. Unless `keys` is empty, it starts with them.
    distinct_indexes: Vec<usize>,
}

impl Ordering {
    fn list_sort_keys(&self, targets: &[OutputColumn]) -> Result<Vec<SortExpr>> {
        let create = |key: &SortKey| {
            let expr = get_sort_key(&targets[key.target_index].value)?;
            Ok(expr.sort(key.is_ascending, key.has_nulls_first))
        };
        self.keys.iter().map(create).collect()
    }

    fn list_distinct_keys(&self, targets: &[OutputColumn]) -> Result<Vec<Expr>> {
        self.distinct_indexes.iter().map(|index| get_sort_key(&targets[*index].value)).collect()
    }
}

/// A query that is yet to be sorted. Its plan may end with columns that only `keys` read.
pub(super) struct SortedQuery {
    pub(super) query: BoundQuery,
    keys: Vec<SortExpr>,
}

impl SortedQuery {
    pub(super) fn into_query(self) -> Result<BoundQuery> {
        let BoundQuery { plan, columns } = self.query;
        let mut plan = add_sort(plan, self.keys);
        if plan.schema().fields().len() > columns.len() {
            let mut outputs = list_columns(plan.schema());
            outputs.truncate(columns.len());
            plan = create_projection(plan, outputs)?;
        }
        Ok(BoundQuery { plan, columns })
    }
}

/// Returns whether `key` is ascending, and whether it puts NULL first.
pub(super) fn parse_sort_options(key: &ast::OrderByExpr) -> Result<(bool, bool)> {
    let is_ascending = match &key.options.sort {
        None | Some(OrderBySort::Asc) => true,
        Some(OrderBySort::Desc) => false,
        Some(OrderBySort::Using(operator)) => match operator.to_string().as_str() {
            "<" => true,
            ">" => false,
            _ => return Err(create_unsupported_error(format!("USING {operator}"))),
        },
    };
    Ok((is_ascending, key.options.nulls_first.unwrap_or(!is_ascending)))
}

impl Binder<'_> {
    pub(super) fn bind_order_by(
        &mut self,
        order_by: Option<&ast::OrderBy>,
        targets: &mut Targets,
    ) -> Result<Ordering> {
        let mut ordering = Ordering::default();
        let Some(order_by) = order_by else { return Ok(ordering) };
        let (OrderByKind::Expressions(keys), None) = (&order_by.kind, &order_by.interpolate) else {
            return Err(create_unsupported_error(order_by));
        };
        self.enter_clause(Clause::OrderBy);
        for key in keys {
            let target_index = self.resolve_key(&key.expr, targets)?;
            let (is_ascending, has_nulls_first) = parse_sort_options(key)?;
            if ordering.keys.iter().all(|it| it.target_index != target_index) {
                ordering.keys.push(SortKey { target_index, is_ascending, has_nulls_first });
            }
        }
        Ok(ordering)
    }

    pub(super) fn bind_distinct(
        &mut self,
        distinct: Option<&ast::Distinct>,
        ordering: &mut Ordering,
        targets: &mut Targets,
    ) -> Result<()> {
        match distinct {
            None | Some(ast::Distinct::All) => {}
            Some(ast::Distinct::Distinct) => {
                ordering.is_distinct = true;
                self.check_distinct_order(ordering, targets)?;
            }
            Some(ast::Distinct::On(keys)) => {
                self.enter_clause(Clause::OrderBy);
                let indexes: Vec<_> =
                    keys.iter().map(|key| self.resolve_key(key, targets)).try_collect()?;
                let sorted = ordering.keys.iter().map(|key| key.target_index);
                let leading = sorted.take_while(|index| indexes.contains(index)).collect_vec();
                ordering.distinct_indexes =
                    leading.iter().chain(&indexes).copied().unique().collect();
                let missing = &ordering.distinct_indexes[leading.len()..];
                if !missing.is_empty() && leading.len() < ordering.keys.len() {
                    let message =
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
                    return Err(create_invalid_error(message));
                }
                if !ordering.keys.is_empty() {
                    ordering.keys.extend(missing.iter().map(|&target_index| SortKey {
                        target_index,
                        is_ascending: true,
                        has_nulls_first: false,
                    }));
                }
            }
        }
        Ok(())
    }

    fn check_distinct_order(&self, ordering: &Ordering, targets: &Targets) -> Result<()> {
        let outputs = (0..targets.output_count).map(|index| targets.get_expr(index)).collect_vec();
        let is_determined =
            |key: &SortKey| self.is_computed_from(targets.get_expr(key.target_index), &outputs);
        if ordering.keys.iter().all(is_determined) {
            return Ok(());
        }
        let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
        Err(create_invalid_error(message))
    }

    /// As an extension, a sort key of `SELECT DISTINCT` can be an expression of the `outputs`.
    fn is_computed_from(&self, key: &Expr, outputs: &[&Expr]) -> bool {
        let reads_input = |node: &Expr| {
            (node.try_as_col().is_some() || get_subquery(node).is_some())
                && any_reference(node, |column| {
                    self.get_scope().has_column(column)
                        && outputs.iter().all(|it| it.try_as_col() != Some(column))
                })
        };
        let outcome = key.apply(|node| {
            Ok(match node {
                _ if outputs.contains(&node) => TreeNodeRecursion::Jump,
                _ if node.is_volatile_node() || reads_input(node) => TreeNodeRecursion::Stop,
                _ => TreeNodeRecursion::Continue,
            })
        });
        outcome.is_ok_and(|it| it != TreeNodeRecursion::Stop)
    }

    /// Binds the `ORDER BY` of a set operation, of `VALUES` or of a query in parentheses.
    pub(super) fn bind_outer_order(
        &mut self,
        query: BoundQuery,
        order_by: Option<&ast::OrderBy>,
    ) -> Result<SortedQuery> {
        if order_by.is_none() {
            return Ok(SortedQuery { query, keys: Vec::new() });
        }
        self.run_in_scope(Clause::OrderBy, |binder| {
            let scope = binder.get_scope_mut();
            scope.add_input(query.plan.schema());
            scope.items.push(FromItem { columns: query.columns.clone(), ..FromItem::default() });
            let mut targets = Targets::new(query.columns);
            let ordering = binder.bind_order_by(order_by, &mut targets)?;
            let scope = binder.get_scope();
            if !scope.aggregates.is_empty() || !scope.grouping_calls.is_empty() {
                let message = "aggregate functions are allowed only in the ORDER BY of a SELECT";
                return Err(create_invalid_error(message));
            }
            let plan = binder.plan_windows(query.plan, &targets)?;
            let plan = binder.expand_all_sets(plan)?;
            binder.plan_targets(plan, targets, &ordering)
        })
    }

    /// If a query is sorted and no key returns sets, `DISTINCT ON` applies before the sets expand.
    pub(super) fn plan_early_distinct(
        &mut self,
        input: LogicalPlan,
        ordering: &mut Ordering,
        targets: &Targets,
    ) -> Result<LogicalPlan> {
        let scope = self.get_scope_mut();
        let returns_sets = |key: &SortKey| {
            scope.contains_call(targets.get_expr(key.target_index), CallKind::SetReturning)
        };
        if scope.set_returning_calls.is_empty()
            || ordering.distinct_indexes.is_empty()
            || ordering.keys.is_empty()
            || ordering.keys.iter().any(returns_sets)
        {
            return Ok(input);
        }
        let call = row_number().partition_by(ordering.list_distinct_keys(&targets.columns)?);
        let call = call.order_by(ordering.list_sort_keys(&targets.columns)?).build()?;
        ordering.distinct_indexes.clear();
        let column = scope.namer.create_column("row_number");
        add_filter(add_window(input, call, &column)?, [Expr::Column(column).eq(lit(1_u64))])
    }

    /// Computes `targets` from `input`, and removes duplicates.
    pub(super) fn plan_targets(
        &mut self,
        input: LogicalPlan,
        mut targets: Targets,
        ordering: &Ordering,
    ) -> Result<SortedQuery> {
        // The targets after the last key of `ordering` are only grouping keys.
        let indexes = ordering.keys.iter().map(|key| &key.target_index);
        let indexes = indexes.chain(&ordering.distinct_indexes).map(|index| index + 1);
        targets.columns.truncate(indexes.fold(targets.output_count, usize::max));
        let mut query = self.project_columns(input, targets.columns)?;
        if ordering.is_distinct {
            query = self.remove_duplicates(query)?;
        }
        let mut keys = ordering.list_sort_keys(&query.columns)?;
        let key_count = ordering.distinct_indexes.len();
        if (1..keys.len()).contains(&key_count) {
            // Conditions and joins on the keys can pass a window, but not the aggregate of `DistinctOn`.
            let call = row_number().partition_by(ordering.list_distinct_keys(&query.columns)?);
            let call = call.order_by(keys.split_off(key_count)).build()?;
            let mut namer = self.namespace.create_namer_above(query.plan.schema());
            let column = namer.create_column("row_number");
            let plan = add_window(query.plan, call, &column)?;
            query.plan = add_filter(plan, [Expr::Column(column).eq(lit(1_u64))])?;
        } else if key_count > 0 {
            let distinct_keys = ordering.list_distinct_keys(&query.columns)?;
            let mut outputs = list_columns(query.plan.schema());
            outputs.truncate(targets.output_count);
            // This operator also sorts its result.
            let keys = Some(mem::take(&mut keys)).filter(|keys| !keys.is_empty());
            let distinct = DistinctOn::try_new(distinct_keys, outputs, keys, Arc::new(query.plan))?;
            query.plan = LogicalPlan::Distinct(Distinct::On(distinct));
        }
        query.columns.truncate(targets.output_count);
        Ok(SortedQuery { query, keys })
    }

    /// Sorts `input`, and applies the `LIMIT`, `OFFSET` and `FETCH` of `query`.
    pub(super) fn bind_limit(
        &mut self,
        mut input: SortedQuery,
        query: &ast::Query,
    ) -> Result<BoundQuery> {
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(clause) => return Err(create_unsupported_error(clause.to_string().trim())),
        };
        let skip = offset.map(|count| self.bind_row_count(count)).transpose()?;
        let mut fetch = limit.map(|count| self.bind_row_count(count)).transpose()?;
        if let Some(clause) = &query.fetch {
            if clause.percent || fetch.is_some() {
                return Err(create_unsupported_error("FETCH with PERCENT or with LIMIT"));
            }
            let count = clause.quantity.as_ref();
            let count = count.map_or(Ok(lit(1_i64)), |count| self.bind_row_count(count))?;
            match clause.with_ties {
                true => input = self.keep_ties(input, count, skip.clone())?,
                false => fetch = Some(count),
            }
        }
        let BoundQuery { plan, columns } = input.into_query()?;
        if skip.is_none() && fetch.is_none() {
            return Ok(BoundQuery { plan, columns });
        }
        let mut limit =
            Limit { skip: skip.map(Box::new), fetch: fetch.map(Box::new), input: Arc::new(plan) };
        rewrite_large_counts(&mut limit)?;
        Ok(BoundQuery { plan: LogicalPlan::Limit(limit), columns })
    }

    fn bind_row_count(&mut self, count: &ast::Expr) -> Result<Expr> {
        let count = self.run_in_scope(Clause::Constant, |binder| binder.bind_expr(count))?;
        Ok(self.typer.bind_cast(count, &SqlType::BIGINT)?.expr)
    }

    /// Keeps the first `skip + count` rows of `input`, and those that sort equal to the last of them.
    fn keep_ties(
        &mut self,
        mut input: SortedQuery,
        count: Expr,
        skip: Option<Expr>,
    ) -> Result<SortedQuery> {
        if input.keys.is_empty() {
            return Err(wrap_error(ErrorKind::Syntax, "WITH TIES needs an ORDER BY clause"));
        }
        let evaluate = |count: &Expr| match self.typer.evaluate_constant(count)? {
            Some(value) => Ok(i64::try_from(value).ok()),
            None => Err(create_unsupported_error("WITH TIES with a count that is not constant")),
        };
        let skip = skip.as_ref().map(evaluate).transpose()?.flatten().unwrap_or(0);
        let max_rank = match evaluate(&count)? {
            None => return Ok(input),
            Some(..0) => {
                return Err(create_invalid_error("the count of FETCH must not be negative"));
            }
            Some(0) => 0,
            Some(count) => count.saturating_add(skip).unsigned_abs(),
        };
        let plan = input.query.plan;
        let column = self.namespace.create_namer_above(plan.schema()).create_column("rank");
        let plan = add_window(plan, rank().order_by(input.keys.clone()).build()?, &column)?;
        input.query.plan = add_filter(plan, [Expr::Column(column).lt_eq(lit(max_rank))])?;
        Ok(input)
    }
}
