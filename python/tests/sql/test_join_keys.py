"""Joins on keys of every type give DuckDB's rows: in memory, with hot keys, and when they spill."""

import decimal
import random
import uuid

import duckdb
import pyarrow as pa
import pytest

from support.local_nodes import LocalNodes, connect_postgres

ROW_COUNT, QUERY_COUNT = 1500, 30
FLOATS = [0.0, -0.0, float("nan"), float("inf"), -1.5]
INTEGERS = [-(2**63), 2**63 - 1, 1 - 2**63]
COLUMNS = {
    "i": (pa.int64(), lambda n: n),
    "extreme": (pa.int64(), lambda n: INTEGERS[n] if n < 3 else n),
    "f8": (pa.float64(), lambda n: FLOATS[n] if n < 5 else n / 4),
    "f4": (pa.float32(), lambda n: FLOATS[n] if n < 5 else n / 4),
    "name": (pa.string(), lambda n: f"customer_number_{n}"),
    "bytes": (pa.binary(), lambda n: bytes(n % 3) + b"x" * (n // 3 % 40)),
    "u": (pa.uuid(), lambda n: uuid.UUID(int=n * 10**30).bytes),
    "huge": (pa.decimal128(36, 2), lambda n: decimal.Decimal(n) * 10**20),
    "integers": (pa.list_(pa.int64()), lambda n: [n // 3, None][: n % 3]),
    "floats": (pa.list_(pa.float64()), lambda n: [FLOATS[n] if n < 5 else n]),
}
ORDERED_COLUMNS = list(COLUMNS)[:-2]


def create_columns(generator: random.Random) -> dict:
    def create_column(data_type, convert):
        numbers = [int(generator.random() ** 2 * ROW_COUNT) for _ in range(ROW_COUNT)]
        return pa.array([None if n % 37 == 9 else convert(n) for n in numbers], data_type)

    columns = {name: create_column(*column) for name, column in COLUMNS.items()}
    return columns | {"id": range(ROW_COUNT), "pad": [f"{n:01000}" for n in range(ROW_COUNT)]}


def create_query(generator: random.Random) -> str:
    key, other_key = generator.choices(list(COLUMNS), k=2)
    value, other_value = generator.choices(ORDERED_COLUMNS, k=2)
    first, second = (
        f"a.{name} {generator.choice(['<', '<=', '>', '>='])} b.{name}"
        for name in (value, other_value)
    )
    conditions = [
        f"a.{key} = b.{key}",
        f"a.{key} = b.{key} AND a.{other_key} <> b.{other_key}",
        f"a.{key} = b.{key} AND a.{value} IS NOT DISTINCT FROM b.{value}",
        f"a.{value} >= b.{value} AND a.{value} <= b.{value}",
        f"a.id % 2 = b.id % 2 AND a.id BETWEEN b.i - 1 AND b.i + 1 AND {first}",
        f"a.id > b.i + {ROW_COUNT - 100}",
    ]
    totals = "SELECT count(*), sum(a.id), max(a.pad)::int"
    form = generator.choice(["JOIN", "JOIN", "EXISTS", "IN"])
    if form == "JOIN":
        kind = generator.choice(["INNER", "LEFT", "RIGHT", "FULL"])
        return f"""{totals}, sum(a.id * b.id % 1001), max(b.pad)::int, count(b.integers)
            FROM db.a {kind} JOIN db.b ON {generator.choice(conditions)}"""
    if form == "EXISTS":
        conditions += [first, f"{first} AND {second}", f"a.id % 2 = b.id % 2 AND {first}"]
        test = f"EXISTS (SELECT 1 FROM db.b WHERE {generator.choice(conditions)})"
    else:
        condition = generator.choice(["true", f"b.{value} IS NOT NULL", "a.id % 3 = b.id % 3"])
        test = f"a.{value} IN (SELECT b.{value} FROM db.b WHERE {condition})"
    return f"{totals} FROM db.a WHERE {generator.choice(['', 'NOT', 'a.id % 5 = 0 OR NOT'])} {test}"


@pytest.mark.parametrize(
    ("seed", "memory", "switches"),
    [(1, "1GiB", []), (2, "1GiB", ["force-skew", "shuffle-joins"]), (3, "4MiB", [])],
)
def test_joins_agree_with_duckdb(binary_directory, tmp_path, seed, memory, switches):
    generator, reference = random.Random(seed), duckdb.connect()
    reference.execute("CREATE SCHEMA db; SET disabled_optimizers = 'statistics_propagation'")
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.config_path.write_text(f'classes.analyst.limits.memory = "{memory}"')
        for name in "ab":
            nodes.write_table(f"db.{name}", create_columns(generator))
            path = tmp_path / "warehouse" / "db" / name / "0.parquet"
            reference.execute(f"CREATE TABLE db.{name} AS FROM '{path}'")
        node = nodes.start_node(*[f"--test-switch={switch}" for switch in switches])
        with connect_postgres(node) as connection:
            for _ in range(QUERY_COUNT):
                sql = create_query(generator)
                assert connection.execute(sql).fetchall() == reference.execute(sql).fetchall(), sql
