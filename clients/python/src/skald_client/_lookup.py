"""A look-up in an index, as a node takes and answers it."""

from collections.abc import Sequence
from urllib.parse import urlencode

import msgspec

from ._records import SagaStatus
from ._request import path_of

Value = str | int | bool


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


def lookup_path(type_name: str, index: str, values: Sequence[Value], cursor: str, limit: int) -> str:
    texts = [str(value).lower() if isinstance(value, bool) else str(value) for value in values]
    query = {"value": texts, "state": "true", "cursor": cursor, "limit": limit}
    return f"{path_of('indexes', type_name, index)}?{urlencode(query, doseq=True)}"
