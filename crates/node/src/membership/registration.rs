//! The node's periodic duties in the ledger: registering, finding peers and collecting garbage.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use shoal_cluster::{Cluster, Member};
use shoal_core::{Error, NodeId, Result};
use shoal_ledger::{Ledger, ManifestLog, REGISTRATION_INTERVAL};
use shoal_monitor::QueryLog;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::ENGINE_VERSION;
use crate::control::NodeState;
use crate::membership::seeds::SeedVerifier;
use crate::version::format_version_suffix;

/// Nodes that start together may miss each other's first registration.
const FIRST_REGISTRATION_DELAY: Duration = Duration::from_millis(500);
/// A registration lists every member, so the interval between two is at least this for each member.
/// That limits a cluster that starts at once to about 50 listings a second.
const REGISTRATION_DELAY_PER_MEMBER: Duration = Duration::from_millis(30);
/// How often the known registrations are announced again, which heals a partition.
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(5);
/// A starting node waits this long for the seeds that it tests, of which some may be dead.
const JOIN_TIMEOUT: Duration = Duration::from_millis(500);
/// A node takes its first turn at garbage collection once it knows the cluster's size.
const FIRST_COLLECTION_DELAY: Duration = Duration::from_millis(500);
/// The cluster as a whole collects garbage this many times in a retention period.
const COLLECTIONS_PER_RETENTION: u32 = 12;
/// It does so at least this often, so further nodes join a collection that falls behind.
const MAX_COLLECTION_INTERVAL: Duration = Duration::from_secs(60);

/// Repeats [`join_cluster`] while the store answers reads but fails writes. The store may be full,
/// with no other node left to collect its garbage.
///
/// Returns `false` if it is still full after a collection. The node can then serve saved results.
pub(crate) async fn join_or_collect(
    ledger: &Ledger,
    cluster: &Cluster,
    seeds: &Arc<SeedVerifier>,
    log: &dyn ManifestLog,
    retention: Duration,
) -> Result<bool> {
    let mut has_collected = false;
    loop {
        let error = tokio::select! {
            result = join_cluster(ledger, cluster, seeds) => match result {
                Err(error) if error.kind.is_transient() => error,
                result => return result.map(|()| true),
            },
            error = ledger.wait_for_full_store() => error,
        };
        if has_collected && ledger.is_store_full() {
            tracing::warn!(%error, "this node serves only saved results until it can write");
            return Ok(false);
        }
        collect_after_error(ledger, log, retention, error).await?;
        has_collected = true;
    }
}

/// Returns `write_error` if the store fails reads too.
async fn collect_after_error(
    ledger: &Ledger,
    log: &dyn ManifestLog,
    retention: Duration,
    write_error: Error,
) -> Result<()> {
    let is_full = ledger.is_store_full();
    if ledger.estimate_clock().await != Ok(true) {
        return Err(write_error);
    }
    tracing::warn!(error = %write_error, is_full, "cannot write to the ledger");
    if is_full && let Err(error) = ledger.collect_garbage(retention, log).await {
        tracing::warn!(%error, "cannot collect the ledger's garbage");
    }
    Ok(())
}

/// Completes the start of a node for which [`join_or_collect`] has returned `false`.
pub(crate) async fn join_when_writable(
    ledger: &Ledger,
    cluster: &Cluster,
    seeds: &Arc<SeedVerifier>,
    log: &dyn ManifestLog,
    retention: Duration,
) -> Result<()> {
    loop {
        match join_cluster(ledger, cluster, seeds).await {
            Err(error) if error.kind.is_transient() => {
                _ = collect_after_error(ledger, log, retention, error).await;
            }
            result => return result,
        }
    }
}

/// Registers the node in the ledger, and introduces it to the nodes that are registered there.
async fn join_cluster(ledger: &Ledger, cluster: &Cluster, seeds: &Arc<SeedVerifier>) -> Result<()> {
    register_node(ledger, cluster, seeds).await?;
    let announcement = tokio::spawn(Arc::clone(seeds).announce_to_seeds(cluster.clone()));
    _ = timeout(JOIN_TIMEOUT, announcement).await;
    Ok(())
}

async fn register_node(ledger: &Ledger, cluster: &Cluster, verifier: &SeedVerifier) -> Result<()> {
    let names = ledger.register_member(&format_member_name(&cluster.get_local_member())).await?;
    let seeds: Vec<_> = names.iter().filter_map(|name| parse_member_name(name)).collect();
    metrics::gauge!("shoal_cluster_other_version_members").set((names.len() - seeds.len()) as f64);
    metrics::gauge!("shoal_ledger_slow_listings").set(u8::from(ledger.has_slow_listings()));
    verifier.replace_seeds(seeds);
    Ok(())
}

