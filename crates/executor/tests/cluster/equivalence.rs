//! A split plan must give the rows of the unsplit plan.

use crate::harness::{Cluster, list_strategies};
use crate::tables::Tables;

/// Checks each of the queries, which are separated by semicolons.
async fn check_queries(queries: &str, is_ordered: bool) {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    for sql in queries.split(';') {
        cluster.check_query(&tables, sql.trim(), is_ordered).await;
    }
}

#[tokio::test]
async fn scans_and_constants() {
    let queries = "
        select * from orders;
        select id + 1, upper(s) from orders where k > 20;
        select * from nothing;
        select 1, 'a', null;
        select * from (values (1, 'a'), (2, null)) t (a, b);
        select count(*) from (values (1), (2)) t (a) where random() < 2;
        select count(*) from generate_series(1, 20000);
        select count(*) from generate_series(1, 0);
        select value, count(*) over (partition by value) from generate_series(1, 5) t (value);
        select id, unnest(make_array(k, id)) from orders;
        select count(*) from (select id from orders limit 17);
        select count(*) from (select id from orders where k > 3 limit 17);
        select count(*) from (select id from orders limit 100 offset 550);
        select count(*) from (select 1 from orders o join items i on o.k = i.k limit 33)";
    check_queries(queries, false).await;
}

#[tokio::test]
async fn aggregates() {
    let queries = "
        select count(*), count(k), sum(d), avg(d), min(s), max(f), sum(f) from orders;
        select count(*), sum(d) from nothing;
        select count(*), sum(d) from orders where id < 0;
        select k, count(*), avg(d), max(s) from orders group by k having count(*) > 1;
        select s, g % 2, sum(d) filter (where f > 1), median(k) from orders group by 1, 2;
        select f * (g - 2), count(*) from orders where f <> 0 and g <> 2 group by 1;
        select make_array(g, g), named_struct('s', s), count(*) from orders group by 1, 2;
        select distinct s, g from orders;
        select g, count(distinct k) from orders group by g;
        select g, count(distinct k), count(distinct s), sum(d) from orders group by g;
        select count(distinct k), count(distinct s) from orders;
        select g, s, grouping(g), count(*) from orders group by rollup (g, s);
        select g, s, sum(d) from orders where id < 0 group by cube (g, s);
        select g, count(*) from nothing group by rollup (g);
        select g, sum(n) from (select g, count(*) n from orders group by g) group by rollup (g);
        select g, count(*) from (select g, s from orders group by cube (g, s)) group by g;
        select k, n, count(*) from (select k, count(*) n from orders group by k) group by k, n;
        select g, array_agg(k order by id), string_agg(s, ',' order by id) from orders group by g;
        select g, array_agg(id order by id desc) from orders where g = 1 group by g;
        select g, first_value(s order by id), last_value(k order by id) from orders group by g;
        select array_agg(id) from (select id from orders order by d, id);
        select g, array_agg(id) from (select g, id from orders order by d, id) group by g;
        select distinct on (g) g, id from orders order by g, d desc, id";
    check_queries(queries, false).await;
}

#[tokio::test]
async fn joins_of_every_type_and_size() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let inputs = [("orders", "customers"), ("customers", "items"), ("items", "nothing")];
    let conditions = ["a.k = b.k", "a.s = b.s and a.g = b.k and a.d < b.d", "a.k > b.id + 130"];
    for ((left, right), on) in itertools::iproduct!(inputs, conditions) {
        for kind in ["inner", "left", "right", "full"] {
            let sql = format!("select a.id, b.id, b.s from {left} a {kind} join {right} b on {on}");
            cluster.check_query(&tables, &sql, false).await;
        }
        for test in ["exists", "not exists", "a.g = 1 or exists"] {
            let sql = format!(
                "select id from {left} a where {test} (select 1 from {right} b where {on})"
            );
            cluster.check_query(&tables, &sql, false).await;
        }
    }
}

#[tokio::test]
async fn joins_reuse_only_valid_partitioning() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    for kind in ["inner", "left", "right", "full"] {
        for key in ["a.k", "b.id"] {
            let join = format!("orders a {kind} join items b on a.k = b.id and a.id > 300");
            let sql = format!("select {key}, count(*) from {join} group by 1");
            cluster.check_query(&tables, &sql, false).await;
            let third = format!("full join customers c on c.g = a.g and c.k = {key}");
            let sql = format!("select a.id, b.id, c.id from {join} {third}");
            cluster.check_query(&tables, &sql, false).await;
        }
    }
}

