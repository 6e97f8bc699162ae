"""A look-up in an index, as a node takes and answers it."""

from collections.abc import Sequence
from datetime import date
from decimal import Decimal
from urllib.parse import urlencode

import msgspec

from ._records import SagaStatus
from ._request import path_of

Value = str | int | bool
Bound = str | int | float | Decimal | date


class Range(msgspec.Struct, frozen=True):
    """A part of an ordered index, from `start` up to but not including `stop`. Give each page the same range."""

    start: Bound | None = None
    stop: Bound | None = None
    reverse: bool = False


WHOLE = Range()


class Totals(msgspec.Struct, frozen=True):
    """How many an index has under some values, and the sum of their field, or 0 if it sums none."""

    count: int
    sum: int = 0


class FoundObject(msgspec.Struct, rename="camel"):
    key: str
    state: msgspec.Raw = msgspec.Raw(b"null")
    type_hash: str = ""
    error: str | None = None


class FoundObjects(msgspec.Struct):
    objects: list[FoundObject]
    next: str | None


class FoundSaga(SagaStatus, frozen=True, kw_only=True):
    id: str


class FoundSagas(msgspec.Struct):
    sagas: list[FoundSaga]
    next: str | None


def _texts(values: Sequence[Value]) -> list[str]:
    return [str(value).lower() if isinstance(value, bool) else str(value) for value in values]


def totals_path(type_name: str, index: str, values: Sequence[Value]) -> str:
    return f"{path_of('indexes', type_name, index)}/totals?{urlencode({'value': _texts(values)}, doseq=True)}"


def lookup_path(type_name: str, index: str, values: Sequence[Value], cursor: str, limit: int, within: Range) -> str:
    query = {"value": _texts(values), "state": "true", "cursor": cursor, "limit": limit}
    for name, bound in ("from", within.start), ("to", within.stop):
        if bound is not None:
            query[name] = bound.isoformat() if isinstance(bound, date) else str(bound)
    if within.reverse:
        query["reverse"] = "true"
    return f"{path_of('indexes', type_name, index)}?{urlencode(query, doseq=True)}"
