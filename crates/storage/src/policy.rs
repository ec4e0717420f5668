//! Decides when a request is sent, hedged and retried.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use shoal_core::Result;
use shoal_retry::{RetryBudget, RetryPolicy, send_with_retries};
use tokio::time::{Instant, sleep};

use crate::permits::PermitPool;

/// An operation is retried for this long, so that an outage is reported within 10 s.
pub const RETRY_DURATION: Duration = Duration::from_secs(7);
/// Covers an operation that spends all of [`RETRY_DURATION`] in the queue or in one long transfer.
const MIN_RETRY_COUNT: u32 = 2;

/// The hedges of one request are sent at one and at three times the p95 latency.
const MAX_HEDGE_COUNT: u32 = 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
/// Each operation earns one token, so hedges and retries add 10% to the request rate.
const TOKENS_PER_HEDGE: i64 = 10;
const MAX_TOKENS: i64 = 100 * TOKENS_PER_HEDGE;

/// Ranges up to this size are in the first size class. Each further class doubles it.
const FIRST_SIZE_CLASS_BYTES: u64 = 256 * 1024;
const SIZE_CLASS_COUNT: usize = 12;
/// Larger ranges are bulk reads.
const MAX_SMALL_RANGE_BYTES: u64 = 1024 * 1024;

const MAX_CONCURRENT_METADATA_READS: usize = 256;
const MAX_CONCURRENT_SMALL_READS: usize = 512;
const MAX_CONCURRENT_BULK_READS: usize = 128;

/// S3's figures, which apply until latencies have been observed.
const INITIAL_P95: Duration = Duration::from_millis(75);
const INITIAL_BYTES_PER_SECOND: f64 = 80e6;

/// What differs between the kinds of service that a [`Policy`] is used for.
#[derive(Clone, Copy, Debug)]
pub struct ServiceProfile {
    /// The counter of all requests.
    pub request_metric: &'static str,
    /// The counter of retries.
    pub retry_metric: &'static str,
    /// The counter of hedges.
    pub hedge_metric: &'static str,
    /// The counter of hedges that finished first.
    pub won_hedge_metric: &'static str,
}

const STORAGE_PROFILE: ServiceProfile = ServiceProfile {
    request_metric: "shoal_storage_requests_total",
    retry_metric: "shoal_storage_retries_total",
    hedge_metric: "shoal_storage_hedges_total",
    won_hedge_metric: "shoal_storage_hedges_won_total",
};

/// Groups operations that have similar latency.
#[derive(Clone, Copy, Debug)]
pub enum RequestClass {
    /// A HEAD, or a GET of a whole object of unknown size.
    Metadata,
    /// A page of a listing.
    List,
    /// A GET of this many bytes.
    Range(u64),
}

/// The limits and latency history of one bucket or catalog service.
#[derive(Debug)]
pub struct Policy {
    profile: ServiceProfile,
    is_hedging_enabled: bool,
    tokens: AtomicI64,
    retry_budget: Arc<RetryBudget>,
    /// The origin of the times in `retry_budget`.
    created_at: Instant,
    // Separate limits keep metadata and footers from queueing behind column chunks.
    metadata_permits: PermitPool,
    small_permits: PermitPool,
    bulk_permits: PermitPool,
    metadata_latency: LatencyEstimate,
    list_latency: LatencyEstimate,
    range_latencies: [LatencyEstimate; SIZE_CLASS_COUNT],
}

impl Policy {
    pub(crate) fn new(is_hedging_enabled: bool) -> Self {
        Self::with_profile(STORAGE_PROFILE, is_hedging_enabled)
    }

