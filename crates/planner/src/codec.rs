//! Serialises the operators that datafusion-proto does not know.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DataFusionError, Result, Statistics, not_impl_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ScalarUDF;
use datafusion::physical_expr::{LexOrdering, PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::PhysicalExprNode;
use prost::Message;
use serde::{Deserialize, Serialize};
use shoal_core::StageInput;
use shoal_scan::{ScanSpec, Split, TableScanExec};
use shoal_sql::FunctionCodec;

use crate::claims::{decode_scan_ranges, encode_scan_ranges};
use crate::fragment::{decode_schema, encode_schema};
use crate::nesting::{NestingConverter, run_with_stack};
use crate::operators::key_filter::KeyFilter;
use crate::operators::{Concat, Exchange, OperatorExec};
use crate::skew::SkewOperator;
use crate::template::{SlotValues, SlotWriter};
use crate::{PlanRef, WriteOperator};

/// An operator without its children.
#[derive(Serialize, Deserialize)]
enum Operator {
    TableScan {
        spec: Arc<ScanSpec>,
        predicate: Option<Bytes>,
        splits: Vec<Split>,
    },
    Exchange(StageInput),
    Concat {
        ordering: Vec<SortKey>,
    },
    RecursiveQuery {
        name: String,
        is_distinct: bool,
    },
    WorkTable {
        name: String,
    },
    Skew(SkewOperator),
    KeyFilter(KeyFilter),
    IndexedScan(Box<Self>),
    Write(WriteOperator),
    /// Stands for the scan in the slot with this index.
    ScanSlot(u32),
}

#[derive(Serialize, Deserialize)]
struct SortKey {
    expression: Bytes,
    descending: bool,
    nulls_first: bool,
}

/// Encodes an operator as its output schema and an [`Operator`].
#[derive(Debug)]
struct OperatorCodec;

impl PhysicalExtensionCodec for OperatorCodec {
    fn try_encode(
        &self,
        plan: PlanRef,
        buffer: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let encoded = encode_value(&(encode_schema(&plan.schema())?, describe_operator(&plan)?))?;
        buffer.extend_from_slice(&encoded);
        buffer.extend_from_slice(&encode_scan_ranges(&plan)?);
        Ok(())
    }

    fn try_decode(
        &self,
        encoded: &[u8],
        inputs: &[PlanRef],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<PlanRef> {
        let (schema, operator) = decode_value(encoded)?;
        create_operator(operator, decode_schema(schema)?, inputs, context)
    }

    fn try_encode_udf(&self, function: &ScalarUDF, buffer: &mut Vec<u8>) -> Result<()> {
        FunctionCodec.try_encode_udf(function, buffer)
    }

    fn try_decode_udf(&self, name: &str, encoded: &[u8]) -> Result<Arc<ScalarUDF>> {
        FunctionCodec.try_decode_udf(name, encoded)
    }
}

fn describe_operator(plan: &PlanRef) -> Result<Operator> {
    Ok(if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
        let operator = Operator::TableScan {
            spec: Arc::clone(scan.get_spec()),
            predicate: scan.get_predicate().map(encode_expression).transpose()?,
            splits: scan.get_splits().to_vec(),
        };
        if scan.is_indexed() { Operator::IndexedScan(operator.into()) } else { operator }
    } else if let Some(exchange) = Exchange::from_plan(plan) {
        Operator::Exchange(exchange.get_input())
    } else if plan.is::<OperatorExec<Concat>>() {
        let keys = plan.output_ordering().into_iter().flatten().map(|key| {
            let SortOptions { descending, nulls_first } = key.options;
            Ok(SortKey { expression: encode_expression(&key.expr)?, descending, nulls_first })
        });
        Operator::Concat { ordering: keys.collect::<Result<_>>()? }
    } else if let Some(query) = plan.downcast_ref::<RecursiveQueryExec>() {
        Operator::RecursiveQuery { name: query.name().into(), is_distinct: query.is_distinct() }
    } else if let Some(table) = plan.downcast_ref::<WorkTableExec>() {
        Operator::WorkTable { name: table.name().into() }
    } else if let Some(operator) = OperatorExec::<SkewOperator>::find_operator(plan) {
        Operator::Skew(operator.clone())
    } else if let Some(operator) = OperatorExec::<KeyFilter>::find_operator(plan) {
        Operator::KeyFilter(operator.clone())
    } else if let Some(operator) = OperatorExec::<WriteOperator>::find_operator(plan) {
        Operator::Write(operator.clone())
    } else {
        return not_impl_err!("operator {} cannot be sent to a worker", plan.name());
    })
}

fn create_operator(
    operator: Operator,
    schema: SchemaRef,
    inputs: &[PlanRef],
    context: &TaskContext,
) -> Result<PlanRef> {
    let decode = |expression: Bytes| decode_expression(&expression, &schema, context);
    Ok(match operator {
        Operator::TableScan { spec, predicate, splits } => {
            let predicate = predicate.map(decode).transpose()?;
            Arc::new(TableScanExec::new(spec, predicate, splits, Statistics::new_unknown(&schema)))
        }
        Operator::IndexedScan(scan) => {
            let scan = create_operator(*scan, schema, inputs, context)?;
            let scan = scan.downcast_ref::<TableScanExec>().cloned();
            Arc::new(scan.ok_or_else(|| create_format_error("expected a scan"))?.into_indexed())
        }
        Operator::ScanSlot(index) => {
            let statistics = Statistics::new_unknown(&schema);
            let spec = ScanSpec::new(index.to_string(), schema);
            Arc::new(TableScanExec::new(spec.into(), None, Vec::new(), statistics))
        }
        Operator::Exchange(input) => Exchange::create_leaf(input, schema, None),
        Operator::Concat { ordering } => {
            let keys = ordering.into_iter().map(|key| {
                let options = SortOptions::new(key.descending, key.nulls_first);
                Ok(PhysicalSortExpr::new(decode(key.expression)?, options))
            });
            let ordering = LexOrdering::new(keys.collect::<Result<Vec<_>>>()?);
            OperatorExec::create_sorted_plan(Concat, inputs.to_vec(), schema, ordering)
        }
        Operator::RecursiveQuery { name, is_distinct } => {
            let step = restore_work_table_projection(Arc::clone(&inputs[1]), &name, &schema)?;
            let start = Arc::clone(&inputs[0]);
            Arc::new(RecursiveQueryExec::try_new(name, schema, start, step, is_distinct)?)
        }
        Operator::WorkTable { name } => Arc::new(WorkTableExec::new(name, schema, None)?),
        Operator::KeyFilter(operator) => operator.create_plan(inputs.to_vec()),
        Operator::Write(operator) => OperatorExec::create_plan(operator, inputs.to_vec(), schema),
        Operator::Skew(operator) => OperatorExec::create_plan(operator, inputs.to_vec(), schema),
    })
}

/// `WorkTableExec` does not expose its projection, so it is recovered from the column names.
fn restore_work_table_projection(step: PlanRef, name: &str, schema: &Schema) -> Result<PlanRef> {
    step.transform_down(|plan| {
        if plan.downcast_ref::<WorkTableExec>().is_none_or(|table| table.name() != name) {
            return Ok(Transformed::no(plan));
        }
        let mut fields = schema.fields().to_vec();
        let mut projection = Vec::new();
        for field in plan.schema().fields() {
            let index = schema.index_of(field.name())?;
            fields[index] = Arc::clone(field);
            projection.push(index);
        }
        let table = WorkTableExec::new(name.into(), Schema::new(fields).into(), Some(projection))?;
        Ok(Transformed::yes(Arc::new(table) as PlanRef))
    })
    .data()
}

pub(crate) fn encode_plan(plan: &PlanRef) -> Result<Vec<u8>> {
    Ok(NestingConverter::default().execution_plan_to_proto(plan, &OperatorCodec)?.encode_to_vec())
}

/// Returns the template of `plan`, and the values of its slots.
pub(crate) fn encode_template(plan: &PlanRef) -> Result<(Vec<u8>, SlotValues)> {
    let slots = SlotWriter::new(plan);
    let extract_value = |operator: &_, node: &mut _| slots.extract_value(operator, node);
    let converter = NestingConverter::with_node_editor(&extract_value);
    let template = converter.execution_plan_to_proto(plan, &OperatorCodec)?;
    Ok((template.encode_to_vec(), slots.into_values()))
}

/// Decodes the part of a fragment that [`Fragment::decode_with`](crate::Fragment::decode_with) asks for.
pub fn decode_template(encoded: &[u8], context: &TaskContext) -> Result<PlanRef> {
    let context = PhysicalPlanDecodeContext::new(context, &OperatorCodec);
    NestingConverter::default().proto_to_execution_plan(&decode_protobuf(encoded)?, &context)
}

/// Replaces the `encoded` scan with the slot `index`, and returns the argument of [`decode_scan`].
pub(crate) fn extract_scan(encoded: &mut Vec<u8>, index: u32) -> Result<Bytes> {
    let (schema, scan): (&[u8], _) =
        postcard::take_from_bytes(encoded).map_err(create_format_error)?;
    let scan = Bytes::copy_from_slice(scan);
    *encoded = encode_value(&(schema, Operator::ScanSlot(index)))?.into();
    Ok(scan)
}

pub(crate) fn decode_scan(
    encoded: &[u8],
    schema: SchemaRef,
    context: &TaskContext,
) -> Result<PlanRef> {
    let (operator, ranges) = postcard::take_from_bytes(encoded).map_err(create_format_error)?;
    decode_scan_ranges(create_operator(operator, schema, &[], context)?, ranges)
}

pub(crate) fn convert_expression(expression: &PhysicalExprRef) -> Result<PhysicalExprNode> {
    NestingConverter::default().physical_expr_to_proto(expression, &OperatorCodec)
}

pub(crate) fn encode_expression(expression: &PhysicalExprRef) -> Result<Bytes> {
    Ok(convert_expression(expression)?.encode_to_vec().into())
}

pub(crate) fn decode_expression(
    encoded: &[u8],
    schema: &Schema,
    context: &TaskContext,
) -> Result<PhysicalExprRef> {
    let context = PhysicalPlanDecodeContext::new(context, &OperatorCodec);
    NestingConverter::default().proto_to_physical_expr(&decode_protobuf(encoded)?, schema, &context)
}

pub(crate) fn decode_protobuf<M: Message + Default>(encoded: &[u8]) -> Result<M> {
    run_with_stack(|| M::decode(encoded)).map_err(create_format_error)
}

pub(crate) fn encode_value(value: &impl Serialize) -> Result<Bytes> {
    postcard::to_stdvec(value).map(Bytes::from).map_err(create_format_error)
}

pub(crate) fn decode_value<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(create_format_error)
}

pub(crate) fn create_format_error(cause: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::Internal(format!("invalid plan fragment: {cause}"))
}
