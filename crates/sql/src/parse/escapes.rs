//! The escapes of `E'…'` that the tokenizer lacks: `\v`, and the bytes above 127.

use std::sync::LazyLock;

use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use itertools::Itertools;
use regex_automata::meta::Regex;
use shoal_core::{Error, ErrorKind, Result};

use super::lexers::{remove_white_space, run_tokenizer};
use super::{DIALECT, TextCursor};

/// The length of `\xC3` and of `\303`.
const BYTE_ESCAPE_LENGTH: usize = 4;

/// Matches consecutive escapes of bytes above 127.
static BYTE_ESCAPES: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(\\x[89a-fA-F][0-9a-fA-F]|\\[23][0-7]{2})+").expect("the pattern is valid")
});

/// Tokenizes `sql`. The tokenizer first gets a text of the same length that it accepts, and then each
/// token that it has misread there.
pub(super) fn tokenize_with_escapes(sql: &str) -> Result<Vec<TokenWithSpan>> {
    // An octal escape is also valid as the start of a code point in `U&'…'`.
    let masked = replace_byte_escapes(sql, |it| Ok(r"\100".repeat(it.len() / BYTE_ESCAPE_LENGTH)))?;
    let mut tokens = remove_white_space(run_tokenizer(&DIALECT, &masked)?);
    let is_masked = masked != sql;
    let mut cursor = TextCursor { rest: sql, location: Location::new(1, 1) };
    for token in &mut tokens {
        let is_escape_string = matches!(token.token, Token::EscapedStringLiteral(_));
        if !is_masked && !is_escape_string {
            continue;
        }
        cursor.advance_to(token.span.start);
        let source = cursor.advance_to(token.span.end);
        let source = match BYTE_ESCAPES.is_match(source) {
            has_bytes if is_escape_string && (has_bytes || source.contains(r"\v")) => {
                let decode =
                    |part: &str| replace_byte_escapes(&part.replace(r"\v", r"\x0B"), decode_bytes);
                source.split(r"\\").map(decode).process_results(|mut parts| parts.join(r"\\"))?
            }
            true => source.to_owned(),
            false => continue,
        };
        token.token = run_tokenizer(&DIALECT, &source)?.swap_remove(0).token;
    }
    Ok(tokens)
}

fn replace_byte_escapes(text: &str, replace: impl Fn(&str) -> Result<String>) -> Result<String> {
    let (mut output, mut start) = (String::new(), 0);
    for escapes in BYTE_ESCAPES.find_iter(text) {
        output.extend([&text[start..escapes.start()], &replace(&text[escapes.range()])?]);
        start = escapes.end();
    }
    Ok(output + &text[start..])
}

fn decode_bytes(escapes: &str) -> Result<String> {
    let bytes = escapes.split('\\').filter_map(|digits| match digits.strip_prefix('x') {
        Some(digits) => u8::from_str_radix(digits, 16).ok(),
        None => u8::from_str_radix(digits, 8).ok(),
    });
    String::from_utf8(bytes.collect()).map_err(|_| {
        Error::new(ErrorKind::InvalidText, format!("the bytes {escapes} are not valid UTF-8"))
    })
}
