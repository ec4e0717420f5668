"""Generated queries of alternating tenants, against tables that have only each tenant's rows.

SHOAL_TENANT_QUERY_COUNT sets their number.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, product
from random import Random

import psycopg
import pyarrow.compute as pc

from shoal_check.client import check_query, read_rows
from shoal_check.compare import ExpectedResult, parse_row
from shoal_generate import INEXACT_PREFIX, TABLES, generate_query, generate_rows
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_verify.generated import COMPARED_TYPES, MAX_ROW_COUNT, NAMESPACE, write_warehouse
from support.local_nodes import LocalNodes, connect_postgres

QUERY_COUNT = int(os.environ.get("SHOAL_TENANT_QUERY_COUNT", "200"))
CLIENT_COUNT = 4
SEED = 1


def write_tenant_tables(warehouse_url: str, parity: int) -> None:
    catalog = create_catalog(warehouse_url)
    for table in TABLES:
        rows = generate_rows(table, SEED)
        rows = rows.filter(pc.equal(pc.bit_wise_and(rows["id"], 1), parity))
        if "b" in table.columns:
            rows = rows.set_column(rows.column_names.index("b"), "b", pc.invert(rows["b"]))
        publish_table(write_rows(catalog, (f"tenant{parity}", table.name), rows, 1, {}, None))


def format_permissions(parity: int) -> str:
    fields = [f'tables = ["{NAMESPACE}.*"]', f'attributes.parity = "{parity}"']
    for table in TABLES:
        name = f"{NAMESPACE}.{table.name}"
        fields.append(f""" row_filters."{name}" = "id % 2 = user_attribute('parity')::int" """)
        fields += [f'column_masks."{name}.b" = "NOT b"'] * ("b" in table.columns)
    return ", ".join(fields)


def read_expected(connection: psycopg.Connection, sql: str) -> ExpectedResult | None:
    cursor = connection.execute(sql)
    types = [
        "double"
        if it.name.startswith(INEXACT_PREFIX)
        else COMPARED_TYPES.get(it.type_code, "varchar")
        for it in cursor.description
    ]
    if cursor.rowcount > MAX_ROW_COUNT:
        return None
    return ExpectedResult(types, [parse_row(row, types) for row in read_rows(cursor.pgresult)])


def compare_queries(node: dict, indexes: range) -> tuple[int, list]:
    """Return the number of compared outcomes, and those that differ."""
    reference, *tenants = (connect_postgres(node, user) for user in ["root", "even", "odd"])
    count, differences = 0, []
    # Both tenants send each query, so that the second meets the caches of the first.
    for index, parity in product(indexes, range(2)):
        query = generate_query(Random(f"{SEED} {index}"), [])
        settings = f"SET TimeZone = '{query.time_zone}'; SET search_path ="
        reference.execute(f"{settings} tenant{parity}")
        tenants[parity].execute(f"{settings} {NAMESPACE}")
        try:
            expected, expected_code = read_expected(reference, query.sql), None
        except psycopg.Error as error:
            expected, expected_code = ExpectedResult([], []), error.sqlstate
        if expected:
            failure = check_query(tenants[parity], query.sql, expected, is_ordered=query.is_ordered)
            count += 1
            if (failure and failure.code) != expected_code:
                differences.append((index, expected_code, failure, query.sql))
    return count, differences


def test_answers_and_errors_equal_those_on_the_rows_of_the_tenant(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        write_warehouse(tmp_path / "warehouse", SEED)
        for parity in range(2):
            write_tenant_tables((tmp_path / "warehouse").as_uri(), parity)
        nodes.write_users(
            root="admin = true", even=format_permissions(0), odd=format_permissions(1)
        )
        compare = partial(compare_queries, nodes.start_node())
        shards = [range(it, QUERY_COUNT // 2, CLIENT_COUNT) for it in range(CLIENT_COUNT)]
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            counts, differences = zip(*pool.map(compare, shards), strict=True)
    print(f"{sum(counts)} outcomes were compared")
    assert list(chain(*differences)) == []
    assert sum(counts) > QUERY_COUNT / 2
