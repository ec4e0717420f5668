//! Respells the parts of a regular expression that Trino's engine, Joni, reads in its own way.

use datafusion::common::Result;

use super::create_unsupported_error;

const MAX_CLASS_DEPTH: usize = 64;

/// A unit of a pattern.
#[derive(Clone, Copy)]
enum Token<'a> {
    Plain(char),
    /// An escape of one character.
    Escaped(char),
    /// An escape such as `\xFF`, which is a byte of UTF-8.
    HighByte(u8),
    /// The text of any other escape, such as `\d`.
    Other(&'a str),
}

/// What a class has last read.
#[derive(Clone, Copy, PartialEq)]
enum ClassState {
    Start,
    /// The possible start of a range.
    Value,
    /// The hyphen of a range.
    Hyphen,
    /// The end of a range.
    RangeEnd,
}

/// Returns the pattern that has the meaning of `source` in the library. The result is its own translation.
pub(super) fn translate_pattern(source: &str) -> Result<String> {
    let (mut output, mut rest) = (String::new(), source);
    while let Some((token, next)) = split_token(rest) {
        rest = match token {
            Token::Plain('[') => write_class(&mut output, next, source.contains("(?i"), 0)?,
            Token::HighByte(_) => return Err(create_byte_error()),
            _ => {
                output += &rest[..rest.len() - next.len()];
                next
            }
        };
    }
    Ok(output)
}

fn split_token(text: &str) -> Option<(Token<'_>, &str)> {
    let mut characters = text.chars();
    let first = characters.next()?;
    let Some(name) = characters.clone().next().filter(|_| first == '\\') else {
        return Some((Token::Plain(first), characters.as_str()));
    };
    let operand = &text[1 + name.len_utf8()..];
    let (digits, length) = match (name, operand.strip_prefix('{').and_then(|it| it.split_once('}')))
    {
        ('x' | 'p' | 'P', Some((digits, _))) => (digits, digits.len() + 2),
        ('x', _) if let Some(digits) = operand.get(..2) => (digits, 2),
        ('u', _) if let Some(digits) = operand.get(..4) => (digits, 4),
        _ => ("", 0),
    };
    let rest = &operand[length..];
    let token = match (name, u32::from_str_radix(digits, 16).ok().and_then(char::from_u32)) {
        ('x', Some(code @ '\u{80}'..)) if length == 2 => Token::HighByte(code as u8),
        ('x' | 'u', Some(character)) => Token::Escaped(character),
        _ if let Some(index) = "atnvfr".find(name) => {
            Token::Escaped(['\u{7}', '\t', '\n', '\u{b}', '\u{c}', '\r'][index])
        }
        _ if name.is_alphanumeric() => Token::Other(&text[..text.len() - rest.len()]),
        _ => Token::Escaped(name),
    };
    Some((token, rest))
}

/// Writes the class whose opening bracket precedes `text`, and returns the text after it.
fn write_class<'a>(
    output: &mut String,
    mut text: &'a str,
    may_ignore_case: bool,
    depth: usize,
) -> Result<&'a str> {
    if depth > MAX_CLASS_DEPTH {
        return Err(create_unsupported_error(format!("nesting over {MAX_CLASS_DEPTH} classes")));
    }
    output.push('[');
    if let Some(rest) = text.strip_prefix('^') {
        output.push('^');
        text = rest;
    }
    // After `\d` or `\w`, a hyphen starts a range from the last single character, or from zero.
    let (mut state, mut last_value, mut is_first) = (ClassState::Start, Token::Escaped('\0'), true);
    let (mut has_bytes, mut has_unicode) = (false, may_ignore_case || depth > 0);
    while let Some((token, rest)) = split_token(text) {
        text = rest;
        let is_last = text.starts_with(']') || text.starts_with("&&");
        let is_leading = std::mem::take(&mut is_first);
        match token {
            Token::Plain(']') if !is_leading => {
                output.push(']');
                break;
            }
            Token::Plain('[') | Token::Other(_) if state == ClassState::Hyphen => {
                return Err(create_unsupported_error("a range that ends with a class"));
            }
            Token::Plain('[') => {
                text = write_class(output, text, may_ignore_case, depth + 1)?;
                has_unicode = true;
            }
            Token::Plain('&') if let Some(rest) = text.strip_prefix('&') => {
                (text, state) = (rest, ClassState::Start);
                *output += "&&";
            }
            Token::Plain('-') if state == ClassState::Value && !is_last => {
                state = ClassState::Hyphen;
            }
            // Between a range and a character, as in `[0-9-_]`, Joni reads that character instead.
            Token::Plain('-')
                if state == ClassState::RangeEnd
                    && !is_last
                    && let Some((Token::Plain(next) | Token::Escaped(next), _)) =
                        split_token(text)
                    && next != '-' =>
            {
                write_member(output, next);
            }
            Token::Other(escape) => {
                has_unicode |= !matches!(escape, r"\d" | r"\s" | r"\w");
                *output += escape;
                state = ClassState::Value;
            }
            // The start of a range of bytes is written with its end.
            Token::HighByte(_) if state != ClassState::Hyphen => {
                if !text.starts_with(r"-\x") {
                    return Err(create_byte_error());
                }
                (state, last_value) = (ClassState::Value, token);
            }
            // Joni tests the first byte of a character, so these ranges hold all beyond ASCII.
            Token::HighByte(end) => {
                let start = match last_value {
                    _ if end < 0xF8 => return Err(create_byte_error()),
                    Token::HighByte(..=0xC1) => '\u{80}',
                    Token::Plain(start) | Token::Escaped(start) if start.is_ascii() => start,
                    _ => return Err(create_byte_error()),
                };
                write_range(output, start, char::MAX);
                (state, has_bytes) = (ClassState::RangeEnd, true);
            }
            Token::Plain(value) | Token::Escaped(value) => {
                has_unicode |= !value.is_ascii();
                state = match (state, last_value) {
                    (ClassState::Hyphen, Token::Plain(start) | Token::Escaped(start)) => {
                        write_range(output, start, value);
                        ClassState::RangeEnd
                    }
                    (ClassState::Hyphen, _) => return Err(create_byte_error()),
                    _ => {
                        // The start of a range is written with its end.
                        if !text.starts_with('-')
                            || text.starts_with("-]")
                            || text.starts_with("-&&")
                        {
                            write_member(output, value);
                        }
                        ClassState::Value
                    }
                };
                last_value = token;
            }
        }
    }
    if has_bytes && has_unicode {
        return Err(create_byte_error());
    }
    Ok(text)
}

fn write_range(output: &mut String, start: char, end: char) {
    write_member(output, start);
    output.push('-');
    write_member(output, end);
}

fn write_member(output: &mut String, character: char) {
    match character.is_alphanumeric() {
        true => output.push(character),
        false => *output += &format!("\\x{{{:X}}}", u32::from(character)),
    }
}

fn create_byte_error() -> datafusion::common::DataFusionError {
    create_unsupported_error(r"this use of a byte from \x80 in a pattern (\x{80} is a character)")
}
