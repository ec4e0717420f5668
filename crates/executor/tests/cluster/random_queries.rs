//! Random compositions of operators, which meet each other's partitioning and ordering.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::harness::Cluster;
use crate::tables::Tables;

const QUERY_COUNT: u64 = 60;

const LEAVES: &[&str] = &[
    "select id, k, g::bigint from customers",
    "select k, id, g::bigint from items where id < 90",
    "select id, k, id % 4 from orders where id % 9 = 0",
    "select id, k, k from nothing",
    "select 1::bigint, 2::bigint, null::bigint",
    "select n, n % 5, n / 7 from generate_series(0, 20) s (n)",
];

/// Each has three `bigint` columns and one right answer. `$l` and `$r` are inputs with the columns
/// `a`, `b` and `c`, of which `$x`, `$y` and `$z` are a random permutation.
const OPERATORS: &[&str] = &[
    "select $x, $y, $z from $l",
    "select $x, $y + 1, $x from $l",
    "select * from $l where $x < 30",
    "select * from $l where $x = 1",
    "select * from $l where $x = $y",
    "select distinct * from $l",
    "select $x, count(*), max($y) from $l group by $x",
    "select $x, $y, count(distinct $z) from $l group by $x, $y",
    "select $x, $y, min($z) from $l group by rollup ($x, $y)",
    "select $x, (array_agg($y order by $z, $y))[1], count(*) from $l group by $x",
    "select count(*), min($x), max($y) from $l",
    "select $x, $y, rank() over (partition by $x order by $y) from $l",
    "select $x, $z, max($z) over (partition by $y, $x) from $l",
    "select $y, $z, dense_rank() over (order by $x) from $l",
    "select * from $l order by $x, $y desc, $z limit 25",
    "select * from $l order by $x, $y, $z limit 20 offset 3",
    "select * from $l union all select $x, $y, $z from $r",
    "select * from $l except select $x, $y, $z from $r",
    "select l.$x, r.$x, r.$y from $l $kind join $r on l.$x = r.$x",
    "select r.$y, l.$z, l.$x from $l $kind join $r on l.$x = r.$y and l.$z = r.$z",
    "select r.$z, count(*), max(l.$y) from $l $kind join $r on l.$x = r.$y group by 1",
    "select l.$y, r.$y, m.id from $l join $r on l.$x = r.$x join customers m on m.id = l.$z",
    "select l.$x, r.$y, l.$z from $l $kind join $r on l.$x > r.$y + 60",
    "select * from $l where exists (select 1 from $r where l.$x = r.$y)",
    "select * from $l where not exists (select 1 from $r where l.$x = r.$x and l.$y < r.$y)",
    "select * from $l where $x not in (select $y from $r)",
];

fn generate_query(depth: u32, random: &mut StdRng) -> String {
    let templates = if depth == 0 { LEAVES } else { OPERATORS };
    let mut columns = ["a", "b", "c"];
    columns.shuffle(random);
    let template = (templates.choose(random).unwrap().replace("$x", columns[0]))
        .replace("$y", columns[1])
        .replace("$z", columns[2])
        .replace("$kind", ["inner", "left", "right", "full"].choose(random).unwrap());
    if depth == 0 {
        return template;
    }
    let left = generate_query(depth - 1, random);
    let right = generate_query(random.random_range(0..depth), random);
    template
        .replace("$l", &format!("({left}) l (a, b, c)"))
        .replace("$r", &format!("({right}) r (a, b, c)"))
}

#[tokio::test]
async fn random_queries_match_the_unsplit_plan() {
    let (tables, mut cluster) = (Tables::create_sample(), Cluster::start());
    for seed in 0..QUERY_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let input = generate_query(random.random_range(2..=4), &mut random);
        let (columns, order) = *[
            ("*", ""),
            ("*", "order by a, b, c"),
            ("a", "order by a"),
            ("b", "order by a, b"),
            ("b", "order by a, b limit 9"),
        ]
        .choose(&mut random)
        .unwrap();
        let sql = format!("select {columns} from ({input}) t (a, b, c) {order}");
        cluster.check_query(&tables, &sql, !order.is_empty()).await;
    }
}
