//! Feeds the selected rows to any of DataFusion's aggregates.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use crate::groups::Assignment;
use crate::program::Operand;
use crate::rows::Rows;

pub(super) struct GeneralAccumulator<'a> {
    /// Its groups are numbered from 0.
    accumulator: Box<dyn GroupsAccumulator>,
    arguments: &'a [Operand],
    filter: Option<&'a Operand>,
}

impl<'a> GeneralAccumulator<'a> {
    pub(super) fn new(
        function: &Arc<AggregateFunctionExpr>,
        arguments: &'a [Operand],
        filter: Option<&'a Operand>,
    ) -> Result<Self> {
        let accumulator = if function.groups_accumulator_supported() {
            function.create_groups_accumulator()?
        } else {
            let function = function.clone();
            Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator()))
        };
        Ok(Self { accumulator, arguments, filter })
    }

    pub(super) fn add_rows(
        &mut self,
        rows: &Rows,
        assignment: &Assignment,
        group_count: usize,
    ) -> Result<()> {
        let indices = rows.get_selection().list_indices();
        let evaluate = |operand| Ok(rows.evaluate(operand)?.take_rows(&indices)?.to_array()?);
        let arguments = self.arguments.iter().map(evaluate).collect::<Result<Vec<_>>>()?;
        let filter = self.filter.map(evaluate).transpose()?;
        let groups: Vec<_> = match assignment {
            Assignment::Single(group) => vec![group - 1; indices.get_count()],
            Assignment::Each(groups) => {
                indices.gather_from(groups).iter().map(|&group| group as usize - 1).collect()
            }
        };
        let filter = filter.as_ref().map(|filter| filter.as_boolean());
        self.accumulator.update_batch(&arguments, &groups, filter, group_count)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.accumulator.size()
    }

    pub(super) fn finish(mut self) -> Result<Vec<ArrayRef>> {
        self.accumulator.state(EmitTo::All)
    }
}
