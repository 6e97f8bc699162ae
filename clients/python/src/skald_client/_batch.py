"""Sends many calls through /v1/batch, and keeps each object's in order."""

from collections.abc import Iterator, Sequence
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
    def unfinished(self) -> bool:
        last = self.last
        return last.worth_retrying or (last.unknown and self.call.handler.writes and not last.settles)


class Share(msgspec.Struct, rename="camel"):
    status: int
    body: msgspec.Raw
    type_hash: str = ""


def send_all(transport: Transport, calls: Sequence[Call[Any]]) -> list[Answer]:
    """Gives each call's last answer. A batch that runs out of time, or leaves a write in doubt, is the last sent."""
    entries = [Entry(call) for call in calls]
    for batch in _batches(entries):
        if not _settle(transport, batch):
            break
    return [entry.last for entry in entries]


def _batches(entries: list[Entry]) -> Iterator[list[Entry]]:
    batch: list[Entry] = []
    size = 0
    for entry in entries:
        if len(batch) == MAX_CALLS or (batch and size + len(entry.call.body) > MAX_BYTES):
            yield batch
            batch, size = [], 0
        batch.append(entry)
        size += len(entry.call.body)
    if batch:
        yield batch


def _settle(transport: Transport, pending: list[Entry]) -> bool:
    """Says whether every call finished."""

    def ask(node: Node) -> Answer:
        nonlocal pending
        body = msgspec.json.encode([_fields(entry.call) for entry in pending])
        whole = transport.attempt(node, Request("POST", "/v1/batch", body))
        for entry, own in zip(pending, _shares(whole, len(pending)), strict=True):
            entry.last = own.after(entry.last.unknown)
        pending = [entry for entry in pending if entry.unfinished]
        # A write that stays in doubt ends the retries, since it might arrive after them.
        deciding = [entry for entry in pending if not entry.last.worth_retrying] or pending
        return deciding[0].last if deciding else whole

    transport.repeat(ask)
    return not pending


def _fields(call: Call[Any]) -> dict[str, object]:
    fields: dict[str, object] = {"type": call.handler.owner, "key": call.key, "handler": call.handler.name}
    fields.update(call.trace, body=msgspec.Raw(call.body))
    if call.idempotency_key:
        fields["idempotencyKey"] = call.idempotency_key
    return fields


def _shares(whole: Answer, count: int) -> list[Answer]:
    if not whole.succeeded:
        return [whole] * count
    shares = decode_or_none(whole.body, list[Share])
    if shares is None or len(shares) != count:
        return [Answer(502, "The answer to a batch does not match its calls", unknown=True)] * count
    return [received(share.status, share.body, whole.retry_after, share.type_hash) for share in shares]
