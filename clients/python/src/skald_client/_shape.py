"""Turns parsed JSON into the value that its generated type promises."""

from decimal import Decimal
from functools import cache
from typing import Any, Literal, Union, get_args, get_origin, get_type_hints, is_typeddict

NOT_FINITE = ("NaN", "Infinity", "-Infinity")

_fields_of = cache(get_type_hints)


def conform(value: Any, form: Any, field: str = "the value") -> Any:
    """Raises ValueError if it does not fit. None fits every form, since Java needs no leave to give a null."""
    kind = type(value)
    if kind is form or value is None or form is Any:
        return value
    if (form in (float, Decimal) and kind in (int, Decimal)) or (form is float and value in NOT_FINITE):
        return form(value)
    origin, arguments = get_origin(form), get_args(form)
    if origin is Union:
        return conform(value, arguments[0], field)
    if origin is Literal and value in arguments:
        return value
    if origin is list and kind is list:
        return [conform(item, arguments[0], field) for item in value]
    if origin is dict and kind is dict:
        return {key: conform(item, arguments[1], field) for key, item in value.items()}
    if is_typeddict(form) and kind is dict:
        if missing := form.__required_keys__ - value.keys():
            raise ValueError(f"it lacks {min(missing)}")
        return {name: conform(value[name], each, name) for name, each in _fields_of(form).items() if name in value}
    raise ValueError(f"it has {field} in another form")
