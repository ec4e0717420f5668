//! Limits concurrent operations so that a stalled table does not block the others in its bucket.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// It takes this many scopes to hold all reserve permits.
pub(crate) const RESERVE_SHARE_COUNT: usize = 16;

/// Shared permits, all of which one scope may hold, and as many reserve permits, of which it may
/// hold one share. A *scope* is the table or directory that an operation reads.
#[derive(Debug)]
pub(crate) struct PermitPool {
    pub(crate) shared_permits: Semaphore,
    reserve_permits: Semaphore,
    share_size: usize,
    /// By scope. The operations that hold or await a reserve permit keep an entry alive.
    shares: Mutex<HashMap<String, Weak<Semaphore>>>,
}

/// A shared permit, or a reserve permit with that of its scope's share.
type Permit<'a> = (SemaphorePermit<'a>, Option<OwnedSemaphorePermit>);

impl PermitPool {
    pub(crate) fn new(shared_count: usize) -> Self {
        Self {
            shared_permits: Semaphore::new(shared_count),
            reserve_permits: Semaphore::new(shared_count),
            share_size: shared_count / RESERVE_SHARE_COUNT,
            shares: Mutex::default(),
        }
    }

    /// Waits for a shared permit or, given a `scope`, for a reserve permit if that comes first.
    pub(crate) async fn acquire_permit(&self, scope: Option<&str>) -> Permit<'_> {
        let acquire_reserve_permit = async {
            let share_permit = self.get_share(scope?).acquire_owned().await.ok()?;
            Some((self.reserve_permits.acquire().await.ok()?, Some(share_permit)))
        };
        tokio::select! {
            biased;
            permit = self.shared_permits.acquire() => {
                (permit.expect("the semaphore is never closed"), None)
            }
            Some(permit) = acquire_reserve_permit => permit,
        }
    }

    fn get_share(&self, scope: &str) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        shares.get(scope).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let share = Arc::new(Semaphore::new(self.share_size));
            shares.insert(scope.to_owned(), Arc::downgrade(&share));
            share
        })
    }
}
