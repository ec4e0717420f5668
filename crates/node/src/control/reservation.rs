//! A query's slot in the admission queue, while the query is planned.

use shoal_core::WorkloadClass;
use shoal_scheduler::Event;

use crate::control::ControlHandle;

/// Releases the slot when dropped, so that a planning error or a disconnect does too.
pub(crate) struct Reservation {
    pub(crate) class: WorkloadClass,
    pub(crate) control: ControlHandle,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.control.send_event(Event::PlanningEnded(self.class));
    }
}
