//! Lets plans and expressions be as deep as the SQL front end allows.
//!
//! prost refuses messages that nest more than 100 levels, which is about 50 operators. So every few
//! levels a subtree is stored as the bytes of an extension node, where the count starts again.

use std::cell::Cell;

use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr_with_converter;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalPlanNodeExt,
    PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{
    PhysicalExprNode, PhysicalExtensionExprNode, PhysicalExtensionNode, PhysicalPlanNode,
};
use prost::Message;
use shoal_functions::lazy_coalesce::LazyCoalesce;

use crate::PlanRef;
use crate::codec::decode_protobuf;

const LEVELS_PER_MESSAGE: usize = 8;
const SUBPLAN_NAME: &str = "subplan";
/// Enough for one level of any recursion in this crate, also in an unoptimised build.
const MIN_STACK_BYTES: usize = 1 << 20;
const STACK_SEGMENT_BYTES: usize = 16 << 20;

/// Runs one level of a recursion, on a new stack segment if the current one is nearly full.
pub(crate) fn run_with_stack<T>(level: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(MIN_STACK_BYTES, STACK_SEGMENT_BYTES, level)
}

/// Changes the encoding of an operator, after those of its inputs.
type NodeEditor<'a> = &'a dyn Fn(&PlanRef, &mut PhysicalPlanNode) -> Result<()>;

#[derive(Default)]
pub(crate) struct NestingConverter<'a> {
    depth: Cell<usize>,
    edit_node: Option<NodeEditor<'a>>,
}

impl<'a> NestingConverter<'a> {
    pub(crate) fn with_node_editor(edit_node: NodeEditor<'a>) -> Self {
        Self { depth: Cell::default(), edit_node: Some(edit_node) }
    }

    fn finish_node(&self, plan: &PlanRef, node: &mut PhysicalPlanNode) -> Result<()> {
        match &mut node.physical_plan_type {
            // No scan reads these filters, and their IDs would make the encodings of equal plans differ.
            Some(PhysicalPlanType::Sort(sort)) => sort.dynamic_filter = None,
            Some(PhysicalPlanType::Aggregate(aggregate)) => aggregate.dynamic_filter = None,
            // datafusion-proto does not pass the inputs of an extension to the converter.
            Some(PhysicalPlanType::Extension(extension)) => {
                for (input, node) in plan.children().into_iter().zip(&mut extension.inputs) {
                    run_with_stack(|| self.finish_node(input, node))?;
                }
            }
            _ => {}
        }
        self.edit_node.map_or(Ok(()), |edit_node| edit_node(plan, node))
    }

    fn encode_level<M: Message>(
        &self,
        convert: impl FnOnce() -> Result<M>,
        wrap: impl FnOnce(Vec<u8>) -> M,
    ) -> Result<M> {
        run_with_stack(|| {
            let depth = self.depth.get() + 1;
            self.depth.set(depth);
            let message = convert()?;
            self.depth.set(depth - 1);
            let is_cut = depth.is_multiple_of(LEVELS_PER_MESSAGE);
            Ok(if is_cut { wrap(message.encode_to_vec()) } else { message })
        })
    }
}

impl PhysicalProtoConverterExtension for NestingConverter<'_> {
    fn execution_plan_to_proto(
        &self,
        plan: &PlanRef,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        self.encode_level(
            || {
                let mut node = PhysicalPlanNode::try_from_physical_plan_with_converter(
                    plan.clone(),
                    codec,
                    self,
                )?;
                self.finish_node(plan, &mut node)?;
                Ok(node)
            },
            |node| {
                let plan_name = Some(SUBPLAN_NAME.into());
                let subplan = PhysicalExtensionNode { node, inputs: Vec::new(), plan_name };
                PhysicalPlanNode { physical_plan_type: Some(PhysicalPlanType::Extension(subplan)) }
            },
        )
    }

    fn proto_to_execution_plan(
        &self,
        node: &PhysicalPlanNode,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<PlanRef> {
        run_with_stack(|| match &node.physical_plan_type {
            Some(PhysicalPlanType::Extension(subplan))
                if subplan.plan_name.as_deref() == Some(SUBPLAN_NAME) =>
            {
                self.proto_to_execution_plan(&decode_protobuf(&subplan.node)?, context)
            }
            _ => self.default_proto_to_execution_plan(node, context),
        })
    }

    fn physical_expr_to_proto(
        &self,
        expression: &PhysicalExprRef,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        self.encode_level(
            || {
                serialize_physical_expr_with_converter(
                    LazyCoalesce::unwrap_call(expression),
                    codec,
                    self,
                )
            },
            |expr| {
                let subtree = PhysicalExtensionExprNode { expr, ..Default::default() };
                let expr_type = Some(ExprType::Extension(subtree));
                PhysicalExprNode { expr_type, ..Default::default() }
            },
        )
    }

    fn proto_to_physical_expr(
        &self,
        node: &PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<PhysicalExprRef> {
        run_with_stack(|| match &node.expr_type {
            // Shoal has no other extension expression.
            Some(ExprType::Extension(subtree)) => {
                self.proto_to_physical_expr(&decode_protobuf(&subtree.expr)?, schema, context)
            }
            _ => self
                .default_proto_to_physical_expr(node, schema, context)
                .map(LazyCoalesce::wrap_call),
        })
    }
}
