//! The functions of text. A position counts code points, from 1.

use datafusion::common::Result;
use itertools::Itertools;
use unicode_normalization::UnicodeNormalization;

use super::arrays::{create_map, group_entries};
use super::value::Value;
use super::{create_argument_error, expect_count};
use crate::Kernel;
use crate::result_size::check_allocation;

/// The code of each letter from A to Z.
const SOUNDEX_CODES: &[u8; 26] = b"01230120022455012623010202";

pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("substr", |[value, start, length]| match value {
        Value::Bytes(bytes) => Value::from(bytes[find_range(bytes.len(), start, length)].to_vec()),
        _ => {
            let range = find_range(value.as_text().chars().count(), start, length);
            value.as_text().chars().skip(range.start).take(range.len()).collect::<String>().into()
        }
    }),
    define_kernel!("strpos", |[text, needle, instance]| {
        let (text, needle, instance) = (text.as_text(), needle.as_text(), instance.as_integer());
        let skipped_count = expect_count(&instance.saturating_abs().into(), "instance", 1)? - 1;
        let starts = text
            .char_indices()
            .positions(|(index, _)| text[index..].starts_with(needle))
            .collect_vec();
        let start = if instance > 0 {
            starts.get(skipped_count)
        } else {
            starts.iter().rev().nth(skipped_count)
        };
        if needle.is_empty() { 1 } else { start.map_or(0, |it| it + 1) }
    }),
    define_kernel!("replace", |[text, search, replacement]| {
        let [text, search, replacement] = [text, search, replacement].map(Value::as_text);
        check_allocation("replace", text.matches(search).count() * replacement.len())?;
        text.replace(search, replacement)
    }),
    define_kernel!("lpad", |[text, length, padding]| {
        let (text, padding) = split_padding(text, length, padding)?;
        padding + &text
    }),
    define_kernel!("rpad", |[text, length, padding]| {
        let (text, padding) = split_padding(text, length, padding)?;
        text + &padding
    }),
    define_kernel!("split_part", |[text, delimiter, position]| {
        let index = expect_count(position, "index", 1)? - 1;
        // An empty delimiter also matches at both ends.
        let part = text
            .as_text()
            .split(delimiter.as_text())
            .filter(|it| !it.is_empty() || !delimiter.as_text().is_empty())
            .nth(index);
        part.map(str::to_owned)
    }),
    define_kernel!("split_to_map", |[text, separator, delimiter]| create_map(split_entries(
        text, separator, delimiter
    )?)?),
    define_kernel!("split_to_multimap", |[text, separator, delimiter]| group_entries(
        split_entries(text, separator, delimiter)?
    )?),
    define_kernel!("concat_ws", nullable |[separator, values @ ..]| {
        (!separator.is_null()).then(|| join_texts("concat_ws", values.iter().filter(|it| !it.is_null()), separator)).transpose()?
    }),
    define_kernel!("concat_elements", |[separator, array]| join_texts(
        "concat_ws",
        array.as_list().iter().filter(|it| !it.is_null()),
        separator
    )?),
    define_kernel!("chr", |[code]| u32::try_from(code.as_integer())
        .ok()
        .and_then(char::from_u32)
        .map(String::from)
        .ok_or_else(|| create_argument_error(format!(
            "{} is not a code point",
            code.as_integer()
        )))?),
    define_kernel!("hamming_distance", |[left, right]| {
        let [left, right] = [left, right].map(|it| it.as_text().chars());
        if left.clone().count() != right.clone().count() {
            return Err(create_argument_error(
                "the arguments of hamming_distance must have one length",
            ));
        }
        left.zip(right).filter(|it| it.0 != it.1).count()
    }),
    define_kernel!("soundex", |[text]| {
        let letters = text
            .as_text()
            .chars()
            .filter(|it| it.is_alphabetic())
            .flat_map(char::to_uppercase)
            .collect::<String>();
        if !letters.is_ascii() {
            return Err(create_argument_error("soundex takes only the letters A to Z"));
        }
        // H and W do not separate two equal codes, as a vowel does.
        let codes = letters
            .bytes()
            .enumerate()
            .filter(|it| it.0 == 0 || !b"HW".contains(&it.1))
            .map(|it| SOUNDEX_CODES[usize::from(it.1 - b'A')]);
        let digits = codes.dedup().skip(1).filter(|it| *it != b'0').map(char::from);
        letters.chars().next().map_or(String::new(), |first| {
            [first].into_iter().chain(digits).chain(['0'; 3]).take(4).collect()
        })
    }),
    define_kernel!("luhn_check", |[text]| {
        let digits =
            text.as_text().chars().rev().map(|it| it.to_digit(10)).collect::<Option<Vec<_>>>();
        let digits = digits.ok_or_else(|| create_argument_error("luhn_check takes only digits"))?;
        let terms = digits
            .iter()
            .zip([1, 2].into_iter().cycle())
            .map(|(digit, factor)| u64::from(digit * factor / 10 + digit * factor % 10));
        !digits.is_empty() && terms.sum::<u64>().is_multiple_of(10)
    }),
    define_kernel!("normalize", |[text, form]| match (text.as_text(), form.as_text()) {
        (text, "nfc") => text.nfc().collect::<String>(),
        (text, "nfd") => text.nfd().collect(),
        (text, "nfkc") => text.nfkc().collect(),
        (text, "nfkd") => text.nfkd().collect(),
        (_, form) =>
            return Err(create_argument_error(format!("{form:?} is not a normalization form"))),
    }),
    define_kernel!("human_readable_seconds", |[seconds]| {
        let mut rest =
            Some(seconds.as_float().abs().round()).filter(|it| it.is_finite()).ok_or_else(|| {
                create_argument_error("the seconds of human_readable_seconds must be finite")
            })? as i64;
        let units =
            [("week", 604_800), ("day", 86_400), ("hour", 3600), ("minute", 60), ("second", 1)];
        let mut parts = units.into_iter().filter_map(|(name, length)| {
            let count = rest / length;
            rest %= length;
            (count > 0).then(|| format!("{count} {name}{}", if count > 1 { "s" } else { "" }))
        });
        Some(parts.join(", ")).filter(|it| !it.is_empty()).unwrap_or("0 seconds".to_owned())
    }),
];

