"""The receipts that a session cites."""

import logging
import time
from collections.abc import Hashable, Sequence
from typing import NamedTuple

_MAX_RECEIPTS = 256
# Leaves room in a request for the write itself.
_MAX_BYTES = 4 * 1024 * 1024
# The cluster's clock judges a receipt's age, and may be ahead of this one.
_LIFETIME = 23 * 3600


class _Read(NamedTuple):
    source: Hashable
    shown: str
    receipt: str
    at: float


class Citations:
    """The latest of each source, and earlier ones while their number, size or age cannot stop a write."""

    def __init__(self) -> None:
        self._latest: dict[Hashable, _Read] = {}
        self._earlier: list[_Read] = []
        self._refused: set[str] = set()
        self._warned = False

    def add(self, source: Hashable, shown: str, receipt: str) -> None:
        last = self._latest.pop(source, None)
        self._latest[source] = _Read(source, shown, receipt, time.time())
        repeated = any((read.source, read.shown) == (source, shown) for read in self._earlier)
        if last and not (last.shown == shown and repeated):
            self._earlier.append(last)
        # Only now, so that a write which is merely repeated is refused again.
        self._earlier = [read for read in self._earlier if read.receipt not in self._refused]
        self._refused.discard(receipt)
        self._trim()

    def refused(self, receipts: Sequence[str]) -> None:
        """One of these is stale. From the next read on, none is cited that has been read again."""
        self._refused = set(receipts)

    def receipts(self) -> list[str]:
        self._trim()
        return self._all()

    def _all(self) -> list[str]:
        return [read.receipt for read in (*self._earlier, *self._latest.values())]

    def _trim(self) -> None:
        """The oldest go first, but the first read of each source goes last."""
        oldest = time.time() - _LIFETIME
        earlier = self._earlier = [read for read in self._earlier if read.at >= oldest]
        while earlier and (len(self._all()) > _MAX_RECEIPTS or sum(map(len, self._all())) > _MAX_BYTES):
            first: dict[Hashable, int] = {}
            later = (i for i, read in enumerate(earlier) if first.setdefault(read.source, i) != i)
            del earlier[next(later, 0)]
            if not self._warned:
                self._warned = True
                logging.getLogger("unpick").warning(
                    "A session has no room to cite all that it has read again, so a repair will not ask about"
                    " writes that rest on the oldest. Begin unrelated work with a new session."
                )
