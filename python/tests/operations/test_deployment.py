"""The systemd unit in deploy/, and a node under a container's limits."""

import subprocess
from configparser import ConfigParser
from pathlib import Path

import psycopg
import pytest

from support.nodes import run_node

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"


@pytest.fixture
def node_command(binary_directory, tmp_path_factory):
    command = [binary_directory / "shoal", "node", "--threads=1"]
    command += [f"--{it}={tmp_path_factory.mktemp(it).as_uri()}" for it in ["catalog", "ledger"]]
    return command + [f"--{port}-listen=127.0.0.1:0" for port in ["pg", "flight", "http"]]


def test_systemd_restarts_a_node_without_a_limit():
    unit = ConfigParser(interpolation=None)
    unit.read(DEPLOY_DIRECTORY / "shoal.service")

    assert unit["Service"]["Restart"] == "always"
    assert unit["Unit"].get("StartLimitIntervalSec") == "0"


def test_default_memory_limit_is_within_the_cgroups(node_command, tmp_path):
    """The node sees mock cgroup files in a mount namespace of its own."""
    limit_bytes = 2 << 30
    script = f"""mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup &&
        echo {limit_bytes} > memory.max && echo 0 > memory.current && echo anon 0 > memory.stat &&
        exec "$@" """
    wrapper = ["env", "unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*wrapper, "true"]).returncode != 0:
        pytest.skip("the machine allows no mount namespace")

    with (
        run_node(wrapper + node_command, tmp_path) as node,
        psycopg.connect(f"postgresql://analyst@{node['pg']}/shoal") as connection,
    ):
        [(actual_bytes,)] = connection.execute("SELECT memory_limit_bytes FROM system.nodes")

    assert limit_bytes // 2 <= actual_bytes < limit_bytes
