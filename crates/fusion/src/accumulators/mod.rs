//! The state of every aggregate in every group.
//!
//! States are arrays of *entries*: first the spare ones, then those of each group in turn.

mod deduplication;
mod extreme_codes;
mod float_sums;
mod general;
mod lists;
mod native;
mod packed_sums;
mod seen_values;
mod strings;

use std::borrow::Cow;
use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::FieldRef;
use datafusion::common::Result;
use shoal_core::QueryAccount;
use shoal_vector::loops::{map_values, prefetch_element};
use shoal_vector::{Code, CodedVector, Selection, Vector, with_codes};

use self::general::GeneralAccumulator;
pub use self::general::create_groups_accumulator;
pub(crate) use self::general::has_set_input;
pub use self::lists::create_list_accumulator;
use self::native::{Input, NativeAccumulator};
pub(crate) use self::native::{convert_to_states, rank_floats};
use self::packed_sums::{PackedSums, Target, Term};
pub(crate) use self::strings::find_string_direction;
use crate::program::{Aggregate, Operand};
use crate::rows::Rows;
use crate::{check_preemption, create_fallback_error};

/// The rows that are not selected update these entries, which spares the loops a branch.
pub(crate) const SPARE_ENTRY_COUNT: u32 = 8;

/// Larger states miss the CPU's second-level cache. The updates of a frequent group wait for each
/// other, and so keep the CPU from loading later states early enough by itself.
const MAX_CACHED_STATE_BYTES: usize = 512 << 10;
const PREFETCH_DISTANCE: usize = 64;
/// The arguments of this many aggregates are in memory at a time.
const MAX_PACKED_AGGREGATE_COUNT: usize = 32;

pub(crate) enum Assignment {
    /// All selected rows have this entry.
    Single(usize),
    /// The entry of each row.
    Each(Vec<u32>),
}

pub(crate) struct Accumulators<'a> {
    /// The number of entries of a group. It must be 1 unless all aggregates are native.
    lane_count: usize,
    /// The native aggregates count only their NULLs, which most columns have few of or none.
    row_counts: Vec<i64>,
    accumulators: Vec<Accumulator<'a>>,
    /// What the latest rows add to the counts and to the sums of integers.
    packed: PackedSums,
}

enum Accumulator<'a> {
    CountRows,
    Native(NativeAccumulator, &'a Operand),
    General(GeneralAccumulator<'a>),
}

/// The groups that are emitted.
#[derive(Clone, Copy)]
struct UsedGroups<'a> {
    groups: &'a [u32],
    lane_count: usize,
}

impl UsedGroups<'_> {
    fn list_entries(self, group: u32) -> Range<usize> {
        let start = SPARE_ENTRY_COUNT as usize + group as usize * self.lane_count;
        start..start + self.lane_count
    }

    /// Returns the state of each group, by combining its entries.
    fn merge_lanes<T: Copy>(self, entries: &[T], combine: impl Fn(T, T) -> T) -> Vec<T> {
        if self.lane_count == 1 {
            let entries = &entries[SPARE_ENTRY_COUNT as usize..];
            return self.groups.iter().map(|&group| entries[group as usize]).collect();
        }
        let merge_group = |&group: &u32| {
            let lanes = &entries[self.list_entries(group)];
            lanes[1..].iter().fold(lanes[0], |state, &lane| combine(state, lane))
        };
        self.groups.iter().map(merge_group).collect()
    }
}

impl Accumulator<'_> {
    /// Returns the argument of a native accumulator.
    fn evaluate_argument(&self, rows: &Rows) -> Result<Option<CodedVector>> {
        let Self::Native(_, argument) = self else { return Ok(None) };
        let vector = match rows.evaluate(argument)? {
            // The values that exceed 64 bits may all be in rows that are not selected.
            plain @ Vector::Plain(_) => {
                plain.clear_rows(&rows.get_selection().get_mask())?.encode_values()
            }
            coded => coded,
        };
        match vector {
            Vector::Coded(vector) => Ok(Some(vector)),
            Vector::Plain(_) => Err(create_fallback_error("an argument has no coded form")),
        }
    }

    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::CountRows => 0,
            Self::Native(accumulator, _) => accumulator.get_memory_bytes(),
            Self::General(accumulator) => accumulator.get_memory_bytes(),
        }
    }
}

/// Fails if the current query was stopped, or could not be charged `growth_bytes`. The stage's
/// reservation grows only after a whole segment.
fn check_growth(growth_bytes: usize) -> Result<()> {
    const MAX_UNCHECKED_BYTES: usize = 1 << 20;
    if growth_bytes > MAX_UNCHECKED_BYTES
        && let Some(account) = QueryAccount::get_current()
    {
        check_preemption()?;
        let charge = account.reserve_memory("a fused aggregate", growth_bytes as u64);
        drop(charge.map_err(|error| create_fallback_error(&error.message))?);
    }
    Ok(())
}

impl<'a> Accumulators<'a> {
    pub(crate) fn new(aggregates: &'a [Aggregate], lane_count: usize) -> Result<Self> {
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
        Ok(Self { lane_count, row_counts: Vec::new(), accumulators, packed: PackedSums::default() })
    }

