"""A view of a psycopg connection that takes statements only while its step lasts.

Code can outlive its step, as the other branches of an `asyncio.gather` do when one raises. On a pooled connection, its
statements would then commit by themselves, or with another call's.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any


@cache
def _view_of(kind: type) -> Any:
    class View(kind):  # type: ignore[misc]
        """Shares the connection's state. Its cursors, copies and savepoints all reach the server through `wait`."""

        __slots__ = ("connection_lent", "loan_ended")

        def wait(self, *arguments: object, **options: object) -> object:
            if self.loan_ended:
                raise RuntimeError("The step has ended, and its db with it. Wait for every query")
            return self.connection_lent.wait(*arguments, **options)

        def __del__(self) -> None:
            """The connection is not the view's to close."""

    return View


@contextmanager
def lend(connection: Any) -> Iterator[Any]:
    view = object.__new__(_view_of(connection.__class__))
    view.__dict__, view.connection_lent, view.loan_ended = connection.__dict__, connection, False
    try:
        yield view
    finally:
        end_loan(view)


def end_loan(view: Any) -> Any:
    """Gives the connection itself."""
    view.loan_ended = True
    return view.connection_lent
