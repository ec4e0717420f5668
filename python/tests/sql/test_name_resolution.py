"""A name means the same column as in PostgreSQL, although another one is spelled like it."""

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query

MERGED_JOIN = "generate_series(1, 3) o (k) LEFT JOIN (SELECT 9 AS k) p USING (k)"


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        trips = {"city": ["Oslo", "Rome"], "stops": [[{"city": "Lyon"}], []]}
        nodes.write_table("public.trips", trips)
        nodes.write_table("public.legs", {"city": ["Oslo"], "destination": [{"city": "Lyon"}]})
        nodes.write_table("archive.trips", {"city": ["Oslo", "Bern"]})
        nodes.write_table("public.orders", {"items": [[{"qty": 2}], [{"qty": 3}]]})
        yield nodes.start_node()


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE EXISTS (SELECT FROM unnest(stops) stops WHERE city = 'Lyon' AND stops IS NOT NULL)",
        "WHERE EXISTS (SELECT FROM unnest(stops) stops WHERE stops.city = 'Lyon'"
        " AND cardinality(stops) = 1)",
        ", unnest(stops) stops WHERE stops.city = 'Lyon' AND cardinality(stops) = 1",
    ],
)
def test_column_with_the_alias_of_unnest_does_not_hide_its_fields(node, clause):
    assert run_query(node, f"SELECT t.city FROM trips t {clause}") == [("Oslo",)]


@pytest.mark.parametrize(
    ("subquery", "message"),
    [
        ("SELECT (SELECT city) FROM trips a, trips b", "ambiguous"),
        ("SELECT x FROM trips a, trips b, LATERAL (SELECT city AS x) l", "ambiguous"),
        ("SELECT city FROM unnest(stops) s, (SELECT 'Bern' city) b WHERE s = s", "ambiguous"),
        ("SELECT (SELECT t.city) FROM (SELECT 1) t", "does not exist"),
    ],
)
def test_invalid_name_does_not_mean_an_outer_column(node, subquery, message):
    with pytest.raises(psycopg.ProgrammingError, match=message):
        run_query(node, f"SELECT ({subquery} LIMIT 1) FROM trips t")


@pytest.mark.parametrize(
    "key", ["count(id) DESC", "rank() OVER (ORDER BY max(id) DESC NULLS LAST)"]
)
def test_name_in_a_sorted_aggregate_means_the_merged_column(node, key):
    sql = f"""SELECT q.id FROM generate_series(1, 3) p (id) LEFT JOIN (SELECT 1 AS id) q USING (id)
              GROUP BY q.id ORDER BY {key} LIMIT 1"""
    assert run_query(node, sql) == [(None,)]


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE EXISTS (SELECT *, t.id, 1 AS id FROM (SELECT 2 AS id) u)",
        "ORDER BY (SELECT max(n) FROM (SELECT id FROM trips) s, generate_series(1, id) u (n))",
        f"GROUP BY ROLLUP ({', '.join('id' + ' + 1' * count for count in range(1, 21))}) LIMIT 1",
    ],
    ids=["repeated_outer_name", "outer_column_in_sort_key", "nested_keys"],
)
def test_query_returns_one_row(node, clause):
    assert run_query(node, f"SELECT 1 FROM (SELECT 1 AS id) t {clause}") == [(1,)]


@pytest.mark.parametrize(
    ("tables", "subquery"),
    [
        ("archive.trips", "trips WHERE trips.city = shoal.archive.trips.city"),
        ("archive.trips, (SELECT 1) archive", "trips WHERE trips.city = archive.trips.city"),
        ("trips destination", "legs WHERE legs.city = destination.city"),
        ("trips destination", "legs WHERE legs.city = (SELECT destination.city)"),
        ("trips destination", "legs WHERE destination.stops[1] IS NOT NULL"),
        ("trips city", "legs WHERE legs.city = city.city"),
        ("trips a JOIN trips b USING (city) AS destination", "legs WHERE city = destination.city"),
    ],
)
def test_qualified_name_means_the_outer_table(node, tables, subquery):
    sql = f"SELECT city FROM {tables} WHERE EXISTS (SELECT FROM {subquery})"
    assert run_query(node, sql) == [("Oslo",)]


def test_qualified_field_is_not_a_column_of_an_item_with_the_name_of_its_struct(node):
    sql = "SELECT DISTINCT public.legs.destination.city FROM public.legs, trips destination"
    assert run_query(node, sql) == [("Lyon",)]


def test_outer_column_of_a_padded_item_is_nullable(node):
    assert run_query(node, f"SELECT DISTINCT (SELECT p.k IS NULL) FROM {MERGED_JOIN}") == [(True,)]


@pytest.mark.parametrize("keys", ["o.k + 1, k + 1", "abs(k), ABS(o.k)", "k, o.k"])
@pytest.mark.parametrize("tables", ["generate_series(1, 3) o (k)", MERGED_JOIN])
def test_rollup_keeps_two_spellings_of_an_expression_apart(node, keys, tables):
    assert (2, None) in run_query(node, f"SELECT {keys} FROM {tables} GROUP BY ROLLUP (1, 2)")


