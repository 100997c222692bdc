"""The client and its sessions."""

import secrets
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal
from urllib.parse import urlencode

from . import _json
from ._connection import Connection, Refused
from ._copy import RowCopy


@dataclass(frozen=True)
class Saved:
    """An acknowledged action, and its handler's answer if it gave one."""

    action: str
    answer: Any = None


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
        choice: Literal["keep", "undo", "replace"],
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

    def _write(self, path: str, body: Mapping[str, Any], key: str | None) -> Any:
        key = key or secrets.token_urlsafe(12)
        return self._connection.request(self.token, path, {**body, "idempotencyKey": key}, key)


class Session:
    """One piece of work, for one thread. Each write cites every row and answer seen so far.

    Of reads that showed the same, it keeps the first and the latest. After a "stale-receipt"
    refusal, start a new session, read again and reconsider.
    """

    def __init__(self, client: Client):
        self._client = client
        self._receipts: dict[Hashable, str] = {}
        # By row, and then by the fields selected, in the order of reading.
        self._copies: dict[tuple[str, str, str], dict[Hashable, RowCopy]] = {}

    @property
    def receipts(self) -> list[str]:
        return list(self._receipts.values())

    def get(self, service: str, table: str, key: str, *select: str) -> dict[str, Any] | None:
        """The named fields, or all of them. None if the row does not exist."""
        request = {"service": service, "table": table, "key": key, "select": select}
        found = self._client._read("/v1/get", request)
        fields: dict[str, Any] | None = found["fields"]
        sight = (service, table, key, select, _json.dumps(fields))
        self._remember((sight, "again") if sight in self._receipts else sight, found["receipt"])
        if fields is not None:
            copies = self._copies.setdefault((service, table, key), {})
            copies.pop(select, None)
            copies[select] = RowCopy(select, fields)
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
        return self._edit("set", (service, table, key), idempotency_key, clear, fields=fields, clear=clear)

    def insert(
        self, service: str, table: str, key: str, row: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        return self._edit("insert", (service, table, key), idempotency_key, None, fields=row)

    def upsert(
        self, service: str, table: str, key: str, fields: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        """Writes the named fields, and first creates the row if it does not exist."""
        return self._edit("upsert", (service, table, key), idempotency_key, (), fields=fields)

    def save(
        self, service: str, table: str, key: str, row: Mapping[str, Any], *, idempotency_key: str = ""
    ) -> Saved:
        """Writes what differs from the whole row as this session last read it, and has edited it since."""
        copies = self._copies.get((service, table, key), {}).values()
        # The cluster compares it with the latest read of all that is saved.
        base = next((copy for copy in reversed(copies) if copy.covers(row)), RowCopy((), {}))
        left = {"left": base.left()} if base.left() else {}
        return self._edit("save", (service, table, key), idempotency_key, base.select or None, fields=row, **left)

    def delete(self, service: str, table: str, key: str, *, idempotency_key: str = "") -> Saved:
        return self._edit("delete", (service, table, key), idempotency_key, None)

    def _edit(
        self, op: str, row: tuple[str, str, str], idempotency_key: str, removed: Sequence[str] | None, **request: Any
    ) -> Saved:
        def apply(action: str | None) -> None:
            for copy in self._copies.get(row, {}).values():
                copy.apply(request.get("fields", {}), removed, action)

        service, table, key = row
        try:
            saved = self._write(op, idempotency_key, service=service, table=table, key=key, **request)
        except Refused as refused:
            if refused.problem == "unavailable":
                apply(None)
            raise
        apply(saved.action)
        return saved

    def _write(self, op: str, idempotency_key: str, **request: object) -> Saved:
        body = {**request, "receipts": self.receipts}
        saved = self._client._write(f"/v1/{op}", body, idempotency_key)
        if "receipt" in saved:
            self._remember(saved["action"], saved["receipt"])
        return Saved(saved["action"], saved.get("answer"))

    def _remember(self, source: Hashable, receipt: str) -> None:
        self._receipts.pop(source, None)
        self._receipts[source] = receipt
