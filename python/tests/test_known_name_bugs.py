"""Names and keys that mean something else than in PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest
from local_nodes import LocalNodes, connect_postgres, run_query

MERGED = "(SELECT max(id) FROM (SELECT 1 AS id) a JOIN (SELECT 1 AS id) b USING (id))"


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        trips = {"city": ["Oslo", "Rome"], "stop": [{"city": "Bern"}] * 2}
        nodes.write_table("public.trips", trips | {"items": [[{"sku": 1}], []]})
        nodes.write_table("archive.trips", {"city": ["Oslo", "Bonn"]})
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=(AssertionError, psycopg.Error), reason="WRONG-42, 46, 47")
@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        (
            "SELECT city FROM archive.trips"
            " WHERE NOT EXISTS (SELECT FROM trips WHERE city = archive.trips.city)",
            [("Bonn",)],
        ),
        (
            "SELECT count(*) FROM (SELECT stop.city FROM trips"
            " GROUP BY ROLLUP (stop.city, city)) stop",
            [(4,)],
        ),
        ("SELECT sku AS i FROM trips, unnest(items) i ORDER BY i", [(1,)]),
        ("SELECT json_agg(g) FROM generate_series(1, 2) g (x)", [([1, 2],)]),
        (
            f"SELECT {MERGED} FROM (SELECT 1) t GROUP BY ROLLUP ({MERGED}) ORDER BY 1",
            [(1,), (None,)],
        ),
    ],
    ids=["search_path", "field_and_table", "alias_in_order_by", "scalar_row", "subquery_key"],
)
def test_rows_equal_those_of_postgres(node, sql, expected_rows):
    with connect_postgres(node) as connection:
        connection.execute("SET search_path = public, archive")
        assert connection.execute(sql).fetchall() == expected_rows


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="WRONG-48: it is answered")
@pytest.mark.parametrize(
    "subquery", ["SELECT (SELECT city) FROM trips a, trips b", "SELECT t.city FROM (SELECT 1) t"]
)
def test_invalid_name_does_not_mean_an_outer_column(node, subquery):
    with pytest.raises(psycopg.ProgrammingError):
        run_query(node, f"SELECT ({subquery} LIMIT 1) FROM trips t")
