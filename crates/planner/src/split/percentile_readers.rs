//! Finds the percentiles and modes that are computed from the lists of an aggregate.
//!
//! The binder writes a percentile as `kernel(array_agg(x), fraction, direction)`. With another
//! fraction, the same kernel gives the result from only the one or two values that decide it.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;
use shoal_vector::has_integer_form;

use super::columns::{
    inline_columns, list_columns, list_output_expressions, project_expressions, substitute_columns,
};
use crate::PlanRef;
use crate::analysis::{has_limit, has_volatile_expression, is_order_independent};
use crate::operators::{Concat, OperatorExec};
use crate::ordering::{has_order, rebuild_plan};
use crate::skew::Percentile;

/// Merging more operators into one expression could make it exponentially large.
const MAX_OPERATOR_COUNT: usize = 4;

/// A function of the sorted values of a list, which only one or two of them decide.
#[derive(Clone, Copy, PartialEq)]
pub enum OrderStatistic {
    /// The value at a fraction of the list.
    Percentile(Percentile),
    /// The most frequent value.
    Mode {
        /// Whether that is the greatest of several, and not the least.
        is_descending: bool,
    },
}

/// Filters and projections above an aggregate, which read some of its lists only for percentiles.
pub struct PercentileReaders<'a> {
    /// From the top down.
    pub(super) operators: Vec<&'a PlanRef>,
    /// The aggregate.
    pub plan: &'a PlanRef,
    /// Each percentile, after the aggregate's column that has its list.
    pub calls: Vec<(usize, OrderStatistic)>,
    /// The output columns and then the predicates, top down. They read the aggregate's columns,
    /// after which each call has a list and a fraction.
    expressions: Vec<PhysicalExprRef>,
    /// The same, reading only the aggregate's columns.
    original_expressions: Vec<PhysicalExprRef>,
}

impl<'a> PercentileReaders<'a> {
    /// Collects the percentiles of the first `max_list_count` lists. It skips the operators for which
    /// `is_identity` is true.
    pub fn from_plan(
        root: &'a PlanRef,
        max_list_count: usize,
        is_identity: fn(&PlanRef) -> bool,
    ) -> Option<Self> {
        let (mut operators, mut plan) = (Vec::new(), root);
        while !plan.is::<AggregateExec>() && operators.len() <= MAX_OPERATOR_COUNT {
            operators.extend(Some(plan).filter(|it| !is_identity(it)));
            plan = plan.children().into_iter().exactly_one().ok()?;
        }
        let aggregate = plan.downcast_ref::<AggregateExec>()?;
        let functions = aggregate.aggr_expr();
        let is_list = |column: usize| {
            let function = column
                .checked_sub(aggregate.group_expr().num_group_exprs())
                .and_then(|index| functions.get(index));
            function.is_some_and(|it| {
                it.fun().name() == "array_agg" && !it.is_distinct() && it.order_bys().is_empty()
            })
        };
        let column_count = plan.schema().fields().len();
        let is_candidate = (0..column_count).any(is_list)
            && operators.len() <= MAX_OPERATOR_COUNT
            && !operators
                .iter()
                .chain([&plan])
                .any(|it| has_limit(it) || has_volatile_expression(it));
        let mut expressions = list_columns(&root.schema());
        for operator in &operators {
            let columns = list_output_expressions(operator).filter(|_| is_candidate)?;
            expressions = (expressions.into_iter().map(|it| inline_columns(it, &columns)))
                .collect::<Option<_>>()?;
            expressions.extend(operator.downcast_ref().map(FilterExec::predicate).cloned());
        }
        let (mut calls, original_expressions) =
            (Vec::<(usize, OrderStatistic)>::new(), expressions.clone());
        let mut rewrite = |expression| {
            let is_accepted = |call: &(usize, _)| {
                is_list(call.0)
                    && calls.iter().chain([call]).unique_by(|it| it.0).count() <= max_list_count
            };
            let Some(call) = recognize_call(&expression).filter(is_accepted) else {
                return Ok(Transformed::no(expression));
            };
            if !calls.contains(&call) {
                calls.push(call);
            }
            let index = calls.iter().take_while(|&&other| other != call).count();
            redirect_call(expression, call, column_count + 2 * index)
        };
        let expressions: Vec<_> = expressions
            .into_iter()
            .map(|it| it.transform_down(&mut rewrite).data())
            .try_collect()
            .ok()?;
        let is_list_read = (expressions.iter().flat_map(collect_columns))
            .any(|column| calls.iter().any(|it| it.0 == column.index()));
        (!calls.is_empty() && !is_list_read).then_some(Self {
            operators,
            plan,
            calls,
            expressions,
            original_expressions,
        })
    }

    /// Returns whether no result depends on the order of the aggregate's input rows.
    pub fn is_order_independent(&self) -> bool {
        let aggregate: &AggregateExec = self.plan.downcast_ref().expect("it is an aggregate");
        let columns = aggregate.group_expr().num_group_exprs()..;
        aggregate.aggr_expr().iter().zip(columns).all(|(function, column)| {
            is_order_independent(function) || self.calls.iter().any(|it| it.0 == column)
        })
    }

