//! Hot keys are found without hints, and no bucket gets much more than its share of them.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_core::{InputMode, QueryGraph, StageInput};
use shoal_planner::{SkewHandling, SplitOptions, plan_stages, split_plan};

use crate::harness::{
    Cluster, QUERY_ID, StageOutputs, create_assignment, list_strategies, run_attempt,
};
use crate::tables::Tables;

const ROW_COUNT: i64 = 24_000;

/// Creates `facts`, with a unique `id` and `v` in random order, and keys of which these shares of
/// the rows are hot: 40% in `one`, three times 20% in `three`, and 40% NULL in `missing`.
fn create_tables() -> Tables {
    let mut random = StdRng::seed_from_u64(3);
    let mut generate = |select: fn(i64) -> Option<i64>| -> ArrayRef {
        Arc::new(
            (0..ROW_COUNT)
                .map(|_| select(random.random_range(0..ROW_COUNT)))
                .collect::<Int64Array>(),
        )
    };
    let rows = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from_iter_values(0..ROW_COUNT)) as ArrayRef),
        ("v", generate(Some)),
        ("one", generate(|value| Some(if value % 5 < 2 { 7 } else { value }))),
        ("three", generate(|value| Some(if value % 5 < 3 { value % 5 } else { value }))),
        ("missing", generate(|value| (value % 5 >= 2).then_some(value))),
    ]);
    let mut tables = Tables::new();
    tables.add_table("facts", &rows.unwrap(), 12);
    tables
}

fn create_options(skew_handling: SkewHandling) -> SplitOptions {
    SplitOptions {
        skew_handling,
        min_sampled_bytes: 0,
        max_undivided_value_count: 0,
        ..list_strategies()[2]
    }
}

/// Returns the largest bucket of any stage, divided by the mean bucket of the largest stage.
fn measure_imbalance(cluster: &Cluster) -> f64 {
    let (mut largest_bucket, mut largest_mean) = (0, 0);
    let stages = cluster.chosen_stages.iter().filter_map(|&stage| cluster.last_outputs.get(stage));
    for outputs in stages.filter(|outputs| outputs[0].1.bucket_bytes.len() > 1) {
        let bucket_count = outputs[0].1.bucket_bytes.len();
        let add_outputs =
            |bucket| outputs.iter().map(move |(_, summary)| summary.bucket_bytes[bucket]).sum();
        let sizes: Vec<u64> = (0..bucket_count).map(add_outputs).collect();
        largest_bucket = sizes.iter().copied().fold(largest_bucket, u64::max);
        largest_mean = largest_mean.max(sizes.iter().sum::<u64>() / bucket_count as u64);
    }
    largest_bucket as f64 / largest_mean as f64
}

fn count_hot_keys(cluster: &Cluster) -> u32 {
    cluster.list_summaries().map(|summary| summary.hot_key_count).max().unwrap()
}

/// Checks each query, with its number of hot keys, with skew handling off and on.
async fn check_balance(queries: &[(&str, u32)]) {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    for &(sql, hot_key_count) in queries {
        cluster.check_strategies(&tables, sql, false, &[create_options(SkewHandling::Off)]).await;
        assert!(measure_imbalance(&cluster) > 2.0, "{}: {sql}", measure_imbalance(&cluster));
        cluster
            .check_strategies(&tables, sql, false, &[create_options(SkewHandling::Adaptive)])
            .await;
        assert!(measure_imbalance(&cluster) < 2.0, "{}: {sql}", measure_imbalance(&cluster));
        assert_eq!(count_hot_keys(&cluster), hot_key_count, "{sql}");
    }
}

#[tokio::test]
async fn joins_are_balanced() {
    check_balance(&[
        ("select sum(a.v - b.v) from facts a join facts b on a.one = b.id", 1),
        ("select sum(a.v - b.v) from facts a left join facts b on a.three = b.id and a.v < b.v", 3),
        ("select count(*), sum(a.v), sum(b.v) from facts a left join facts b on a.id = b.one", 1),
        ("select count(*), sum(a.v), sum(b.v) from facts a full join facts b on a.three = b.id + 1", 3),
        ("select count(*), sum(a.v), sum(b.v) from facts a left join facts b on a.missing = b.id", 0),
        ("select sum(v) from facts a where exists (select 1 from facts b where a.one = b.one)", 1),
        ("select sum(id) from facts a where not exists (select 1 from facts b where a.id = b.one)", 1),
        ("select count(*) from facts a join facts b on a.missing is not distinct from nullif(b.id, 1)", 1),
        ("select sum(b.v - c.v) from facts a left join facts b on a.one = b.id left join facts c on a.one = c.id", 1),
    ])
    .await;
}

#[tokio::test]
async fn key_that_is_hot_on_both_sides_is_divided() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let sql = "select count(*), max(a.v - b.v) from (select * from facts where v < 2000) a \
        full join (select * from facts where v > 22000) b using (one)";
    cluster.check_strategies(&tables, sql, false, &[create_options(SkewHandling::Adaptive)]).await;
    assert_eq!(count_hot_keys(&cluster), 1);
}

#[tokio::test]
async fn windows_and_aggregates_are_balanced() {
    check_balance(&[
        ("select one, sum(v - p) from (select one, v, lag(v) over (partition by one order by v, id) p from facts) where v < p + 3 and one < 99 group by one", 1),
        ("select sum(id * n) from (select id, rank() over (partition by missing order by v) n from facts)", 1),
        ("select sum(n) from (select max(v) over (partition by three) n from facts)", 3),
        ("select sum(id) from (select id, row_number() over (partition by one order by v, id) n from facts) where n <= 2", 0),
        ("select percentile_cont(0.3) within group (order by v) from facts group by one / 100", 1),
        ("select bit_xor(id), count(distinct v), max(id), sum(distinct id) from facts group by missing", 0),
        ("select count(distinct v), count(distinct id), count(*) from facts group by one / 100", 0),
    ])
    .await;
}

