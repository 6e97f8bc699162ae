import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from ._answer import Answer
from ._errors import SkaldError

PLACES = 1 << 22

# A node gives these only once it has looked for an earlier try.
AFTER_LOOKING = (400, 404, 413, 500)


class Doubts:
    """Remembers the writes whose outcome a caller was not told.

    When the caller repeats one and the repeat fails without effect, the first try may still have had one.

    It keeps a byte for each hash, so its memory is bounded and it forgets nothing. Another write with the same hash is
    at worst called unknown when it had no effect.
    """

    def __init__(self) -> None:
        self._doubted = bytearray(PLACES)  # Bits would need a lock, which a fork could leave held.

    def failure(self, identity: str, last: Answer, idempotency_key: str = "", chosen: bool = True) -> SkaldError:
        """The error of a write. `identity` is equal for all its repeats. If it is `chosen`, others may use it too."""
        unchecked = chosen and not any(map(last.says, AFTER_LOOKING))
        doubted = last.unknown or unchecked or bool(self._doubted[_place(identity)])
        unknown = last.says(410) or (doubted and not last.settles)
        if unknown:
            self._add(identity)
        return last.failure(unknown, idempotency_key)

    @contextmanager
    def sending(self, identities: Iterable[str]) -> Iterator[None]:
        """Doubts those writes if they are interrupted, as by Ctrl-C or a task's time limit."""
        try:
            yield
        except BaseException:
            for identity in identities:
                self._add(identity)
            raise

    def _add(self, identity: str) -> None:
        self._doubted[_place(identity)] = True


def _place(identity: str) -> int:
    return zlib.crc32(identity.encode()) % PLACES
