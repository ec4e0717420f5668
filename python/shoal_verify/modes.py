"""The modes: a cluster size, the nodes' test switches, and whether drivers are killed."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from tempfile import TemporaryDirectory

from shoal_check.client import Failure
from shoal_check.cluster import run_cluster
from shoal_verify.cases import Case, check_case
from shoal_verify.takeover import check_after_takeover

CONNECTION_COUNT = 3


@dataclass(frozen=True)
class Mode:
    node_count: int = 3
    switches: tuple[str, ...] = ()
    kills_driver: bool = False


MODES = {
    "one-node": Mode(node_count=1),
    "many-nodes": Mode(node_count=8),
    "tiny-tasks": Mode(switches=("tiny-tasks", "shuffle-joins")),
    "no-pruning-or-caches": Mode(switches=("no-pruning", "no-caches")),
    "no-fusion": Mode(node_count=2, switches=("no-fusion",)),
    "duplicate-tasks": Mode(switches=("duplicate-tasks",)),
    "forced-skew": Mode(switches=("force-skew", "shuffle-joins")),
    "killed-driver": Mode(kills_driver=True),
}


@dataclass(frozen=True)
class Target:
    """A running cluster in `mode`. `node_arguments` make another node join it."""

    mode: Mode
    dsns: Sequence[str]
    node_arguments: Sequence[str] = ()

    def check_cases(self, cases: Sequence[Case]) -> list[Failure | None]:
        """Return the failure of each case. The nodes take turns to accept them."""
        if self.mode.kills_driver:
            return check_after_takeover(self.node_arguments, self.dsns, cases)
        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            return list(pool.map(check_case, cycle(self.dsns), cases))


@contextmanager
def start_target(mode: Mode, catalog_url: str) -> Iterator[Target]:
    switches = [f"--test-switch={switch}" for switch in mode.switches]
    with TemporaryDirectory(prefix="shoal-ledger-") as directory:
        ledger_url = Path(directory).as_uri()
        with run_cluster(
            catalog_url, node_count=mode.node_count, ledger_url=ledger_url, node_arguments=switches
        ) as cluster:
            dsns = [cluster.get_dsn(index) for index in range(mode.node_count)]
            urls = [f"--catalog={catalog_url}", f"--ledger={ledger_url}"]
            yield Target(mode, dsns, [*urls, *switches])
