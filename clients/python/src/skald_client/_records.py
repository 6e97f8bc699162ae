"""The answers that are the same in every application."""

from typing import Any, Generic, Literal, TypeVar, cast

import msgspec

from ._operations import Saga, typed

T = TypeVar("T")


class SagaStatus(msgspec.Struct, frozen=True, rename="camel", repr_omit_defaults=True):
    """Where a saga stands.

    Attributes:
        decided: True while it runs past its point of no return.
        step: The step that it is at, or that refused.
        reason: Why it is being undone, or was.
        stalled: What holds it up.
        parent: The type and id, joined by a slash, of the saga that a running one is a step of.
        children_left: How many of its children it is waiting for.
        refusal: Why its step's last round was refused, while it waits for the next.
        next_round_at: When that is due, in epoch milliseconds.
        result: What a completed saga returned. `result_of` gives it with its type.
        awaiting: The signal that it waits for, if its plan publishes results.
        results: What its plan has published so far.
        purged: True once an operator has removed its result and its reason.
        error: Why a row of an index or a feed lacks the result that its saga completed with.
        type_hash: Changes with the migrations and custom JSON forms of the result.
        type_hashes: The same, for each published result.
    """

    status: Literal["running", "compensating", "completed", "compensated"]
    decided: bool = False
    step: str | None = None
    reason: str | None = None
    stalled: str | None = None
    parent: str | None = None
    children_left: int = 0
    refusal: str | None = None
    next_round_at: int | None = None
    result: Any = None
    awaiting: str | None = None
    results: dict[str, Any] = msgspec.field(default_factory=dict)
    purged: bool = False
    type_hash: str = ""
    type_hashes: dict[str, str] = msgspec.field(default_factory=dict)
    error: str | None = None

    @property
    def ended(self) -> bool:
        """Whether the status is final, so that every effect or undo is visible."""
        return self.status in ("completed", "compensated")

    def result_of(self, saga: Saga[Any, T]) -> T:
        """The result of a completed saga. Raises ValueError for any other, or if it is purged or has an `error`."""
        if self.status != "completed":
            raise ValueError(f"The saga has no result: it is {self.status}")
        if self.purged:
            raise ValueError("The saga completed, but its result has been purged")
        if self.error is not None:
            raise ValueError(f"The saga completed, but its result can't be given: {self.error}")
        return cast(T, typed(self.result, self.type_hash, saga._form, saga._type_hash))


class JournalEntry(msgspec.Struct, frozen=True, repr_omit_defaults=True):
    """One thing that an object or a saga did. Its time is in epoch milliseconds."""

    number: int
    time: int
    sender: str
    outcome: str
    message: str | None = None
    key: str | None = None
    body: Any = None
    result: Any = None
    reason: str | None = None


class JournalPage(msgspec.Struct, frozen=True):
    """Some entries, and the next page's cursor, which is None at the end."""

    entries: list[JournalEntry]
    next: str | None


class IndexPage(msgspec.Struct, Generic[T], frozen=True):
    """Some of what an index has under the values that were asked for. It may be short or empty before the end.

    Attributes:
        found: Each object's state by its key, or each saga's status by its id, in order of those.
        next: The next page's cursor, or None at the end.
    """

    found: dict[str, T]
    next: str | None
