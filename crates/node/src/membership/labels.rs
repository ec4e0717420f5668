//! The properties of a node that gossip carries to the schedulers of its peers.

use std::collections::BTreeMap;

use shoal_cluster::Member;
use shoal_scheduler::Peer;
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeOptions;

const ZONE_LABEL: &str = "zone";

/// Returns this node's [`Member::metadata`].
pub(crate) fn encode_labels(options: &NodeOptions) -> BTreeMap<String, String> {
    options.zone.iter().map(|zone| (ZONE_LABEL.to_owned(), zone.clone())).collect()
}

pub(crate) fn convert_member(member: &Member) -> Peer {
    Peer {
        id: member.id,
        placement_key: xxh3_64(member.address.to_string().as_bytes()),
        thread_count: member.thread_count,
        zone: member.metadata.get(ZONE_LABEL).map(|name| xxh3_64(name.as_bytes())),
    }
}
