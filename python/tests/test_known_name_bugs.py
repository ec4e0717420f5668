"""Names that mean something else than in PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest
from local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        nodes.write_table(
            "public.trips",
            {
                "city": ["Oslo", "Rome"],
                "stops": [[{"city": "Lyon"}], []],
                "dock": [{"ids": [1]}] * 2,
            },
        )
        nodes.write_table("archive.trips", {"city": ["Oslo", "Bonn"]})
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=(AssertionError, psycopg.Error), reason="WRONG-42, 47, 51")
@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        (
            "SELECT public.trips.city FROM trips"
            " JOIN archive.trips ON public.trips.city = archive.trips.city",
            [("Oslo",)],
        ),
        (
            "SELECT city FROM trips WHERE EXISTS"
            " (SELECT FROM unnest(stops) stops WHERE city = 'Lyon' AND stops IS NOT NULL)",
            [("Oslo",)],
        ),
        ("SELECT t.dock.ids[1] FROM trips t, (SELECT ARRAY[2] AS ids) dock", [(1,), (1,)]),
    ],
    ids=["search_path", "alias_and_column", "subscripted_field"],
)
def test_rows_equal_those_of_postgres(node, sql, expected_rows):
    assert run_query(node, sql) == expected_rows


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="WRONG-48: it is answered")
@pytest.mark.parametrize(
    "subquery",
    ["SELECT (SELECT city) FROM trips a, trips b", "SELECT (SELECT t.city) FROM (SELECT 1) t"],
)
def test_invalid_name_does_not_mean_an_outer_column(node, subquery):
    with pytest.raises(psycopg.ProgrammingError):
        run_query(node, f"SELECT ({subquery} LIMIT 1) FROM trips t")
