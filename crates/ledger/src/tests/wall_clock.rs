//! Steps of the store's clock together with all wall clocks.

use super::*;

/// Steps all clocks by two days an hour after a query, and returns that query and a new node.
fn start_node_after_step(witness_count: usize, is_rebooted: bool) -> (QueryId, TestNode) {
    let node = TestNode::start_first();
    node.store.world.lock().boot = Some((1, Duration::ZERO));
    block_on(node.ledger.record_boot_step()).unwrap();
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
    if is_rebooted {
        node.store.world.lock().boot = Some((2, HOUR));
    }
    (query_id, start_next_node(&node))
}

fn start_next_node(node: &TestNode) -> TestNode {
    let peer = node.start_peer();
    block_on(peer.ledger.load_wall_steps()).unwrap();
    block_on(peer.ledger.record_boot_step()).unwrap();
    peer
}

fn check_retention(query_id: QueryId, node: &TestNode) {
    node.advance_time(22 * HOUR);
    assert!(node.is_readable(query_id));
    node.advance_time(2 * HOUR);
    assert!(!node.is_readable(query_id));
    assert_eq!(node.count_objects("results"), 0);
}

#[test]
fn result_outlasts_a_step_that_an_earlier_node_has_seen() {
    for is_rebooted in [false, true] {
        let (query_id, node) = start_node_after_step(3, is_rebooted);
        check_retention(query_id, &node);
    }
}

#[test]
fn result_outlasts_a_step_while_no_node_runs() {
    let (query_id, node) = start_node_after_step(0, false);
    assert!(node.is_readable(query_id));
    check_retention(query_id, &start_next_node(&node));
}

/// A known bug: the ledger and the machine are the same as after two days without power.
#[test]
#[should_panic(expected = "the result has expired early")]
fn result_outlasts_a_step_during_a_reboot() {
    let (query_id, node) = start_node_after_step(0, true);
    assert!(node.is_readable(query_id), "the result has expired early");
}
