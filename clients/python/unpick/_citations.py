"""The receipts that a session cites."""

import time
from collections.abc import Callable, Hashable, Sequence
from typing import NamedTuple

from ._connection import Refused

_MAX_RECEIPTS = 256
# Leaves room in a request for the write itself.
_MAX_CHARS = 4 * 1024 * 1024
# A session that only reads would otherwise fill the memory.
_MAX_KEPT_CHARS = 32 * 1024 * 1024
# The cluster's clock judges a receipt's age, and may be ahead of this one.
_LIFETIME = 23 * 3600


class _Read(NamedTuple):
    receipt: str
    at: float
    is_bundle: bool = False


class _Latest(NamedTuple):
    """Of a run of reads that showed the same, only the first and the last are cited."""

    read: _Read
    shown: str
    is_repeat: bool


class Citations:
    """The latest of each source, and earlier ones, which are bundled when a write has no room for them."""

    def __init__(self) -> None:
        self._latest: dict[Hashable, _Latest] = {}
        self._earlier: list[_Read] = []
        self._earlier_chars = 0
        self._refused: set[str] = set()
        self._lost_until = 0.0

    def add(self, source: Hashable, shown: str, receipt: str) -> None:
        last = self._latest.pop(source, None)
        same = last is not None and last.shown == shown
        self._latest[source] = _Latest(_Read(receipt, time.time()), shown, same)
        if last and not (same and last.is_repeat):
            self._earlier.append(last.read)
            self._earlier_chars += len(last.read.receipt)
        if self._refused:
            # Only now, so that a write which is merely repeated is refused again.
            self._keep([read for read in self._earlier if read.receipt not in self._refused])
            self._refused &= {each.read.receipt for each in self._latest.values()} - {receipt}
        while self._earlier and (self._earlier_chars > _MAX_KEPT_CHARS or _is_expired(self._earlier[0])):
            oldest = self._earlier.pop(0)
            self._earlier_chars -= len(oldest.receipt)
            self._lost_until = max(self._lost_until, oldest.at + _LIFETIME)

    def refused(self, receipts: Sequence[str]) -> None:
        """One of these is stale. From the next read on, none is cited that has been read again."""
        self._refused = set(receipts)

    def receipts(self) -> list[str]:
        return [read.receipt for read in self._earlier] + [each.read.receipt for each in self._latest.values()]

    def make_room(self, bundle: Callable[[list[str]], str]) -> None:
        """The function has the cluster give one receipt for several."""
        if time.time() < self._lost_until:
            detail = "This session has read more since its last write than it can cite."
            raise Refused("too-large", detail + " Begin a new one, and read again what this write rests on", False)
        self._keep([read for read in self._earlier if not _is_expired(read)])
        room = _MAX_CHARS - sum(len(each.read.receipt) for each in self._latest.values())
        while len(self._earlier) + len(self._latest) > _MAX_RECEIPTS or self._earlier_chars > room:
            members = self._next_bundle()
            if not members:
                return
            made = _Read(bundle([read.receipt for read in members]), max(read.at for read in members), True)
            bundled = set(members)
            self._keep([read for read in self._earlier if read not in bundled] + [made])

    def _next_bundle(self) -> list[_Read]:
        """The older half. Bundles are bundled last, since each read in one lasts as long as its latest."""
        reads = [read for read in self._earlier if not read.is_bundle]
        if len(self._earlier) == 1:
            return reads
        if len(reads) < 2 or 2 * len(reads) < len(self._earlier):
            reads = self._earlier
        members = reads[: min(max(len(reads) // 2, 2), _MAX_RECEIPTS)]
        while len(members) > 1 and sum(len(read.receipt) for read in members) > _MAX_CHARS:
            members.pop()
        return members

    def _keep(self, earlier: list[_Read]) -> None:
        self._earlier = earlier
        self._earlier_chars = sum(len(read.receipt) for read in earlier)


def _is_expired(read: _Read) -> bool:
    return read.at < time.time() - _LIFETIME
