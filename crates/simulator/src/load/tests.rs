use std::time::Duration;

use super::*;

/// Runs six nodes of two threads, unless `arguments` say otherwise.
fn run_small_cluster(arguments: &str) -> LoadReport {
    let arguments = format!("load --nodes 6 --threads 2 --duration 15 {arguments}");
    run_load(&LoadOptions::parse_from(arguments.split_whitespace()))
}

#[test]
fn healthy_cluster_refuses_nothing_and_a_seed_replays_exactly() {
    let report = run_small_cluster("--warm-up 10 --load 0.25");
    assert_eq!(report, run_small_cluster("--warm-up 10 --load 0.25"));
    assert_eq!((report.refused_dashboard_count, report.failed_count), (0, 0), "{report}");
    assert!(report.compute_dashboard_p99() < Duration::from_secs(3), "{report}");
}
