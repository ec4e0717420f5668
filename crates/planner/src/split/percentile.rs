//! Exact percentiles whose hot groups are divided into ranges of values.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::min_max::max_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::physical_expr::expressions::{is_null, lit};
use datafusion::physical_expr::{PhysicalSortExpr, conjunction};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use itertools::Itertools;

use super::columns::{
    ComputedColumns, apply_filter, create_aggregate, create_column, list_columns, name_expressions,
    select_columns,
};
use super::distinct::separate_percentiles;
use super::distribution::Distribution;
use super::grouping::has_whole_groups;
use super::percentile_readers::{OrderStatistic, PercentileReaders};
use super::sampling::{RoutedInput, can_route, extend_schema};
use super::{Splitter, Subplan};
use crate::operators::OperatorExec;
use crate::ordering::{has_order, sort_plan};
use crate::skew::{Percentile, SelectPercentiles, SkewOperator};
use crate::{PlanRef, SkewHandling};

/// The percentiles of one list of an aggregate.
pub(super) struct PercentileQuery<'a> {
    readers: PercentileReaders<'a>,
    aggregate: &'a AggregateExec,
    /// The index of the `array_agg` among the aggregate's functions.
    function_index: usize,
    percentiles: Vec<Percentile>,
}

impl<'a> PercentileQuery<'a> {
    pub(super) fn from_plan(root: &'a PlanRef) -> Option<Self> {
        let readers = PercentileReaders::from_plan(root, 1, |_| false)?;
        let aggregate = readers.plan.downcast_ref::<AggregateExec>()?;
        let function_index = readers.calls[0].0 - aggregate.group_expr().num_group_exprs();
        let percentiles = readers.calls.iter().map(|call| match call.1 {
            OrderStatistic::Percentile(percentile) => Some(percentile),
            OrderStatistic::Mode { .. } => None,
        });
        let percentiles = percentiles.collect::<Option<_>>()?;
        Some(Self { readers, aggregate, function_index, percentiles }).filter(Self::is_supported)
    }

    pub(super) fn get_input(&self) -> &'a PlanRef {
        self.aggregate.input()
    }

    fn is_supported(&self) -> bool {
        let (function, schema) =
            (&self.aggregate.aggr_expr()[self.function_index], self.get_input().schema());
        let keys = self.aggregate.group_expr().input_exprs();
        let is_ordered_natively =
            |kind: DataType| kind.is_primitive() && !matches!(kind, DataType::Interval(_));
        *self.aggregate.mode() == AggregateMode::Single
            && !self.aggregate.group_expr().has_grouping_set()
            && !has_order(self.get_input())
            && self.aggregate.aggr_expr().iter().all(|function| function.order_bys().is_empty())
            && function.expressions()[0].data_type(&schema).is_ok_and(is_ordered_natively)
            && can_route(&schema, &keys, &[])
            && keys.iter().all(|key| key.data_type(&schema).is_ok_and(|it| !it.is_floating()))
    }

    /// Returns the items of the functions other than the list.
    fn list_others<T: Clone>(&self, items: &[T]) -> Vec<T> {
        [&items[..self.function_index], &items[self.function_index + 1..]].concat()
    }

    /// Returns the partial aggregate of `routed` by keys and bucket, with the bucket again as its
    /// last column. The rows that carry counts enter only the sums of those.
    fn aggregate_cells(&self, routed: PlanRef) -> Result<PlanRef> {
        let schema = routed.schema();
        let [earlier_count, total_count, bucket] =
            [3, 2, 1].map(|offset| create_column(&schema, schema.fields().len() - offset));
        let is_data = is_null(Arc::clone(&total_count))?;
        let mut functions = self.list_others(self.aggregate.aggr_expr());
        functions.push(Arc::clone(&self.aggregate.aggr_expr()[self.function_index]));
        let mut filters = self.list_others(self.aggregate.filter_expr());
        filters.push(self.aggregate.filter_expr()[self.function_index].clone());
        for filter in &mut filters {
            *filter = Some(conjunction(filter.take().into_iter().chain([Arc::clone(&is_data)])));
        }
        for count in [earlier_count, total_count] {
            functions.push(create_aggregate(sum_udaf(), count, &routed)?);
            filters.push(None);
        }
        let mut keys = self.aggregate.group_expr().expr().to_vec();
        let bucket_column = keys.len();
        keys.push((bucket, "bucket".to_owned()));
        let group_by = PhysicalGroupBy::new_single(keys);
        let partial: PlanRef = Arc::new(AggregateExec::try_new(
            AggregateMode::Partial,
            group_by,
            functions,
            filters,
            routed,
            schema,
        )?);
        let column_count = partial.schema().fields().len();
        select_columns(partial, (0..column_count).chain([bucket_column]))
    }

    /// Replaces the lists in the partial aggregates `states` by the values that percentiles need.
    fn select_values(&self, states: PlanRef) -> PlanRef {
        let (schema, key_count) = (states.schema(), self.aggregate.group_expr().expr().len());
        let list_column = schema.fields().len() - 3;
        let mut fields =
            schema.fields()[..list_column].iter().map(|field| Field::clone(field)).collect_vec();
        fields.remove(key_count);
        for _ in &self.percentiles {
            fields.extend([
                schema.field(list_column).clone(),
                Field::new("fraction", DataType::Float64, true),
            ]);
        }
        let order = list_columns(&schema)
            .into_iter()
            .take(key_count + 1)
            .map(PhysicalSortExpr::new_default);
        let select = SelectPercentiles { key_count, percentiles: self.percentiles.clone() };
        let (operator, schema) =
            (SkewOperator::SelectPercentiles(select), extend_schema(&schema, 0, &fields));
        OperatorExec::create_plan(operator, vec![sort_plan(states, order, None)], schema)
    }

    /// Merges `states`, and evaluates the filters and the projections.
    fn finish_groups(&self, states: PlanRef) -> Result<PlanRef> {
        let mut functions = self.list_others(self.aggregate.aggr_expr());
        for _ in &self.percentiles {
            functions.push(Arc::clone(&self.aggregate.aggr_expr()[self.function_index]));
            functions.push(create_aggregate(max_udaf(), lit(0.0), &states)?);
        }
        let key_count = self.aggregate.group_expr().expr().len();
        let group_by = PhysicalGroupBy::new_single(name_expressions(
            list_columns(&states.schema())[..key_count].to_vec(),
        ));
        let (filters, input_schema) = (vec![None; functions.len()], self.aggregate.input_schema());
        let plan: PlanRef = Arc::new(AggregateExec::try_new(
            AggregateMode::Final,
            group_by,
            functions,
            filters,
            states,
            input_schema,
        )?);
        let mut columns = list_columns(&plan.schema());
        columns.insert(key_count + self.function_index, lit(ScalarValue::Null));
        self.readers.apply_operators(plan, &columns)
    }
}

