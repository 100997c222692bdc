"""The client and its sessions."""

import secrets
import time
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Literal
from urllib.parse import urlencode

from . import _json
from ._citations import Citations, Obstacle
from ._connection import Connection, Refused
from ._copy import RowCopy
from ._operator import Operator

# No write that cites this is saved.
_UNVERIFIABLE = "A" * 32


@dataclass(frozen=True)
class Saved:
    """An acknowledged action, and its handler's answer if it gave one."""

    action: str
    answer: Any = None


def _new_key() -> str:
    """After a restore, the date shows that its request is no repeat of a lost one."""
    return f"@{int(time.time())}.{secrets.token_urlsafe(12)}"


@contextmanager
def _if_in_doubt(then: Callable[[], None]) -> Iterator[None]:
    """Calls the function if a write fails, and may still have been saved."""
    try:
        yield
    except Refused as refused:
        if refused.problem == "unavailable":
            then()
        raise
    except BaseException as failure:
        # An interrupt or a signal's timeout leaves the outcome unknown. A row that is no JSON was never sent.
        if not isinstance(failure, TypeError | ValueError):
            then()
        raise


class Client:
    """One principal's way into a cluster. Threads and forked processes may share it.

    Set `token` to renew it.
    Retryable refusals and failed nodes are retried for `deadline` seconds, then raise `Refused`.
    """

    def __init__(
        self, urls: Sequence[str], token: str, *, ca_file: str | None = None, deadline: float = 30
    ):
        self.token = token
        self._connection = Connection([urls] if isinstance(urls, str) else urls, ca_file, deadline)

    def session(self) -> "Session":
        """Starts one piece of work, whose writes cite all that it has read."""
        return Session(self)

    def operator(self) -> Operator:
        return Operator(self)

    def feed(self, service: str, cursor: str | None = None) -> Iterator[dict[str, Any]]:
        """The pages of a service's change feed, without end. It pauses whenever it has caught up."""
        while True:
            page = self._read("/v1/feed", {"service": service, "cursor": cursor})
            cursor, more = page["cursor"], page["more"]
            yield page
            if not more:
                time.sleep(0.2)

    def schema(self) -> dict[str, Any]:
        schema: dict[str, Any] = self._read("/v1/schema")
        return schema

    def decisions(self) -> Iterator[dict[str, Any]]:
        """This principal's actions that await a decision."""
        query = {"principal": self._read("/v1/whoami")["principal"]}
        while True:
            page = self._read("/v1/decisions?" + urlencode(query))
            yield from page["items"]
            if "next" not in page:
                return
            query["cursor"] = page["next"]

    def decide(
        self,
        decision: Mapping[str, Any],
        choice: Literal["keep", "undo", "replace", "rerun"],
        reason: str,
        input: Mapping[str, Any] | None = None,
    ) -> int | None:
        """Answers a decision as it was listed. Returns the repair that applies the answer."""
        order = {"choice": choice, "reason": reason, "ids": [decision["id"]], "input": input}
        decided = self._write("/v1/decisions", {**order, "seen": decision["seen"]}, None)
        repair: int | None = decided.get("repair")
        return repair

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, path: str, body: object = None) -> Any:
        return self._connection.request(self.token, path, body)

    def _order(self, path: str, body: Mapping[str, Any]) -> Any:
        return self._connection.request(self.token, path, body, _new_key())

    def _write(self, path: str, body: Mapping[str, Any], key: str | None) -> Any:
        key = key or _new_key()
        return self._connection.request(self.token, path, {**body, "idempotencyKey": key}, key)


