"""An operator's orders, and what an operator or auditor can read."""

import time
from collections.abc import Iterator, Mapping
from datetime import datetime
from typing import TYPE_CHECKING, Any
from urllib.parse import urlencode

if TYPE_CHECKING:
    from ._client import Client

Repair = dict[str, Any]
_MOVING = ("waiting", "drafting", "applying", "stopping")

_NO_LIMIT = 2**31 - 1


class PartlyDecided(Exception):
    """An order has left `remaining` of a group's decisions open. Wait for its `repair`, if any, and decide again."""

    def __init__(self, repair: int | None, remaining: int, why: str):
        super().__init__(repair, remaining, why)
        self.repair = repair
        self.remaining = remaining
        self.why = why

    def __str__(self) -> str:
        return f"{self.remaining} of the group's decisions are still open: {self.why}"


class Operator:
    """Orders answer with their repair at once, as the HTTP API gives it. A name may be a label, as "model=v7"."""

    def __init__(self, client: "Client"):
        self._client = client

    def revoke(
        self,
        *names: str,
        reason: str,
        since: datetime | None = None,
        until: datetime | None = None,
        service: str | None = None,
        handler: str | None = None,
        key_prefix: str | None = None,
        apply: bool = False,
    ) -> Repair:
        """Blocks the names, and plans their repair. Times need a zone."""
        times = {"since": since and since.isoformat(), "until": until and until.isoformat()}
        only = {"service": service, "handler": handler, "keyPrefix": key_prefix}
        targets = [{"principal": name, **times, **only} for name in names]
        return self.order("revocations", reason, targets=targets, apply=apply)

    def unblock(self, *names: str, reason: str) -> Repair:
        return self.order("unblocks", reason, principals=names)

    def reinstate(self, *names: str, reason: str, apply: bool = False) -> Repair:
        return self.order("reinstatements", reason, principals=names, apply=apply)

    def apply(self, plan: Repair, reason: str, *, outside_limit: int | None) -> Repair:
        """Approves a plan as it was read, for at most so many outside effects. None is any number."""
        seen = {"ordersSeen": len(plan["orders"]), "draftSeen": plan.get("draft")}
        limit = _NO_LIMIT if outside_limit is None else outside_limit
        return self.order(f"repairs/{plan['id']}/apply", reason, outsideLimit=limit, **seen)

    def discard(self, plan: Repair, reason: str) -> Repair:
        return self.order(f"repairs/{plan['id']}/discard", reason, ordersSeen=len(plan["orders"]))

    def stop(self, repair: Repair, reason: str) -> Repair:
        return self.order(f"repairs/{repair['id']}/stop", reason)

    def repair(self, id: int) -> Repair:
        repair: Repair = self.get(f"repairs/{id}")
        return repair

    def repairs(self) -> Iterator[Repair]:
        """Newest first."""
        before = None
        while page := self.get("repairs", before=before)["repairs"]:
            yield from page
            before = page[-1]["id"]

    def wait(self, id: int, timeout: float = 600) -> Repair:
        """Returns a repair once it is planned, needs approval, or has ended."""
        give_up = time.monotonic() + timeout
        while (repair := self.repair(id))["state"] in _MOVING:
            if time.monotonic() > give_up:
                raise TimeoutError(f"Repair {id} is still {repair['state']}")
            time.sleep(0.1)
        return repair

    def decision_groups(self, plan: int | None = None) -> list[dict[str, Any]]:
        """Everybody's open decisions, or those that a plan would raise, by cause."""
        groups: list[dict[str, Any]] = self.get("decisions/groups", plan=plan)
        return groups

    def decide(self, group: Mapping[str, Any], choice: str, reason: str, *, plan: int | None = None) -> int | None:
        """Answers a group as it was listed. Returns the repair that carries the answer out, or raises `PartlyDecided`."""
        order = {"group": group["id"], "seen": group["seen"], "choice": choice, "reason": reason, "plan": plan}
        decided = self._client._write("/v1/decisions", order, None)
        repair: int | None = decided.get("repair")
        if decided["remaining"] or decided.get("refusal"):
            raise PartlyDecided(repair, decided["remaining"], decided.get("refusal") or "they did not fit into one order")
        return repair

    def get(self, path: str, **query: object) -> Any:
        """Reads any endpoint below /v1/, such as "repairs/7/summary"."""
        given = {name: str(it).lower() if isinstance(it, bool) else it for name, it in query.items() if it is not None}
        return self._client._read(f"/v1/{path}?{urlencode(given)}")

    def order(self, path: str, reason: str, **members: object) -> dict[str, Any]:
        """Gives any order below /v1/, such as "patches". It takes effect once, however often it is retried."""
        answer: dict[str, Any] = self._client._order(f"/v1/{path}", {"reason": reason, **members})
        return answer
