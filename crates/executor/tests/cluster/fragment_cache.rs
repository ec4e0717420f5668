//! Partial results are reused only where they are right.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use shoal_core::{Assignment, QueryId};
use shoal_planner::{SplitOptions, plan_stages};

use crate::harness::{Cluster, StageOutputs, create_assignment, run_attempt};
use crate::tables::Tables;

fn create_rows(columns: [(&str, Vec<i64>); 2]) -> RecordBatch {
    let columns =
        columns.map(|(name, values)| (name, Arc::new(Int64Array::from(values)) as ArrayRef));
    RecordBatch::try_from_iter(columns).unwrap()
}

/// `events` has ten files, each with 100 values of `time`. `factors` has one row.
fn create_tables() -> Tables {
    let mut tables = Tables::new();
    tables.add_table(
        "events",
        &create_rows([("time", (0..1000).collect()), ("kind", vec![1; 1000])]),
        10,
    );
    tables.add_table("factors", &create_rows([("kind", vec![1]), ("factor", vec![2])]), 1);
    tables
}

/// Runs the scan stage of `sql` as one batch of each of several queries. Returns the last one's
/// result, and the number of splits for which the first reused a result.
pub(crate) async fn run_repeatedly(
    cluster: &mut Cluster,
    tables: &Tables,
    sql: &str,
    options: &SplitOptions,
) -> (String, u64) {
    let query = tables.plan_query(sql).await;
    let graph = plan_stages(query.plan, options).unwrap().encode_graph(&query.schema).unwrap();
    let tasks = (0..graph.stages[0].tasks.get_count()).collect();
    let assignment = create_assignment(&graph, &StageOutputs::new(), tasks);
    let count_hits =
        |cluster: &Cluster| cluster.get_counter("shoal_scan_cache_hits_total{entry=\"result\"}");
    let mut hit_counts = vec![count_hits(cluster)];
    for query_id in [(); 3].map(|()| QueryId(rand::random())) {
        cluster.executors[0]
            .run_attempt(Assignment { query_id, ..assignment.clone() }, || ())
            .await
            .unwrap();
        cluster.executors[0].release_query(query_id);
        hit_counts.push(count_hits(cluster));
    }
    let output = run_attempt(&cluster.executors, 0, assignment, false).await.unwrap();
    let rows = cluster.finish_graph(&graph, vec![vec![output]]).await.unwrap();
    (rows.join(","), hit_counts[1] - hit_counts[0])
}

#[tokio::test]
async fn reuses_the_files_inside_a_sliding_range() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let mut sum_times = async |first: i64, end: i64, is_fragment_cache_enabled| {
        let sql = format!("select sum(time) from events where time >= {first} and time < {end}");
        let options = SplitOptions { is_fragment_cache_enabled, ..SplitOptions::default() };
        let (sum, hit_count) = run_repeatedly(&mut cluster, &tables, &sql, &options).await;
        assert_eq!(sum, (first..end).sum::<i64>().to_string());
        hit_count
    };
    assert_eq!(sum_times(50, 950, true).await, 0);
    assert_eq!(sum_times(60, 960, true).await, 8);
    assert_eq!(sum_times(70, 970, false).await, 0);
    assert_eq!(sum_times(101, 999, true).await, 7);
}

#[tokio::test]
async fn distinguishes_joined_files_and_other_conditions() {
    let (mut tables, mut cluster) = (create_tables(), Cluster::start());
    let options = SplitOptions::default();
    let mut run_query = async |tables: &Tables, condition: &str| {
        let sql =
            format!("select sum(factor) from events join factors using (kind) where {condition}");
        run_repeatedly(&mut cluster, tables, &sql, &options).await
    };
    assert_eq!(run_query(&tables, "time >= 0 and factor > 0").await, ("2000".into(), 0));
    assert_eq!(run_query(&tables, "time >= -1 and factor > 0").await, ("2000".into(), 10));
    assert_eq!(run_query(&tables, "time >= 0 and factor > 2").await, ("NULL".into(), 0));
    assert_eq!(run_query(&tables, "time % 2 = 0").await, ("1000".into(), 0));
    assert_eq!(run_query(&tables, "time % 4 = 0").await, ("500".into(), 0));

    tables.add_table("factors", &create_rows([("kind", vec![1, 2]), ("factor", vec![3, 4])]), 1);
    assert_eq!(run_query(&tables, "time >= 0 and factor > 0").await, ("3000".into(), 0));
}

#[tokio::test]
async fn counts_the_join_tables_that_a_fragment_keeps() {
    let (mut tables, mut cluster) = (Tables::new(), Cluster::start());
    let create_keys = |count: i64| (0..count).map(|index| index % 10_000 * 1_000_003).collect();
    let events = create_rows([("time", (0..50_000).collect()), ("kind", create_keys(50_000))]);
    tables.add_table("events", &events, 2);
    let factors = create_rows([("kind", create_keys(10_000)), ("factor", (0..10_000).collect())]);
    tables.add_table("factors", &factors, 1);
    let mut sizes = Vec::new();
    for function in ["min", "max"] {
        let sql =
            format!("select {function}(time), sum(factor) from events join factors using (kind)");
        run_repeatedly(&mut cluster, &tables, &sql, &SplitOptions::default()).await;
        sizes.push(cluster.get_cached_bytes());
    }
    // The second fragment finds the table in the cache, and keeps it alive.
    assert!(sizes[1] > sizes[0] + 50_000, "{sizes:?}");
}

#[tokio::test]
async fn never_caches_a_volatile_fragment() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let (sql, options) = ("select sum(random()) from events", SplitOptions::default());
    let first = run_repeatedly(&mut cluster, &tables, sql, &options).await;
    assert_ne!(run_repeatedly(&mut cluster, &tables, sql, &options).await.0, first.0);
}

#[tokio::test]
async fn reuses_the_interior_of_a_sliding_range_within_one_file() {
    let sorted = Vec::from_iter(0..320_000);
    let shuffled = Vec::from_iter(sorted.iter().map(|index| index * 7919 % 320_000));
    let wide = [&[i64::MIN, i64::MAX], &shuffled[..]].concat();
    for times in [sorted, shuffled, wide] {
        let (mut tables, mut cluster) = (Tables::new(), Cluster::start());
        let kinds = times.iter().map(|time| time % 7).collect();
        tables.add_table("events", &create_rows([("time", times), ("kind", kinds)]), 1);
        let mut hit_counts = Vec::new();
        // The bounds of the interior are multiples of 8,192.
        for (first, end) in
            [(10, 250_000), (20, 250_010), (8_192, 245_761), (8_193, 250_000), (8_191, 253_951)]
        {
            let sql =
                format!("select sum(kind) from events where time >= {first} and time < {end}");
            let (sum, hit_count) =
                run_repeatedly(&mut cluster, &tables, &sql, &SplitOptions::default()).await;
            assert_eq!(sum, (first..end).map(|time| time % 7).sum::<i64>().to_string());
            hit_counts.push(hit_count);
        }
        assert_eq!(hit_counts, [0, 0, 1, 0, 1]);
    }
}
