//! `substring(text SIMILAR pattern ESCAPE escape)`.

use std::cell::RefCell;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use regex_automata::Span;
use shoal_core::ErrorKind;

use super::groups::Matcher;
use super::syntax::{
    create_syntax_error, reserve_tree_memory, split_similar_pattern, translate_pattern,
};
use crate::Arguments;
use crate::deadline::check_cancellation;
use crate::error::wrap_error;

/// A pattern whose two separators divide it into a prefix, the result and a suffix.
struct DividedPattern {
    prefix: Matcher,
    result: Matcher,
    result_and_suffix: Matcher,
    suffix: Matcher,
}

impl DividedPattern {
    fn compile(pattern: &str, escape: &str) -> Result<Self> {
        if escape.chars().nth(1).is_some() {
            let message = format!("the escape {escape:?} has more than one character");
            return Err(wrap_error(ErrorKind::InvalidData, message));
        }
        let parts = split_similar_pattern(pattern, escape.chars().next());
        let [prefix, result, suffix] = match &parts[..] {
            [result] => ["", result, ""],
            [prefix, result] => [prefix, result, ""],
            [prefix, result, suffix] => [prefix, result, suffix].map(String::as_str),
            _ => {
                let message = format!("a pattern has over two separators {escape}\"");
                return Err(wrap_error(ErrorKind::InvalidData, message));
            }
        };
        let compile_part = |part: &str| {
            let pattern = translate_pattern(&format!("(?:{part})"), "")?.pattern;
            let _charge = reserve_tree_memory(&pattern)?;
            Matcher::compile(&regex_syntax::parse(&pattern).map_err(create_syntax_error)?)
        };
        Ok(Self {
            prefix: compile_part(prefix)?,
            result: compile_part(result)?,
            result_and_suffix: compile_part(&format!("(?:{result})(?:{suffix})"))?,
            suffix: compile_part(suffix)?,
        })
    }

    /// The prefix takes the shortest text that lets the rest match, and then the result takes the longest.
    fn find_result<'a>(&self, text: &'a str) -> Result<Option<&'a str>> {
        let Some(max_start) = self.prefix.find_end(text, Span::from(0..text.len())) else {
            return Ok(None);
        };
        for start in (0..=max_start).filter(|it| text.is_char_boundary(*it)) {
            check_cancellation()?;
            let rest = Span::from(start..text.len());
            if self.result_and_suffix.covers_span(text, rest)
                && self.prefix.covers_span(text, Span::from(0..start))
            {
                let end = self.result.find_split(&self.suffix, text, rest);
                return Ok(end.map(|end| &text[start..end]));
            }
        }
        Ok(None)
    }
}

pub(super) fn extract_substrings(arguments: &Arguments) -> Result<ArrayRef> {
    let last = RefCell::new(None::<(String, String, DividedPattern)>);
    arguments.map_texts(|[text, pattern, escape]| {
        let mut last = last.borrow_mut();
        let (.., compiled) = match last.take().filter(|it| it.0 == pattern && it.1 == escape) {
            Some(unchanged) => last.insert(unchanged),
            None => {
                let compiled = DividedPattern::compile(pattern, escape)?;
                last.insert((pattern.to_owned(), escape.to_owned(), compiled))
            }
        };
        Ok(compiled.find_result(text)?.map(str::to_owned))
    })
}
