//! Trino's regular expressions, which have Java's syntax and take the first alternative that matches.

use std::sync::Arc;

use arrow::array::{ListBuilder, StringViewBuilder};
use datafusion::common::Result;
use itertools::Itertools;
use regex_automata::Input;
use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::util::primitives::NonMaxUsize;

use super::lookarounds::{Lookarounds, inline_lookarounds};
use super::read_option;
use super::syntax::{create_pattern_error, create_syntax_error, reserve_tree_memory};
use super::tester::{Tester, count_positions};
use crate::result_size::GrowingResult;
use crate::{Arguments, Kernel, get_row};

/// `(text, pattern, group number) -> text`: that group of the first match.
pub const EXTRACT: Kernel = Kernel::new("pg.regexp_extract", |arguments| {
    let mut results = StringViewBuilder::new();
    for_each_row(arguments, |groups| {
        results.append_option(groups.and_then(|it| it.next()?));
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
});
/// `(text, pattern, group number) -> text[]`: that group of each match.
pub const EXTRACT_ALL: Kernel = Kernel::new("pg.regexp_extract_all", |arguments| {
    let mut results = ListBuilder::new(StringViewBuilder::new());
    let mut size = GrowingResult::new("regexp_extract_all");
    for_each_row(arguments, |groups| {
        let is_valid = groups.is_some();
        for group in groups.into_iter().flatten() {
            size.add_text(group.unwrap_or_default())?;
            results.values().append_option(group);
        }
        results.append(is_valid);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
});

pub(crate) struct Pattern {
    regex: Regex,
    tester: Tester,
    lookarounds: Lookarounds,
    /// Java's `$` also matches before a final newline, which needs a lookahead.
    has_end_anchor: bool,
}

impl Pattern {
    pub(crate) fn compile(source: &str) -> Result<Self> {
        let (mut pattern, mut characters) = (String::new(), source.chars().peekable());
        let (mut class_depth, mut has_end_anchor) = (0_usize, false);
        let mut is_in_count = false;
        while let Some(character) = characters.next() {
            let ends_count = is_in_count && character == '}';
            is_in_count = character == '{' || is_in_count && matches!(character, '0'..='9' | ',');
            match character {
                '\\' => {
                    let name = characters.next();
                    write_escape(&mut pattern, name);
                    if matches!(name, Some('p' | 'P' | 'x')) && characters.peek() == Some(&'{') {
                        pattern.extend(characters.by_ref().take_while_inclusive(|it| *it != '}'));
                    }
                    continue;
                }
                '[' => class_depth += 1,
                ']' => class_depth = class_depth.saturating_sub(1),
                '$' if class_depth == 0 => has_end_anchor = true,
                '*' | '+' | '?' if class_depth == 0 && characters.peek() == Some(&'+') => {
                    return Err(create_syntax_error("a possessive quantifier"));
                }
                '}' if class_depth == 0 && ends_count && characters.peek() == Some(&'+') => {
                    return Err(create_syntax_error("a possessive quantifier"));
                }
                // The library has these operators of sets, and Java does not.
                '-' | '~' if class_depth > 0 && characters.peek() == Some(&character) => {
                    return Err(create_syntax_error(format!("{character}{character} in a class")));
                }
                _ => {}
            }
            pattern.push(character);
        }
        let _charge = reserve_tree_memory(&pattern)?;
        let (pattern, lookarounds) = inline_lookarounds(pattern);
        let tree = regex_syntax::parse(&pattern).map_err(create_syntax_error)?;
        super::check_group_memory(&tree)?;
        let regex = Regex::builder().build_from_hir(&tree).map_err(create_syntax_error)?;
        let tester = Tester::new(&pattern, count_positions(&tree));
        Ok(Self {
            regex,
            tester,
            lookarounds,
            has_end_anchor: has_end_anchor && !source.starts_with("(?m)"),
        })
    }

    /// Passes the matches in `text` to `consume`.
    pub(crate) fn apply<T>(
        &self,
        text: &str,
        consume: impl FnOnce(&mut dyn Iterator<Item = Captures>) -> T,
    ) -> Result<T> {
        if self.has_end_anchor && text.ends_with('\n') {
            return Err(create_syntax_error(r"$ on text that ends with a newline; use \z or (?m)"));
        }
        let result = consume(&mut self.find_matches(text));
        self.tester.take_error().map(|()| result)
    }

    /// Unlike the library's iterator, yields an empty match that directly follows another match.
    fn find_matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Captures> + 'a {
        let (mut position, Lookarounds { leading_bytes, has_end_marker }) =
            (Some(0_usize), self.lookarounds);
        std::iter::from_fn(move || {
            let input = self
                .tester
                .filter_input(Input::new(text).range(position?.saturating_sub(leading_bytes)..))?;
            let mut captures = self.regex.create_captures();
            self.regex.search_captures(&input, &mut captures);
            let slots = captures.slots_mut();
            slots[0] = NonMaxUsize::new(slots[0]?.get() + leading_bytes);
            if has_end_marker {
                slots[1] = slots[slots.len() - 1];
            }
            position = super::find_next_position(text, captures.get_group(0)?);
            Some(captures)
        })
    }
}

/// Java's classes of digits, spaces and word characters hold only ASCII.
fn write_escape(pattern: &mut String, escaped: Option<char>) {
    let class = match escaped.map(|it| it.to_ascii_lowercase()) {
        Some('d') => "digit",
        Some('s') => "space",
        Some('w') => "word",
        Some('<' | '>') => return pattern.extend(escaped),
        _ => return pattern.extend(std::iter::once('\\').chain(escaped)),
    };
    let negation = if escaped.is_some_and(char::is_uppercase) { "^" } else { "" };
    pattern.extend(["[[:", negation, class, ":]]"]);
}

/// Calls `visit` for each row with the selected group of each match, unless an argument is NULL.
fn for_each_row(
    arguments: &Arguments,
    mut visit: impl FnMut(Option<&mut dyn Iterator<Item = Option<&str>>>) -> Result<()>,
) -> Result<()> {
    let (texts, numbers) = (arguments.get_text_columns()?, read_option(arguments, 2, "group", 0)?);
    arguments.for_each_compiled(1, Pattern::compile, |row, pattern| {
        let (Some([text]), Some(pattern), Some(number)) =
            (get_row(&texts, row), pattern, numbers[row])
        else {
            return visit(None);
        };
        if number >= pattern.regex.captures_len() {
            return Err(create_pattern_error(format!("there is no group {number}")));
        }
        let get_group = |captures: Captures| captures.get_group(number).map(|span| &text[span]);
        pattern.apply(text, |matches| visit(Some(&mut matches.map(get_group))))?
    })
}
