//! Bounds the parser's backtracking, and lets a query's account stop it.
//!
//! The parser reads some constructs twice, so nesting them takes exponential time. It passes no state
//! to its dialect, so the count is a thread-local.

use std::cell::Cell;

use datafusion::sql::sqlparser::parser::ParserError;
use shoal_core::{Error, ErrorKind, Result, check_preemption};

/// A step is the start of an expression. Without backtracking a token takes at most one.
const MAX_STEPS_PER_TOKEN: usize = 16;
const BASE_STEP_COUNT: usize = 10_000;

thread_local! {
    static REMAINING_STEP_COUNT: Cell<Option<usize>> = const { Cell::new(None) };
}

struct RestoreGuard(Option<usize>);

impl Drop for RestoreGuard {
    fn drop(&mut self) {
        REMAINING_STEP_COUNT.set(self.0);
    }
}

/// Runs `parse` on a statement of `token_count` tokens.
pub(super) fn run_with_step_limit<T>(
    token_count: usize,
    parse: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let step_count = BASE_STEP_COUNT + token_count * MAX_STEPS_PER_TOKEN;
    let _guard = RestoreGuard(REMAINING_STEP_COUNT.replace(Some(step_count)));
    let outcome = parse();
    check_preemption()?;
    if REMAINING_STEP_COUNT.get() == Some(0) {
        let message = format!(
            "parsing the statement takes more than {step_count} steps: it has a syntax error or an \
             ambiguous construct in deeply nested expressions"
        );
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    outcome
}

/// Fails with the one error after which the parser tries no alternative.
pub(super) fn count_step() -> Result<(), ParserError> {
    let Some(count) = REMAINING_STEP_COUNT.get() else { return Ok(()) };
    if count == 0 || check_preemption().is_err() {
        return Err(ParserError::RecursionLimitExceeded);
    }
    REMAINING_STEP_COUNT.set(Some(count - 1));
    Ok(())
}
