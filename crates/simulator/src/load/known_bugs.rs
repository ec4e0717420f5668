//! The bounds on latency that the scheduler still misses. Each test fails once its bound is met.

use super::admission_tests::assert_objective_is_met;
use super::tests::run_arguments;

#[test]
#[should_panic(expected = "the objective is missed")]
fn keyed_queries_are_admitted_by_their_measured_cost() {
    assert_objective_is_met(
        "--nodes 4 --threads 3 --warm-up 10 --duration 10 --cost-factor 10 --keyed",
    );
}

#[test]
#[should_panic(expected = "healthy nodes are judged slow")]
fn congested_links_get_no_node_judged_slow() {
    for seed in 1..=8 {
        let options = "--workload large-files --nodes 10 --link-megabytes 12 --load 0.5";
        let report = run_arguments(&format!("{options} --seed {seed}"));
        assert_eq!(report.false_verdict_count, 0, "healthy nodes are judged slow: {report}");
    }
}
