//! Regular expressions with PostgreSQL's syntax and its rule that the longest match wins.

mod cache;
mod groups;
pub mod java;
mod lookarounds;
mod similar;
mod syntax;
mod tester;

use std::sync::{Arc, Mutex};

use arrow::array::{Array, ArrayRef, BooleanArray, Int32Builder, ListBuilder, StringViewBuilder};
use arrow::datatypes::Int32Type;
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;
use regex_automata::meta::{Config, Regex};
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_automata::{Anchored, Input, MatchKind, Span};
use regex_syntax::hir::Hir;
use shoal_core::ErrorKind;

use self::cache::compile_column_pattern;
use self::groups::Node;
use self::syntax::{
    create_pattern_error, create_syntax_error, reserve_tree_memory, split_similar_pattern,
    translate_pattern,
};
use self::tester::{Tester, count_positions};
use super::{Arguments, Kernel};
use crate::deadline::check_cancellation;
use crate::error::wrap_error;
use crate::result_size::{GrowingResult, MAX_RESULT_BYTES, check_free_memory, check_result_bytes};

/// A Unicode class that is repeated 255 times, which PostgreSQL allows, exceeds the default of 10 MiB.
const MAX_COMPILED_BYTES: usize = 32 << 20;
const MAX_UNCHECKED_GROUP_COUNT: usize = 16;
const MAX_SIMPLE_PATTERN_BYTES: usize = 4 << 10;
const MAX_SIMPLE_POSITION_COUNT: usize = 256;

/// `(text, result of TRANSLATE) -> boolean`: `~` for a pattern that [`is_large`], or that is not
/// a constant that [`is_simple`].
pub const TEST: Kernel = Kernel::new_null_preserving("pg.regexp_test", test_rows);
/// `(pattern, flags) -> text`: the pattern for DataFusion's operators, which only test for a match.
pub const TRANSLATE: Kernel = Kernel::new("pg.translate_regex", |arguments| {
    arguments.map_texts(|[pattern, flags]| {
        let pattern = translate_pattern(pattern, flags)?.pattern;
        // DataFusion rewrites a pattern without groups to LIKE, and forgets to escape a backslash.
        Ok(Some(if pattern.contains(r"\\") { pattern + "()" } else { pattern }))
    })
});
/// `(pattern of SIMILAR TO, escape) -> text`: an equivalent regular expression.
pub const TRANSLATE_SIMILAR: Kernel = Kernel::new("pg.translate_similar", |arguments| {
    arguments.map_texts(|[pattern, escape]| {
        let parts = split_similar_pattern(pattern, escape.chars().next());
        Ok(Some(format!("^(?:{})$", parts.join(")(?:"))))
    })
});
/// `(text, pattern of SIMILAR TO, escape) -> text`: what matches between the pattern's separators.
pub const SIMILAR_SUBSTRING: Kernel =
    Kernel::new("pg.similar_substring", similar::extract_substrings);
