"""What a generated module declares.

No name in an application begins with an underscore, so such attributes can stand beside its handlers and signals.
A value is passed to its operation, and not beside it to the client, since mypy can check a dict literal only so.
"""

from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from ._errors import UnreadableAnswer
from ._json import Text, decode, decode_or_none
from ._request import body_of, path_of
from ._shape import conform

In = TypeVar("In")
Out = TypeVar("Out")


@dataclass(frozen=True)
class ObjectType(Generic[Out]):
    """A type of object, with the type of its state."""

    _name: str
    _form: Any
    _type_hash: str


@dataclass(frozen=True)
class Start:
    """The start of one saga."""

    path: str
    body: bytes


@dataclass(frozen=True)
class Saga(Generic[In, Out]):
    """A type of saga, with the types of its input and its result. It has no hash if the latter is not declared."""

    _name: str
    _form: Any
    _type_hash: str | None

    def __call__(self, saga_id: str, value: In) -> Start:
        """Makes a start for a client to send."""
        return Start(path_of("sagas", self._name, saga_id), body_of(value))


@dataclass(frozen=True)
class SignalValue:
    """One signal for one saga."""

    path: str
    body: bytes


@dataclass(frozen=True)
class Signal(Generic[In]):
    """A signal that a saga waits for, with the type of its value."""

    owner: str
    name: str

    def __call__(self, saga_id: str, value: In) -> SignalValue:
        """Makes a signal for a client to send."""
        return SignalValue(f"{path_of('sagas', self.owner, saga_id)}/signals/{self.name}", body_of(value))


def read(text: Text, type_hash: str, form: Any, expected_hash: str) -> Any:
    # msgspec is up to 20 times as quick as conform, but takes no undeclared null and no NaN.
    if (usual := decode_or_none(text, form)) is not None:
        return typed(usual, type_hash, Any, expected_hash)
    return typed(decode(text, object), type_hash, form, expected_hash)


def typed(parsed: object, type_hash: str, form: Any, expected_hash: str | None) -> Any:
    try:
        value = conform(parsed, form)
    except ValueError as error:
        raise UnreadableAnswer(str(error)) from None
    if value is not None and expected_hash not in (None, type_hash):
        raise UnreadableAnswer("it has other migrations, or another custom JSON form")
    return value
