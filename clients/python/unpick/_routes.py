"""Finds the node that leads a request's partition, which saves the cluster a hop."""

import time
import zlib
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import SplitResult, urlsplit

_SHUN_SECONDS = 10.0


class Routes:
    """A guess at each group's leader. Any node gives the right answer, so threads may race."""

    def __init__(self, topology: Mapping[str, Any], given: Sequence[SplitResult]):
        self._groups = [[urlsplit(url) for url in group] for group in topology["groups"]]
        known = {node[:2] for group in self._groups for node in group}
        # Whoever names a proxy, or another address than the cluster's own, means to go that way.
        self._direct = all(node[:2] in known for node in given)
        self._services = topology["services"]
        self._turns = [0] * len(self._groups)
        self._shunned_until: dict[SplitResult, float] = {}

    def group(self, request: Mapping[str, Any]) -> int | None:
        """None if the request has no key, or one that its node will refuse."""
        key = self.key_of(request)
        if key is None or not self._direct:
            return None
        service = self._services[request["service"]]
        try:
            shard = zlib.crc32(key.partition("/")[0].encode()) % service["partitions"]
        except UnicodeError:
            return None
        return int(service["firstPartition"] + shard)

    def key_of(self, request: Mapping[str, Any]) -> str | None:
        try:
            key_fields = self._services[request["service"]]["keyFields"]
            return str(request["input"][key_fields[request["handler"]]] if "handler" in request else request["key"])
        except (KeyError, TypeError):
            return None

    def leader(self, group: int) -> SplitResult | None:
        """None if all its replicas have failed lately."""
        replicas = self._groups[group]
        for _ in replicas:
            node = replicas[self._turns[group] % len(replicas)]
            if self._shunned_until.get(node, 0) <= time.monotonic():
                return node
            self._turns[group] += 1
        return None

    def misled(self, group: int, node: SplitResult) -> None:
        """The node passed a request on, so the next replica is tried."""
        if self.leader(group) == node:
            self._turns[group] += 1

    def failed(self, node: SplitResult) -> None:
        self._shunned_until[node] = time.monotonic() + _SHUN_SECONDS
