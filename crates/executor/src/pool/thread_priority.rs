//! The priority of compute threads in the kernel.
//!
//! Only on Linux does niceness belong to a thread rather than to the process. Elsewhere it is left
//! unchanged. No thread gets a lower priority than this, because any may hold the allocator's lock.

/// Gives the calling thread the priority of a compute thread, so that the kernel prefers the threads
/// that handle leases, membership and clients.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
        /// It is relative to the main thread, because this thread's creator may be lowered already.
        const COMPUTE_NICENESS: i32 = 5;
        let thread_id = Pid::from_raw(nix::unistd::gettid().as_raw());
        let outcome = getpriority_process(Some(getpid()))
            .and_then(|niceness| setpriority_process(thread_id, niceness + COMPUTE_NICENESS));
        if let Err(error) = outcome {
            tracing::debug!(%error, "cannot lower the priority of a thread");
        }
    }
}
