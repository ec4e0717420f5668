//! Runs the planning of a query on the compute threads, under an account of its own.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Poll;

use shoal_core::{AccountLease, Error, Priority, QueryId, Result, UserKey, WorkloadClass};
use tokio::runtime::Handle;

use crate::Executor;
use crate::attempt::wait_for_stop;

impl Executor {
    /// Opens an account with the limits of a query of `user` in `class`, for work on another thread.
    /// The memory guard may stop it like any query. `account_id` must name no query.
    pub fn open_account(
        self: &Arc<Self>,
        account_id: QueryId,
        class: WorkloadClass,
        user: UserKey,
    ) -> AccountLease {
        let account = Arc::clone(&self.store.open_query(account_id).memory.account);
        account.apply_limits(class, &self.limits.load().get_limits(class, user));
        let executor = Arc::clone(self);
        AccountLease::new(account, move || executor.release_query(account_id))
    }

    /// Returns the output of `planning`, whose compute time counts against the share of `user`, and
    /// which the memory guard may stop like any query. `account_id` must name no query. Dropping
    /// the call stops `planning` at its next preemption point.
    pub async fn run_planning<T: Send + 'static>(
        &self,
        account_id: QueryId,
        priority: Priority,
        user: UserKey,
        planning: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let account = Arc::clone(&self.store.open_query(account_id).memory.account);
        let _release = ReleaseOnDrop(self, account_id);
        let share = self.pool.create_share(Arc::clone(&account), priority, user);
        // Catalogs need sockets, which the runtime of the compute threads does not have.
        let (runtime, mut planning) = (Handle::current(), Box::pin(planning));
        let job = poll_fn(move |context| {
            let _runtime = runtime.enter();
            catch_unwind(AssertUnwindSafe(|| planning.as_mut().poll(context)))
                .unwrap_or_else(|panic| Poll::Ready(Err(Error::from_panic("planning", &*panic))))
        });
        tokio::select! {
            (output, _) = self.pool.run_job(share, job) => output,
            cause = wait_for_stop(&account) => Err(cause),
        }
    }
}

struct ReleaseOnDrop<'a>(&'a Executor, QueryId);

impl Drop for ReleaseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.release_query(self.1);
    }
}
