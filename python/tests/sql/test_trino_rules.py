"""The rules of Trino's dialect that depend on a header, a write or another protocol.

The expected values are those of Trino 434. `tests/trino/rules.sql` has the plain queries.
"""

from collections.abc import Iterator

import psycopg
import pytest
import requests

from shoal_check.cluster import Cluster, run_cluster
from shoal_trino.answers import Answer, Case, fetch_answer


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    warehouse_url = tmp_path_factory.mktemp("lake").as_uri()
    with run_cluster(warehouse_url, node_count=1, node_arguments=["--allow-writes"]) as cluster:
        run_statement(cluster, "CREATE SCHEMA freight")
        yield cluster


def run_statement(cluster: Cluster, sql: str) -> Answer:
    answer = fetch_answer(cluster.get_http_url(), Case(sql))
    assert answer.error is None
    return answer


def fetch_in_locale(cluster: Cluster, locale: str, sql: str) -> list | str:
    """Return the only row, or the message of the error."""
    headers = {"X-Trino-User": "analyst", "X-Trino-Language": locale}
    url, rows = f"{cluster.get_http_url()}/v1/statement", []
    page = requests.post(url, sql.encode(), headers=headers, timeout=30).json()
    while "nextUri" in page:
        page = requests.get(page["nextUri"], timeout=30).json()
        rows += page.get("data", [])
    return page["error"]["message"] if "error" in page else rows[0]


@pytest.mark.parametrize(
    ("locale", "expected"),
    [
        ("en-US", ["1,234.50 MAI", "September Sunday", "Sep AM"]),
        ("de-DE", ["1.234,50 MAI", "September Sonntag", "Sept. AM"]),
        ("en-GB", ["1,234.50 MAI", "September Sunday", "Sept am"]),
        ("fr-FR", ["1\u202f234,50 MAI", "septembre dimanche", "sept. AM"]),
        ("en-us", ["1,234.50 MAI", "September Sunday", "Sep AM"]),
        ("en-PL", ["1,234.50 MAI", "September Sunday", "Sep AM"]),
        ("en-US-u-ca-gregory", ["1,234.50 MAI", "September Sunday", "Sep AM"]),
        ("EN-latn-gb", ["1,234.50 MAI", "September Sunday", "Sept am"]),
        ("de-PL", ["1.234,50 MAI", "September Sonntag", "Sept. AM"]),
        ("en_US", ["1,234.50 MAI", "Sep Sun", "Sep AM"]),
        ("TR-de", ["1.234,50 MAİ", "Eylül Pazar", "Eyl ÖÖ"]),
        ("tr-TR", ["1.234,50 MAİ", "Eylül Pazar", "Eyl ÖÖ"]),
    ],
)
def test_formats_follow_the_locale(cluster, locale, expected):
    sql = """SELECT format('%,.2f %S', 1234.5, 'mai'), date_format(t, '%M %W'),
        format_datetime(t, 'MMM a') FROM (VALUES DATE '2026-09-06') v (t)"""
    assert fetch_in_locale(cluster, locale, sql) == expected


def test_parsing_follows_the_locale(cluster):
    sql = """SELECT try(date(date_parse('1 MÄRZ 2026', '%e %M %Y'))),
        try(date(parse_datetime('1 March 2026', 'd MMM yyyy')))"""
    assert fetch_in_locale(cluster, "de-DE", sql) == ["2026-03-01", None]


def test_unknown_locale_is_refused_only_where_it_matters(cluster):
    sql = "SELECT date_format(DATE '2026-03-01', '%Y-%m'), format('%s', 1.5)"
    assert fetch_in_locale(cluster, "ar-EG", sql) == ["2026-03", "1.5"]
    for call in ("format('%d', 1)", "date_parse('May', '%M')", "date_format(now(), '%W')"):
        assert 'locale "ar-EG"' in fetch_in_locale(cluster, "ar-EG", f"SELECT try({call})")
    assert "locale" in fetch_in_locale(cluster, "en-US-u-nu-arab", "SELECT format('%d', 1)")


@pytest.mark.parametrize(
    ("members", "expected"),
    [
        ("0-2-_", "01_"),
        ("0-2-a-c", "01ab"),
        (r"0-2-\.", ".01"),
        (r"0-2-\-", "-01"),
        ("0-2--/", "-.01"),
        ("0-2-", "-01"),
        ("0-2-[a]", "01[a"),
    ],
)
def test_hyphen_after_a_range(cluster, members, expected):
    sql = f"SELECT array_join(regexp_extract_all('-.01[_ab', '[{members}]'), '')"
    assert run_statement(cluster, sql).rows == [[expected]]


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        ("regexp_like('aa', 'a++')", "possessive"),
        ("regexp_like('aa', 'a{2}+')", "possessive"),
        ("regexp_like('a' || chr(10), 'a$')", "newline"),
        (r"regexp_like('ó', '\xC3\xB3')", "byte"),
        (r"regexp_like('ó', '[é\x80-\xFF]')", "byte"),
        ("format_datetime(now(), lpad('', 70000, 'y'))", "letters"),
    ],
)
def test_try_does_not_hide_a_refusal(cluster, call, cause):
    assert cause in fetch_answer(cluster.get_http_url(), Case(f"SELECT try({call})")).error


