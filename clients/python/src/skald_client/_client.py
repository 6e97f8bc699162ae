import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from typing import Any, Self, TypeVar, cast
from urllib.parse import urlencode

import msgspec
from msgspec.structs import replace

from ._answer import Answer
from ._batch import send_all
from ._call import Call
from ._doubts import Doubts
from ._errors import Refusal, SkaldError, UnreadableAnswer
from ._feed import Change, Ended, FeedPage, page_path, start_path
from ._gather import Gatherers
from ._json import decode_or_none
from ._lookup import WHOLE, FoundObjects, FoundSagas, Range, Totals, Value, lookup_path, totals_path
from ._operations import ObjectType, Out, Saga, SignalValue, Start, read, typed
from ._records import IndexPage, JournalPage, SagaStatus
from ._request import Request, current_trace, path_of
from ._transport import Transport, backoffs
from ._watch import Watched, issue_token, poll

T = TypeVar("T")

# The most seconds for which a node is asked to hold an answer. They add to the time that a silent node can cost.
LONGEST_HOLD = 2


class State(msgspec.Struct, rename="camel"):
    state: msgspec.Raw
    type_hash: str = ""


class Client:
    """Calls one application. Make one, and share it between threads. Times are in seconds.

    Args:
        nodes: The URLs of some nodes, or of a load balancer.
        token: A function is asked before each attempt, so that the token can be replaced.
        timeout: How long a request is retried. An attempt that is under way then may finish.
        attempt_timeout: How long a node may be silent before another is tried.
        tls: Whom to trust for https URLs, in place of the system's authorities.
        over_plain_http: Allows http URLs beyond loopback, though the token then travels in the clear.
    """

    def __init__(
        self,
        nodes: Sequence[str],
        token: str | Callable[[], str],
        *,
        timeout: float = 30,
        attempt_timeout: float = 6,
        tls: ssl.SSLContext | None = None,
        over_plain_http: bool = False,
    ) -> None:
        supplier = token if callable(token) else lambda: token
        self._transport = Transport(nodes, supplier, timeout, attempt_timeout, tls, over_plain_http)
        self._gatherers = Gatherers(self._transport)
        self._doubts = Doubts()

    def call(self, call: Call[Out]) -> Out:
        """Gives the handler's result, once its effect is durable. Many threads' calls share requests."""
        headers = call.trace | ({"Idempotency-Key": call.idempotency_key} if call.handler.writes else {})
        alone = Request("POST", f"{call.path}/{call.handler.name}", call.body, headers)
        with self._doubts.sending([call.identity]):
            last = self._gatherers.own().send(call, alone)
        return self._result_of(call, last)

    def call_all(self, calls: Iterable[Call[Out]]) -> list[Out | Refusal | SkaldError | UnreadableAnswer]:
        """Sends calls in batches, each object's in order. Gives each call's result or exception."""
        calls = list(calls)
        with self._doubts.sending(call.identity for call in calls):
            answers = send_all(self._transport, calls)
        outcomes: list[Out | Refusal | SkaldError | UnreadableAnswer] = []
        for call, last in zip(calls, answers, strict=True):
            try:
                outcomes.append(self._result_of(call, last))
            except (Refusal, SkaldError, UnreadableAnswer) as error:
                outcomes.append(error)
        return outcomes

    def state(self, object_type: ObjectType[Out], key: str) -> Out:
        """Reads an object's state, linearizably."""
        answer = self._get(path_of("objects", object_type._name, key), State)
        return cast(Out, read(answer.state, answer.type_hash, object_type._form, object_type._type_hash))

    def journal(
        self, owner: ObjectType[Any] | Saga[Any, Any], key: str, cursor: str = "", limit: int = 100
    ) -> JournalPage:
        """A page of an object's or a saga's journal, newest first."""
        path = path_of("sagas" if isinstance(owner, Saga) else "objects", owner._name, key)
        return self._get(f"{path}/journal?" + urlencode({"cursor": cursor, "limit": limit}), JournalPage)

    def find(
        self,
        object_type: ObjectType[Out],
        index: str,
        *values: Value,
        cursor: str = "",
        limit: int = 100,
        within: Range = WHOLE,
    ) -> IndexPage[Out]:
        """A page of the objects that an index has under those values. It fails with 409 while that is being filled."""
        page = self._get(lookup_path(object_type._name, index, values, cursor, limit, within), FoundObjects)
        found: dict[str, Out] = {}
        for row in page.objects:
            if row.error is not None:
                raise SkaldError(row.error, 500, False)
            found[row.key] = read(row.state, row.type_hash, object_type._form, object_type._type_hash)
        return IndexPage(found, page.next)

    def find_sagas(
        self,
        saga: Saga[Any, Any],
        index: str,
        *values: Value,
        cursor: str = "",
        limit: int = 100,
        within: Range = WHOLE,
    ) -> IndexPage[SagaStatus]:
        """As `find`, for an index of sagas."""
        page = self._get(lookup_path(saga._name, index, values, cursor, limit, within), FoundSagas)
        return IndexPage({row.id: row for row in page.sagas}, page.next)

    def totals(self, owner: ObjectType[Any] | Saga[Any, Any], index: str, *values: Value) -> Totals:
        """The count and the sum that an index keeps under those values."""
        return self._get(totals_path(owner._name, index, values), Totals)

    def feed_cursors(self, owner: ObjectType[Any] | Saga[Any, Any], since: datetime | None = None) -> list[str]:
        """A cursor for each shard, at that time or the present. It fails with 410 if later entries may have expired."""
        return self._get(start_path(owner._name, since), FeedPage[Any]).next

    def changes(self, object_type: ObjectType[Out], cursor: str, limit: int = 100) -> FeedPage[Change[Out]]:
        """One shard's next changes to objects of that type."""
        page = self._get(page_path(object_type._name, cursor, limit), FeedPage[Change[Any]])
        form, wanted = object_type._form, object_type._type_hash
        entries = [
            each if each.state is None else replace(each, state=typed(each.state, each.type_hash, form, wanted))
            for each in page.entries
        ]
        return replace(page, entries=entries)

    def outcomes(self, saga: Saga[Any, Any], cursor: str, limit: int = 100) -> FeedPage[Ended]:
        """As `changes`, for the sagas that have ended."""
        return self._get(page_path(saga._name, cursor, limit), FeedPage[Ended])

    def start(self, start: Start) -> SagaStatus:
        """Starts a saga, once for each id, and returns when the start is durable."""
        return self.run(start, wait=0)

    def run(self, start: Start, wait: float) -> SagaStatus:
        """Starts a saga, and waits until it ends or shows `awaiting`. After `wait` it gives the status so far."""
        until = _after(wait)
        first = self._write(Request("PUT", start.path, start.body, current_trace(), _hold(until)))
        return self._follow(start.path, first, until, lambda status: status.ended or status.awaiting is not None)

    def wait(self, saga: Saga[Any, Any], saga_id: str, wait: float) -> SagaStatus:
        """Waits for the end of a saga that has started. After `wait` it gives the status so far."""
        path, until = path_of("sagas", saga._name, saga_id), _after(wait)
        first = self._ask_saga(Request("GET", path, hold=_hold(until)))
        if isinstance(first, Answer):
            raise first.failure(outcome_unknown=first.says(410))
        return self._follow(path, first, until, lambda status: status.ended)

    def inspect(self, saga: Saga[Any, Any], saga_id: str) -> SagaStatus | None:
        """A saga's status, or None if it never started."""
        try:
            return self.wait(saga, saga_id, 0)
        except SkaldError as error:
            if error.status == 404:
                return None
            raise

    def signal(self, signal: SignalValue) -> SagaStatus:
        """Gives a saga a signal. It fails with 409 if that is too late."""
        return self._write(Request("POST", signal.path, signal.body))

    def cancel(self, saga: Saga[Any, Any], saga_id: str) -> SagaStatus:
        """Undoes a saga. It fails with 409 if the saga has decided to complete."""
        return self._write(Request("POST", path_of("sagas", saga._name, saga_id) + "/cancel"))

    def watch(self, object_type: ObjectType[Out], key: str, after: str = "", wait: int = 30) -> Watched[Out]:
        """Gives an object's state once it is newer than the version `after`, or when `wait` is over."""
        seen = poll(self._transport, path_of("objects", object_type._name, key), after, wait, State)
        state = read(seen.value.state, seen.value.type_hash, object_type._form, object_type._type_hash)
        return Watched(state, seen.version, seen.skipped)

    def watch_saga(self, saga: Saga[Any, Any], saga_id: str, after: str = "", wait: int = 30) -> Watched[SagaStatus]:
        """As `watch`, for the status of a saga that has started."""
        return poll(self._transport, path_of("sagas", saga._name, saga_id), after, wait, SagaStatus)

    def watch_token(self, owner: ObjectType[Any] | Saga[Any, Any], key: str, life: int = 900) -> str:
        """A token with which a browser can watch only that object or saga, for up to an hour."""
        return issue_token(self._transport, path_of("watch-tokens", owner._name, key), life)

    def close(self) -> None:
        """Lets the attempts under way finish, makes no more, and closes the connections."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _result_of(self, call: Call[Out], last: Answer) -> Out:
        if last.succeeded:
            return call.handler.read(last.body, last.type_hash)
        if last.says(422):
            raise Refusal(last.detail)
        if not call.handler.writes:
            raise last.failure()
        raise self._doubts.failure(call.identity, last.after(call.tried_before), call.idempotency_key, call.chosen)

    def _get(self, path: str, form: type[T]) -> T:
        last = self._transport.send(Request("GET", path))
        if not last.succeeded:
            raise last.failure()
        value = decode_or_none(last.body, form)
        if value is None:
            raise SkaldError(f"The answer is no {form.__name__}", 502, False)
        return value

    def _follow(self, path: str, status: SagaStatus, until: float, done: Callable[[SagaStatus], bool]) -> SagaStatus:
        waits = backoffs()
        while not done(status) and (left := until - time.monotonic()) > 0:
            time.sleep(min(left, next(waits)))
            polled = self._ask_saga(Request("GET", path, hold=_hold(until)))
            if isinstance(polled, Answer):
                # A failed poll is a failed read, but the caller must not take it to mean that nothing began.
                raise self._doubts.failure(path, polled.after(unknown_try=True))
            status = polled
        return status

    def _write(self, request: Request) -> SagaStatus:
        with self._doubts.sending([request.path]):
            status = self._ask_saga(request)
        if isinstance(status, Answer):
            raise self._doubts.failure(request.path, status)
        return status

    def _ask_saga(self, request: Request) -> SagaStatus | Answer:
        """Gives the status, or else the failure."""
        last = self._transport.send(request)
        if not last.succeeded:
            return last
        return decode_or_none(last.body, SagaStatus) or Answer(502, "The answer is no saga's status", unknown=True)


def _after(wait: float) -> float:
    if not wait >= 0:
        raise ValueError("A wait must be zero or more seconds")
    return time.monotonic() + wait


def _hold(until: float) -> int:
    return int(max(0, min(LONGEST_HOLD, until - time.monotonic())))
