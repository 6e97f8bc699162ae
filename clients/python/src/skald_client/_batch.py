"""Sends many calls through /v1/batch, and keeps each object's in order."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Any

import msgspec

from ._answer import Answer, received
from ._call import Call
from ._json import decode_or_none
from ._node import Node
from ._request import Request
from ._transport import Transport

MAX_CALLS = 1000
MAX_BYTES = 512 << 10

HELD_BACK = Answer(429, "An earlier call did not finish, and this one must not overtake it", unknown=False)


class Entry(msgspec.Struct):
    """The `unknown` of its last answer covers every attempt."""

    call: Call[Any]
    last: Answer = HELD_BACK

    @property
    def final(self) -> bool:
        """Whether no repeat of the call can take effect."""
        return self.last.settles or self.last.says(410)

    @property
    def in_doubt(self) -> bool:
        return self.call.handler.writes and self.last.unknown and not self.final


class Share(msgspec.Struct, rename="camel"):
    status: int
    body: msgspec.Raw
    type_hash: str = ""


def send_all(transport: Transport, calls: Sequence[Call[Any]]) -> list[Answer]:
    """Gives each call's last answer. A batch that runs out of time, or leaves a write in doubt, is the last sent."""
    entries = [Entry(call) for call in calls]
    # The objects with a call that has failed. The caller may send it again, so no later one may pass it.
    halted: set[str] = set()
    for batch in chain.from_iterable(map(_batches, _rounds(entries))):
        if not _settle(transport, batch, halted):
            break
    return [entry.last for entry in entries]


def _rounds(entries: list[Entry]) -> Iterable[list[Entry]]:
    """A repeated query runs anew, so a write goes in a later round than the queries before it to its object."""
    rounds: dict[int, list[Entry]] = {}
    latest: dict[str, tuple[int, bool]] = {}
    for entry in entries:
        number, wrote = latest.get(entry.call.path, (0, True))
        if entry.call.handler.writes and not wrote:
            number += 1
        latest[entry.call.path] = number, entry.call.handler.writes
        rounds.setdefault(number, []).append(entry)
    return rounds.values()


def _batches(entries: list[Entry]) -> Iterator[list[Entry]]:
    batch: list[Entry] = []
    total = 0
    for entry in entries:
        # Its key may be there twice, since the next call names it.
        size = len(msgspec.json.encode(fields_of(entry.call, entry.call.idempotency_key)))
        if len(batch) == MAX_CALLS or (batch and total + size > MAX_BYTES):
            yield batch
            batch, total = [], 0
        batch.append(entry)
        total += size
    if batch:
        yield batch


def _settle(transport: Transport, batch: list[Entry], halted: set[str]) -> bool:
    """Says whether more batches may follow."""
    must_halve = False

    def pending() -> list[Entry]:
        return [entry for entry in batch if not entry.final and entry.call.path not in halted]

    def ask(node: Node) -> Answer:
        nonlocal must_halve
        sent = pending()
        whole = transport.attempt(node, Request("POST", "/v1/batch", _encode(sent)))
        # One call may be at fault, or just their number. An error that this client made up says neither.
        must_halve = len(sent) > 1 and whole.status in (400, 413) and (whole.from_skald or whole.unknown)
        for entry, own in zip(sent, shares_of(whole, len(sent)), strict=True):
            if must_halve:
                own = HELD_BACK.after(own.unknown)
            entry.last = (HELD_BACK if own.says(412) else own).after(entry.last.unknown)
        if must_halve:
            return whole
        # Each object is judged by its first call that is not final, since the others are repeated with that one.
        first = {entry.call.path: entry.last for entry in reversed(pending())}
        halted.update(path for path, last in first.items() if not last.worth_retrying)
        return next((entry.last for entry in pending()), whole)

    if pending():
        transport.repeat(ask)
    left = pending()
    if not must_halve:
        return not left and not any(entry.in_doubt for entry in batch)
    half = len(left) // 2
    return _settle(transport, left[:half], halted) and _settle(transport, left[half:], halted)


def _encode(batch: list[Entry]) -> bytes:
    """A node goes on after a 403, so each call names the write that it must follow."""
    latest: dict[str, str] = {}
    calls = []
    for call in (entry.call for entry in batch):
        calls.append(fields_of(call, latest.get(call.path, "")))
        if call.idempotency_key:
            latest[call.path] = call.idempotency_key
    return msgspec.json.encode(calls)


def fields_of(call: Call[Any], after: str) -> dict[str, object]:
    fields: dict[str, object] = {"type": call.handler.owner, "key": call.key, "handler": call.handler.name}
    fields.update(call.trace, body=msgspec.Raw(call.body))
    if call.idempotency_key:
        fields["idempotencyKey"] = call.idempotency_key
    if after:
        fields["after"] = after
    return fields


def shares_of(whole: Answer, count: int) -> list[Answer]:
    if not whole.succeeded:
        return [whole] * count
    shares = decode_or_none(whole.body, list[Share])
    if shares is None or len(shares) != count:
        return [Answer(502, "The answer to a batch does not match its calls", unknown=True)] * count
    return [received(share.status, share.body, whole.retry_after, share.type_hash) for share in shares]