#[tokio::test]
async fn subqueries_and_other_joins() {
    let queries = "
        select a.id, b.id from customers a, items b where b.id < 9;
        select a.id, b.id from customers a join items b on a.s is not distinct from b.s;
        select * from customers join items using (f) join orders on orders.id = items.k;
        select id, name from orders join (values (1, 'a'), (2, 'b')) t (g, name) using (g);
        select name, count(id) from (values (1, 'a'), (9, 'b')) t (g, name)
            left join orders using (g) group by name;
        select value, count(id) from generate_series(0, 200) t (value) left join orders on k = value group by 1;
        select id from orders where d > (select avg(d) from items);
        select id, (select max(k) from nothing) from customers;
        select id, (select sum(d) from items where items.k = orders.k) from orders;
        select id from orders where k in (select k from customers);
        select id from orders where k not in (select k from customers);
        select id from orders where k not in (select id from customers);
        select id from customers where k not in (select k from items where id > 390);
        select id from orders where k not in (select k from nothing);
        select id from orders o where k not in (select k from customers c where c.g = o.g);
        select id from orders where g = 1 or k not in (select id from customers);
        select id from orders where k in (select k from items order by d, id limit 5)";
    check_queries(queries, false).await;
}

#[tokio::test]
async fn set_operations_and_ctes() {
    let queries = "
        select id, s from orders union all select k, s from items;
        select 1 union all select 2 union all select id from nothing;
        select id from orders union all select -1 union all select count(*) from items group by g;
        select count(*) from (select id from orders where k > 1 union all select 1);
        select k from orders union select k from items union select 1000;
        select k, s from orders intersect select k, s from items;
        select k from orders except select k from items;
        select u.id, c.id from (select id, k from orders union all select id, k from items) u
            join customers c using (k);
        select a.id from orders a join customers using (k)
            union all select b.id from items b join customers using (s);
        select c.id, u.k from customers c
            left join (select k from orders union all select k from items) u using (k);
        select count(*) from (select id from orders union all select id from items limit 700);
        with t as (select k, count(*) n from orders group by k)
            select * from t a join t b on a.n = b.k;
        with t as materialized (select id, random() r from orders)
            select count(*) from t a join t b on a.id = b.id and a.r = b.r;
        with recursive t (n) as (select 1 union all select n + 1 from t where n < 9) select * from t;
        with recursive t (a, b) as (select 1, 5 union all select 0, b - 1 from t where b > 0)
            select * from t;
        with recursive t as (select id, k from customers where id < 5
            union select o.id, o.k from t join orders o on o.id = t.k) select * from t";
    check_queries(queries, false).await;
}

#[tokio::test]
async fn windows() {
    let queries = "
        select id, row_number() over (partition by g order by d, id) from orders;
        select id, sum(d) over (partition by s), count(*) over () from orders;
        select id, rank() over (order by k), lag(k) ignore nulls over (order by id) from orders;
        select id, sum(d) filter (where f > 1) over (partition by k % 3 order by id) from orders;
        select id, rank() over (partition by g, s order by d), rank() over (partition by g order by s)
            from orders;
        select id, rank() over (partition by g order by d) from orders where g = 1;
        select sum(id * n) from (select id, row_number() over () n from (select id from orders order by d, id));
        select id, count(*) over (partition by g) from orders where g = 1;
        select a.id, b.id, rank() over (partition by a.k, b.k order by a.d)
            from orders a join customers b on a.k = b.k;
        select g, s, rank() over (partition by g order by sum(d)) from orders group by g, s;
        select id from (select id, row_number() over (partition by g order by d, id) n from orders)
            where n <= 2;
        select id, rank() over (partition by g order by k)
            from (select id, g, k from orders union all select id, g, k from items)";
    check_queries(queries, false).await;
}

#[tokio::test]
async fn window_functions_across_cells() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let functions = [
        "row_number() over (w order by k desc, id), lag(s) over (w order by k desc, id)",
        "rank() over (w order by f), sum(d) over (w order by f), count(k) over (w order by f)",
        "lead(d, 3, 0) over (w order by s nulls first, id), lag(k, -2) over (w order by s nulls first, id)",
        "lag(k, 40) over (w order by id), lag(k) over (w order by id desc), sum(k) over (w order by id)",
        "avg(d) over (w order by id rows between 5 preceding and 2 following)",
        "max(s) filter (where k > 9) over (w order by id rows between unbounded preceding and 3 preceding)",
        "min(d) over (w order by id rows between unbounded preceding and 2 following)",
        "first_value(k) over (w order by id rows between 1 following and 4 following)",
        "sum(f) over w, count(*) over w, min(s) over w, sum(k) filter (where id > 590) over w",
        "dense_rank() over (w order by k), ntile(4) over (w order by id), first_value(k) over (w order by id)",
        "sum(k) over (w order by d range between 2 preceding and current row), count(distinct k) over w",
    ];
    for (functions, keys) in
        itertools::iproduct!(functions, ["partition by g", "partition by g % 2, f > 1", ""])
    {
        let functions =
            functions.replace("over w", "over (w)").replace("over (w", &format!("over ({keys}"));
        let sql = format!("select id, {functions} from orders");
        cluster.check_strategies(&tables, &sql, false, &list_strategies()[3..]).await;
    }
    // The order of ties is arbitrary, but each row must be the predecessor of exactly one other.
    let sql = "select g, count(p), count(distinct p) from \
        (select g, lag(id) over (partition by g order by f) p from orders) group by g order by g";
    cluster.check_query(&tables, sql, true).await;
}

