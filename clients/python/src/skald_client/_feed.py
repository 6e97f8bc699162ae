"""The feed of changes, as a node takes and answers it."""

from datetime import UTC, datetime
from typing import Generic, TypeVar
from urllib.parse import urlencode

import msgspec

from ._records import JournalEntry, SagaStatus

T = TypeVar("T")


class Change(JournalEntry, Generic[T], frozen=True, kw_only=True, rename="camel"):
    """One turn of an object.

    Attributes:
        object: Its key.
        state: What the turn left, if the feed has it.
        erased: True if the object has been deleted since, and that state with it.
        error: Why the cluster's build can't read that state, if it can't.
    """

    object: str
    state: T | None = None
    erased: bool = False
    error: str | None = None
    type_hash: str = ""


class Ended(SagaStatus, frozen=True, kw_only=True):
    """How a saga ended. Its times are in epoch milliseconds."""

    id: str
    started_at: int = 0
    ended_at: int = 0


class FeedPage(msgspec.Struct, Generic[T], frozen=True, rename="camel"):
    """One shard's next part of a feed, oldest first.

    Attributes:
        next: The cursors that replace the one given. There are two if the shard has split.
        caught_up: Whether there is nothing more for now.
    """

    entries: list[T]
    next: list[str]
    caught_up: bool


def start_path(type_name: str, since: datetime | None) -> str:
    if since is None:
        return f"/v1/changes/{type_name}"
    if since.utcoffset() is None:
        raise ValueError("A time needs its zone")
    return f"/v1/changes/{type_name}?{urlencode({'from': since.astimezone(UTC).isoformat()})}"


def page_path(type_name: str, cursor: str, limit: int) -> str:
    return f"/v1/changes/{type_name}?{urlencode({'cursor': cursor, 'limit': limit})}"
