//! Turns sort keys into unsigned integers, and sorts by their bits.

use std::iter::zip;

use arrow::array::Array;
use arrow::compute::{SortOptions, rank};
use datafusion::common::Result;
use shoal_vector::loops::{fold_pairs, map_values, update_pairs};
use shoal_vector::{Code, Codes, Values, Vector, VectorBatch, with_codes};

use super::grouping::encode_key;
use super::{SortKey, evaluate};
use crate::accumulators::rank_floats;
use crate::{check_preemption, create_fallback_error};

/// The counters of one pass fit the CPU's first-level cache.
const MAX_DIGIT_BITS: u32 = 11;
/// Arrow ranks values by one sort without a preemption point.
const MAX_RANKED_VALUE_COUNT: usize = 128 << 10;

/// Integers that ascend in the order of a sort key.
pub(super) struct Ordinals {
    pub(super) codes: Codes,
    pub(super) max_code: u64,
}

impl Ordinals {
    pub(super) fn new(key: &Vector, options: SortOptions) -> Result<Self> {
        let (codes, max_code, has_nulls) = rank_ascending(key)?;
        if !options.descending && (options.nulls_first || !has_nulls) {
            return Ok(Self { codes, max_code });
        }
        // The values take the codes from 1 if NULL is first, and otherwise those from 0.
        let SortOptions { descending, nulls_first } = options;
        let (null_code, shift) = if nulls_first { (0, 0) } else { (max_code, 1) };
        let codes = with_codes!(&codes, |codes| Codes::from_values(codes, max_code, move |code| {
            let code = code.widen();
            let ordinal =
                if descending { max_code.wrapping_sub(code).wrapping_add(1) } else { code };
            if code == 0 { null_code } else { ordinal.wrapping_sub(shift) }
        }));
        Ok(Self { codes, max_code })
    }
}

/// Returns codes that ascend with the values of `key` and are 0 for NULL, their upper bound, and
/// whether one may be 0.
fn rank_ascending(key: &Vector) -> Result<(Codes, u64, bool)> {
    let rank_values = |values: &dyn Array| {
        if values.len() > MAX_RANKED_VALUE_COUNT {
            return Err(create_fallback_error("a sort key has many values without codes"));
        }
        Ok(rank(values, None)?)
    };
    let encoded = encode_key(key)?;
    let vector = match &encoded {
        Vector::Coded(vector) => vector,
        Vector::Plain(values) => {
            let (mut ranks, nulls) = (rank_values(values)?, values.logical_nulls());
            zip(&mut ranks, nulls.iter().flatten()).for_each(|(rank, it)| *rank *= u32::from(it));
            return Ok((ranks.into(), values.len() as u64, true));
        }
    };
    let (codes, max_code) = match &vector.values {
        Values::Integers { .. } => (vector.codes.clone(), vector.max_code),
        Values::Floats(floats) => (rank_floats(vector, floats).codes, u64::MAX),
        Values::Strings(strings) => {
            let (mut ranks, max_code) = (rank_values(&**strings)?, strings.views().len() as u64);
            ranks[0] = 0;
            (Codes::from_values(&ranks, max_code, u64::from).take_rows(&vector.codes), max_code)
        }
        Values::Numbers(_) => return Err(create_fallback_error("a sort key has a dictionary")),
    };
    Ok((codes, max_code, vector.has_nulls))
}

/// Returns the indices of `rows` in the order of `keys`, unless they already have it.
pub(super) fn sort_rows(keys: &[SortKey], rows: &VectorBatch) -> Result<Option<Vec<u32>>> {
    let mut ordinals = Vec::new();
    let mut ties = Some(vec![true; rows.get_row_count() - 1]);
    for (expression, options) in keys {
        check_preemption()?;
        let key = Ordinals::new(&evaluate(expression, rows)?, *options)?;
        ties = ties.and_then(|ties| with_codes!(&key.codes, |codes| narrow_ties(ties, codes)));
        if ties.as_ref().is_some_and(|ties| !ties.contains(&true)) {
            break;
        }
        ordinals.push(key);
    }
    ties.is_none().then(|| sort_by_bits(&ordinals, rows.get_row_count())).transpose()
}

