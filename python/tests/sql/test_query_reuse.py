"""Plan templates and shared results give the answers of a node without caches.

Queries recur with other literals, settings and users, between commits and changes of schemas and
views. SHOAL_REUSE_SEED selects another run.
"""

import os
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from functools import partial
from random import Random

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import LongType, StringType

from shoal_tpch.views import create_view_metadata, register_view
from support.local_nodes import LocalNodes, connect_postgres, make_distinct, run_query
from support.nodes import get_metric

SEED = int(os.environ.get("SHOAL_REUSE_SEED", "0"))
START_TIME = datetime(2026, 3, 1, tzinfo=UTC)
USERS = {"anna": '["a.*", "b.*"]', "ben": '["a.*", "b.*"]', "carl": '["a.kinds", "b.*"]'}
SETTINGS = {"TimeZone": ["UTC", "Asia/Tokyo"], "search_path": ["a", "b"]}
#: Few values, so that texts recur, and slots are sometimes equal or contradictory.
LITERALS = {
    "n": ["1", "2", "2.5", "3000000000", "NULL"],
    "day": ["'2026-03-02'", "'2026-03-03 12:00'"],
    "name": ["'anna'", "'ben'"],
}
QUERIES = [
    "SELECT * FROM facts WHERE x = {n}",
    "SELECT count(*), sum(y) FROM facts WHERE x >= {n} AND y < {n} AND at >= {day}",
    "SELECT x, y FROM facts WHERE x > {n} AND x < {n} OR x IN ({n}, 4)",
    "SELECT at::date, count(*) FILTER (WHERE y BETWEEN {n} AND 3) FROM facts GROUP BY 1",
    "SELECT x <= {n}, sum(price) FROM facts WHERE price > {n} GROUP BY 1",
    "SELECT label, sum(y) FROM facts LEFT JOIN kinds USING (x) WHERE label <> {name} GROUP BY 1",
    "SELECT label FROM kinds WHERE label = current_user",
    "SELECT current_user, count(*) FROM kinds WHERE x <> {n}",
    "SELECT count(*) FROM facts WHERE at < timestamptz {day} + interval '6 hours'",
    "SELECT count(*) FROM a.facts f JOIN b.facts g USING (x) WHERE f.y = {n} AND g.y = {n}",
    "SELECT * FROM recent WHERE x > {n}",
    "SELECT x FROM kinds k WHERE EXISTS (SELECT 1 FROM facts f WHERE f.x = k.x AND y = {n})",
    "WITH t AS MATERIALIZED (SELECT x FROM facts WHERE y > {n}) SELECT count(*) FROM t, t u",
    "SELECT sum(10 / y) FROM facts WHERE y >= {n} - 1",
    "SELECT count(*) FROM generate_series(1, length(current_user))",
    "SELECT x, %s::text FROM kinds WHERE label = %s",
]


class Lake:
    """Two namespaces, each with the tables `facts` and `kinds` and the view `recent`."""

    def __init__(self, directory, random):
        self.random, uri = random, f"sqlite:///{directory}/catalog.sqlite"
        self.catalog = SqlCatalog("main", uri=uri, warehouse=directory.as_uri())
        for namespace in SETTINGS["search_path"]:
            self.catalog.create_namespace(namespace)
            self.replace_tables(namespace)
            self.replace_view(namespace)

    def generate_facts(self):
        choose = lambda values: [self.random.choice(values) for _ in range(12)]  # noqa: E731
        columns = {
            "x": pa.array(choose([None, 1, 2, 3, 4]), pa.int32()),
            "y": pa.array(choose(range(5)), pa.int32()),
            "price": pa.array(choose([Decimal("1.5"), Decimal("2.5"), Decimal("9.9")])),
            "at": [START_TIME + timedelta(hours=hours) for hours in choose(range(96))],
        }
        return pa.table(columns)

    def replace_tables(self, namespace):
        labels = [self.random.choice(list(USERS)) for _ in range(4)]
        kinds = pa.table({"x": [1, 2, 3, 4], "label": labels})
        for name, rows in [("facts", self.generate_facts()), ("kinds", kinds)]:
            if self.catalog.table_exists((namespace, name)):
                self.catalog.drop_table((namespace, name))
            self.catalog.create_table((namespace, name), rows.schema).append(rows)

    def replace_view(self, namespace):
        sql = f"SELECT x FROM kinds WHERE x <> {self.random.randrange(1, 5)}"
        metadata = create_view_metadata(namespace, {"postgresql": sql}, {"x": "long"})
        register_view(self.catalog, namespace, "recent", metadata)

    def append_rows(self, namespace):
        self.catalog.load_table((namespace, "facts")).append(self.generate_facts())

    def delete_rows(self, namespace):
        self.catalog.load_table((namespace, "facts")).delete(f"y = {self.random.randrange(5)}")

    def swap_columns(self, namespace):
        for old_name, new_name in [("x", "z"), ("y", "x"), ("z", "y")]:
            with self.catalog.load_table((namespace, "facts")).update_schema() as update:
                update.rename_column(old_name, new_name)

    def widen_table(self, namespace):
        table = self.catalog.load_table((namespace, "facts"))
        with table.update_schema() as update:
            update.update_column("x", LongType())
            update.add_column(f"extra_{len(table.schema().fields)}", StringType())

    def list_changes(self):
        """Return each kind of change for each namespace, in random order."""
        kinds = [self.append_rows, self.delete_rows, self.swap_columns, self.widen_table]
        kinds += [self.replace_tables, self.replace_view]
        changes = [partial(kind, it) for kind in kinds for it in SETTINGS["search_path"]]
        return self.random.sample(changes, len(changes))


