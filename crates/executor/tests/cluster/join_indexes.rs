//! Joins through join indexes give the rows of the unsplit plan, and are chosen where they pay.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringViewArray};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_planner::{JoinIndexes, SplitOptions, plan_stages, split_plan};
use shoal_scan::DiskCache;
use tempfile::TempDir;

use crate::fragment_cache::run_repeatedly;
use crate::harness::Cluster;
use crate::tables::Tables;

/// A file of `parents` has two segments.
const PARENT_COUNT: i64 = 70_000;
const HOT_KEY: i64 = 7;

fn generate_rows(keys: Vec<Option<i64>>, random: &mut StdRng) -> RecordBatch {
    let values: Int64Array =
        keys.iter().map(|_| Some(random.random_range(0..1000)).filter(|it| it % 17 != 0)).collect();
    let format_kind = |value: i64| format!("kind {}", value % 5);
    let kinds: StringViewArray = values.iter().map(|value| value.map(format_kind)).collect();
    let names = (0..keys.len()).map(|row| format!("a distinct name, number {row}"));
    let weights: Float64Array = values.unary(|value| value as f64 / 4.0);
    let columns: [(_, ArrayRef); 5] = [
        ("name", Arc::new(StringViewArray::from_iter_values(names))),
        ("id", Arc::new(Int64Array::from(keys))),
        ("v", Arc::new(values)),
        ("kind", Arc::new(kinds)),
        ("weight", Arc::new(weights)),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, rows)| (name, rows, true)))
        .unwrap()
}

/// `twins` has most keys of `parents` once, and a few again in its last file, as upserts leave them.
/// `children` repeats keys, and has a hot one. `shuffled` has half of the keys in random order.
fn create_tables() -> Tables {
    let (mut tables, random) = (Tables::new(), &mut StdRng::seed_from_u64(1));
    let parents = Vec::from_iter((0..PARENT_COUNT).map(|id| Some(id).filter(|id| id % 101 != 0)));
    let twins = (0..PARENT_COUNT).filter(|id| id % 11 != 0).chain((0..PARENT_COUNT).step_by(300));
    let children = (0..PARENT_COUNT + 30_000).map(|row| match random.random_range(0..20) {
        0 => None,
        1..=3 => Some(HOT_KEY),
        _ => Some(row / 2 + random.random_range(0..3000)),
    });
    let children = children.collect();
    let mut shuffled = Vec::from_iter((0..PARENT_COUNT).step_by(2).map(Some));
    shuffled.shuffle(random);
    for (name, keys, file_count) in [
        ("parents", parents, 2),
        ("twins", twins.map(Some).collect(), 5),
        ("children", children, 3),
        ("shuffled", shuffled, 4),
        ("small", (0..900).map(|id| Some(id / 2)).collect(), 1),
    ] {
        tables.add_table(name, &generate_rows(keys, random), file_count);
    }
    tables
}

/// Checks `sql`, and returns its indexed joins and the attempts that DataFusion had to reduce.
async fn check_query(cluster: &mut Cluster, tables: &Tables, sql: &str) -> (usize, u64) {
    let options = SplitOptions { join_indexes: JoinIndexes::Forced, ..SplitOptions::default() };
    let series = "shoal_scan_reductions_total{path=\"general\"}";
    let earlier_count = cluster.get_counter(series);
    cluster.check_strategies(tables, sql, false, std::slice::from_ref(&options)).await;
    let stages = plan_stages(tables.plan_query(sql).await.plan, &options).unwrap().to_string();
    (stages.matches("by join index").count(), cluster.get_counter(series) - earlier_count)
}