impl Splitter<'_> {
    /// Returns whether one task could collect the values of all rows of `input`. That is much
    /// cheaper than dividing them.
    pub(super) fn has_few_values(&self, input: &PlanRef) -> bool {
        self.options.skew_handling != SkewHandling::Forced
            && self.estimator.estimate_rows(input) < self.options.max_undivided_value_count as f64
    }

    /// Applies [`separate_percentiles`] to `plan`, if its aggregate would otherwise be separated alone.
    pub(super) fn separate_undivided_percentiles(&self, plan: &PlanRef) -> Result<Option<PlanRef>> {
        let Some(readers) = PercentileReaders::from_plan(plan, usize::MAX, |_| false) else {
            return Ok(None);
        };
        let aggregate: &AggregateExec = readers.plan.downcast_ref().expect("it is an aggregate");
        let input = aggregate.input();
        let is_separated = *aggregate.mode() == AggregateMode::Single
            && !self.options.is_incremental
            && !has_order(input)
            && self.should_handle_skew(input)
            && (self.has_few_values(input) || PercentileQuery::from_plan(plan).is_none());
        if is_separated { separate_percentiles(&readers) } else { Ok(None) }
    }

    pub(super) fn split_percentiles(&mut self, query: &PercentileQuery) -> Result<Subplan> {
        let keys = query.aggregate.group_expr().input_exprs();
        let append_operators = |groups: Subplan| {
            query
                .readers
                .operators
                .iter()
                .rev()
                .try_fold(groups, |input, operator| input.append(operator))
        };
        if self.has_few_values(query.get_input()) {
            return append_operators(self.split(query.readers.plan, false)?);
        }
        let input = self.split(query.get_input(), false)?;
        if has_whole_groups(&input, &keys) {
            return append_operators(input.append(query.readers.plan)?);
        }
        let value = query.aggregate.aggr_expr()[query.function_index].expressions().remove(0);
        let value =
            apply_filter(value, query.aggregate.filter_expr()[query.function_index].as_ref())?;
        let mut columns = ComputedColumns::new(&input.plan);
        let layout =
            self.create_layout(&mut columns, &keys, &[PhysicalSortExpr::new_default(value)]);
        let route = SkewOperator::RoutePercentiles(layout.clone());
        let input = RoutedInput { rows: Subplan { plan: columns.into_plan()?, ..input }, layout };
        let counts =
            ["earlier_count", "total_count"].map(|name| Field::new(name, DataType::Int64, true));
        let routed = self.route_by_sample(input, route, &counts)?;
        let states = Subplan { plan: query.aggregate_cells(routed.plan)?, ..routed };
        let plan = query.select_values(self.shuffle_by_last_column(states));
        let keys = list_columns(&plan.schema())[..keys.len()].to_vec();
        let states = self.collect_groups(
            Subplan { plan, distribution: Distribution::Buckets(Vec::new()) },
            keys,
        );
        Ok(Subplan {
            plan: query.finish_groups(states.plan)?,
            distribution: states.distribution.map_columns(|_| None),
        })
    }
}