    /// Returns the filters and projections over `plan`. `columns` gives each of the aggregate's
    /// columns, and then the list and the fraction of each call.
    pub fn apply_operators(&self, plan: PlanRef, columns: &[PhysicalExprRef]) -> Result<PlanRef> {
        self.apply_expressions(&self.expressions, plan, columns)
    }

    /// Returns the percentiles as expressions of the aggregate's columns, and the argument of
    /// [`Self::apply_expressions`] that reads their results as further columns.
    pub(super) fn extract_calls(&self) -> Result<[Vec<PhysicalExprRef>; 2]> {
        let (mut calls, column_count) = (Vec::new(), self.plan.schema().fields().len());
        let mut extract_call = |expression: PhysicalExprRef| {
            if !recognize_call(&expression).is_some_and(|it| self.calls.contains(&it)) {
                return Ok(Transformed::no(expression));
            }
            let index = calls.iter().take_while(|&other| *other != expression).count();
            calls.extend((index == calls.len()).then_some(expression));
            Ok(Transformed::yes(Arc::new(Column::new("percentile", column_count + index)) as _))
        };
        let expressions = (self.original_expressions.iter().cloned())
            .map(|it| it.transform_down(&mut extract_call).data())
            .try_collect()?;
        Ok([calls, expressions])
    }

    /// Like [`Self::apply_operators`], with other `expressions` for the outputs and the predicates.
    pub(super) fn apply_expressions(
        &self,
        expressions: &[PhysicalExprRef],
        mut plan: PlanRef,
        columns: &[PhysicalExprRef],
    ) -> Result<PlanRef> {
        let mut expressions: Vec<_> = expressions
            .iter()
            .map(|it| substitute_columns(Arc::clone(it), columns))
            .try_collect()?;
        let schema = self.operators[0].schema();
        for predicate in expressions.split_off(schema.fields().len()).into_iter().rev() {
            plan = Arc::new(FilterExec::try_new(predicate, plan)?);
        }
        Ok(OperatorExec::create_plan(Concat, vec![project_expressions(plan, expressions)?], schema))
    }
}

/// Returns `plan`, with its limit on top if it is a projection of percentiles above a limit.
pub(crate) fn pull_up_limit(plan: PlanRef) -> Result<PlanRef> {
    let limited = plan.downcast_ref::<ProjectionExec>().map(ProjectionExec::input);
    let Some(limited) = limited.filter(|it| has_limit(it) && !has_order(it)) else {
        return Ok(plan);
    };
    let (input, skip) = match limited.downcast_ref::<GlobalLimitExec>() {
        Some(limit) => (Some(Arc::clone(limit.input())), limit.skip()),
        None => (limited.is::<FilterExec>().then(|| limited.with_fetch(None)).flatten(), 0),
    };
    let projection = input.map(|input| rebuild_plan(&plan, vec![input])).transpose()?;
    let has_percentiles =
        |it: &PlanRef| PercentileReaders::from_plan(it, usize::MAX, |_| false).is_some();
    Ok(match projection.filter(has_percentiles) {
        Some(projection) => Arc::new(GlobalLimitExec::new(projection, skip, limited.fetch())),
        None => plan,
    })
}

/// Makes the percentile `call` read `new_column` instead of `list_column`, and the fraction after it.
fn redirect_call(
    call: PhysicalExprRef,
    (list_column, statistic): (usize, OrderStatistic),
    new_column: usize,
) -> Result<Transformed<PhysicalExprRef>> {
    let list: PhysicalExprRef = Arc::new(Column::new("list", new_column));
    let mut arguments = call.children().into_iter().cloned().collect_vec();
    // The kernel's argument may convert the elements, which keeps their order.
    arguments[0] = substitute_columns(Arc::clone(&arguments[0]), &vec![list; list_column + 1])?;
    if let OrderStatistic::Percentile(_) = statistic {
        arguments[1] = Arc::new(Column::new("fraction", new_column + 1));
    }
    Ok(Transformed::new(call.with_new_children(arguments)?, true, TreeNodeRecursion::Jump))
}

/// Returns the column of the list, and the other arguments, if those are valid constants.
fn recognize_call(expression: &PhysicalExprRef) -> Option<(usize, OrderStatistic)> {
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    let get_constant = |index: usize| call.args().get(index)?.downcast_ref().map(Literal::value);
    // Values of other types can be equal without being identical.
    if call.name() == "pg.mode"
        && (has_integer_form(call.return_type()) || call.return_type().is_string())
    {
        let is_descending = get_constant(1)?.try_as_str()?? == "DESC";
        let column = call.args()[0].downcast_ref::<Column>()?;
        return Some((column.index(), OrderStatistic::Mode { is_descending }));
    }
    let is_continuous = call.name().strip_prefix("pg.percentile_")? == "cont";
    let &ScalarValue::Float64(Some(fraction @ 0.0..=1.0)) = get_constant(1)? else { return None };
    let is_descending = get_constant(2)?.try_as_str()?? == "DESC";
    let column = collect_columns(&call.args()[0]).into_iter().exactly_one().ok()?;
    let percentile = Percentile { is_continuous, is_descending, fraction };
    Some((column.index(), OrderStatistic::Percentile(percentile)))
}
