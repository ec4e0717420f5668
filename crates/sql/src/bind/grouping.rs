//! Plans an aggregation, and makes the expressions above it read its keys.

use std::collections::HashSet;
use std::mem;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::expr_fn::{bool_and, count};
use datafusion::functions_aggregate::grouping::grouping_udaf;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, GroupingSet, LogicalPlan, lit, when};
use itertools::Itertools;
use shoal_functions::floats;

use super::columns::ColumnNamer;
use super::grouping_sets::{GroupBy, KeySet};
use super::keys::{Targets, remove_spellings, rewrite_subquery};
use super::scope::any_reference;
use super::windows::list_window_keys;
use super::{Binder, BoundQuery, OutputColumn, create_invalid_error};
use crate::dialects::Dialect;
use crate::optimize::plans::{add_filter, create_projection, list_columns, name_expression};
use crate::types::keys::{get_equality_key, get_sorted_value, select_group_value};
use crate::types::{Bound, Kind};

/// Replaces the keys in an expression above the aggregation.
struct KeySubstitution {
    /// Each key that its repetitions read, as it is below the aggregation and as it is above.
    keys: Vec<(Expr, Expr)>,
    /// The same, as a subquery reads them.
    outer_keys: Vec<(Expr, Expr)>,
    /// The columns below the aggregation.
    input_columns: HashSet<Column>,
}

