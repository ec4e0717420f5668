//! Joins on ranges give the rows of DataFusion's nested loops.

use crate::harness::{Cluster, list_strategies};
use crate::tables::Tables;

#[tokio::test]
async fn range_joins_of_every_type_match_nested_loops() {
    let (mut cluster, tables) = (Cluster::start(), Tables::create_sample());
    let special = |it| {
        format!(
            "(case {it}.g when 0 then 'NaN' when 1 then -'NaN'::float8 when 2 then '-0' else {it}.f - 1 end)"
        )
    };
    for condition in [
        "o.k between c.k and c.k + c.g".to_owned(),
        "c.id > o.k - 2 and c.id < o.k + o.g and o.s <> c.s".to_owned(),
        "o.d < c.d and c.d - 0.3 <= o.d".to_owned(),
        "o.k < c.id + c.g and c.id < o.k + o.g".to_owned(),
        "o.s >= c.s and o.s <= c.s || ' text text'".to_owned(),
        format!("{0} >= {1} and {0} <= {1}", special("o"), special("c")),
        "c.k between case when o.g <> 0 then 20 / o.g end and o.k".to_owned(),
    ] {
        let joins = ["inner", "left", "right", "full"].map(|kind| {
            format!("select o.id, c.id, c.s from orders o {kind} join customers c on {condition}")
        });
        let tests = ["exists", "not exists"].into_iter().flat_map(|test| {
            [("orders o", "customers c"), ("customers c", "orders o")].map(|(outer, inner)| {
                format!(
                    "select id from {outer} where {test} (select from {inner} where {condition})"
                )
            })
        });
        for sql in joins.into_iter().chain(tests) {
            cluster.check_strategies(&tables, &sql, false, &list_strategies()[..2]).await;
        }
    }
}
