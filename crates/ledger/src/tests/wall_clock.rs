//! Steps of the store's clock together with all wall clocks.

use super::*;

/// Steps all clocks by two days an hour after a query, and returns that query and a new node.
fn start_node_after_step(witness_count: usize) -> (QueryId, TestNode) {
    let node = TestNode::start_first();
    let query_id = node.run_query(1, Some(DAY));
    node.advance_time(HOUR);
    let origin = node.ledger.read_wall_origin();
    let mut world = node.store.world.lock();
    (world.store_offset, world.wall_offset) = (2 * DAY, 2 * DAY);
    drop(world);
    for _ in 0..witness_count {
        node.advance_time(Duration::from_secs(1));
        block_on(node.ledger.record_wall_step(origin)).unwrap();
    }
    let peer = node.start_peer();
    block_on(peer.ledger.load_wall_steps()).unwrap();
    (query_id, peer)
}

#[test]
fn result_outlasts_a_step_that_an_earlier_node_has_seen() {
    let (query_id, node) = start_node_after_step(3);
    node.advance_time(22 * HOUR);
    assert!(node.is_readable(query_id));
    node.advance_time(2 * HOUR);
    assert!(!node.is_readable(query_id));
    assert_eq!(node.count_objects("results"), 0);
}

/// A known bug: the ledger is the same as after two days without a node.
#[test]
#[should_panic(expected = "the result has expired early")]
fn result_outlasts_a_step_while_no_node_runs() {
    let (query_id, node) = start_node_after_step(0);
    assert!(node.is_readable(query_id), "the result has expired early");
}
