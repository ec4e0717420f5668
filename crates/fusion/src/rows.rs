//! The rows of one segment on their way through the filters and joins.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use shoal_scan::{ScanContext, Segment};
use shoal_vector::{Codes, Selection, Vector};

use crate::join::JoinTable;
use crate::program::{Operand, Program};

/// Below this share of selected rows, copying those is cheaper than carrying the rest along.
const MIN_SELECTED_PERCENT: usize = 40;

#[derive(Clone)]
pub(crate) struct Rows<'a> {
    context: &'a ScanContext,
    tables: &'a [Arc<JoinTable>],
    segment: &'a Segment,
    /// The rows of the segment that remain, if they were compacted. All else refers to these.
    segment_indices: Option<Codes>,
    selection: Selection,
    /// The matching build row for each join so far.
    build_rows: Vec<Codes>,
}

impl<'a> Rows<'a> {
    /// Applies the program's filters and joins. Returns `None` if no row passes.
    pub(crate) fn select(
        program: &Program,
        tables: &'a [Arc<JoinTable>],
        context: &'a ScanContext,
        segment: &'a mut Segment,
    ) -> Result<Option<Self>> {
        program.filter.apply(context, segment)?;
        let selection = segment.selection.clone();
        let mut rows = Self {
            context,
            tables,
            segment,
            segment_indices: None,
            selection,
            build_rows: Vec::new(),
        };
        for (join, table) in program.joins.iter().zip(tables) {
            if rows.selection.is_empty() {
                return Ok(None);
            }
            rows.compact_if_sparse();
            let keys = join.probe_keys.iter().map(|key| rows.evaluate(key));
            let build_rows = table.index.find_rows(&keys.collect::<Result<Vec<_>>>()?)?;
            match join.join_type {
                JoinType::Right => {}
                JoinType::RightAnti => rows.selection.retain_codes(&build_rows, 0..=0),
                _ => rows.selection.retain_codes(&build_rows, 1..=u64::MAX),
            }
            rows.build_rows.push(build_rows);
            for condition in &join.conditions {
                let result = rows.evaluate(condition)?;
                rows.selection.retain_true(&result)?;
            }
        }
        if rows.selection.is_empty() {
            return Ok(None);
        }
        rows.compact_if_sparse();
        Ok(Some(rows))
    }

    pub(crate) fn get_selection(&self) -> &Selection {
        &self.selection
    }

    /// See [`Selection::retain_codes`].
    pub(crate) fn retain_codes(&mut self, codes: &Codes, range: RangeInclusive<u64>) {
        self.selection.retain_codes(codes, range);
    }

    /// Returns the value of `operand` for each row. It is arbitrary in rows that are not selected.
    pub(crate) fn evaluate(&self, operand: &Operand) -> Result<Vector> {
        let outcome = self.evaluate_all_rows(operand);
        if outcome.is_ok() || self.selection.is_full() || self.selection.is_empty() {
            return outcome;
        }
        // A filter may guard the operand, as in `sum(x / y) ... WHERE y > 0`.
        let mut selected = self.clone();
        selected.compact();
        let mut selected_count = 0_u32;
        let get_index = |&is_selected: &bool| {
            selected_count += u32::from(is_selected);
            selected_count.saturating_sub(1)
        };
        let indices: Vec<_> = self.selection.get_mask().iter().map(get_index).collect();
        Ok(selected.evaluate_all_rows(operand)?.take_rows(&indices.into())?)
    }

    fn evaluate_all_rows(&self, operand: &Operand) -> Result<Vector> {
        Ok(match operand {
            Operand::Scan(expression) => match &self.segment_indices {
                Some(indices) => expression.evaluate_at(self.context, self.segment, indices)?,
                None => expression.evaluate(self.context, self.segment)?,
            },
            &Operand::Attribute { join_index, attribute_index } => {
                let attribute = &self.tables[join_index].attributes[attribute_index];
                attribute.take_rows(&self.build_rows[join_index])?
            }
            Operand::Mixed { expression, inputs } => {
                let inputs = inputs.iter().map(|input| self.evaluate(input));
                expression.evaluate(
                    &inputs.collect::<Result<Vec<_>>>()?,
                    self.selection.get_row_count(),
                )?
            }
        })
    }

    fn compact_if_sparse(&mut self) {
        let selected_count = self.selection.get_selected_count();
        if selected_count * 100 < self.selection.get_row_count() * MIN_SELECTED_PERCENT {
            self.compact();
        }
    }

    /// Drops the rows that are not selected.
    pub(crate) fn compact(&mut self) {
        let indices = self.selection.list_indices();
        for rows in self.build_rows.iter_mut().chain(&mut self.segment_indices) {
            *rows = rows.take_rows(&indices);
        }
        self.segment_indices.get_or_insert(indices);
        self.selection = Selection::new(self.selection.get_selected_count());
    }
}
