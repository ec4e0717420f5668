//! Frees large outputs and spill files off the threads that serve clients and peers.
//!
//! The kernel needs tenths of a second for each GiB of memory that is unmapped or of a file that is
//! deleted, and the last reference to either is often dropped by the control thread.

use std::thread;

use crate::pool::thread_priority::lower_thread_priority;

/// Less takes about a millisecond to free.
const MIN_BACKGROUND_BYTES: u64 = 8 << 20;

/// Drops `value`, which holds `size_bytes`, on another thread if that is much.
pub(crate) fn dispose_value(value: impl Send + 'static, size_bytes: u64) {
    if size_bytes >= MIN_BACKGROUND_BYTES {
        // A thread that cannot start drops its closure here.
        _ = thread::Builder::new().name("disposal".into()).spawn(move || {
            lower_thread_priority();
            drop(value);
        });
    }
}
