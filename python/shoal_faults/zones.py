"""Partitions between one zone and the others."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager

from shoal_faults.processes import Node

#: `silent` cuts both directions and the store. The others cut the connections of one direction.
PARTITION_MODES = ["silent", "inbound", "outbound"]


@contextmanager
def partition_zone(nodes: list[Node], zone: str | None, mode: str | None) -> Iterator[list[Node]]:
    """Cut `zone` off until the block ends, and yield its nodes. Clients still reach them."""
    inside = [node for node in nodes if node.zone == zone]
    outside = [node for node in nodes if node.zone != zone]
    store_proxies = [node.proxies["store_partition"] for node in inside if mode == "silent"]
    for node in inside:
        node.block_peers([] if mode == "outbound" else outside)
    for node in outside:
        node.block_peers([] if mode == "inbound" else inside)
    for proxy in store_proxies:
        proxy.send_signal(signal.SIGSTOP)
    try:
        yield inside
    finally:
        for node in inside + outside:
            node.block_peers([])
        for proxy in store_proxies:
            proxy.send_signal(signal.SIGCONT)
