//! The bounds on latency that the scheduler still misses. Each test fails once its bound is met.

use super::tests::{OBJECTIVE, run_arguments};

fn assert_objective_is_met(arguments: &str) {
    let report = run_arguments(arguments);
    assert!(report.compute_dashboard_p99() < OBJECTIVE, "the objective is missed: {report}");
}

#[test]
#[should_panic(expected = "the objective is missed")]
fn admission_notices_in_time_that_every_shape_became_costlier() {
    assert_objective_is_met("--nodes 4 --threads 3 --warm-up 10 --duration 10 --cost-factor 10");
}

#[test]
#[should_panic(expected = "the objective is missed")]
fn admission_notices_in_time_that_the_links_are_saturated() {
    assert_objective_is_met("--nodes 4 --warm-up 5 --duration 10 --link-megabytes 5 --load 1");
}

#[test]
#[should_panic(expected = "the objective is missed")]
fn cold_cluster_admits_only_the_large_files_that_it_can_read_in_time() {
    assert_objective_is_met(
        "--workload large-files --nodes 4 --threads 3 --warm-up 0 --duration 5 --load 5",
    );
}

#[test]
#[should_panic(expected = "other panels are refused")]
fn frequent_panel_of_under_a_second_has_only_itself_refused() {
    for seed in 1..=2 {
        let report = run_arguments(&format!(
            "--workload large-files --heavy-panel-seconds 60 --seed {seed}"
        ));
        let counts = (report.refused_dashboard_count, report.refused_heavy_count);
        assert!(counts.0 == counts.1, "other panels are refused: {report}");
    }
}

/// Seeds 2, 7, 9 and 10 miss the objective, by up to 0.8 s.
#[test]
#[should_panic(expected = "the objective is missed")]
fn heavy_panel_is_admitted_only_if_it_meets_the_objective() {
    for seed in 1..=10 {
        assert_objective_is_met(&format!(
            "--workload large-files --nodes 6 --heavy-panel-seconds 20 --seed {seed}"
        ));
    }
}

#[test]
#[should_panic(expected = "the ratio is missed")]
fn slow_node_with_stragglers_and_kills_raises_p99_by_half_at_most() {
    let [healthy, slow] = ["", "--slow-nodes 1 --stragglers 0.01 --kill-every 60"].map(|faults| {
        let p99s = (1..=5).map(|seed| {
            let options = "--workload large-files --load 0.5 --warm-up 40 --duration 40";
            run_arguments(&format!("{options} --seed {seed} {faults}")).compute_dashboard_p99()
        });
        p99s.collect::<Vec<_>>()
    });
    let is_met = healthy.iter().zip(&slow).all(|(healthy, slow)| *slow <= healthy.mul_f64(1.5));
    assert!(is_met, "the ratio is missed: {slow:?} against {healthy:?}");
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