pub(super) fn join_texts<'a>(
    function: &str,
    texts: impl Iterator<Item = &'a Value> + Clone,
    separator: &Value,
) -> Result<String> {
    let (mut texts, separator) = (texts.map(Value::as_text), separator.as_text());
    check_allocation(function, texts.clone().map(|it| it.len() + separator.len()).sum())?;
    Ok(texts.join(separator))
}

/// Returns the indexes that `substr` selects among `count`. A negative `start` counts from the end.
pub(super) fn find_range(count: usize, start: &Value, length: &Value) -> std::ops::Range<usize> {
    let start = match start.as_integer() {
        start @ 1.. => start - 1,
        start => start + count as i64,
    };
    let start = usize::try_from(start).unwrap_or(count).min(count);
    start..start.saturating_add(length.as_integer().max(0) as usize).min(count)
}

/// Returns the part of `text` that `lpad` or `rpad` keeps, and its padding.
fn split_padding(text: &Value, length: &Value, padding: &Value) -> Result<(String, String)> {
    let length = expect_count(length, "the target length", 0)?;
    if padding.as_text().is_empty() {
        return Err(create_argument_error("the padding must not be empty"));
    }
    check_allocation("padding", length)?;
    let missing_count = length.saturating_sub(text.as_text().chars().count());
    Ok((
        text.as_text().chars().take(length).collect(),
        padding.as_text().chars().cycle().take(missing_count).collect(),
    ))
}

fn split_entries(
    text: &Value,
    separator: &Value,
    delimiter: &Value,
) -> Result<Vec<(Value, Value)>> {
    let [text, separator, delimiter] = [text, separator, delimiter].map(Value::as_text);
    if separator.is_empty() || delimiter.is_empty() || separator == delimiter {
        return Err(create_argument_error("the two delimiters must differ, and not be empty"));
    }
    let split_entry = |entry: &str| {
        let pair = entry.split(delimiter).map(Value::from).collect_tuple();
        pair.ok_or_else(|| {
            create_argument_error(format!(
                "the entry {entry:?} must have {delimiter:?} exactly once"
            ))
        })
    };
    text.split_terminator(separator).map(split_entry).collect()
}
