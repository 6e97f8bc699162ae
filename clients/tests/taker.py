"""The worker under test, as a WSGI and an ASGI application. workers.py explains `act`."""

import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Any

from psycopg import AsyncConnection, Connection, Error
from psycopg.rows import dict_row
from psycopg_pool import AsyncConnectionPool, ConnectionPool
from skald_client.worker import AsyncPostgres, AsyncWorker, Context, Postgres, Refusal, Worker

SECRETS = os.environ["SECRETS"].split(",")
ACT = "select act(%s, %s, %s)"


@dataclass
class Take:
    id: str
    amount: int


@dataclass
class Taken:
    amount: int
    extra: str


def taken(mood: str, amount: int) -> Taken:
    if mood == "refuse":
        raise Refusal("sold out \U0001f39f")
    if mood == "throw":
        raise OSError("a private detail")
    return Taken(amount, "x" * 70_000 if mood == "huge" else "")


def wsgi() -> Worker[Connection]:
    def run(step: Take, call: Context[Connection]) -> Taken:
        [(mood,)] = call.db.execute(ACT, [step.id, step.amount, call.key]).fetchall()
        if mood == "swallow":
            with suppress(Error):
                call.db.execute("select 1 / 0")
        return taken(mood, step.amount)

    worker = Worker(SECRETS, Postgres(ConnectionPool(min_size=1, max_size=10, open=True).connection))
    worker.step("take", Take, Taken, run, lambda step, result, call: run(Take(step.id, -result.amount), call))
    return worker


def asgi() -> AsyncWorker[AsyncConnection[Any]]:
    pool = AsyncConnectionPool(
        min_size=1, max_size=10, open=False, kwargs={"autocommit": True, "row_factory": dict_row}
    )

    @asynccontextmanager
    async def connect() -> AsyncIterator[AsyncConnection[Any]]:
        await pool.open()
        async with pool.connection() as db:
            yield db

    async def run(step: Take, call: Context[AsyncConnection[Any]]) -> Taken:
        [row] = await (await call.db.execute(ACT, [step.id, step.amount, call.key])).fetchall()
        if row["act"] == "swallow":
            with suppress(Error):
                await call.db.execute("select 1 / 0")
        return taken(row["act"], step.amount)

    worker = AsyncWorker(SECRETS, AsyncPostgres(connect))
    worker.step("take", Take, Taken, run, lambda step, result, call: run(Take(step.id, -result.amount), call))
    return worker