@pytest.mark.parametrize(
    ("keys", "sort_keys", "expected_ids"),
    [("k", "k, id", [1]), ("k", "k, id DESC", [3]), ("k, id", "k, 1 DESC", [3, 2, 1])],
)
def test_distinct_on_sorts_by_an_alias_of_the_merged_column(node, keys, sort_keys, expected_ids):
    sql = f"SELECT DISTINCT ON ({keys}) k AS id, p.* FROM {MERGED_JOIN} ORDER BY {sort_keys}"
    assert run_query(node, sql) == [(it, None) for it in expected_ids]


def test_rollup_sorts_by_the_source_of_a_merged_column(node):
    sql = f"""SELECT o.k FROM {MERGED_JOIN} GROUP BY ROLLUP (o.k)
              ORDER BY grouping(o.k) DESC, -o.k"""
    assert run_query(node, sql) == [(None,), (3,), (2,), (1,)]


def test_distinct_on_repeats_the_merged_column_beside_a_wildcard(node):
    sql = f"""SELECT DISTINCT ON (k, id) k AS id, n.* FROM {MERGED_JOIN}, generate_series(1, 2) n
              ORDER BY k, n DESC"""
    assert run_query(node, sql) == [(1, 2), (2, 2), (3, 2)]


@pytest.mark.parametrize(
    ("sql", "expected_row"),
    [
        ("SELECT shoal.public.trips.city FROM trips JOIN archive.trips USING (city)", ("Oslo",)),
        (
            """SELECT n.*, unnest(ARRAY[1]) FROM (SELECT 1 AS id, 2 AS amount) o
               JOIN (SELECT 1 AS id, 3 AS amount) n USING (id) ORDER BY amount""",
            (1, 3, 1),
        ),
        ("SELECT DISTINCT city AS x, generate_series(1, 1) FROM legs ORDER BY city", ("Oslo", 1)),
    ],
    ids=["catalog_name", "sort_key_beside_unnest", "aliased_sort_key"],
)
def test_name_is_resolved(node, sql, expected_row):
    assert run_query(node, sql) == [expected_row]


def test_subquery_with_a_set_operation_has_the_name_of_its_first_column(node):
    with connect_postgres(node) as connection:
        cursor = connection.execute("SELECT (SELECT city FROM legs UNION SELECT 'Oslo')")
        assert cursor.description[0].name == "city"


@pytest.mark.parametrize(
    ("subquery", "expected_city"),
    [
        ("SELECT city FROM unnest(stops) s WHERE s IS NOT NULL", "Lyon"),
        ("SELECT city FROM unnest(stops) s GROUP BY s.city HAVING count(s) = 1", "Lyon"),
        ("SELECT max(city) AS city FROM unnest(stops) s ORDER BY min(city), count(s)", "Lyon"),
        ("SELECT (SELECT city) FROM unnest(stops) s WHERE s IS NOT NULL", "Lyon"),
        ("SELECT x FROM unnest(stops) s, unnest(ARRAY[city]) x WHERE s IS NOT NULL", "Lyon"),
        ("SELECT (SELECT min(city) FROM archive.trips) FROM unnest(stops) s GROUP BY s", "Bern"),
        ("SELECT city FROM unnest(stops) u (s) WHERE s IS NOT NULL", "Oslo"),
    ],
)
def test_alias_of_unnest_as_a_value_does_not_hide_its_fields(node, subquery, expected_city):
    sql = f"SELECT ({subquery}) FROM trips t WHERE city = 'Oslo'"
    assert run_query(node, sql) == [(expected_city,)]


def test_field_of_a_whole_element_names_its_column(node):
    sql = """SELECT city, count(s) FROM (SELECT stops FROM trips) t, unnest(stops) s
             GROUP BY city ORDER BY city, max(city)"""
    assert run_query(node, f"SELECT u.city, u.count FROM ({sql}) u") == [("Lyon", 1)]


@pytest.mark.parametrize(
    ("items", "clauses", "expected_rows"),
    [
        ("qty / 2 AS qty, count(i)", "GROUP BY qty", [(1, 1), (1, 1)]),
        ("(i).qty / 2 AS qty, count(*)", "GROUP BY qty", [(1, 1), (1, 1)]),
        ("qty / 2 AS qty, count(i)", "GROUP BY qty ORDER BY qty + 1", [(1, 1), (1, 1)]),
        ("qty / 2 AS qty, count(i)", "GROUP BY qty HAVING qty = 3", [(1, 1)]),
        ("max(qty) AS qty, count(i)", "HAVING min(qty) = 2", [(3, 2)]),
        ("qty / 2 AS half, count(i)", "GROUP BY half", [(1, 2)]),
    ],
)
def test_grouping_prefers_a_field_to_an_alias(node, items, clauses, expected_rows):
    sql = f"SELECT {items} FROM orders, unnest(items) i {clauses}"
    assert run_query(node, sql) == expected_rows
