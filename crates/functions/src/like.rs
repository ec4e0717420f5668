//! `LIKE` for a pattern of any size, in constant memory and with preemption points.
//!
//! Arrow compiles a pattern to a regular expression, whose syntax tree takes hundreds of bytes for
//! each wildcard, and whose search cannot be interrupted.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use memchr::memmem;

use super::{Kernel, get_row};
use crate::deadline::check_cancellation;

/// Arrow's time for each character of a text is at worst proportional to the size of the pattern.
const MAX_SIMPLE_PATTERN_BYTES: usize = 256;
/// The most comparisons between two preemption points.
const MAX_UNCHECKED_STEP_COUNT: usize = 1 << 16;

/// `(text, pattern) -> boolean`.
pub const TEST: Kernel = Kernel::new_null_preserving("pg.like", |arguments| {
    let [texts, patterns] = [0, 1].map(|index| &arguments.values[index]);
    Ok(Arc::new(match_rows(texts, patterns, arguments.row_count)?))
});

/// Returns whether Arrow's kernel may be given the constant `pattern`.
pub fn is_simple(pattern: &str) -> bool {
    // Without wildcards before its end, it is compared as a literal.
    pattern.len() <= MAX_SIMPLE_PATTERN_BYTES
        || !pattern.strip_suffix('%').unwrap_or(pattern).contains(['%', '_', '\\'])
}

/// Returns `texts LIKE patterns`.
pub(super) fn match_rows(
    texts: &ColumnarValue,
    patterns: &ColumnarValue,
    row_count: usize,
) -> Result<BooleanArray> {
    // The views of a constant share its bytes.
    let convert_column = |values: &ColumnarValue| -> Result<_> {
        let views = values.cast_to(&DataType::Utf8View, None)?.into_array(row_count)?;
        Ok(views.as_string_view().clone())
    };
    let (columns, mut step_count) = ([convert_column(texts)?, convert_column(patterns)?], 0);
    let results = (0..row_count).map(|row| {
        let row = get_row(&columns, row);
        row.map(|[text, pattern]| match_text(text, pattern, &mut step_count)).transpose()
    });
    results.collect()
}

/// Each part between two `%` has a fixed number of characters, so its first match is the best, and
/// a mismatch returns only to the last `%`. `step_count` counts since the last preemption point.
fn match_text(text: &str, pattern: &str, step_count: &mut usize) -> Result<bool> {
    let (mut text_rest, mut pattern_rest) = (text.chars(), pattern.chars());
    // The pattern after the last `%`, and the text at which it is being tried.
    let mut candidate: Option<(&str, &str)> = None;
    loop {
        *step_count += 1;
        if *step_count > MAX_UNCHECKED_STEP_COUNT {
            *step_count = 0;
            check_cancellation()?;
        }
        let (part, searched_text) = match pattern_rest.next() {
            Some('%') => (pattern_rest.as_str(), text_rest.as_str()),
            symbol => {
                let character = text_rest.next();
                let expected = match symbol {
                    Some('_') => character,
                    // As in Arrow, a final backslash stands for itself.
                    Some('\\') => pattern_rest.next().or(symbol),
                    _ => symbol,
                };
                if character.is_none() {
                    return Ok(symbol.is_none());
                } else if character == expected {
                    continue;
                }
                let Some((part, tried_text)) = candidate else { return Ok(false) };
                (part, &tried_text[tried_text.ceil_char_boundary(1)..])
            }
        };
        let Some(literal_length) = memchr::memchr3(b'%', b'_', b'\\', part.as_bytes()) else {
            return Ok(searched_text.ends_with(part));
        };
        let literal = &part[..literal_length];
        let Some(start) = memmem::find(searched_text.as_bytes(), literal.as_bytes()) else {
            return Ok(false);
        };
        *step_count += start + literal_length;
        candidate = Some((part, &searched_text[start..]));
        text_rest = searched_text[start + literal_length..].chars();
        pattern_rest = part[literal_length..].chars();
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use itertools::{Itertools, repeat_n};

    use super::*;

    fn list_strings(alphabet: &str, max_length: usize) -> impl Iterator<Item = String> {
        (0..=max_length)
            .flat_map(|length| repeat_n(alphabet.chars(), length).multi_cartesian_product())
            .map(String::from_iter)
    }

    #[test]
    fn every_short_pattern_matches_as_in_arrow() {
        let texts = StringArray::from_iter_values(list_strings("aé%\\", 4));
        for pattern in list_strings("aé%_\\", 5) {
            let expected = arrow::compute::like(&texts, &StringArray::new_scalar(&pattern));
            for (text, expected) in texts.iter().flatten().zip(expected.unwrap().values()) {
                let actual = match_text(text, &pattern, &mut 0).unwrap();
                assert_eq!(actual, expected, "{text:?} LIKE {pattern:?}");
            }
        }
    }
}
