//! Regular expressions with PostgreSQL's syntax and its rule that the longest match wins.

mod groups;
mod syntax;

use std::num::NonZeroUsize;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int32Builder, ListBuilder, StringViewBuilder};
use datafusion::common::Result;
use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, MatchKind, Span};
use shoal_core::ErrorKind;

use self::groups::Node;
use self::syntax::{create_pattern_error, translate_pattern, translate_similar_pattern};
use super::{Arguments, Kernel};
use crate::error::wrap_error;
use crate::result_size::{MAX_RESULT_BYTES, check_result_bytes};

/// `(pattern, flags) -> text`: the pattern for DataFusion's operators, which only test for a match.
pub(crate) const TRANSLATE: Kernel = Kernel::new("pg.translate_regex", |arguments| {
    arguments.map_texts(|[pattern, flags]| {
        let pattern = translate_pattern(pattern, flags)?.pattern;
        // DataFusion rewrites a pattern without groups to LIKE, and forgets to escape a backslash.
        Ok(Some(if pattern.contains(r"\\") { pattern + "()" } else { pattern }))
    })
});
/// `(pattern of SIMILAR TO, escape) -> text`: an equivalent regular expression.
pub(crate) const TRANSLATE_SIMILAR: Kernel = Kernel::new("pg.translate_similar", |arguments| {
    arguments.map_texts(|[pattern, escape]| {
        Ok(Some(translate_similar_pattern(pattern, escape.chars().next())))
    })
});
/// `(text, pattern, flags, replacement) -> text`.
pub(crate) const REPLACE: Kernel = Kernel::new("pg.regexp_replace", replace_matches);
/// `(text, pattern, flags) -> text[]`: the groups of the first match, or else the whole match.
pub(crate) const MATCH: Kernel = Kernel::new("pg.regexp_match", |arguments| {
    let mut results = ListBuilder::new(StringViewBuilder::new());
    for_each_row(arguments, |_, row| {
        results.append_option(row.and_then(|(text, pattern)| {
            let groups = pattern.find_matches(text).next()?;
            let skipped_count = usize::from(groups.len() > 1);
            Some(groups.into_iter().skip(skipped_count).map(|group| group.map(|span| &text[span])))
        }));
    })?;
    Ok(Arc::new(results.finish()))
});
/// `(text, pattern, flags, position of the first character as text) -> integer`.
pub(crate) const COUNT: Kernel = Kernel::new("pg.regexp_count", |arguments| {
    let parse_position = |text: &str| {
        text.parse::<NonZeroUsize>().map_err(|_| {
            let message = format!("the start of regexp_count is {text}, but must be positive");
            wrap_error(ErrorKind::InvalidParameter, message)
        })
    };
    let positions = arguments.get_texts(3)?;
    let positions = positions.iter().map(|text| text.map(parse_position).transpose());
    let positions = positions.collect::<Result<Vec<_>>>()?;
    let mut results = Int32Builder::new();
    for_each_row(arguments, |index, row| {
        results.append_option(row.zip(positions[index]).map(|((text, pattern), position)| {
            let mut offsets = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
            pattern.find_matches_from(text, offsets.nth(position.get() - 1)).count() as i32
        }));
    })?;
    Ok(Arc::new(results.finish()))
});
/// `(text, pattern, flags) -> text[]`.
pub(crate) const SPLIT: Kernel = Kernel::new("pg.regexp_split", |arguments| {
    let mut results = ListBuilder::new(StringViewBuilder::new());
    for_each_row(arguments, |_, row| {
        if let Some((text, pattern)) = row {
            let mut start = 0;
            for span in pattern.find_matches(text).filter_map(|groups| groups[0]) {
                // An empty match at either end, or right after another match, divides nothing.
                if span.end > start && span.start < text.len() {
                    results.values().append_value(&text[start..span.start]);
                    start = span.end;
                }
            }
            results.values().append_value(&text[start..]);
        }
        results.append(row.is_some());
    })?;
    Ok(Arc::new(results.finish()))
});

struct Pattern {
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
        let build = |kind| {
            let mut builder = Regex::builder();
            let result =
                builder.configure(Regex::config().match_kind(kind)).build(&translation.pattern);
            result.map_err(|error| match error.syntax_error() {
                Some(cause) => create_pattern_error(cause),
                None => create_pattern_error(error),
            })
        };
        Ok(Self {
            first: build(MatchKind::LeftmostFirst)?,
            longest: translation.prefers_longest.then(|| build(MatchKind::All)).transpose()?,
            groups: if translation.prefers_longest {
                Node::compile(&translation.pattern)?
            } else {
                None
            },
            is_global: translation.is_global,
        })
    }

    /// Yields the span of each match, followed by those of its groups.
    fn find_matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Vec<Option<Span>>> + 'a {
        self.find_matches_from(text, Some(0))
    }

    fn find_matches_from<'a>(
        &'a self,
        text: &'a str,
        mut position: Option<usize>,
    ) -> impl Iterator<Item = Vec<Option<Span>>> + 'a {
        std::iter::from_fn(move || {
            let first = self.first.search(&Input::new(text).range(position?..))?;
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
            position = match span.is_empty() {
                true => text[span.end..].chars().next().map(|next| span.end + next.len_utf8()),
                false => Some(span.end),
            };
            Some(groups)
        })
    }
}

/// Calls `visit` with each row's index, and its text and pattern unless an argument is NULL.
fn for_each_row(
    arguments: &Arguments,
    mut visit: impl FnMut(usize, Option<(&str, &Pattern)>),
) -> Result<()> {
    let columns = arguments.get_text_columns::<3>()?;
    let mut compiled: Option<([&str; 2], Pattern)> = None;
    for row in 0..arguments.row_count {
        let Some([text, pattern, flags]) = super::get_row(&columns, row) else {
            visit(row, None);
            continue;
        };
        if compiled.as_ref().is_none_or(|(source, _)| *source != [pattern, flags]) {
            compiled = Some(([pattern, flags], Pattern::compile(pattern, flags)?));
        }
        visit(row, compiled.as_ref().map(|(_, pattern)| (text, pattern)));
    }
    Ok(())
}

fn replace_matches(arguments: &Arguments) -> Result<ArrayRef> {
    let replacements = arguments.get_texts(3)?;
    let (mut results, mut output) = (StringViewBuilder::new(), String::new());
    let mut added_bytes = 0;
    for_each_row(arguments, |index, row| {
        let is_needed = replacements.is_valid(index) && added_bytes <= MAX_RESULT_BYTES;
        let Some((text, pattern)) = row.filter(|_| is_needed) else {
            return results.append_null();
        };
        output.clear();
        let max_bytes = text.len() + MAX_RESULT_BYTES - added_bytes;
        let (mut start, match_count) = (0, if pattern.is_global { usize::MAX } else { 1 });
        for groups in pattern.find_matches(text).take(match_count) {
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
