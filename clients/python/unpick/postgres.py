"""Names the principal of each transaction that a psycopg pool runs in an attached database."""

from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar

from psycopg import AsyncConnection, Connection, sql
from psycopg.errors import InFailedSqlTransaction, NoActiveSqlTransaction
from psycopg.pq import TransactionStatus
from psycopg_pool import AsyncConnectionPool, ConnectionPool

__all__ = ["AsyncNamedPool", "NamedPool", "acting_as"]

_naming: ContextVar[sql.Composed] = ContextVar("unpick.naming")


@contextmanager
def acting_as(principal: str, receipts: Iterable[str] = ()) -> Iterator[None]:
    """Whoever this thread or task works for, and what they have read from Unpick's services."""
    if not isinstance(principal, str) or not principal or "\0" in principal:
        raise ValueError(f"{principal!r} is no principal's name")
    if isinstance(receipts, str):
        raise ValueError("The receipts must be a list")
    naming = sql.SQL("set local unpick.principal = {}; set local unpick.receipts = {}")
    token = _naming.set(naming.format(sql.Literal(principal), sql.Literal(" ".join(receipts))))
    try:
        yield
    finally:
        _naming.reset(token)


def _current_naming() -> sql.Composed:
    try:
        return _naming.get()
    except LookupError:
        raise RuntimeError("Nobody is named. Take the connection inside `with acting_as(...)`") from None


def _require_committable(connection: Connection | AsyncConnection) -> None:
    """PostgreSQL gives no error for the commit of a transaction that has failed or ended."""
    status = connection.info.transaction_status
    if status == TransactionStatus.INERROR:
        raise InFailedSqlTransaction(
            "The block was rolled back, since one of its statements had failed."
            " Put one that may fail inside `with connection.transaction()`"
        )
    if status != TransactionStatus.INTRANS:
        raise NoActiveSqlTransaction("The block's transaction ended before the block, so some writes may be lost")


class NamedPool:
    """Lends each connection for one transaction, which the block's end commits or rolls back.

    A name lasts for a transaction, so `commit()` inside the block is an error. So is the end of a
    block whose transaction cannot commit.
    """

    def __init__(self, pool: ConnectionPool):
        self._pool = pool

    @contextmanager
    def connection(self, timeout: float | None = None) -> Iterator[Connection]:
        naming = _current_naming()
        with self._pool.connection(timeout) as connection, connection.transaction():
            connection.execute(naming, prepare=False)
            yield connection
            _require_committable(connection)


class AsyncNamedPool:
    """The same for asyncio."""

    def __init__(self, pool: AsyncConnectionPool):
        self._pool = pool

    @asynccontextmanager
    async def connection(self, timeout: float | None = None) -> AsyncIterator[AsyncConnection]:
        naming = _current_naming()
        async with self._pool.connection(timeout) as connection, connection.transaction():
            await connection.execute(naming, prepare=False)
            yield connection
            _require_committable(connection)
