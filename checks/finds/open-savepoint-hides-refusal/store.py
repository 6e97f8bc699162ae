import asyncio
import contextlib
import os
from dataclasses import dataclass

import uvicorn
from psycopg_pool import AsyncConnectionPool
from skald_client.worker import AsyncPostgres, AsyncWorker, Refusal


@dataclass
class Reserve:
    items: list[str]


async def take(db, item):
    await asyncio.sleep(0.01)  # As if it asked another service.
    (units,) = await (await db.execute("select units from stock where item = %s", [item])).fetchone()
    if units < 1:
        raise Refusal(f"{item} is sold out")
    await db.execute("update stock set units = units - 1 where item = %s", [item])


async def count_sale(db):
    async with contextlib.nullcontext() if os.environ.get("CONTROL") else db.transaction():
        await asyncio.sleep(0.05)
        await db.execute("update stock set units = units - 1 where item = 'cap'")


async def reserve(step, call):
    await asyncio.gather(take(call.db, step.items[0]), count_sale(call.db))


async def put_back(step, _, call):
    await call.db.execute("update stock set units = units + 1 where item = any(%s)", [step.items])


async def main():
    async with AsyncConnectionPool() as pool:
        worker = AsyncWorker([os.environ["SECRET"]], AsyncPostgres(pool.connection))
        worker.step("reserve", Reserve, type(None), reserve, put_back)
        await uvicorn.Server(uvicorn.Config(worker, port=int(os.environ["PORT"]), access_log=False)).serve()


asyncio.run(main())
