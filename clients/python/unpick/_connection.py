"""Sends one request to whichever node answers, until it has a final answer."""

import http.client
import os
import random
import selectors
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import SplitResult, urlsplit

from . import _json
from ._routes import Routes

_PROBLEM = "urn:unpick:problem:"
_ATTEMPT_SECONDS = 5.0
_FIRST_PAUSE_SECONDS = 0.01
_LONGEST_PAUSE_SECONDS = 0.5
_ROUTES_SECONDS = 30.0
_MOST_SOCKETS = 16

# The default one makes and closes a descriptor of its own each time.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

# A proxy, or a node with other keys, services or limits, can give these without a look at the
# idempotency key. They then say nothing of an earlier attempt. Nor does "revoked": a delayed
# attempt still runs once the block is lifted.
_MAY_PRECEDE_KEY = frozenset(
    ["bad-request", "unauthenticated", "forbidden", "not-found", "stale-receipt", "too-large", "revoked"]
)


class Refused(Exception):
    """A refusal. After "unavailable" a write may have been saved: repeat it under its key."""

    def __init__(self, problem: str, detail: str, retryable: bool, action: str | None = None):
        super().__init__(f"{problem}: {detail}")
        self.problem = problem
        self.detail = detail
        self.retryable = retryable
        self.action = action
        self.idempotency_key: str | None = None
        self.receipt: str | None = None
        self.stale: list[dict[str, Any]] | None = None
        self.did_nothing = False

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets it travel from a worker process to its parent."""
        return Refused, (self.problem, self.detail, self.retryable, self.action), self.__dict__


class _NotSent(Exception):
    """No connection to a node could be made, so it has not seen the request."""


class _Plain(http.client.HTTPConnection):
    """Sends a request's headers and body together, so that its node is woken once."""

    _unsent = b""

    def send(self, data: Any) -> None:
        self._unsent += data

    def getresponse(self) -> http.client.HTTPResponse:
        request, self._unsent = self._unsent, b""
        super().send(request)
        return super().getresponse()


class _Secure(_Plain, http.client.HTTPSConnection):
    pass


