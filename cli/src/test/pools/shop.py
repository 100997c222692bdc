"""Three callers share two connections. Each inserts 20 rows that have its name."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import TestCase

import psycopg
from psycopg_pool import AsyncConnectionPool, ConnectionPool
from unpick.postgres import AsyncNamedPool, NamedPool, acting_as

URL = sys.argv[1]
CALLERS = ["bot", "clerk", "o'dd \\ %s one"] * 10
INSERT = "insert into notes (who) values (%s)"
raises = TestCase().assertRaisesRegex


def with_threads():
    with ConnectionPool(URL, min_size=2, kwargs={"autocommit": True}) as plain:
        pool = NamedPool(plain)

        def write(who):
            with acting_as(who), pool.connection() as connection:
                connection.execute("set transaction isolation level repeatable read")
                connection.execute(INSERT, [who])

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(write, CALLERS))
        with acting_as("clerk", ["a", "b"]):
            with raises(psycopg.ProgrammingError, "commit"), pool.connection() as connection:
                assert connection.execute("show unpick.receipts").fetchone() == ("a b",)
                connection.execute(INSERT, ["lost"])
                connection.commit()
            with raises(psycopg.Error, "rolled back"), pool.connection() as connection:
                connection.execute(INSERT, ["lost"])
                with suppress(psycopg.DataError):
                    connection.execute("select 1 / 0")
            with raises(psycopg.Error, "ended before"), pool.connection() as connection:
                connection.execute(INSERT, ["lost"])
                connection.execute("begin; rollback")
            with raises(LookupError, "half way"), pool.connection() as connection:
                with connection.transaction():
                    connection.execute(INSERT, ["lost"])
                raise LookupError("half way")
        with raises(RuntimeError, "Nobody is named"), pool.connection():
            pass
        with raises(psycopg.Error, "must name"), plain.connection() as connection:
            connection.execute(INSERT, ["lost"])
        with raises(ValueError, "no principal"), acting_as(""):
            pass


async def with_tasks():
    async with AsyncConnectionPool(URL, min_size=2, open=False) as plain:
        pool = AsyncNamedPool(plain)

        async def write(who):
            with acting_as(who):
                async with pool.connection() as connection:
                    await connection.execute(INSERT, [who])

        await asyncio.gather(*map(write, CALLERS))
        with acting_as("clerk"), raises(psycopg.Error, "rolled back"):
            async with pool.connection() as connection:
                await connection.execute(INSERT, ["lost"])
                with suppress(psycopg.DataError):
                    await connection.execute("select 1 / 0")


with_threads()
asyncio.run(with_tasks())
