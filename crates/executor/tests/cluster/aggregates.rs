//! The hash aggregate, the lists of distinct values and the frame window give DataFusion's rows.

use itertools::{Itertools, iproduct};
use shoal_planner::{SplitOptions, plan_stages};

use crate::harness::{Cluster, list_strategies};
use crate::tables::Tables;

async fn explain_skewed_plan(tables: &Tables, sql: &str) -> String {
    let [.., skewed, _] = list_strategies();
    plan_stages(tables.plan_query(sql).await.plan, &skewed).unwrap().to_string()
}

#[tokio::test]
async fn distinct_values_are_divided_beside_other_functions() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let calls = [
        "count(distinct k)",
        "count(distinct id), count(distinct s), count(*), avg(k::float8), min(s), bool_and(k > 0)",
        "sum(distinct d), avg(distinct k), count(distinct k) filter (where id % 3 = 0), sum(-d)",
        "sum(distinct (k * 100000000000000000000)::numeric(38, 0)), max(-id), count(k)",
    ];
    let groupings = ["", "group by g", "group by id", "group by rollup (g, k % 2)"];
    for (calls, grouping, bound) in iproduct!(calls, groupings, [0, 7]) {
        let sql = format!("select {calls} from orders where id % 7 > {bound} {grouping}");
        let plan = explain_skewed_plan(&tables, &sql).await;
        assert!(plan.contains("shuffled by distinct values"), "{sql}\n{plan}");
        let [plain, .., skewed, _] = list_strategies();
        cluster.check_strategies(&tables, &sql, false, &[plain, skewed]).await;
    }
}

#[tokio::test]
async fn sum_of_a_few_scales_needs_no_variable_scale_for_each_row() {
    let tables = Tables::create_sample();
    for argument in
        ["coalesce(d, 0)", "d + coalesce(d, 0)", "case when k > 1 then d * d else 0 end"]
    {
        let sql = format!("select g, sum({argument}), avg({argument}) from orders group by g");
        let plan = explain_skewed_plan(&tables, &sql).await;
        assert!(!plan.contains("pg.numeric_sum") && !plan.contains("pg.numeric_add"), "{plan}");
    }
}

#[tokio::test]
async fn key_gets_a_dictionary_once_a_value_has_no_integer_form() {
    let (tables, mut cluster) = (Tables::new(), Cluster::start());
    for outlier in ["-9223372036854775807 - 1", "100000000000000000000.5"] {
        let sql = format!(
            "select case when n % 10000 = 0 then {outlier} else nullif(n % 50, 7) end, n % 3, \
             sum(n), array_agg(nullif(n, 60)) from generate_series(1, 30000) t (n) group by 1, 2"
        );
        cluster.check_strategies(&tables, &sql, false, &[SplitOptions::default()]).await;
    }
}

#[tokio::test]
async fn every_phase_continues_when_memory_is_refused() {
    let tables = Tables::create_scaled_sample(200);
    let mut cluster = Cluster::start_with_memory_limit(8 << 20);
    for rows in ["generate_series(1, 300000) t (id)", "orders, generate_series(1, 2)"] {
        let sql = format!(
            "select count(*), sum(a * b + c), max(c) from (select count(*) a, sum(id) b, \
             count(distinct id / 9) c from {rows} group by id % 100003, id % 100003 % 7)"
        );
        cluster.check_strategies(&tables, &sql, false, &[SplitOptions::default()]).await;
    }
}

#[tokio::test]
async fn first_phase_stops_grouping_unique_keys() {
    let ids = arrow::array::record_batch!(("id", Int64, Vec::from_iter(0..200_000_i64))).unwrap();
    let (mut tables, mut cluster) = (Tables::new(), Cluster::start());
    tables.add_table("numbers", &ids, 1);
    for (key, condition) in iproduct!(["* 1000003", "|| 'text'"], ["id % 9 > 0", "random() < 2"]) {
        let sql = format!(
            "select count(*), sum(a * b), max(k) from (select id % 150000 {key} k, sum(id) a, \
             count(*) filter (where id % 2 = 0) b from numbers where {condition} group by 1)"
        );
        cluster.check_strategies(&tables, &sql, false, &[SplitOptions::default()]).await;
        assert!(cluster.list_summaries().any(|summary| summary.row_count > 170_000), "{sql}");
    }
}

#[tokio::test]
async fn distinct_on_keeps_only_the_first_rows_before_its_shuffle() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    for (keys, order) in
        iproduct!(["g", "k % 5, s"], ["d desc", "s nulls first", "f desc nulls last"])
    {
        let sql = format!(
            "select distinct on ({keys}) id, s, d from orders order by {keys}, {order}, id"
        );
        assert!(explain_skewed_plan(&tables, &sql).await.contains("TopPerKeyExec"), "{sql}");
        cluster.check_query(&tables, &sql, false).await;
    }
}

#[tokio::test]
async fn window_frames_of_many_partitions_match_datafusion() {
    let (tables, mut cluster) = (Tables::create_scaled_sample(20), Cluster::start());
    let calls = [
        "count(s)",
        "sum(d)",
        "sum(k) filter (where id % 3 = 0)",
        "avg(k::float8)",
        "min(s)",
        "max(d)",
        "sum(k::numeric(38, 2))",
        "rank()",
    ];
    let frames = [
        "",
        "order by k",
        "order by k desc nulls last range between 2 preceding and 1 following",
        "order by k desc range between current row and unbounded following",
        "order by id rows between 3 preceding and 1 following",
        "order by id rows between 2 following and 5 following",
        "order by id rows between unbounded preceding and 2 preceding",
    ];
    for (keys, frame) in iproduct!(["id / 3", "id / 9000"], frames) {
        let positional = ["first_value(s)", "last_value(k)", "lag(d)"];
        let calls = calls.iter().chain(positional.iter().filter(|_| frame.contains("rows")));
        let calls = calls.map(|call| format!("{call} over w")).join(", ");
        let sql =
            format!("select id, {calls} from orders window w as (partition by {keys} {frame})");
        cluster.check_strategies(&tables, &sql, false, &[SplitOptions::default()]).await;
    }
}

#[tokio::test]
async fn extrema_of_strings_with_common_prefixes_match_datafusion() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let text = "left('abcdefghijé' || id * 7 % 11 || 'klm' || id % 5, nullif(id % 19, 3)::int)";
    for key in ["id % 2", "id % 100", "id"] {
        let sql = format!(
            "select {key}, min({text}), max({text}), min({text}) filter (where id % 19 > 10) from orders group by 1"
        );
        cluster.check_strategies(&tables, &sql, false, &[SplitOptions::default()]).await;
    }
}
