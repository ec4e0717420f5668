//! The layout of the ledger under its URL.

use std::time::Duration;

use shoal_core::{NodeId, QueryId};

use crate::ids::{find_shared_id, list_manifest_ids};
use crate::wall_clock::WallStep;
use crate::{ListEntry, Period, StoreTime};

/// Holds the cluster's ID. It is never deleted.
pub const CLUSTER: &str = "cluster";
/// Holds space for the manifest of a query that has filled the store.
pub(crate) const RESERVED_SPACE: &str = "shoal-reserved-space";
/// Deleted by each failure of a write that leaves no trace in the lake, and created by the next write.
pub(crate) const WRITE_GENERATION: &str = "shoal-write-generation";
/// The wall time at which the machine of the latest node to start had booted.
pub(crate) const BOOT_TIME: &str = "shoal-boot-time";
/// One empty object for each running node, named after it.
pub(crate) const MEMBERS: &str = "members";
/// The accept record of each query that has no manifest yet.
pub(crate) const ACTIVE: &str = "active";
/// Epochs and checkpoints, in one directory for each query.
pub(crate) const PROGRESS: &str = "progress";
/// An empty object for each query that a driver wrote for, in one directory for each period.
pub(crate) const HEARTBEATS: &str = "heartbeats";
/// The bindings of idempotency keys to queries, in one directory for each key.
pub(crate) const BINDINGS: &str = "bindings";
/// Empty objects with random names, by which a node tests whether a peer shares its ledger.
pub(crate) const CHALLENGES: &str = "challenges";
/// Empty objects named after the retentions, in seconds, with which nodes of format 2 started.
pub(crate) const RETENTIONS: &str = "retentions";
/// Empty objects named after a retention and the start of its latest deleted period.
pub(crate) const DELETIONS: &str = "deletions";
/// Empty objects named after the times before and after a forward step of a wall clock.
pub(crate) const CLOCK_STEPS: &str = "clock-steps";
/// Empty objects named after column IDs, in one directory for each table and masked name.
pub(crate) const MASKED_COLUMNS: &str = "masked-columns";
/// Empty objects named after the hashes of the URLs of the lake's files that have proved corrupt.
pub(crate) const DAMAGED_FILES: &str = "damaged-files";
/// An empty object for each Flight SQL session that has had a state, named after its ID.
pub(crate) const SESSIONS: &str = "sessions";
/// Manifests, in one directory for each [`Period`]. Earlier formats have 16, with their files too.
pub(crate) const RESULTS: &str = "results";
/// Result files, in one directory for each [`Period`].
pub(crate) const FILES: &str = "files";

pub(crate) fn format_accept(query_id: QueryId) -> String {
    format!("{ACTIVE}/{query_id}")
}

pub(crate) fn format_binding_directory(key_hash: QueryId) -> String {
    format!("{BINDINGS}/{key_hash}")
}

pub(crate) fn format_binding(key_hash: QueryId, generation: u64) -> String {
    format!("{BINDINGS}/{key_hash}/{generation}")
}

pub(crate) fn format_view_binding(hash: u128) -> String {
    format!("views/{hash:032x}")
}

pub(crate) fn format_challenge(nonce: u128) -> String {
    format!("{CHALLENGES}/{nonce}")
}

pub(crate) fn format_deletion_mark(period: Period) -> String {
    format!("{DELETIONS}/{}-{}", period.get_retention().as_secs(), period.get_start().0)
}

pub(crate) fn parse_deletion_mark(key: &str) -> Option<(Duration, StoreTime)> {
    let (seconds, micros) = get_file_name(key).split_once('-')?;
    Some((Duration::from_secs(seconds.parse().ok()?), StoreTime(micros.parse().ok()?)))
}

pub(crate) fn format_clock_step((before, after): WallStep) -> String {
    format!("{CLOCK_STEPS}/{}-{}", before.0, after.0)
}

pub(crate) fn parse_clock_step(key: &str) -> Option<WallStep> {
    let (before, after) = get_file_name(key).split_once('-')?;
    Some((StoreTime(before.parse().ok()?), StoreTime(after.parse().ok()?)))
}

pub(crate) fn format_progress_directory(query_id: QueryId) -> String {
    format!("{PROGRESS}/{query_id}")
}

pub(crate) fn format_heartbeat_directory(period: u64) -> String {
    format!("{HEARTBEATS}/{period}")
}

pub(crate) fn format_heartbeat(period: u64, query_id: QueryId) -> String {
    format!("{HEARTBEATS}/{period}/{query_id}")
}

pub(crate) fn format_epoch(query_id: QueryId, epoch: u32) -> String {
    format!("{PROGRESS}/{query_id}/{epoch}.epoch")
}

pub(crate) fn format_checkpoint(query_id: QueryId, epoch: u32) -> String {
    format!("{PROGRESS}/{query_id}/{epoch}.checkpoint")
}

pub(crate) fn format_release(query_id: QueryId, epoch: u32) -> String {
    format!("{PROGRESS}/{query_id}/released-{epoch}")
}

