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
        direct = all(node[:2] in known for node in given)
        self._services = topology["services"] if direct else {}
        self._turns = [0] * len(self._groups)
        self._shunned_until: dict[SplitResult, float] = {}

    def group(self, request: Mapping[str, Any]) -> int | None:
        """None if the request has no key, or one that its node will refuse."""
        try:
            service = self._services[request["service"]]
            if "handler" in request:
                key = request["input"][service["keyFields"][request["handler"]]]
            else:
                key = request["key"]
            shard = zlib.crc32(str(key).partition("/")[0].encode()) % service["partitions"]
        except (KeyError, TypeError, UnicodeError):
            return None
        return int(service["firstPartition"] + shard)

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
