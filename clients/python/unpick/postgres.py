"""Names the principal of the writes that a psycopg pool makes in an attached database."""

from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from contextvars import ContextVar

from psycopg import AsyncConnection, Connection, Error, sql
from psycopg.errors import InFailedSqlTransaction
from psycopg.pq import TransactionStatus
from psycopg_pool import AsyncConnectionPool, ConnectionPool

__all__ = ["AsyncNamedPool", "NamedPool", "acting_as"]

# A pooler such as PgBouncer gives its clients process ids of its own. Behind one, a session's
# setting would reach other callers, so this then sets nothing and returns no row.
_NAME_SESSION = sql.SQL(
    "select pg_catalog.set_config('unpick.principal', {}, false),"
    " pg_catalog.set_config('unpick.receipts', {}, false) where pg_catalog.pg_backend_pid() = {}"
)
_UNNAME_SESSION = sql.SQL("reset unpick.principal; reset unpick.receipts")
_NAME_TRANSACTION = sql.SQL("set local unpick.principal = {}; set local unpick.receipts = {}")

_caller: ContextVar[tuple[str, str]] = ContextVar("unpick.caller")


@contextmanager
def acting_as(principal: str, receipts: Iterable[str] = ()) -> Iterator[None]:
    """Whoever this thread or task works for, and what they have read from Unpick's services."""
    if not isinstance(principal, str) or not principal or "\0" in principal:
        raise ValueError(f"{principal!r} is no principal's name")
    if isinstance(receipts, str):
        raise ValueError("The receipts must be a list")
    token = _caller.set((principal, " ".join(receipts)))
    try:
        yield
    finally:
        _caller.reset(token)


def _current_caller() -> tuple[str, str]:
    try:
        return _caller.get()
    except LookupError:
        raise RuntimeError("Nobody is named. Take the connection inside `with acting_as(...)`") from None


def _require_unfailed(connection: Connection | AsyncConnection) -> None:
    """PostgreSQL answers the commit of a failed transaction with a rollback, and no error."""
    if connection.info.transaction_status == TransactionStatus.INERROR:
        raise InFailedSqlTransaction("The block was rolled back, since one of its statements had failed")


def _run_alone(connection: Connection, statement: sql.Composable) -> bool:
    """Runs a statement in no transaction, and says whether it gave a row.

    A failure closes the connection, so that the pool lends nobody one with a name left on it.
    """
    try:
        autocommit = connection.autocommit
        connection.autocommit = True
        rows = connection.execute(statement, prepare=False).rowcount
        connection.autocommit = autocommit
        return rows == 1
    except BaseException:
        connection.pgconn.finish()
        raise


async def _run_alone_async(connection: AsyncConnection, statement: sql.Composable) -> bool:
    try:
        autocommit = connection.autocommit
        await connection.set_autocommit(True)
        rows = (await connection.execute(statement, prepare=False)).rowcount
        await connection.set_autocommit(autocommit)
        return rows == 1
    except BaseException:
        connection.pgconn.finish()
        raise


class NamedPool:
    """Lends connections as the pool does, each with the name of the caller who takes it.

    Behind a pooler a name can only last for a transaction. There the block is one transaction, and
    whatever would make it several raises an error.
    """

    def __init__(self, pool: ConnectionPool):
        self._pool = pool

    @contextmanager
    def connection(self, timeout: float | None = None) -> Iterator[Connection]:
        caller = _current_caller()
        with self._pool.connection(timeout) as connection:
            if _run_alone(connection, _NAME_SESSION.format(*caller, connection.info.backend_pid)):
                try:
                    with connection:
                        yield connection
                finally:
                    with suppress(Error):  # The block's own outcome stands.
                        _run_alone(connection, _UNNAME_SESSION)
            else:
                with connection.transaction():
                    connection.execute(_NAME_TRANSACTION.format(*caller), prepare=False)
                    yield connection
                    _require_unfailed(connection)


class AsyncNamedPool:
    """The same for asyncio."""

    def __init__(self, pool: AsyncConnectionPool):
        self._pool = pool

    @asynccontextmanager
    async def connection(self, timeout: float | None = None) -> AsyncIterator[AsyncConnection]:
        caller = _current_caller()
        async with self._pool.connection(timeout) as connection:
            if await _run_alone_async(connection, _NAME_SESSION.format(*caller, connection.info.backend_pid)):
                try:
                    async with connection:
                        yield connection
                finally:
                    with suppress(Error):
                        await _run_alone_async(connection, _UNNAME_SESSION)
            else:
                async with connection.transaction():
                    await connection.execute(_NAME_TRANSACTION.format(*caller), prepare=False)
                    yield connection
                    _require_unfailed(connection)
