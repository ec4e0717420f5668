//! Translates PostgreSQL's regular expressions to the syntax of the `regex` crates.
//!
//! What those lack, such as lookahead, passes through and fails to compile.

use std::iter::{self, Peekable};
use std::mem;
use std::ops::RangeInclusive;
use std::str::Chars;

use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use shoal_core::{ErrorKind, MemoryCharge, QueryAccount};

use crate::characters::{to_simple_lowercase, to_simple_uppercase};
use crate::deadline::check_cancellation;
use crate::error::wrap_error;
use crate::result_size::check_free_memory;

type Input<'a> = Peekable<Chars<'a>>;

const ERROR_PREFIX: &str = "invalid or unsupported regular expression";
const TREE_BYTES_PER_BYTE: usize = 128;
/// What an operator or a small class needs besides. A letter is a class if its case is ignored.
const TREE_BYTES_PER_NODE: usize = 640;
/// A Unicode class has up to about 800 ranges.
const TREE_BYTES_PER_CLASS: usize = 8 << 10;
const MIN_CHARGED_BYTES: usize = 4 << 20;

const LAST_CASED_CHARACTER: char = '\u{1E943}';

/// The escapes that stand for one fixed character.
const CHARACTER_ESCAPES: [(char, char); 9] = [
    ('a', '\x07'),
    ('b', '\x08'),
    ('B', '\\'),
    ('e', '\x1B'),
    ('f', '\x0C'),
    ('n', '\n'),
    ('r', '\r'),
    ('t', '\t'),
    ('v', '\x0B'),
];
/// PostgreSQL's other classes and constraints have the same escapes in the `regex` crates.
const ESCAPES: [(char, &str); 7] = [
    ('m', r"\b{start}"),
    ('M', r"\b{end}"),
    ('w', WORD_CLASS),
    ('W', r"[^\p{Alphabetic}\d_]"),
    ('y', r"\b"),
    ('Y', r"\B"),
    ('Z', r"\z"),
];
/// In the `regex` crates, every named class holds only ASCII. In PostgreSQL, the first three do.
const CLASSES: [(&str, &str); 14] = [
    ("ascii", "[:ascii:]"),
    ("blank", "[:blank:]"),
    ("xdigit", "[:xdigit:]"),
    ("alpha", r"\p{Alphabetic}"),
    ("alnum", r"\p{Alphabetic}\d"),
    ("cntrl", r"\p{Cc}"),
    ("digit", r"\d"),
    ("graph", r"[^\p{Cc}\p{Cn}\s]"),
    ("lower", r"\p{Lowercase}"),
    ("print", r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]"),
    ("punct", r"\p{P}"),
    ("upper", r"\p{Uppercase}"),
    ("space", r"\s"),
    ("word", WORD_CLASS),
];
/// In the `regex` crates, `\w` also holds combining marks and connecting punctuation.
const WORD_CLASS: &str = r"[\p{Alphabetic}\d_]";

#[derive(Default)]
pub(super) struct Translation {
    pub(super) pattern: String,
    /// Set by the flag `g`.
    pub(super) is_global: bool,
    /// Whether the pattern has an alternation or a greedy quantifier.
    pub(super) prefers_longest: bool,
    /// Whether the pattern has a non-greedy quantifier.
    pub(super) prefers_shortest: bool,
    /// Whether `.` and a negated bracket expression exclude a newline.
    excludes_newline: bool,
    ignores_case: bool,
    /// The number of capturing groups so far.
    group_count: usize,
}

/// A member of a bracket expression, or an escape.
enum Atom {
    Character(char),
    /// A class or a constraint, in the syntax of the `regex` crates.
    Syntax(String),
}

