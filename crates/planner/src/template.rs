//! Divides an encoded plan into a template and the values of its slots, so that a worker decodes the
//! template once for all queries of one form.
//!
//! Each table scan and each filter's predicate is a slot. The operators above keep the properties that
//! they have in the template. Those derive from no predicate, so they hold for any values.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::{IsNotNullExpr, Literal, is_not_null, lit};
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion_proto::protobuf::PhysicalPlanNode;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use itertools::Itertools;
use prost::Message;
use serde::{Deserialize, Serialize};
use shoal_scan::TableScanExec;

use crate::PlanRef;
use crate::analysis::list_operators;
use crate::codec::{
    convert_expression, create_format_error, decode_expression, decode_scan, extract_scan,
};
use crate::nesting::run_with_stack;

/// Collects the values of the slots while a plan is encoded.
pub(crate) struct SlotWriter {
    values: RefCell<Vec<Bytes>>,
    has_predicate_slots: bool,
}

impl SlotWriter {
    pub(crate) fn new(plan: &PlanRef) -> Self {
        // An input may have a required order only because a predicate makes a key constant.
        let requires_order =
            |it: &PlanRef| it.required_input_ordering().iter().any(Option::is_some);
        let has_predicate_slots = !list_operators(plan).any(requires_order);
        Self { values: RefCell::default(), has_predicate_slots }
    }

    /// Moves the value of a slot out of `node`, which encodes `operator`.
    pub(crate) fn extract_value(
        &self,
        operator: &PlanRef,
        node: &mut PhysicalPlanNode,
    ) -> Result<()> {
        let index = self.values.borrow().len() as u32;
        let value = match &mut node.physical_plan_type {
            Some(PhysicalPlanType::Extension(scan)) if operator.is::<TableScanExec>() => {
                extract_scan(&mut scan.node, index)?
            }
            Some(PhysicalPlanType::Filter(filter)) if self.has_predicate_slots => {
                let predicate = filter.expr.replace(convert_expression(&is_not_null(lit(index))?)?);
                let predicate = predicate.filter(|_| !has_predicate_of_scan(operator));
                predicate.map(|it| it.encode_to_vec().into()).unwrap_or_default()
            }
            _ => return Ok(()),
        };
        self.values.borrow_mut().push(value);
        Ok(())
    }

    pub(crate) fn into_values(self) -> SlotValues {
        SlotValues {
            values: self.values.into_inner(),
            has_predicate_slots: self.has_predicate_slots,
        }
    }
}

fn has_predicate_of_scan(operator: &PlanRef) -> bool {
    operator.downcast_ref::<FilterExec>().is_some_and(|filter| {
        let scan = filter.input().downcast_ref::<TableScanExec>();
        scan.and_then(TableScanExec::get_predicate) == Some(filter.predicate())
    })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SlotValues {
    /// An empty predicate is that of the scan below its filter.
    values: Vec<Bytes>,
    has_predicate_slots: bool,
}

impl SlotValues {
    /// Returns the plan that was divided into `template` and these values.
    pub(crate) fn fill_slots(&self, template: &PlanRef, context: &TaskContext) -> Result<PlanRef> {
        if let Some(slot) = template.downcast_ref::<TableScanExec>() {
            let value = self.get_value(slot.get_spec().table_name.parse().ok())?;
            return decode_scan(value, template.schema(), context);
        }
        let fill_input = |input| run_with_stack(|| self.fill_slots(input, context));
        let mut inputs: Vec<_> = template.children().into_iter().map(fill_input).try_collect()?;
        match template.downcast_ref::<FilterExec>().filter(|_| self.has_predicate_slots) {
            Some(filter) => {
                let input = inputs.remove(0);
                let predicate = match self.get_value(read_slot_index(filter))? {
                    [] => (input.downcast_ref().and_then(TableScanExec::get_predicate).cloned())
                        .ok_or_else(|| create_format_error("a filter has no predicate"))?,
                    encoded => decode_expression(encoded, &input.schema(), context)?,
                };
                let builder = FilterExecBuilder::from(filter).with_predicate(predicate);
                Ok(Arc::new(builder.with_input(input).build()?))
            }
            None if inputs.is_empty() => Ok(template.clone()),
            None => {
                let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
                template.clone().replace_children(inputs, options)
            }
        }
    }

    fn get_value(&self, index: Option<u32>) -> Result<&[u8]> {
        let value = index.and_then(|index| self.values.get(index as usize));
        value.map(|it| &it[..]).ok_or_else(|| create_format_error("a slot has no value"))
    }
}

fn read_slot_index(filter: &FilterExec) -> Option<u32> {
    let test = filter.predicate().downcast_ref::<IsNotNullExpr>()?;
    let ScalarValue::UInt32(index) = test.arg().downcast_ref::<Literal>()?.value() else {
        return None;
    };
    *index
}
