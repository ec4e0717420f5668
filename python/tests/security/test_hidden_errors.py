"""Generated queries whose expressions fail on some rows: no error comes from a hidden one.

SHOAL_TENANT_QUERY_COUNT sets their number.
"""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from decimal import Decimal
from functools import partial
from itertools import chain, product
from random import Random

import psycopg
import pyarrow as pa
import pyarrow.compute as pc

from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from support.local_nodes import LocalNodes, connect_postgres

QUERY_COUNT = int(os.environ.get("SHOAL_TENANT_QUERY_COUNT", "400"))
CLIENT_COUNT = 4
ROW_COUNT = 60_000
# Tenant 0 sees no row on which an expression fails. Most other rows have such values.
TENANTS = {"safe": 0, "failing": 1}
# An expression, and a value that it has in the safe rows.
EXPRESSIONS = [
    ("code::int", "3"), ("code::numeric", "3"), ("code::float8", "3"), ("code::jsonb::text", "'3'"),
    ("('2020-01-0' || code)::date", "DATE '2020-01-03'"), ("to_number(code, '9')", "3"),
    ("big::int", "3"), ("big + big", "6"), ("-big", "-3"), ("abs(big)", "3"), ("big * 2", "6"),
    ("60 / divisor", "20"), ("60 % divisor", "0"), ("ln(divisor) > 0", "true"),
    ("sqrt(real) > 1", "true"),
    ("real::int", "3"), ("real * real", "9"), ("chr(divisor + 64 * sign(divisor)::int)", "'C'"),
    ("substr('abc', 1, divisor - 1)", "'ab'"), ("make_date(2020, divisor, 1)", "DATE '2020-03-01'"),
    ("'3' ~ pattern", "true"), ("'3' LIKE pattern", "true"), ("'3' SIMILAR TO pattern", "true"),
    ("amount", "3.000000001"), ("amount", "3.000000000"), ("amount * amount", "9"),
    ("amount::int", "3"),
    ("coalesce(amount, 0.000000001)", "3"), ("big", "3.0000000000000000000000001"),
    ("day + 2000000000", "DATE '2020-01-03'"), ("day", "TIMESTAMPTZ '2020-01-03 00:00+00'"),
    ("extract(hour FROM moment AT TIME ZONE zone)", "3"),
    ("date_trunc(unit, moment)", "DATE '2020-01-03'"),
    ("secret::int", "3"), ("secret", "'hidden'"), ("length(secret)", "6"), ("tenant", "2"),
]  # fmt: skip
CONDITIONS = [
    "{e} = {v}", "{e} >= {v}", "{e} <> {v}", "{e} IN ({v}, {v})", "{e} BETWEEN {v} AND {v}",
    "{e} IS NOT NULL", "{e} IS DISTINCT FROM {v}", "NOT {e} < {v}", "({e} = {v} OR id < 0)",
    "CASE WHEN id > {n} THEN {e} = {v} END", "{e} = (SELECT {v})",
    "{e} IN (SELECT {v} FROM sales.keys)", "EXISTS (SELECT FROM sales.keys WHERE {e} = {v})",
]  # fmt: skip
RESTRICTIONS = ["true", "id > {n}", "id < {n} + 50", "bucket = {n} % 50", "id = {n} * 3 + 1"]
SHAPES = [
    "SELECT count(*), sum(id) FROM orders WHERE {c} AND {r}",
    "SELECT count({e}), count(DISTINCT {e}) FROM orders WHERE {r}",
    "SELECT {e}, count(*) FROM orders WHERE {r} GROUP BY 1",
    "SELECT bucket, count(*) FILTER ({f}) FROM orders WHERE {r} GROUP BY 1",
    "SELECT id FROM orders WHERE {r} ORDER BY {e} DESC, id LIMIT 3",
    "SELECT id FROM orders WHERE {c} AND {r} ORDER BY id DESC LIMIT 3",
    "SELECT min(id), max(id), min(code), max(big), max(day), max(secret) FROM orders WHERE {r}",
    "SELECT count(*) FROM orders JOIN (SELECT {v} AS v FROM sales.keys) k ON {e} = v WHERE {r}",
    "SELECT key, count({e}) FROM orders JOIN sales.keys ON key = bucket WHERE {r} GROUP BY 1",
    "SELECT count(*) FROM sales.keys LEFT JOIN orders ON key = bucket AND {c} AND {r}",
    "SELECT count(*) FROM sales.keys WHERE {v} IN (SELECT {e} FROM orders WHERE {r})",
    "SELECT key, (SELECT count(*) FROM orders WHERE bucket = key AND {e} = {v}) FROM sales.keys",
    "SELECT count(*) FROM orders JOIN (SELECT id FROM orders WHERE {c}) o USING (id) WHERE {r}",
    "SELECT count(*) FROM (TABLE orders UNION ALL TABLE orders) o WHERE {c} AND {r}",
    "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY {e} ORDER BY id) n FROM orders) o",
    "SELECT DISTINCT ON (bucket) id FROM orders WHERE {c} ORDER BY bucket, id DESC",
    "SELECT x FROM (SELECT DISTINCT {e} AS x FROM orders) o WHERE x = {v}",
    "SELECT key, sum(amount) FROM orders JOIN sales.keys ON key = bucket AND {r} GROUP BY 1",
]


