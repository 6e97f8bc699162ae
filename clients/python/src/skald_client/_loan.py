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


class Loan:
    """Enter it outside the connection's transaction, and its `view` inside."""

    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._failure: BaseException | None = None

    @contextmanager
    def view(self) -> Iterator[Any]:
        view = object.__new__(_view_of(self._connection.__class__))
        view.__dict__, view.connection_lent, view.loan_ended = self._connection.__dict__, self._connection, False
        try:
            yield view
        except BaseException as failure:
            self._failure = failure
            raise
        finally:
            end_loan(view)

    def __enter__(self) -> "Loan":
        return self

    def __exit__(self, kind: object, raised: BaseException | None, traceback: object) -> None:
        """psycopg won't roll back past a savepoint that the step left open, and raises in place of the step's refusal.

        Ending the connection rolls back as well.
        """
        failure, self._failure = self._failure, None
        if failure is not None and isinstance(raised, Exception) and raised is not failure:
            self._connection.pgconn.finish()
            raise failure


def end_loan(view: Any) -> Any:
    """Gives the connection itself."""
    view.loan_ended = True
    return view.connection_lent
