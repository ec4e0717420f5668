//! Slows down the guessing of passwords, and refuses nobody.
//!
//! Each failure adds a *debt* of time to its address, and to its pair of an address and a user name. Debts
//! run down in real time, and the part beyond [`FREE_DEBT`] is waited out. An address's debt delays only
//! its failures, since it may be a proxy's. A pair's also delays the right password, or a client would
//! take a late reply for a refusal and not wait for it.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use shoal_core::{ErrorKind, Result};
use tokio::time::{Instant, sleep};

const USER_DEBT_PER_FAILURE: Duration = Duration::from_secs(1);
const ADDRESS_DEBT_PER_FAILURE: Duration = Duration::from_millis(100);
const FREE_DEBT: Duration = Duration::from_secs(10);
/// It is below the login timeouts of drivers and pools.
const MAX_DELAY: Duration = Duration::from_secs(5);
const MAX_ENTRY_COUNT: usize = 4096;

/// The failed logins of one listener, by salted hashes.
pub(crate) struct LoginFailures {
    hasher: RandomState,
    /// When each debt ends.
    debts: Mutex<Cache<u64, Instant>>,
    wrong_passwords: Mutex<Cache<u64, ()>>,
}

impl Default for LoginFailures {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            debts: Mutex::new(Cache::new(MAX_ENTRY_COUNT)),
            wrong_passwords: Mutex::new(Cache::new(MAX_ENTRY_COUNT)),
        }
    }
}

impl LoginFailures {
    async fn wait_for_debt(&self, key: impl Hash, deadline: Instant) {
        let ends_at = self.debts.lock().get(&self.hasher.hash_one(key)).copied();
        let now = Instant::now();
        let delay =
            ends_at.map_or(Duration::ZERO, |it| (it - (now + FREE_DEBT)).min(deadline - now));
        if !delay.is_zero() {
            metrics::counter!("shoal_server_login_delays_total").increment(1);
            sleep(delay).await;
        }
    }

    fn add_debt(&self, key: impl Hash, amount: Duration) {
        let (key, now, mut debts) = (self.hasher.hash_one(key), Instant::now(), self.debts.lock());
        let ends_at = debts.get(&key).map_or(now, |it| now.max(*it)) + amount;
        debts.insert(key, ends_at.min(now + FREE_DEBT + MAX_DELAY));
    }

    /// Returns whether `guess` is new.
    fn record_guess(&self, guess: impl Hash) -> bool {
        let (key, mut passwords) = (self.hasher.hash_one(guess), self.wrong_passwords.lock());
        let is_new = passwords.get(&key).is_none();
        passwords.insert(key, ());
        is_new
    }
}

/// Throttles the logins of one connection.
pub(crate) struct LoginThrottle {
    failures: Arc<LoginFailures>,
    address: IpAddr,
    /// The user whose password the connection's last attempt proved. HTTP sends it with every request.
    verified_user: Mutex<Option<String>>,
}

impl LoginThrottle {
    pub(crate) fn new(failures: Arc<LoginFailures>, address: IpAddr) -> Self {
        Self { failures, address, verified_user: Mutex::default() }
    }

    /// Returns the outcome of `verification`, which checks a password of `name`. Repeating a wrong
    /// `password`, as a client with an outdated one does, delays no other client.
    pub(crate) async fn throttle_attempt<T>(
        &self,
        name: &str,
        password: Option<&str>,
        verification: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // An LDAP directory ignores the case of a name, and the spaces around it.
        let (failures, key) = (&self.failures, (self.address, name.trim().to_lowercase()));
        let is_verified = self.verified_user.lock().as_deref() == Some(name);
        let deadline = Instant::now() + MAX_DELAY;
        if !is_verified {
            failures.wait_for_debt(&key, deadline).await;
        }
        let outcome = verification.await;
        let has_failed = outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::InvalidPassword);
        if has_failed {
            *self.verified_user.lock() = None;
            failures.add_debt(self.address, ADDRESS_DEBT_PER_FAILURE);
            if password.is_none_or(|it| failures.record_guess((name, it))) {
                failures.add_debt(&key, USER_DEBT_PER_FAILURE);
            }
        }
        if has_failed || !is_verified {
            // Simultaneous attempts all begin before the first has failed.
            failures.wait_for_debt(&key, deadline).await;
        }
        if has_failed {
            failures.wait_for_debt(self.address, deadline).await;
        } else if outcome.is_ok() && !is_verified {
            *self.verified_user.lock() = Some(name.to_owned());
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;
    use crate::users::report_failed_login;

    const PROXY: [u8; 4] = [10, 0, 0, 1];

    async fn time_attempt(throttle: &LoginThrottle, name: &str, password: &str) -> Duration {
        let started_at = Instant::now();
        let verification = async {
            tokio::task::yield_now().await;
            if password == "right" { Ok(()) } else { Err(report_failed_login(name)) }
        };
        let outcome = throttle.throttle_attempt(name, Some(password), verification).await;
        assert_eq!(outcome.is_ok(), password == "right");
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn guesses_are_slowed_and_delay_only_new_connections_of_their_user_and_address() {
        let failures = Arc::<LoginFailures>::default();
        let connect = |address: [u8; 4]| LoginThrottle::new(failures.clone(), address.into());
        let (established, started_at) = (connect(PROXY), Instant::now());
        time_attempt(&established, "maria", "right").await;
        for index in 0..100 {
            time_attempt(&connect(PROXY), "maria", &index.to_string()).await;
        }
        assert!(started_at.elapsed() >= Duration::from_secs(85));

        assert!(time_attempt(&established, "maria", "right").await.is_zero());
        assert!(time_attempt(&connect(PROXY), "omar", "right").await.is_zero());
        assert!(time_attempt(&connect([10, 0, 0, 2]), "maria", "right").await.is_zero());
        // A guesser need not wait for a refusal.
        _ = timeout(Duration::from_millis(1), time_attempt(&connect(PROXY), "maria", "x")).await;
        let delay = time_attempt(&connect(PROXY), "maria", "right").await;
        assert!(!delay.is_zero() && delay <= MAX_DELAY);
    }

    #[tokio::test(start_paused = true)]
    async fn right_password_among_simultaneous_guesses_gets_no_earlier_reply() {
        let throttle = LoginThrottle::new(Arc::default(), PROXY.into());
        let mut passwords = Vec::from_iter((0..100).map(|it| it.to_string()));
        passwords[50] = "right".to_owned();
        let delays =
            join_all(passwords.iter().map(|it| time_attempt(&throttle, "maria", it))).await;
        assert_eq!(delays[50..52], [MAX_DELAY; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn outdated_password_and_many_names_delay_only_failures() {
        let failures = Arc::<LoginFailures>::default();
        let connect = || LoginThrottle::new(failures.clone(), PROXY.into());
        let started_at = Instant::now();
        for index in 0..200 {
            time_attempt(&connect(), "maria", "outdated").await;
            time_attempt(&connect(), &index.to_string(), "common").await;
            assert!(time_attempt(&connect(), "maria", "right").await.is_zero());
        }
        assert!(started_at.elapsed() >= Duration::from_secs(29));
    }
}
