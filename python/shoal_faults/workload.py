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
    # Only the range changes, so the fragment cache answers for the files that lie inside it.
    "sliding_range": (
        5,
        """SELECT amount % 7, count(*), min(id), max(id), sum(amount) FROM faults.shipments
        WHERE region >= {region} AND region < {region} + 11 GROUP BY 1 ORDER BY 1""",
    ),
    # The text never changes, so a cache key without the snapshot of `shippers` gives stale rows.
    "repeated_semi_join": (
        4,
        """SELECT region, count(*), sum(amount) FILTER (WHERE amount > 500) FROM faults.shipments
        WHERE shipper_id IN (SELECT shipper_id FROM faults.shippers WHERE segment LIKE '%1%')
        GROUP BY region ORDER BY region""",
    ),
    "newest_rows": (
        3,
        """SELECT id, region, nullif(shipper_id, 0) FROM faults.shipments
        WHERE amount NOT IN ({bound}, {bound} + 100, 999) ORDER BY id DESC LIMIT 25""",
    ),
    "distinct_shippers": (
        3,
        """SELECT region, count(DISTINCT shipper_id), count(*) FROM faults.shipments
        WHERE region IN ({region}, {region} + 3, {region} + 7) AND amount >= {bound}
        GROUP BY ROLLUP (region) ORDER BY region NULLS LAST""",
    ),
    # The text never changes, so a cached join table must follow each rewrite of `shippers`.
    "repeated_join": (
        4,
        """SELECT segment, count(*), sum(amount), max(id) FROM faults.shipments s
        LEFT JOIN faults.shippers p ON s.shipper_id = p.shipper_id GROUP BY 1 ORDER BY 1""",
    ),
    # The join order is the worst one, and the last input's keys can filter the other scans.
    "selective_joins": (
        3,
        """SELECT segment, count(*), sum(a.amount) FROM faults.shipments a, faults.shippers p,
            faults.shipments b
        WHERE a.shipper_id = p.shipper_id AND a.order_id = b.order_id
            AND a.region < 8 AND b.region = {region} AND b.amount = {bound}
        GROUP BY 1 ORDER BY 1""",
    ),
    "correlated_subqueries": (
        3,
        """SELECT p.shipper_id, segment, newest.id, (SELECT count(*) FROM faults.shipments s
            WHERE s.shipper_id = p.shipper_id AND region = {region} AND amount > 9 * p.shipper_id)
        FROM faults.shippers p LEFT JOIN LATERAL (
            SELECT id FROM faults.shipments s WHERE s.shipper_id = p.shipper_id
                AND region = {region} + 1 ORDER BY id DESC LIMIT 1) newest ON true
        WHERE p.shipper_id <= {bound} ORDER BY 1""",
    ),
    # The result index merges lists of distinct values and of percentile inputs.
    "sliding_lists": (
        4,
        """SELECT amount % 3, count(DISTINCT shipper_id % 50), count(DISTINCT amount),
            percentile_disc(0.5) WITHIN GROUP (ORDER BY order_id)
        FROM faults.shipments WHERE region >= {region} AND region < {region} + 11 AND amount < 9
        GROUP BY 1 ORDER BY 1""",
    ),
    # The range of `id` divides the initial files, and contains those that were appended.
    "sliding_edges": (
        4,
        """SELECT count(*), sum(amount), min(id), max(id) FROM faults.shipments
        WHERE id >= {bound} % 12 * 150 AND region <= {region} + 10""",
    ),
    "sliding_top_rows": (
        3,
        """SELECT id, amount, region FROM faults.shipments
        WHERE region > {region} AND region <= {region} + 12
        ORDER BY amount DESC, id DESC LIMIT 40""",
    ),
    # The first two branches are one stage. The third differs from them only in its files.
    "equal_stages": (
        3,
        "SELECT branch, count(*), sum(total * (shipper_id + branch)) FROM ("
        + " UNION ALL ".join(
            f"""SELECT {branch} AS branch, shipper_id, sum(amount) AS total FROM faults.shipments
            WHERE region BETWEEN {{region}} AND {{region}} + {width} GROUP BY shipper_id"""
            for branch, width in enumerate([4, 4, 5])
        )
        + ") AS branches GROUP BY 1 ORDER BY 1",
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
        8,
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
    # 30% of the preserved side's keys are NULL.
    "outer_join": (
        3,
        """SELECT a.region, count(*), count(b.id), sum(a.amount + coalesce(b.amount, 7))
        FROM faults.shipments a LEFT JOIN faults.shipments b
            ON CASE WHEN a.shipper_id > 0 THEN a.order_id * 3 END = b.id AND b.amount >= {bound}
        WHERE NOT EXISTS (
            SELECT 1 FROM faults.shipments c WHERE c.order_id = a.order_id AND c.amount > 900)
        GROUP BY 1 ORDER BY 1""",
    ),
    # The hot shipper is divided into ranges at run time, on which all drivers must agree.
    "hot_key_ranges": (
        4,
        """WITH medians AS (
            SELECT shipper_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY order_id) AS median
            FROM faults.shipments WHERE amount >= {bound} GROUP BY shipper_id
        ), steps AS (
            SELECT shipper_id, order_id,
                amount * lag(amount, 2) OVER (PARTITION BY shipper_id ORDER BY id) AS product
            FROM faults.shipments
        )
        SELECT s.shipper_id % 9, count(product), sum(product) FILTER (WHERE order_id > median)
        FROM steps s JOIN medians m ON s.shipper_id = m.shipper_id GROUP BY 1 ORDER BY 1""",
    ),
    # Two attempts may choose other rows and break ties differently, which changes no total unless
    # they are mixed. `now()` has one value, also after a takeover.
    "arbitrary_rows": (
        3,
        """WITH chosen AS (
            SELECT id, region, CASE WHEN amount >= 0 THEN now() END AS started_at
            FROM faults.shipments WHERE amount >= {bound} LIMIT 900000
        ), numbered AS (
            SELECT id, started_at, row_number() OVER (ORDER BY region) AS row_index FROM chosen
        )
        SELECT row_index % 5, count(DISTINCT id), sum(row_index), count(DISTINCT started_at)
        FROM numbered GROUP BY 1 ORDER BY 1""",
    ),
    # Rows are shuffled by a number that depends on how an attempt broke ties. The sums do not.
    "tied_ranks": (
        4,
        """WITH ranked AS (
            SELECT id, amount,
                row_number() OVER (PARTITION BY shipper_id ORDER BY amount % 4) AS row_index
            FROM faults.shipments WHERE amount >= {bound}
        ), regrouped AS (
            SELECT id, amount, row_index, count(*) OVER (PARTITION BY row_index) AS row_count
            FROM ranked
        )
        SELECT amount % 4, sum(id), sum(amount), sum(row_index), sum(row_count)
        FROM regrouped GROUP BY 1 ORDER BY 1""",
    ),
    "top_per_key_except": (
        3,
        """WITH ranked AS (
            SELECT id, rank() OVER (PARTITION BY order_id ORDER BY amount DESC) AS amount_rank
            FROM faults.shipments
        ), remaining AS (
            SELECT id FROM ranked WHERE amount_rank <= 2
            EXCEPT SELECT order_id * 2 FROM faults.shipments WHERE amount >= {bound} * 9
        )
        SELECT id % 6, count(*), sum(id) FROM remaining GROUP BY 1 ORDER BY 1""",
    ),
    # Either input can be aggregated below the join, which multiplies the other's rows.
    "aggregate_over_join": (
        4,
        """SELECT segment, count(*), sum(a.amount), sum(b.amount), min(b.id)
        FROM faults.shipments a JOIN faults.shipments b ON a.order_id = b.order_id
        JOIN faults.shippers p ON a.shipper_id = p.shipper_id
        WHERE b.amount >= {bound} AND a.amount + {bound} <
            (SELECT max(c.amount) FROM faults.shipments c WHERE c.order_id = a.order_id)
        GROUP BY 1 ORDER BY 1""",
    ),
    # No estimate knows the filter's share, which is between 0 and 1, so a sample chooses the plan.
    "measured_join": (
        4,
        """SELECT a.region % 5, count(*), sum(a.amount * b.amount), sum(a.id - b.id),
            sum(a.shipper_id + b.shipper_id)
        FROM faults.shipments a JOIN faults.shipments b ON a.order_id * 977 = b.order_id * 977
        WHERE (b.id + b.amount) % 1000 < {bound} * {bound} * 0.1 GROUP BY 1 ORDER BY 1""",
    ),
    # Each node builds the table of a dense key from its own scan, without a shuffle.
    "replicated_join": (
        3,
        """SELECT a.amount % 6, count(*), count(b.id), sum(a.amount * b.amount)
        FROM faults.shipments a LEFT JOIN faults.shipments b
            ON a.order_id = b.id AND b.region BETWEEN {region} % 3 AND {region} % 3 + 17
        WHERE a.amount >= {bound} GROUP BY 1 ORDER BY 1""",
    ),
    # One stage has several consumers, which may need its lost outputs at different times.
    "shared_stage": (
        3,
        """WITH orders AS (
            SELECT order_id, sum(amount) AS total, count(DISTINCT shipper_id) AS shipper_count
            FROM faults.shipments WHERE amount >= {bound} GROUP BY order_id
        )
        SELECT a.shipper_count, count(*), sum(a.total * b.shipper_count), sum(b.total)
        FROM orders a JOIN orders b ON a.order_id + a.total = b.order_id
        WHERE a.total * 8 > (SELECT max(total + shipper_count) FROM orders)
        GROUP BY 1 ORDER BY 1""",
    ),
    # With a million rows or more, the result is saved in files and not inside the manifest.
    "large_result": (
        2,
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
