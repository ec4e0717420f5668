"""A volatile join key is evaluated once for each row of its input. PostgreSQL differs in this."""

import pytest

from support.local_nodes import LocalNodes, connect_postgres

ROW_COUNT = 50_000
KEY = "a.id + floor(random() * 10)::bigint"


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("salted")) as cluster:
        cluster.write_table("db.a", {"id": range(ROW_COUNT)})
        cluster.write_table("db.b", {"id": range(ROW_COUNT + 10)})
        nodes = [cluster.start_node() for _ in range(2)]
        cluster.wait_for_members()
        with connect_postgres(nodes[0]) as connection:
            connection.execute("SET statement_timeout = '60s'")
            yield connection


@pytest.mark.parametrize(
    "source",
    [
        f"db.a JOIN db.b ON {KEY} = b.id",
        f"db.a LEFT JOIN db.b ON b.id = {KEY} AND random() < 2",
        f"db.b FULL JOIN db.a ON b.id = {KEY} WHERE a.id IS NOT NULL",
        "db.a JOIN db.b ON b.id IS NOT DISTINCT FROM a.id + floor(random() * 10)",
        f"db.a JOIN db.b ON {KEY} = b.id + floor(random())::bigint",
        f"db.a JOIN db.b ON (b.id, b.id * 0) = ({KEY}, a.id * 0)",
        f"db.a, db.b WHERE {KEY} = b.id AND random() < 2",
        f"db.a, db.b c, db.b WHERE {KEY} = b.id AND c.id = b.id",
        f"db.a, db.b, unnest(ARRAY[a.id]) e WHERE {KEY} = b.id",
        f"db.a CROSS JOIN db.b LEFT JOIN db.b c ON c.id = b.id WHERE {KEY} = b.id",
        "db.a, generate_series(a.id, a.id) g, db.b WHERE g + floor(random() * 10)::bigint = b.id",
        "db.a JOIN (SELECT id FROM db.b WHERE EXISTS (SELECT 1 FROM db.b c WHERE c.id = b.id)) b"
        f" ON {KEY} = b.id",
        "db.a, LATERAL (SELECT a.id + a.id % 10 AS id, a.id AS key) b"
        " WHERE a.id = key + floor(random())",
        "db.a JOIN LATERAL (SELECT a.id + a.id % 10 AS id, a.id AS key) b"
        " ON a.id = key + floor(random())",
    ],
)
def test_each_row_has_exactly_one_match(connection, source):
    sql = f"SELECT count(*), count(DISTINCT a.id), count(DISTINCT b.id - a.id) FROM {source}"
    assert connection.execute(sql).fetchall() == [(ROW_COUNT, ROW_COUNT, 10)]


def test_condition_on_a_lateral_item_is_evaluated_for_each_pair(connection):
    source = f"db.a, generate_series(a.id, a.id + 9) b (id) WHERE {KEY} = b.id"
    (match_count,) = connection.execute(f"SELECT count(DISTINCT a.id) FROM {source}").fetchone()
    # A row has a match with a probability of 1 - 0.9 ** 10, which is 0.65.
    assert 0.6 < match_count / ROW_COUNT < 0.7
