//! The operators that combine or count rows: aggregates, windows, `DISTINCT` and `LIMIT`.
//!
//! Each must see the rows of one outer row at a time, so it gets further keys that partition its
//! input in that way.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, ExprFunctionExt, GroupingSet, Limit, LogicalPlan,
    LogicalPlanBuilder, Window, WindowFrame, WindowFrameUnits, cast, lit,
};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::{Decorrelator, Relation, split_key_condition};
use crate::optimize::plans::{
    add_filter, add_sort, add_window, convert_columns, evaluate_integer, list_columns,
    rebuild_aggregate, restore_columns,
};
use crate::optimize::unnesting::{Unnester, create_unsupported_error};
use shoal_functions::error::wrap_error;

/// Without an `ORDER BY` of their own, these aggregates depend on the order of their input.
const ORDER_DEPENDENT_AGGREGATES: [&str; 6] =
    ["array_agg", "first_value", "last_value", "nth_value", "pg.nth_element", "string_agg"];
/// Without an `ORDER BY` of their own, these window functions treat all rows as peers.
const PEER_FUNCTIONS: [&str; 5] = ["cume_dist", "dense_rank", "percent_rank", "pg.window", "rank"];
/// The aggregates that are zero for an empty input. All others are NULL.
const COUNTING_AGGREGATES: [&str; 3] = ["approx_distinct", "count", "regr_count"];

impl Decorrelator<'_> {
    /// Returns `input` with columns such that each outer row has the rows of one value of them.
    fn partition_rows(&self, input: Relation) -> Result<(Relation, Vec<Column>)> {
        let get_key = |condition| split_key_condition(condition)?.1.try_as_col().cloned();
        match input.conditions.iter().filter(|it| it.any_column_refs()).map(get_key).collect() {
            Some(keys) => Ok((input, keys)),
            None => self.partition_rows(self.join_domain(input)?),
        }
    }

    pub(super) fn rewrite_aggregate(
        &self,
        input: Relation,
        mut aggregate: Aggregate,
    ) -> Result<Relation> {
        let (input, keys) = self.partition_rows(input)?;
        for call in &mut aggregate.aggr_expr {
            if let Expr::AggregateFunction(call) = skip_aliases(call)
                && ORDER_DEPENDENT_AGGREGATES.contains(&call.func.name())
                && call.params.order_by.is_empty()
                && !call.params.distinct
            {
                call.params.order_by.clone_from(&input.order);
            }
        }
        let default_row = evaluate_empty_input(&aggregate)?;
        let plan = rebuild_aggregate(aggregate, input.plan, &keys)?;
        Ok(Relation { plan, conditions: input.conditions, default_row, ..Relation::default() })
    }

    pub(super) fn rewrite_distinct(&self, input: Relation, schema: &DFSchema) -> Result<Relation> {
        let (input, _) = self.partition_rows(input)?;
        let input = Relation { bindings: None, order: Vec::new(), ..input };
        let input = input.project(list_columns(schema), schema)?;
        Ok(Relation { plan: LogicalPlan::Distinct(Distinct::All(Arc::new(input.plan))), ..input })
    }

    pub(super) fn rewrite_distinct_on(&self, input: Relation, on: DistinctOn) -> Result<Relation> {
        let input = self.record_order(input, on.sort_expr.unwrap_or_default())?;
        let (mut input, row_number) = self.number_rows(input, on.on_expr)?;
        input.plan = add_filter(input.plan, [row_number.lt_eq(lit(1_u64))])?;
        input.project(on.select_expr, &on.schema)
    }

    pub(super) fn rewrite_window(&self, input: Relation, window: Window) -> Result<Relation> {
        let (mut input, keys) = self.partition_rows(input)?;
        let columns = window.schema.columns().split_off(window.input.schema().fields().len());
        for (mut call, column) in window.window_expr.into_iter().zip(columns) {
            if let Expr::WindowFunction(call) = skip_aliases(&mut call) {
                call.params.partition_by.splice(..0, convert_columns(&keys));
                if call.params.order_by.is_empty()
                    && call.params.window_frame.units == WindowFrameUnits::Rows
                    && !PEER_FUNCTIONS.contains(&call.fun.name())
                {
                    call.params.order_by.clone_from(&input.order);
                }
            }
            input.plan = add_window(input.plan, call, &column)?;
        }
        Ok(input)
    }

    pub(super) fn rewrite_limit(&self, mut input: Relation, limit: &Limit) -> Result<Relation> {
        let (skip, fetch) = (limit.skip.as_deref(), limit.fetch.as_deref());
        let skip_count = skip.map_or(Ok(Some(0)), evaluate_row_count)?;
        let fetch_count = fetch.map_or(Ok(None), evaluate_row_count)?;
        if let (Some(skip), Some(fetch), []) = (skip_count, fetch_count, &input.conditions[..]) {
            input.plan = LogicalPlanBuilder::from(add_sort(input.plan, input.order.clone()))
                .limit(skip as usize, Some(fetch as usize))?
                .build()?;
            return Ok(input);
        }
        let (mut input, row_number) = self.number_rows(input, Vec::new())?;
        let conditions = match (skip_count, fetch_count) {
            // The distributed planner recognises these bounds, and keeps few rows for each key.
            (Some(0), Some(fetch)) => vec![row_number.lt_eq(lit(fetch))],
            (Some(skip), Some(fetch)) => {
                vec![row_number.clone().gt(lit(skip)), row_number.lt_eq(lit(skip + fetch))]
            }
            _ => {
                let get_count = |count: Option<&Expr>, default: i64| match count {
                    Some(count) => {
                        coalesce(vec![cast(count.clone(), DataType::Int64), lit(default)])
                    }
                    None => lit(default),
                };
                // The conversion to an unsigned type fails for a negative count.
                let check_sign = |count| cast(cast(count, DataType::UInt64), DataType::Int64);
                let position = cast(row_number, DataType::Int64) - check_sign(get_count(skip, 0));
                vec![position.between(lit(1_i64), check_sign(get_count(fetch, i64::MAX)))]
            }
        };
        input.plan = add_filter(input.plan, conditions)?;
        Ok(input)
    }

    /// Numbers the rows of each outer row and each value of `group_keys`, in their order.
    pub(super) fn number_rows(
        &self,
        input: Relation,
        group_keys: Vec<Expr>,
    ) -> Result<(Relation, Expr)> {
        let (mut input, keys) = self.partition_rows(input)?;
        let call = row_number()
            .partition_by([convert_columns(&keys), group_keys].concat())
            .order_by(input.order.clone())
            .window_frame(WindowFrame::new(Some(true)))
            .build()?;
        let column = self.unnester.create_column();
        input.plan = add_window(input.plan, call, &column)?;
        Ok((input, Expr::Column(column)))
    }
}

