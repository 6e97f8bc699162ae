"""Lets calls that threads make together share their first attempt. See journal/wide-paths.md."""

import os
import threading
import time
from concurrent.futures import Future
from functools import partial
from typing import Any

import msgspec

from ._answer import Answer
from ._batch import MAX_BYTES, MAX_CALLS, fields_of, shares_of
from ._call import Call
from ._request import Request
from ._silence import in_background
from ._transport import Transport

FEW = 8  # While no more calls than this are open, each has a request of its own.
LINGER = 0.001  # How long a batch takes more calls.
PATIENCE = 1.0  # A batch is as slow as its slowest shard, so its calls wait no longer than this before they go alone.
MAX_CALL_BYTES = MAX_BYTES // 8  # A larger call would gain little, and goes alone.


class Share(msgspec.Struct, frozen=True):
    """What a batch did for a call: it gave its `last` answer, or else the call must go alone."""

    last: Answer | None = None
    unknown: bool = False


class Gathering:
    def __init__(self) -> None:
        self.calls: list[bytes] = []
        self.size = 0
        self.shares: Future[list[Share]] = Future()

    @property
    def full(self) -> bool:
        return len(self.calls) == MAX_CALLS or self.size > MAX_BYTES - MAX_CALL_BYTES


class Gatherer:
    """Calls that are open together have no order, so a batch adds no promise and takes none away.

    It is tried once. A call that gets no verdict of its own there goes on alone, under the same key.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._lock = threading.Lock()
        self._gatherings: dict[str, Gathering] = {}  # By token, since a function may give each caller another.
        self._open: set[object] = set()

    def send(self, call: Call[Any], alone: Request) -> Answer:
        """As `Transport.send`. `alone` is the call's own request."""
        began, mark = time.monotonic(), object()
        try:
            self._open.add(mark)
            share = self._join(call) if len(self._open) > FEW else Share()
            return share.last or self._transport.send(alone, began).after(share.unknown)
        finally:
            self._open.discard(mark)

    def _join(self, call: Call[Any]) -> Share:
        text = msgspec.json.encode(fields_of(call, ""))
        headers = self._transport.headers_if_any()
        if len(text) > MAX_CALL_BYTES or headers is None:
            return Share()
        with self._lock:
            gathering = self._gatherings.get(headers["Authorization"])
            if gathering is None or gathering.full:
                gathering = self._gatherings[headers["Authorization"]] = Gathering()
            index = len(gathering.calls)
            gathering.calls.append(text)
            gathering.size += len(text)
        if index == 0:
            in_background(partial(self._dispatch, headers, gathering), gathering.shares)
        try:
            return gathering.shares.result(PATIENCE)[index]
        except TimeoutError:
            self._close(headers, gathering)  # Its first caller may have been interrupted before it was dispatched.
            return Share(unknown=True)

    def _close(self, headers: dict[str, str], gathering: Gathering) -> None:
        with self._lock:
            if self._gatherings.get(headers["Authorization"]) is gathering:
                del self._gatherings[headers["Authorization"]]

    def _dispatch(self, headers: dict[str, str], gathering: Gathering) -> list[Share]:
        time.sleep(LINGER)
        self._close(headers, gathering)
        whole = self._transport.once(Request("POST", "/v1/batch", b"[" + b",".join(gathering.calls) + b"]"), headers)
        return [
            Share(share if whole.succeeded and share.from_skald and not share.worth_retrying else None, share.unknown)
            for share in shares_of(whole, len(gathering.calls))
        ]


class Gatherers:
    """One for each process: a fork may copy a lock that is held, and its parent's calls."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._all: dict[int, Gatherer] = {}

    def own(self) -> Gatherer:
        return self._all.get(os.getpid()) or self._all.setdefault(os.getpid(), Gatherer(self._transport))
