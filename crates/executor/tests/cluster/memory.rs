//! Queries that exceed the memory of their nodes.

use shoal_core::{AttemptError, ErrorKind};
use shoal_planner::{SplitOptions, split_plan};

use crate::failures::{create_graph, get_error_kind};
use crate::harness::{Cluster, QUERY_ID, StageOutputs, create_assignment, list_strategies};
use crate::tables::Tables;

const MEMORY_LIMIT_BYTES: u64 = 8 << 20;

/// Returns 120,000 orders and 80,000 items. Padded, each table is larger than a node's memory.
fn start_cluster() -> (Tables, Cluster) {
    (Tables::create_scaled_sample(200), Cluster::start_with_memory_limit(MEMORY_LIMIT_BYTES))
}

/// Returns `table` with `key` as the column `x`, and a wide column `p`.
fn pad_table(table: &str, key: &str) -> String {
    format!("(select {key} x, max(rpad(id::text, 90, 'p')) p from {table} group by id, k)")
}

#[tokio::test]
async fn joins_of_every_type_spill() {
    let (tables, mut cluster) = start_cluster();
    let (left, right) = (pad_table("orders", "nullif(id, 7)"), pad_table("items", "id * 2"));
    let [embed, broadcast, shuffle, ..] = list_strategies();
    for (strategy, join) in [embed, shuffle, broadcast].into_iter().zip([
        "a join $r b on a.x = b.x and a.p >= b.p",
        "a full join $r b on a.x = b.x and a.p > b.p",
        "a where not exists (select 1 from $r b where a.x = b.x and a.p > b.p)",
    ]) {
        let sql = format!(
            "select count(*), sum(a.x), max(a.p) from {left} {}",
            join.replace("$r", &right)
        );
        cluster.check_strategies(&tables, &sql, false, &[strategy]).await;
        assert!(cluster.list_summaries().any(|summary| summary.spilled_bytes > 0));
    }
}

#[tokio::test]
async fn join_whose_build_side_is_one_key_swaps_its_inputs() {
    let (tables, mut cluster) = start_cluster();
    let (hot, unique) = (pad_table("items", "id - id"), pad_table("orders", "id"));
    let sql =
        format!("select count(*), max(a.p), max(b.p) from {hot} a full join {unique} b using (x)");
    cluster.check_strategies(&tables, &sql, false, &[SplitOptions::default()]).await;
}

#[tokio::test]
async fn sorted_result_spills() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select id, rpad(s, 60, 'p') from orders order by 2, d desc, id";
    let [in_one_task, .., in_ranges] = list_strategies();
    assert_eq!(
        cluster.check_strategies(&tables, sql, true, &[in_one_task, in_ranges]).await,
        120_000
    );
    assert!(cluster.list_summaries().any(|summary| summary.spilled_bytes > 0));
}

#[tokio::test]
async fn window_holds_only_a_few_partitions() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select sum(value * n) from (select value, count(*) over (partition by value / 5000) n \
        from generate_series(1, 400000) t (value))";
    cluster.check_strategies(&tables, sql, false, &[SplitOptions::default()]).await;
}

#[tokio::test]
async fn window_partition_that_exceeds_memory_is_read_twice() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select sum(t * value), sum((p * 1e6)::bigint), sum((c * 1e6)::bigint), sum(s), sum(l) \
        from (select value, ntile(7) over w t, percent_rank() over w p, cume_dist() over w c, \
        lag(value) over w l, sum(value) filter (where value % 2 = 0) over (partition by k) s \
        from (select n / 3 value, least(n / 8192, 2) k from generate_series(0, 250000) t (n)) \
        window w as (partition by k order by value))";
    cluster.check_strategies(&tables, sql, false, &[SplitOptions::default()]).await;
    assert!(cluster.list_summaries().any(|summary| summary.spilled_bytes > 0));
}

/// A full batch of these rows would overflow the offsets of a list.
#[tokio::test]
async fn join_repeats_a_large_value_in_small_batches() {
    let (tables, mut cluster) = (Tables::create_scaled_sample(1), Cluster::start());
    let sql = "select a[n] from generate_series(1, 10000) t (n), \
        (select array_agg(m) a from generate_series(1, 300000) u (m)) limit 2";
    assert_eq!(cluster.run_graph(&create_graph(&tables, sql).await).await.unwrap(), ["1", "2"]);
}

#[tokio::test]
async fn aggregate_spills() {
    let (tables, mut cluster) = start_cluster();
    let sql = "select count(*) from (select distinct value * 7 % 600000 from generate_series(1, 700000) t (value))";
    assert_eq!(cluster.run_graph(&create_graph(&tables, sql).await).await.unwrap(), ["600000"]);
}

#[tokio::test]
async fn input_that_is_lost_while_it_streams_is_reported_as_lost() {
    let (tables, mut cluster) = start_cluster();
    let query = tables.plan_query("select count(*) from (select max(rpad(id::text, 90, 'p')) p from orders group by id) where p > ''").await;
    let graph = split_plan(query.plan, &query.schema, &list_strategies()[0]).unwrap();
    let mut outputs = StageOutputs::new();
    cluster.run_next_stage(&graph, &mut outputs).await.unwrap();
    let lost = outputs[0][0].0;
    let assignment =
        create_assignment(&graph, &outputs, (0..graph.stages[1].tasks.get_count()).collect());
    let remove_output =
        || cluster.executors[lost.holder.0 as usize].remove_output(QUERY_ID, lost.attempt_id);
    let outcome = cluster.executors[0].run_attempt(assignment, remove_output).await;
    assert_eq!(outcome, Err(AttemptError::InputsLost(vec![lost])));
}

#[tokio::test]
async fn exceeding_a_limit_fails_only_that_query() {
    let (tables, mut cluster) = start_cluster();
    for sql in [
        "select cardinality(array_agg(value)) from generate_series(1, 100000000) t (value)",
        "select max(n) from (select median(value) over () n from generate_series(1, 100000000) t (value))",
        "select max(a[1]) from (select array_agg(value) over () a from generate_series(1, 20000) t (value))",
        "select max(n + a[1]) from (select unnest(a) n, a from \
            (select array_agg(value) a from generate_series(1, 20000) t (value)))",
        "with t as materialized (select random() a, random() b, random() c \
            from generate_series(1, 100000000)) select sum(a + b + c) from t",
    ] {
        let graph = create_graph(&tables, sql).await;
        assert_eq!(get_error_kind(cluster.run_graph(&graph).await), ErrorKind::OutOfMemory);
        cluster.release_query();
        cluster.check_query(&tables, "select g, count(*) from customers group by g", false).await;
    }
}
