//! The shape of the stages for typical queries.

use shoal_planner::{SplitOptions, plan_stages, split_plan};

use crate::harness::list_strategies;
use crate::tables::Tables;

async fn explain_stages(sql: &str, options: &SplitOptions) -> String {
    let plan = Tables::create_sample().plan_query(sql).await.plan;
    format!("{sql}\n\n{}", plan_stages(plan, options).unwrap())
}

#[tokio::test]
async fn dimension_is_embedded_broadcast_or_shuffled() {
    let sql = "select c.s, sum(o.d) from orders o left join customers c on o.k = c.id group by 1";
    for (name, options) in std::iter::zip(["embedded", "broadcast", "shuffled"], list_strategies())
    {
        insta::assert_snapshot!(name, explain_stages(sql, &options).await);
    }
}

#[tokio::test]
async fn operators_run_before_the_gather() {
    for (name, sql) in [
        ("top_n", "select k, count(*) from orders group by k order by 2 desc limit 5"),
        ("count_distinct", "select g, count(distinct k) from orders group by g"),
        ("union", "select sum(k) from (select k from orders union all select k from items)"),
        (
            "top_n_per_key",
            "select id from (select id, rank() over (partition by g order by d) n from orders) \
             where n <= 2",
        ),
        ("volatile", "select id from orders where random() < 0.5"),
    ] {
        insta::assert_snapshot!(name, explain_stages(sql, &SplitOptions::default()).await);
    }
}

#[tokio::test]
async fn stage_is_deterministic_only_if_a_rerun_gives_the_same_rows() {
    let tables = Tables::create_sample();
    for (sql, expected) in [
        ("select g, count(*), sum(d), avg(d), max(f) from orders group by g order by g", true),
        ("select 1 from orders a left join items b on a.k = b.k and a.d < b.d", true),
        ("select sum(f), avg(f), stddev(f) from orders", true),
        ("select array_agg(id) from orders", false),
        ("select id from orders where k > 1 limit 3", false),
        ("select id, row_number() over (partition by g) from orders", false),
        // Rows that tie are equal, since `g` is the only column.
        ("select row_number() over (partition by g) from orders", true),
        ("select random() from orders", false),
        ("select count(*) from orders group by random() < 0.5", false),
        ("select max(random()) from orders", false),
        ("select count(*) filter (where random() < 0.5) from orders", false),
        ("select 1 from orders a join items b on a.k = b.k and a.f < b.f * random()", false),
        ("select 1 from orders a left join items b on a.f < b.f * random()", false),
    ] {
        let query = tables.plan_query(sql).await;
        let graph = split_plan(query.plan, &query.schema, &SplitOptions::default()).unwrap();
        assert_eq!(graph.stages.iter().all(|stage| stage.is_deterministic), expected, "{sql}");
    }
}