/// `ties` tells whether each row equals the next in the earlier keys. Returns the same with one more
/// key, unless that key's `codes` descend in such a pair.
fn narrow_ties<C: Code>(mut ties: Vec<bool>, codes: &[C]) -> Option<Vec<bool>> {
    let mut is_descending = false;
    for (is_tie, (code, next)) in zip(&mut ties, zip(codes, &codes[1..])) {
        is_descending |= *is_tie & (code > next);
        *is_tie &= code == next;
    }
    (!is_descending).then_some(ties)
}

/// A stable radix sort from the least significant bit. An entry is a row's index, below as many
/// bits of the keys as fit in 64.
fn sort_by_bits(keys: &[Ordinals], row_count: usize) -> Result<Vec<u32>> {
    let index_bits = row_count.next_power_of_two().ilog2();
    let index_mask = (1 << index_bits) - 1;
    let mut entries = Vec::from_iter(0..row_count as u64);
    let (mut scratch, mut bit_count) = (vec![0; row_count], index_bits);
    // The rows in the order of `entries`, once that has changed.
    let mut order: Option<Codes> = None;
    for Ordinals { codes, max_code } in keys.iter().rev() {
        let (key_bits, mut first_bit) = (u64::BITS - max_code.leading_zeros(), 0);
        while first_bit < key_bits {
            if bit_count == u64::BITS {
                sort_entries(&mut entries, &mut scratch, index_bits, bit_count)?;
                entries.iter_mut().for_each(|entry| *entry &= index_mask);
                (order, bit_count) =
                    (Some(map_values(&entries, |it| it as u32).into()), index_bits);
            }
            let codes = order.as_ref().map_or_else(|| codes.clone(), |it| codes.take_rows(it));
            with_codes!(&codes, |codes| update_pairs(&mut entries, codes, move |entry, code| {
                *entry |= code.widen() >> first_bit << bit_count;
            }));
            let added_count = (key_bits - first_bit).min(u64::BITS - bit_count);
            (first_bit, bit_count) = (first_bit + added_count, bit_count + added_count);
        }
    }
    sort_entries(&mut entries, &mut scratch, index_bits, bit_count)?;
    Ok(map_values(&entries, move |entry| (entry & index_mask) as u32))
}

/// Sorts `entries` stably by their bits from `first_bit` to `end_bit`.
pub(super) fn sort_entries(
    entries: &mut Vec<u64>,
    scratch: &mut Vec<u64>,
    first_bit: u32,
    end_bit: u32,
) -> Result<()> {
    const MAX_DIGIT: usize = (1 << MAX_DIGIT_BITS) - 1;
    let pass_count = (end_bit - first_bit).div_ceil(MAX_DIGIT_BITS.min(first_bit.max(4)));
    let digit_bits = (end_bit - first_bit).div_ceil(pass_count.max(1));
    let first = entries[0];
    let varying_bits = fold_pairs(entries, entries, 0, |bits, entry, _| bits | (entry ^ first));
    for shift in (0..pass_count).map(|pass| first_bit + pass * digit_bits) {
        let digit_mask = (1 << digit_bits) - 1;
        let get_digit = |entry: u64| (entry.unbounded_shr(shift) & digit_mask) as usize & MAX_DIGIT;
        if get_digit(varying_bits) == 0 {
            continue;
        }
        check_preemption()?;
        let mut cursors = [0_u32; MAX_DIGIT + 1];
        entries.iter().for_each(|&entry| cursors[get_digit(entry)] += 1);
        let used_cursors = cursors[..=digit_mask as usize].iter_mut();
        used_cursors.fold(0, |start, cursor| start + std::mem::replace(cursor, start));
        for &entry in entries.iter() {
            let cursor = &mut cursors[get_digit(entry)];
            scratch[*cursor as usize] = entry;
            *cursor += 1;
        }
        std::mem::swap(entries, scratch);
    }
    Ok(())
}
