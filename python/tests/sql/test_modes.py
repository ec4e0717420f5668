"""The sqllogictest files and a quick seeded set of generated queries, in every mode.

`python -m shoal_verify` runs larger sets.
"""

from collections.abc import Iterator
from contextlib import closing
from random import Random

import pytest

from shoal_check.client import WRONG_ANSWER
from shoal_generate import generate_query
from shoal_verify import MODES, Case, Target, generated, logic, start_target
from shoal_verify.postgres import run_postgres

SEED = 0
QUERIES_PER_MODE = 30


@pytest.fixture(scope="module")
def catalog_url(tmp_path_factory: pytest.TempPathFactory) -> str:
    directory = tmp_path_factory.mktemp("warehouse")
    logic.write_warehouse(directory)
    generated.write_warehouse(directory, SEED)
    return generated.write_catalog(directory, SEED)


@pytest.fixture(scope="module")
def postgres_dsn() -> Iterator[str]:
    with run_postgres() as dsn:
        yield dsn


@pytest.fixture(scope="module")
def generator(postgres_dsn: str) -> Iterator[generated.Generator]:
    with closing(generated.Generator(SEED, postgres_dsn)) as generator:
        yield generator


@pytest.fixture(scope="module", params=MODES)
def mode_name(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture(scope="module")
def target(mode_name: str, catalog_url: str) -> Iterator[Target]:
    with start_target(MODES[mode_name], catalog_url) as target:
        yield target


def list_failures(target: Target, cases: list[Case]) -> list[str]:
    outcomes = zip(cases, target.check_cases(cases), strict=True)
    return [f"{case.name}: {failure}\n{case.sql}" for case, failure in outcomes if failure]


def test_records_give_their_expected_results(target: Target, mode_name: str):
    cases = logic.list_cases(logic.list_files())
    assert len(cases) > 200
    if mode_name != "one-node":
        # Most other records read no table, and are one task in any mode.
        sample = cases[list(MODES).index(mode_name) :: len(MODES)]
        cases = [case for case in cases if case in sample or case.name.startswith("distribution")]
    assert list_failures(target, cases) == []


def test_generated_queries_match_postgres(target: Target, mode_name: str, generator):
    first_index = list(MODES).index(mode_name) * QUERIES_PER_MODE
    cases = generator.list_cases(range(first_index, first_index + QUERIES_PER_MODE))
    assert len(cases) > 0.9 * QUERIES_PER_MODE
    assert list_failures(target, cases) == []


def test_recorded_decisions_replay_to_the_same_query():
    for seed in range(200):
        query = generate_query(Random(seed))
        assert generate_query(query.decisions) == query


def test_wrong_answer_is_detected_and_minimised(catalog_url: str, postgres_dsn: str):
    # PostgreSQL gets the tables of another seed.
    with (
        closing(generated.Generator(SEED + 1, postgres_dsn)) as generator,
        start_target(MODES["one-node"], catalog_url) as target,
    ):
        cases = [case for case in generator.list_cases(range(20)) if "JOIN" in case.sql]
        outcomes = zip(cases, target.check_cases(cases), strict=True)
        case, failure = next((case, failure) for case, failure in outcomes if failure)
        query = generator.generate_query(int(case.name))
        minimised, failure = generator.minimise_query(target, query, failure)
    assert failure.code == WRONG_ANSWER
    assert len(minimised.sql) < len(query.sql) / 2