impl Binder<'_> {
    /// Aggregates `input`. Rewrites `targets`, `conditions` and the pending calls to read the result.
    pub(super) fn plan_grouping(
        &mut self,
        input: LogicalPlan,
        GroupBy { target_indexes, sets }: GroupBy,
        targets: &mut Targets,
        conditions: Vec<&mut Expr>,
    ) -> Result<LogicalPlan> {
        let keys = target_indexes.iter().map(|it| targets.columns[*it].clone()).collect_vec();
        let input = self.expand_sets_in(input, keys.iter().map(|key| &key.value.expr))?;
        let input_columns = input.schema().columns().into_iter().collect();
        // A repetition of several equal keys means the first in the select list.
        let key_order = (0..keys.len()).sorted_by_key(|index| target_indexes[*index]).collect_vec();
        let grouping_calls = self.resolve_grouping_calls(&keys, &key_order)?;

        let scope = self.get_scope_mut();
        let aggregates = scope.aggregates.drain(..).map(|it| name_expression(it.expr, it.column));
        let mut builder = AggregateBuilder::new(&mut scope.namer, aggregates.collect(), sets);
        let values: Vec<_> = keys.iter().map(|key| builder.add_key(&key.value)).try_collect()?;
        for (column, key_indexes) in grouping_calls {
            builder.add_grouping_call(column, &key_indexes);
        }
        let plan = builder.build_plan(input)?;
        let outer_forms = keys.iter().map(|key| remove_spellings(key.value.expr.clone()));
        let outer_forms: Vec<_> = outer_forms.map(|it| scope.convert_to_outer(it)).try_collect()?;
        scope.add_input(plan.schema());

        let scope = self.get_scope();
        let mut substitution =
            KeySubstitution { keys: Vec::new(), outer_keys: Vec::new(), input_columns };
        let mut constant_keys = Vec::new();
        for index in key_order {
            let (key, value) = (&keys[index].value.expr, &values[index]);
            // In PostgreSQL, a constant that equals a key keeps its value in a total row, unless it is
            // a window's key.
            if any_reference(key, |column| scope.has_column(column)) {
                let outer_value = scope.convert_to_outer(value.clone())?;
                substitution.outer_keys.push((outer_forms[index].clone(), outer_value));
            } else if self.typer.dialect == Dialect::Postgres && !key.is_volatile() {
                constant_keys.push((key, value));
                continue;
            }
            substitution.keys.push((key.clone(), value.clone()));
        }
        for (index, column) in targets.columns.iter_mut().enumerate() {
            match target_indexes.iter().position(|it| *it == index) {
                Some(key_index) => column.value.expr.clone_from(&values[key_index]),
                None => self.substitute_keys(&mut column.value.expr, &substitution)?,
            }
        }
        let scope = self.get_scope_mut();
        let mut calls = [&mut scope.windows, &mut scope.set_returning_calls].map(mem::take);
        for expr in calls.iter_mut().flatten().map(|call| &mut call.expr).chain(conditions) {
            self.substitute_keys(expr, &substitution)?;
        }
        for key in list_window_keys(&mut calls[0]).map(get_sorted_value) {
            if let Some((_, value)) = constant_keys.iter().find(|it| it.0 == key) {
                key.clone_from(value);
            }
        }
        let scope = self.get_scope_mut();
        [scope.windows, scope.set_returning_calls] = calls;
        Ok(plan)
    }

    /// Returns the column of each call of `grouping`, and the indexes of its arguments in `keys`.
    fn resolve_grouping_calls(
        &mut self,
        keys: &[OutputColumn],
        key_order: &[usize],
    ) -> Result<Vec<(Column, Vec<usize>)>> {
        let calls = mem::take(&mut self.get_scope_mut().grouping_calls);
        let find_key = |mut argument: Bound| {
            self.resolve_unknown_key(&mut argument)?;
            let exprs = key_order.iter().map(|index| &keys[*index].value.expr);
            let position = self.find_equal_key(&argument.expr, exprs)?;
            position.map(|position| key_order[position]).ok_or_else(|| {
                create_invalid_error("the arguments of grouping must be keys of GROUP BY")
            })
        };
        let resolve = |(column, arguments): (Column, Vec<Bound>)| {
            Ok((column, arguments.into_iter().map(find_key).try_collect()?))
        };
        calls.into_iter().map(resolve).collect()
    }

    fn substitute_keys(&self, expr: &mut Expr, substitution: &KeySubstitution) -> Result<()> {
        let replace = |node: Expr, keys: &[(Expr, Expr)]| {
            if let Some(index) = self.find_equal_key(&node, keys.iter().map(|key| &key.0))? {
                return Ok(Transformed::new(keys[index].1.clone(), true, TreeNodeRecursion::Jump));
            }
            match &node {
                Expr::Column(column) | Expr::OuterReferenceColumn(_, column)
                    if substitution.input_columns.contains(column) =>
                {
                    Err(create_invalid_error(format!(
                        "column {:?} must appear in the GROUP BY clause or be used in an aggregate function",
                        self.describe_column(column)
                    )))
                }
                _ => Ok(Transformed::no(node)),
            }
        };
        let mut rewrite_nested =
            |expr: Expr| expr.transform_down(|node| replace(node, &substitution.outer_keys));
        let rewritten = mem::take(expr).transform_down(|node| {
            let node = replace(node, &substitution.keys)?;
            node.map_data(|node| rewrite_subquery(node, &mut rewrite_nested))
        });
        *expr = remove_spellings(rewritten.data()?);
        Ok(())
    }

    /// Returns the SQL name of an input `column` of the current scope.
    fn describe_column(&self, column: &Column) -> String {
        let mut names = self.get_scope().items.iter().filter_map(|item| {
            let own = item.columns.iter().find(|it| it.value.expr.try_as_col() == Some(column))?;
            Some(item.name.iter().chain([&own.name]).join("."))
        });
        names.next().unwrap_or_else(|| column.name.clone())
    }

    pub(super) fn remove_duplicates(&self, query: BoundQuery) -> Result<BoundQuery> {
        let BoundQuery { plan, mut columns } = query;
        let mut namer = self.namespace.create_namer_above(plan.schema());
        let sets = vec![(0..columns.len()).collect()];
        let mut builder = AggregateBuilder::new(&mut namer, Vec::new(), sets);
        for column in &mut columns {
            column.value.expr = builder.add_key(&column.value)?;
        }
        if builder.aggregates.is_empty() {
            return Ok(BoundQuery {
                plan: LogicalPlan::Distinct(Distinct::All(plan.into())),
                columns,
            });
        }
        self.project_columns(builder.build_plan(plan)?, columns)
    }
}

