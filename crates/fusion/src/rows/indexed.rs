//! Joins rows to the columns that a join index has gathered for their segment.

use datafusion::common::{JoinType, Result};
use itertools::Itertools;
use shoal_scan::SegmentExpression;
use shoal_vector::loops::update_pairs;
use shoal_vector::{Codes, Vector};

use super::{BuildRows, Consumer, Rows};
use crate::join::{JoinedRows, narrow_codes};
use crate::program::Join;
use crate::{check_preemption, create_fallback_error};

/// Joins that repeat rows could multiply them without bound.
const MAX_PAIR_COUNT: usize = 4 << 20;

impl<'a> Rows<'a> {
    /// Applies the first of `joins`, which is indexed, and then the others.
    pub(super) fn apply_indexed_join(mut self, joins: &[Join], consume: Consumer) -> Result<()> {
        let (join, later_joins) = (&joins[0], &joins[1..]);
        let is_inner = join.join_type == JoinType::Inner;
        let mut is_matched = vec![false; if is_inner { 0 } else { self.selection.get_row_count() }];
        for joined in &self.joined_rows[self.build_rows.len()] {
            check_preemption()?;
            let (mut pairs, rows) = self.select_pairs(joined)?;
            pairs.apply_conditions(&join.filter)?;
            match rows {
                _ if is_inner => {}
                None => {
                    update_pairs(&mut is_matched, &pairs.selection.get_mask(), |it, is_match| {
                        *it |= is_match;
                    })
                }
                Some(rows) => std::iter::zip(rows, &*pairs.selection.get_mask())
                    .for_each(|(row, &is_match)| is_matched[row as usize] |= is_match),
            }
            if is_inner || join.join_type == JoinType::Right {
                pairs.apply_joins(&join.conditions, later_joins, consume)?;
            }
        }
        if is_inner {
            return Ok(());
        }
        let expected = join.join_type == JoinType::RightSemi;
        self.selection.retain_values(&is_matched, |is_matched| is_matched == expected);
        self.build_rows.push(BuildRows::Unmatched);
        self.apply_joins(&join.conditions, later_joins, consume)
    }

    /// Returns the selected rows with their matches in `joined`, and the index of each among these
    /// rows unless it is unchanged.
    fn select_pairs(&self, joined: &'a JoinedRows) -> Result<(Self, Option<Vec<u32>>)> {
        let (mut pairs, segment) = (self.clone(), &joined.segment);
        let Some(probe_rows) = &joined.probe_rows else {
            if !segment.selection.is_full() {
                let mask = segment.selection.get_mask();
                let mask = self
                    .segment_indices
                    .as_ref()
                    .map(|it| it.gather_from(&mask).into())
                    .unwrap_or(mask);
                pairs.selection.retain_values(&mask, |is_match| is_match);
            }
            pairs.build_rows.push(BuildRows::Joined(segment, self.segment_indices.clone()));
            return Ok((pairs, None));
        };
        let indices = segment.selection.list_indices();
        let (rows, positions) = self.find_rows(&narrow_codes(&probe_rows.take_rows(&indices)))?;
        pairs.take_rows(rows.clone().into());
        pairs
            .build_rows
            .push(BuildRows::Joined(segment, Some(indices.take_rows(&positions.into()))));
        Ok((pairs, Some(rows)))
    }

    /// Returns each selected row that is among `segment_rows`, and its position there.
    fn find_rows(&self, segment_rows: &[u32]) -> Result<(Vec<u32>, Vec<u32>)> {
        let segment_rows = segment_rows.iter().copied().zip(0_u32..);
        let Some(segment_indices) = &self.segment_indices else {
            let mask = self.selection.get_mask();
            return Ok(segment_rows.filter(|&(row, _)| mask[row as usize]).unzip());
        };
        let selected = self.selection.list_indices();
        let known = narrow_codes(&segment_indices.take_rows(&selected));
        let known = known.into_iter().zip(narrow_codes(&selected)).sorted_unstable().collect_vec();
        let pairs = segment_rows.flat_map(|(segment_row, position)| {
            let rest = &known[known.partition_point(|&(it, _)| it < segment_row)..];
            rest.iter().take_while(move |it| it.0 == segment_row).map(move |it| (it.1, position))
        });
        let pairs: (Vec<_>, Vec<_>) = pairs.take(MAX_PAIR_COUNT).unzip();
        match pairs.0.len() {
            MAX_PAIR_COUNT => Err(create_fallback_error("an indexed join repeats many rows")),
            _ => Ok(pairs),
        }
    }

    pub(super) fn evaluate_joined(
        &self,
        join_index: usize,
        expression: &SegmentExpression,
        unmatched_value: Option<&Vector>,
    ) -> Result<Vector> {
        match &self.build_rows[join_index] {
            BuildRows::Joined(segment, None) => expression.evaluate(self.context, segment),
            BuildRows::Joined(segment, Some(indices)) => {
                expression.evaluate_at(self.context, segment, indices)
            }
            BuildRows::Table(_) | BuildRows::Unmatched => {
                let value = unmatched_value.expect("only an outer join returns unmatched rows");
                Ok(value.take_rows(&Codes::from(vec![0_u8; self.selection.get_row_count()]))?)
            }
        }
    }
}
