//! The loads and faults that no estimate foresees.

use super::report::find_percentile;
use super::tests::{OBJECTIVE, run_arguments};
use super::workload::LOOKUP_TEMPLATE;

fn assert_objective_is_met(arguments: &str, min_answered_share: f64) {
    let report = run_arguments(arguments);
    assert!(report.compute_dashboard_p99() < OBJECTIVE, "the objective is missed: {report}");
    assert!(report.compute_answered_share() >= min_answered_share, "too many refusals: {report}");
}

#[test]
fn admission_notices_in_time_that_every_shape_became_costlier() {
    assert_objective_is_met(
        "--nodes 4 --threads 3 --warm-up 10 --duration 10 --cost-factor 10",
        0.55,
    );
}

#[test]
fn keyed_queries_are_admitted_by_their_measured_cost() {
    assert_objective_is_met(
        "--nodes 4 --threads 3 --warm-up 10 --duration 10 --cost-factor 10 --keyed",
        0.55,
    );
}

#[test]
fn admission_notices_in_time_that_the_links_are_saturated() {
    assert_objective_is_met(
        "--nodes 4 --warm-up 5 --duration 10 --link-megabytes 5 --load 1",
        0.55,
    );
}

#[test]
fn cold_cluster_admits_only_the_large_files_that_it_can_read_in_time() {
    assert_objective_is_met(
        "--workload large-files --nodes 4 --threads 3 --warm-up 0 --duration 5 --load 5",
        0.15,
    );
}

#[test]
fn frequent_panel_of_under_a_second_has_only_itself_refused() {
    for seed in 1..=2 {
        let report = run_arguments(&format!(
            "--workload large-files --heavy-panel-seconds 60 --seed {seed}"
        ));
        let counts = (report.refused_dashboard_count, report.refused_heavy_count);
        assert!(counts.0 == counts.1, "other panels are refused: {report}");
        assert!(report.count_heavy_answers() > report.refused_heavy_count / 3, "{report}");
    }
}

#[test]
fn heavy_panel_is_admitted_only_if_it_meets_the_objective() {
    for seed in 1..=10 {
        let options = "--workload large-files --nodes 6 --heavy-panel-seconds 20";
        assert_objective_is_met(&format!("{options} --seed {seed}"), 0.98);
    }
}

pub(super) const SHIPPERS: &str = "--workload shippers --nodes 3 --threads 2 --link-megabytes 500 \
    --share-loads --warm-up 20 --duration 30";

#[test]
fn large_shipper_has_only_itself_refused_at_full_load() {
    for seed in 1..=3 {
        let report = run_arguments(&format!("{SHIPPERS} --load 1 --seed {seed}"));
        assert_eq!(report.refused_dashboard_count, report.refused_heavy_count, "{report}");
        assert!(report.compute_dashboard_p99() < OBJECTIVE, "{report}");
        assert!(report.compute_goodput() > 0.5, "{report}");
    }
}

#[test]
fn lookups_are_answered_in_an_overload_by_other_queries() {
    for load in [3, 10] {
        let report = run_arguments(&format!("{SHIPPERS} --load {load}"));
        assert!(report.compute_refused_share(LOOKUP_TEMPLATE) < 0.01, "{report}");
        assert!(report.compute_dashboard_p99() < OBJECTIVE, "{report}");
        assert!(report.compute_goodput() > 0.5, "{report}");
    }
}

#[test]
fn lasting_overload_leaves_no_standing_queue_and_starves_no_heavy_panel() {
    for keys in ["", "--keyed"] {
        let report = run_arguments(&format!("{SHIPPERS} --load 10 {keys}"));
        assert!(find_percentile(&report.dashboard_latencies, 50) < OBJECTIVE / 10, "{report}");
        assert!(find_percentile(&report.refusal_latencies, 50) < OBJECTIVE / 20, "{report}");
        assert!(report.compute_answered_share() > 0.6, "{report}");
        assert!(report.count_heavy_answers() >= 2, "{report}");
    }
}

#[test]
fn keyed_panel_that_cannot_meet_the_objective_has_only_itself_refused() {
    let report =
        run_arguments("--workload large-files --nodes 6 --heavy-panel-seconds 200 --keyed");
    assert_eq!(report.refused_dashboard_count, report.refused_heavy_count, "{report}");
    assert!(report.compute_dashboard_p99() < OBJECTIVE, "{report}");
}

#[test]
fn scans_leave_the_half_slow_machines_of_a_small_zone() {
    let [balanced, unbalanced] = ["", "--disable balancing"].map(|switch| {
        let cluster =
            "--nodes 24 --zones 3 --cache-megabytes 4000 --speed-ratio 2 --slower-every 4";
        run_arguments(&format!(
            "{cluster} --workload large-files --load 0.45 --duration 30 {switch}"
        ))
    });
    assert_eq!(balanced.refused_dashboard_count, 0, "{balanced}");
    let limit = unbalanced.compute_dashboard_p99().mul_f64(0.85);
    assert!(balanced.compute_dashboard_p99() < limit, "{balanced} against {unbalanced}");
}

#[test]
fn half_slow_machines_forward_the_light_queries_that_saturate_them() {
    for seed in 1..=2 {
        let report = run_arguments(&format!(
            "--workload light --nodes 8 --threads 1 --speed-ratio 2 --slower-every 4 --share-loads \
             --link-megabytes 500 --driver-millis 20 --load 0.32 --cost-factor 0.3 --warm-up 20 \
             --duration 30 --seed {seed}"
        ));
        assert!(report.compute_dashboard_p99() < OBJECTIVE / 2, "{report}");
        assert!(report.compute_answered_share() > 0.99, "{report}");
    }
}

/// A known bug.
#[test]
#[should_panic(expected = "the objective is missed")]
fn small_cluster_with_half_slow_machines_carries_bursts_of_heavy_panels() {
    assert_objective_is_met(
        "--workload uniform --nodes 8 --threads 1 --speed-ratio 2 --slower-every 4 --share-loads \
         --link-megabytes 500 --load 0.525 --warm-up 20 --duration 30",
        0.99,
    );
}

#[test]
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
