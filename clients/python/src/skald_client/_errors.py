class Refusal(Exception):
    """The handler said no. This is final: a repeat under the same key is refused too."""


class UnreadableAnswer(Exception):
    """The request succeeded, but its answer is from a build whose types differ from the generated ones."""

    def __str__(self) -> str:
        return f"The request succeeded, but its answer can't be read: {self.args[0]}. Generate the types again"


class SkaldError(Exception):
    """A request that failed, other than by a Refusal.

    Attributes:
        status: The last HTTP status. It is 503 if no node answered.
        outcome_unknown: Whether the request may have taken effect, or may yet. If not, it certainly had none.
        idempotency_key: The key under which a call can safely be repeated. Empty for reads and sagas.
    """

    def __init__(self, detail: str, status: int, outcome_unknown: bool, idempotency_key: str = "") -> None:
        super().__init__(detail, status, outcome_unknown, idempotency_key)
        self.status = status
        self.outcome_unknown = outcome_unknown
        self.idempotency_key = idempotency_key

    @property
    def already_ran(self) -> bool:
        """Whether the id or key was used too long ago for its outcome to be kept. No repeat will tell more."""
        return self.status == 410 and self.outcome_unknown

    def __str__(self) -> str:
        if self.already_ran or not self.outcome_unknown:
            return str(self.args[0])
        under = self.idempotency_key and f" with the idempotency key {self.idempotency_key}"
        return f"{self.args[0]} (the outcome is unknown: repeat the request{under})"
