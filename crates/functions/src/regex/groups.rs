//! Divides a match among a pattern's groups by PostgreSQL's rule: from left to right, each part
//! takes the longest text that lets the rest match. The `regex` crates instead take the first
//! alternative that does.

use datafusion::common::Result;
use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::WhichCaptures;
use regex_automata::{Anchored, Input, MatchKind, Span};
use regex_syntax::hir::{Hir, HirKind, Repetition};

use super::syntax::create_pattern_error;

/// Each part of a sequence has an automaton for all later parts, which takes quadratic memory.
const MAX_AUTOMATON_BYTES: usize = 32 << 20;

/// A part of a pattern.
pub(super) enum Node {
    /// It holds no group.
    Plain,
    Group {
        index: usize,
        body: Box<Node>,
    },
    /// Each part, and what must match after it.
    Sequence(Vec<(Part, Matcher)>),
    Alternation(Vec<Part>),
    /// `body*`, of which a group reports the last iteration.
    Iteration {
        body: Box<Part>,
        rest: Matcher,
    },
}

pub(super) struct Part {
    node: Node,
    matcher: Matcher,
}

/// Finds the longest match of a part.
#[derive(Clone)]
pub(super) struct Matcher(Regex);

impl Node {
    /// Returns `None` if both rules divide every match of `pattern` in the same way.
    pub(super) fn compile(pattern: &Hir) -> Result<Option<Self>> {
        let mut compiler = Compiler { automaton_bytes: 0 };
        (has_groups(pattern) && is_ambiguous(pattern))
            .then(|| compiler.compile_node(pattern))
            .transpose()
    }

    /// Sets the spans of the groups in this node, which matches exactly `span` of `text`.
    pub(super) fn assign_groups(&self, text: &str, mut span: Span, groups: &mut [Option<Span>]) {
        match self {
            Self::Plain => {}
            Self::Group { index, body } => {
                groups[*index] = Some(span);
                body.assign_groups(text, span, groups);
            }
            Self::Sequence(parts) => {
                for (part, rest) in parts {
                    let Some(end) = part.matcher.find_split(rest, text, span) else { return };
                    part.node.assign_groups(text, Span { end, ..span }, groups);
                    span.start = end;
                }
            }
            Self::Alternation(parts) => {
                if let Some(part) = parts.iter().find(|part| part.matcher.covers_span(text, span)) {
                    part.node.assign_groups(text, span, groups);
                }
            }
            Self::Iteration { body, rest } => loop {
                match body.matcher.find_split(rest, text, span) {
                    Some(end) if end == span.end => {
                        return body.node.assign_groups(text, span, groups);
                    }
                    Some(end) if end > span.start => span.start = end,
                    _ => return,
                }
            },
        }
    }
}

impl Matcher {
    pub(super) fn compile(pattern: &Hir) -> Result<Self> {
        Compiler { automaton_bytes: 0 }.compile_matcher(pattern)
    }

    pub(super) fn find_end(&self, text: &str, span: Span) -> Option<usize> {
        let input = Input::new(text).span(span).anchored(Anchored::Yes);
        self.0.search_half(&input).map(|found| found.offset())
    }

    pub(super) fn covers_span(&self, text: &str, span: Span) -> bool {
        self.find_end(text, span) == Some(span.end)
    }

    /// Returns the end of the longest match at the start of `span` after which `rest` covers it.
    pub(super) fn find_split(&self, rest: &Self, text: &str, span: Span) -> Option<usize> {
        let mut end = self.find_end(text, span)?;
        while !rest.covers_span(text, Span { start: end, ..span }) {
            let last = text[span.start..end].chars().next_back()?;
            end = self.find_end(text, Span { end: end - last.len_utf8(), ..span })?;
        }
        Some(end)
    }
}

struct Compiler {
    automaton_bytes: usize,
}

impl Compiler {
    fn compile_node(&mut self, pattern: &Hir) -> Result<Node> {
        Ok(match pattern.kind() {
            _ if !has_groups(pattern) => Node::Plain,
            HirKind::Capture(group) => Node::Group {
                index: group.index as usize,
                body: Box::new(self.compile_node(&group.sub)?),
            },
            HirKind::Concat(parts) => self.compile_sequence(parts)?,
            HirKind::Alternation(parts) => Node::Alternation(
                parts.iter().map(|part| self.compile_part(part)).collect::<Result<_>>()?,
            ),
            HirKind::Repetition(repetition) => {
                let others = Hir::repetition(Repetition {
                    min: repetition.min.saturating_sub(1),
                    max: repetition.max.map(|max| max - 1),
                    ..repetition.clone()
                });
                if repetition.min > 0 {
                    // PostgreSQL reads `x{m,n}` as `(?:x{m-1,n-1})x`, with groups only in the last.
                    let last = self.compile_part(&repetition.sub)?;
                    let others =
                        Part { node: Node::Plain, matcher: self.compile_matcher(&others)? };
                    let end = self.compile_matcher(&Hir::empty())?;
                    return Ok(Node::Sequence(vec![(others, last.matcher.clone()), (last, end)]));
                }
                Node::Iteration {
                    body: Box::new(self.compile_part(&repetition.sub)?),
                    rest: self.compile_matcher(&others)?,
                }
            }
            _ => Node::Plain,
        })
    }

    fn compile_sequence(&mut self, parts: &[Hir]) -> Result<Node> {
        let needed_count = parts.iter().rposition(has_groups).map_or(0, |index| index + 1);
        let parts = (0..needed_count).map(|index| {
            let rest = self.compile_matcher(&Hir::concat(parts[index + 1..].to_vec()))?;
            Ok((self.compile_part(&parts[index])?, rest))
        });
        parts.collect::<Result<_>>().map(Node::Sequence)
    }

    fn compile_part(&mut self, pattern: &Hir) -> Result<Part> {
        Ok(Part { node: self.compile_node(pattern)?, matcher: self.compile_matcher(pattern)? })
    }

    fn compile_matcher(&mut self, pattern: &Hir) -> Result<Matcher> {
        let config = super::create_config().match_kind(MatchKind::All);
        let config = config.which_captures(WhichCaptures::Implicit).auto_prefilter(false);
        let regex = Regex::builder().configure(config).build_from_hir(pattern);
        let regex = regex.map_err(create_pattern_error)?;
        self.automaton_bytes += regex.memory_usage();
        if self.automaton_bytes > MAX_AUTOMATON_BYTES {
            let reason = format!("its groups need over {MAX_AUTOMATON_BYTES} bytes of automata");
            return Err(create_pattern_error(reason));
        }
        Ok(Matcher(regex))
    }
}

fn has_groups(pattern: &Hir) -> bool {
    pattern.properties().explicit_captures_len() > 0
}

/// The two rules agree on a sequence of characters, each of which may be repeated.
fn is_ambiguous(pattern: &Hir) -> bool {
    match pattern.kind() {
        HirKind::Alternation(_) => true,
        HirKind::Repetition(repetition) => match repetition.sub.kind() {
            HirKind::Class(_) => false,
            HirKind::Literal(literal) => literal.0.len() > 1,
            _ => true,
        },
        other => other.subs().iter().any(is_ambiguous),
    }
}
