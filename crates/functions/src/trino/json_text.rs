//! Reads and prints JSON as Jackson does: only as far as is needed, and with strings of UTF-16.

use std::borrow::Cow;
use std::fmt::Write;

use serde::Deserialize;
use serde_json::value::RawValue;

const WHITE_SPACE: [char; 4] = [' ', '\t', '\n', '\r'];
const SHORT_ESCAPES: [(char, char); 7] = [
    ('"', '"'),
    ('\\', '\\'),
    ('b', '\u{8}'),
    ('f', '\u{c}'),
    ('n', '\n'),
    ('r', '\r'),
    ('t', '\t'),
];

/// Returns the value that `text` starts with, and the text after it.
pub(super) fn split_value(text: &str) -> Option<(&RawValue, &str)> {
    let text = text.trim_start_matches(WHITE_SPACE);
    let value = <&RawValue>::deserialize(&mut serde_json::Deserializer::from_str(text)).ok()?;
    let rest = &text[value.get().len()..];
    let is_longer_word = text.starts_with(char::is_alphabetic)
        && rest.starts_with(|it: char| it.is_alphanumeric() || it == '_');
    (!is_longer_word).then_some((value, rest))
}

/// Returns the first value of a document.
pub(super) fn read_root(text: &str) -> Option<&RawValue> {
    let (value, rest) = split_value(text)?;
    let is_number = value.get().ends_with(|it: char| it.is_ascii_digit());
    (!is_number || rest.is_empty() || rest.starts_with(WHITE_SPACE)).then_some(value)
}

/// An element of an array, or a member of an object.
pub(super) struct Child<'a> {
    /// With its quotes and escapes.
    pub(super) key: Option<&'a str>,
    /// The document from the start of the value, which may be invalid.
    pub(super) text: &'a str,
}

/// Yields the children of the array or the object that `text` starts with, up to any invalid text.
pub(super) fn list_children(text: &str) -> impl Iterator<Item = Child<'_>> {
    fn skip_token(text: &str, token: char) -> Option<&str> {
        Some(
            text.trim_start_matches(WHITE_SPACE)
                .strip_prefix(token)?
                .trim_start_matches(WHITE_SPACE),
        )
    }
    let is_object = skip_token(text, '{').is_some();
    let (mut previous, mut is_first) = (text, true);
    std::iter::from_fn(move || {
        let mut text = match std::mem::take(&mut is_first) {
            true => skip_token(previous, if is_object { '{' } else { '[' })
                .filter(|it| !it.starts_with([']', '}']))?,
            false => skip_token(split_value(previous)?.1, ',')?,
        };
        let mut key = None;
        if is_object {
            let (name, rest) = split_value(text).filter(|_| text.starts_with('"'))?;
            (key, text) = (Some(name.get()), skip_token(rest, ':')?);
        }
        previous = text;
        Some(Child { key, text })
    })
    .fuse()
}

/// Returns the text of a valid JSON string, with `?` for a surrogate that is not part of a pair.
pub(super) fn decode_string(quoted: &str) -> Cow<'_, str> {
    match quoted.contains('\\') {
        true => char::decode_utf16(decode_units(quoted)).map(|it| it.unwrap_or('?')).collect(),
        false => quoted[1..quoted.len() - 1].into(),
    }
}

/// Returns the UTF-16 of a valid JSON string.
pub(super) fn decode_units(quoted: &str) -> Vec<u16> {
    let (mut units, mut rest) = (Vec::new(), &quoted[1..quoted.len() - 1]);
    while let Some((plain, escape)) = rest.split_once('\\') {
        units.extend(plain.encode_utf16());
        let length = if escape.starts_with('u') { 5 } else { 1 };
        units.push(match SHORT_ESCAPES.iter().find(|it| escape.starts_with(it.0)) {
            Some(&(_, character)) => character as u16,
            None => u16::from_str_radix(&escape[1..length], 16).unwrap_or(b'/'.into()),
        });
        rest = &escape[length..];
    }
    units.extend(rest.encode_utf16());
    units
}

pub(super) fn quote_string(text: &str) -> String {
    quote_units(text.encode_utf16(), true)
}

/// If `escapes_pairs`, a character beyond U+FFFF becomes the escapes of its two surrogates.
pub(super) fn quote_units(units: impl IntoIterator<Item = u16>, escapes_pairs: bool) -> String {
    let mut output = String::from('"');
    for character in char::decode_utf16(units).map(|it| it.map_err(|it| it.unpaired_surrogate())) {
        // Writing to a string cannot fail.
        let _ = match character {
            Ok(character) if let Some(it) = SHORT_ESCAPES.iter().find(|it| it.1 == character) => {
                write!(output, "\\{}", it.0)
            }
            Ok(character) if character < ' ' || escapes_pairs && character.len_utf16() > 1 => {
                let mut buffer = [0; 2];
                let mut units = character.encode_utf16(&mut buffer).iter();
                units.try_for_each(|it| write!(output, "\\u{it:04X}"))
            }
            Ok(character) => output.write_char(character),
            Err(surrogate) if escapes_pairs => write!(output, "\\u{surrogate:04X}"),
            Err(_) => output.write_char('?'),
        };
    }
    output + "\""
}
