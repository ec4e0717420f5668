//! A query's slot in the admission queue, while the query is planned.

use shoal_core::Result;
use shoal_scheduler::{Event, ReservationId};
use tokio::sync::oneshot;

use crate::control::{ControlHandle, report_shutdown};

/// Releases the slot when dropped, so that a planning error or a disconnect does too.
pub(crate) struct Reservation {
    pub(crate) id: ReservationId,
    pub(crate) confirmation: oneshot::Receiver<Result<()>>,
    pub(crate) control: ControlHandle,
}

impl Reservation {
    /// Returns the busy error if queries on other nodes have taken the free slots.
    pub(crate) async fn wait_for_confirmation(&mut self) -> Result<()> {
        (&mut self.confirmation).await.map_err(|_| report_shutdown())?
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.control.send_event(Event::PlanningEnded(self.id));
    }
}
