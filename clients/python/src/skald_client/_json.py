"""JSON whose numbers stay exact. A fraction whose type is not described is read as a Decimal."""

import math
from decimal import Decimal
from functools import cache
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")
Text = bytes | msgspec.Raw

_ENCODER = msgspec.json.Encoder(decimal_format="number")


@cache
def _decoder(form: Any) -> "msgspec.json.Decoder[Any]":
    return msgspec.json.Decoder(form, float_hook=Decimal)


def decode(text: Text, form: type[T]) -> T:
    """Raises ValueError unless the text is JSON of that form."""
    hashable: Any = form
    try:
        value: T = _decoder(hashable).decode(text)
    except msgspec.DecodeError as error:
        raise ValueError(error) from None
    return value


def decode_or_none(text: Text, form: type[T]) -> T | None:
    try:
        return decode(text, form)
    except ValueError:
        return None


def encode(value: object) -> bytes:
    text = _ENCODER.encode(value)
    # The encoder writes a float that is not finite as null, and such a Decimal by its name.
    if b"null" in text or b"NaN" in text or b"Infinity" in text:
        _require_finite(msgspec.to_builtins(value, builtin_types=[Decimal]))
    return text


def _require_finite(value: object) -> None:
    if isinstance(value, (dict, list, tuple)):
        for item in value.values() if isinstance(value, dict) else value:
            _require_finite(item)
    elif (isinstance(value, float) and not math.isfinite(value)) or (
        isinstance(value, Decimal) and not value.is_finite()
    ):
        raise ValueError("A number must be finite")
