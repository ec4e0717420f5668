//! The bounds on latency that the scheduler still misses. Each test fails once its bound is met.

use super::admission_tests::assert_objective_is_met;

#[test]
#[should_panic(expected = "the objective is missed")]
fn keyed_queries_are_admitted_by_their_measured_cost() {
    assert_objective_is_met(
        "--nodes 4 --threads 3 --warm-up 10 --duration 10 --cost-factor 10 --keyed",
    );
}
