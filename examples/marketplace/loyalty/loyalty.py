"""The same worker as loyalty.ts. Run it with any WSGI server: gunicorn --threads 4 loyalty:worker"""

import os
from dataclasses import dataclass

from psycopg import Connection
from psycopg_pool import ConnectionPool
from skald_client.worker import Context, Postgres, Refusal, Worker


@dataclass
class Redeem:
    buyer: str
    points: int


@dataclass
class Credit:
    cents: int


def redeem(step: Redeem, call: Context[Connection]) -> Credit:
    take = "update points set balance = balance - %(points)s where buyer = %(buyer)s and balance >= %(points)s"
    if not call.db.execute(take, vars(step)).rowcount:
        raise Refusal("too few points")
    return Credit(cents=step.points)


def give_back(step: Redeem, credit: Credit, call: Context[Connection]) -> None:
    call.db.execute("update points set balance = balance + %(points)s where buyer = %(buyer)s", vars(step))


pool = ConnectionPool("options='-c idle_in_transaction_session_timeout=10s'", open=True)
worker = Worker(os.environ["LOYALTY_SECRETS"].split(","), Postgres(pool.connection))
worker.step("redeem", Redeem, Credit, redeem, give_back)