    pub(crate) fn add_rows(
        &mut self,
        rows: &Rows,
        assignment: &Assignment,
        group_count: usize,
    ) -> Result<()> {
        let selection = rows.get_selection();
        let entry_count = SPARE_ENTRY_COUNT as usize + group_count * self.lane_count;
        self.row_counts.resize(entry_count, 0);
        let mut growth_bytes = 0;
        for start in (0..self.accumulators.len().max(1)).step_by(MAX_PACKED_AGGREGATE_COUNT) {
            let end = self.accumulators.len().min(start + MAX_PACKED_AGGREGATE_COUNT);
            let arguments =
                self.accumulators[start..end].iter().map(|it| it.evaluate_argument(rows));
            let arguments = arguments.collect::<Result<Vec<_>>>()?;
            let mut pairs = zip(&self.accumulators[start..], &arguments);
            if pairs.any(|pair| matches!(pair, (Accumulator::Native(it, _), Some(vector)) if it.needs_row_counts(vector))) {
                self.unpack_sums();
            }
            let mut terms = Vec::new();
            for (index, argument) in zip(start.., &arguments) {
                let accumulator = &mut self.accumulators[index];
                let previous_bytes = accumulator.get_memory_bytes();
                match (&mut *accumulator, argument) {
                    (Accumulator::Native(accumulator, _), Some(vector)) => {
                        let input = Input { selection, assignment };
                        terms.extend(accumulator.add_values(
                            index,
                            vector,
                            &input,
                            &self.row_counts,
                        )?);
                    }
                    (Accumulator::General(accumulator), _) => {
                        accumulator.add_rows(rows, assignment, group_count)?
                    }
                    _ => {}
                }
                growth_bytes += accumulator.get_memory_bytes().saturating_sub(previous_bytes);
                check_growth(growth_bytes)?;
            }
            // The rows are counted last, because the accumulators read the earlier counts.
            match assignment {
                Assignment::Single(_) if end < self.accumulators.len() => {}
                Assignment::Single(entry) => {
                    self.row_counts[*entry] += selection.get_selected_count() as i64
                }
                Assignment::Each(entries) => {
                    terms.extend(
                        (end == self.accumulators.len()).then(|| Term::count_rows(entries.len())),
                    );
                    if !self.packed.has_room(&terms) {
                        self.unpack_sums();
                        self.packed.plan_fields(&terms, entries.len(), entry_count);
                    }
                    let previous_bytes = self.packed.get_memory_bytes();
                    self.packed.add_terms(&terms, entries, entry_count);
                    growth_bytes += self.packed.get_memory_bytes() - previous_bytes;
                }
            }
        }
        Ok(())
    }

    /// Moves the packed sums to the counts and the accumulators.
    fn unpack_sums(&mut self) {
        self.packed.drain_fields(|values| match values.target {
            Target::RowCount => values.move_to(&mut self.row_counts),
            Target::NullCount(index) | Target::Sum(index) => match &mut self.accumulators[index] {
                Accumulator::Native(accumulator, _) => accumulator.add_field(values),
                _ => unreachable!("only native accumulators have terms"),
            },
        });
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.row_counts)
            + self.packed.get_memory_bytes()
            + self.accumulators.iter().map(Accumulator::get_memory_bytes).sum::<usize>()
    }

    /// Returns the groups that have rows. Some rows must have been added.
    pub(crate) fn list_used_groups(&mut self) -> Vec<u32> {
        self.unpack_sums();
        let mut counts = Cow::from(&self.row_counts[SPARE_ENTRY_COUNT as usize..]);
        if self.lane_count > 1 {
            counts = counts.chunks_exact(self.lane_count).map(|lanes| lanes.iter().sum()).collect();
        }
        let mut groups = Selection::new(counts.len());
        groups.retain_values(&counts, |count| count > 0);
        with_codes!(&groups.list_indices(), |groups| map_values(groups, |it| it.widen() as u32))
    }

    /// Returns the states of `groups`, as DataFusion's partial aggregate would. It may be called again
    /// only if all aggregates are native.
    pub(crate) fn finish(
        &mut self,
        groups: &[u32],
        state_fields: &[FieldRef],
    ) -> Result<Vec<ArrayRef>> {
        self.unpack_sums();
        let used = UsedGroups { groups, lane_count: self.lane_count };
        let row_counts = used.merge_lanes(&self.row_counts, i64::wrapping_add);
        let mut states: Vec<ArrayRef> = Vec::new();
        for accumulator in &mut self.accumulators {
            match accumulator {
                Accumulator::CountRows => {
                    states.push(Arc::new(Int64Array::from(row_counts.clone())))
                }
                Accumulator::Native(accumulator, _) => {
                    let data_type = state_fields[states.len()].data_type();
                    states.extend(accumulator.finish(used, &row_counts, data_type)?);
                }
                Accumulator::General(accumulator) => {
                    check_preemption()?;
                    states.extend(accumulator.finish(groups)?)
                }
            }
        }
        Ok(states)
    }
}

/// Updates the state at each of `entries` with the corresponding one of `values`.
#[inline(never)]
pub(crate) fn scatter<S: Copy, T: Copy>(
    states: &mut [S],
    entries: &[u32],
    values: &[T],
    update: impl Fn(S, T) -> S,
) {
    if size_of_val(states) > MAX_CACHED_STATE_BYTES {
        let later_entries = entries.iter().skip(PREFETCH_DISTANCE).chain(std::iter::repeat(&0));
        for ((&entry, &value), &later_entry) in zip(zip(entries, values), later_entries) {
            prefetch_element(states, later_entry as usize);
            let state = &mut states[entry as usize];
            *state = update(*state, value);
        }
        return;
    }
    let mut update_states = |entries: &[u32], values: &[T]| {
        for (&entry, &value) in zip(entries, values) {
            let state = &mut states[entry as usize];
            *state = update(*state, value);
        }
    };
    // The compiler does not unroll a loop that has a bounds check.
    let ((entries, last_entries), (values, last_values)) =
        (entries.as_chunks::<8>(), values.as_chunks::<8>());
    zip(entries, values).for_each(|(entries, values)| update_states(entries, values));
    update_states(last_entries, last_values);
}
