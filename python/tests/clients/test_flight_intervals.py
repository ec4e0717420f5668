"""Intervals whose time field exceeds Arrow's range, over Flight SQL."""

from adbc_driver_flightsql import dbapi


def test_long_time_field_arrives_with_the_same_length(start_cluster, tmp_path):
    sql = """SELECT total, ARRAY[total] FROM (
        SELECT sum(INTERVAL '1000000 hours') AS total FROM generate_series(1, 3)) t"""
    with (
        start_cluster(tmp_path.as_uri()) as cluster,
        dbapi.connect(f"grpc://{cluster.nodes[0]['flight']}", autocommit=True) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(sql)
        [(total, [element])] = cursor.fetchall()
    assert total == element
    assert total.days * 86_400 * 10**9 + total.nanoseconds == 3_000_000 * 3_600 * 10**9
