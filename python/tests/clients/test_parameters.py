"""Parameters have the types and the values that they have in PostgreSQL, through real drivers."""

import asyncio
from datetime import UTC, datetime
from decimal import Decimal
from uuid import UUID

import asyncpg
import psycopg
import pytest
from psycopg import postgres

from .tables import TABLES

SHIPMENTS = ".".join(next(name for name in TABLES if name[1] == "shipments"))
TIME_ZONE = "America/New_York"

# Each value is text, without a type or as a pair with the name of one.
TEXT_CASES = [
    ("SELECT id FROM {} WHERE id BETWEEN $1 AND $2 AND $1 <= $2 ORDER BY id", ["2", "10"]),
    ("SELECT id FROM {} WHERE id > $1 AND id <= greatest($1, $2) ORDER BY id", ["2", "10"]),
    (
        "SELECT count(*) FROM {} WHERE shipped_at >= $1 AND shipped_at < $2 AND $1 < $2",
        ["2025-03-01 09:00+09", "2025-03-01 02:30+00"],
    ),
    ("SELECT id FROM {} WHERE id BETWEEN $1 AND $1 + $2 ORDER BY id", ["3", "2"]),
    ("SELECT count(*) FROM {} WHERE $1 BETWEEN weight AND 5", ["1.5"]),
    ("SELECT id FROM {} ORDER BY id LIMIT $1 OFFSET $2", ["2", "1"]),
    ("SELECT count(*) FROM {} WHERE $1 OR id = 1", ["false"]),
    ("SELECT count(*) FROM {} WHERE $1 = ANY (ARRAY[weight])", ["1.251"]),
    ("SELECT count(*) FROM {} WHERE ARRAY[weight] && $1", ["{1.251}"]),
    ("SELECT substr('HAM-RTM', $1), left('HAM', $2), date($3)", ["5", "2", "2024-03-11 01:00Z"]),
    ("SELECT ARRAY['a'] || $1, ARRAY['a'] || $2::text", [("text", "{b,c}"), ("text", None)]),
    ("SELECT to_json($1), to_json($2)", [("json", '{"a":1}'), ("text", '{"a":1}')]),
    ("SELECT $1 = 'a', length($1)", [("bpchar", "a  ")]),
    ("SELECT 0.1::real = ANY ($1)", [("numeric[]", "{0.1,2}")]),
    ("SELECT ($1::numeric[])[1] > 0", [("numeric[]", "{6e-25}")]),
    ("SELECT length(unnest($1))", [("text[]", "{Acme\u00a0, b }")]),
]
DESCRIBED_CASES = [
    ("SELECT weight::float8 * $1 FROM {} WHERE $1 > 0 AND id = 4", 1.5),
    ("SELECT sum(weight * $1) FROM {} WHERE $1 <> 0", Decimal("0.25")),
    ("SELECT max(id) FROM {} HAVING max(weight) > $1 ORDER BY max(id) * $1", Decimal("249.8")),
    ("SELECT sum(weight * $1) OVER (ORDER BY id * $1) FROM {} WHERE id = 4", Decimal("1.5")),
    ("SELECT weight + abs($1) FROM {} WHERE id = 4", -0.75),
    ("SELECT weight FROM {} WHERE id = 4 UNION ALL SELECT $1 ORDER BY 1", Decimal("1.25")),
    ("SELECT date($1)", datetime(2024, 3, 11, 1, tzinfo=UTC)),
    ("SELECT substring('HAM-RTM' FROM $1)", "R.M"),
    ("SELECT ('[1]'::jsonb || $1)::text", "[2]"),
    ("SELECT count(*) FROM {} WHERE city ~* ANY (ARRAY[$1, '^l'])", "^o"),
]


def find_oid(type_name: str) -> int:
    info = postgres.types[type_name.removesuffix("[]")]
    return info.array_oid if type_name.endswith("[]") else info.oid


def fetch_without_describing(dsn: str, sql: str, parameters: list) -> list:
    pairs = [it if isinstance(it, tuple) else (None, it) for it in parameters]
    values = [None if value is None else value.encode() for _, value in pairs]
    oids = [find_oid(type_name) if type_name else 0 for type_name, _ in pairs]
    with psycopg.connect(dsn, options=f"-c TimeZone={TIME_ZONE}") as connection:
        result = connection.pgconn.exec_params(sql.encode(), values, oids)
    assert not result.error_message
    columns = range(result.nfields)
    return [[result.get_value(row, it) for it in columns] for row in range(result.ntuples)]


