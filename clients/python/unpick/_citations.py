"""The receipts that a session cites."""

import time
from collections.abc import Callable, Hashable, Iterator, Sequence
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
    # What to read again before it may go, if it is stale.
    sources: frozenset[Hashable]
    is_bundle: bool = False


class _Stale(NamedTuple):
    """It goes, or is renewed, at the first read after which nothing is left to read again."""

    unread: set[Hashable]
    renewed: str | None


class Obstacle(Exception):
    """Stale reads that were met before a request was sent. A query outlives them, and then its caller is not told."""

    def __init__(self, refusals: list[tuple[list[str], Refused]]):
        self.refusals = refusals


class Citations:
    """The latest read of each row. Earlier reads and answers are bundled for room, or before they expire.

    One goes only once a refusal has named it, and it has been made again.
    """

    def __init__(self) -> None:
        self._latest: dict[Hashable, _Read] = {}
        self._earlier: list[_Read] = []
        self._earlier_chars = 0
        self._refused: dict[str, _Stale] = {}
        self._retried: set[Hashable] = set()
        self._has_overflowed = False

    def add(self, source: Hashable, receipt: str) -> None:
        last = self._latest.pop(source, None)
        self._latest[source] = _Read(receipt, time.time(), frozenset([source]))
        if last and last.receipt != receipt:
            self._earlier.append(last)
            self._earlier_chars += len(last.receipt)
        self.made_again(source)

    def add_answer(self, source: Hashable, receipt: str) -> None:
        """No save needs it, so it can be bundled at once."""
        self.made_again(source)
        self._earlier.append(_Read(receipt, time.time(), frozenset([source])))
        self._earlier_chars += len(receipt)

    def made_again(self, source: Hashable) -> None:
        if self._refused:  # Only now, so that a write which is merely repeated is refused again.
            self._release(source)
        while self._earlier_chars > _MAX_KEPT_CHARS:
            self._earlier_chars -= len(self._earlier.pop(0).receipt)
            self._has_overflowed = True

    def _release(self, source: Hashable) -> None:
        for stale in self._refused.values():
            stale.unread.discard(source)
        due = {receipt: stale.renewed for receipt, stale in self._refused.items() if not stale.unread}
        kept = []
        for read in self._earlier:
            if read.receipt in due:
                self._refused.pop(read.receipt, None)
            if receipt := due.get(read.receipt, read.receipt):
                kept.append(read._replace(receipt=receipt))
        self._keep(kept)

    def refused(self, sent: Sequence[str], refusal: Refused) -> None:
        """The caller is told of it. One that has no list could be for any of the receipts that were sent."""
        named = refusal.stale
        stale = dict.fromkeys(sent) if named is None else {sent[each["index"]]: each.get("renewed") for each in named}
        for read in self._all():
            if read.receipt in stale:
                self._mark(read, stale[read.receipt])

    def cannot_repeat(self, source: Hashable) -> None:
        """It was refused as stale, so it is a write, and other reads may keep it from being made again."""
        if any(source in stale.unread for stale in self._refused.values()):
            self._retried.add(source)

    def accepted(self, source: Hashable) -> None:
        """A write has been saved with all that `for_write` gave it."""
        # A bundle that it left out still waits for its other writes, and not for this one again.
        unchecked = {read.receipt for read in self._left_out_of(source)}
        self.made_again(source)
        self._refused = {receipt: stale for receipt, stale in self._refused.items() if receipt in unchecked}
        self._retried.clear()

    def _mark(self, read: _Read, renewed: str | None) -> None:
        known = self._refused.get(read.receipt)
        self._refused[read.receipt] = _Stale(known.unread if known else set(read.sources), renewed)

    def _all(self) -> list[_Read]:
        return self._earlier + list(self._latest.values())

    def receipts(self) -> list[str]:
        return [read.receipt for read in self._all()]

    def for_write(self, source: Hashable, bundle: Callable[[list[str]], str]) -> list[str]:
        """The function has the cluster give one receipt for several.

        A write that asks again for an answer which a refusal has named does not rest on that.
        """
        aside = self._left_out_of(source)
        renewed = [receipt for read in aside if (receipt := self._refused[read.receipt].renewed)]
        self._keep([read for read in self._earlier if read not in aside])
        try:
            self._make_room(bundle, _MAX_RECEIPTS - len(renewed))
            return renewed + self.receipts()
        finally:
            self._keep(aside + self._earlier)

    def _left_out_of(self, source: Hashable) -> list[_Read]:
        """What a repeat does not cite: its own stale answers, and those of the retried calls."""
        stale = [read for read in self._earlier if read.receipt in self._refused]
        if not any(source in read.sources for read in stale):
            return []
        return [read for read in stale if self._refused[read.receipt].unread <= self._retried | {source}]

    def _make_room(self, bundle: Callable[[list[str]], str], most: int) -> None:
        if self._has_overflowed:
            detail = "This session has read more since its last write than it can cite."
            raise Refused("too-large", detail + " Begin a new one, and read again what this write rests on", False)
        if _older(self._earlier, _LIFETIME):
            expired = [read.receipt for read in _older(self._all(), _LIFETIME)]
            detail = "This session has read values that are too old to cite. Read again, and rely on none of them"
            raise Obstacle([(expired, Refused("stale-receipt", detail, False))])
        # It goes on past a stale bundle, so that one refusal finds the stale reads of them all.
        set_aside: list[_Read] = []
        stale = []
        try:
            for members in self._bundles(most):
                sent = [read.receipt for read in members]
                sources = frozenset(each for read in members for each in read.sources)
                try:
                    made = [_Read(bundle(sent), time.time(), sources, True)]
                except Refused as refused:
                    if refused.problem != "stale-receipt":
                        raise
                    stale.append((sent, refused))
                    made = []
                    set_aside += members
                bundled = set(members)
                self._keep([read for read in self._earlier if read not in bundled] + made)
        finally:
            self._keep(set_aside + self._earlier)
        if stale:
            raise Obstacle(stale)

    def _bundles(self, most: int) -> Iterator[list[_Read]]:
        """Each must have left the earlier reads before the next is asked for."""
        if _older(self._earlier, _LIFETIME / 2):  # A bundle's receipt lasts a day from now.
            while ageing := _older(self._earlier, _LIFETIME / 4):
                yield _fitting(ageing)
        room = _MAX_CHARS - sum(len(each.receipt) for each in self._latest.values())
        while len(self._earlier) + len(self._latest) > most or self._earlier_chars > room:
            if not (members := self._older_half()):
                return
            yield members

    def _older_half(self) -> list[_Read]:
        """Bundles are bundled last, which keeps their chains short."""
        reads = [read for read in self._earlier if not read.is_bundle]
        if len(self._earlier) == 1:
            return reads
        if len(reads) < 2 or 2 * len(reads) < len(self._earlier):
            reads = self._earlier
        return _fitting(reads[: max(len(reads) // 2, 2)])

    def _keep(self, earlier: list[_Read]) -> None:
        self._earlier = earlier
        self._earlier_chars = sum(len(read.receipt) for read in earlier)


def _fitting(reads: list[_Read]) -> list[_Read]:
    members = reads[:_MAX_RECEIPTS]
    while len(members) > 1 and sum(len(read.receipt) for read in members) > _MAX_CHARS:
        members.pop()
    return members


def _older(reads: list[_Read], seconds: float) -> list[_Read]:
    oldest = time.time() - seconds
    return [read for read in reads if read.at < oldest]
