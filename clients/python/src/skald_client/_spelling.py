"""Finds a field that a type spells differently from its JSON, which would otherwise be given its default."""

from functools import cache
from typing import Any

from msgspec import inspect

_RECORDS = (inspect.DataclassType, inspect.StructType, inspect.TypedDictType)
_described = cache(inspect.type_info)


def _letters(name: str) -> str:
    return name.replace("_", "").lower()


def misspelled(value: object, form: Any) -> str | None:
    """The name of a field in `value` that `form` has only in another case, or with other underscores."""
    return _search(value, _described(form))


def _search(value: object, kind: inspect.Type) -> str | None:
    parts: list[tuple[object, inspect.Type]] = []
    if isinstance(kind, inspect.Metadata):
        parts = [(value, kind.type)]
    elif isinstance(kind, inspect.UnionType):
        parts = [(value, each) for each in kind.types]
    elif isinstance(kind, inspect.CollectionType) and isinstance(value, list):
        parts = [(item, kind.item_type) for item in value]
    elif isinstance(kind, inspect.DictType) and isinstance(value, dict):
        parts = [(item, kind.value_type) for item in value.values()]
    elif isinstance(kind, _RECORDS) and isinstance(value, dict):
        known = {field.encode_name: field.type for field in kind.fields}
        absent = {_letters(name) for name in known if name not in value}
        for name in value:
            if name not in known and _letters(name) in absent:
                return str(name)
        parts = [(value[name], of_field) for name, of_field in known.items() if name in value]
    found = (_search(part, of_part) for part, of_part in parts if isinstance(part, (dict, list)))
    return next(filter(None, found), None)
