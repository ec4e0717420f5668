"""Views give the values of their dialect's engine and of their tables, or an error.

The expected values of Spark views are those of Spark 4.3.
"""

import math
from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from shoal_check.cluster import run_cluster
from shoal_tpch.views import create_view_metadata, register_view

ROW = {
    "id": pa.array([7], pa.int32()),
    "charge": pa.array([12345.67], pa.float32()),
    "revenue": [12345678901234.56],
    "nan": [math.nan],
    "nothing": pa.array([None], pa.float64()),
    "price": pa.array([Decimal("1.25")], pa.decimal128(9, 2)),
    "day": [date(2024, 3, 9)],
    "picked_up": [datetime(2024, 3, 9, 17, tzinfo=UTC)],
    "repeated": [datetime(2024, 11, 3, 1, 30)],
    "zoned": ["2024-07-05 23:30:00 GMT-05:00"],
    "address": [{"zipCode": "10115", "area": 0.1}],
    "tags": pa.array([[("mode", "sea")]], pa.map_(pa.string(), pa.string())),
}


def describe_struct(**types: str) -> dict:
    fields = [
        {"id": field_id, "name": name, "required": False, "type": field_type}
        for field_id, (name, field_type) in enumerate(types.items(), 100)
    ]
    return {"type": "struct", "fields": fields}


@pytest.fixture(scope="module")
def read_view(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., list]]:
    """Returns the values of a view with one column, in a session whose zone is New York's."""
    directory, rows = tmp_path_factory.mktemp("lake"), pa.table(ROW)
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("db")
    catalog.create_table("db.t", rows.schema).append(rows)
    options = {"autocommit": True, "options": "-c TimeZone=America/New_York"}
    with (
        run_cluster(catalog.properties["uri"], node_count=1) as cluster,
        psycopg.connect(cluster.get_dsn(), prepare_threshold=None, **options) as connection,
    ):

        def read(dialect: str, text: str, column_type: object) -> list:
            sql = text if text.startswith("SELECT") else f"SELECT {text} FROM t"
            metadata = create_view_metadata("db", {dialect: sql}, {"x": column_type})
            register_view(catalog, "db", "v", metadata)
            return [row[0] for row in connection.execute("SELECT * FROM db.v")]

        yield read


