//! A build side that is grouped by the join's key. A group is then the matches of one probe row, so
//! it is aggregated where they are, without a hash table or a shuffle.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;
use shoal_scan::{ScanContext, Segment, SegmentExpression, SegmentFilter};
use shoal_vector::{Codes, Selection, Vector};

use super::JoinedRows;
use crate::join::narrow_codes;
use crate::pipeline::Pipeline;
use crate::{check_preemption, create_groups_accumulator};

pub(super) struct Grouping {
    aggregates: Vec<Aggregate>,
    /// The conditions on the groups.
    filter: SegmentFilter,
}

struct Aggregate {
    function: Arc<AggregateFunctionExpr>,
    arguments: Vec<SegmentExpression>,
    filter: Option<SegmentExpression>,
}

impl Grouping {
    /// `compile` compiles an expression over the input of `aggregate`. `groups` reads its output.
    pub(super) fn new(
        aggregate: &AggregateExec,
        groups: &Pipeline,
        mut compile: impl FnMut(&PhysicalExprRef) -> Result<SegmentExpression>,
    ) -> Result<Self> {
        let mut aggregates = Vec::new();
        for (function, filter) in std::iter::zip(aggregate.aggr_expr(), aggregate.filter_expr()) {
            aggregates.push(Aggregate {
                function: function.clone(),
                arguments: function.expressions().iter().map(&mut compile).try_collect()?,
                filter: filter.as_ref().map(&mut compile).transpose()?,
            });
        }
        Ok(Self { aggregates, filter: SegmentFilter::new(&groups.conditions, &groups.spec)? })
    }

    /// Returns a group for each selected row of `probe` that has a match among `joined_rows`.
    pub(super) fn aggregate_rows(
        &self,
        context: &ScanContext,
        (probe, key_index): (&Segment, usize),
        joined_rows: &[JoinedRows],
    ) -> Result<JoinedRows> {
        let is_selected = probe.selection.get_mask();
        let create_accumulator = |it: &Aggregate| create_groups_accumulator(&it.function);
        let mut accumulators: Vec<_> =
            self.aggregates.iter().map(create_accumulator).try_collect()?;
        // The group of each probe row, from 1, and the probe row of each group.
        let (mut group_numbers, mut group_rows) = (vec![0_u32; is_selected.len()], Vec::new());
        for JoinedRows { segment, probe_rows } in joined_rows {
            check_preemption()?;
            let indices = segment.selection.list_indices();
            let rows =
                probe_rows.as_ref().map_or_else(|| indices.clone(), |it| it.take_rows(&indices));
            let pairs = std::iter::zip(narrow_codes(&indices), narrow_codes(&rows));
            let assign_group = |(index, row): (u32, u32)| {
                if group_numbers[row as usize] == 0 {
                    group_rows.push(row);
                    group_numbers[row as usize] = group_rows.len() as u32;
                }
                (index, group_numbers[row as usize] as usize - 1)
            };
            let (indices, groups): (Vec<_>, Vec<_>) =
                pairs.filter(|&(_, row)| is_selected[row as usize]).map(assign_group).unzip();
            let indices = Codes::from(indices);
            let evaluate = |expression: &SegmentExpression| -> Result<ArrayRef> {
                Ok(expression.evaluate_at(context, segment, &indices)?.to_array()?)
            };
            for (aggregate, accumulator) in self.aggregates.iter().zip(&mut accumulators) {
                let arguments: Vec<_> = aggregate.arguments.iter().map(evaluate).try_collect()?;
                let filter = aggregate.filter.as_ref().map(evaluate).transpose()?;
                let filter = filter.as_ref().map(|filter| filter.as_boolean());
                accumulator.update_batch(&arguments, &groups, filter, group_rows.len())?;
            }
        }
        let (selection, probe_rows) = (Selection::new(group_rows.len()), Codes::from(group_rows));
        let mut columns = vec![probe.take_column(key_index, &probe_rows)?];
        for accumulator in &mut accumulators {
            columns.push(Vector::from_array(&accumulator.evaluate(EmitTo::All)?));
        }
        let mut segment = Segment::from_columns(columns, selection, None);
        self.filter.apply(context, &mut segment)?;
        Ok(JoinedRows { segment, probe_rows: Some(probe_rows) })
    }
}
