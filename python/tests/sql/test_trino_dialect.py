"""Trino's dialect gives the answers that `python -m shoal_trino` has recorded from Trino 434."""

import re
from collections.abc import Iterator
from functools import reduce
from pathlib import Path

import psycopg
import pytest

from shoal_check.cluster import Cluster, run_cluster
from shoal_trino import recorded
from shoal_trino.answers import Case, compare_answers, fetch_answer
from shoal_trino.generated import generate_case
from shoal_trino.tables import write_warehouse


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("lake")
    write_warehouse(directory)
    with run_cluster(
        directory.as_uri(), node_count=2, node_arguments=["--allow-writes"]
    ) as cluster:
        yield cluster


@pytest.mark.parametrize("path", recorded.list_files(), ids=lambda path: path.stem)
def test_queries_give_the_recorded_answers(cluster, path: Path):
    answers, failures = recorded.read_answers(recorded.ANSWERS_PATH), []
    for case in recorded.list_cases(path):
        actual = fetch_answer(cluster.get_http_url(), case)
        outcome, details = compare_answers(case, answers[case.get_key()], actual)
        if outcome not in ("agrees", "both fail"):
            failures.append((case.sql, outcome, details))
    assert failures == []


def test_generated_queries_run(cluster):
    answers = [fetch_answer(cluster.get_http_url(), generate_case(0, it)) for it in range(100)]
    errors = [answer.error for answer in answers if answer.error]
    assert [it for it in errors if not re.search("by zero|out of range|NaN", it)] == []


@pytest.mark.parametrize(
    ("expression", "cause"),
    [
        ("word_stem(s)", "function word_stem"),
        ("to_char(day, 'YYYY')", "function to_char"),
        ("checksum(i) OVER ()", "function checksum"),
        ("CAST(s AS char(3))", "type char(3)"),
        ("s ILIKE 'a'", "ILIKE"),
        ("try(regexp_like(s, '(?!a)'))", "look-around"),
        ("try(regexp_like(s, '[[:alpha:]]'))", "POSIX class"),
        ("json_value(document, 'lax $.a ? (@ > 1)')", "JSON path"),
        ("transform(counts, x -> random())", "random value in a lambda"),
        ("max(f / f)", "NaN in max"),
        ("ST_Point(f, f)", "geometry"),
        ("\"$url_extract\"(url, 'host')", "$url_extract"),
    ],
)
def test_missing_construct_is_refused_by_name(cluster, expression, cause):
    answer = fetch_answer(cluster.get_http_url(), Case(f"SELECT {expression} FROM samples"))
    assert cause in answer.error


@pytest.mark.parametrize(
    "template",
    ["greatest({}, i)", "CASE {} WHEN 1 THEN 2 WHEN 2 THEN 3 END", "if(f * ({}) > f, 1, 2)"],
)
def test_exponential_expression_is_refused(cluster, template):
    sql = reduce(lambda operand, _: template.format(operand), range(30), "i")
    answer = fetch_answer(cluster.get_http_url(), Case(f"SELECT {sql} FROM samples"))
    assert "expands to over" in answer.error


@pytest.mark.parametrize("template", ["try({})", "if(flag, {}, i)", "mod({}, 7)"])
def test_deep_expression_runs(cluster, template):
    sql = reduce(lambda operand, _: template.format(operand), range(100), "i")
    case = Case(f"SELECT {sql} FROM samples WHERE i = 1 LIMIT 1")
    assert fetch_answer(cluster.get_http_url(), case).rows == [[1]]


def test_written_timestamp_is_in_the_session_zone(cluster):
    def run_statement(sql: str) -> list:
        answer = fetch_answer(cluster.get_http_url(), Case(sql, time_zone="Asia/Tokyo"))
        assert answer.error is None
        return answer.rows

    run_statement(
        "CREATE TABLE times AS SELECT from_iso8601_timestamp(input) AS t FROM samples LIMIT 0"
    )
    run_statement("INSERT INTO times VALUES TIMESTAMP '2026-01-01 09:00'")
    run_statement("INSERT INTO times SELECT at_timezone(DATE '2026-01-02', max(zone)) FROM samples")
    expected = [["2026-01-01 00:00:00.000000 UTC"], ["2026-01-01 15:00:00.000000 UTC"]]
    assert run_statement("SELECT t FROM times ORDER BY t") == expected


def test_setting_selects_the_dialect_on_the_postgresql_protocol(cluster):
    sql = "SELECT 1.0 / 4, substr('abc', -1), i FROM freight.samples ORDER BY i DESC LIMIT 1"
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        assert list(map(str, connection.execute(sql).fetchone()))[1:] == ["abc", "None"]
        connection.execute("SET shoal.dialect = 'trino'")
        assert list(map(str, connection.execute(sql).fetchone())) == ["0.3", "c", "1234"]
        sql = "SELECT count(*) FROM freight.samples WHERE day > %s AND s LIKE %s || '%%'"
        assert connection.execute(sql, ["2030-01-01", "a"]).fetchall() == [(0,)]
