//! The priority of compute threads in the kernel.
//!
//! Only on Linux does niceness belong to a thread rather than to the process. Elsewhere it is left
//! unchanged.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// Lets the kernel prefer the threads that handle leases, membership and clients.
const COMPUTE_NICENESS: i32 = 5;
/// Nine more levels leave a thread about an eighth of a core that it shares with another.
const DEMOTION_NICENESS: i32 = 9;

/// Gives the calling thread the priority of a compute thread.
pub fn lower_thread_priority() {
    ThreadPriority::lower_current();
}

/// The priority of one running thread.
pub(crate) struct ThreadPriority {
    #[cfg(target_os = "linux")]
    thread_id: Option<rustix::process::Pid>,
    is_demoted: AtomicBool,
}

impl ThreadPriority {
    /// Like [`lower_thread_priority`], for a thread that may be demoted later.
    pub(crate) fn lower_current() -> Self {
        let priority = Self {
            #[cfg(target_os = "linux")]
            thread_id: rustix::process::Pid::from_raw(nix::unistd::gettid().as_raw()),
            is_demoted: false.into(),
        };
        priority.set_niceness(COMPUTE_NICENESS);
        priority
    }

    /// Puts the thread below the other compute threads, for the rest of its life.
    pub(crate) fn demote(&self) {
        if !self.is_demoted.swap(true, Relaxed) {
            self.set_niceness(COMPUTE_NICENESS + DEMOTION_NICENESS);
        }
    }

    pub(crate) fn is_demoted(&self) -> bool {
        self.is_demoted.load(Relaxed)
    }

    /// `increment` is relative to the main thread, because this thread's creator may be lowered.
    #[cfg(target_os = "linux")]
    fn set_niceness(&self, increment: i32) {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        let outcome = getpriority_process(Some(getpid()))
            .and_then(|niceness| setpriority_process(self.thread_id, niceness + increment));
        if let Err(error) = outcome {
            tracing::debug!(%error, "cannot lower the priority of a compute thread");
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn set_niceness(&self, _: i32) {}
}
