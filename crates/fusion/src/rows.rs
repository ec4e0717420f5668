//! The rows of one segment on their way through the filters and joins.

mod indexed;

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use shoal_scan::{ScanContext, Segment};
use shoal_vector::loops::update_pairs;
use shoal_vector::{Codes, Selection, Vector, with_codes};

use crate::check_preemption;
use crate::join::{JoinTable, JoinedRows, Matches};
use crate::program::{Build, Join, Operand, Program};

/// Below this share of selected rows, copying those is cheaper than carrying the rest along.
const MIN_SELECTED_PERCENT: usize = 40;
/// A join that repeats rows passes them on in batches of this size.
const MAX_PAIR_COUNT: usize = 8192;

type Consumer<'a> = &'a mut dyn FnMut(&mut Rows) -> Result<()>;

#[derive(Clone)]
pub(crate) struct Rows<'a> {
    context: &'a ScanContext,
    tables: &'a [Option<Arc<JoinTable>>],
    /// For each indexed join, by its index among all joins, the matches of the segment's rows.
    joined_rows: &'a [Vec<JoinedRows>],
    segment: &'a Segment,
    /// The rows of the segment that remain, if they were compacted. All else refers to these.
    segment_indices: Option<Codes>,
    selection: Selection,
    /// The matching build row for each join so far.
    build_rows: Vec<BuildRows<'a>>,
}

#[derive(Clone)]
enum BuildRows<'a> {
    /// Rows of the join's table.
    Table(Codes),
    /// The rows of joined columns at some indices, or else all of them.
    Joined(&'a Segment, Option<Codes>),
    /// No row has a match in an indexed join.
    Unmatched,
}

impl<'a> Rows<'a> {
    /// Applies the program's joins to a filtered `segment`, and passes the resulting rows, if any, to `consume`.
    pub(crate) fn select<R>(
        program: &Program<R>,
        tables: &'a [Option<Arc<JoinTable>>],
        joined_rows: &'a [Vec<JoinedRows>],
        context: &'a ScanContext,
        segment: &'a Segment,
        consume: Consumer,
    ) -> Result<()> {
        let selection = segment.selection.clone();
        let rows = Self {
            context,
            tables,
            joined_rows,
            segment,
            segment_indices: None,
            selection,
            build_rows: Vec::new(),
        };
        rows.apply_joins(&[], &program.joins, consume)
    }

    /// Applies `conditions`, and then the remaining `joins` of the program.
    fn apply_joins(
        mut self,
        conditions: &[Operand],
        joins: &[Join],
        consume: Consumer,
    ) -> Result<()> {
        self.apply_conditions(conditions)?;
        if self.selection.is_empty() {
            return Ok(());
        }
        if let Some(Join { build: Build::Indexed(_), .. }) = joins.first() {
            return self.apply_indexed_join(joins, consume);
        }
        self.compact_if_sparse();
        let Some((join, later_joins)) = joins.split_first() else { return consume(&mut self) };
        let (index, row_count) =
            (&self.get_table(self.build_rows.len()).index, self.selection.get_row_count());
        let keys = join.probe_keys.iter().map(|key| self.evaluate(key));
        let mut build_rows = index.find_rows(&keys.collect::<Result<Vec<_>>>()?, row_count)?;
        if index.has_duplicates() {
            let is_matched = self.join_pairs(joins, &build_rows, consume)?;
            let expected = join.join_type == JoinType::RightSemi;
            let is_inner = join.join_type == JoinType::Inner;
            self.selection
                .retain_values(&is_matched, |is_matched| !is_inner & (is_matched == expected));
            build_rows = vec![0_u8; row_count].into();
        } else {
            build_rows = self.apply_join_filter(join, build_rows)?;
            match join.join_type {
                JoinType::Right => {}
                JoinType::RightAnti => self.selection.retain_codes(&build_rows, 0..=0),
                _ => self.selection.retain_codes(&build_rows, 1..=u64::MAX),
            }
        }
        self.build_rows.push(BuildRows::Table(build_rows));
        self.apply_joins(&join.conditions, later_joins, consume)
    }

    fn get_table(&self, join_index: usize) -> &'a JoinTable {
        self.tables[join_index].as_ref().expect("a join that is not indexed has a table")
    }

    /// Returns `build_rows`, with 0 where the pair fails the filter of `join`.
    fn apply_join_filter(&self, join: &Join, build_rows: Codes) -> Result<Codes> {
        if join.filter.is_empty() {
            return Ok(build_rows);
        }
        let mut pairs = self.clone();
        pairs.selection.retain_codes(&build_rows, 1..=u64::MAX);
        pairs.build_rows.push(BuildRows::Table(build_rows.clone()));
        pairs.apply_conditions(&join.filter)?;
        Ok(with_codes!(&build_rows, |rows| {
            let mut rows = rows.to_vec();
            update_pairs(&mut rows, &pairs.selection.get_mask(), |row, is_match| {
                *row = if is_match { *row } else { 0 };
            });
            rows.into()
        }))
    }

    /// Passes on each pair of the first of `joins`, unless it is a semi or an anti join. Returns
    /// whether each row has a match.
    fn join_pairs(
        &self,
        joins: &[Join],
        last_rows: &Codes,
        consume: Consumer,
    ) -> Result<Vec<bool>> {
        let (join, index) = (&joins[0], &self.get_table(self.build_rows.len()).index);
        let returns_pairs = matches!(join.join_type, JoinType::Inner | JoinType::Right);
        let mut matches = Matches::new(last_rows, self.selection.clone());
        let mut is_matched = vec![false; self.selection.get_row_count()];
        while let Some([probe_rows, build_rows]) =
            matches.take_pairs(index, MAX_PAIR_COUNT, if returns_pairs { &[] } else { &is_matched })
        {
            check_preemption()?;
            let mut pairs = self.clone();
            pairs.take_rows(probe_rows.clone().into());
            pairs.build_rows.push(BuildRows::Table(build_rows.into()));
            pairs.apply_conditions(&join.filter)?;
            for (&row, &is_match) in probe_rows.iter().zip(&*pairs.selection.get_mask()) {
                is_matched[row as usize] |= is_match;
            }
            if returns_pairs {
                pairs.apply_joins(&join.conditions, &joins[1..], consume)?;
            }
        }
        Ok(is_matched)
    }

    fn apply_conditions(&mut self, conditions: &[Operand]) -> Result<()> {
        for condition in conditions {
            if !self.selection.is_empty() {
                let result = self.evaluate(condition)?;
                self.selection.retain_true(&result)?;
            }
        }
        Ok(())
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
                let BuildRows::Table(rows) = &self.build_rows[join_index] else {
                    unreachable!("an attribute belongs to a table")
                };
                self.get_table(join_index).attributes[attribute_index].take_rows(rows)?
            }
            Operand::Joined { join_index, expression, unmatched_value } => {
                self.evaluate_joined(*join_index, expression, unmatched_value.as_ref())?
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
        self.take_rows(self.selection.list_indices());
    }

    /// Keeps and selects the rows at `indices`, which may repeat.
    fn take_rows(&mut self, indices: Codes) {
        self.selection = Selection::new(indices.get_count());
        let take_indices = |known: &mut Option<Codes>| {
            *known =
                Some(known.as_ref().map_or_else(|| indices.clone(), |it| it.take_rows(&indices)));
        };
        for rows in &mut self.build_rows {
            match rows {
                BuildRows::Table(rows) => *rows = rows.take_rows(&indices),
                BuildRows::Joined(_, rows) => take_indices(rows),
                BuildRows::Unmatched => {}
            }
        }
        take_indices(&mut self.segment_indices);
    }
}
