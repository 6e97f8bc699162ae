import threading
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from ._answer import Answer
from ._errors import SkaldError

BITS = 1 << 23


class Doubts:
    """Remembers the writes whose outcome a caller was not told.

    When the caller repeats one and the repeat fails without effect, the first try may still have had one.

    It keeps a bit for each hash, so its memory is bounded and it forgets nothing. Another write with the same hash is
    at worst called unknown when it had no effect.
    """

    def __init__(self) -> None:
        self._bits = bytearray(BITS // 8)
        self._lock = threading.Lock()

    def failure(self, identity: str, last: Answer, idempotency_key: str = "") -> SkaldError:
        """The error of a write. `identity` is equal for all its repeats."""
        byte, bit = _place(identity)
        doubted = last.unknown or bool(self._bits[byte] >> bit & 1)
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
        byte, bit = _place(identity)
        with self._lock:
            self._bits[byte] |= 1 << bit


def _place(identity: str) -> tuple[int, int]:
    return divmod(zlib.crc32(identity.encode()) % BITS, 8)
