//! When a query that has lost a driver must fail.
//!
//! The takeover timeout runs from the first loss, so every later driver inherits it. It does not
//! apply while the driver that was presumed lost still writes, so a wrong suspicion fails nothing.
//!
//! Every replaced driver counts as lost until it releases the query in the ledger. One that drains,
//! is slow or has paused briefly does so, and one that is dead or cut off from the store cannot.

use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{RELEASE_PERIOD, RunningQuery};

use crate::driver::STALE_DRIVER_SILENCE;

/// A query is failed this long before its takeover timeout, to leave time for the commit.
const COMMIT_MARGIN: Duration = Duration::from_secs(4);

/// Returns the query's error if its deadline has passed, and otherwise the least time until it does.
pub(crate) fn check_takeover_deadline(query: &RunningQuery) -> Result<Option<Duration>> {
    let Some((timeout, time_since_loss)) = query.header.takeover_timeout.zip(query.time_since_loss)
    else {
        return Ok(None);
    };
    let allowed = timeout - COMMIT_MARGIN.min(timeout / 4);
    let until_timeout = allowed.saturating_sub(time_since_loss.max(query.lossless_silence));
    let until_stale = STALE_DRIVER_SILENCE.min(allowed).saturating_sub(query.lossless_silence);
    // However short the timeout, a driver that asked to be replaced has time for its release.
    let release_period = if query.epoch.loss_count == 0 { RELEASE_PERIOD } else { Duration::ZERO };
    let remaining =
        until_timeout.max(until_stale).max(release_period.saturating_sub(time_since_loss));
    if remaining.is_zero() {
        let message = format!(
            "the query did not finish within shoal.takeover_timeout ({timeout:?}) of losing its driver"
        );
        return Err(Error::new(ErrorKind::DriverLost, message));
    }
    Ok(Some(remaining))
}
