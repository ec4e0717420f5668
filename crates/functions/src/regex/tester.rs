//! Tests whether a text has a match, with preemption points if that may take long.

use std::cell::{Cell, OnceCell, RefCell};

use datafusion::common::{DataFusionError, Result};
use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{Config, WhichCaptures};
use regex_syntax::hir::{Hir, HirKind};

use super::syntax::{create_pattern_error, reserve_tree_memory};
use crate::deadline::check_cancellation;

/// A search takes at worst one step, of some nanoseconds, for each byte and position of the pattern.
const MAX_UNINTERRUPTED_STEP_COUNT: usize = 1 << 25;
const MAX_UNCHECKED_STEP_COUNT: usize = 1 << 18;

/// Runs a lazy automaton byte by byte, where the library's search would have no preemption point.
pub(super) struct Tester {
    pattern: String,
    position_count: usize,
    automaton: OnceCell<(DFA, RefCell<Cache>)>,
    /// The steps that searches may have taken since the last preemption point.
    step_count: Cell<usize>,
    error: Cell<Option<DataFusionError>>,
}

impl Tester {
    /// `position_count` is the result of [`count_positions`] for `pattern`.
    pub(super) fn new(pattern: &str, position_count: usize) -> Self {
        let (automaton, step_count, error) = Default::default();
        Self { pattern: pattern.to_owned(), position_count, automaton, step_count, error }
    }

    /// Returns `input` unless it is known to have no match. It is for an iterator of matches, which
    /// also ends at an error: its consumer must call [`Self::take_error`].
    pub(super) fn filter_input<'a>(&self, input: Input<'a>) -> Option<Input<'a>> {
        let has_match = self.test_long_input(&input).map_err(|it| self.error.set(Some(it))).ok()?;
        (has_match != Some(false)).then_some(input)
    }

    pub(super) fn take_error(&self) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }

    /// Returns whether `input` has a match. `None` leaves that to the library: the search is short,
    /// or needs a word boundary in text that is not ASCII. `input` extends to the end of its text.
    pub(super) fn test_long_input(&self, input: &Input) -> Result<Option<bool>> {
        let bytes = &input.haystack()[input.start()..];
        let step_count = bytes.len().saturating_mul(self.position_count);
        self.step_count.update(|it| it.saturating_add(step_count.max(bytes.len())));
        if self.step_count.get() > MAX_UNCHECKED_STEP_COUNT {
            self.step_count.set(0);
            check_cancellation()?;
        }
        if step_count <= MAX_UNINTERRUPTED_STEP_COUNT {
            return Ok(None);
        }
        let (automaton, cache) = self.load_automaton()?;
        let cache = &mut cache.borrow_mut();
        let Ok(mut state) = automaton.start_state_forward(cache, input) else { return Ok(None) };
        for chunk in bytes.chunks(MAX_UNCHECKED_STEP_COUNT.div_ceil(self.position_count)) {
            check_cancellation()?;
            for &byte in chunk {
                state = automaton.next_state(cache, state, byte).map_err(create_pattern_error)?;
                if state.is_tagged() {
                    return Ok((!state.is_quit()).then(|| state.is_match()));
                }
            }
        }
        Ok(Some(automaton.next_eoi_state(cache, state).map_err(create_pattern_error)?.is_match()))
    }

    fn load_automaton(&self) -> Result<&(DFA, RefCell<Cache>)> {
        if let Some(loaded) = self.automaton.get() {
            return Ok(loaded);
        }
        let _charge = reserve_tree_memory(&self.pattern)?;
        let automaton = DFA::builder()
            .configure(DFA::config().unicode_word_boundary(true).skip_cache_capacity_check(true))
            .thompson(Config::new().which_captures(WhichCaptures::None))
            .build(&self.pattern)
            .map_err(create_pattern_error)?;
        let cache = automaton.create_cache().into();
        Ok(self.automaton.get_or_init(|| (automaton, cache)))
    }
}

/// Bounds the steps of a search for each byte of its text.
pub(super) fn count_positions(tree: &Hir) -> usize {
    // The library searches for literals in linear time.
    if tree.properties().is_alternation_literal() { 0 } else { count_leaves(tree) }
}

/// Counts the characters and classes of `tree`, with each counted repetition written out.
fn count_leaves(tree: &Hir) -> usize {
    match tree.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Repetition(repetition) => {
            let count = repetition.max.unwrap_or(repetition.min).max(1);
            count_leaves(&repetition.sub).saturating_mul(count as usize)
        }
        other => other.subs().iter().map(count_leaves).fold(0, usize::saturating_add).max(1),
    }
}