#[tokio::test]
async fn first_rows_of_each_key() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    for (window, condition) in [
        ("row_number() over (partition by g order by d desc, id)", "n <= 3"),
        ("rank() over (partition by s, g + 1 order by f)", "n < 3 and id > 9"),
        ("dense_rank() over (partition by g order by f desc nulls last)", "n = 4"),
        ("rank() over (order by k)", "n <= 20"),
    ] {
        let sql = format!("select * from (select id, {window} n from orders) where {condition}");
        cluster.check_query(&tables, &sql, false).await;
    }
}

#[tokio::test]
async fn percentiles_and_distinct_aggregates() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let functions = [
        "percentile_cont(0.5) within group (order by f), count(*), avg(f), min(s)",
        "percentile_cont(array[0, 0.37, 1]) within group (order by d desc)",
        "percentile_disc(0.9) within group (order by k), percentile_disc(0) within group (order by k desc)",
        "percentile_cont(0.25) within group (order by k) filter (where id % 7 = 0), sum(d) filter (where f > 1)",
        "percentile_disc(0.5) within group (order by s), percentile_cont(0.1) within group (order by id)",
        "percentile_disc(0.5) within group (order by k), cardinality(array_agg(k))",
        "count(distinct k), count(*), avg(d), max(s)",
        "bit_xor(k), count(distinct s), bool_or(f > 1), sum(distinct k)",
        "count(distinct k), sum(distinct d) filter (where f > 1), count(distinct s), count(f), sum(k)",
    ];
    let inputs = [
        "from orders",
        "from orders where id < 0",
        ", g from orders group by g",
        "from orders group by s, g % 2 having count(*) > 2",
    ];
    for (functions, input) in itertools::iproduct!(functions, inputs) {
        let sql = format!("select {functions} {input}");
        cluster.check_strategies(&tables, &sql, false, &list_strategies()[3..]).await;
    }
}

#[tokio::test]
async fn ordered_results() {
    let queries = "
        select s from orders order by d desc nulls last, id;
        select id from orders order by k, id limit 10;
        select id from orders where g > 0 order by k desc, id limit 10 offset 25;
        select id from orders order by id offset 590;
        select * from generate_series(1, 20000) order by 1;
        select k, sum(d) from orders group by k order by 2 desc, 1 limit 7;
        select g, array_agg(id order by id) from orders group by g order by g;
        select o.id, c.id from orders o join customers c using (k) order by o.id, c.id;
        select o.s from orders o where k in (select k from customers) order by o.id;
        select k from (select k, id from orders order by id limit 200) where k > 50 limit 5;
        select rank() over (partition by g order by id) from orders order by g, id;
        select id, rank() over (partition by g order by id) from orders order by g, id limit 250;
        select s from (select s, g, id, row_number() over (partition by g order by id) n from orders)
            where n < 4 order by g, id;
        select k from orders union all select k from items order by 1;
        select k from orders union all select k from items union all select 3 order by 1 limit 99;
        select k + 1 from ((select k from orders order by k limit 300)
            union all (select k from items order by k limit 300)) where k > 2 order by k limit 50";
    check_queries(queries, true).await;
}

#[tokio::test]
async fn outputs_larger_than_a_page() {
    let sql = "select o.id, i.id, repeat(o.s, 30) from orders o, items i order by 1, 2";
    let row_count = Cluster::start().check_query(&Tables::create_sample(), sql, true).await;
    assert_eq!(row_count, 600 * 400);
}

#[tokio::test]
async fn deep_plans_and_expressions() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    let steps = (1..60)
        .map(|n| format!(", t{n} as (select id + 1 id from t{} order by 1 limit 99)", n - 1));
    let sql = format!(
        "with t0 as (select id from orders) {} select * from t59",
        steps.collect::<String>()
    );
    cluster.check_query(&tables, &sql, false).await;
    let sql = format!("select id {} from orders", "+ k - g ".repeat(40));
    cluster.check_query(&tables, &sql, false).await;
}
