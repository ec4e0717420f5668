//! The retry and hedging loop of all requests to the lake, the ledger and the catalogs.
//!
//! It has no clock and no runtime of its own, so the simulator runs it too.

mod budget;

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, FutureExt, pending, select};
use futures::stream::{FuturesUnordered, StreamExt};
use shoal_core::{Error, ErrorKind, Result};

pub use crate::budget::RetryBudget;

const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
/// Kept short, because a long backoff turns a throttled request into a straggler.
pub const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// The hedge delay doubles up to this, which bounds the time to notice the end of an outage.
const MAX_DOUBLED_HEDGE_DELAY: Duration = Duration::from_secs(8);

/// The clock and the limits of one operation.
pub trait RetryPolicy {
    /// Returns the budget of the service.
    fn get_budget(&self) -> &RetryBudget;

    /// Returns the monotonic time since an origin that all users of the budget share.
    fn get_uptime(&self) -> Duration;

    /// Completes after `duration`.
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send;

    /// Returns whether to send a hedge that is due.
    fn permit_hedge(&mut self) -> bool;

    /// Returns the delay before the retry of a transient error, or `None` to send none. It is called
    /// again if the budget refuses that retry. `backoff` includes jitter, and `pending_count` other
    /// requests are in flight.
    fn plan_retry(&mut self, backoff: Duration, pending_count: usize) -> Option<Duration>;

    /// Reports that a retry is sent beside `pending_count` other requests.
    fn record_retry(&mut self, _pending_count: usize) {}

    /// Reports that a hedge gave the operation's result.
    fn record_hedge_win(&mut self) {}
}

/// Calls `send_request` until one request succeeds or fails permanently, and cancels the others.
///
/// It sends the next one after a transient error, or when none has answered within
/// `first_hedge_delay`. Both delays double, and a retry waits until the budget permits it. `timeout`
/// counts only completed sleeps, so a pause of the process does not exhaust it.
pub async fn send_with_retries<T, F: Future<Output = Result<T>>>(
    policy: &mut impl RetryPolicy,
    first_hedge_delay: Duration,
    timeout: Duration,
    send_request: impl Fn() -> F,
) -> Result<T> {
    policy.get_budget().record_operation();
    let start_request = |is_hedge: bool| send_request().map(move |result| (result, is_hedge));
    let mut requests = FuturesUnordered::from_iter([start_request(false)]);
    let (mut backoff, mut remaining, mut last_error) = (INITIAL_BACKOFF, timeout, None);
    let mut hedge_delay = first_hedge_delay;
    // The time until the planned retry. Pending requests are still awaited meanwhile.
    let mut retry_delay: Option<Duration> = None;
    while !remaining.is_zero() && (retry_delay.is_some() || !requests.is_empty()) {
        let delay = retry_delay.unwrap_or(hedge_delay).min(remaining);
        let started_at = policy.get_uptime();
        let next_reply = match requests.is_empty() {
            true => pending().left_future(),
            false => requests.next().right_future(),
        };
        let reply = match select(next_reply, pin!(policy.sleep(delay))).await {
            Either::Left((reply, _)) => reply,
            Either::Right(_) => None,
        };
        remaining -= delay.min(policy.get_uptime() - started_at);
        match reply {
            Some((Err(error), _)) if error.kind.is_transient() => last_error = Some(error),
            Some((result, is_hedge)) => {
                if is_hedge {
                    policy.record_hedge_win();
                }
                policy.get_budget().record_answer();
                return result;
            }
            None if retry_delay.is_none() => {
                hedge_delay = hedge_delay.max(MAX_DOUBLED_HEDGE_DELAY.min(2 * hedge_delay));
                requests.extend(policy.permit_hedge().then(|| start_request(true)));
                continue;
            }
            None if policy.get_budget().try_charge_retry(policy.get_uptime()) => {
                policy.record_retry(requests.len());
                if requests.is_empty() {
                    hedge_delay = first_hedge_delay;
                }
                requests.push(start_request(false));
                retry_delay = None;
                continue;
            }
            None => {}
        }
        retry_delay = policy.plan_retry(policy.get_budget().add_jitter(backoff), requests.len());
        backoff = MAX_BACKOFF.min(2 * backoff);
    }
    Err(last_error.unwrap_or_else(|| Error::new(ErrorKind::Unavailable, "no reply")))
}
