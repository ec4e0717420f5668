"""Expressions and aggregates that a node evaluates on codes, against DuckDB on the same rows."""

import random
from decimal import ROUND_HALF_UP, Decimal, localcontext

import duckdb
import psycopg
import pyarrow as pa
import pytest

from memory.test_request_memory import measure_memory_mib
from support.local_nodes import LocalNodes, connect_postgres, make_distinct, run_query

ROW_COUNT = 50_000
OWNER_COUNT = 3000
JOIN = "db.facts LEFT JOIN db.owners USING (owner_id)"
NOTES = [None, "", "a", "arrived damaged", "arrived damaged, again", "é"]


def create_tables() -> dict[str, pa.Table]:
    generator = random.Random(1)

    def draw(create_value, null_share=0.2):
        is_null = (generator.random() < null_share for _ in range(ROW_COUNT))
        return [None if it else create_value(row) for row, it in enumerate(is_null)]

    def draw_decimals(limit, precision, scale):
        values = draw(lambda _: Decimal(generator.randint(-limit, limit)).scaleb(-scale))
        return pa.array(values, pa.decimal128(precision, scale))

    def draw_timestamps():
        return pa.array(draw(lambda _: generator.randint(-(10**13), 10**13)), pa.timestamp("us"))

    facts = {
        "id": range(ROW_COUNT),
        "owner_id": draw(lambda _: generator.randrange(OWNER_COUNT + 10)),
        "divisor": draw(lambda _: generator.randint(-2, 2), 0),
        "kind": draw(lambda _: generator.choice("abc"), 0),
        "note": draw(lambda _: generator.choice(NOTES)),
        # Its dictionary differs by row group.
        "batch": draw(lambda row: f"batch {(row // 7000 * 37 + generator.randrange(30)) % 100}"),
        "label": draw(lambda _: f"label {generator.random()}"),
        "amount": draw_decimals(50_000, 12, 2),
        "rate": draw_decimals(3000, 6, 3),
        "huge": pa.array(draw(lambda row: Decimal(row * 10**33)), pa.decimal128(38, 0)),
        "weight": draw(lambda _: generator.uniform(-1, 1)),
        "started_at": draw_timestamps(),
        "ended_at": draw_timestamps(),
        "flag": draw(lambda _: generator.random() < 0.5),
    }
    owners = {
        "owner_id": range(OWNER_COUNT),
        "name": draw(lambda _: f"a long shared prefix {generator.random()}")[:OWNER_COUNT],
        "tier": draw(lambda _: generator.choice("xyz"))[:OWNER_COUNT],
    }
    return {"facts": pa.table(facts), "owners": pa.table(owners)}


@pytest.fixture(scope="module")
def engines(binary_directory, tmp_path_factory):
    with (
        LocalNodes(binary_directory, tmp_path_factory.mktemp("nodes")) as nodes,
        duckdb.connect() as reference,
    ):
        reference.execute("CREATE SCHEMA db")
        for name, table in create_tables().items():
            nodes.write_table(f"db.{name}", table)
            reference.from_arrow(table).create(f"db.{name}")
        with connect_postgres(nodes.start_node()) as connection:
            yield connection, reference


def check_query(engines, sql, reference_sql=None):
    connection, reference = engines
    expected = reference.execute(reference_sql or sql).fetchall()
    # The second execution caches its expressions.
    for _ in range(2):
        assert connection.execute(make_distinct(sql)).fetchall() == expected, sql


def draw_number(generator: random.Random, depth: int) -> str:
    if depth == 0:
        return generator.choice(["amount", "coalesce(amount, 0)", "coalesce(rate, 1.5)", "2.50"])
    left, right = draw_number(generator, depth - 1), draw_number(generator, 0)
    forms = [f"({left} {operator} {right})" for operator in "+-*"]
    return generator.choice([*forms, f"CASE WHEN flag THEN {left} ELSE {right} END"])


def draw_condition(generator: random.Random, depth: int) -> str:
    if depth > 0:
        left, right = (draw_condition(generator, generator.randrange(depth)) for _ in range(2))
        forms = [f"({left} OR {right})", f"({left} AND {right})", f"NOT ({left} OR {right})"]
        return generator.choice([forms[0], *forms])
    number = draw_number(generator, generator.randrange(3))
    operator = generator.choice(["=", "<>", "<", "<=", ">", ">="])
    bound = generator.choice(["0", "1.5", "-20.125", "100", "2.50001", "amount"])
    conditions = [
        *[f"{number} {operator} {bound}"] * 4,
        f"{number} IS NULL",
        f"divisor {operator} 1",
        f"id {operator} 30000",
        f"weight {operator} 0.25",
        f"extract(epoch FROM ended_at - started_at) {operator} 86400.5",
        "weight IS NOT NULL",
        "owner_id IS NULL",
        "owner_id NOT IN (1, 5, 7, 2000)",
        "flag",
        "kind = 'a'",
        "note LIKE '%damaged%'",
        "note = kind",
        "label LIKE '%7'",
        "tier <> 'x'",
    ]
    return generator.choice(conditions)


