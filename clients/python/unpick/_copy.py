"""What one read of a session showed of a row, and what the session's own saves made of that."""

import base64
import re
from collections.abc import Mapping, Sequence
from typing import Any

from . import _json


class RowCopy:
    def __init__(self, select: Sequence[str], fields: Mapping[str, Any], receipt: str = ""):
        self.select = select
        self.deleted = False
        self._receipt = receipt
        self._applied: set[str] = set()
        self._edited = False
        # By field, what a later read has shown, if that is not what it has.
        self.reread: dict[str, Mapping[str, Any]] = {}
        # The keys of the saves whose outcome was unknown, and of the last save.
        self._doubted: set[str] = set()
        self._last_saved = ""
        # More than one after a save whose outcome is unknown.
        self._possible = [_snapshot(fields)]

    def covers(self, fields: Mapping[str, Any]) -> bool:
        return not self.select or set(fields) <= set(self.select)

    def left(self) -> list[dict[str, Any]]:
        return self._possible if self._edited else []

    def rows(self) -> list[dict[str, Any]]:
        return self._possible

    def read_again(self, select: Sequence[str], fields: Mapping[str, Any]) -> None:
        """A field that a save in doubt may yet change is written whatever was read."""
        own = self._possible[0]
        certain = (name for name in select if not any(_differ(own, row, name) for row in self._possible))
        changed = [name for name in certain if name in self.reread or _differ(own, fields, name)]
        self.reread.update(dict.fromkeys(changed, _snapshot(fields)))

    def inserted(self, fields: Mapping[str, Any], action: str | None) -> None:
        """The caller's copy is now the row that it has read, or the one that it has inserted since.

        `action` is None if the outcome is unknown. On a row that was still there, it was rejected.
        """
        if int(action.split("-")[1]) <= _clock_of(self._receipt) if action else not self.deleted:
            return
        if action in self._applied:
            return  # It was repeated under its key.
        if action:
            self._applied.add(action)
        new = {name: value for name, value in _snapshot(fields).items() if not self.select or name in self.select}
        self._possible = list({_json.dumps(row): row for row in (*self._possible, new)}.values())
        self._edited |= len(self._possible) > 1
        self.reread.clear()

    def overlap(self, fields: Mapping[str, Any], before: Sequence[Mapping[str, Any]]) -> None:
        """Takes in what a save changed, which may have come before this read or after it."""
        now = _snapshot(fields)
        changed = {name for was in before for name in (*was, *now) if _differ(was, now, name)}
        changed &= set(self.select or changed)
        new = {name: now[name] for name in changed if name in now}
        rows = [{**{name: row[name] for name in row if name in now or name not in changed}, **new} for row in self._possible]
        self._possible = list({_json.dumps(row): row for row in (*self._possible, *rows)}.values())
        self._edited |= len(self._possible) > 1

    def apply(self, fields: Mapping[str, Any], key: str, clear: Sequence[str] | None, action: str | None) -> None:
        """Takes in a save. `clear` is None for all fields, and `action` if the outcome is unknown."""
        if action in self._applied:
            return  # It was repeated under its key.

        def after(row: dict[str, Any]) -> dict[str, Any]:
            kept = {name: value for name, value in row.items() if clear is not None and name not in clear}
            return {**kept, **_snapshot(fields)}

        for name, seen in list(self.reread.items()):
            if (clear is None or name in clear) and (action or _differ(seen, fields, name)):
                del self.reread[name]
        # The answer to a repeat may be about a save from before the last.
        overtaken = key in self._doubted and key != self._last_saved
        if not overtaken:
            self._last_saved = key
        if action is None:
            self._doubted.add(key)
        else:
            self._applied.add(action)
            self._doubted.discard(key)
        if action is None or overtaken:
            rows = [*self._possible, after(self._possible[-1])]
        else:
            rows = [after(row) for row in self._possible]
        self._possible = list({_json.dumps(row): row for row in rows}.values())
        self._edited = True


def _clock_of(receipt: str) -> int:
    """A receipt begins with varints: format, partition, table, twice its key's length, that key, and its clock."""
    found = re.finditer(rb"[\x80-\xff]*[\x00-\x7f]", base64.urlsafe_b64decode(receipt[:2048] + "=="))
    numbers = [sum((byte & 0x7F) << 7 * at for at, byte in enumerate(each[0])) for each in found]
    return numbers[4 + numbers[3] // 2]


def _differ(one: Mapping[str, Any], other: Mapping[str, Any], name: str) -> bool:
    return (name in one, one.get(name)) != (name in other, other.get(name))


def _snapshot(fields: Mapping[str, Any]) -> dict[str, Any]:
    """The caller goes on changing its own."""
    copy: dict[str, Any] = _json.loads(_json.dumps(fields).encode())
    return copy
