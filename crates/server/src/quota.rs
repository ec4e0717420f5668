//! A limited resource that one user cannot take from all the others.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

/// How long a request waits for a permit, and how often it checks.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
const QUEUE_INTERVAL: Duration = Duration::from_millis(20);

/// Up to its limit, anyone may take any amount, because many clients may share one user. Beyond the
/// limit lies a reserve of an eighth, for users who hold less than what is left of it.
#[derive(Debug)]
pub struct Quota {
    limit: usize,
    usage: Mutex<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    total: usize,
    by_user: HashMap<String, usize>,
}

/// A share of a [`Quota`], which is returned on drop.
#[derive(Debug)]
pub struct Permit {
    quota: Arc<Quota>,
    amount: usize,
    is_from_reserve: bool,
    user: OnceLock<String>,
}

impl Quota {
    /// Creates a quota of which nothing is taken.
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, usage: Mutex::default() })
    }

    /// Returns the most that one user can take.
    pub fn get_limit(&self) -> usize {
        self.limit
    }

    /// Takes `amount` for `user`, if that user may have it.
    pub fn try_acquire(self: &Arc<Self>, user: &str, amount: usize) -> Option<Permit> {
        self.try_acquire_unassigned(amount).filter(|permit| permit.try_assign(user))
    }

    /// Takes `amount` for `user` once others have returned enough, unless that takes too long.
    pub async fn wait_for_permit(self: &Arc<Self>, user: &str, amount: usize) -> Option<Permit> {
        for _ in 0..QUEUE_TIMEOUT.as_millis() / QUEUE_INTERVAL.as_millis() {
            if let Some(permit) = self.try_acquire(user, amount) {
                return Some(permit);
            }
            sleep(QUEUE_INTERVAL).await;
        }
        None
    }

    /// Takes `amount` before its user is known.
    pub(crate) fn try_acquire_unassigned(self: &Arc<Self>, amount: usize) -> Option<Permit> {
        let mut usage = self.usage.lock();
        if usage.total + amount > self.get_capacity() {
            return None;
        }
        usage.total += amount;
        let is_from_reserve = usage.total > self.limit;
        Some(Permit { quota: Arc::clone(self), amount, is_from_reserve, user: OnceLock::new() })
    }

    /// Returns how much of the limit is not taken.
    pub(crate) fn get_free_amount(&self) -> usize {
        self.limit.saturating_sub(self.usage.lock().total)
    }

    fn get_capacity(&self) -> usize {
        self.limit.saturating_add(self.limit / 8)
    }
}

impl Permit {
    pub(crate) fn get_amount(&self) -> usize {
        self.amount
    }

    /// Returns all but `amount` to the quota.
    pub(crate) fn shrink_to(&mut self, amount: usize) {
        let excess = self.amount.saturating_sub(amount);
        let mut usage = self.quota.usage.lock();
        self.amount -= excess;
        usage.total -= excess;
        if let Some(held) = self.user.get().and_then(|user| usage.by_user.get_mut(user)) {
            *held -= excess;
        }
    }

    /// Returns whether `user` may use the permit. It is charged to the first user who may.
    pub(crate) fn try_assign(&self, user: &str) -> bool {
        let mut usage = self.quota.usage.lock();
        if self.user.get().is_some() {
            return true;
        }
        let held = usage.by_user.get(user).copied().unwrap_or_default();
        if self.is_from_reserve && held > self.quota.get_capacity() - usage.total {
            return false;
        }
        usage.by_user.insert(self.user.get_or_init(|| user.to_owned()).clone(), held + self.amount);
        true
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut usage = self.quota.usage.lock();
        usage.total -= self.amount;
        if let Some(user) = self.user.take()
            && let Some(held) = usage.by_user.remove(&user)
            && held > self.amount
        {
            usage.by_user.insert(user, held - self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn each_further_user_gets_half_of_the_remaining_reserve() {
        let quota = Quota::new(64);
        let acquire_all = |user| from_fn(|| quota.try_acquire(user, 1)).collect::<Vec<_>>();
        let permits = ["a", "b", "c", "d"].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [64, 4, 2, 1]);
        drop(permits);
        assert!(quota.usage.lock().by_user.is_empty());
        assert_eq!(acquire_all("d").len(), 64);
    }
}
