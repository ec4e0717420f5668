//! The form of a statement without its literals, which identifies a dashboard's panel.
//!
//! It is lexical, so that a statement which is refused or does not parse has one too.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Only this much of a statement is read.
const MAX_INPUT_BYTES: usize = 64 << 10;
const PLACEHOLDER: u8 = b'?';

/// A hash of [`normalize_sql`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SqlFingerprint(u64);

impl SqlFingerprint {
    pub(crate) fn new(sql: &str) -> Self {
        Self(shoal_core::derive_name_id(&normalize_sql(sql)))
    }
}

impl fmt::Display for SqlFingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// JSON gets text, because its numbers have only 53 bits.
impl Serialize for SqlFingerprint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for SqlFingerprint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return u64::deserialize(deserializer).map(Self);
        }
        let text = String::deserialize(deserializer)?;
        u64::from_str_radix(&text, 16).map(Self).map_err(serde::de::Error::custom)
    }
}

/// Returns `sql` in lower case, without comments and with uniform spacing. Each literal or parameter,
/// and each list of them, becomes one `?`.
pub(crate) fn normalize_sql(sql: &str) -> String {
    let mut input = &sql.as_bytes()[..sql.floor_char_boundary(MAX_INPUT_BYTES)];
    let mut output = Vec::with_capacity(input.len() + input.len() / 4);
    while let Some(&first) = input.first() {
        let length = match input {
            _ if first.is_ascii_whitespace() || first == b';' => 1,
            [b'-', b'-', ..] => find_end(input, 2, b"\n"),
            [b'/', b'*', ..] => measure_block_comment(input),
            _ if let Some(length) = measure_literal(input, &output) => {
                push_placeholder(&mut output);
                length
            }
            [b'"', ..] => push_token(&mut output, &input[..measure_quoted(input, 0, false)]),
            _ => {
                let length = match input {
                    _ if is_word_byte(first) => count_prefix(input, is_word_byte),
                    [b'<' | b'>' | b'!', b'=', ..] | [b'<', b'>', ..] => 2,
                    [b':', b':', ..] | [b'|', b'|', ..] => 2,
                    _ => 1,
                };
                push_token(&mut output, &input[..length]);
                let start = output.len() - length;
                output[start..].make_ascii_lowercase();
                length
            }
        };
        input = &input[length..];
    }
    String::from_utf8(output).expect("tokens end at ASCII characters")
}

/// Returns the length of the literal or parameter at the start of `input`, which follows `output`.
fn measure_literal(input: &[u8], output: &[u8]) -> Option<usize> {
    Some(match input {
        [b'\'', ..] => measure_quoted(input, 0, false),
        [b'e' | b'E', b'\'', ..] => measure_quoted(input, 1, true),
        [b'?', ..] => 1,
        [b'0'..=b'9', ..] | [b'.' | b'$', b'0'..=b'9', ..] => measure_number(input),
        [b'-', b'0'..=b'9', ..] if output.last().is_some_and(|it| b"(,=<>[".contains(it)) => {
            measure_number(input)
        }
        [b'$', rest @ ..] => {
            let tag_length = count_prefix(rest, |byte| is_word_byte(byte) && byte != b'$');
            let delimiter = input.get(..tag_length + 2).filter(|it| it.ends_with(b"$"))?;
            find_end(input, delimiter.len(), delimiter)
        }
        _ => return None,
    })
}

fn measure_number(input: &[u8]) -> usize {
    let is_continued = |pair: &[u8]| {
        matches!(pair, [b'e' | b'E', b'+' | b'-'] | [_, b'.' | b'_'])
            || pair[1].is_ascii_alphanumeric()
    };
    1 + input.windows(2).take_while(|pair| is_continued(pair)).count()
}

/// The opening quote is at `quote_index`. A doubled quote does not end the text.
fn measure_quoted(input: &[u8], quote_index: usize, has_escapes: bool) -> usize {
    let (quote, mut index) = (input[quote_index], quote_index + 1);
    while let Some(&byte) = input.get(index) {
        if byte == quote && input.get(index + 1) != Some(&quote) {
            return index + 1;
        }
        index += 1 + usize::from(byte == quote || (has_escapes && byte == b'\\'));
    }
    input.len()
}

fn measure_block_comment(input: &[u8]) -> usize {
    let (mut depth, mut index) = (1, 2);
    while depth > 0 && index < input.len() {
        (depth, index) = match input[index..] {
            [b'/', b'*', ..] => (depth + 1, index + 2),
            [b'*', b'/', ..] => (depth - 1, index + 2),
            _ => (depth, index + 1),
        };
    }
    index
}

/// Returns the index after the first `delimiter` from `start`, or else the length of `input`.
fn find_end(input: &[u8], start: usize, delimiter: &[u8]) -> usize {
    // With the first byte skipped to, the search is linear also for a long delimiter.
    let mut indexes = (start..input.len()).filter(|&index| input[index] == delimiter[0]);
    let index = indexes.find(|&index| input[index..].starts_with(delimiter));
    index.map_or(input.len(), |index| index + delimiter.len())
}

fn count_prefix(input: &[u8], is_included: impl Fn(u8) -> bool) -> usize {
    input.iter().take_while(|&&byte| is_included(byte)).count()
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn push_placeholder(output: &mut Vec<u8>) {
    if output.ends_with(&[PLACEHOLDER, b',']) {
        output.pop();
    } else {
        push_token(output, &[PLACEHOLDER]);
    }
}

/// Returns the length of `token`.
fn push_token(output: &mut Vec<u8>, token: &[u8]) -> usize {
    let is_attached = matches!(token[0], b',' | b'(' | b')' | b'[' | b']' | b'.' | b':')
        || matches!(output.last(), None | Some(b'(' | b'[' | b'.' | b':'));
    if !is_attached {
        output.push(b' ');
    }
    output.extend_from_slice(token);
    token.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_comments_case_and_spacing_are_removed() {
        let expected = r#"select sum(t.x1), "A 1" from t where d >= date ? and k in(?)"#;
        for sql in [
            r#"SELECT sum(t.x1), "A 1" FROM t WHERE d >= DATE '2026-01-01' AND k IN (1, -2, 3e-4);"#,
            "/* panel /* 7 */ 8 */ select SUM( t.x1 ),\"A 1\"\nfrom t -- 'x\nwhere d>=date $1 and k in(?)",
            r#"select sum(t.x1), "A 1" from t where d >= date E'a\'b' and k in ('it''s', $q$ ' $$ $q$)"#,
        ] {
            assert_eq!(normalize_sql(sql), expected);
        }
    }

    #[test]
    fn other_names_and_operators_give_other_fingerprints() {
        let statements = ["a - 1", "a + 1", "a1", "a2", "\"A\"", "\"a\"", "a < 1", "a <= 1"];
        let fingerprints = statements.map(SqlFingerprint::new).into_iter();
        assert_eq!(fingerprints.collect::<std::collections::HashSet<_>>().len(), statements.len());
    }

    #[test]
    fn any_text_is_accepted_and_an_unterminated_literal_is_removed() {
        let alphabet = ["'", "\"", "$", "é", "e", "\\", "-", "/", "*", "1", ".", ",", " ", "?"];
        for _ in 0..20_000 {
            let indexes = (0..8).map(|_| rand::random_range(0..alphabet.len()));
            normalize_sql(&indexes.map(|index| alphabet[index]).collect::<String>());
        }
        assert_eq!(normalize_sql("SELECT 'secret"), "select ?");
    }
}
