"""Takes a request away from a silent node, since a host that loses power closes no connection."""

import contextvars
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from typing import TypeVar

from ._answer import Answer
from ._node import Node

T = TypeVar("T")

TICK = 0.2


def unless_silent(node: Node, others: Sequence[Node], attempt: Callable[[], Answer]) -> Answer:
    """After one quiet tick the node is probed, and after two another is. It is silent once only others have answered.

    Time is counted in ticks, so that a client that was paused itself blames nobody.
    """
    heard, quiet_ticks, suspected_at = node.heard_at, 0, 0.0
    answer: Future[Answer] = Future()
    in_background(attempt, answer)
    while not wait([answer], TICK).done:
        before, heard = heard, node.heard_at
        quiet_ticks = quiet_ticks + 1 if heard == before else 0
        if quiet_ticks <= 2:
            suspected_at = time.monotonic()
        elif any(other.heard_at > suspected_at for other in others):
            return node.abandon()
        if quiet_ticks >= 1:
            node.probe(TICK)
        if quiet_ticks >= 2:
            others[quiet_ticks % len(others)].probe(TICK)
    return answer.result()


def in_background(attempt: Callable[[], T], answer: Future[T]) -> None:
    """A blocked socket can't be interrupted. An executor's threads would not survive a fork, and would delay exit."""

    def run() -> None:
        try:
            answer.set_result(attempt())
        except Exception as error:  # noqa: BLE001 - The caller's thread raises it.
            answer.set_exception(error)

    thread = threading.Thread(target=contextvars.copy_context().run, args=[run], name="skald-attempt", daemon=True)
    try:
        thread.start()
    except RuntimeError:  # The interpreter is ending, or has no more threads. Only the time-out then ends a silence.
        run()
