//! Lets a streaming window free the strings of the rows that it has finished.
//!
//! DataFusion's `BoundedWindowAggExec` concatenates the rows that it still needs with each new batch.
//! For views, that keeps the buffers of all earlier batches. So it gets contiguous strings here, and
//! only its functions see views.

use std::any::Any;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{LimitEffect, PartitionEvaluator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column};
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
    StandardWindowFunctionExpr, WindowExpr,
};
use datafusion::physical_expr::{LexOrdering, PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::StreamExt;
use itertools::Itertools;
use shoal_planner::{BatchStream, OperatorExec, cast_batch};

use crate::operators::spilled_rows::SingleUse;

/// Returns whether [`execute_window`] supports `window`, and would save memory.
pub(crate) fn holds_views(window: &BoundedWindowAggExec) -> bool {
    let schema = window.input().schema();
    window.input_order_mode == InputOrderMode::Sorted && replace_views(&schema) != schema
}

/// Returns the output of `window` for `rows`.
pub(crate) fn execute_window(
    window: &BoundedWindowAggExec,
    rows: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let (view_schema, output_schema) = (window.input().schema(), window.schema());
    let schema = replace_views(&view_schema);
    let keys = restore_views(window.window_expr()[0].partition_by(), &view_schema)?;
    // The window only compares the keys of adjacent rows, so their direction does not matter.
    let ordering = LexOrdering::new(keys.iter().cloned().map(PhysicalSortExpr::new_default));
    let rows = SingleUse::new(cast_batches(rows, Arc::clone(&schema)));
    let input = OperatorExec::create_sorted_plan(rows, Vec::new(), schema, ordering);
    let functions = window.window_expr().iter().map(|it| convert_function(it, &view_schema));
    let window = BoundedWindowAggExec::try_new(
        functions.try_collect()?,
        input,
        InputOrderMode::Sorted,
        false,
    )?;
    Ok(cast_batches(window.execute(0, context)?.boxed(), output_schema))
}

fn replace_views(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| {
        field.as_ref().clone().with_data_type(match field.data_type() {
            DataType::Utf8View => DataType::LargeUtf8,
            DataType::BinaryView => DataType::LargeBinary,
            data_type => data_type.clone(),
        })
    });
    Arc::new(Schema::new_with_metadata(fields.collect_vec(), schema.metadata().clone()))
}

fn cast_batches(batches: BatchStream, schema: SchemaRef) -> BatchStream {
    batches.map(move |batch| cast_batch(batch?, &schema)).fuse().boxed()
}

/// Returns `expressions` with a cast of each column that is a view in `view_schema`.
fn restore_views<'a>(
    expressions: impl IntoIterator<Item = &'a PhysicalExprRef>,
    view_schema: &Schema,
) -> Result<Vec<PhysicalExprRef>> {
    let restore_column = |node: PhysicalExprRef| {
        let field = node.downcast_ref::<Column>().map(|column| view_schema.field(column.index()));
        Ok(match field.map(|field| field.data_type().clone()) {
            Some(view @ (DataType::Utf8View | DataType::BinaryView)) => {
                Transformed::yes(Arc::new(CastExpr::new(node, view, None)) as PhysicalExprRef)
            }
            _ => Transformed::no(node),
        })
    };
    expressions.into_iter().map(|it| Arc::clone(it).transform_up(restore_column).data()).collect()
}

/// Returns an equivalent of `function` for rows that have no views.
fn convert_function(
    function: &Arc<dyn WindowExpr>,
    view_schema: &Schema,
) -> Result<Arc<dyn WindowExpr>> {
    let arguments = restore_views(&function.expressions(), view_schema)?;
    let keys = restore_views(function.partition_by(), view_schema)?;
    let order = restore_views(function.order_by().iter().map(|key| &key.expr), view_schema)?;
    let order = std::iter::zip(order, function.order_by())
        .map(|(expression, key)| PhysicalSortExpr::new(expression, key.options))
        .collect_vec();
    let (frame, any) = (Arc::clone(function.get_window_frame()), function.as_any());
    let convert_aggregate = |aggregate: &AggregateFunctionExpr| {
        (aggregate.with_new_expressions(arguments.clone(), Vec::new()).map(Arc::new))
            .ok_or_else(|| internal_datafusion_err!("a window aggregate has an ORDER BY"))
    };
    let convert_filter = |filter| restore_views(filter, view_schema).map(|mut it| it.pop());
    Ok(if let Some(plain) = any.downcast_ref::<PlainAggregateWindowExpr>() {
        let aggregate = convert_aggregate(plain.get_aggregate_expr())?;
        let filter = convert_filter(plain.filter_expr())?;
        Arc::new(PlainAggregateWindowExpr::new(aggregate, &keys, &order, frame, filter))
    } else if let Some(sliding) = any.downcast_ref::<SlidingAggregateWindowExpr>() {
        let aggregate = convert_aggregate(sliding.get_aggregate_expr())?;
        let filter = convert_filter(sliding.filter_expr())?;
        Arc::new(SlidingAggregateWindowExpr::new(aggregate, &keys, &order, frame, filter))
    } else if let Some(standard) = any.downcast_ref::<StandardWindowExpr>() {
        let inner = Arc::clone(standard.get_standard_func_expr());
        let call = Arc::new(ConvertedCall { inner, arguments });
        Arc::new(StandardWindowExpr::new(call, &keys, &order, frame))
    } else {
        return internal_err!("the window function {} has an unknown type", function.name());
    })
}

/// The function of `inner` with other `arguments` of the same types.
#[derive(Debug)]
struct ConvertedCall {
    inner: Arc<dyn StandardWindowFunctionExpr>,
    arguments: Vec<PhysicalExprRef>,
}

impl StandardWindowFunctionExpr for ConvertedCall {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn name(&self) -> &str {
        self.inner.name()
    }

    fn field(&self) -> Result<FieldRef> {
        self.inner.field()
    }

    fn expressions(&self) -> Vec<PhysicalExprRef> {
        self.arguments.clone()
    }

    fn create_evaluator(&self) -> Result<Box<dyn PartitionEvaluator>> {
        self.inner.create_evaluator()
    }

    fn limit_effect(&self) -> LimitEffect {
        self.inner.limit_effect()
    }
}
