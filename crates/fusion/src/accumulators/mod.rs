//! The state of every aggregate in every group. Index 0 is for the rows that are not selected.

mod general;
mod native;

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::FieldRef;
use datafusion::common::Result;

use self::general::GeneralAccumulator;
use self::native::NativeAccumulator;
use crate::groups::Assignment;
use crate::program::{Aggregate, Operand};
use crate::rows::Rows;

pub(crate) struct Accumulators<'a> {
    /// The native aggregates count only their NULLs, which most columns have few of or none.
    row_counts: Vec<i64>,
    accumulators: Vec<Accumulator<'a>>,
}

enum Accumulator<'a> {
    CountRows,
    Native(NativeAccumulator, &'a Operand),
    General(GeneralAccumulator<'a>),
}

impl<'a> Accumulators<'a> {
    pub(crate) fn new(aggregates: &'a [Aggregate]) -> Result<Self> {
        let create_accumulator = |aggregate: &'a Aggregate| {
            Ok(match aggregate {
                Aggregate::CountRows => Accumulator::CountRows,
                Aggregate::Native(function, argument) => {
                    Accumulator::Native(NativeAccumulator::new(*function), argument)
                }
                Aggregate::General { function, arguments, filter } => Accumulator::General(
                    GeneralAccumulator::new(function, arguments, filter.as_ref())?,
                ),
            })
        };
        let accumulators = aggregates.iter().map(create_accumulator).collect::<Result<_>>()?;
        Ok(Self { row_counts: Vec::new(), accumulators })
    }

    pub(crate) fn add_rows(
        &mut self,
        rows: &Rows,
        assignment: &Assignment,
        group_count: usize,
    ) -> Result<()> {
        if self.accumulators.is_empty() {
            return Ok(());
        }
        let selection = rows.get_selection();
        self.row_counts.resize(group_count + 1, 0);
        let row_counts = &mut self.row_counts[..];
        match assignment {
            Assignment::Single(group) => {
                row_counts[*group] += selection.get_selected_count() as i64
            }
            Assignment::Each(groups) => {
                groups.iter().for_each(|&group| row_counts[group as usize] += 1)
            }
        }
        for accumulator in &mut self.accumulators {
            match accumulator {
                Accumulator::CountRows => {}
                Accumulator::Native(accumulator, argument) => {
                    accumulator.add_values(
                        &rows.evaluate(argument)?,
                        selection,
                        assignment,
                        group_count,
                    )?;
                }
                Accumulator::General(accumulator) => {
                    accumulator.add_rows(rows, assignment, group_count)?
                }
            }
        }
        Ok(())
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let get_bytes = |accumulator: &Accumulator| match accumulator {
            Accumulator::General(accumulator) => accumulator.get_memory_bytes(),
            _ => self.row_counts.capacity() * native::MAX_BYTES_PER_GROUP,
        };
        self.accumulators.iter().map(get_bytes).sum()
    }

    /// Returns the states from group 1 on, as DataFusion's partial aggregate would. There must be
    /// a group.
    pub(crate) fn finish(self, state_fields: &[FieldRef]) -> Result<Vec<ArrayRef>> {
        let mut states: Vec<ArrayRef> = Vec::new();
        for accumulator in self.accumulators {
            let row_counts = &self.row_counts[1..];
            match accumulator {
                Accumulator::CountRows => {
                    states.push(Arc::new(Int64Array::from(row_counts.to_vec())))
                }
                Accumulator::Native(accumulator, _) => {
                    let null_counts = accumulator.get_null_counts();
                    let counts =
                        zip(row_counts, null_counts).map(|(rows, nulls)| rows - nulls).collect();
                    states.extend(
                        accumulator.finish(counts, state_fields[states.len()].data_type())?,
                    );
                }
                Accumulator::General(accumulator) => states.extend(accumulator.finish()?),
            }
        }
        Ok(states)
    }
}