pub(crate) fn format_outage_marker(query_id: QueryId, epoch: u32) -> String {
    format!("{PROGRESS}/{query_id}/outage-{epoch}")
}

pub(crate) fn format_crash_marker(query_id: QueryId, node_id: NodeId) -> String {
    format!("{PROGRESS}/{query_id}/endangered-{node_id}")
}

pub(crate) fn parse_crash_marker(key: &str) -> Option<NodeId> {
    u64::from_str_radix(get_file_name(key).strip_prefix("endangered-")?, 16).ok().map(NodeId)
}

/// Returns the one key that decides the query's outcome.
pub(crate) fn format_manifest(query_id: QueryId) -> String {
    let Some(period) = Period::from_id(query_id) else { return format_legacy_manifest(query_id) };
    format!("{RESULTS}/{period}/{}.manifest", find_shared_id(query_id).unwrap_or(query_id))
}

const EXPIRY_RECORD_SUFFIX: &str = ".expired";

pub(crate) fn format_expiry_record(query_id: QueryId) -> String {
    format_manifest(query_id).replace(".manifest", EXPIRY_RECORD_SUFFIX)
}

pub(crate) const FIRST_WRITE_STEP_SUFFIX: &str = ".step-0";

pub(crate) fn format_write_step(query_id: QueryId, index: usize) -> String {
    format_manifest(query_id).replace(".manifest", &format!(".step-{index}"))
}

pub(crate) fn format_legacy_manifest(query_id: QueryId) -> String {
    format!("{}.manifest", format_legacy_stem(query_id))
}

/// `writer` and `sequence` make the name unique, so no attempt overwrites another's file.
pub(crate) fn format_result_file(query_id: QueryId, writer: NodeId, sequence: u64) -> String {
    format!("{}.{writer}-{sequence}.arrows.zst", format_file_stem(query_id))
}

pub(crate) fn format_lease(owner_id: QueryId) -> String {
    format!("{}.lease", format_file_stem(owner_id))
}

pub(crate) fn format_session_marker(session_id: QueryId) -> String {
    format!("{SESSIONS}/{session_id}")
}

/// Returns the start of the keys of a session's states, which end with their numbers.
pub(crate) fn format_session_prefix(session_id: QueryId) -> String {
    format!("{}{SESSION_STATE_INFIX}", format_file_stem(session_id))
}

const SESSION_STATE_INFIX: &str = ".session-";

pub(crate) fn parse_state_number(key: &str) -> Option<u32> {
    key.rsplit_once(SESSION_STATE_INFIX)?.1.parse().ok()
}

/// Returns the start of the keys of the query's result files.
pub(crate) fn format_file_stem(query_id: QueryId) -> String {
    let Some(period) = Period::from_id(query_id) else { return format_legacy_stem(query_id) };
    format!("{FILES}/{period}/{query_id}")
}

fn format_legacy_stem(query_id: QueryId) -> String {
    format!("{RESULTS}/{:x}/{query_id}", query_id.0 >> 124)
}

/// Returns the queries of the manifests and expiry records among `entries`, which are of a [`Period`].
pub(crate) fn parse_manifest_ids(entries: &[ListEntry]) -> Vec<QueryId> {
    let is_logged = |key: &str| key.ends_with(".manifest") || key.ends_with(EXPIRY_RECORD_SUFFIX);
    let manifests = entries.iter().filter(|entry| is_logged(&entry.key));
    manifests.filter_map(|it| parse_file_query_id(&it.key)).flat_map(list_manifest_ids).collect()
}

/// Returns whether the ledger could have written the object. It ignores, and so never deletes, any
/// other: a prefix has no owner, and a user's table may lie under `members/`.
pub(crate) fn is_ledger_object(ListEntry { key, size_bytes, .. }: &ListEntry) -> bool {
    match key.split('/').collect::<Vec<_>>()[..] {
        [MEMBERS, name] => {
            *size_bytes == 0 && name.split('_').next().and_then(parse_node_id).is_some()
        }
        [RETENTIONS, seconds] => *size_bytes == 0 && seconds.parse::<u64>().is_ok(),
        [SESSIONS, id] => {
            *size_bytes == 0 && id.parse().is_ok_and(|it| format_session_marker(it) == *key)
        }
        [CLOCK_STEPS, _] => *size_bytes == 0 && parse_clock_step(key).is_some(),
        [DELETIONS, _] => *size_bytes == 0 && parse_deletion_mark(key).is_some(),
        [CHALLENGES | DAMAGED_FILES, number] => *size_bytes == 0 && number.parse::<u128>().is_ok(),
        [MASKED_COLUMNS, _, column_id] => *size_bytes == 0 && column_id.parse::<u64>().is_ok(),
        // Any suffix counts, so that the objects of later features expire too.
        [RESULTS | FILES, directory, name] if directory.len() > 1 => {
            let period = parse_file_query_id(key).and_then(Period::from_id);
            name.contains('.') && period.is_some() && period == Period::parse_name(directory)
        }
        _ => reformat_query_key(key).as_ref() == Some(key),
    }
}

