"""Wrong passwords are slowed down, and neither they nor silent connections lock anyone out."""

import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from support.local_nodes import PASSWORD, LocalNodes, connect_postgres
from support.nodes import get_metric
from support.protocols import (
    CLIENT_ERRORS,
    query_all_protocols,
    query_flight,
    query_http,
    query_postgres,
)

GUESS_COUNT = 24


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory) -> Iterator[dict]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("floods")) as nodes:
        nodes.write_users(maria="tables = []", omar="tables = []", ann="tables = []")
        nodes.config_path.write_text(f"max_connections = 16\n{nodes.config_path.read_text()}")
        yield nodes.start_node()


def test_guesses_are_delayed_and_lock_nobody_out(node):
    def count_delays() -> float:
        return get_metric(node, "shoal_server_login_delays_total")

    def guess_passwords(client) -> float:
        """Return the seconds that all guesses took."""

        def guess_password(index: int) -> None:
            with pytest.raises(CLIENT_ERRORS, match=r"authentication failed|401"):
                client(node, "SELECT 1", "maria", f"guess{index}", None)

        started_at = time.monotonic()
        with ThreadPoolExecutor(GUESS_COUNT) as executor:
            list(executor.map(guess_password, range(GUESS_COUNT)))
        return time.monotonic() - started_at

    with connect_postgres(node, "maria") as session, ThreadPoolExecutor() as executor:
        assert min(executor.map(guess_passwords, [query_postgres, query_http, query_flight])) > 4
        delay_count = count_delays()
        assert query_all_protocols(node, "SELECT 1", "omar", PASSWORD) == {"1"}
        assert session.execute("SELECT 1").fetchall() == [(1,)]
        assert count_delays() == delay_count
    assert query_all_protocols(node, "SELECT 1", "maria", PASSWORD) == {"1"}


def test_connections_without_a_login_take_nothing_from_the_limit(node):
    with ExitStack() as stack:
        for port in ["pg", "http", "flight"] * 40:
            stack.enter_context(socket.create_connection(node[port].split(":")))
        assert query_all_protocols(node, "SELECT 1", "ann", PASSWORD) == {"1"}
        for _ in range(12):
            stack.enter_context(connect_postgres(node, "ann"))
        with pytest.raises(CLIENT_ERRORS, match="too many connections"):
            for _ in range(5):
                stack.enter_context(connect_postgres(node, "ann"))