@pytest.mark.parametrize("seed", range(4))
def test_conditions_in_filters_keys_and_arguments(engines, seed):
    generator = random.Random(seed)
    for _ in range(15):
        first, second, third, fourth = (draw_condition(generator, it) for it in [0, 1, 2, 2])
        check_query(
            engines,
            f"SELECT CASE WHEN {first} THEN 'first' WHEN {second} THEN note END, count(*),"
            f" sum(CASE WHEN {third} THEN id ELSE 0 END) FROM {JOIN} WHERE {fourth}"
            " GROUP BY 1 ORDER BY 1",
        )


@pytest.mark.parametrize(
    "condition",
    [
        "owner_id NOT IN (1, 5, 7, 2000) OR owner_id IS NULL",
        "id < 0 OR weight > 0.5 OR divisor = 2",
        "id >= 0 OR amount IS NULL",
        "amount IS NULL OR id < 25000",
        "id = 7 OR id > 49990 AND id < 49995",
    ],
)
def test_disjunction_of_tests(engines, condition):
    check_query(engines, f"SELECT count(*), sum(id) FROM db.facts WHERE {condition}")


@pytest.mark.parametrize("key", ["1", "kind", "tier, divisor", "owner_id", "id - id % 2"])
def test_extrema_of_strings(engines, key):
    calls = [
        f"{name}({it})" for name in ["min", "max"] for it in ["name", "note", "batch", "label"]
    ]
    calls += ["min(name) FILTER (WHERE flag)", "max(batch) FILTER (WHERE divisor > 5)"]
    keys = "" if key == "1" else f"GROUP BY {key} ORDER BY {key}"
    for condition in ["true", "weight < 0.5 AND batch > 'batch 2'"]:
        check_query(engines, f"SELECT {', '.join(calls)} FROM {JOIN} WHERE {condition} {keys}")


def test_labels_above_a_window(engines):
    check_query(
        engines,
        "SELECT CASE WHEN position = 1 THEN 'first' WHEN flag AND position < 5 THEN 'early' END,"
        " count(*), sum(id) FROM (SELECT id, flag, row_number() OVER (PARTITION BY owner_id"
        " ORDER BY id) AS position FROM db.facts) AS ranked GROUP BY 1 ORDER BY 1",
    )


@pytest.mark.parametrize(
    "condition",
    [
        "coalesce(amount, 0) < 0.004",
        "coalesce(rate, 1.5) = 1.5001",
        "coalesce(amount, 0) * 0.01 >= coalesce(rate, 0)",
        "CASE WHEN flag THEN 1 ELSE rate END + coalesce(amount, 0) > 0.6",
        "CASE WHEN flag THEN 1 ELSE rate END > 0.6",
    ],
)
def test_comparison_of_different_scales(engines, condition):
    check_query(engines, f"SELECT count(*), sum(id) FROM db.facts WHERE {condition}")
    check_query(engines, f"SELECT {condition}, sum(id) FROM db.facts GROUP BY 1 ORDER BY 1")


def test_comparison_whose_fixed_form_overflows(engines):
    query = "SELECT count(*), sum(CASE WHEN {0} THEN id END) FROM db.facts WHERE {0} OR id = 3"
    condition = "huge + coalesce(rate, 0) > 200005e32"
    check_query(engines, query.format(condition), query.format("huge IS NOT NULL AND id > 20000"))


def test_only_rows_that_are_reached_raise_errors(engines):
    guarded = "CASE WHEN divisor = 0 THEN 'none' WHEN id % divisor = 0 AND flag THEN 'even' END"
    check_query(engines, f"SELECT {guarded}, count(*) FROM db.facts GROUP BY 1 ORDER BY 1")
    key = "CASE WHEN 6 % divisor = 0 AND kind = 'a' THEN 'yes' ELSE 'no' END"
    query = f"SELECT {key}, count(*) FROM db.facts WHERE {{}} GROUP BY 1 ORDER BY 1"
    check_query(engines, query.format("divisor <> 0"))
    with pytest.raises(psycopg.errors.DivisionByZero):
        engines[0].execute(query.format("true"))


