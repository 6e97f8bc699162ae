"""The rules by which each call is run at most once, and undone at most once.

Two attempts may run side by side. The ledger's unique key then lets one commit, and the other's retry is given that
one's answer.
"""

import json
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from ._errors import Refusal
from ._json import Text, decode, encode
from ._ledger import AsyncLedger, Db, Entry
from ._signature import Header, Signatures
from ._spelling import misspelled

T = TypeVar("T")

MOST_BODY_BYTES = 4 << 20
_MOST_RESULT_BYTES = 60_000  # A node keeps 64 KiB of a result, in a form that is a little longer.
_MOST_REASON_CHARS = 1000

_log = logging.getLogger("skald_client.worker")


@dataclass(frozen=True)
class Context(Generic[Db]):
    """What a run or an undo is given.

    Attributes:
        key: The same in every attempt. Give it to any other service that you call. An undo has its own.
        db: The transaction that also records the answer. It raises once the run or the undo has ended.
    """

    key: str
    db: Db


class Answer(NamedTuple):
    status: int
    json: str
    signature: str = ""


class Step(NamedTuple):
    input: type[Any]
    result: type[Any]
    run: Callable[[Any, Context[Any]], Awaitable[object]]
    undo: Callable[[Any, Any, Context[Any]], Awaitable[object]]


class _Posted(msgspec.Struct):
    step: str
    input: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)
    undo: str | None = None


class _Unfit(Exception):
    """A status, and a reason that is for Skald's operator."""


def _saying(status: int, reason: str) -> Answer:
    return Answer(status, json.dumps(reason[:_MOST_REASON_CHARS].encode(errors="replace").decode()))


def _understood(text: Text, form: type[T], status: int, problem: str) -> T:
    try:
        return decode(text, form)
    except (ValueError, RecursionError) as cause:
        raise _Unfit(status, problem) from cause


class Steps(Generic[Db]):
    def __init__(self, secrets: Sequence[str], ledger: AsyncLedger[Db]) -> None:
        self._signatures, self._ledger = Signatures(secrets), ledger
        self._steps: dict[str, Step] = {}

    def add(self, name: str, step: Step) -> None:
        if self._steps.setdefault(name, step) is not step:
            raise ValueError(f"The step {name} is added twice")

    async def answer(self, header: Header, body: bytes) -> Answer:
        if len(body) > MOST_BODY_BYTES:
            return _saying(413, "the body is over 4 MiB")
        sign = self._signatures.check(header, body)
        if isinstance(sign, str):
            return _saying(401, sign)
        key = header("webhook-id")
        try:
            answer = await self._answer_signed(key, body)
            return answer._replace(signature=sign(answer.status, answer.json))
        except Exception as failure:  # noqa: BLE001
            _log.exception("The call %s failed", key)
            # Any other message could hold the team's data.
            return _saying(*failure.args) if isinstance(failure, _Unfit) else _saying(500, "see its log")

    async def _answer_signed(self, key: str, body: bytes) -> Answer:
        posted = _understood(body, _Posted, 400, "the body is neither a run nor an undo")
        request = body.decode()
        if posted.undo is not None:
            async with self._ledger.transaction() as db:
                return await self._undo(db, posted.undo, request)
        try:
            async with self._ledger.transaction() as db:
                if earlier := await self._earlier(db, key, request):
                    return earlier
                return await self._record(db, key, request, await self._run(posted, Context(key, db)))
        except Refusal as refusal:  # What the step wrote has been rolled back.
            async with self._ledger.transaction() as db:
                earlier = await self._earlier(db, key, request)
                return earlier or await self._record(db, key, request, _saying(422, str(refusal)))

    async def _earlier(self, db: Db, key: str, request: str) -> Answer | None:
        entry = await self._ledger.find(db, key)
        if entry and entry.status == 200:
            # Only a restored cluster still listens, and its saga must not complete on an effect that has gone.
            if await self._ledger.find(db, key + "-undo"):
                return _saying(422, "it has been undone")
            if entry.request != request:
                raise _Unfit(409, "it has applied another input under this key")
        return Answer(entry.status, entry.answer) if entry else None

    async def _run(self, posted: _Posted, context: Context[Db]) -> Answer:
        step, given = self._typed(posted)
        if name := misspelled(decode(posted.input, object), step.input):
            raise _Unfit(400, f"the input of {posted.step} has {name}, which the worker's type spells differently")
        result = encode(await step.run(given, context))
        if len(result) > _MOST_RESULT_BYTES:
            raise _Unfit(500, "the result is too large")
        _understood(result, step.result, 500, f"the result does not fit {posted.step}")
        return Answer(200, result.decode())

    async def _undo(self, db: Db, of_run: str, request: str) -> Answer:
        key, done = of_run + "-undo", Answer(200, "null")
        if await self._ledger.find(db, key):
            return done
        run = await self._ledger.find(db, of_run)
        if not run:
            await self._record(db, of_run, request, _saying(422, "its undo came first"))
        if not run or run.status != 200:
            return _saying(409, "it has not applied this call, so undo by hand what was done by hand")
        step, given = self._typed(decode(run.request.encode(), _Posted))
        await step.undo(given, decode(run.answer.encode(), step.result), Context(key, db))
        return await self._record(db, key, request, done)

    async def _record(self, db: Db, key: str, request: str, answer: Answer) -> Answer:
        await self._ledger.add(db, key, Entry(request, answer.status, answer.json))
        return answer

    def _typed(self, posted: _Posted) -> tuple[Step, object]:
        if not (step := self._steps.get(posted.step)):
            raise _Unfit(404, f"it has no step {posted.step}")
        return step, _understood(posted.input, step.input, 400, f"the input does not fit {posted.step}")
