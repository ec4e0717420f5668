"""A node with a missing mount or a wrong clock writes the same tables as its peers."""

import subprocess
import time

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import wait_until

UNSHARE = ["unshare", "--map-root-user", "--mount"]
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
    return result;
}
"""


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


def start_unmounted_node(nodes):
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("needs user namespaces")
    (local_disk := nodes.directory / "local").mkdir()
    script = f'mount --bind {local_disk} {nodes.directory}/warehouse && exec "$@"'
    unmounted = nodes.start_node("--allow-writes", prefix=[*UNSHARE, "sh", "-c", script, "sh"])
    nodes.wait_for_members()
    return unmounted, local_disk


def test_two_nodes_that_do_not_share_an_empty_lake_write_nothing(nodes):
    nodes.start_node("--allow-writes")
    unmounted, local_disk = start_unmounted_node(nodes)
    with pytest.raises(psycopg.Error, match="does a node lack the mount"):
        connect_postgres(unmounted).execute("CREATE TABLE db.report AS SELECT 1 AS id")
    wait_until(lambda: not [*local_disk.iterdir(), *(nodes.directory / "warehouse").iterdir()])


@pytest.mark.parametrize("namespace", ["db", "other", "empty"])
def test_node_without_the_mount_writes_nothing_to_its_own_disk(nodes, namespace):
    healthy = nodes.start_node("--allow-writes")
    if namespace == "empty":
        # Without a file, only a third node shows which of two lacks the mount.
        nodes.start_node("--allow-writes")
    else:
        nodes.write_table("db.first", {"id": [1]})
    unmounted, local_disk = start_unmounted_node(nodes)
    with connect_postgres(unmounted) as connection:
        connection.execute(f"CREATE TABLE {namespace}.report AS SELECT 1 AS id")
        connection.execute(f"INSERT INTO {namespace}.report VALUES (2)")
    assert list(local_disk.iterdir()) == []
    assert run_query(healthy, f"SELECT id FROM {namespace}.report ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize("offset_seconds", [600, -600])
def test_snapshots_have_the_stores_time(nodes, offset_seconds):
    library = nodes.directory / "clock.so"
    command = ["cc", "-shared", "-fPIC", f"-DOFFSET={offset_seconds}", "-xc", "-o", library, "-"]
    subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
    node = nodes.start_node("--allow-writes", environment={"LD_PRELOAD": str(library)})
    started_at = time.time()
    with connect_postgres(node) as connection:
        connection.execute("CREATE TABLE db.t AS SELECT 1 AS id")
        connection.execute("INSERT INTO db.t VALUES (2)")
    rows = run_query(node, 'SELECT committed_at FROM db."t$snapshots"')
    assert [started_at - 60 < it.timestamp() < time.time() + 60 for (it,) in rows] == [True, True]