class Session:
    """One piece of work, for one thread. Each write cites every row and answer seen so far.

    A value that it has read again stays cited. After a "stale-receipt" refusal,
    read again and reconsider.
    """

    def __init__(self, client: Client):
        self._client = client
        self._citations = Citations()
        # By row, and then by the fields selected, in the order of reading.
        self._copies: dict[tuple[str, str, str], dict[Hashable, RowCopy]] = {}
        # By row, fields and key, the saves that may have been saved: their base, and what that held then.
        self._doubted: dict[Hashable, tuple[RowCopy, list[dict[str, Any]]]] = {}

    @property
    def receipts(self) -> list[str]:
        return self._citations.receipts()

    def get(self, service: str, table: str, key: str, *select: str) -> dict[str, Any] | None:
        """The named fields, or all of them. None if the row does not exist."""
        request = {"service": service, "table": table, "key": key, "select": select}
        found = self._client._read("/v1/get", request)
        fields: dict[str, Any] | None = found["fields"]
        self._citations.add((service, table, key, select), found["receipt"])
        self._citations.made_again((service, table, key))
        if fields is not None:
            copies = self._copies.setdefault((service, table, key), {})
            copies.pop(select, None)
            for copy in copies.values():
                copy.read_again(select, fields)
            copies[select] = RowCopy(select, fields, found["receipt"])
        return fields

    def invoke(
        self, service: str, handler: str, input: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        return self._write("invoke", idempotency_key, service=service, handler=handler, input=input)

    def set(
        self,
        service: str,
        table: str,
        key: str,
        fields: Mapping[str, Any],
        *,
        clear: Sequence[str] = (),
        idempotency_key: str = "",
    ) -> Saved:
        """Writes the named fields of a row that exists, and makes those in `clear` absent."""
        return self._write("set", idempotency_key, service=service, table=table, key=key, fields=fields, clear=clear)

    def insert(
        self, service: str, table: str, key: str, row: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        def apply(action: str | None = None) -> None:
            for copy in self._copies.get((service, table, key), {}).values():
                copy.inserted(row, action)

        with _if_in_doubt(apply):
            saved = self._write("insert", idempotency_key, service=service, table=table, key=key, fields=row)
        apply(saved.action)
        return saved

    def upsert(
        self, service: str, table: str, key: str, fields: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        """Writes the named fields, and first creates the row if it does not exist."""
        return self._write("upsert", idempotency_key, service=service, table=table, key=key, fields=fields)

    def save(
        self, service: str, table: str, key: str, row: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        """Writes what differs from the whole row as this session last read or saved it."""
        copies = self._copies.get((service, table, key), {}).values()
        # The cluster compares it with the latest read of all that is saved.
        base = next((copy for copy in reversed(copies) if copy.covers(row)), RowCopy((), {}))
        left = {"left": base.left(), "reread": sorted(base.reread)} if base.left() else {}
        idempotency_key = idempotency_key or _new_key()
        name = (service, table, key, _json.dumps(row), idempotency_key)
        first = self._doubted.get(name)
        # A repeat means what it first meant, whatever has been read since.
        reread = first is not None and first[0] not in copies
        base, before = first if first and reread else (base, base.rows())
        if reread:
            left = {"left": before}

        # Only a save shows the caller's copy of the row. Other edits leave that copy as it was.
        def apply(action: str | None) -> None:
            self._doubted.pop(name, None)
            if action is None:
                self._doubted[name] = (base, before)
            for copy in copies:
                if reread:
                    copy.overlap(row, before)
                else:
                    copy.apply(row, idempotency_key, base.select or None, action)

        self._cite(service, key)  # If that fails, the save is not in doubt.
        with _if_in_doubt(lambda: apply(None)):
            saved = self._write("save", idempotency_key, service=service, table=table, key=key, fields=row, **left)
        apply(saved.action)
        return saved

    def delete(self, service: str, table: str, key: str, *, idempotency_key: str = "") -> Saved:
        for copy in self._copies.get((service, table, key), {}).values():
            copy.deleted = True
        return self._write("delete", idempotency_key, service=service, table=table, key=key)

    def _cite(self, service: str, key: str, content: str = "") -> tuple[list[str], Obstacle | None]:
        """Also gives any refusal for stale reads, which stop neither a query nor the repeat of a saved write."""

        def bundle(receipts: list[str]) -> str:
            request = {"service": service, "key": key, "receipts": receipts}
            return str(self._client._write("/v1/cite", request, None)["receipt"])

        try:
            return self._citations.for_write(content, bundle), None
        except Obstacle as obstacle:
            return [_UNVERIFIABLE], obstacle
        except Refused as refused:
            refused.idempotency_key = None  # The write itself was not sent.
            raise

    def _write(self, op: str, idempotency_key: str, **request: Any) -> Saved:
        content = _json.dumps(request)
        # The rejection of an edit tells of its row.
        subject = content if op == "invoke" else (request["service"], request["table"], request["key"])
        cited, obstacle = self._cite(request["service"], self._client._connection.key_of(request) or "reads", content)
        try:
            saved = self._client._write(f"/v1/{op}", {**request, "receipts": cited}, idempotency_key)
        except Refused as refused:
            if refused.problem == "stale-receipt":
                for sent, told in obstacle.refusals if obstacle else [(cited, refused)]:
                    self._citations.refused(sent, told)
                self._citations.cannot_repeat(content)
                if obstacle:
                    told.idempotency_key = refused.idempotency_key
                    raise told from None
            elif refused.receipt:
                self._citations.add_answer(subject, refused.receipt)
            raise
        if "receipt" in saved:
            self._citations.add_answer(subject, saved["receipt"])
        else:  # So it was no query, and its reads were found sound.
            self._citations.accepted(content)
        return Saved(saved["action"], saved.get("answer"))
