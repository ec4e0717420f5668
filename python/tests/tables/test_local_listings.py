"""A query on a local directory reads all of its data files, or fails."""

import os

import psycopg
import pytest

from support.local_nodes import LocalNodes, run_query

# Without these capabilities, file modes apply to root too.
ROOT_PREFIX = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        for day in [1, 2]:
            cluster.write_table(f"db.t.day={day}", {"n": [day]})
        yield cluster


def test_file_that_cannot_be_examined_fails_the_query(cluster):
    node = cluster.start_node(prefix=ROOT_PREFIX if os.geteuid() == 0 else [])
    partition = cluster.directory / "warehouse/db/t/day=2"
    partition.chmod(0o644)
    try:
        with pytest.raises(psycopg.Error, match=r"day=2/0\.parquet"):
            run_query(node, "SELECT sum(n) FROM db.t")
    finally:
        partition.chmod(0o755)
    assert run_query(node, "SELECT sum(n) FROM db.t") == [(3,)]


def test_link_without_a_target_fails_the_query_unless_it_is_hidden(cluster):
    table, volume = cluster.directory / "warehouse/db/t", cluster.directory / "volume"
    (table / "day=2").rename(volume)
    (table / "day=2").symlink_to(volume)
    for link in [table / ".#lock", table / "_latest", table.parent / "other"]:
        link.symlink_to("missing")
    node = cluster.start_node()
    assert run_query(node, "SELECT sum(n) FROM db.t") == [(3,)]

    volume.rename(cluster.directory / "unmounted")

    with pytest.raises(psycopg.errors.DataCorrupted, match=r"no target.*day=2"):
        run_query(node, "SELECT sum(n) FROM db.t")
