import re
import secrets
from dataclasses import dataclass
from typing import Any, Generic, cast

import msgspec

from ._json import Text
from ._operations import In, Out, read
from ._request import body_of, current_trace, path_of

IDEMPOTENCY_KEY = re.compile("[!-~]{1,512}")

# The form of the keys that all of Skald's clients make.
MADE_BY_A_CLIENT = re.compile(r"[\w-]{20}\.[0-9a-z]{1,13}")


class Call(msgspec.Struct, Generic[Out], frozen=True):
    """One message for one object, with the key under which every try of it is sent.

    Attributes:
        path: The object's path.
        idempotency_key: Empty for a query.
        chosen: Whether the caller gave that key.
        tried_before: Whether that key can only have come from the error of an earlier try, perhaps in another process.
    """

    handler: "Handler[Any, Out]"
    key: str
    path: str
    body: bytes
    idempotency_key: str
    chosen: bool
    tried_before: bool
    trace: dict[str, str]

    @property
    def identity(self) -> str:
        """Equal for all its repeats."""
        return f"{self.path} {self.idempotency_key}"


@dataclass(frozen=True)
class Handler(Generic[In, Out]):
    """An exposed handler, with the types of its message and its result. An event's form is None."""

    owner: str
    name: str
    writes: bool
    form: Any
    type_hash: str

    def __call__(self, key: str, message: In, *, idempotency_key: str | None = None) -> Call[Out]:
        """Makes a call for a client to send. It takes effect at most once, however often it is sent.

        It gets a new idempotency key, unless you give one that you can make again after your own crash.
        """
        if idempotency_key is not None and not IDEMPOTENCY_KEY.fullmatch(idempotency_key):
            raise ValueError("An idempotency key must be 1 to 512 characters of printable ASCII, with no spaces")
        return Call(
            self,
            key,
            path_of("objects", self.owner, key),
            body_of(message),
            (idempotency_key or _fresh_key()) if self.writes else "",
            idempotency_key is not None,
            bool(idempotency_key and MADE_BY_A_CLIENT.fullmatch(idempotency_key)),
            current_trace(),
        )

    def read(self, text: Text, type_hash: str) -> Out:
        return cast(Out, None if self.form is None else read(text, type_hash, self.form, self.type_hash))


def _fresh_key() -> str:
    """Wholly random, since a counter would repeat in each copy of a forked process."""
    return secrets.token_urlsafe(15) + ".0"
