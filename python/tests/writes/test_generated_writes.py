"""Generated writes leave the rows that they leave in PostgreSQL, and in Trino in its dialect.

`python -m shoal_verify.writes` runs larger sets.
"""

import json

import pytest

from shoal_check.cluster import run_cluster
from shoal_verify import writes
from shoal_verify.postgres import run_postgres

SEED = 0
TABLE_COUNT = 8


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path.as_uri(), node_arguments=["--allow-writes"]) as cluster:
        yield cluster


def test_writes_agree_with_postgres(cluster):
    with (
        run_postgres() as dsn,
        writes.connect_postgres(dsn, SEED) as reference,
        writes.connect_postgres(cluster.get_dsn(), SEED) as shoal,
    ):
        for execute in (shoal, reference):
            writes.create_source(execute, SEED)
        for index in range(TABLE_COUNT):
            outcomes = [writes.run_writes(it, SEED, index, False) for it in (shoal, reference)]
            assert writes.describe_difference(*outcomes) is None


def test_writes_agree_with_recorded_outcomes_of_trino(cluster):
    recorded = json.loads(writes.RECORDED_PATH.read_text())
    assert recorded
    with writes.connect_trino(cluster.get_http_url(), SEED) as shoal:
        writes.create_source(shoal, SEED)
        for index, digests in enumerate(recorded):
            outcomes = writes.run_writes(shoal, SEED, index, True)
            for outcome, digest in zip(outcomes, digests, strict=True):
                assert outcome.compute_digest() == digest, outcome