def create_row(index: int) -> dict:
    """The values on which expressions fail name their tenant, so that an error shows its source."""
    tenant, number = index % 3, index // 3 % 5 + 1
    row = {"id": index, "tenant": tenant, "bucket": index // 3 % 50, "secret": "hidden"}
    row["moment"] = datetime(2020, 1, number, number)
    # Without safe rows, the bounds of the reference table would exclude its failing ones.
    if tenant == 0 or index // 3 % 7 == 0:
        row |= {"code": str(number), "big": number, "divisor": number, "real": float(number)}
        row |= {"pattern": "3", "amount": Decimal(number), "day": date(2020, 1, number)}
        return row | {"zone": "UTC", "unit": "day"}
    name = f"tenant{tenant}"
    row |= {"code": name, "big": -(2**63), "divisor": 0, "real": -1e300 * tenant}
    row |= {
        "pattern": f"({name}\\",
        "amount": Decimal(10**37 * tenant),
        "day": date(9999, 1, tenant),
    }
    return row | {"zone": name, "unit": name}


def write_tables(warehouse_url: str) -> None:
    catalog, rows = (
        create_catalog(warehouse_url),
        pa.Table.from_pylist(list(map(create_row, range(ROW_COUNT)))),
    )
    rows = rows.set_column(
        rows.column_names.index("divisor"), "divisor", rows["divisor"].cast(pa.int32())
    )
    tables = {("sales", "orders"): rows, ("sales", "keys"): pa.table({"key": range(4)})}
    masked = rows.set_column(
        rows.column_names.index("secret"), "secret", rows["divisor"].cast(pa.string())
    )
    for user, tenant in TENANTS.items():
        tables[user, "orders"] = masked.filter(pc.field("tenant") == tenant)
    for name, table in tables.items():
        properties = {"write.parquet.row-group-limit": "5000"}
        publish_table(write_rows(catalog, name, table, min(4, len(table) // 4), properties, None))


def generate_sql(random: Random) -> str:
    expression, value = random.choice(EXPRESSIONS)
    fields = {"e": f"({expression})", "v": value, "n": random.randrange(ROW_COUNT // 3)}
    condition, restriction = (
        random.choice(it).format(**fields) for it in [CONDITIONS, RESTRICTIONS]
    )
    return random.choice(SHAPES).format(
        c=condition, f=f"WHERE {condition}", r=restriction, **fields
    )


def get_outcome(connection: psycopg.Connection, sql: str) -> list[str] | str:
    try:
        return sorted(map(str, connection.execute(sql).fetchall()))
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def compare_queries(node: dict, indexes: range) -> tuple[Counter, list]:
    connections = {user: connect_postgres(node, user) for user in ["root", *TENANTS]}
    counts, differences = Counter(), []
    for index, user in product(indexes, TENANTS):
        sql, workload_class = (
            generate_sql(Random(index)),
            ["analyst", "dashboard"][index // CLIENT_COUNT % 2],
        )
        settings = f"SET shoal.workload_class = {workload_class}; SET search_path ="
        connections["root"].execute(f"{settings} {user}")
        connections[user].execute(f"{settings} sales")
        expected, actual = (get_outcome(connections[it], sql) for it in ["root", user])
        counts[expected[:5] if isinstance(expected, str) else "rows"] += 1
        if actual != expected:
            differences.append((user, sql, expected[:200], actual[:200]))
    return counts, differences


def test_errors_equal_those_on_the_rows_of_the_tenant(binary_directory, tmp_path):
    policy = """tables = ["sales.*"], column_masks."sales.orders.secret" = "divisor", \
        row_filters."sales.orders" = "tenant = user_attribute('tenant')::bigint" """
    with LocalNodes(binary_directory, tmp_path) as nodes:
        write_tables(nodes.catalog_url)
        users = {user: f'{policy}, attributes.tenant = "{it}"' for user, it in TENANTS.items()}
        nodes.write_users(root="admin = true", **users)
        compare = partial(compare_queries, nodes.start_node())
        shards = [range(it, QUERY_COUNT // 2, CLIENT_COUNT) for it in range(CLIENT_COUNT)]
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            counts, differences = zip(*pool.map(compare, shards), strict=True)
    total = sum(counts, Counter())
    print(total, *chain(*differences), sep="\n")
    assert not any(differences)
    assert QUERY_COUNT / 2 < total["rows"] < QUERY_COUNT * 7 / 8
