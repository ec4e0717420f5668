"""Nodes with `--allow-writes`, each behind its own proxies to the store and the catalogs."""

import re
import signal
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from shoal_faults.client import USER
from shoal_faults.http_proxy import Interceptor, Proxy, run_proxy
from shoal_faults.processes import (
    LEDGER_URL,
    START_TIMEOUT_SECONDS,
    Cluster,
    Node,
    NodeOptions,
    Store,
)
from shoal_faults.record import Recorder
from shoal_faults.tasks import wait_until
from shoal_faults.writes.catalogs import Catalogs
from shoal_faults.writes.clients import PASSWORD, call_api


@dataclass(frozen=True)
class ProxiedNode:
    node: Node
    store_proxy: Proxy
    catalog_proxies: list[Proxy]

    def set_interceptor(self, intercept: Interceptor) -> None:
        for proxy in (self.store_proxy, *self.catalog_proxies):
            proxy.intercept = intercept

    def get_metric(self, name: str) -> float:
        match = re.search(rf"^{name} (\S+)$", call_api(self.node, "GET", "/metrics").text, re.M)
        return float(match[1]) if match else 0

    def wait_for_metric(self, name: str, minimum: float) -> None:
        if not wait_until(lambda: self.get_metric(name) >= minimum, START_TIMEOUT_SECONDS):
            raise TimeoutError(f"{name} is below {minimum} after {START_TIMEOUT_SECONDS} s")

    def reload_config(self) -> None:
        reload_count = self.get_metric("shoal_config_reloads_total")
        self.node.process.send_signal(signal.SIGHUP)
        self.wait_for_metric("shoal_config_reloads_total", reload_count + 1)


@dataclass(frozen=True)
class NodeFactory:
    program: Path
    directory: Path
    store: Store
    catalogs: Catalogs
    recorder: Recorder

    def write_config(self, has_grants: bool) -> None:
        patterns = "['db.*', 'rest.db.*', 'glue.db.*']" if has_grants else "[]"
        fields = f"password = '{PASSWORD}', tables = {patterns}, write_tables = {patterns}"
        (self.directory / "shoal.toml").write_text(f"users.{USER} = {{ {fields} }}")

    def start_node(
        self,
        stack: ExitStack,
        name: str,
        *arguments: str,
        ledger_url: str = LEDGER_URL,
        intercept: Interceptor = lambda _: None,
    ) -> ProxiedNode:
        """The node and its proxies run until `stack` is closed."""
        urls = [f"http://{self.store.address}", self.catalogs.rest_url, self.catalogs.glue_url]
        store, rest, glue = proxies = [stack.enter_context(run_proxy(url)) for url in urls]
        for proxy in proxies:
            proxy.intercept = intercept
        catalogs = [f"--catalog=rest={rest.url}", "--catalog=glue=glue://"]
        (self.directory / name).mkdir()
        options = NodeOptions(
            self.program,
            store.url.removeprefix("http://"),
            self.directory / name / "caches",
            self.directory / name,
            config_path=self.directory / "shoal.toml",
            ledger_url=ledger_url,
            arguments=["--allow-writes", *catalogs, *arguments],
            environment={"AWS_ENDPOINT_URL_GLUE": glue.url},
        )
        cluster = Cluster(options, self.recorder)
        stack.callback(cluster.close)
        cluster.start_nodes(1)
        return ProxiedNode(cluster.nodes[0], store, [rest, glue])
