use super::*;
use crate::driver::Driver;
use crate::durable::Request;
use crate::{AcceptRule, Action, LedgerRequest, Submission};

fn create_graph() -> QueryGraph {
    QueryGraph { stages: vec![create_scan(1)], result_schema: Bytes::new() }
}

/// Returns `was_interrupted` of the checkpoint that `driver` starts after `delay`, if it does.
fn poll_checkpoint(context: &mut Context, driver: &mut Driver, delay: Duration) -> Option<bool> {
    context.now += delay;
    driver.handle_timeout(context);
    context.actions.drain(..).find_map(|action| match action {
        Action::CallLedger(LedgerRequest(Request::Checkpoint { was_interrupted, .. })) => {
            Some(was_interrupted)
        }
        _ => None,
    })
}

#[test]
fn driver_that_was_paused_during_a_checkpoint_looks_for_a_successor_at_once() {
    for (pause_seconds, expected) in [(4, false), (6, true)] {
        let context = &mut create_context(1, MEMBER_COUNT);
        let submission = Submission {
            header: create_header(WorkloadClass::Analyst).into(),
            graph: create_graph().into(),
            accept_rule: AcceptRule::Keyed,
            planning_time: Duration::ZERO,
        };
        let driver = &mut Driver::start(context, submission, false, false);
        assert_eq!(poll_checkpoint(context, driver, Duration::from_secs(1)), Some(false));

        context.now += Duration::from_secs(pause_seconds);
        driver.handle_local_pause(context, Duration::from_secs(pause_seconds));
        driver.handle_checkpoint_ended(context, true);

        assert_eq!(poll_checkpoint(context, driver, Duration::ZERO), Some(expected));
    }
}

#[test]
fn wrong_wall_clock_moves_a_query_by_seconds_at_most() {
    let store_time = shoal_ledger::StoreTime(1_000_000_000);
    for (wall_micros, expected) in [(400_000_000, 998_000_000), (1_000_300_000, 1_000_300_000)] {
        let mut header = create_header(WorkloadClass::Dashboard);
        (header.accepted_at, header.priority.accepted_at_micros) = (store_time, wall_micros);
        assert_eq!(QueryLabel::new(&header, &create_graph()).priority.accepted_at_micros, expected);
    }
}

#[test]
fn standing_claims_cover_the_small_batches_of_several_scans() {
    let task = ScanTask { descriptor: Bytes::new(), locality_key: 0, cost_bytes: 1000 };
    let scan = Stage { tasks: Tasks::Scan(vec![task]), ..create_scan(0) };
    let inputs = [0, 1].map(|stage| StageInput { stage, mode: InputMode::Broadcast }).into();
    let join = Stage { tasks: Tasks::Buckets(1), inputs, ..create_scan(0) };
    for (claim_count, expected_lease_count) in [(1, 0), (2, 2)] {
        let mut context = create_context(1, MEMBER_COUNT);
        let work = crate::costs::Work { input_bytes: 1 << 20, ..Default::default() };
        let stages = vec![(work, Duration::from_millis(1))];
        context.costs.record_report(&CostReport { stages, ..Default::default() });
        for _ in 0..claim_count {
            (1..=MEMBER_COUNT).for_each(|index| context.peers.add_standing_claim(NodeId(index)));
        }
        let stages = vec![scan.clone(), scan.clone(), join.clone()];
        let mut driver = TestDriver::with_class(context, WorkloadClass::Dashboard, stages);
        driver.dispatcher.start(&mut driver.context);
        assert_eq!(driver.dispatcher.table.list_leases().count(), expected_lease_count);
    }
}