pub(super) fn translate_pattern(pattern: &str, flags: &str) -> Result<Translation> {
    let embedded = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'));
    let embedded = embedded.filter(|(flags, _)| flags.chars().all(|it| it.is_ascii_lowercase()));
    let (embedded_flags, pattern) = embedded.unwrap_or(("", pattern));
    let mut translation = Translation::default();
    translation.apply_flags(flags.chars().chain(embedded_flags.chars()))?;
    let mut input = pattern.chars().peekable();
    while let Some(character) = input.next() {
        translation.translate_token(character, &mut input)?;
    }
    // The optimiser may parse a constant before any kernel sees it.
    reserve_tree_memory(&translation.pattern)?;
    Ok(translation)
}

/// Charges the current query for the syntax trees of `pattern`. The `regex` crates build those from
/// small blocks, without a preemption point, and before they apply any size limit.
pub(super) fn reserve_tree_memory(pattern: &str) -> Result<Option<MemoryCharge>> {
    const CONSUMER: &str = "a regular expression";
    let escapes = pattern.split('\\').skip(1);
    let class_count = escapes.filter(|it| it.starts_with(['d', 'D', 'p', 'P', 'w', 'W'])).count();
    let has_case_flag =
        |group: &str| group.bytes().take_while(u8::is_ascii_alphabetic).contains(&b'i');
    let node_count = match pattern.split("(?").skip(1).any(has_case_flag) {
        true => pattern.len() / 2,
        false => pattern.chars().filter(|it| regex_syntax::is_meta_character(*it)).count(),
    };
    let size_bytes = pattern.len() * TREE_BYTES_PER_BYTE
        + node_count * TREE_BYTES_PER_NODE
        + class_count * TREE_BYTES_PER_CLASS;
    check_free_memory(CONSUMER, size_bytes)?;
    // Other threads may be about to use the same free memory.
    let account = QueryAccount::get_current().filter(|_| size_bytes >= MIN_CHARGED_BYTES);
    let charge = account.map(|it| it.reserve_memory(CONSUMER, size_bytes as u64)).transpose();
    charge.map_err(|error| wrap_error(error.kind, error.message))
}

/// Translates each part of a pattern of `SIMILAR TO` to one of PostgreSQL's regular expressions. The
/// parts are separated by an escaped double quote.
pub(super) fn split_similar_pattern(pattern: &str, escape: Option<char>) -> Vec<String> {
    let (mut output, mut characters) = (String::new(), pattern.chars().peekable());
    let (mut parts, mut bracket_depth) = (Vec::new(), 0);
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') if bracket_depth == 0 => parts.push(mem::take(&mut output)),
                escaped => output.extend(escaped.into_iter().flat_map(|next| ['\\', next])),
            },
            '%' if bracket_depth == 0 => output.push_str(".*"),
            '_' if bracket_depth == 0 => output.push('.'),
            '.' | '^' | '$' if bracket_depth == 0 => output.extend(['\\', character]),
            '\\' => output.push_str(r"\\"),
            '[' if bracket_depth == 0 => {
                bracket_depth = 1;
                output.push(character);
                // A `]` that is the first member does not end the brackets.
                for prefix in ['^', ']'].iter().filter(|it| Some(**it) != escape) {
                    output.extend(characters.next_if_eq(prefix));
                }
            }
            _ => {
                bracket_depth += i32::from(character == '[');
                bracket_depth -= i32::from(character == ']' && bracket_depth > 0);
                output.push(character);
            }
        }
    }
    parts.push(output);
    parts
}

pub(super) fn create_pattern_error(reason: impl std::fmt::Display) -> DataFusionError {
    wrap_error(ErrorKind::InvalidParameter, format!("{ERROR_PREFIX}: {reason}"))
}

pub(super) fn create_syntax_error(reason: impl std::fmt::Display) -> DataFusionError {
    wrap_error(ErrorKind::InvalidRegex, format!("{ERROR_PREFIX}: {reason}"))
}