/// Repeats the registration of [`join_cluster`] for as long as the node runs.
pub(crate) async fn maintain_registration(
    ledger: Arc<Ledger>,
    cluster: Cluster,
    seeds: Arc<SeedVerifier>,
) {
    // Each runs by itself, because a dead seed must not delay the next registration.
    let mut announcements = JoinSet::new();
    let mut announce = || {
        while announcements.try_join_next().is_some() {}
        announcements.spawn(Arc::clone(&seeds).announce_to_seeds(cluster.clone()));
    };
    let mut interval = FIRST_REGISTRATION_DELAY;
    loop {
        interval = interval.max(REGISTRATION_DELAY_PER_MEMBER * seeds.get_seed_count() as u32);
        // The jitter keeps nodes that started together from listing together.
        let mut delay = interval.min(REGISTRATION_INTERVAL).mul_f64(rand::random_range(0.5..1.0));
        while delay > ANNOUNCE_INTERVAL {
            sleep(ANNOUNCE_INTERVAL).await;
            announce();
            delay -= ANNOUNCE_INTERVAL;
        }
        sleep(delay).await;
        match register_node(&ledger, &cluster, &seeds).await {
            Ok(()) => {
                announce();
                interval = REGISTRATION_INTERVAL.min(4 * interval);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot register in the ledger");
                interval = ANNOUNCE_INTERVAL;
            }
        }
    }
}

pub(crate) async fn leave_cluster(ledger: &Ledger, cluster: &Cluster) {
    cluster.leave().await;
    if let Err(error) =
        ledger.deregister_member(&format_member_name(&cluster.get_local_member())).await
    {
        tracing::warn!(%error, "cannot remove the registration from the ledger");
    }
}

/// Takes this node's turns at garbage collection. The turns are drawn at random, so the cluster's
/// rate does not depend on its size and no node is special.
pub(crate) async fn collect_garbage(
    ledger: Arc<Ledger>,
    query_log: Arc<QueryLog>,
    retention: Duration,
    state: watch::Receiver<NodeState>,
) {
    let interval = MAX_COLLECTION_INTERVAL.min(retention / COLLECTIONS_PER_RETENTION);
    sleep(FIRST_COLLECTION_DELAY).await;
    loop {
        let member_count = state.borrow().member_count;
        if rand::random_range(0..member_count) == 0
            && let Err(error) = ledger.collect_garbage(retention, &*query_log).await
        {
            tracing::warn!(%error, "cannot collect the ledger's garbage");
        }
        sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

/// Uses only characters that no object store escapes.
fn format_member_name(member: &Member) -> String {
    let host = member.address.ip().to_string().replace(':', "-");
    let version = format_version_suffix();
    format!("{}_{host}_{}_{}{version}", member.id, member.address.port(), member.thread_count)
}

/// Returns `None` for a node of another version.
fn parse_member_name(name: &str) -> Option<Member> {
    let (member, version) = parse_registration(name)?;
    (version == *ENGINE_VERSION).then_some(member)
}

/// Returns a node of any version, with its [`ENGINE_VERSION`].
pub(crate) fn parse_registration(name: &str) -> Option<(Member, String)> {
    let [id, host, port, thread_count, version] = name.split('_').collect::<Vec<_>>()[..] else {
        return None;
    };
    let member = Member {
        id: NodeId(u64::from_str_radix(id, 16).ok()?),
        address: SocketAddr::new(host.replace('-', ":").parse().ok()?, port.parse().ok()?),
        thread_count: thread_count.parse().ok()?,
        metadata: BTreeMap::new(),
    };
    let (package_version, hashes) = version.rsplit_once('-')?;
    Some((member, format!("{package_version}+{hashes}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_survives_a_round_trip_through_its_name() {
        for address in ["127.0.0.1:7000", "[::1]:7000"] {
            let address = address.parse().unwrap();
            let member =
                Member { id: NodeId(7), address, thread_count: 16, metadata: BTreeMap::new() };
            assert_eq!(parse_member_name(&format_member_name(&member)), Some(member));
        }
    }

    #[test]
    fn fuzz_member_names() {
        let valid = format!("00000000000000ab_--1_7000_16{}", format_version_suffix());
        for input in shoal_fuzz::generate_inputs(&[valid], 5000) {
            if let Some(member) = parse_member_name(&input.to_text()) {
                assert_eq!(parse_member_name(&format_member_name(&member)), Some(member));
            }
        }
    }
}
