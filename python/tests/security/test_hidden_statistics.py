"""The bounds of hidden rows decide neither a query's error nor the order of its rows."""

from collections.abc import Iterator

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from support.local_nodes import LocalNodes, run_query

# The tables have the same visible rows and row counts. Each threshold prunes only `low`.
HIDDEN_MINIMUMS = {"low": 1000, "high": 5000}
THRESHOLD = 3000
HIDDEN_ROW_COUNT = 1000
FILE_COUNT = 32
POLICIES = {
    "plain": 'row_filters."hr.{0}" = "tenant = 1"',
    "subquery": 'row_filters."hr.{0}" = "tenant IN (SELECT id FROM members)"',
    "mask": 'column_masks."hr.{0}.salary" = "CASE WHEN tenant = 1 THEN salary END"',
}
ZEROS = "(VALUES (0), (0)) zeros(i)"
FAILING_ROWS = "(SELECT * FROM {t} WHERE 1 / (tenant - 1) >= 0) t"
QUERIES = [
    f"SELECT count(*) FROM {ZEROS} JOIN {{t}} ON 1 / i = tenant WHERE salary > {{x}}",
    f"SELECT count(*) FROM {{t}} JOIN {ZEROS} ON 1 / i = tenant WHERE salary > {{x}}",
    f"SELECT count(*) FROM {{t}} LEFT JOIN {ZEROS} ON 1 / i = tenant WHERE salary > {{x}}",
    f"SELECT count(*) FROM {{t}}, {ZEROS} WHERE 1 / i < tenant AND salary > {{x}}",
    f"SELECT count(*) FROM {{t}} WHERE salary > {{x}} AND tenant IN (SELECT 1 / i FROM {ZEROS})",
    f"SELECT (SELECT max(1 / i) FROM {ZEROS}) FROM {{t}} WHERE salary > {{x}}",
    f"SELECT 1 / i FROM {ZEROS} WHERE EXISTS (SELECT FROM {{t}} WHERE salary > {{x}})",
    "SELECT count(*) FROM hr.members JOIN {t} ON 1 / (id - 1) = tenant WHERE salary > {x}",
    "SELECT count(*) FROM generate_series(0, 99999) i JOIN {t} ON 1 / i = day WHERE salary > {x}",
    "SELECT sum(1 / (tenant - tenant)) FROM {t} WHERE salary > {x}",
    "SELECT 1 / 0 + tenant FROM {t} WHERE salary > {x}",
    # A join or a top-N could skip the files of the visible rows that fail.
    f"SELECT count(*) FROM {FAILING_ROWS} JOIN (VALUES ({{x}} + 2500), (9999)) v(x) ON salary = x",
    f"SELECT count(*) FROM {FAILING_ROWS} WHERE salary > (SELECT max(id) + {{x}} FROM hr.members)",
    f"SELECT count(*) FROM {FAILING_ROWS}, (SELECT max(id) + {{x}} x FROM hr.members) "
    "WHERE x < salary",
    "SELECT count(*) FROM {t}, (SELECT max(id) + {x} AS x FROM hr.members) v "
    "WHERE salary > x AND 1 / (tenant - 1 + x - x) > 0",
    # The build side decides the order of these rows. Only the first file has their visible rows.
    "SELECT i, day FROM generate_series(1, 5000) i JOIN {t} ON i % 2 = day % 2 "
    "WHERE (salary < 100 OR salary > {x}) AND tenant = 1 AND i < 5",
]


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory) -> Iterator[dict]:
    directory = tmp_path_factory.mktemp("hidden_statistics")
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("hr")
    members = pa.table({"id": [1]})
    catalog.create_table("hr.members", members.schema).append(members)
    for name, minimum in HIDDEN_MINIMUMS.items():
        for index in range(FILE_COUNT):
            visible_salary = 101 if index else 99
            rows = pa.table(
                {
                    "tenant": [1, 1] + [2] * HIDDEN_ROW_COUNT,
                    "day": range(HIDDEN_ROW_COUNT + 2),
                    "salary": [visible_salary] * 2
                    + [minimum + it for it in range(HIDDEN_ROW_COUNT)],
                }
            )
            catalog.create_table_if_not_exists(("hr", name), rows.schema).append(rows)
    with LocalNodes(binary_directory, directory) as nodes:
        nodes.catalog_url = catalog.properties["uri"]
        nodes.write_users(
            **{
                user: ", ".join(['tables = ["*"]', *map(policy.format, HIDDEN_MINIMUMS)])
                for user, policy in POLICIES.items()
            }
        )
        yield nodes.start_node()


def get_outcome(node: dict, sql: str, user: str) -> list[tuple] | str:
    """Return the rows of `sql`, or the message of its division by zero."""
    try:
        return run_query(node, sql, user)
    except psycopg.errors.DivisionByZero as error:
        return str(error)


@pytest.mark.parametrize("user", POLICIES)
@pytest.mark.parametrize("sql", QUERIES)
def test_outcome_is_independent_of_hidden_values(node, sql, user):
    pruned, unpruned = (
        get_outcome(node, sql.format(t=f"hr.{it}", x=THRESHOLD), user) for it in HIDDEN_MINIMUMS
    )
    assert pruned == unpruned