impl Translation {
    fn apply_flags(&mut self, flags: impl Iterator<Item = char>) -> Result<()> {
        let mut anchors_lines = false;
        for flag in flags {
            match flag {
                'g' => self.is_global = true,
                'i' | 'c' => self.ignores_case = flag == 'i',
                'm' | 'n' | 'p' | 's' | 'w' => {
                    self.excludes_newline = matches!(flag, 'm' | 'n' | 'p');
                    anchors_lines = matches!(flag, 'm' | 'n' | 'w');
                }
                _ => return Err(create_pattern_error(format!("flag {flag:?}"))),
            }
        }
        self.pattern.extend(anchors_lines.then_some("(?m)"));
        Ok(())
    }

    fn translate_token(&mut self, character: char, input: &mut Input) -> Result<()> {
        match character {
            '\\' => self.push_atom(self.read_escape(input)?),
            '[' => self.translate_brackets(input)?,
            '.' if !self.excludes_newline => self.pattern.push_str("(?s:.)"),
            '(' => {
                let marker = input.next_if_eq(&'?');
                self.group_count += usize::from(marker.is_none());
                self.pattern.extend(iter::once('(').chain(marker));
                // What follows `(?` is syntax, whose letters have no other case.
                self.pattern.extend(
                    input.peeking_take_while(|it| marker.is_some() && it.is_ascii_alphabetic()),
                );
            }
            '{' if !input.peek().is_some_and(char::is_ascii_digit) => self.pattern.push_str(r"\{"),
            '{' => {
                let bounds: String = input.by_ref().take_while(|&next| next != '}').collect();
                self.pattern.extend(["{", &bounds, "}"]);
                self.translate_preference(input, bounds.contains(','));
            }
            '*' | '+' | '?' => {
                self.pattern.push(character);
                self.translate_preference(input, true);
            }
            _ if !character.is_ascii_punctuation() => self.push_atom(Atom::Character(character)),
            _ => {
                self.prefers_longest |= character == '|';
                self.pattern.push(character);
            }
        }
        Ok(())
    }

    fn translate_preference(&mut self, input: &mut Input, has_choice: bool) {
        let marker = input.next_if_eq(&'?');
        self.pattern.extend(marker);
        self.prefers_shortest |= has_choice && marker.is_some();
        self.prefers_longest |= has_choice && marker.is_none();
    }

    fn translate_brackets(&mut self, input: &mut Input) -> Result<()> {
        self.pattern.push('[');
        if input.next_if_eq(&'^').is_some() {
            self.pattern.push_str(if self.excludes_newline { r"^\n" } else { "^" });
        }
        let mut is_first = true;
        while let Some(character) = input.next() {
            if !mem::take(&mut is_first) && character == ']' {
                self.pattern.push(']');
                break;
            }
            let atom = self.read_member(character, input)?;
            let mut lookahead = input.clone();
            match (atom, lookahead.next(), lookahead.next()) {
                (start, Some('-'), Some(end)) if end != ']' => {
                    *input = lookahead;
                    match (start, self.read_member(end, input)?) {
                        (Atom::Character(start), Atom::Character(end)) => {
                            check_cancellation()?;
                            self.push_range(start, end)
                        }
                        _ => return Err(create_syntax_error("a class is the bound of a range")),
                    }
                }
                (atom, ..) => self.push_atom(atom),
            }
        }
        Ok(())
    }

    /// Reads the member of a bracket expression that starts with `character`.
    fn read_member(&self, character: char, input: &mut Input) -> Result<Atom> {
        match character {
            '\\' => return self.read_escape(input),
            '[' if input.peek().is_some_and(|next| matches!(next, ':' | '.' | '=')) => {}
            _ => return Ok(Atom::Character(character)),
        }
        let class: String = input.by_ref().take_while(|&next| next != ']').collect();
        let name = match class.trim_matches(':') {
            "lower" | "upper" if self.ignores_case => "alpha",
            name => name,
        };
        let entry = CLASSES.iter().find(|(other, _)| *other == name);
        let (_, syntax) = entry.ok_or_else(|| create_syntax_error(format!("class [{class}]")))?;
        Ok(Atom::Syntax((*syntax).to_owned()))
    }

