"""Runs sagas' steps for a Skald application. A Worker is a WSGI application, and an AsyncWorker an ASGI one."""

from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping, MutableMapping, Sequence
from contextlib import asynccontextmanager
from http import HTTPStatus
from typing import Any, Generic, TypeVar
from wsgiref.types import StartResponse, WSGIEnvironment

from ._errors import Refusal
from ._ledger import AsyncLedger, AsyncPostgres, Db, Entry, Ledger, Postgres
from ._steps import MOST_BODY_BYTES, Answer, Context, Step, Steps

__all__ = ["AsyncLedger", "AsyncPostgres", "AsyncWorker", "Context", "Entry", "Ledger", "Postgres", "Refusal", "Worker"]

Input = TypeVar("Input")
Result = TypeVar("Result")


def _headers(answer: Answer) -> list[tuple[str, str]]:
    outcome = {200: "applied", 422: "refused"}.get(answer.status, "failed")
    length = str(len(answer.json.encode()))
    signed = [("skald-signature", answer.signature)] if answer.signature else []
    return [("content-type", "application/json"), ("content-length", length), ("skald-outcome", outcome), *signed]


class AsyncWorker(Generic[Db]):
    """Any of `secrets` may sign a request. Give two while the secret is being changed."""

    def __init__(self, secrets: Sequence[str], ledger: AsyncLedger[Db]) -> None:
        self._steps = Steps(secrets, ledger)

    def step(
        self,
        name: str,
        input: type[Input],
        result: type[Result],
        run: Callable[[Input, Context[Db]], Awaitable[Result]],
        undo: Callable[[Input, Result, Context[Db]], Awaitable[object]],
    ) -> None:
        """`run` raises a Refusal to say no. Any other exception leads to another attempt."""
        self._steps.add(name, Step(input, result, run, undo))

    async def __call__(
        self,
        scope: Mapping[str, Any],
        receive: Callable[[], Awaitable[Mapping[str, Any]]],
        send: Callable[[MutableMapping[str, Any]], Awaitable[None]],
    ) -> None:
        if scope["type"] != "http":
            return
        body, more = bytearray(), True
        while more and len(body) <= MOST_BODY_BYTES:
            message = await receive()
            body += message.get("body", b"")
            more = message.get("more_body", False)
        given = {name.decode("latin-1"): value.decode("latin-1") for name, value in scope["headers"]}
        answer = await self._steps.answer(lambda name: given.get(name, ""), bytes(body))
        headers = [(name.encode(), value.encode()) for name, value in _headers(answer)]
        await send({"type": "http.response.start", "status": answer.status, "headers": headers})
        await send({"type": "http.response.body", "body": answer.json.encode()})


class Worker(Generic[Db]):
    """The same as an AsyncWorker, for code that blocks."""

    def __init__(self, secrets: Sequence[str], ledger: Ledger[Db]) -> None:
        self._steps = Steps(secrets, _BlockingLedger(ledger))

    def step(
        self,
        name: str,
        input: type[Input],
        result: type[Result],
        run: Callable[[Input, Context[Db]], Result],
        undo: Callable[[Input, Result, Context[Db]], object],
    ) -> None:
        """`run` raises a Refusal to say no. Any other exception leads to another attempt."""
        self._steps.add(name, Step(input, result, _blocking(run), _blocking(undo)))

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
        def header(name: str) -> str:
            return str(environ.get("HTTP_" + name.upper().replace("-", "_"), ""))

        answer = _finish(self._steps.answer(header, _body(environ)))
        start_response(f"{answer.status} {HTTPStatus(answer.status).phrase}", _headers(answer))
        return [answer.json.encode()]


def _body(environ: WSGIEnvironment) -> bytes:
    """One with no length, as a proxy may send, can be read only if the server says that it ends."""
    declared, limit = environ.get("CONTENT_LENGTH") or "", MOST_BODY_BYTES + 1
    size = min(int(declared), limit) if declared.isdecimal() else limit if environ.get("wsgi.input_terminated") else 0
    body = bytearray()
    while len(body) < size and (chunk := environ["wsgi.input"].read(size - len(body))):
        body += chunk
    return bytes(body)


# The rules are written once, as coroutines. Given only blocking code they never suspend, and so need no event loop.


def _finish(rules: Coroutine[object, None, Answer]) -> Answer:
    try:
        rules.send(None)
    except StopIteration as end:
        answer: Answer = end.value
        return answer
    raise AssertionError("Blocking code can't suspend")


def _blocking(function: Callable[..., object]) -> Callable[..., Awaitable[object]]:
    async def call(*arguments: object) -> object:
        result = function(*arguments)
        if isinstance(result, Awaitable):  # An undo that was never awaited would be recorded as done.
            raise TypeError("An async function needs an AsyncWorker")
        return result

    return call


class _BlockingLedger(Generic[Db]):
    def __init__(self, ledger: Ledger[Db]) -> None:
        self._ledger = ledger

    @asynccontextmanager
    async def transaction(self) -> AsyncIterator[Db]:
        with self._ledger.transaction() as db:
            yield db

    async def find(self, db: Db, key: str) -> Entry | None:
        return self._ledger.find(db, key)

    async def add(self, db: Db, key: str, entry: Entry) -> None:
        self._ledger.add(db, key, entry)