impl Unnester {
    /// DataFusion's `LIMIT` takes only constants, so one with a subquery filters on row numbers.
    pub(in crate::optimize) fn unnest_limit(&self, limit: &Limit) -> Result<LogicalPlan> {
        let decorrelator = Decorrelator::without_parameters(self);
        let rows =
            decorrelator.rewrite_limit(decorrelator.decorrelate_input(&limit.input)?, limit)?;
        restore_columns(self.unnest_plan(add_sort(rows.plan, rows.order))?, limit.input.schema())
    }
}

fn skip_aliases(expr: &mut Expr) -> &mut Expr {
    match expr {
        Expr::Alias(alias) => skip_aliases(&mut alias.expr),
        _ => expr,
    }
}

/// Returns the operand of `LIMIT` or `OFFSET` if it is a constant that is not NULL.
fn evaluate_row_count(expr: &Expr) -> Result<Option<u64>> {
    let message = "LIMIT and OFFSET must not be negative";
    let count = evaluate_integer(expr).map(u64::try_from).transpose();
    count.map_err(|_| wrap_error(ErrorKind::InvalidParameter, message))
}

/// Returns the row that `aggregate` gives for an empty input, if any.
fn evaluate_empty_input(aggregate: &Aggregate) -> Result<Option<Vec<Expr>>> {
    let row_count = match &aggregate.group_expr[..] {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => {
            sets.iter().filter(|set| set.is_empty()).count()
        }
        [] | [Expr::GroupingSet(_)] => 1,
        _ => 0,
    };
    if row_count > 1 {
        return Err(create_unsupported_error(
            "a correlated subquery with several empty grouping sets",
        ));
    }
    let keys = std::iter::repeat_n(None, aggregate.group_expr_len()?);
    let calls = aggregate.aggr_expr.iter().map(|call| Some(call.clone().unalias_nested().data));
    let values = keys.chain(calls).zip(aggregate.schema.fields()).map(|(call, field)| match call {
        Some(Expr::AggregateFunction(call)) if COUNTING_AGGREGATES.contains(&call.func.name()) => {
            ScalarValue::new_zero(field.data_type())
        }
        Some(Expr::AggregateFunction(call)) if call.func.name() == "grouping" => {
            let mask = call.params.args.iter().fold(0_i64, |mask, _| mask << 1 | 1);
            ScalarValue::from(mask).cast_to(field.data_type())
        }
        _ => ScalarValue::try_from(field.data_type()),
    });
    (row_count == 1).then(|| values.map_ok(lit).collect()).transpose()
}
