//! Applies the storage layer's retries and hedging to the requests to a catalog service.

use std::time::Duration;

use shoal_core::{ErrorKind, Result};
use shoal_storage::{Policy, RETRY_DURATION, RequestClass, ServiceProfile, Storage};
use tokio::time::timeout;

use super::create_service_error;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The storage layer always retries twice, and each request may take [`REQUEST_TIMEOUT`].
const OPERATION_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_add(RETRY_DURATION);

const CATALOG_PROFILE: ServiceProfile = ServiceProfile {
    request_metric: "shoal_catalog_requests_total",
    retry_metric: "shoal_catalog_retries_total",
    hedge_metric: "shoal_catalog_hedges_total",
    won_hedge_metric: "shoal_catalog_hedges_won_total",
};

pub(super) struct RetryPolicy(Policy);

impl RetryPolicy {
    /// For table lookups, which every query waits for. They are hedged if the reads of `storage` are.
    pub(super) fn for_lookups(storage: &Storage) -> Self {
        Self(Policy::with_profile(CATALOG_PROFILE, storage.is_hedging_enabled()))
    }

    /// For the other requests to the same service.
    pub(super) fn derive_without_hedging(&self) -> Self {
        Self(self.0.derive_without_hedging())
    }

    pub(super) fn without_hedging() -> Self {
        Self(Policy::with_profile(CATALOG_PROFILE, false))
    }

    /// Sends a request, and repeats it after a timeout or a transient error.
    pub(super) async fn send_with_retries<T, F>(&self, send: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.send_with_delay(send, || Duration::ZERO).await
    }

    /// `get_retry_delay` is as in [`Policy::run_with_delay`].
    pub(super) async fn send_with_delay<T, F>(
        &self,
        send: impl Fn() -> F,
        get_retry_delay: impl Fn() -> Duration + Sync,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let send = || send_once(send());
        let operation = self.0.run_with_delay(RequestClass::Metadata, send, get_retry_delay);
        apply_timeout(OPERATION_TIMEOUT, operation).await
    }
}

pub(super) async fn send_once<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    apply_timeout(REQUEST_TIMEOUT, request).await
}

async fn apply_timeout<T>(
    duration: Duration,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(duration, request).await.unwrap_or_else(|_| {
        let cause = format!("no response within {duration:?}");
        Err(create_service_error(ErrorKind::Unavailable, cause))
    })
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::shared_lookup::SharedLookup;

    #[tokio::test(start_paused = true)]
    async fn hung_service_fails_each_lookup_within_the_documented_time() {
        let (policy, lookup) = (RetryPolicy::without_hedging(), SharedLookup::<()>::default());
        let measure_lookup = async |delay_seconds| {
            sleep(Duration::from_secs(delay_seconds)).await;
            let started_at = Instant::now();
            let outcome = lookup.run_lookup(|_| policy.send_with_retries(pending)).await;
            assert_eq!(outcome.unwrap_err().kind, ErrorKind::Unavailable);
            started_at.elapsed().as_secs()
        };
        let seconds = futures::future::join_all([0, 1, 11].map(measure_lookup)).await;
        assert_eq!(seconds, [17, 16, 23]);
    }
}
