//! The functions of regular expressions that PostgreSQL's dialect does not share.

use std::sync::LazyLock;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;

use super::pattern_syntax::translate_pattern;
use super::value::Value;
use super::{create_argument_error, create_unsupported_error, expect_count, map_rows};
use crate::regex::java::Pattern;
use crate::result_size::{GrowingResult, check_allocation, check_result_bytes};
use crate::{Arguments, Kernel};

/// Matches `[:name:]`, or `[:` within a bracket. `[:.]` is an ordinary bracket, and an escaped `[` opens none.
static POSIX_CLASS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(^|[^\\])(\\\\)*\[(:[^\]]*:\]|[^\]]*\[:)").expect("the pattern is valid")
});

type Matches<'a> = &'a mut dyn Iterator<Item = Captures>;

/// The first two arguments are the text and the pattern.
pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("check_pattern", |[pattern]| match POSIX_CLASS.is_match(pattern.as_text()) {
        true => return Err(create_unsupported_error("a POSIX class in a pattern")),
        false => translate_pattern(pattern.as_text())?,
    }),
    Kernel::new("pg.trino_regexp_like", |it| {
        map_matches(it, |_, matches, _| Ok(matches.next().is_some().into()))
    }),
    Kernel::new("pg.trino_regexp_count", |it| {
        map_matches(it, |_, matches, _| Ok(matches.count().into()))
    }),
    // `(…, occurrence)`: the position of that match, or -1.
    Kernel::new("pg.trino_regexp_position", |it| {
        map_matches(it, |text, matches, values| {
            let span = matches
                .nth(expect_count(&values[0], "occurrence", 1)? - 1)
                .and_then(|it| it.get_group(0));
            Ok(span
                .filter(|_| !text.is_empty())
                .map_or(-1, |it| text[..it.start].chars().count() as i64 + 1)
                .into())
        })
    }),
    Kernel::new("pg.trino_regexp_split", |it| {
        map_matches(it, |text, matches, _| {
            let mut start = 0;
            let spans = matches
                .filter_map(|it| it.get_group(0))
                .map(|it| it.range())
                .chain(std::iter::once(text.len()..0));
            let parts =
                spans.map(|span| &text[std::mem::replace(&mut start, span.end)..span.start]);
            collect_elements("regexp_split", parts.map(Value::from))
        })
    }),
    // The groups of each match.
    Kernel::new("pg.trino_regexp_groups", |it| {
        map_matches(it, |text, matches, _| {
            let groups = matches.map(|captures| {
                Value::from_iter(captures.iter().skip(1).map(|group| group.map(|span| &text[span])))
            });
            collect_elements("the list of a pattern's matches", groups)
        })
    }),
    // `(…, replacement)`.
    Kernel::new("pg.trino_regexp_replace", |it| {
        map_matches(it, |text, matches, values| {
            let (mut output, mut start) = (String::new(), 0);
            for (span, captures) in matches.filter_map(|it| Some((it.get_group(0)?, it))) {
                output += &text[std::mem::replace(&mut start, span.end)..span.start];
                write_replacement(&mut output, values[0].as_text(), text, &captures)?;
                check_allocation("regexp_replace", output.len())?;
            }
            Ok((output + &text[start..]).into())
        })
    }),
];

fn collect_elements(
    function_name: &'static str,
    elements: impl Iterator<Item = Value>,
) -> Result<Value> {
    let mut result = GrowingResult::new(function_name);
    elements.map(|it| result.add_bytes(it.estimate_size_bytes()).map(|()| it)).collect()
}

fn map_matches(
    arguments: &Arguments,
    consume: fn(&str, Matches, &[Value]) -> Result<Value>,
) -> Result<ArrayRef> {
    let mut compiled: Option<(Value, Pattern)> = None;
    map_rows(arguments, true, &mut |values| {
        compiled.take_if(|it| it.0 != values[1]);
        let (_, pattern) = match &mut compiled {
            Some(compiled) => compiled,
            slot => slot.insert((values[1].clone(), Pattern::compile(values[1].as_text())?)),
        };
        pattern.apply(values[0].as_text(), |matches| {
            consume(values[0].as_text(), matches, &values[2..])
        })?
    })
}

/// Expands `$1`, `${name}` and the backslashes of `replacement`.
fn write_replacement(
    output: &mut String,
    replacement: &str,
    text: &str,
    captures: &Captures,
) -> Result<()> {
    let create_error = || {
        create_argument_error(format!("the replacement {replacement:?} is invalid for its pattern"))
    };
    let mut rest = replacement;
    while let Some(index) = rest.find(['$', '\\']) {
        *output += &rest[..index];
        let (is_escape, operand) = (rest[index..].starts_with('\\'), &rest[index + 1..]);
        let first_length = operand.chars().next().ok_or_else(create_error)?.len_utf8();
        let group = match operand.strip_prefix('{').and_then(|it| it.split_once('}')) {
            _ if is_escape => {
                *output += &operand[..first_length];
                rest = &operand[first_length..];
                continue;
            }
            Some((name, _)) => captures
                .group_info()
                .to_index(Default::default(), name)
                .map(|it| (it, name.len() + 2)),
            // The longest number that is a group.
            None => (1..=operand.len())
                .map_while(|length| {
                    Some((
                        operand
                            .get(..length)?
                            .parse()
                            .ok()
                            .filter(|it| *it < captures.group_len())?,
                        length,
                    ))
                })
                .last(),
        };
        let (number, length) = group.ok_or_else(create_error)?;
        *output += captures.get_group(number).map_or("", |span| &text[span]);
        check_result_bytes("regexp_replace", output.len())?;
        rest = &operand[length..];
    }
    *output += rest;
    Ok(())
}
