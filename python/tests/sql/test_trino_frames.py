"""The `RANGE` frames of Trino's dialect that the general window kernel evaluates."""

import calendar
import random
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import psycopg
import pytest

from shoal_check.cluster import Cluster, run_cluster
from shoal_trino.answers import Case, fetch_answer


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    warehouse_url = tmp_path_factory.mktemp("lake").as_uri()
    with run_cluster(warehouse_url, node_count=1, node_arguments=["--allow-writes"]) as cluster:
        fetch_rows(cluster, "CREATE SCHEMA freight")
        yield cluster


def fetch_rows(cluster: Cluster, sql: str) -> list:
    answer = fetch_answer(cluster.get_http_url(), Case(sql))
    assert answer.error is None
    return answer.rows


@pytest.mark.parametrize(
    "frame",
    [
        "date_add('day', 12 * id, TIMESTAMP '2026-01-01 00:00:00') RANGE INTERVAL '1' MONTH",
        "CAST(id AS real) RANGE 2",
    ],
)
def test_ignore_nulls_in_a_frame_of_three_rows(cluster, frame):
    sql = f"""SELECT id, first_value(rate) IGNORE NULLS OVER w,
        last_value(rate) IGNORE NULLS OVER w, nth_value(rate, 2) IGNORE NULLS OVER w,
        last_value(rate) OVER w
        FROM (VALUES (1, NULL), (2, 7), (3, NULL), (4, 9), (5, NULL), (6, NULL), (7, NULL))
        t (id, rate) WINDOW w AS (ORDER BY {frame} PRECEDING) ORDER BY id"""
    assert fetch_rows(cluster, sql) == [
        [1, None, None, None, None],
        [2, 7, 7, None, 7],
        [3, 7, 7, None, None],
        [4, 7, 9, 9, 9],
        [5, 9, 9, None, None],
        [6, 9, 9, None, None],
        [7, None, None, None, None],
    ]


def test_ignore_nulls_with_a_variable_offset(cluster):
    sql = """SELECT id, lag(rate, n, -1) IGNORE NULLS OVER w, lead(rate, n) IGNORE NULLS OVER w
        FROM (VALUES (1, 5, 2), (2, NULL, 0), (3, 7, 1), (4, NULL, 2), (5, 9, 1)) t (id, rate, n)
        WINDOW w AS (ORDER BY id) ORDER BY id"""
    expected = [[1, -1, 9], [2, None, None], [3, 5, 9], [4, 5, None], [5, 7, None]]
    assert fetch_rows(cluster, sql) == expected


def add_months(time: datetime, month_count: int) -> datetime:
    month = time.month + month_count
    return time.replace(month=month, day=min(time.day, calendar.monthrange(time.year, month)[1]))


def test_month_frames_in_several_zones_have_their_own_rows(cluster):
    generator = random.Random(7)
    zones = [ZoneInfo(it) for it in ("Asia/Tokyo", "Pacific/Honolulu", "UTC")]
    start = datetime(2021, 2, 25, tzinfo=UTC)
    times = [
        (start + timedelta(hours=hour)).astimezone(generator.choice(zones))
        for hour in sorted(generator.sample(range(24 * 70), 500))
    ]
    values = ", ".join(
        f"({index}, TIMESTAMP '{time:%Y-%m-%d %H:%M:%S} {time.tzinfo}')"
        for index, time in enumerate(times)
    )
    sql = f"""SELECT id, sum(id) OVER (ORDER BY t RANGE BETWEEN INTERVAL '1' MONTH PRECEDING
        AND INTERVAL '1' MONTH FOLLOWING) FROM (VALUES {values}) v (id, t) ORDER BY id"""
    frames = [(add_months(time, -1), add_months(time, 1)) for time in times]
    sums = [sum(i for i, it in enumerate(times) if low <= it <= high) for low, high in frames]
    assert fetch_rows(cluster, sql) == [list(it) for it in enumerate(sums)]


def test_month_frame_in_two_zones_is_not_quadratic(cluster):
    """A quadratic evaluation builds over 10^8 partial states, and a linear one about 10^5."""
    sql = """SELECT count(n) FROM (SELECT sum(i) OVER (ORDER BY at_timezone(
            date_add('second', 100 * i, TIMESTAMP '2020-02-25 00:00:00 UTC'),
            if(i % 2 = 0, 'Asia/Tokyo', 'America/New_York')) RANGE INTERVAL '1' MONTH PRECEDING) n
        FROM (SELECT a * 1000 + b AS i
            FROM UNNEST(sequence(0, 59)) x (a), UNNEST(sequence(0, 999)) y (b)))"""
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        connection.execute("SET statement_timeout = '45s'")
        connection.execute("SET shoal.dialect = 'trino'")
        assert connection.execute(sql).fetchall() == [(60_000,)]