#[tokio::test]
async fn indexed_joins_of_every_kind_are_fused() {
    let (mut cluster, tables) = (Cluster::start(), create_tables());
    // The filters keep most, a third, and very few of the probe rows.
    let filters = ["p.v <> 3", "p.v < 300", "p.v < 5"];
    for (table, filter) in ["twins", "children", "shuffled"]
        .into_iter()
        .flat_map(|it| filters.map(|filter| (it, filter)))
    {
        let matches = format!("select from {table} b where b.id = p.id and b.v < 700");
        for sql in [
            format!(
                "select p.kind, b.kind, count(*), sum(p.v - b.v), sum(b.weight), max(length(b.name)) \
                 from parents p join {table} b on b.id = p.id where {filter} and b.v > 100 group by 1, 2"
            ),
            format!(
                "select coalesce(b.kind, 'none'), b.flag, count(*), count(b.id), sum(b.v) from parents p \
                 left join (select *, coalesce(v, 0) < 9 flag from {table}) b \
                 on b.id = p.id and b.v < p.v + 500 where {filter} group by 1, 2"
            ),
            format!(
                "select p.kind, b.k, count(*), sum(b.n * p.v), sum(b.mean), max(b.id), min(b.total) from parents p \
                 left join (select id, count(*) n, avg(weight) mean, max(kind) k, sum(v) filter (where v > 300) total \
                 from {table} where v < 900 group by id having min(v) > 9) b on b.id = p.id where {filter} group by 1, 2"
            ),
            format!(
                "select p.kind, sum(p.id) from parents p where {filter} and exists ({matches}) group by 1"
            ),
            format!(
                "select sum(p.id) from parents p where {filter} and not exists ({matches} and b.kind = p.kind)"
            ),
        ] {
            assert_eq!(check_query(&mut cluster, &tables, &sql).await, (1, 0), "{sql}");
        }
    }
}

#[tokio::test]
async fn indexed_join_follows_other_joins_and_returns_rows() {
    let (mut cluster, tables) = (Cluster::start(), create_tables());
    for (sql, expected_index_count) in [
        (
            "select t.kind, count(*), sum(c.v + p.v + t.v) from children c join parents p on p.id = c.id \
             left join twins t on t.id = p.id and t.v > 50 where c.v < 800 group by 1",
            2,
        ),
        (
            "select s.kind, count(*), sum(c.v) from parents p left join small s on s.id + 1 = p.v + 1 \
             left join children c on c.id = p.id where p.v < 600 and p.id > 100 group by 1",
            1,
        ),
        (
            "select p.name, t.name, t.id from parents p left join twins t on t.id = p.id and t.v > p.v where p.v < 40",
            1,
        ),
    ] {
        assert_eq!(
            check_query(&mut cluster, &tables, sql).await,
            (expected_index_count, 0),
            "{sql}"
        );
    }
}

#[tokio::test]
async fn key_that_is_hot_on_both_sides_falls_back() {
    let (mut cluster, tables) = (Cluster::start(), create_tables());
    let join = "from children a join children b on a.id = b.id where a.v < 9 and b.v < 9";
    let (index_count, general_count) =
        check_query(&mut cluster, &tables, &format!("select sum(a.v * b.v) {join}")).await;
    assert!(index_count == 1 && general_count > 0);
    assert_eq!(check_query(&mut cluster, &tables, &format!("select a.v, b.v {join}")).await.0, 1);
}

#[tokio::test]
async fn index_is_chosen_only_for_large_tables_with_clustered_keys() {
    const MILLION: i64 = 1_000_000;
    let mut tables = Tables::new();
    let list_days = || (0..20).map(|day| (day * MILLION, (day + 3) * MILLION));
    tables.add_table_metadata("parents", MILLION as u64, list_days());
    tables.add_table_metadata("twins", MILLION as u64, list_days().chain([(0, 23 * MILLION)]));
    tables.add_table_metadata(
        "shuffled",
        MILLION as u64,
        (0..20).map(|it| (it, 23 * MILLION - it)),
    );
    tables.add_table_metadata("repeated", MILLION as u64, (0..20).map(|it| (it * 9, it * 9 + 20)));
    tables.add_table_metadata(
        "other_repeated",
        MILLION as u64,
        (0..20).map(|it| (it * 9, it * 9 + 20)),
    );
    tables.add_table_metadata("dimension", 300_000, [(0, 300_000)].into_iter());
    // With a selective filter, a sample decides.
    for (left, right, condition, expected) in [
        ("parents", "twins", "a.v > 0", (true, false)),
        ("parents", "twins", "a.v = 7 and b.v = 7", (true, true)),
        ("parents", "shuffled", "true", (false, false)),
        ("parents", "parents", "true", (false, false)),
        ("parents", "dimension", "true", (false, false)),
        ("repeated", "other_repeated", "true", (false, false)),
    ] {
        let sql = format!(
            "select sum(a.v + b.v) from {left} a join {right} b using (id) where {condition}"
        );
        let options = SplitOptions { node_count: 6, ..SplitOptions::default() };
        let stages = plan_stages(tables.plan_query(&sql).await.plan, &options).unwrap().to_string();
        let actual = (stages.contains("by join index"), stages.contains("if stage"));
        assert_eq!(actual, expected, "{sql}\n{stages}");
    }
}

