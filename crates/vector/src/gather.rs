//! Copies a few rows of each of many vectors into one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, StringViewBuilder};
use arrow::datatypes::DataType;
use arrow::error::{ArrowError, Result};

use crate::packed::{Packing, create_float_decoder};
use crate::{
    Code, CodedVector, Codes, NULL_KEY, PackedVector, Values, Vector, has_integer_form, with_codes,
};

/// A vector, and the indices of some of its rows.
pub type GatherRun<'a> = (&'a PackedVector, &'a [u32]);

impl Vector {
    /// Returns the rows of all `runs`, whose vectors have one type. There must be at least one run.
    ///
    /// The cost of a run is that of reading its rows, so the cache misses of successive runs overlap.
    pub fn gather_rows(runs: &[GatherRun]) -> Result<Self> {
        let first = runs.first().ok_or_else(|| ArrowError::ComputeError("no runs".into()))?.0;
        let row_count = runs.iter().map(|(_, rows)| rows.len()).sum();
        let gathered = match first.stored.as_coded().map(|it| &it.data_type) {
            Some(DataType::Float64) => gather_floats(runs, row_count).map(Self::Coded),
            Some(data_type) if has_integer_form(data_type) => gather_integers(runs, row_count)
                .map(|keys| Self::Coded(CodedVector::from_keys(data_type.clone(), &keys))),
            _ => gather_strings(runs, row_count),
        };
        let take_rows = |&(vector, rows): &GatherRun| vector.take_rows(&rows.to_vec().into());
        match gathered {
            Some(vector) => Ok(vector),
            None => Self::concat(&runs.iter().map(take_rows).collect::<Result<Vec<_>>>()?),
        }
    }
}

fn gather_integers(runs: &[GatherRun], row_count: usize) -> Option<Vec<i64>> {
    let mut keys = Vec::with_capacity(row_count);
    for &(vector, rows) in runs {
        let &CodedVector { values: Values::Integers { base }, ref codes, .. } =
            vector.stored.as_coded()?
        else {
            return None;
        };
        with_codes!(codes, |codes| {
            let codes = &codes[..];
            keys.extend(rows.iter().map(|&row| {
                let code = codes[row as usize].widen();
                std::hint::select_unpredictable(
                    code == 0,
                    NULL_KEY,
                    base.wrapping_add_unsigned(code),
                )
            }));
        });
    }
    Some(keys)
}

fn gather_floats(runs: &[GatherRun], row_count: usize) -> Option<CodedVector> {
    let (mut floats, mut codes) = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
    for &(PackedVector { stored, packing }, rows) in runs {
        let vector = stored.as_coded()?;
        if let &Packing::Floats(places) = packing {
            let decode_code = create_float_decoder(vector, places);
            for code in rows.iter().map(|&row| vector.codes.get_code(row as usize)) {
                floats.push(decode_code(code));
                codes.push(u8::from(code != 0));
            }
            continue;
        }
        let Values::Floats(values) = &vector.values else { return None };
        floats.extend(rows.iter().map(|&row| values[row as usize]));
        match vector.has_nulls {
            true => codes.extend(rows.iter().map(|&row| vector.codes.get_code(row as usize) as u8)),
            false => codes.resize(floats.len(), 1),
        }
    }
    let has_nulls = codes.contains(&0);
    Some(CodedVector { codes: codes.into(), has_nulls, ..CodedVector::from_floats(floats) })
}

/// The result has its own copy of the strings. It is coded if all vectors of `runs` are.
fn gather_strings(runs: &[GatherRun], row_count: usize) -> Option<Vector> {
    // The strings of plain rows, and the dictionary entries that occur.
    let mut strings = StringViewBuilder::new();
    let (mut string_count, mut indices) = (0_u32, Vec::with_capacity(row_count));
    let mut dictionary: Option<&Arc<StringViewArray>> = None;
    // The index in `strings` of each entry of `dictionary`.
    let (mut index_by_code, mut has_plain_rows) = (Vec::<Option<u32>>::new(), false);
    for &(vector, rows) in runs {
        let (entries, codes) = match &vector.stored {
            Vector::Coded(CodedVector {
                values: Values::Strings(entries),
                codes,
                data_type,
                ..
            }) if data_type == entries.data_type() => (entries, codes),
            Vector::Coded(_) => return None,
            Vector::Plain(array) => {
                let packed = (vector.packing == Packing::Strings).then(|| array.as_string::<i32>());
                if packed.is_none() && *array.data_type() != DataType::Utf8View {
                    return None;
                }
                for row in rows.iter().map(|&row| row as usize) {
                    let string = match packed {
                        Some(packed) => packed.value(row),
                        None => array.as_string_view().value(row),
                    };
                    strings.append_option(array.is_valid(row).then_some(string));
                    indices.push(string_count);
                    string_count += 1;
                }
                has_plain_rows = true;
                continue;
            }
        };
        if !dictionary.replace(entries).is_some_and(|previous| Arc::ptr_eq(previous, entries)) {
            index_by_code.clear();
            index_by_code.resize(entries.len(), None);
        }
        // A separate loop reads the codes, so that no branch waits for a cache miss.
        let start = indices.len();
        with_codes!(codes, |codes| {
            indices.extend(rows.iter().map(|&row| codes[row as usize].widen() as u32));
        });
        for index in &mut indices[start..] {
            let code = *index as usize;
            *index = *index_by_code[code].get_or_insert_with(|| {
                strings.append_option((code != 0).then(|| entries.value(code)));
                string_count += 1;
                string_count - 1
            });
        }
    }
    let strings: ArrayRef = Arc::new(strings.finish());
    let strings = match has_plain_rows {
        true => Vector::from_array(&strings),
        false => Vector::Plain(strings).encode_strings(),
    };
    strings.take_rows(&Codes::from(indices)).ok()
}
