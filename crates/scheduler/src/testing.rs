//! What the unit tests share.

use std::sync::LazyLock;
use std::time::Instant;

use shoal_core::NodeId;

use crate::Peer;
use crate::peers::mix_bits;

#[expect(clippy::disallowed_methods, reason = "only differences from it are observed")]
static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn get_start_time() -> Instant {
    *START_TIME
}

pub(crate) fn create_peer(index: u64) -> Peer {
    Peer { id: NodeId(index), placement_key: mix_bits(index), thread_count: 1 }
}