/// Parses the key of one of a query's objects, and formats it again.
fn reformat_query_key(key: &str) -> Option<String> {
    Some(match key.split(['/', '.', '-']).collect::<Vec<_>>()[..] {
        [ACTIVE, id] => format_accept(id.parse().ok()?),
        [BINDINGS, hash, generation] => {
            format_binding(hash.parse().ok()?, generation.parse().ok()?)
        }
        [HEARTBEATS, period, id] => format_heartbeat(period.parse().ok()?, id.parse().ok()?),
        [PROGRESS, id, epoch, "epoch"] => format_epoch(id.parse().ok()?, epoch.parse().ok()?),
        [PROGRESS, id, epoch, "checkpoint"] => {
            format_checkpoint(id.parse().ok()?, epoch.parse().ok()?)
        }
        [PROGRESS, id, "released", epoch] => format_release(id.parse().ok()?, epoch.parse().ok()?),
        [PROGRESS, id, "outage", epoch] => {
            format_outage_marker(id.parse().ok()?, epoch.parse().ok()?)
        }
        [PROGRESS, id, "endangered", node] => {
            format_crash_marker(id.parse().ok()?, parse_node_id(node)?)
        }
        [RESULTS, _, id, "manifest"] => format_legacy_manifest(id.parse().ok()?),
        // A query keeps the ID of format 2 that its idempotency key was bound to.
        [RESULTS, _, id, writer, sequence, "arrows", "zst"] => {
            format_result_file(id.parse().ok()?, parse_node_id(writer)?, sequence.parse().ok()?)
        }
        [RESULTS, _, id, writer, sequence, "arrows"] => {
            let (writer, sequence) = (parse_node_id(writer)?, sequence.parse::<u64>().ok()?);
            format!("{}.{writer}-{sequence}.arrows", format_legacy_stem(id.parse().ok()?))
        }
        _ => return None,
    })
}

fn parse_node_id(text: &str) -> Option<NodeId> {
    u64::from_str_radix(text, 16).ok().map(NodeId).filter(|id| id.to_string() == text)
}

/// Returns the query that a key under [`ACTIVE`] or [`PROGRESS`] belongs to.
pub(crate) fn parse_query_id(key: &str) -> Option<QueryId> {
    key.split('/').nth(1)?.parse().ok()
}

/// Returns the query that an accept record, a manifest or a result file belongs to.
pub(crate) fn parse_file_query_id(key: &str) -> Option<QueryId> {
    get_file_name(key).split('.').next()?.parse().ok()
}

/// Returns the epoch that a key under [`PROGRESS`] belongs to.
pub(crate) fn parse_epoch(key: &str) -> Option<u32> {
    get_file_name(key).split_once('.')?.0.parse().ok()
}

pub(crate) fn get_file_name(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(_, name)| name)
}

pub(crate) fn is_checkpoint(key: &str) -> bool {
    key.ends_with(".checkpoint")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_in_the_ledgers_formats_are_its_objects() {
        let is_own = |key: &str, size_bytes| {
            is_ledger_object(&ListEntry {
                key: key.into(),
                size_bytes,
                modified_at: Default::default(),
            })
        };
        let id = QueryId(u128::MAX / 3);
        for key in [
            format_accept(id),
            format_binding(id, 3),
            format_heartbeat(9, id),
            format_epoch(id, 1),
            format_checkpoint(id, 12),
            format_release(id, 2),
            format_crash_marker(id, NodeId(7)),
            format_manifest(id),
            format_result_file(id, NodeId(7), 3),
            format!("results/5/{id}.{}-3.arrows", NodeId(7)),
        ] {
            assert!(is_own(&key, 100), "{key}");
            assert!(!is_own(&format!("{key}.parquet"), 100) && !is_own(&format!("{key}/0"), 100));
        }
        for key in ["members/00000000000000ab_127.0.0.1_7000_4_0.1.0-ab.cd", "retentions/60"] {
            assert!(is_own(key, 0) && !is_own(key, 1), "{key}");
        }
        let format_3_id = crate::create_query_id(1, StoreTime(0), crate::MIN_RETENTION, 0);
        for key in [format_manifest(format_3_id), format_result_file(format_3_id, NodeId(7), 3)] {
            let foreign_key = key.replace(get_file_name(&key), "0.parquet");
            assert!(is_own(&key, 100) && !is_own(&foreign_key, 100), "{key}");
        }
        assert!(!is_own("members/_SUCCESS", 0) && !is_own(&format!("results/0/{id}.manifest"), 9));
    }

    #[test]
    fn fuzz_keys() {
        let corpus = [format!("{PROGRESS}/{}/12.epoch", QueryId(u128::MAX / 3))];
        for input in shoal_fuzz::generate_inputs(&corpus, 5000) {
            let key = input.to_text();
            if let Some(query_id) = parse_query_id(&key) {
                assert!(key.to_lowercase().contains(&query_id.to_string()));
            }
            if let Some(epoch) = parse_epoch(&key) {
                assert!(key.contains(&format!("{epoch}.")));
            }
        }
    }
}