    /// Creates a policy without latency history.
    pub fn with_profile(profile: ServiceProfile, is_hedging_enabled: bool) -> Self {
        Self {
            profile,
            is_hedging_enabled,
            tokens: AtomicI64::new(MAX_TOKENS),
            retry_budget: Arc::new(RetryBudget::new(rand::random())),
            created_at: Instant::now(),
            metadata_permits: PermitPool::new(MAX_CONCURRENT_METADATA_READS),
            small_permits: PermitPool::new(MAX_CONCURRENT_SMALL_READS),
            bulk_permits: PermitPool::new(MAX_CONCURRENT_BULK_READS),
            metadata_latency: LatencyEstimate::new(0),
            list_latency: LatencyEstimate::new(0),
            range_latencies: std::array::from_fn(|size_class| {
                LatencyEstimate::new(FIRST_SIZE_CLASS_BYTES << size_class)
            }),
        }
    }

    /// Creates a policy for other requests to the same service, which shares only the retry budget.
    pub fn derive_without_hedging(&self) -> Self {
        Self {
            retry_budget: self.retry_budget.clone(),
            created_at: self.created_at,
            ..Self::with_profile(self.profile, false)
        }
    }

    /// Calls `send` until it succeeds, fails permanently or [`RETRY_DURATION`] has passed.
    pub(crate) async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        send: impl Fn() -> F,
    ) -> Result<T> {
        self.run_with_delay(class, send, || Duration::ZERO).await
    }

    /// Like [`Self::run`], and may use the reserve permits of `scope`. See [`PermitPool`].
    pub(crate) async fn run_in_scope<T, F: Future<Output = Result<T>>>(
        &self,
        scope: &str,
        class: RequestClass,
        send: impl Fn() -> F,
    ) -> Result<T> {
        self.run_operation(Some(scope), class, send, || Duration::ZERO).await
    }

    /// Calls `send` until it succeeds, fails permanently or the retry duration has passed.
    ///
    /// `get_retry_delay` returns the delay that the latest response requested, which is added to the
    /// backoff. The operation fails at once if that delay exceeds the remaining time.
    pub async fn run_with_delay<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        send: impl Fn() -> F,
        get_retry_delay: impl Fn() -> Duration + Sync,
    ) -> Result<T> {
        self.run_operation(None, class, send, get_retry_delay).await
    }

    async fn run_operation<T, F: Future<Output = Result<T>>>(
        &self,
        scope: Option<&str>,
        class: RequestClass,
        send: impl Fn() -> F,
        get_retry_delay: impl Fn() -> Duration + Sync,
    ) -> Result<T> {
        // The time in the queue counts, so that an outage fails queued operations together.
        let started_at = Instant::now();
        let (permits, latency) = self.get_class_state(class);
        let _permit = permits.acquire_permit(scope).await;
        self.add_tokens(1);
        let mut operation = Operation {
            policy: self,
            get_retry_delay: &get_retry_delay,
            started_at,
            sent_at: Instant::now(),
            hedge_count: 0,
            retry_count: 0,
        };
        let send = || {
            metrics::counter!(self.profile.request_metric).increment(1);
            send()
        };
        // Each request has timeouts of its own.
        let result =
            send_with_retries(&mut operation, latency.get_p95(), Duration::MAX, send).await;
        if !result.as_ref().is_err_and(|error| error.kind.is_transient()) {
            latency.record(operation.sent_at.elapsed());
        }
        result
    }

    fn get_class_state(&self, class: RequestClass) -> (&PermitPool, &LatencyEstimate) {
        match class {
            RequestClass::Metadata => (&self.metadata_permits, &self.metadata_latency),
            RequestClass::List => (&self.metadata_permits, &self.list_latency),
            RequestClass::Range(byte_count) => {
                let is_small = byte_count <= MAX_SMALL_RANGE_BYTES;
                let permits = if is_small { &self.small_permits } else { &self.bulk_permits };
                let size_class =
                    byte_count.div_ceil(FIRST_SIZE_CLASS_BYTES).next_power_of_two().ilog2();
                (permits, &self.range_latencies[(size_class as usize).min(SIZE_CLASS_COUNT - 1)])
            }
        }
    }

    fn add_tokens(&self, token_count: i64) {
        self.tokens.update(Relaxed, Relaxed, |tokens| (tokens + token_count).clamp(0, MAX_TOKENS));
    }

    fn try_pay_for_hedge(&self) -> bool {
        let pay = |tokens| (tokens >= TOKENS_PER_HEDGE).then_some(tokens - TOKENS_PER_HEDGE);
        self.tokens.try_update(Relaxed, Relaxed, pay).is_ok()
    }
}

