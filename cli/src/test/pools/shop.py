"""Three callers share two connections. Each inserts 20 rows that have its name."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import TestCase
from unittest.mock import patch

import psycopg
from psycopg_pool import AsyncConnectionPool, ConnectionPool
from unpick.postgres import AsyncNamedPool, NamedPool, acting_as

URL = sys.argv[1]
CALLERS = ["bot", "clerk", "o'dd \\ %s one"] * 10
INSERT = "insert into notes (who) values (%s)"
TAG = "insert into tags values (%s, current_setting('unpick.principal'))"
WHO = "select coalesce(current_setting('unpick.principal', true), '')"
raises = TestCase().assertRaisesRegex


def with_threads():
    with ConnectionPool(URL, min_size=2, kwargs={"autocommit": True}) as plain:
        pool = NamedPool(plain)

        def write(who):
            with acting_as(who), pool.connection() as connection:
                with connection.transaction():
                    connection.execute("set transaction isolation level repeatable read")
                    connection.execute(INSERT, [who])

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(write, CALLERS))
        with acting_as("clerk", ["a", "b"]), pool.connection() as connection:
            assert connection.execute("show unpick.receipts").fetchone() == ("a b",)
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

        with acting_as("clerk"):
            async with pool.connection() as connection:
                await connection.execute(TAG, [1])
                await connection.commit()
                await connection.execute(TAG, [2])
        async with plain.connection() as one, plain.connection() as other:
            for connection in one, other:
                assert await (await connection.execute(WHO)).fetchone() == ("",)


def ignores_an_error(connection):
    connection.execute(TAG, [1])
    with suppress(psycopg.errors.UniqueViolation):
        connection.execute(TAG, [1])


def changes_its_mind(connection):
    connection.execute(TAG, [1])
    raise LookupError


def commits_and_rolls_back(connection):
    for number, end in enumerate([connection.commit, connection.rollback, connection.commit]):
        connection.execute(TAG, [number])
        end()


def has_transactions(connection):
    with connection.transaction():
        connection.execute(TAG, [1])
    with connection.transaction():
        connection.execute(TAG, [2])
        raise LookupError


def saved_by(program, pool):
    with acting_as("clerk"):
        with pool.connection() as connection:
            connection.execute("delete from tags")
        with suppress(LookupError), pool.connection() as connection:
            program(connection)
        with pool.connection() as connection:
            return connection.execute("select * from tags order by 1").fetchall()


def as_without_the_wrapper(autocommit):
    named_for_good = {"autocommit": autocommit, "options": "-c unpick.principal=clerk"}
    with (ConnectionPool(URL, min_size=1, kwargs=named_for_good) as control,
          ConnectionPool(URL, min_size=1, kwargs={"autocommit": autocommit}) as plain):
        for program in ignores_an_error, changes_its_mind, commits_and_rolls_back, has_transactions:
            assert saved_by(program, NamedPool(plain)) == saved_by(program, control), program


def behind_a_pooler():
    """A pooler gives the client another process id than the server's."""
    with (patch.object(psycopg.ConnectionInfo, "backend_pid", 1),
          ConnectionPool(URL, min_size=1, kwargs={"autocommit": True}) as plain):
        pool = NamedPool(plain)
        assert saved_by(lambda connection: connection.execute(TAG, [1]), pool) == [(1, "clerk")]
        with raises(psycopg.Error, "rolled back"):
            saved_by(ignores_an_error, pool)
        with raises(psycopg.ProgrammingError, "commit"):
            saved_by(commits_and_rolls_back, pool)


with_threads()
asyncio.run(with_tasks())
as_without_the_wrapper(autocommit=True)
as_without_the_wrapper(autocommit=False)
behind_a_pooler()
