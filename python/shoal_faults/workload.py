"""The queries. Each has a total order and exact column types, and is valid in DuckDB too.

Long queries aggregate every row into sums, so one dropped or doubled row changes the result.
"""

from random import Random

from shoal_faults.record import Query

DIVISION_BY_ZERO = "22012"
KEYED_SHARE = 0.3
STATEMENT_TIMEOUT_SHARE = 0.06

#: Each template's weight and SQL. `{bound}` is below 100 and `{region}` below 30.
SHORT_TEMPLATES = {
    "totals": (10, "SELECT count(*), sum(amount) FROM faults.shipments WHERE amount >= {bound}"),
    "top_shippers": (
        10,
        """SELECT shipper_id, sum(amount) AS total FROM faults.shipments
        WHERE region BETWEEN {region} AND {region} + 9 AND amount >= {bound}
        GROUP BY shipper_id ORDER BY total DESC, shipper_id LIMIT 10""",
    ),
    "segment_join": (
        10,
        """SELECT segment, count(*), sum(amount) FROM faults.shipments s
        JOIN faults.shippers p ON s.shipper_id = p.shipper_id
        WHERE region BETWEEN {region} AND {region} + 9 AND amount >= {bound}
        GROUP BY segment ORDER BY segment""",
    ),
    "division_by_zero": (
        1,
        "SELECT sum(amount / shipper_id) FROM faults.shipments WHERE amount >= {bound}",
    ),
}
LONG_TEMPLATES = {
    "join_and_window": (
        10,
        """WITH orders AS (
            SELECT order_id, sum(amount) AS total FROM faults.shipments
            WHERE amount >= {bound} GROUP BY order_id
        ), ranked AS (
            SELECT shipper_id, amount, total,
                row_number() OVER (PARTITION BY shipper_id ORDER BY total, id) AS row_index
            FROM faults.shipments s JOIN orders o ON s.order_id = o.order_id
        )
        SELECT shipper_id % 16 AS bucket, count(*), sum(row_index * amount), count(DISTINCT total)
        FROM ranked GROUP BY 1 ORDER BY 1""",
    ),
    "self_join": (
        6,
        """WITH pairs AS (
            SELECT a.shipper_id, b.region, count(*) AS pair_count, sum(b.amount) AS total
            FROM faults.shipments a JOIN faults.shipments b ON a.order_id = b.order_id
            WHERE a.amount >= {bound} GROUP BY 1, 2
        ), running AS (
            SELECT shipper_id, pair_count,
                sum(total) OVER (PARTITION BY region ORDER BY shipper_id) AS running_total
            FROM pairs
        )
        SELECT segment, sum(pair_count), sum(running_total)
        FROM running r JOIN faults.shippers p ON r.shipper_id = p.shipper_id
        GROUP BY segment ORDER BY segment""",
    ),
    # A repeated task sends its rows to other partitions. The sums stay right only if no consumer
    # mixes the outputs of two attempts.
    "random_shuffle": (
        6,
        """WITH keyed AS (
            SELECT id, amount, CAST(floor(random() * 1000) AS bigint) AS random_key
            FROM faults.shipments WHERE amount >= {bound}
        ), ranked AS (
            SELECT id, amount,
                row_number() OVER (PARTITION BY random_key ORDER BY id) AS row_index
            FROM keyed
        ), regrouped AS (
            SELECT row_index, count(*) AS row_count, sum(id) AS id_sum, sum(amount) AS total
            FROM ranked GROUP BY row_index
        )
        SELECT sum(row_count), sum(id_sum), sum(total), sum(row_index * total) FROM regrouped""",
    ),
    # Every row crosses five shuffles, each keyed on the result of the one before.
    "shuffle_chain": (
        4,
        "WITH step0 AS (SELECT id, amount, order_id AS rank FROM faults.shipments"
        + " WHERE amount >= {bound})"
        + "".join(
            f""", step{step + 1} AS (SELECT id, amount, row_number() OVER
                (PARTITION BY (rank * 31 + id) % 1009 ORDER BY amount, id) AS rank
                FROM step{step})"""
            for step in range(5)
        )
        + " SELECT amount % 8, count(*), sum(rank * amount) FROM step5 GROUP BY 1 ORDER BY 1",
    ),
    # With a million rows or more, the result is saved in files and not inside the manifest.
    "large_result": (
        1,
        """SELECT order_id, md5(CAST(order_id AS text)), sum(amount) FROM faults.shipments
        WHERE order_id % 12 = {region} % 12 GROUP BY order_id ORDER BY order_id""",
    ),
}


def create_query(index: int, is_long: bool, random: Random) -> Query:
    templates = LONG_TEMPLATES if is_long else SHORT_TEMPLATES
    template = random.choices(list(templates), [weight for weight, _ in templates.values()])[0]
    sql = templates[template][1].format(bound=random.randrange(100), region=random.randrange(30))
    has_timeout = random.random() < STATEMENT_TIMEOUT_SHARE
    return Query(
        index,
        template,
        " ".join(sql.split()),
        is_long=is_long,
        has_random_column=template == "random_shuffle",
        expected_error_code=DIVISION_BY_ZERO if template == "division_by_zero" else None,
        idempotency_key=f"key-{index}" if random.random() < KEYED_SHARE else None,
        statement_timeout_millis=random.randrange(20, 1000) if has_timeout else None,
    )