def test_columns_of_a_table_are_in_lower_case(cluster):
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        connection.execute('CREATE TABLE freight.bookings AS SELECT 7 AS "BookingId"')
        assert run_statement(cluster, "SELECT * FROM bookings").columns[0][0] == "bookingid"
        assert run_statement(cluster, "DESCRIBE bookings").rows[0][0] == "bookingid"
        sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 'bookings'"
        assert run_statement(cluster, sql).rows == [["bookingid"]]
        run_statement(cluster, 'CREATE TABLE copies AS SELECT bookingid AS "CopyId" FROM bookings')
        assert connection.execute("TABLE freight.copies").description[0].name == "copyid"
        connection.execute("SET shoal.dialect = 'trino'")
        connection.execute('CREATE TEMPORARY VIEW v AS SELECT 1 AS "Label"')
        assert connection.execute("SELECT * FROM v").description[0].name == "Label"


def test_delete_looks_up_whole_rows(cluster):
    run_statement(cluster, "CREATE TABLE loads (id integer, dock integer)")
    run_statement(cluster, "INSERT INTO loads VALUES (ROW(1, 1)), ROW(2, NULL), (3, NULL), (4, 4)")
    run_statement(cluster, "DELETE FROM loads WHERE (id, dock) NOT IN (VALUES (1, 1), (2, NULL))")
    assert run_statement(cluster, "SELECT id FROM loads ORDER BY 1").rows == [[1], [2]]
    run_statement(cluster, "DELETE FROM loads WHERE (id, dock) IN (VALUES (2, NULL))")
    assert run_statement(cluster, "SELECT id FROM loads").rows == [[1]]


def test_unnest_does_not_make_a_subquery_correlated(cluster):
    sql = """SELECT id FROM (VALUES (2, NULL), (3, 3)) t (id, dock) WHERE (id, dock) NOT IN (
        SELECT id, dock FROM (VALUES (2, ARRAY[1, NULL])) k (id, docks)
        CROSS JOIN UNNEST(docks) u (dock))"""
    assert run_statement(cluster, sql).rows == [[3]]


def test_quantifier_samples_its_subquery_once(cluster):
    run_statement(
        cluster, "CREATE TABLE ids AS SELECT id FROM UNNEST(sequence(1, 10000)) AS u (id)"
    )
    sql = "SELECT count(*) FROM ids WHERE id > ALL (SELECT -id FROM ids TABLESAMPLE BERNOULLI (50))"
    assert [run_statement(cluster, sql).rows for _ in range(3)] == [[[10000]]] * 3


@pytest.mark.parametrize("select_list", ["*", "a, b"])
@pytest.mark.parametrize(
    ("dialect", "sql", "expected"),
    [
        (
            "postgresql",
            "SELECT interval '14 months 2 days' a, 0.25::float8::numeric b",
            ["1 year 2 mons 2 days", 0.25],
        ),
        ("trino", "SELECT INTERVAL '14' MONTH a, INTERVAL '2' DAY b", ["1-2", "2 00:00:00.000"]),
    ],
)
def test_saved_result_keeps_its_values(cluster, select_list, dialect, sql, expected):
    request = {"sql": sql, "settings": {"shoal.dialect": dialect}}
    status = requests.post(f"{cluster.get_http_url()}/v1/queries", json=request, timeout=30).json()
    sql = f"SELECT {select_list} FROM query_result('{status['query_id']}')"
    assert run_statement(cluster, sql).rows == [expected]


def test_membership_in_an_outer_filter_uses_equality(cluster):
    sql = """SELECT a FROM (SELECT a, (a, b) IN (VALUES (1, 1), (2, NULL)) AS is_member
        FROM (VALUES (1, 1), (2, NULL)) t (a, b)) WHERE is_member"""
    assert run_statement(cluster, sql).rows == [[1]]


@pytest.mark.parametrize("clause", ["WHERE 'north' = 'all' OR", "RIGHT JOIN (VALUES 1) k (n) ON"])
def test_membership_in_a_simplified_filter_uses_equality(cluster, clause):
    rows = "(VALUES (1, 1), (2, NULL))"
    sql = f"SELECT a FROM {rows} t (a, b) {clause} (a, b) IN {rows}"
    assert run_statement(cluster, sql).rows == [[1]]


CONVERTED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Trino does not make the test a conjunct"
)
COUNTS = "SELECT count(*) FILTER (WHERE {}) c, count(*) d FROM t"
OUTER_JOIN = "SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE "
RANKED = """SELECT a * r FROM (SELECT *, rank() OVER (PARTITION BY {}) r
    FROM (SELECT a, {{}} m FROM t)) WHERE m"""


