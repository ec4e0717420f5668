//! The steps of a write, which a paused node may store after their collection.

use super::*;

#[test]
fn step_is_original_only_if_it_was_stored_before_its_write_could_expire() {
    let node = TestNode::start_first();
    let query_id = node.create_header(1, Some(HOUR)).query_id;
    for (index, delay) in [HOUR, 2 * MINUTE].into_iter().enumerate() {
        node.advance_time(delay);
        block_on(node.ledger.create_write_step(query_id, index, &index, Vec::new())).unwrap();
    }
    let results =
        [0, 1, 2].map(|index| block_on(node.ledger.is_write_step_original(query_id, index)));
    assert_eq!(results.map(Result::unwrap), [true, false, false]);
}
