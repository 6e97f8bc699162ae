"""The worker under test, as a WSGI and an ASGI application. workers.py explains `act`."""

import asyncio
import datetime as dt
import os
import threading
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from decimal import Decimal
from typing import Any
from uuid import UUID

from psycopg import AsyncConnection, AsyncCursor, Connection, Cursor, Error
from psycopg.rows import dict_row
from psycopg_pool import AsyncConnectionPool, ConnectionPool
from skald_client.worker import AsyncPostgres, AsyncWorker, Context, Postgres, Refusal, Worker

SECRETS = os.environ["SECRETS"].split(",")
ACT = "select act(%s, %s, %s)"
STRAY = "insert into effects values (%s, 1000)"


@dataclass
class Take:
    id: str
    amount: int


@dataclass
class Taken:
    amount: int
    extra: str


@dataclass
class Mixed:
    rate: float
    rates: list[float]
    exact: Decimal


@dataclass
class Price:
    price: Decimal
    coupon_code: str | None = None


@dataclass
class Amount:
    amount: int


@dataclass
class Values:
    flag: bool
    count: int
    cents: int
    ratio: float
    rate: float
    price: Decimal
    huge: int
    text: str
    bytes: bytes
    id: UUID
    link: str
    currency: str
    day: str
    instant: dt.datetime
    offset: dt.datetime
    local: dt.datetime
    date: dt.date
    time: dt.time
    duration: dt.timedelta
    rates: list[float]
    taken: dict[str, Amount]
    note: str | None = None


@dataclass
class Echo:
    values: Values


def taken(mood: str, amount: int) -> Taken:
    mood = mood.rpartition(" ")[2]
    if mood == "refuse":
        raise Refusal("sold out \U0001f39f")
    if mood == "throw":
        raise OSError("a private detail")
    return Taken(amount, "x" * 70_000 if mood == "huge" else "")


def wsgi() -> Worker[Connection]:
    def stray(cursor: Cursor, id: str) -> None:
        time.sleep(0.05)
        with suppress(RuntimeError):
            cursor.execute(STRAY, [id])
            cursor.execute("commit")

    def in_savepoint(db: Connection, id: str, entered: threading.Event) -> None:
        with suppress(RuntimeError, Error), db.transaction():
            db.execute(STRAY, [id])
            entered.set()
            time.sleep(0.1)

    def run(step: Take, call: Context[Connection]) -> Taken:
        [(mood,)] = call.db.execute(ACT, [step.id, step.amount, call.key]).fetchall()
        if mood.startswith("stray"):
            threading.Thread(target=stray, args=[call.db.cursor(), step.id]).start()
        if mood.startswith("savepoint"):
            entered = threading.Event()
            threading.Thread(target=in_savepoint, args=[call.db, step.id, entered]).start()
            entered.wait()
        if mood == "swallow":
            with suppress(Error):
                call.db.execute("select 1 / 0")
        return taken(mood, step.amount)

    worker = Worker(SECRETS, Postgres(ConnectionPool(min_size=1, max_size=10, open=True).connection))
    worker.step("take", Take, Taken, run, lambda step, result, call: run(Take(step.id, -result.amount), call))
    worker.step("echo", Echo, Values, lambda step, call: step.values, lambda step, result, call: None)
    worker.step("mixed", Mixed, Mixed, lambda step, call: step, lambda step, result, call: None)
    worker.step("price", Price, Price, lambda step, call: step, lambda step, result, call: None)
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

    strays: list[asyncio.Task[None]] = []

    async def stray(cursor: AsyncCursor[Any], id: str) -> None:
        with suppress(RuntimeError, Error):
            await cursor.execute("select 1")
            await cursor.execute(STRAY, [id])
            await cursor.execute("select 1 / 0")

    async def in_savepoint(db: AsyncConnection[Any], id: str, entered: asyncio.Event) -> None:
        with suppress(RuntimeError, Error):
            async with db.transaction():
                await db.execute(STRAY, [id])
                entered.set()
                await asyncio.sleep(0.1)

    async def echo(step: Any, *unused: object) -> Any:
        return step

    async def run(step: Take, call: Context[AsyncConnection[Any]]) -> Taken:
        [row] = await (await call.db.execute(ACT, [step.id, step.amount, call.key])).fetchall()
        if row["act"].startswith("stray"):
            strays.append(asyncio.create_task(stray(call.db.cursor(), step.id)))
            await asyncio.sleep(0)
        if row["act"].startswith("savepoint"):
            entered = asyncio.Event()
            strays.append(asyncio.create_task(in_savepoint(call.db, step.id, entered)))
            await entered.wait()
        if row["act"] == "swallow":
            with suppress(Error):
                await call.db.execute("select 1 / 0")
        return taken(row["act"], step.amount)

    worker = AsyncWorker(SECRETS, AsyncPostgres(connect))
    worker.step("take", Take, Taken, run, lambda step, result, call: run(Take(step.id, -result.amount), call))
    worker.step("mixed", Mixed, Mixed, echo, echo)
    worker.step("price", Price, Price, echo, echo)
    return worker