@pytest.mark.parametrize("key", ["kind", "tier, divisor", "owner_id"])
def test_distinct_aggregates(engines, key):
    calls = [
        "string_agg(DISTINCT note, ',' ORDER BY note DESC)",
        "string_agg(DISTINCT batch, ',' ORDER BY batch)",
        "array_agg(DISTINCT note ORDER BY note)",
        "array_agg(DISTINCT divisor ORDER BY divisor)",
        "string_agg(DISTINCT tier, '' ORDER BY tier) FILTER (WHERE amount > 499)",
        "count(DISTINCT batch) FILTER (WHERE flag)",
        "sum(DISTINCT rate) FILTER (WHERE weight > 0)",
    ]
    clauses = f"WHERE id % 5 > 0 GROUP BY {key} ORDER BY {key}"
    for call in [*calls, ", ".join(calls)]:
        check_query(engines, f"SELECT {call} FROM {JOIN} {clauses}")


def test_sum_whose_wide_values_are_filtered_out(engines):
    for condition in ["id % 2 = 1", "true"]:
        value = "CASE WHEN id % 2 = 0 THEN wide ELSE id END"
        source = (
            "(SELECT *, id::numeric(20, 0) * 10000000000000000::bigint AS wide FROM db.facts) AS f"
        )
        clauses = f"WHERE {condition} GROUP BY kind ORDER BY kind"
        check_query(engines, f"SELECT sum({value}), min({value}) FROM {source} {clauses}")


def divide_numbers(dividend: Decimal, divisor: Decimal) -> Decimal:
    """Round the quotient as PostgreSQL does, to at least 16 digits in groups of four."""

    def get_leading_group(number):
        weight = number.adjusted() // 4 if number else 0
        return weight, int(abs(number).scaleb(-4 * weight))

    (left_weight, left), (right_weight, right) = map(get_leading_group, [dividend, divisor])
    scale = 16 - 4 * (left_weight - right_weight - (left <= right))
    scale = max(scale, *(-it.as_tuple().exponent for it in [dividend, divisor]))
    return (dividend / divisor).quantize(Decimal(1).scaleb(-scale), ROUND_HALF_UP)


@pytest.mark.parametrize(
    "dividend, divisor",
    [
        ("amount", "rate"),
        ("id::numeric(10, 0)", "131072.0"),
        ("huge", "rate"),
        ("extract(epoch FROM ended_at - started_at)", "3600.0"),
    ],
)
def test_quotients_and_their_sum(engines, dividend, divisor):
    connection, reference = engines
    source = f"db.facts WHERE {dividend} IS NOT NULL AND {divisor} <> 0"
    exact_dividend = dividend
    if "epoch" in dividend:
        exact_dividend = "(epoch_us(ended_at) - epoch_us(started_at))::numeric(18, 0) * 0.000001"
    pairs = reference.execute(f"SELECT {exact_dividend}, {divisor} FROM {source} ORDER BY id")
    with localcontext(prec=100):
        expected = [divide_numbers(*pair) for pair in pairs.fetchall()]
        total = sum(expected)

    rows = connection.execute(f"SELECT {dividend} / {divisor} FROM {source} ORDER BY id")
    assert [(it, it.as_tuple().exponent) for (it,) in rows] == [
        (it, it.as_tuple().exponent) for it in expected
    ]
    (actual,) = connection.execute(f"SELECT sum({dividend} / {divisor}) FROM {source}").fetchone()
    assert actual.as_tuple() == total.as_tuple()


@pytest.mark.parametrize(
    "condition",
    [
        "CASE WHEN id < 10 THEN lpad(code, id, '0') = '00c4' ELSE id = 77 END",
        # No row has both a `padding` and a `width` of 1.
        "lpad(padding, 4 + width * 250000, '0') = '00c4'",
    ],
    ids=["case-branch", "absent-combination"],
)
def test_long_strings_are_built_only_for_their_rows(binary_directory, tmp_path, condition):
    ids = range(60_000)
    columns = {
        "id": pa.array(ids, pa.int32()),
        "code": [f"c{it % 50}" for it in ids],
        "padding": [f"{it % 1000}" if it > 2 else ["c4", "c4", None][it] for it in ids],
        "width": pa.array([int(it == 2) for it in ids], pa.int32()),
    }
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.codes", columns)
        node = nodes.start_node()
        run_query(node, "SELECT max(code) FROM db.codes WHERE id % 7 = 1")
        baseline_mib = measure_memory_mib(node, "VmHWM")
        assert run_query(node, f"SELECT count(*) FROM db.codes WHERE {condition}") == [(2,)]
        assert measure_memory_mib(node, "VmHWM") - baseline_mib < 64