async def fetch_with_asyncpg(dsn: str, sql: str, *values) -> list:
    options = psycopg.conninfo.conninfo_to_dict(dsn)
    connection = await asyncpg.connect(
        database=options["dbname"],
        server_settings={"TimeZone": TIME_ZONE},
        **{key: options.get(key) for key in ("host", "port", "user", "password")},
    )
    try:
        return [tuple(row) for row in await connection.fetch(sql, *values)]
    finally:
        await connection.close()


@pytest.mark.parametrize(("template", "parameters"), TEXT_CASES)
def test_text_parameters_agree_with_postgresql(cluster, postgres_dsn, template, parameters):
    actual, expected = (
        fetch_without_describing(dsn, template.format(SHIPMENTS), parameters)
        for dsn in (cluster.get_dsn(), postgres_dsn)
    )
    assert actual == expected


@pytest.mark.parametrize(("template", "value"), DESCRIBED_CASES)
def test_described_parameters_agree_with_postgresql(cluster, postgres_dsn, template, value):
    actual, expected = (
        asyncio.run(fetch_with_asyncpg(dsn, template.format(SHIPMENTS), value))
        for dsn in (cluster.get_dsn(), postgres_dsn)
    )
    assert actual == expected


@pytest.mark.parametrize(
    ("template", "values"),
    [
        ("SELECT id FROM {} WHERE id BETWEEN $1 AND $1 + $2 ORDER BY id", [3, 2]),
        ("SELECT count(*) FROM {} WHERE id NOT BETWEEN SYMMETRIC $1 AND -$1", [3]),
        ("SELECT sum(id) FROM {} WHERE weight BETWEEN $1 AND $1 + 1", [Decimal("1.5")]),
        ("SELECT sum(id) FROM {} WHERE $1 BETWEEN weight AND $1 + id", [Decimal("1.5")]),
        ("SELECT sum(CASE weight WHEN $1 THEN $1 + 1 END) FROM {}", [Decimal("1.5")]),
        ("SELECT sum(CASE id WHEN $1 THEN $1 * $2 END) FROM {}", [3, 2]),
        ("SELECT percentile_cont($1::float8[]) WITHIN GROUP (ORDER BY id) FROM {}", [[0.5, 1]]),
        ("SELECT percentile_cont($1::float8[]) WITHIN GROUP (ORDER BY id) FROM {}", [[]]),
        ("SELECT percentile_disc($1::float8[]) WITHIN GROUP (ORDER BY id) FROM {}", [None]),
        ("SELECT unnest(percentile_disc($1::float8[]) WITHIN GROUP (ORDER BY id)) FROM {}", [[1]]),
    ],
)
def test_inferred_types_agree_with_postgresql(cluster, postgres_dsn, template, values):
    actual, expected = (
        asyncio.run(fetch_with_asyncpg(dsn, template.format(SHIPMENTS), *values))
        for dsn in (cluster.get_dsn(), postgres_dsn)
    )
    assert actual == expected


def test_product_of_repeated_text_parameters_is_an_integer(cluster):
    sql = f"SELECT id FROM {SHIPMENTS} WHERE id >= $1 * $2 AND $1 < $2 ORDER BY id LIMIT 1"
    assert fetch_without_describing(cluster.get_dsn(), sql, ["2", "10"]) == [[b"20"]]


@pytest.mark.parametrize(("sql", "values"), [("SELECT -$1", [1.5]), ("SELECT $1 + $2", [1.5, 1])])
def test_parameter_without_a_type_is_not_taken_for_an_integer(cluster, sql, values):
    with pytest.raises(asyncpg.PostgresError, match="add a cast"):
        asyncio.run(fetch_with_asyncpg(cluster.get_dsn(), sql, *values))