@pytest.mark.parametrize(
    ("dialect", "text", "column_type", "expected"),
    [
        ("spark", "CAST(charge AS DECIMAL(12, 4))", "decimal(12,4)", "12345.6699"),
        ("trino", "CAST(charge AS decimal(12, 4))", "decimal(12,4)", "12345.6700"),
        ("spark", "CAST(revenue AS DECIMAL(18, 2))", "decimal(18,2)", "12345678901234.56"),
        ("trino", "CAST(revenue AS decimal(18, 2))", "decimal(18,2)", "12345678901234.56"),
        ("spark", "CAST(round(price, 4) AS STRING)", "string", "1.25"),
        ("spark", "length(CAST(CAST(price AS DECIMAL(38, 20)) AS STRING))", "int", "22"),
        ("spark", "lag(id, 1, 1.5) OVER (ORDER BY id)", "int", "1"),
        ("spark", "revenue % 2", "double", "0.560546875"),
        ("trino", "revenue % (id - 7)", "double", "nan"),
        ("trino", "regexp_extract(zoned, '[:.]([0-9]+)', 1)", "string", "30"),
        ("spark", "ln(id - 7)", "double", "None"),
        ("trino", "ln(id - 7)", "double", "-inf"),
        ("trino", "sqrt(id - 8)", "double", "nan"),
        ("spark", "picked_up + INTERVAL 48 HOURS", "timestamptz", "2024-03-11 12:00:00-04:00"),
        ("spark", "day + INTERVAL 30 HOURS", "timestamptz", "2024-03-10 07:00:00-04:00"),
        ("spark", "CAST(day + INTERVAL 1 DAY AS STRING)", "string", "2024-03-10"),
        ("spark", "CAST(repeated AS TIMESTAMP)", "timestamptz", "2024-11-03 01:30:00-04:00"),
        ("spark", "coalesce(repeated, picked_up)", "timestamptz", "2024-11-03 01:30:00-04:00"),
        ("spark", "CAST(zoned AS TIMESTAMP)", "timestamptz", "2024-07-06 00:30:00-04:00"),
        ("spark", "hour(TIMESTAMP '2024-07-05 10:00:00 PST')", "int", "13"),
        ("spark", "year(CAST('2024-12-31 23:59:59.9999999' AS TIMESTAMP))", "int", "2024"),
        ("spark", "year(zoned)", "int", "2024"),
        (
            "trino",
            "CAST(zoned AS timestamp(6) with time zone)",
            "timestamptz",
            "2024-07-06 00:30:00-04:00",
        ),
        ("trino", "picked_up = TIMESTAMP '2024-03-09 19:00:00 UTC+2'", "boolean", "True"),
        ("spark", "address.zipCode", "string", "10115"),
        ("trino", "t.address.ZIPCODE", "string", "10115"),
        ("trino", "address", describe_struct(zipcode="string"), "{'zipcode': '10115'}"),
        (
            "spark",
            "address",
            describe_struct(area="double", ZipCode="string"),
            "{'area': 0.1, 'ZipCode': '10115'}",
        ),
        ("spark", "SELECT sum(id) AS id FROM t GROUP BY day HAVING id > 3", "long", "7"),
        ("spark", "SELECT id + 1 AS id FROM t GROUP BY ID + 1 HAVING `id` + 1 = 8", "int", "8"),
        ("spark", "SELECT -id AS id FROM t GROUP BY 1 HAVING (-id) < 0 AND id < 0", "int", "-7"),
        ("spark", "SELECT z FROM (SELECT 5 AS id, id + 1 AS z FROM t)", "int", "8"),
        ("trino", "nan > 1 OR nan >= revenue OR 1 < nan OR nan = nan", "boolean", "False"),
        ("trino", "nan <> nan AND revenue > 1 AND revenue = revenue", "boolean", "True"),
        ("trino", "CASE charge WHEN 12345.67 THEN 1 END", "int", "1"),
        ("trino", "12345.67 BETWEEN charge AND charge", "boolean", "True"),
        ("trino", "date(CAST(zoned AS timestamp(6) with time zone))", "date", "2024-07-05"),
        ("trino", "nan > nothing", "boolean", "None"),
    ],
)
def test_expression_has_the_value_of_its_engine(read_view, dialect, text, column_type, expected):
    assert [str(value) for value in read_view(dialect, text, column_type)] == [expected]


def test_float_remainder_of_zero_fails_in_spark(read_view):
    with pytest.raises(psycopg.errors.DivisionByZero):
        read_view("spark", "revenue % (id - 7)", "double")


@pytest.mark.parametrize("dialect", ["spark", "trino"])
def test_field_and_column_of_one_name_are_two_keys(read_view, dialect):
    sql = """SELECT count(*) FROM (SELECT address.ZIPCODE FROM t, (VALUES (1), (2)) v (zipcode)
             GROUP BY GROUPING SETS ((address.ZIPCODE), (address.ZIPCODE, zipcode))) g"""
    assert read_view(dialect, sql, "long") == [3]


def test_rollup_of_no_rows_has_no_row_in_spark(read_view):
    sql = "SELECT count(*) FROM t WHERE id < 0 GROUP BY %s"
    assert read_view("spark", sql % "ROLLUP (id)", "long") == []
    assert read_view("spark", sql % "GROUPING SETS (())", "long") == [0]
    assert read_view("trino", sql % "ROLLUP (id)", "long") == [0]