def fetch_answer(connection, settings, sql, parameters):
    connection.execute(";".join(f"SET {name} = '{value}'" for name, value in settings.items()))
    try:
        cursor = connection.execute(sql, parameters)
    except psycopg.Error as error:
        return error.sqlstate
    return [(it.name, it.type_code) for it in cursor.description], sorted(cursor, key=repr)


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
@pytest.mark.parametrize("arguments", [[], ["--test-switch=no-query-sharing"]])
def test_reuse_changes_no_answer(binary_directory, tmp_path, arguments):
    random = Random(SEED)
    lake = Lake(tmp_path, random)
    with ExitStack() as stack:
        connections = []
        for name, switches in [("reference", ["--test-switch=no-caches"]), ("tested", arguments)]:
            cluster = stack.enter_context(LocalNodes(binary_directory, tmp_path / name))
            cluster.catalog_url = lake.catalog.properties["uri"]
            cluster.write_users(**{user: f"tables = {it}" for user, it in USERS.items()})
            node = cluster.start_node(*switches)
            connections.append(
                {it: stack.enter_context(connect_postgres(node, it)) for it in USERS}
            )
        history = []
        for apply_change in [*lake.list_changes(), lambda: None]:
            for pattern in random.sample(QUERIES, 5):
                for _ in range(5):
                    sql = pattern
                    for name, values in LITERALS.items():
                        while f"{{{name}}}" in sql:
                            value = random.choice(values[: random.choice([2, len(values)])])
                            sql = sql.replace(f"{{{name}}}", value, 1)
                    parameters = [random.choice(list(USERS)) for _ in range(sql.count("%s"))]
                    settings = {name: random.choice(it) for name, it in SETTINGS.items()}
                    history.append((settings, sql, parameters or None))
            for query in history[-25:] + random.sample(history[-75:], 25):
                user = random.choice(list(USERS))
                expected, actual = (fetch_answer(it[user], *query) for it in connections)
                assert actual == expected, (user, query)
            apply_change()
        assert get_metric(node, 'shoal_plan_template_lookups_total{outcome="hit"}') > 50
        assert (get_metric(node, "shoal_queries_shared_total") > 50) == (not arguments)


def test_shared_result_has_the_current_column_names(binary_directory, tmp_path):
    lake = Lake(tmp_path, Random(SEED))
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.catalog_url = lake.catalog.properties["uri"]
        connection = connect_postgres(cluster.start_node())
        for name in ["old_name", "old_name", "new_name"]:
            sql = f"SELECT x AS {name} FROM kinds"
            metadata = create_view_metadata("a", {"postgresql": sql}, {name: "long"})
            register_view(lake.catalog, "a", "renamed", metadata)
            assert connection.execute("SELECT * FROM a.renamed").description[0].name == name


def test_distinct_queries_of_the_tests_are_not_shared(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("db.t", {"n": [1]})
        node, sql = cluster.start_node(), "SELECT sum(n) FROM db.t"
        for texts, expected_count in (map(make_distinct, [sql] * 3), 0), ([sql] * 3, 2):
            assert [run_query(node, text) for text in texts] == [[(1,)]] * 3
            assert get_metric(node, "shoal_queries_shared_total") == expected_count