@pytest.mark.parametrize(
    "condition",
    [
        "id BETWEEN $2 AND $3 AND $2 <> ''",
        "id BETWEEN $2 AND $3 AND $2 <= $3",
    ],
)
def test_repeated_parameter_beside_one_that_must_be_constant(cluster, condition):
    sql = f"SELECT min(id), date_add($1, 1, DATE '2025-01-01') FROM {SHIPMENTS} WHERE {condition}"
    rows = fetch_without_describing(cluster.get_dsn(), sql, ["day", "2", "10"])
    assert rows == [[b"2", b"2025-01-02"]]


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ('SELECT quote_literal($1::"pg_catalog"."int4")', 1),
        ('SELECT quote_literal($1::"pg_catalog"."numeric")', Decimal("1.50")),
        (f"SELECT id FROM {SHIPMENTS} ORDER BY id OFFSET 1 ROW FETCH FIRST ($1::int) ROWS ONLY", 2),
        ("SELECT coalesce(token, $1::uuid) FROM billing.samples", UUID(int=1)),
        ("SELECT nullif(token, $1), greatest(token, $1) FROM billing.samples", UUID(int=1)),
        ("SELECT CASE WHEN $1 THEN token END FROM billing.samples", True),
        (
            "SELECT token FROM billing.samples a FULL JOIN billing.samples b USING (token)"
            " WHERE token > $1",
            UUID(int=1),
        ),
    ],
)
def test_generated_statement_agrees_with_postgresql(cluster, postgres_dsn, sql, value):
    actual, expected = (
        asyncio.run(fetch_with_asyncpg(dsn, sql, value))
        for dsn in (cluster.get_dsn(), postgres_dsn)
    )
    assert actual == expected


@pytest.mark.parametrize(
    "template",
    [
        "SELECT sum(id) FROM {} WHERE weight > $1",
        "SELECT sum(id) FROM {} WHERE $1 >= weight",
        "SELECT sum(id) FROM {} WHERE weight NOT IN ($1, 2.5)",
        "SELECT sum(id) FROM {} WHERE $1::numeric IS NULL OR id < $1",
        "SELECT sum(id) FROM {} WHERE weight >= coalesce($1, weight)",
        "SELECT sum(id) FROM {} WHERE weight BETWEEN $1 AND 30 AND $1 <= $1",
        "SELECT sum(round(weight * $1, 2)) FROM {}",
        "SELECT weight + $1, weight / $1, abs($1), $1 % 3, sqrt(abs($1)) FROM {} WHERE id = 6",
        "SELECT sum(weight + $1), avg(weight) > $1 FROM {} WHERE weight + $1 > weight / 3",
        "SELECT sum(round(weight + $1, 2)), sum(($1 - weight + id)::numeric(12, 1)) FROM {}",
        "SELECT sum(id) FROM {} WHERE weight - $1 BETWEEN 0.01 AND 10.1",
        "SELECT $1::numeric(9, 2), $1::numeric::text, $1::numeric::float8, trunc($1::numeric, 2)",
    ],
)
@pytest.mark.parametrize("value", [19.99, -0.1, 2.675, 20 + 2**-48, Decimal("19." + "9" * 60)])
def test_wide_numeric_parameter_agrees_with_postgresql(cluster, postgres_dsn, template, value):
    actual, expected = (
        asyncio.run(fetch_with_asyncpg(dsn, template.format(SHIPMENTS), value))
        for dsn in (cluster.get_dsn(), postgres_dsn)
    )
    assert actual == expected


def test_wide_numeric_array_is_compared_exactly(cluster):
    sql = f"SELECT id FROM {SHIPMENTS} WHERE weight = ANY ($1)"
    values = [1.5, None, 20 + 2**-48]
    assert asyncio.run(fetch_with_asyncpg(cluster.get_dsn(), sql, values)) == [(6,)]


@pytest.mark.parametrize("expression", ["$1::numeric", "try($1 + 0.0)", "median($1::numeric)"])
def test_wide_numeric_result_is_not_rounded(cluster, expression):
    rows = asyncio.run(fetch_with_asyncpg(cluster.get_dsn(), f"SELECT {expression}", 19.99))
    assert rows == [(Decimal.from_float(19.99),)]


def test_elements_of_a_numeric_array_keep_their_scales(cluster):
    values = [Decimal("1.50"), None, Decimal(2), Decimal("1e50")]
    [(array,)] = asyncio.run(fetch_with_asyncpg(cluster.get_dsn(), "SELECT $1::numeric[]", values))
    assert array == values
    assert [str(value) for value in array[:3]] == ["1.50", "None", "2"]


def test_sum_with_wide_numeric_parameter(cluster):
    sql = f"SELECT count(*) FROM {SHIPMENTS} WHERE weight + $1 > 30"
    assert asyncio.run(fetch_with_asyncpg(cluster.get_dsn(), sql, 19.99)) == [(959,)]