/// One call of [`Policy::run_with_delay`].
struct Operation<'a> {
    policy: &'a Policy,
    get_retry_delay: &'a (dyn Fn() -> Duration + Sync),
    started_at: Instant,
    /// When the latest request other than a hedge was sent.
    sent_at: Instant,
    /// The hedges of that request that were due.
    hedge_count: u32,
    /// The retries that were planned, whether or not the budget permitted them.
    retry_count: u32,
}

impl RetryPolicy for Operation<'_> {
    fn get_budget(&self) -> &RetryBudget {
        &self.policy.retry_budget
    }

    fn get_uptime(&self) -> Duration {
        self.policy.created_at.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send {
        sleep(duration)
    }

    fn permit_hedge(&mut self) -> bool {
        self.hedge_count += 1;
        let is_permitted = self.policy.is_hedging_enabled
            && self.hedge_count <= MAX_HEDGE_COUNT
            && self.policy.try_pay_for_hedge();
        metrics::counter!(self.policy.profile.hedge_metric).increment(is_permitted.into());
        is_permitted
    }

    fn plan_retry(&mut self, backoff: Duration, _: usize) -> Option<Duration> {
        let requested_delay = (self.get_retry_delay)();
        let remaining = RETRY_DURATION.saturating_sub(self.started_at.elapsed());
        let is_guaranteed = self.retry_count < MIN_RETRY_COUNT && requested_delay.is_zero();
        self.retry_count += 1;
        (is_guaranteed || requested_delay < remaining).then(|| requested_delay + backoff)
    }

    fn record_retry(&mut self, pending_count: usize) {
        metrics::counter!(self.policy.profile.retry_metric).increment(1);
        // This stops hedging while the service is failing.
        self.policy.add_tokens(-TOKENS_PER_HEDGE);
        // Otherwise it replaces a hedge, and the first request may be stalled.
        if pending_count == 0 {
            (self.sent_at, self.hedge_count) = (Instant::now(), 0);
        }
    }

    fn record_hedge_win(&mut self) {
        metrics::counter!(self.policy.profile.won_hedge_metric).increment(1);
    }
}

/// Tracks a p95 by stochastic approximation: a slower sample raises the estimate 19 times as far
/// as a faster one lowers it, which balances when one sample in 20 is slower.
///
/// Only the comparison with the estimate matters, so hedges, which start at the estimate and
/// shorten only the samples above it, do not bias it.
#[derive(Debug)]
struct LatencyEstimate {
    nanoseconds: AtomicU64,
}

impl LatencyEstimate {
    const STEP_DOWN: f64 = 0.005;
    const STEP_UP: f64 = 19.0 * Self::STEP_DOWN;

    fn new(byte_count: u64) -> Self {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / INITIAL_BYTES_PER_SECOND);
        Self { nanoseconds: AtomicU64::new((INITIAL_P95 + transfer_time).as_nanos() as u64) }
    }

    fn get_p95(&self) -> Duration {
        Duration::from_nanos(self.nanoseconds.load(Relaxed))
    }

    /// Concurrent calls may lose a sample, which is harmless.
    fn record(&self, sample: Duration) {
        let estimate = self.get_p95();
        let step = if sample > estimate { Self::STEP_UP } else { -Self::STEP_DOWN };
        let estimate = estimate.mul_f64(step.exp()).max(MIN_HEDGE_DELAY);
        self.nanoseconds.store(estimate.as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests;