class Connection:
    """Stays with one node until that one fails, or turns out to pass requests on to their leaders.

    Each thread of each process has its own sockets.
    """

    def __init__(self, urls: Sequence[str], ca_file: str | None, deadline: float):
        self._nodes = [urlsplit(url) for url in urls]
        if not urls or any(n.scheme not in ("http", "https") or not n.hostname for n in self._nodes):
            raise ValueError(f"Give one or more addresses such as https://host:7100, not {urls}")
        self._tls = ssl.create_default_context(cafile=ca_file)
        self._deadline = deadline
        self._local = threading.local()
        self._turn = 0
        self._routes: Routes | None = None
        self._routes_due = 0.0

    def request(self, token: str, path: str, body: object = None, key: str | None = None) -> Any:
        """GETs, or POSTs if there is a body. A request that changes anything needs a key."""
        token = token.strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("A token is one line of ASCII")  # http.client would quote it.
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        if key and not (isinstance(body, Mapping) and "idempotencyKey" in body):
            headers["Idempotency-Key"] = key
        text = None if body is None else _json.dumps(body)
        give_up = time.monotonic() + self._deadline
        pause = _FIRST_PAUSE_SECONDS
        may_have_run = False
        distrusted = set()
        while True:
            turn = self._turn
            routes = self._routes
            group = routes.group(body) if routes and isinstance(body, Mapping) else None
            leader = routes.leader(group) if routes and group is not None else None
            node = leader or self._nodes[turn % len(self._nodes)]
            try:
                answer, forwarded = self._attempt(node, path, text, headers)
                if forwarded:
                    if routes and group is not None:
                        routes.misled(group, node)
                    self._refresh_routes(node, headers)
                return answer
            except _NotSent as failure:
                refusal = Refused("unavailable", str(failure), True)
                if isinstance(failure.__cause__, ssl.SSLCertVerificationError):
                    distrusted.add(node)
                    if distrusted >= set(self._nodes) and not may_have_run:
                        raise failure.__cause__ from None
            except Refused as refused:
                refusal = refused
                may_have_run |= refusal.problem == "unavailable" and not refusal.did_nothing
            if refusal.problem == "unavailable":
                self._hang_up(node)
                if routes and leader:
                    routes.failed(leader)
                else:
                    self._turn = turn + 1
            if not refusal.retryable or time.monotonic() + pause > give_up:
                inconclusive = refusal.retryable or refusal.problem in _MAY_PRECEDE_KEY
                unknown = key is not None and may_have_run and inconclusive
                final = Refused("unavailable", refusal.detail, True) if unknown else refusal
                final.idempotency_key = key
                raise final from None
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)

    def key_of(self, request: Mapping[str, Any]) -> str | None:
        """The key that picks its partition, as far as that is known."""
        return self._routes.key_of(request) if self._routes else request.get("key")

    def _refresh_routes(self, node: SplitResult, headers: dict[str, str]) -> None:
        """Without them requests only cost more, so a failure is left for the next time."""
        if time.monotonic() >= self._routes_due:
            self._routes_due = time.monotonic() + _ROUTES_SECONDS
            try:
                self._routes = Routes(self._attempt(node, "/v1/routes", None, headers)[0], self._nodes)
            except (Refused, _NotSent):
                self._hang_up(node)

    def _attempt(
        self, node: SplitResult, path: str, text: str | None, headers: dict[str, str]
    ) -> tuple[Any, bool]:
        """The answer, and whether the node had to pass the request on."""
        socket = self._socket(node)
        try:
            socket.request("GET" if text is None else "POST", path, text, headers)
            response = socket.getresponse()
            payload = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise Refused("unavailable", f"{node.netloc} did not answer: {error}", True) from error
        except BaseException:
            self._hang_up(node)  # Interrupted, with an answer still to come.
            raise
        if response.status == 200:
            return _json.loads(payload), "Unpick-Forwarded" in response.headers
        if response.getheader("Content-Type") != "application/problem+json":
            retryable = response.status >= 500 or response.status == 429
            detail = f"{node.netloc} answered with HTTP {response.status}"
            raise Refused("unavailable" if retryable else "bad-request", detail, retryable)
        problem = _json.loads(payload)
        name = problem["type"].removeprefix(_PROBLEM)
        refused = Refused(name, problem["detail"], problem["retryable"], problem.get("action"))
        refused.receipt = problem.get("receipt")
        refused.stale = problem.get("stale")
        refused.did_nothing = problem.get("didNothing", False)
        raise refused

    def _sockets(self) -> dict[SplitResult, http.client.HTTPConnection]:
        """This thread's. Those that came through a fork are the parent's, and are only closed."""
        sockets: dict[SplitResult, http.client.HTTPConnection]
        sockets = vars(self._local).setdefault("sockets", {})
        if getattr(self._local, "owner", None) != os.getpid():
            self._local.owner = os.getpid()
            self.close()
        return sockets

    def _socket(self, node: SplitResult) -> http.client.HTTPConnection:
        """A connected socket."""
        sockets = self._sockets()
        socket = sockets.pop(node, None)
        if socket is not None and _is_idle(socket):
            sockets[node] = socket
            return socket
        if socket is not None:
            socket.close()
        if len(sockets) >= _MOST_SOCKETS:
            self._hang_up(next(iter(sockets)))  # The one that was used longest ago.
        timeout = min(_ATTEMPT_SECONDS, self._deadline)
        socket = (
            _Secure(node.netloc, timeout=timeout, context=self._tls)
            if node.scheme == "https"
            else _Plain(node.netloc, timeout=timeout)
        )
        try:
            socket.connect()
        except OSError as error:
            socket.close()
            raise _NotSent(f"{node.netloc} did not answer: {error}") from error
        sockets[node] = socket
        return socket

    def _hang_up(self, node: SplitResult) -> None:
        socket = self._sockets().pop(node, None)
        if socket is not None:
            socket.close()

    def close(self) -> None:
        """Closes this thread's sockets."""
        for node in list(self._sockets()):
            self._hang_up(node)


def _is_idle(socket: http.client.HTTPConnection) -> bool:
    """Between requests there is nothing to read, unless the other end has hung up."""
    if socket.sock is None:
        return False
    with _Selector() as selector:
        selector.register(socket.sock, selectors.EVENT_READ)
        return not selector.select(0)
