"""Cancellation through the ADBC driver."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from adbc_driver_flightsql import dbapi

from support.nodes import wait_until

from .tables import ENDLESS_QUERY

RUNNING_IDS = "SELECT query_id FROM system.queries WHERE state = 'running' AND elapsed_ms > 1000"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROM-60: the query keeps running")
def test_adbc_cancel_ends_the_query(cluster, connection):
    uri = f"grpc://{cluster.nodes[0]['flight']}"
    with (
        dbapi.connect(uri, autocommit=True) as client,
        client.cursor() as cursor,
        ThreadPoolExecutor() as executor,
    ):
        result = executor.submit(lambda: cursor.execute(ENDLESS_QUERY).fetchall())
        wait_until(lambda: connection.execute(RUNNING_IDS).fetchall())
        cursor.adbc_cancel()
        result.exception()
        query_ids = connection.execute(RUNNING_IDS).fetchall()
        for (query_id,) in query_ids:
            connection.execute(f"SELECT cancel_query('{query_id}')")
    assert query_ids == []