/// `(text, pattern, flags, replacement, start, match number) -> text`. The match number 0 stands
/// for all matches, as the flag `g` does.
pub const REPLACE: Kernel = Kernel::new("pg.regexp_replace", replace_matches);
/// `(text, pattern, flags) -> text[]`: the groups of the first match, or else the whole match.
pub const MATCH: Kernel = Kernel::new("pg.regexp_match", |arguments| {
    let mut results = ListBuilder::new(StringViewBuilder::new());
    for_each_row(arguments, |_, row| {
        results.append_option(row.and_then(|(text, pattern)| {
            Some(list_group_texts(text, pattern.find_matches(text).next()?))
        }));
    })?;
    Ok(Arc::new(results.finish()))
});
/// `(text, pattern, flags) -> text[][]`: as [`MATCH`], and for every match with the flag `g`.
pub const MATCHES: Kernel = Kernel::new("pg.regexp_matches", |arguments| {
    let mut results = ListBuilder::new(ListBuilder::new(StringViewBuilder::new()));
    let mut size = GrowingResult::new("the list of a pattern's matches");
    try_for_each_row(arguments, |_, row| {
        if let Some((text, pattern)) = row {
            for groups in
                pattern.find_matches(text).take(if pattern.is_global { usize::MAX } else { 1 })
            {
                for group in list_group_texts(text, groups) {
                    size.add_text(group.unwrap_or_default())?;
                    results.values().values().append_option(group);
                }
                results.values().append(true);
            }
        }
        results.append(row.is_some());
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
});
/// `(text, pattern, flags, start) -> integer`.
pub const COUNT: Kernel =
    Kernel::new("pg.regexp_count", |arguments| {
        let (starts, mut results) = (read_option(arguments, 3, "start", 1)?, Int32Builder::new());
        for_each_row(arguments, |index, row| {
            results.append_option(row.zip(starts[index]).map(|((text, pattern), start)| {
                pattern.find_matches_from(text, start).count() as i32
            }));
        })?;
        Ok(Arc::new(results.finish()))
    });
/// `(text, pattern, flags, start, match number, group number) -> text`.
pub const SUBSTRING: Kernel = Kernel::new("pg.regexp_substr", |arguments| {
    let mut results = StringViewBuilder::new();
    for_each_selected_group(arguments, |_, row| {
        results.append_option(row.and_then(|(text, span)| Some(&text[span?])));
    })?;
    Ok(Arc::new(results.finish()))
});
/// As [`SUBSTRING`], then `(0 or 1) -> integer`: the position of the group's start or end, or 0.
pub const POSITION: Kernel = Kernel::new("pg.regexp_instr", |arguments| {
    let (sides, mut results) = (read_option(arguments, 6, "endoption", 0)?, Int32Builder::new());
    for_each_selected_group(arguments, |index, row| {
        results.append_option(row.zip(sides[index]).map(|((text, span), side)| {
            let offset = span.map(|span| if side == 0 { span.start } else { span.end });
            offset.map_or(0, |offset| text[..offset].chars().count() as i32 + 1)
        }));
    })?;
    Ok(Arc::new(results.finish()))
});
/// `(text, pattern, flags) -> text[]`.
pub const SPLIT: Kernel = Kernel::new("pg.regexp_split", |arguments| {
    let mut results = ListBuilder::new(StringViewBuilder::new());
    let mut size = GrowingResult::new("regexp_split");
    try_for_each_row(arguments, |_, row| {
        if let Some((text, pattern)) = row {
            let mut start = 0;
            for span in pattern.find_matches(text).filter_map(|groups| groups[0]) {
                // An empty match at either end, or right after another match, divides nothing.
                if span.end > start && span.start < text.len() {
                    size.add_text(&text[start..span.start])?;
                    results.values().append_value(&text[start..span.start]);
                    start = span.end;
                }
            }
            results.values().append_value(&text[start..]);
        }
        results.append(row.is_some());
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
});

struct Pattern {
    tester: Tester,
    /// Finds where a match starts. Of several matches there, it takes the first alternative.
    first: Regex,
    /// Finds the longest match at a given start, unless the pattern is non-greedy.
    longest: Option<Regex>,
    /// Divides a match among the groups, if `longest` could divide it in another way.
    groups: Option<Node>,
    is_global: bool,
}

impl Pattern {
    fn compile(pattern: &str, flags: &str) -> Result<Self> {
        let translation = translate_pattern(pattern, flags)?;
        if translation.prefers_longest && translation.prefers_shortest {
            let reason = "a non-greedy quantifier together with a greedy one or an alternation";
            return Err(create_pattern_error(reason));
        }
        let _charge = reserve_tree_memory(&translation.pattern)?;
        let tree = regex_syntax::parse(&translation.pattern).map_err(create_syntax_error)?;
        check_group_memory(&tree)?;
        let build = |kind| build_regex(&tree, create_config().match_kind(kind));
        Ok(Self {
            tester: Tester::new(&translation.pattern, count_positions(&tree)),
            first: build(MatchKind::LeftmostFirst)?,
            longest: translation.prefers_longest.then(|| build(MatchKind::All)).transpose()?,
            groups: if translation.prefers_longest { Node::compile(&tree)? } else { None },
            is_global: translation.is_global,
        })
    }

    /// Yields the span of each match, followed by those of its groups.
    fn find_matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Vec<Option<Span>>> + 'a {
        self.find_matches_from(text, 1)
    }

    /// `start` is the number of a character, from 1.
    fn find_matches_from<'a>(
        &'a self,
        text: &'a str,
        start: usize,
    ) -> impl Iterator<Item = Vec<Option<Span>>> + 'a {
        let mut position =
            text.char_indices().map(|(offset, _)| offset).chain([text.len()]).nth(start - 1);
        std::iter::from_fn(move || {
            let rest = self.tester.filter_input(Input::new(text).range(position?..))?;
            let first = self.first.search(&rest)?;
            let input = Input::new(text).range(first.start()..).anchored(Anchored::Yes);
            let regex = self.longest.as_ref().unwrap_or(&self.first);
            let mut captures = regex.create_captures();
            regex.search_captures(&input, &mut captures);
            let span = captures.get_group(0)?;
            let mut groups: Vec<_> = captures.iter().collect();
            if let Some(root) = &self.groups {
                groups[1..].fill(None);
                root.assign_groups(text, span, &mut groups);
            }
            position = find_next_position(text, span);
            Some(groups)
        })
    }
}

/// Returns whether `pattern`, a result of [`TRANSLATE`], exceeds the default limit on its size.
pub fn is_large(pattern: &str) -> bool {
    let has_count =
        pattern.split('{').skip(1).any(|rest| rest.starts_with(|it: char| it.is_ascii_digit()));
    has_count && Regex::new(pattern).is_err_and(|error| error.size_limit().is_some())
}

/// Returns whether DataFusion's operator may be given `pattern`, a constant result of [`TRANSLATE`].
pub fn is_simple(pattern: &str) -> bool {
    pattern.len() <= MAX_SIMPLE_PATTERN_BYTES
        && (regex_syntax::parse(pattern).ok())
            .is_none_or(|tree| count_positions(&tree) <= MAX_SIMPLE_POSITION_COUNT)
}

/// Tests the rows of one distinct pattern at a time.
fn test_rows(arguments: &Arguments) -> Result<ArrayRef> {
    let [texts, patterns] = arguments.get_text_columns()?;
    let is_constant = matches!(arguments.values[1], ColumnarValue::Scalar(_));
    let mut rows =
        (0..texts.len()).filter(|&it| texts.is_valid(it) && patterns.is_valid(it)).collect_vec();
    if !is_constant {
        rows.sort_by_key(|&row| patterns.value(row));
    }
    let mut results = vec![None; texts.len()];
    for rows in
        rows.chunk_by(|&row, &next| is_constant || patterns.value(row) == patterns.value(next))
    {
        check_cancellation()?;
        let pattern = patterns.value(rows[0]);
        let compile = if is_constant { compile_large_pattern } else { compile_column_pattern };
        let (regex, position_count) = compile(pattern)?;
        let tester = Tester::new(pattern, position_count);
        for &row in rows {
            let input = Input::new(texts.value(row));
            let has_match = tester.test_long_input(&input)?;
            results[row] = Some(has_match.unwrap_or_else(|| regex.is_match(input)));
        }
    }
    Ok(Arc::new(BooleanArray::from(results)))
}

/// Keeps the last result, because a query tests each batch, and compiling may take a second.
fn compile_large_pattern(pattern: &str) -> Result<(Regex, usize)> {
    static LAST_RESULT: Mutex<Option<(String, (Regex, usize))>> = Mutex::new(None);
    let lock_result = || LAST_RESULT.lock().expect("no holder of the lock panics");
    if let Some((_, compiled)) = lock_result().as_ref().filter(|(source, _)| source == pattern) {
        return Ok(compiled.clone());
    }
    let compiled = compile_test(pattern)?;
    *lock_result() = Some((pattern.to_owned(), compiled.clone()));
    Ok(compiled)
}

/// Returns an automaton without groups, and the result of [`count_positions`].
fn compile_test(pattern: &str) -> Result<(Regex, usize)> {
    let _charge = reserve_tree_memory(pattern)?;
    let tree = regex_syntax::parse(pattern).map_err(create_syntax_error)?;
    let config = create_config().which_captures(WhichCaptures::Implicit);
    Ok((build_regex(&tree, config)?, count_positions(&tree)))
}

/// Fails if a search would have no room for the span of each group in each state, of which it keeps
/// two tables. A thread cannot fail or be cancelled while it waits for such a block.
fn check_group_memory(tree: &Hir) -> Result<()> {
    let group_count = tree.properties().explicit_captures_len();
    if group_count <= MAX_UNCHECKED_GROUP_COUNT {
        return Ok(());
    }
    let config = NFA::config().nfa_size_limit(Some(MAX_COMPILED_BYTES));
    let automaton = NFA::compiler().configure(config).build_from_hir(tree);
    let state_count = automaton.map_err(create_pattern_error)?.states().len();
    check_free_memory("a regular expression", 2 * state_count * group_count * size_of::<Span>())
}

/// The lazy DFA also needs the reversed automaton, in which a Unicode class is several times larger.
/// A pattern that is too large for that runs without it.
fn build_regex(tree: &Hir, config: Config) -> Result<Regex> {
    let build = |has_dfa| {
        let config = config.clone().hybrid(has_dfa).dfa(has_dfa);
        Regex::builder().configure(config).build_from_hir(tree).map_err(Box::new)
    };
    let result = match build(true) {
        Err(error) if error.size_limit().is_some() => build(false),
        result => result,
    };
    result.map_err(create_pattern_error)
}

fn create_config() -> Config {
    Regex::config().nfa_size_limit(Some(MAX_COMPILED_BYTES))
}

/// Returns the offset at which the search continues after the match `span`.
fn find_next_position(text: &str, span: Span) -> Option<usize> {
    match span.is_empty() {
        true => text[span.end..].chars().next().map(|next| span.end + next.len_utf8()),
        false => Some(span.end),
    }
}

/// Calls `visit` with each row's index, and its text and pattern unless an argument is NULL.
fn for_each_row(
    arguments: &Arguments,
    mut visit: impl FnMut(usize, Option<(&str, &Pattern)>),
) -> Result<()> {
    try_for_each_row(arguments, |index, row| {
        visit(index, row);
        Ok(())
    })
}

fn try_for_each_row(
    arguments: &Arguments,
    mut visit: impl FnMut(usize, Option<(&str, &Pattern)>) -> Result<()>,
) -> Result<()> {
    let columns = arguments.get_text_columns::<3>()?;
    let mut compiled: Option<([&str; 2], Pattern)> = None;
    for row in 0..arguments.row_count {
        let Some([text, pattern, flags]) = super::get_row(&columns, row) else {
            visit(row, None)?;
            continue;
        };
        if compiled.as_ref().is_none_or(|(source, _)| *source != [pattern, flags]) {
            check_cancellation()?;
            compiled = Some(([pattern, flags], Pattern::compile(pattern, flags)?));
        }
        visit(row, compiled.as_ref().map(|(_, pattern)| (text, pattern)))?;
        compiled.iter().try_for_each(|(_, pattern)| pattern.tester.take_error())?;
    }
    Ok(())
}

/// As [`for_each_row`], with the span that arguments 3 to 5 select in place of the pattern.
fn for_each_selected_group(
    arguments: &Arguments,
    mut visit: impl FnMut(usize, Option<(&str, Option<Span>)>),
) -> Result<()> {
    let starts = read_option(arguments, 3, "start", 1)?;
    let match_numbers = read_option(arguments, 4, "n", 1)?;
    let group_numbers = read_option(arguments, 5, "subexpr", 0)?;
    for_each_row(arguments, |index, row| {
        let selection = row.and_then(|(text, pattern)| {
            let group_number = group_numbers[index]?;
            let groups =
                pattern.find_matches_from(text, starts[index]?).nth(match_numbers[index]? - 1);
            // In a pattern without groups, group 1 is the whole match.
            let span = groups.and_then(|groups| match groups[..] {
                [whole] if group_number == 1 => whole,
                _ => *groups.get(group_number)?,
            });
            Some((text, span))
        });
        visit(index, selection);
    })
}

/// Returns the values of the integer argument at `index`, none of which may be under `minimum`.
fn read_option(
    arguments: &Arguments,
    index: usize,
    name: &str,
    minimum: i32,
) -> Result<Vec<Option<usize>>> {
    let values = arguments.get_primitives::<Int32Type>(index)?;
    if let Some(value) = values.iter().flatten().find(|value| *value < minimum) {
        let message = format!("the parameter {name:?} is {value}, but must be at least {minimum}");
        return Err(wrap_error(ErrorKind::InvalidParameter, message));
    }
    Ok(values.iter().map(|value| value.map(|value| value as usize)).collect())
}

/// Yields the text of each group of a match, or that of the whole match if there are no groups.
fn list_group_texts(text: &str, groups: Vec<Option<Span>>) -> impl Iterator<Item = Option<&str>> {
    let skipped_count = usize::from(groups.len() > 1);
    groups.into_iter().skip(skipped_count).map(|group| group.map(|span| &text[span]))
}

fn replace_matches(arguments: &Arguments) -> Result<ArrayRef> {
    let starts = read_option(arguments, 4, "start", 1)?;
    let match_numbers = read_option(arguments, 5, "n", 0)?;
    let replacements = arguments.get_texts(3)?;
    let (mut results, mut output) = (StringViewBuilder::new(), String::new());
    let mut added_bytes = 0;
    for_each_row(arguments, |index, row| {
        let is_needed = replacements.is_valid(index) && added_bytes <= MAX_RESULT_BYTES;
        let (Some((text, pattern)), Some(position), Some(match_number)) =
            (row.filter(|_| is_needed), starts[index], match_numbers[index])
        else {
            return results.append_null();
        };
        output.clear();
        let max_bytes = text.len() + MAX_RESULT_BYTES - added_bytes;
        let (mut start, match_count) =
            (0, if match_number == 0 || pattern.is_global { usize::MAX } else { 1 });
        let matches =
            pattern.find_matches_from(text, position).skip(match_number.saturating_sub(1));
        for groups in matches.take(match_count) {
            let Some(span) = groups[0] else { break };
            output.push_str(&text[start..span.start]);
            write_replacement(&mut output, replacements.value(index), text, &groups, max_bytes);
            if output.len() > max_bytes {
                added_bytes += output.len() - text.len();
                return;
            }
            start = span.end;
        }
        output.push_str(&text[start..]);
        added_bytes += output.len().saturating_sub(text.len());
        results.append_value(&output);
    })?;
    check_result_bytes("regexp_replace", added_bytes)?;
    Ok(Arc::new(results.finish()))
}

/// `\1` to `\9` stand for a group of the match in `text`, and `\&` for all of it. It stops once
/// `output` is longer than `max_bytes`.
fn write_replacement(
    output: &mut String,
    replacement: &str,
    text: &str,
    groups: &[Option<Span>],
    max_bytes: usize,
) {
    let mut characters = replacement.chars().peekable();
    while let Some(character) = characters.next()
        && output.len() <= max_bytes
    {
        let is_escaped = |next: &char| character == '\\' && matches!(next, '1'..='9' | '&' | '\\');
        match characters.next_if(is_escaped) {
            None | Some('\\') => output.push(character),
            Some(name) => {
                let span = groups.get(name.to_digit(10).unwrap_or(0) as usize).copied().flatten();
                output.extend(span.map(|span| &text[span]));
            }
        }
    }
}
