"""A watch of one object or saga, as a node takes and answers it."""

from dataclasses import dataclass
from typing import Generic, TypeVar
from urllib.parse import urlencode

import msgspec

from ._errors import SkaldError
from ._json import decode_or_none
from ._request import Request
from ._transport import Transport

T = TypeVar("T")
A = TypeVar("A")

LONGEST_WAIT = 60


@dataclass(frozen=True)
class Watched(Generic[T]):
    """An object's state or a saga's status, as a watch found it.

    Attributes:
        version: What to give the next watch. It stays the same while nothing happens.
        skipped: Whether there may have been other values since the version that was given.
    """

    value: T
    version: str
    skipped: bool


class Place(msgspec.Struct):
    version: str
    skipped: bool = False


class Issued(msgspec.Struct):
    token: str


def issue_token(transport: Transport, path: str, life: int) -> str:
    last = transport.send(Request("POST", f"{path}?{urlencode({'seconds': life})}"))
    if not last.succeeded:
        raise last.failure()
    issued = decode_or_none(last.body, Issued)
    if issued is None:
        raise SkaldError("The answer has no token", 502, False)
    return issued.token


def poll(transport: Transport, path: str, after: str, wait: int, form: type[A]) -> Watched[A]:
    if not (isinstance(wait, int) and 0 <= wait <= LONGEST_WAIT):
        raise ValueError(f"A watch waits for 0 to {LONGEST_WAIT} whole seconds")
    last = transport.send(Request("GET", f"{path}/watch?{urlencode({'after': after})}", hold=wait))
    if not last.succeeded:
        raise last.failure()
    place, value = decode_or_none(last.body, Place), decode_or_none(last.body, form)
    if place is None or value is None:
        raise SkaldError("The answer is not that of a watch", 502, False)
    return Watched(value, place.version, place.skipped)