@pytest.mark.parametrize(
    ("dialect", "text", "column_type", "cause"),
    [
        ("spark", "id / '2'", "double", "/ with integer and text"),
        ("spark", "coalesce(charge, price)", "double", "real with numeric"),
        ("spark", "coalesce(charge, id)", "double", "real with integer"),
        ("spark", "tags.Mode", "string", "a map key after a dot"),
        ("spark", "id NOT IN (SELECT nothing FROM t)", "boolean", "IN with a subquery"),
        ("spark", "hour(zoned)", "int", "extract is not defined"),
        ("trino", "regexp_extract(zoned, '[[:alpha:]]+')", "string", "POSIX class"),
        ("trino", "max(nan)", "double", "NaN"),
        ("trino", "nan IN (SELECT nan FROM t)", "boolean", "NaN"),
    ],
)
def test_construct_that_would_differ_is_refused(read_view, dialect, text, column_type, cause):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=cause):
        read_view(dialect, text, column_type)


@pytest.mark.parametrize(
    "text",
    [
        "coalesce(price / 3, price)",
        "SELECT price / 3 FROM t UNION ALL SELECT price FROM t WHERE id < 0",
        "SELECT price FROM t WHERE id < 0 UNION SELECT price / 3 FROM t",
        "SELECT coalesce(price / 3, price) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT DISTINCT ON (id) coalesce(price / 3, price) AS price FROM t",
        "SELECT x FROM (SELECT id, coalesce(price / 3, price) x FROM t) s JOIN t USING (id)",
    ],
)
def test_quotient_beside_stored_column_gets_declared_scale(read_view, text):
    assert read_view("postgresql", text, "decimal(38,6)") == [Decimal("0.416667")]


@pytest.mark.parametrize(
    ("dialect", "text"),
    [
        ("spark", "sum(IF(id IN (SELECT id FROM t), 1, 0))"),
        ("spark", "if(id IN (SELECT nothing FROM t), 0, 1)"),
        ("spark", "1 + count_if(id NOT IN (SELECT nothing FROM t))"),
        ("spark", "1 + count(*) FILTER (WHERE id IN (SELECT nothing FROM t))"),
        ("spark", "SELECT count(*) FROM (SELECT id IN (SELECT id FROM t) AS x FROM t) s WHERE x"),
        ("spark", "SELECT count(*) FROM t a JOIN t b"),
        ("trino", r"count_if(regexp_like('[10:30]', '\[\d+[:.]\d+\]'))"),
    ],
)
def test_construct_that_cannot_differ_is_accepted(read_view, dialect, text):
    assert read_view(dialect, text, "long") == [1]


@pytest.mark.parametrize("dialect", ["postgresql", "trino"])
@pytest.mark.parametrize(
    ("text", "column_type"),
    [
        ("address", describe_struct(zipCode="string", renamed="string")),
        ("address", describe_struct(area="float")),
        ("revenue", "float"),
        ("revenue", "long"),
        ("price", "decimal(9,1)"),
        ("repeated", "date"),
        ("repeated", "timestamptz"),
        ("sum(revenue)", "long"),
        ("max(price)", "decimal(9,1)"),
        ("max(repeated)", "date"),
    ],
)
def test_declared_type_never_changes_a_value(read_view, dialect, text, column_type):
    with pytest.raises(psycopg.Error, match="no longer matches its schema"):
        read_view(dialect, text, column_type)


def test_declared_type_may_differ_from_the_derived_one(read_view):
    assert read_view("trino", "date_trunc('month', day)", "date") == [date(2024, 3, 1)]
    assert read_view("spark", "floor(revenue)", "long") == [12345678901234]
    assert read_view("postgresql", "price / 3", "decimal(9,2)") == [Decimal("0.42")]
    assert read_view("postgresql", "id", "long") == [7]
    reordered = describe_struct(area="double", zipCode="string")
    assert read_view("postgresql", "address", reordered) == [{"area": 0.1, "zipCode": "10115"}]
    named = describe_struct(n="long", day="date")
    assert read_view("postgresql", "ROW(id, day)", named) == [{"n": 7, "day": "2024-03-09"}]
