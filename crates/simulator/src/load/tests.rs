use std::time::Duration;

use super::*;

pub(super) const OBJECTIVE: Duration = Duration::from_secs(3);

pub(super) fn run_arguments(arguments: &str) -> LoadReport {
    run_load(&LoadOptions::parse_from(["load"].into_iter().chain(arguments.split_whitespace())))
}

/// Runs four nodes of three threads.
fn run_small_cluster(arguments: &str) -> LoadReport {
    run_arguments(&format!("--nodes 4 --threads 3 --duration 10 {arguments}"))
}

#[test]
fn healthy_cluster_refuses_nothing_and_a_seed_replays_exactly() {
    let report = run_small_cluster("--warm-up 10 --load 0.25");
    assert_eq!(report, run_small_cluster("--warm-up 10 --load 0.25"));
    assert_eq!((report.refused_dashboard_count, report.failed_count), (0, 0), "{report}");
    assert!(report.compute_dashboard_p99() < Duration::from_secs(3), "{report}");
}

#[test]
fn admitted_dashboards_meet_the_objective_under_overload_from_a_cold_start() {
    let report = run_small_cluster("--warm-up 0 --load 4");
    assert!(report.compute_dashboard_p99() < Duration::from_secs(3), "{report}");
    assert!(report.compute_goodput() > 0.4 && report.failed_count == 0, "{report}");
}

#[test]
fn slow_link_is_detected_and_a_saturated_one_is_not() {
    let slow = run_small_cluster("--warm-up 5 --slow-nodes 1 --slow-kind peer-link");
    assert!(slow.slow_verdict_count > 0, "{slow}");
    let saturated = run_small_cluster("--warm-up 5 --link-megabytes 10");
    assert_eq!(saturated.slow_verdict_count, 0, "{saturated}");
    assert!(saturated.compute_goodput() > 0.2, "{saturated}");
}

#[test]
fn slower_machine_gets_a_smaller_share() {
    let [balanced, unbalanced] = ["", "--disable balancing"].map(|switch| {
        let arguments = format!(
            "load --workload large-files --nodes 10 --speed-ratio 2.5 --duration 30 {switch}"
        );
        run_load(&LoadOptions::parse_from(arguments.split_whitespace())).compute_dashboard_p99()
    });
    assert!(balanced < unbalanced.mul_f64(0.9), "{balanced:?} {unbalanced:?}");
}

#[test]
fn very_heavy_panel_has_only_itself_refused() {
    for seed in 1..=4 {
        let options = "--workload large-files --nodes 6 --heavy-panel-seconds 200";
        let report = run_arguments(&format!("{options} --seed {seed}"));
        assert!(report.refused_heavy_count > 0, "{report}");
        assert_eq!(report.refused_dashboard_count, report.refused_heavy_count, "{report}");
        assert!(report.compute_ordinary_p99() < OBJECTIVE, "{report}");
    }
}

#[test]
fn panel_that_misses_the_objective_is_refused_until_it_is_rare() {
    for cpu_seconds in [40, 80] {
        let options = "--workload large-files --nodes 6 --heavy-panel-seconds";
        let report = run_arguments(&format!("{options} {cpu_seconds}"));
        assert!(report.compute_dashboard_p99() < OBJECTIVE, "{report}");
        assert_eq!(report.refused_dashboard_count, report.refused_heavy_count, "{report}");
    }
}

#[test]
fn heavy_panel_that_meets_the_objective_is_not_refused() {
    for seed in 1..=6 {
        // A panel is heavy from 11 CPU-seconds. One of 20 takes 2.8 to 3.0 s in the burst of seed 2.
        let options = "--workload large-files --nodes 6 --heavy-panel-seconds 16";
        let report = run_arguments(&format!("{options} --seed {seed}"));
        assert_eq!(report.refused_dashboard_count, 0, "{report}");
        assert!(report.compute_dashboard_p99() < OBJECTIVE, "{report}");
    }
}

#[test]
fn heavy_panel_near_the_objective_is_not_refused() {
    let report =
        run_arguments("--workload large-files --nodes 6 --heavy-panel-seconds 20 --seed 2");
    assert_eq!(report.refused_dashboard_count, 0, "{report}");
}

