//! Concatenates vectors without decoding them.

use arrow::array::{Array, ArrayRef};
use arrow::error::Result;

use crate::loops::append_values;
use crate::{Code, CodedVector, Codes, Values, Vector, with_codes};

/// Dictionaries with fewer entries together are merged however few rows they have.
const MIN_MERGED_ENTRY_COUNT: usize = 1024;

impl Vector {
    /// Returns the rows of all `parts`, which have one type. There must be at least one part.
    pub fn concat(parts: &[Self]) -> Result<Self> {
        let coded: Option<Vec<_>> = parts.iter().map(Self::as_coded).collect();
        if let Some(parts) = coded
            && let Some(vector) = concat_integers(&parts).or_else(|| concat_strings(&parts))
        {
            return Ok(Self::Coded(vector));
        }
        let arrays = parts.iter().map(Self::to_array).collect::<Result<Vec<_>>>()?;
        Ok(Self::from_array(&concat_arrays(&arrays)?))
    }
}

pub(crate) fn concat_arrays(arrays: &[ArrayRef]) -> Result<ArrayRef> {
    arrow::compute::concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())
}

impl CodedVector {
    /// If all `parts` hold integers, returns a base and a greatest code that suit all their values.
    pub fn find_common_range(parts: &[&Self]) -> Option<(i64, u64)> {
        let (mut common_base, mut max) = (i64::MAX, i64::MIN);
        for part in parts {
            let Values::Integers { base } = part.values else { return None };
            if part.max_code > 0 {
                common_base = common_base.min(base);
                max = max.max(base.saturating_add_unsigned(part.max_code));
            }
        }
        Some(if common_base < max { (common_base, max.abs_diff(common_base)) } else { (0, 0) })
    }
}

fn concat_integers(parts: &[&CodedVector]) -> Option<CodedVector> {
    let (base, max_code) = CodedVector::find_common_range(parts)?;
    let shifted = parts.iter().filter_map(|part| match part.values {
        Values::Integers { base: own } => Some((part.codes.clone(), own.wrapping_sub(base) as u64)),
        _ => None,
    });
    Some(assemble_vector(parts, shifted, max_code, Values::Integers { base }))
}

fn concat_strings(parts: &[&CodedVector]) -> Option<CodedVector> {
    let get_entries = |part: &&CodedVector| match &part.values {
        Values::Strings(strings) => Some(Array::slice(&**strings, 1, strings.len() - 1)),
        _ => None,
    };
    let dictionaries: Vec<_> = parts.iter().map(get_entries).collect::<Option<_>>()?;
    let entry_count: usize = dictionaries.iter().map(Array::len).sum();
    if entry_count > MIN_MERGED_ENTRY_COUNT + count_rows(parts) / 2 {
        return None;
    }
    let merged = Vector::Plain(concat_arrays(&dictionaries).ok()?).encode_strings();
    let CodedVector { codes, max_code, values, .. } = merged.as_coded()?;
    let mut new_codes = (0..entry_count).map(|index| codes.get_code(index));
    let translated = parts.iter().zip(&dictionaries).map(|(part, entries)| {
        let table: Vec<_> = [0].into_iter().chain(new_codes.by_ref().take(entries.len())).collect();
        (Codes::from_values(&table, *max_code, |code| code).take_rows(&part.codes), 0)
    });
    Some(assemble_vector(parts, translated, *max_code, values.clone()))
}

fn count_rows(parts: &[&CodedVector]) -> usize {
    parts.iter().map(|part| part.codes.get_count()).sum()
}

/// `runs` has the codes of each of `parts`, and an offset that is added to all of them but 0.
fn assemble_vector(
    parts: &[&CodedVector],
    runs: impl Iterator<Item = (Codes, u64)>,
    max_code: u64,
    values: Values,
) -> CodedVector {
    let row_count = count_rows(parts);
    let narrowest = Codes::from_values::<u64>(&[], max_code, |code| code);
    let codes = with_codes!(narrowest, |empty| append_runs(empty.into(), row_count, runs).into());
    let has_nulls = parts.iter().any(|part| part.has_nulls);
    CodedVector { data_type: parts[0].data_type.clone(), codes, has_nulls, max_code, values }
}

fn append_runs<C: Code>(
    mut output: Vec<C>,
    row_count: usize,
    runs: impl Iterator<Item = (Codes, u64)>,
) -> Vec<C> {
    output.reserve_exact(row_count);
    for (codes, offset) in runs {
        with_codes!(&codes, |codes| append_values(&mut output, codes, move |code| {
            C::narrow(if code == 0 { 0 } else { code.widen().wrapping_add(offset) })
        }));
    }
    output
}
