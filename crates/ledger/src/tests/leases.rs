//! The lifetime of temporary files and of Flight SQL sessions.

use super::*;

impl TestNode {
    fn create_owner_id(&self, number: u64) -> QueryId {
        self.ledger.create_query_id(number, HOUR, 0)
    }

    /// Returns whether `file` exists after a collection by a node that has just started.
    fn is_file_kept(&self, file: &ResultFile) -> bool {
        block_on(self.start_peer().ledger.collect_garbage(MINUTE, &())).unwrap();
        block_on(self.ledger.find_result_file(file)).unwrap().is_some()
    }

    fn save_state(&self, version: SessionVersion, owner_ids: &[QueryId]) -> SessionVersion {
        let (next, owner_ids) = (version.create_next(), owner_ids.iter().copied().collect());
        assert!(block_on(self.ledger.create_session_state(next, "", (&[], owner_ids))).unwrap());
        next
    }

    /// Returns the number of the session's last state after a collection, unless it has expired.
    fn find_state_number(&self, version: SessionVersion) -> Option<u32> {
        block_on(self.start_peer().ledger.collect_garbage(MINUTE, &())).unwrap();
        block_on(self.ledger.read_session_state(version, "")).unwrap().map(|it| it.0.state_count)
    }
}

#[test]
fn held_file_is_kept_until_one_retention_after_its_release() {
    let node = TestNode::start_first();
    let owner_id = node.create_owner_id(1);
    let file = node.write_file(owner_id).unwrap();
    let held_files = node.ledger.hold_files([owner_id].into());
    for _ in 0..50 {
        node.advance_time(7 * MINUTE);
        block_on(node.ledger.renew_held_leases()).unwrap();
        assert!(node.is_file_kept(&file));
    }
    assert_eq!(node.count_objects("files"), 2);

    drop(held_files);
    for (delay, is_kept) in [(HOUR, true), (20 * MINUTE, false)] {
        node.advance_time(delay);
        block_on(node.ledger.renew_held_leases()).unwrap();
        assert_eq!(node.is_file_kept(&file), is_kept);
    }
    assert_eq!(node.count_objects("files"), 0);
}

#[test]
fn step_of_the_stores_clock_ends_no_lease() {
    let node = TestNode::start_first();
    let owner_id = node.create_owner_id(1);
    let file = node.write_file(owner_id).unwrap();
    let _held_files = node.ledger.hold_files([owner_id].into());
    for offset in [DAY, Duration::ZERO, 2 * DAY, DAY] {
        for _ in 0..12 {
            node.advance_time(10 * MINUTE);
            node.register_node();
            block_on(node.ledger.renew_held_leases()).unwrap();
            node.store.world.lock().store_offset = offset;
            assert!(node.is_file_kept(&file));
        }
    }
}

#[test]
fn session_in_use_keeps_only_its_last_state_and_its_files() {
    let node = TestNode::start_first();
    let first = SessionVersion { session_id: node.create_owner_id(1), state_count: 0 };
    let owner_id = node.create_owner_id(2);
    let file = node.write_file(owner_id).unwrap();
    let last = (0..3).fold(first, |version, _| node.save_state(version, &[owner_id]));
    for _ in 0..5 {
        node.advance_time(HOUR);
        assert!(node.find_state_number(first) == Some(3) && node.is_file_kept(&file));
        block_on(node.ledger.renew_session(last, [owner_id].into())).unwrap();
    }
    // The state, the file and their leases.
    assert_eq!(node.count_objects("files"), 4);
}

#[test]
fn first_token_of_an_expired_session_is_not_an_empty_session() {
    let node = TestNode::start_first();
    let [used, unused] =
        [1, 2].map(|it| SessionVersion { session_id: node.create_owner_id(it), state_count: 0 });
    node.save_state(used, &[]);
    for (delay, expected, marker_count) in [
        (2 * HOUR, [None, Some(0)], 1),
        (300 * DAY, [None, Some(0)], 1),
        (70 * DAY, [None, None], 0),
    ] {
        node.advance_time(delay);
        assert_eq!([used, unused].map(|it| node.find_state_number(it)), expected);
        assert_eq!(["files", "sessions"].map(|it| node.count_objects(it)), [0, marker_count]);
    }
}