struct AggregateBuilder<'a> {
    namer: &'a mut ColumnNamer,
    keys: Vec<Expr>,
    sets: Vec<KeySet>,
    aggregates: Vec<Expr>,
    /// The keys of grouping sets that are computed below the aggregation, which tells keys apart
    /// only by their expressions.
    projected_keys: Vec<Expr>,
}

impl<'a> AggregateBuilder<'a> {
    fn new(namer: &'a mut ColumnNamer, aggregates: Vec<Expr>, sets: Vec<KeySet>) -> Self {
        Self { namer, keys: Vec::new(), sets, aggregates, projected_keys: Vec::new() }
    }

    /// Returns the value of `key` above the aggregation.
    fn add_key(&mut self, key: &Bound) -> Result<Expr> {
        let value = key.clone().map_expr(remove_spellings);
        // Equal values can differ, as `1 day` and `24 hours` do. The result is one of the group's.
        if let Some(equality_key) = get_equality_key(&value)? {
            let column = self.add_key_expr(equality_key);
            let result = select_group_value(&value)?.transform_up(|node| match node {
                Expr::AggregateFunction(_) => {
                    Ok(Transformed::yes(self.add_aggregate("value", node)))
                }
                _ => Ok(Transformed::no(node)),
            })?;
            return match self.sets.len() {
                1 => Ok(result.data),
                _ => when(column.is_not_null(), result.data).end(),
            };
        }
        let column = self.add_key_expr(value.expr.clone());
        if value.get_kind() != Kind::Float {
            return Ok(column);
        }
        // DataFusion groups `-0.0` as `0.0`. The result is `-0.0` if all of the group's values are.
        let is_negative = floats::HAS_SIGN.call([value.expr], &DataType::Boolean)?;
        let is_negative = self.add_aggregate("negative", bool_and(is_negative));
        floats::SIGN_ZERO.call([column, is_negative], &value.sql_type.data_type)
    }

    fn add_key_expr(&mut self, expr: Expr) -> Expr {
        if expr.try_as_col().is_some() && !self.keys.contains(&expr) {
            self.keys.push(expr.clone());
            return expr;
        }
        let column = self.namer.create_column("key");
        let named = name_expression(expr, column.clone());
        if self.sets.len() > 1 {
            self.projected_keys.push(named);
            self.keys.push(Expr::Column(column.clone()));
        } else {
            self.keys.push(named);
        }
        Expr::Column(column)
    }

    fn add_aggregate(&mut self, name: &str, call: Expr) -> Expr {
        let column = self.namer.create_column(name);
        self.aggregates.push(name_expression(call, column.clone()));
        Expr::Column(column)
    }

    fn add_grouping_call(&mut self, column: Column, key_indexes: &[usize]) {
        let call = grouping_udaf().call(self.select_keys(key_indexes));
        self.aggregates.push(name_expression(call, column));
    }

    fn select_keys(&self, indexes: &[usize]) -> Vec<Expr> {
        indexes.iter().map(|index| self.keys[*index].clone()).collect()
    }

    fn build_plan(mut self, mut input: LogicalPlan) -> Result<LogicalPlan> {
        let mut condition = None;
        if self.keys.is_empty() && self.sets.len() > 1 {
            // DataFusion needs a key, so a set with one is added and its rows are removed.
            condition = Some(self.add_key_expr(lit(0)).is_null());
            self.sets.push(vec![0]);
        } else if self.keys.is_empty() && self.aggregates.is_empty() {
            // DataFusion forms the single group only for an aggregate.
            self.add_aggregate("count", count(lit(1_i64)));
        }
        let keys = match &self.sets[..] {
            [_] => self.keys,
            sets => {
                let sets = sets.iter().map(|set| self.select_keys(set)).collect();
                vec![Expr::GroupingSet(GroupingSet::GroupingSets(sets))]
            }
        };
        if !self.projected_keys.is_empty() {
            let columns = [list_columns(input.schema()), self.projected_keys].concat();
            input = create_projection(input, columns)?;
        }
        let aggregate = Aggregate::try_new(Arc::new(input), keys, self.aggregates)?;
        add_filter(LogicalPlan::Aggregate(aggregate), condition)
    }
}