    /// Reads what follows a backslash.
    fn read_escape(&self, input: &mut Input) -> Result<Atom> {
        let letter = input.next().ok_or_else(|| create_syntax_error("a backslash at the end"))?;
        let code = match letter {
            'c' => input.next().map(|next| u32::from(next) & 0x1F),
            _ if let Some((_, it)) =
                CHARACTER_ESCAPES.iter().find(|(other, _)| *other == letter) =>
            {
                Some(u32::from(*it))
            }
            'u' => read_hexadecimal(input, 4..=4),
            'U' => read_hexadecimal(input, 8..=8),
            // All hexadecimal digits that follow belong to the escape, and not only two.
            'x' => read_hexadecimal(input, 1..=usize::MAX),
            '0'..='9' => Some(self.read_octal(letter, input)?),
            _ if let Some((_, syntax)) = ESCAPES.iter().find(|(other, _)| *other == letter) => {
                return Ok(Atom::Syntax((*syntax).to_owned()));
            }
            _ if letter.is_ascii_alphabetic() => return Ok(Atom::Syntax(format!(r"\{letter}"))),
            _ => Some(letter.into()),
        };
        let character = code.and_then(char::from_u32);
        character
            .map(Atom::Character)
            .ok_or_else(|| create_syntax_error(format!(r"escape \{letter}")))
    }

    /// Reads up to three octal digits, unless the digits are the number of a group.
    fn read_octal(&self, first: char, input: &mut Input) -> Result<u32> {
        let rest = input.clone().take_while(char::is_ascii_digit);
        let digits: String = iter::once(first).chain(rest).collect();
        let is_reference = first != '0'
            && (digits.len() == 1 || digits.parse().is_ok_and(|it: usize| it <= self.group_count));
        let code = first.to_digit(8).filter(|_| !is_reference);
        let mut code = code.ok_or_else(|| {
            let message =
                format!(r"the back reference \{digits} of a regular expression is not supported");
            wrap_error(ErrorKind::Unsupported, message)
        })?;
        for digit in digits[1..].chars().take(2).map_while(|it| it.to_digit(8)) {
            if code * 8 + digit <= 0xFF {
                code = code * 8 + digit;
                input.next();
            }
        }
        Ok(code)
    }

    fn push_atom(&mut self, atom: Atom) {
        match atom {
            Atom::Character(character) if self.list_other_cases(character).next().is_some() => {
                self.pattern.push('[');
                self.push_range(character, character);
                self.pattern.push(']');
            }
            Atom::Character(character) => self.push_literal(character),
            Atom::Syntax(syntax) => self.pattern.push_str(&syntax),
        }
    }

    fn push_range(&mut self, start: char, end: char) {
        self.push_literal(start);
        if start != end {
            self.pattern.push('-');
            self.push_literal(end);
        }
        if self.ignores_case {
            let cases =
                (start..=end.min(LAST_CASED_CHARACTER)).flat_map(|it| self.list_other_cases(it));
            let cases = cases.filter(|it| !(start..=end).contains(it)).collect_vec();
            self.pattern.extend(cases);
        }
    }

    /// A character matches its own lower and upper case. The flag `i` of the `regex` crates would also
    /// make `k` match the Kelvin sign, and `s` the long s.
    fn list_other_cases(&self, character: char) -> impl Iterator<Item = char> + use<> {
        let cases = self
            .ignores_case
            .then(|| [to_simple_lowercase(character), to_simple_uppercase(character)]);
        cases.into_iter().flatten().filter(move |other| *other != character)
    }

    fn push_literal(&mut self, character: char) {
        if character.is_ascii_punctuation() && !matches!(character, '<' | '>') {
            self.pattern.push('\\');
        }
        self.pattern.push(character);
    }
}

fn read_hexadecimal(input: &mut Input, lengths: RangeInclusive<usize>) -> Option<u32> {
    let digits: String =
        input.peeking_take_while(char::is_ascii_hexdigit).take(*lengths.end()).collect();
    u32::from_str_radix(&digits, 16).ok().filter(|_| lengths.contains(&digits.len()))
}
