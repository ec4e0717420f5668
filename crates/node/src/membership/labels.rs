//! The properties of a node that gossip carries to the schedulers of its peers.

use std::collections::BTreeMap;

use shoal_cluster::Member;
use shoal_scheduler::Peer;
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeOptions;

pub(crate) const ZONE_LABEL: &str = "zone";
/// Absent if the node serves both classes.
const CLASS_LABEL: &str = "class";
/// Present if the node has `--allow-writes`.
const WRITES_LABEL: &str = "writes";

/// Returns this node's [`Member::metadata`].
pub(crate) fn encode_labels(options: &NodeOptions) -> BTreeMap<String, String> {
    let classes = &options.workload_classes;
    let class = classes.first().filter(|_| classes.len() == 1).map(ToString::to_string);
    let labels = [
        (ZONE_LABEL, options.zone.clone()),
        (CLASS_LABEL, class),
        (WRITES_LABEL, options.allows_writes.then(String::new)),
    ];
    labels.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
}

pub(crate) fn convert_member(member: &Member) -> Peer {
    Peer {
        id: member.id,
        placement_key: xxh3_64(member.address.to_string().as_bytes()),
        thread_count: member.thread_count,
        zone: member.metadata.get(ZONE_LABEL).map(|name| xxh3_64(name.as_bytes())),
        dedicated_class: member.metadata.get(CLASS_LABEL).and_then(|name| name.parse().ok()),
        allows_writes: member.metadata.contains_key(WRITES_LABEL),
    }
}
