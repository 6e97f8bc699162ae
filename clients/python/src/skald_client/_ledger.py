"""A ledger keeps each call's answer in the transaction that has its effect. A service's workers all share it."""

from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager, AbstractContextManager, asynccontextmanager, contextmanager
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

from ._loan import Loan, end_loan

Db = TypeVar("Db")

_FIND = "select request, status, answer from skald_calls where key = %s"
# It is a transaction's last statement, and fails if any before it has. So the commit can't turn into a rollback.
# Naming the conflict makes it fail on a table whose key is not unique, where every attempt would commit.
_ADD = "insert into skald_calls (key, request, status, answer) values (%s, %s, %s, %s) on conflict (key) do nothing"


class Entry(NamedTuple):
    """What a worker has recorded under a key. `status` is 200 for applied, and 422 for refused."""

    request: str
    status: int
    answer: str


class Ledger(Protocol[Db]):
    def transaction(self) -> AbstractContextManager[Db]:
        """Commits durably, or rolls back at an exception.

        A step's tasks and threads can outlive it, so what this gives must take no statement once it has ended.
        """

    def find(self, db: Db, key: str) -> Entry | None: ...

    def add(self, db: Db, key: str, entry: Entry) -> None:
        """It or the commit must fail if another transaction adds that key, or has added it."""


class AsyncLedger(Protocol[Db]):
    """The same as a Ledger."""

    def transaction(self) -> AbstractAsyncContextManager[Db]: ...

    async def find(self, db: Db, key: str) -> Entry | None: ...

    async def add(self, db: Db, key: str, entry: Entry) -> None: ...


def _entry(row: Any) -> Entry | None:
    """The application's connections may give rows as tuples or as dicts. An SQL_ASCII database gives text as bytes."""
    if row is None:
        return None
    columns = row.values() if isinstance(row, dict) else row
    return Entry._make(column.decode() if isinstance(column, bytes) else column for column in columns)


def _require_added(rows: int) -> None:
    if rows != 1:
        raise RuntimeError("Another attempt has answered first, so this one is rolled back")


class Postgres(Generic[Db]):
    """A ledger in the table skald_calls, for psycopg 3. Make it as `Postgres(pool.connection)`."""

    def __init__(self, connect: Callable[[], AbstractContextManager[Db]]) -> None:
        self._connect: Callable[[], Any] = connect

    @contextmanager
    def transaction(self) -> Iterator[Db]:
        with self._connect() as connection, Loan(connection) as loan, connection.transaction(), loan.view() as db:
            yield db

    def find(self, db: Any, key: str) -> Entry | None:
        return _entry(db.execute(_FIND, [key]).fetchone())

    def add(self, db: Any, key: str, entry: Entry) -> None:
        _require_added(end_loan(db).execute(_ADD, [key, *entry]).rowcount)


class AsyncPostgres(Generic[Db]):
    """The same as Postgres, for an AsyncConnectionPool."""

    def __init__(self, connect: Callable[[], AbstractAsyncContextManager[Db]]) -> None:
        self._connect: Callable[[], Any] = connect

    @asynccontextmanager
    async def transaction(self) -> AsyncIterator[Db]:
        async with self._connect() as connection:
            with Loan(connection) as loan:
                async with connection.transaction():
                    with loan.view() as db:
                        yield db

    async def find(self, db: Any, key: str) -> Entry | None:
        return _entry(await (await db.execute(_FIND, [key])).fetchone())

    async def add(self, db: Any, key: str, entry: Entry) -> None:
        _require_added((await end_loan(db).execute(_ADD, [key, *entry])).rowcount)
