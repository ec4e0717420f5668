//! Renews a secret ahead of its expiry, and keeps it in use while its issuer is failing.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

/// The time after a failed renewal until the next, while the secret is valid.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A secret whose renewal is this late was not in use. It may have expired earlier than stated, so
/// callers wait up to [`OVERDUE_RENEWAL_TIMEOUT`] for the next one.
const OVERDUE_DELAY: Duration = Duration::from_secs(5);
const OVERDUE_RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// A new secret. The durations start at the request for it.
pub struct IssuedSecret<T> {
    /// The secret.
    pub value: T,
    /// When to request the next one.
    pub renewal_delay: Duration,
    /// When to stop using this one.
    pub lifetime: Duration,
}

/// A secret that is renewed on use, with at most one request in flight.
pub struct RenewingSecret<T> {
    issue: Box<dyn Fn() -> BoxFuture<'static, Result<IssuedSecret<T>>> + Send + Sync>,
    runtime: Handle,
    state: Arc<Mutex<State<T>>>,
}

type Renewal<T> = Shared<BoxFuture<'static, Result<T>>>;

struct State<T> {
    /// The secret, and when it was requested.
    current: Option<(IssuedSecret<T>, Instant)>,
    /// The renewal in flight, and when it started.
    renewal: Option<(Renewal<T>, Instant)>,
}

impl<T: Clone + Send + Sync + 'static> RenewingSecret<T> {
    /// `issue` must have a timeout. It runs on `runtime`, first at [`Self::get_value`].
    pub fn new<F>(runtime: Handle, issue: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<IssuedSecret<T>>> + Send + 'static,
    {
        let state = Arc::new(Mutex::new(State { current: None, renewal: None }));
        Self { issue: Box::new(move || issue().boxed()), runtime, state }
    }

    /// Returns the secret. A renewal that is due proceeds in the background while it is valid.
    pub async fn get_value(&self) -> Result<T> {
        self.replace_value_if(|_| false).await
    }

    /// Like [`Self::get_value`], but waits for a new secret if the current one `is_rejected`.
    pub async fn replace_value_if(&self, is_rejected: impl Fn(&T) -> bool) -> Result<T> {
        let mut has_joined = false;
        match self.join_renewal(&is_rejected, &mut has_joined).await {
            // The issuer may have stopped refusing between that request and this call.
            Err(error) if has_joined && !error.kind.is_transient() => {
                self.join_renewal(&is_rejected, &mut has_joined).await
            }
            outcome => outcome,
        }
    }

    /// Sets `has_joined` if it uses a renewal that was already in flight.
    async fn join_renewal(
        &self,
        is_rejected: &impl Fn(&T) -> bool,
        has_joined: &mut bool,
    ) -> Result<T> {
        let (renewal, fallback) = {
            let mut state = self.state.lock();
            let valid = (state.current.as_ref())
                .filter(|(secret, time)| {
                    time.elapsed() < secret.lifetime && !is_rejected(&secret.value)
                })
                .map(|(secret, time)| (secret.value.clone(), *time + secret.renewal_delay));
            if let Some((value, renew_at)) = &valid
                && Instant::now() < *renew_at
            {
                return Ok(value.clone());
            }
            *has_joined = state.renewal.is_some();
            let (renewal, started_at) =
                state.renewal.get_or_insert_with(|| (self.start_renewal(), Instant::now())).clone();
            let wait = OVERDUE_RENEWAL_TIMEOUT.saturating_sub(started_at.elapsed());
            match valid {
                Some((value, renew_at))
                    if started_at < renew_at + OVERDUE_DELAY || wait.is_zero() =>
                {
                    return Ok(value);
                }
                _ => (renewal, valid.map(|(value, _)| (value, wait))),
            }
        };
        let Some((value, wait)) = fallback else { return renewal.await };
        match self.runtime.spawn(async move { timeout(wait, renewal).await }).await {
            Ok(Ok(Ok(new_value))) => Ok(new_value),
            _ => Ok(value),
        }
    }

    fn start_renewal(&self) -> Renewal<T> {
        let (request, state, requested_at) = ((self.issue)(), self.state.clone(), Instant::now());
        let task = self.runtime.spawn(async move {
            let result = request.await;
            let mut state = state.lock();
            state.renewal = None;
            if let (Err(error), Some((secret, time))) = (&result, &mut state.current) {
                tracing::warn!(%error, "cannot renew credentials");
                metrics::counter!("shoal_credential_renewal_failures_total").increment(1);
                secret.renewal_delay = time.elapsed() + RETRY_INTERVAL;
            }
            Ok(state.current.insert((result?, requested_at)).0.value.clone())
        });
        let report_shutdown = |error| Error::new(ErrorKind::Unavailable, format!("{error}"));
        task.map(move |outcome| outcome.map_err(report_shutdown)?).boxed().shared()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use tokio::time::sleep;

    use super::*;

    /// Issues the numbers of its requests. Those in `failures` fail after 3 s.
    fn create_secret(failures: std::ops::Range<u32>) -> RenewingSecret<u32> {
        let request_count = AtomicU32::new(0);
        RenewingSecret::new(Handle::current(), move || {
            let value = request_count.fetch_add(1, Ordering::Relaxed);
            let is_failure = failures.contains(&value);
            async move {
                if is_failure {
                    sleep(Duration::from_secs(3)).await;
                    return Err(Error::new(ErrorKind::Unavailable, "throttled"));
                }
                let [renewal_delay, lifetime] = [30, 60].map(Duration::from_secs);
                Ok(IssuedSecret { value, renewal_delay, lifetime })
            }
        })
    }

    #[tokio::test(start_paused = true)]
    async fn failing_issuer_delays_no_caller_until_the_secret_expires() {
        let (secret, started_at) = (create_secret(1..u32::MAX), Instant::now());
        for second in 0..60 {
            assert_eq!((secret.get_value().await, started_at.elapsed().as_secs()), (Ok(0), second));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(secret.get_value().await.unwrap_err().message, "throttled");
    }

    #[tokio::test(start_paused = true)]
    async fn caller_gets_no_refusal_of_a_request_that_preceded_it() {
        let request_count = AtomicU32::new(0);
        let secret = RenewingSecret::new(Handle::current(), move || {
            let value = request_count.fetch_add(1, Ordering::Relaxed);
            async move {
                sleep(Duration::from_secs(3)).await;
                let (renewal_delay, lifetime) = (Duration::from_secs(30), Duration::MAX);
                (value > 0)
                    .then_some(IssuedSecret { value, renewal_delay, lifetime })
                    .ok_or_else(|| Error::new(ErrorKind::PermissionDenied, "refused"))
            }
        });
        let get_later = || sleep(Duration::from_secs(1)).then(|()| secret.get_value());
        let (first, second, third) = tokio::join!(secret.get_value(), get_later(), get_later());
        assert_eq!((first.unwrap_err().message.as_str(), second, third), ("refused", Ok(1), Ok(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn rejected_or_overdue_secret_is_replaced_once_for_all_callers() {
        let secret = create_secret(0..0);
        assert_eq!(secret.get_value().await, Ok(0));
        let replace_first = || secret.replace_value_if(|value| *value == 0);
        assert_eq!(tokio::join!(replace_first(), replace_first()), (Ok(1), Ok(1)));
        sleep(Duration::from_secs(50)).await;
        assert_eq!(tokio::join!(secret.get_value(), secret.get_value()), (Ok(2), Ok(2)));
    }
}