# The expected values are those of Trino 434. Only a lookup by `=` misses the row 2.
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT a FROM t WHERE NOT (a = 7 OR NOT {})", [1]),
        ("SELECT a FROM t WHERE ({0} AND a = 2) OR ({0} AND a = 1)", [1]),
        ("SELECT a FROM t WHERE if(1 = 1, {}, true)", [1]),
        ("SELECT a FROM t WHERE {} OR NULL", [1, 2]),
        ("SELECT count(*) FILTER (WHERE {}) FROM t", [1]),
        ("SELECT count(*) FILTER (WHERE {}) + count(*) FROM t", [5]),
        ("SELECT a FROM (SELECT a, {} m FROM t UNION SELECT 9, true) WHERE m", [1, 9]),
        ("SELECT a FROM (SELECT a, {} m FROM t LIMIT 10) WHERE m", [1, 2]),
        ("SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE n > 0", [1]),
        ("SELECT count(n) FROM t LEFT JOIN k ON {} AND a = n", [2]),
        ("SELECT a FROM t LEFT JOIN k ON a = n AND {} JOIN k j ON j.n = k.n", [1, 2]),
        ("SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE n + 1 > 0", [1]),
        ("SELECT n FROM (SELECT n FROM t LEFT JOIN k ON {} AND a = n) WHERE n > 0", [1]),
        ("SELECT a FROM t WHERE coalesce(NULL, {})", [1]),
        ("SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE n + a > 0", [1]),
        ("SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE n = 1 OR n = 2", [1]),
        ("SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE n = 2 OR a = 1", [1, 2]),
        ("SELECT n FROM t LEFT JOIN k ON {} AND a = n WHERE NOT (n = 7)", [1]),
        ("SELECT a FROM (SELECT n a, true m FROM k EXCEPT SELECT a, {} m FROM t) WHERE m", [2]),
        (RANKED.format("m"), [1]),
        (RANKED.format("a"), [1, 2]),
        (f"SELECT c FROM ({COUNTS})", [1]),
        (f"SELECT c FROM ({COUNTS} UNION ALL SELECT 7, 8)", [1, 7]),
        (f"SELECT c FROM ({COUNTS}) WHERE d > 0", [2]),
        (OUTER_JOIN + "power(n, a) > 0", [1]),
        (OUTER_JOIN + "CASE WHEN n > 0 THEN a END > 0", [1]),
        (OUTER_JOIN + "coalesce(n, a) > 0 AND n + a IS NOT NULL", [1]),
        (OUTER_JOIN + "a < 3 AND format('%s', n) <> ''", [1, 2]),
        pytest.param(OUTER_JOIN + "a BETWEEN 0 AND n", [1, 2], marks=CONVERTED),
    ],
)
def test_membership_uses_equality_where_trino_makes_it_a_conjunct(cluster, query, expected):
    tables = "t (a, b) AS (VALUES (1, 1), (2, NULL), (3, 3)), k (n) AS (VALUES 1, 2)"
    sql = f"WITH {tables} " + query.format("((a, b) IN (VALUES (1, 1), (2, NULL)))")
    assert sorted(it for (it,) in run_statement(cluster, sql).rows) == expected


def test_parsed_time_before_1970_has_the_offset_of_trino(cluster):
    sql = "SELECT to_unixtime(from_iso8601_timestamp('1930-01-01'))"
    answer = fetch_answer(cluster.get_http_url(), Case(sql, time_zone="Europe/Amsterdam"))
    assert answer.rows == [[-1262305172.0]]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("CAST(t AS timestamp)", "1938-07-01 01:30:00.000"),
        ("minute(t) + timezone_minute(t)", 50),
        ("date_format(t, '%H:%i')", "01:30"),
        ("CAST(t AS varchar)", "1938-07-01 01:10:00 Europe/Amsterdam"),
        ("CAST(t AS time)", "01:10:00.000"),
        ("format('%s', t)", "1938-07-01T01:10+01:00[Europe/Amsterdam]"),
    ],
)
def test_time_before_1970_is_computed_and_printed_by_different_offsets(
    cluster, expression, expected
):
    instant = "TIMESTAMP '1938-07-01 00:10 UTC' AT TIME ZONE 'Europe/Amsterdam'"
    sql = f"SELECT {expression} FROM (VALUES {instant}) v (t)"
    assert run_statement(cluster, sql).rows == [[expected]]


def test_constant_instants_of_one_day_differ_outside_utc(cluster):
    first, second = "TIMESTAMP '2024-05-05 10:00 UTC'", "TIMESTAMP '2024-05-05 11:00 UTC'"
    sql = f"""SELECT {first} < {second}, {first} = {second}, {first} IN (d, {second})
        FROM (VALUES DATE '2024-05-06') v (d)"""
    answer = fetch_answer(cluster.get_http_url(), Case(sql, time_zone="Europe/Berlin"))
    assert answer.rows == [[True, False, False]]


def test_escaped_brace_starts_no_possessive_quantifier(cluster):
    sql = r"SELECT regexp_extract('a{2}}}', '\{2}+')"
    assert run_statement(cluster, sql).rows == [["{2}}}"]]