#[tokio::test]
async fn one_to_many_index_waits_for_a_second_query_and_groups_are_broadcast() {
    const MILLION: i64 = 1_000_000;
    let mut tables = Tables::new();
    let list_days = || (0..4).map(|day| (day * MILLION, (day + 1) * MILLION));
    for (name, row_count) in [("loads", MILLION), ("bills", MILLION), ("scans", 6 * MILLION)] {
        tables.add_table_metadata(name, row_count as u64, list_days());
    }
    tables.add_table_metadata("dimension", 4 * MILLION as u64, [(0, 4 * MILLION)].into_iter());
    let options = SplitOptions { node_count: 6, ..SplitOptions::default() };
    let count_indexes = async |sql| {
        let stages = plan_stages(tables.plan_query(sql).await.plan, &options).unwrap().to_string();
        let first_plan = stages.split("Stage ").find(|it| it.contains("by join index"));
        first_plan.map_or(0, |stage| stage.matches("by join index").count())
    };
    let sql = "select sum(s.v + l.v) from scans s join loads l using (id)";
    assert_eq!([count_indexes(sql).await, count_indexes(sql).await], [0, 1]);
    // The groups are broadcast, so that `bills` is indexed.
    let sql = "select sum(s.n + l.v + b.v) from loads l join \
               (select id, count(*) n from scans where v = 3 group by id) s using (id) \
               left join bills b on b.id = l.id";
    for _ in 0..9 {
        assert_eq!(count_indexes(sql).await, 1);
    }
    // The dimension is built, although the rows that it joins are expected to be fewer.
    let sql = "select sum(l.v + d.v + b.v) from (select * from loads where v < 7 and v <> 3) l \
               join dimension d on d.id = l.v left join bills b on b.id = l.id";
    assert_eq!(count_indexes(sql).await, 1);
}

#[tokio::test]
async fn evicted_indexes_and_joined_columns_are_read_from_disk() {
    let (directory, tables) = (TempDir::new().unwrap(), create_tables());
    let disk_cache = DiskCache::open(directory.path(), 1 << 30, 0).unwrap();
    let mut cluster = Cluster::start_with_disk_cache(1 << 30, Some(disk_cache));
    let options = SplitOptions {
        join_indexes: JoinIndexes::Forced,
        is_fragment_cache_enabled: false,
        ..SplitOptions::default()
    };
    for table in ["twins", "children"] {
        let sql = format!(
            "select sum(p.v * b.v), sum(b.weight * p.v), max(b.name), count(*) filter (where b.kind = p.kind) \
             from parents p left join {table} b on b.id = p.id"
        );
        let query = tables.plan_query(&sql).await;
        let graph = split_plan(query.plan, &query.schema, &options).unwrap();
        let mut runs = Vec::new();
        for _ in 0..2 {
            cluster.evict_memory_cache().await;
            let earlier_count = cluster.get_counter("shoal_scan_rows_total");
            let rows = cluster.run_graph(&graph).await.unwrap();
            runs.push((rows, cluster.get_counter("shoal_scan_rows_total") - earlier_count));
        }
        assert!(runs[0].0 == runs[1].0 && 4 * runs[1].1 < 3 * runs[0].1, "{table}: {runs:?}");
        assert_eq!(check_query(&mut cluster, &tables, &sql).await, (1, 0), "{sql}");
    }
}

/// The stage is fused and falls back at its hot key. Then its first two joins are fused by themselves.
#[tokio::test]
async fn part_of_a_recurring_stage_does_not_take_the_tables_of_the_whole() {
    let (mut cluster, tables) = (Cluster::start(), create_tables());
    let sql = "select max(s.v / 7), sum(t.v), sum(b.v) from children a \
               left join small s on s.id + 1 = a.v + 1 left join twins t on t.id = a.id \
               left join children b on b.id = a.id and b.v < 9 where a.v < 9";
    let query = tables.plan_query(sql).await;
    let graph = split_plan(query.plan, &query.schema, &SplitOptions::default()).unwrap();
    let expected = cluster.run_graph(&graph).await.unwrap().join(",");
    let options = SplitOptions { join_indexes: JoinIndexes::Forced, ..SplitOptions::default() };
    assert_eq!(run_repeatedly(&mut cluster, &tables, sql, &options).await.0, expected);
}
