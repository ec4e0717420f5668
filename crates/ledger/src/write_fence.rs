//! Stops the retries of a write, and tells whether an earlier request may still be applied.

use parking_lot::Mutex;
use shoal_core::Result;

use crate::unused_files::report_full_store;

#[derive(Default)]
pub(crate) struct WriteFence(Mutex<State>);

#[derive(Default)]
struct State {
    is_closed: bool,
    /// The requests that were sent and not refused. One that was abandoned counts forever.
    unrefused_count: usize,
}

impl WriteFence {
    /// It must succeed before each request.
    pub(crate) fn begin_write(&self) -> Result<()> {
        let mut state = self.0.lock();
        if state.is_closed {
            return Err(report_full_store());
        }
        state.unrefused_count += 1;
        Ok(())
    }

    /// Records that one request will never be applied.
    pub(crate) fn record_refusal(&self) {
        self.0.lock().unrefused_count -= 1;
    }

    /// Prevents further requests, and returns whether all earlier ones were refused.
    pub(crate) fn stop_writes(&self) -> bool {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.unrefused_count == 0
    }
}