#[tokio::test]
async fn sort_by_a_hot_value_is_balanced() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let sql = "select one from facts order by one desc";
    cluster.check_strategies(&tables, sql, true, &[create_options(SkewHandling::Adaptive)]).await;
    // The last stage stores each run of buckets as one.
    cluster.last_outputs.pop();
    assert!(measure_imbalance(&cluster) < 2.0);
}

#[tokio::test]
async fn ranges_of_a_column_that_clusters_the_files_are_balanced() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    for keys in ["", "partition by one"] {
        let sql =
            format!("select sum(p) from (select lag(v) over ({keys} order by id) p from facts)");
        cluster
            .check_strategies(&tables, &sql, false, &[create_options(SkewHandling::Adaptive)])
            .await;
        assert!(measure_imbalance(&cluster) < 1.3, "{}: {sql}", measure_imbalance(&cluster));
    }
}

#[tokio::test]
async fn cells_of_many_hot_keys_fill_the_buckets_evenly() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let sql = "select sum(a.id - b.v) from facts a join facts b on 24000 / (a.v + 1) = b.id";
    cluster.check_strategies(&tables, sql, false, &[create_options(SkewHandling::Adaptive)]).await;
    assert!(measure_imbalance(&cluster) < 1.3, "{}", measure_imbalance(&cluster));
}

#[tokio::test]
async fn uniform_keys_are_not_hot() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    let sql = "select sum(n) from (select rank() over (partition by a.v order by b.v) n \
        from facts a join facts b on a.id = b.v)";
    cluster.check_strategies(&tables, sql, false, &[create_options(SkewHandling::Adaptive)]).await;
    assert_eq!(count_hot_keys(&cluster), 0);
}

/// Replaces the outputs of the stage at `index` by those of other batches.
async fn rerun_stage(
    cluster: &mut Cluster,
    graph: &QueryGraph,
    outputs: &mut StageOutputs,
    index: usize,
) {
    assert!(graph.stages[index].is_deterministic);
    for (location, _) in &outputs[index] {
        cluster.executors[location.holder.0 as usize].remove_output(QUERY_ID, location.attempt_id);
    }
    let mut earlier = outputs[..index].to_vec();
    cluster.run_next_stage(graph, &mut earlier).await.unwrap();
    outputs[index] = earlier.remove(index);
}

/// The scheduler may then recompute a lost output without restarting the stage that reads it.
#[tokio::test]
async fn consumers_may_mix_runs_of_the_routed_stages() {
    let (tables, mut cluster) = (create_tables(), Cluster::start());
    for sql in [
        "select a.id, b.v from facts a full join facts b on a.one = b.id",
        "select a.id, b.v from facts a left join facts b on a.missing = b.id",
        "select id, lag(v) over w, sum(v) over w from facts window w as (partition by three order by id)",
    ] {
        let query = tables.plan_query(sql).await;
        let graph =
            split_plan(query.plan, &query.schema, &create_options(SkewHandling::Adaptive)).unwrap();
        let mut expected = cluster.run_graph(&graph).await.unwrap();
        let is_routed = |input: &StageInput| {
            graph.stages[input.stage as usize].is_deterministic
                && input.mode == InputMode::Partitioned
        };
        let consumer = graph
            .stages
            .iter()
            .position(|stage| stage.tasks.get_count() > 1 && stage.inputs.iter().any(is_routed))
            .unwrap();
        let mut outputs = StageOutputs::new();
        while outputs.len() < consumer {
            cluster.run_next_stage(&graph, &mut outputs).await.unwrap();
        }
        let mut finished = Vec::new();
        for tasks in [0..8, 8..graph.stages[consumer].tasks.get_count()] {
            let assignment = create_assignment(&graph, &outputs, tasks.collect());
            finished.push(run_attempt(&cluster.executors, 0, assignment, false).await.unwrap());
            for input in &graph.stages[consumer].inputs {
                rerun_stage(&mut cluster, &graph, &mut outputs, input.stage as usize).await;
            }
        }
        outputs.push(finished);
        let mut actual = cluster.finish_graph(&graph, outputs).await.unwrap();
        expected.sort();
        actual.sort();
        assert!(actual == expected, "{sql}");
    }
}

#[tokio::test]
async fn groups_above_a_filtered_window_are_aggregated_before_they_move() {
    let sql = "select one, count(*) from (select one, v, lag(v) over (partition by one order by id) p \
        from facts where v % 2 = 0) where v > p and p % 3 = 0 group by one order by 2 desc limit 5";
    let options = SplitOptions { min_sampled_bytes: 400_000, ..SplitOptions::default() };
    let stages =
        plan_stages(create_tables().plan_query(sql).await.plan, &options).unwrap().to_string();
    let window_stage =
        stages.split("Stage ").find(|stage| stage.contains("WindowAggExec")).unwrap();
    assert!(window_stage.contains("AggregateExec: mode=Partial"), "{stages}");
}

#[tokio::test]
async fn only_large_inputs_are_sampled() {
    let options = SplitOptions { min_sampled_bytes: 100_000, ..SplitOptions::default() };
    let tables = create_tables();
    for (sql, expected) in [
        ("select id, v from facts order by v", true),
        ("select id % 2 = 0 from facts order by 1", false),
        ("select v % 9, sum(id) from facts group by 1 order by 2", false),
        ("select rank() over (order by sum(id)) from facts group by v % 9", false),
    ] {
        let stages = plan_stages(tables.plan_query(sql).await.plan, &options).unwrap().to_string();
        assert_eq!(stages.contains("SampleExec"), expected, "{stages}");
    }
}
