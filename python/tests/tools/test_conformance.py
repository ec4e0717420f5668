"""The conformance tool excuses only what PostgreSQL's own results show to be unspecified."""

import pytest

from shoal_conformance.cases import NUMERIC, Case, Verdict, judge_rows
from shoal_conformance.regression import record_cases

TEXT = 25
SCRIPT = """
SELECT v FROM (VALUES (1, 'a'), (1, 'b'), (2, 'c')) t (k, v) ORDER BY k;
SELECT first_value(v) OVER () FROM (SELECT 'a' UNION ALL SELECT 'b') t (v);
SELECT first_value(v) OVER () FROM (SELECT 'a' UNION ALL SELECT 'b' ORDER BY 1) t (v);
"""


@pytest.fixture(scope="module")
def cases(tmp_path_factory):
    directory = tmp_path_factory.mktemp("regress")
    (directory / "test_setup.sql").touch()
    (directory / "script.sql").write_text(SCRIPT)
    return list(record_cases(directory / "script.sql", directory))


@pytest.mark.parametrize(
    ("index", "values", "expected"),
    [
        (0, "abc", Verdict.AGREE),
        (0, "bac", Verdict.EQUIVALENT),
        (0, "acb", Verdict.WRONG),
        (0, "aac", Verdict.WRONG),
        (1, "bb", Verdict.EQUIVALENT),
        (1, "b", Verdict.WRONG),
        (2, "bb", Verdict.WRONG),
    ],
)
def test_verdict_on_reordered_rows(cases, index, values, expected):
    assert judge_rows(cases[index], [[value] for value in values], [TEXT]) == expected


@pytest.mark.parametrize(
    ("value", "expected"),
    [("0.3333333333333333", Verdict.AGREE), ("0.333333333333335", Verdict.WRONG)],
)
def test_numeric_needs_fifteen_correct_digits(value, expected):
    case = Case("suite", "third", [], "SELECT 1 / 3.0", [[["0.33333333333333333333"]]])
    assert judge_rows(case, [[value]], [NUMERIC]) == expected


@pytest.mark.parametrize(
    ("value", "expected"),
    [("131.1070328621991534619", Verdict.AGREE), ("131.1070328621996", Verdict.WRONG)],
)
def test_longer_numeric_must_round_to_the_reference(value, expected):
    case = Case("suite", "deviation", [], "SELECT stddev_pop(b)", [[["131.107032862199"]]])
    assert judge_rows(case, [[value]], [NUMERIC]) == expected
