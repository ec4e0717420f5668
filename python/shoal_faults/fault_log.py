"""Adds what happened on other machines to the record of their clients.

Clients know a node by its HTTP address, and whatever cuts a network or the power knows only hosts.
Each `NodeStart` says which node had an address, and so a host, from then on.

An exchange starts before its connection does, so the node that starts in between may receive it.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

from shoal_faults.history import FATAL_KINDS
from shoal_faults.record import Exchange, NodeStart, Record, read_record


def merge_fault_logs(record: Record, paths: Iterable[Path]) -> None:
    for log in map(read_record, paths):
        record.faults += log.faults
        record.node_starts += log.node_starts
        record.node_exits += log.node_exits
    starts: defaultdict[str, list[NodeStart]] = defaultdict(list)
    for start in sorted(record.node_starts, key=lambda start: -start.started_micros):
        starts[start.http_address].append(start)

    def resolve_address(name: str, micros: int) -> str:
        earlier = (start for start in starts.get(name, []) if start.started_micros <= micros)
        return next((start.node_id for start in earlier), name)

    def resolve_host(name: str, micros: int) -> list[str]:
        addresses = [address for address in starts if address.rpartition(":")[0] == name]
        return [resolve_address(address, micros) for address in addresses or [name]]

    for index, fault in enumerate(record.faults):
        groups = (resolve_host(name, fault.started_micros) for name in fault.node_ids)
        record.faults[index] = replace(fault, node_ids=[id_ for ids in groups for id_ in ids])
    death_micros = {
        node_id: fault.started_micros
        for fault in sorted(record.faults, key=lambda fault: -fault.started_micros)
        if fault.kind in FATAL_KINDS
        for node_id in fault.node_ids
    }

    def resolve_receiver(exchange: Exchange) -> str:
        """Return the first node that was alive at the address during the exchange, if any was."""
        receivers = (
            start.node_id
            for start in reversed(starts[exchange.node_id])
            if exchange.sent_micros < start.started_micros < exchange.received_micros
        )
        node_id = resolve_address(exchange.node_id, exchange.sent_micros)
        is_dead = node_id in death_micros and death_micros[node_id] < exchange.sent_micros
        return next(receivers, node_id) if is_dead else node_id

    for index, exchange in enumerate(record.exchanges):
        if exchange.node_id in starts:
            record.exchanges[index] = replace(
                exchange,
                node_id=resolve_receiver(exchange),
                driver=exchange.driver
                and resolve_address(exchange.driver, exchange.received_micros),
            )
