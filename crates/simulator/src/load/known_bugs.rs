//! The bounds on refusals that the scheduler still misses. Each test fails once its bound is met.

use super::admission_tests::SHIPPERS;
use super::tests::run_arguments;
use super::workload::LOOKUP_TEMPLATE;

const THREE_ZONES: &str = "--workload target --nodes 6 --zones 3 --link-megabytes 200 \
    --share-loads --warm-up 20 --duration 10";

fn assert_refusals_are_rare(arguments: &str) {
    let report = run_arguments(&format!("{THREE_ZONES} {arguments}"));
    assert!(report.compute_answered_share() > 0.99, "too many refusals: {report}");
}

#[test]
#[should_panic(expected = "too many refusals")]
fn compaction_beside_a_lost_zone_causes_few_refusals() {
    assert_refusals_are_rare("--load 0.45 --zone-fault killed --compacted-share 0.3");
}

#[test]
#[should_panic(expected = "too many refusals")]
fn slow_zone_beside_an_occupied_node_causes_few_refusals() {
    assert_refusals_are_rare("--load 0.3 --zone-fault slow --stalled-nodes 1 --stall-seconds 10");
}

#[test]
#[should_panic(expected = "the heavy panel is starved")]
fn large_shipper_gets_half_of_its_share_at_ten_times_the_capacity() {
    let report = run_arguments(&format!("{SHIPPERS} --load 10"));
    let offered_count = report.count_heavy_answers() + report.refused_heavy_count;
    assert!(
        20 * report.count_heavy_answers() >= offered_count,
        "the heavy panel is starved: {report}"
    );
}

#[test]
#[should_panic(expected = "lookups are refused")]
fn lookups_are_answered_in_an_overload_of_96_threads_by_panels_that_became_costlier() {
    let report = run_arguments(
        "--workload shippers --nodes 24 --zones 3 --link-megabytes 500 --share-loads --warm-up 8 \
         --duration 6 --load 4 --driver-millis 20 --cost-factor 4",
    );
    assert!(report.compute_refused_share(LOOKUP_TEMPLATE) < 0.01, "lookups are refused: {report}");
}
