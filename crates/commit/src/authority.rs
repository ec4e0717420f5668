//! Decides what a node may do for a write.
//!
//! A copy of the ledger has another identity. A rollback in place, as from a file system's snapshot, may
//! have the same one. It shows only in the lake, which then has traces of steps that the ledger lacks.

use std::time::Duration;

use shoal_core::Result;
use shoal_ledger::{QueryHeader, WriteMarker};

use crate::CommitEnvironment;
use crate::observation::{has_all_snapshots_from, has_snapshot};
use crate::protocol::apply_timeout;
use crate::steps::{History, Step};

/// An empty file in the directory of a write that has failed, until its query expires.
pub const FAILURE_MARKER_NAME: &str = "_shoal-failed";

/// If the lake is unavailable for this long, the ledger counts as unverified.
const TRACE_SEARCH_TIMEOUT: Duration = Duration::from_secs(30);
/// If the lake is unavailable for this long, a commit that has begun continues.
const FAILURE_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The lake's clock may be this far ahead of the ledger's without a dropped table's manifests counting as new.
const CLOCK_SKEW_MARGIN: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Authority {
    /// It may change the catalog and the table's files.
    Write,
    /// It only reads the catalog, while other nodes send the requests.
    Observe,
    /// Its ledger may lack steps. So it changes nothing, and knows of no failure.
    Unverified,
}

pub(crate) async fn find_authority(
    environment: &impl CommitEnvironment,
    header: &QueryHeader,
) -> Result<Authority> {
    let is_verified = environment.get_ledger().has_accepted_write(header).await?
        && !may_be_rolled_back(environment, header).await?;
    Ok(match is_verified {
        false => Authority::Unverified,
        true if environment.allows_writes() => Authority::Write,
        true => Authority::Observe,
    })
}

/// A rollback needs a stop of all nodes, so the lake is read only if the accepting node is gone.
async fn may_be_rolled_back(
    environment: &impl CommitEnvironment,
    header: &QueryHeader,
) -> Result<bool> {
    let ledger = environment.get_ledger();
    let Some(marker) = header.write.as_ref().filter(|_| !ledger.is_member(header.accepted_by))
    else {
        return Ok(false);
    };
    let mut history = History { ledger, query_id: header.query_id, steps: Vec::new() };
    history.read_steps().await?;
    if history.has_ended() {
        return Ok(false);
    } else if !history.steps.is_empty() {
        // The commit has begun, so only the trace of a failure shows a lost step. That follows the last step.
        let search = has_failure_trace(environment, header, marker);
        if apply_timeout(ledger, header, FAILURE_SEARCH_TIMEOUT, search).await != Ok(true) {
            return Ok(false);
        }
        return history.read_steps().await.map(|()| !history.has_ended());
    }
    let deadline = ledger.get_uptime() + TRACE_SEARCH_TIMEOUT;
    loop {
        let traces = has_traces(environment, header, marker).await;
        // Each trace follows the first step, so that is read last.
        if traces == Ok(false)
            || ledger.read_write_step::<Step>(header.query_id, 0).await?.is_some()
        {
            return Ok(false);
        } else if !traces.is_err_and(|it| it.kind.is_transient()) || ledger.get_uptime() > deadline
        {
            return Ok(true);
        }
        ledger.sleep(RETRY_DELAY).await;
    }
}

/// Returns whether the lake shows, or may once have shown, that the write began to commit or failed.
async fn has_traces<E: CommitEnvironment>(
    environment: &E,
    header: &QueryHeader,
    marker: &WriteMarker,
) -> Result<bool> {
    // Other writers' commits and expiries are no evidence of a rollback. They can only hide one, and none
    // has happened if this process ran beside the accepting one.
    let may_have_stopped = !environment.get_ledger().has_seen_member(header.accepted_by);
    let Some(table) = marker.table.as_ref().filter(|_| marker.directory_url.is_some()) else {
        // A write without files, such as a drop, has nowhere to leave a trace.
        return Ok(may_have_stopped);
    };
    if table.is_new {
        let since = header.accepted_at + CLOCK_SKEW_MARGIN;
        return Ok(environment.has_manifest_list(table, marker.plan_id).await?
            || may_have_stopped
                && environment.has_manifests(table, marker.plan_id, since).await?
            || has_failure_trace(environment, header, marker).await?);
    }
    let object = environment.load_object(&table.namespace, &table.name).await?;
    // Without its table, the write cannot commit again.
    let Some(object) = object.filter(|it| E::describe_object(it).0 == table.uuid) else {
        return Ok(false);
    };
    Ok(has_snapshot::<E>(&object, marker.plan_id)
        || may_have_stopped && !has_all_snapshots_from::<E>(&object, table.min_sequence_number)
        || has_failure_trace(environment, header, marker).await?)
}

/// Leaves the trace of a failure in the lake.
pub(crate) async fn mark_failure(
    environment: &impl CommitEnvironment,
    marker: &WriteMarker,
) -> Result<()> {
    match marker.table.as_ref().zip(marker.directory_url.as_ref()) {
        Some((table, url)) => environment.write_failure_marker(table, url).await,
        None => Ok(()),
    }
}

/// Returns whether the write has failed, or may have before a stop of all nodes.
async fn has_failure_trace(
    environment: &impl CommitEnvironment,
    header: &QueryHeader,
    marker: &WriteMarker,
) -> Result<bool> {
    let ledger = environment.get_ledger();
    let Some((table, url)) = marker.table.as_ref().zip(marker.directory_url.as_ref()) else {
        return Ok(false);
    };
    Ok(environment.list_files(table, url).await?.iter().any(|it| it == FAILURE_MARKER_NAME)
        || marker.generation.is_some()
            && !ledger.has_seen_member(header.accepted_by)
            && ledger.read_write_generation().await? != marker.generation)
}
