//! Limits the retries that one node sends to one service, and spreads them in time.

use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const TOKENS_PER_RETRY: u32 = 2;
/// A service that fails every request gets 1.5 requests for each operation.
const TOKENS_PER_OPERATION: u32 = 1;
/// A service that answers one request in five gets all the retries that its operations need.
const TOKENS_PER_ANSWER: u32 = 4 * TOKENS_PER_RETRY;
const MAX_TOKENS: u32 = 100 * TOKENS_PER_RETRY;
/// Without tokens, one retry in this interval detects the end of an outage.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The retries that all operations on one service share.
#[derive(Debug)]
pub struct RetryBudget(Mutex<State>);

#[derive(Debug)]
struct State {
    token_count: u32,
    last_retry_uptime: Duration,
    generator: Xoshiro256PlusPlus,
}

impl RetryBudget {
    /// Creates a full budget. `jitter_seed` must differ between nodes.
    pub fn new(jitter_seed: u64) -> Self {
        Self(Mutex::new(State {
            token_count: MAX_TOKENS,
            last_retry_uptime: Duration::ZERO,
            generator: Xoshiro256PlusPlus::seed_from_u64(jitter_seed),
        }))
    }

    pub(crate) fn record_operation(&self) {
        self.add_tokens(TOKENS_PER_OPERATION);
    }

    pub(crate) fn record_answer(&self) {
        self.add_tokens(TOKENS_PER_ANSWER);
    }

    /// Returns whether a retry may be sent at `uptime`, and if so charges it.
    pub(crate) fn try_charge_retry(&self, uptime: Duration) -> bool {
        let mut state = self.0.lock();
        let is_permitted = state.token_count >= TOKENS_PER_RETRY
            || uptime >= state.last_retry_uptime + PROBE_INTERVAL;
        if is_permitted {
            state.token_count = state.token_count.saturating_sub(TOKENS_PER_RETRY);
            state.last_retry_uptime = uptime;
        }
        is_permitted
    }

    /// Returns a delay between half of `backoff` and all of it.
    pub(crate) fn add_jitter(&self, backoff: Duration) -> Duration {
        backoff.mul_f64(self.0.lock().generator.random_range(0.5..1.0))
    }

    fn add_tokens(&self, token_count: u32) {
        let mut state = self.0.lock();
        state.token_count = MAX_TOKENS.min(state.token_count + token_count);
    }
}
