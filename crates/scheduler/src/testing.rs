//! What the unit tests share.

use std::sync::LazyLock;
use std::time::Instant;

use shoal_core::{NodeId, Priority, UserKey, WorkloadClass};

use crate::Peer;
use crate::context::Context;
use crate::costs::Work;
use crate::message::QueryLabel;
use crate::peers::{Peers, mix_bits};

#[expect(clippy::disallowed_methods, reason = "only differences from it are observed")]
static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn get_start_time() -> Instant {
    *START_TIME
}

pub(crate) fn create_peer(index: u64) -> Peer {
    Peer {
        allows_writes: true,
        id: NodeId(index),
        placement_key: mix_bits(index),
        thread_count: 1,
        zone: None,
        dedicated_class: None,
    }
}

/// Returns node 1's view of the nodes 1 to `node_count`. With a `zone_count` of 0 they have no zones.
pub(crate) fn create_peers(node_count: u64, zone_count: u64) -> Peers {
    let create_member =
        |index: u64| Peer { zone: index.checked_rem(zone_count), ..create_peer(index) };
    let mut peers = Peers::new(create_member(1));
    peers.set_members((1..=node_count).map(create_member).collect());
    peers
}

/// Returns the context of one of the nodes 1 to `member_count`.
pub(crate) fn create_context(index: u64, member_count: u64) -> Context {
    let mut peers = Peers::new(create_peer(index));
    peers.set_members((1..=member_count).map(create_peer).collect());
    Context::new(peers, Default::default(), get_start_time())
}

pub(crate) fn create_label(
    class: WorkloadClass,
    accepted_at_micros: u64,
    user_id: u64,
) -> QueryLabel {
    let user = UserKey { id: user_id, ..UserKey::default() };
    let priority = Priority { class, accepted_at_micros };
    QueryLabel {
        priority,
        user,
        work: Work::default(),
        thread_count: 1,
        is_out_of_group: false,
        yield_seconds: 0.0,
        measured_seconds: 0.0,
    }
}