#[test]
fn silent_or_slow_zone_delays_the_others_no_more_than_a_dead_one() {
    let measure_p99 = |fault: &str| {
        let options = "--nodes 12 --zones 3 --warm-up 20 --duration 8 --load 0.3";
        let report = run_arguments(&format!("{options} --zone-fault {fault}"));
        assert_eq!(report.failed_count, 0, "{fault}: {report}");
        report.compute_dashboard_p99()
    };
    let limit = measure_p99("killed").mul_f64(1.15).min(OBJECTIVE);
    for fault in ["silent", "inbound", "outbound", "slow", "slow --slow-kind peer-link"] {
        let p99 = measure_p99(fault);
        assert!(p99 < limit, "{fault}: {p99:?} against {limit:?}");
    }
}

#[test]
fn zone_without_peers_and_store_withdraws_within_two_seconds() {
    let report =
        run_arguments("--nodes 6 --zones 3 --warm-up 5 --duration 15 --zone-fault isolated");
    assert!((1..2000).contains(&report.last_withdrawal_after.as_millis()), "{report}");
}

#[test]
fn large_cluster_keeps_its_traffic_within_zones() {
    let report = run_arguments(
        "--nodes 128 --zones 3 --workload large-files --warm-up 5 --duration 2 --load 0.2",
    );
    assert!(report.compute_cross_zone_share() < 0.1, "{report}");
}

#[test]
fn hot_file_gets_enough_replicas() {
    let report = run_arguments(
        "--workload hot-files --nodes 24 --threads 1 --load 0.65 --warm-up 30 --duration 10",
    );
    assert_eq!(report.refused_dashboard_count, 0, "{report}");
    assert!(report.compute_dashboard_p99() < OBJECTIVE / 2, "{report}");
}

#[test]
fn demand_includes_the_refused_work() {
    let report = run_arguments("--workload uniform --nodes 3 --warm-up 10 --duration 30 --load 2");
    assert!(report.compute_goodput() < 1.0 && (1.8..3.0).contains(&report.demand), "{report}");
}

#[test]
fn target_load_is_not_refused_at_four_fifths_of_the_cpu() {
    let options = "--workload target --nodes 6 --link-megabytes 200 --share-loads --warm-up 20";
    let report = run_arguments(&format!("{options} --duration 12 --load 0.75"));
    assert!(report.cpu_time > report.provisioned_time.mul_f64(0.78), "{report}");
    assert_eq!(report.refused_dashboard_count, 0, "{report}");
}

/// Three zones of eight nodes, with the target's load.
const TARGET_CLUSTER: &str = "--workload target --nodes 24 --zones 3 --link-megabytes 200 \
    --share-loads --cache-megabytes 4000 --warm-up 25 --load 0.38";

#[test]
fn work_leaves_a_node_that_is_occupied_by_other_work() {
    for (fault, limit) in [("", OBJECTIVE / 3), ("--zone-fault silent", OBJECTIVE)] {
        let stall = "--stalled-nodes 1 --stall-seconds 6 --duration 6";
        let report = run_arguments(&format!("{TARGET_CLUSTER} {stall} {fault}"));
        assert_eq!(report.refused_dashboard_count, 0, "{fault}: {report}");
        assert!(report.compute_dashboard_p99() < limit, "{fault}: {report}");
    }
}

#[test]
fn task_whose_two_replicas_are_occupied_runs_in_the_third_zone() {
    let report = run_arguments(&format!("{TARGET_CLUSTER} --stalled-nodes 3 --duration 5"));
    assert_eq!(report.refused_dashboard_count, 0, "{report}");
    assert!(report.compute_dashboard_p99() < OBJECTIVE / 3, "{report}");
}

#[test]
fn nearly_all_queries_wait_through_a_short_stall_of_all_nodes() {
    let options = "--workload target --nodes 8 --link-megabytes 200 --share-loads --warm-up 25";
    let stall = "--stalled-nodes 8 --stall-seconds 1.8 --duration 4";
    let report = run_arguments(&format!("{options} {stall}"));
    assert!(30 * report.refused_dashboard_count < report.dashboard_latencies.len(), "{report}");
    assert!(report.compute_dashboard_p99() < OBJECTIVE, "{report}");
}

#[test]
fn congested_links_get_no_node_judged_slow() {
    for seed in 1..=8 {
        let options = "--workload large-files --nodes 10 --link-megabytes 12 --load 0.5";
        let report = run_arguments(&format!("{options} --seed {seed}"));
        assert_eq!(report.false_verdict_count, 0, "healthy nodes are judged slow: {report}");
    }
}
