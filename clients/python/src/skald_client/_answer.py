"""What came of one attempt, and what that says of the request's effect."""

import msgspec

from ._errors import SkaldError
from ._json import Text, decode_or_none

# The titles of Skald's errors, by which they are told from a proxy's.
TITLES = {
    401: "Not authenticated",
    403: "Not allowed",
    404: "Not found",
    405: "Method not allowed",
    409: "Conflict",
    410: "Gone",
    412: "Out of order",
    413: "Too large",
    422: "Refused",
    429: "Too busy; nothing was done",
    500: "Failed; nothing was done",
    503: "Outcome unknown; repeat the request",
}

# The statuses that say something about an object or a saga, which only Skald can know.
VERDICTS = (404, 409, 410, 412, 422)


class Problem(msgspec.Struct, forbid_unknown_fields=True):
    title: str
    status: int
    detail: str


class Answer(msgspec.Struct, frozen=True):
    """`unknown` says whether the attempt may have had an effect that this answer doesn't report."""

    status: int
    detail: str
    unknown: bool
    from_skald: bool = False
    retry_after: int = 0
    body: Text = b""
    type_hash: str = ""

    @property
    def succeeded(self) -> bool:
        return 200 <= self.status < 300

    @property
    def worth_retrying(self) -> bool:
        return self.status in (408, 429, 502, 503)

    @property
    def settles(self) -> bool:
        """A result, a conflict or a refusal rests on what is stored, so it is true of every try."""
        return self.succeeded or self.says(409) or self.says(422)

    def says(self, verdict: int) -> bool:
        return self.from_skald and self.status == verdict

    def after(self, unknown_try: bool) -> "Answer":
        return msgspec.structs.replace(self, unknown=True) if unknown_try else self

    def failure(self, outcome_unknown: bool = False, idempotency_key: str = "") -> SkaldError:
        # A caller would take a proxy's 404 to mean that there is no such saga.
        status = 502 if self.status in VERDICTS and not self.from_skald else self.status
        return SkaldError(self.detail, status, outcome_unknown, idempotency_key)


def received(status: int, body: Text, retry_after: int, type_hash: str) -> Answer:
    if 200 <= status < 300:
        if decode_or_none(body, msgspec.Raw) is not None:
            return Answer(status, "", False, True, retry_after, body, type_hash)
    else:
        problem = decode_or_none(body, Problem)
        if problem and (problem.status, problem.title) == (status, TITLES.get(status, "Bad request")):
            return Answer(status, problem.detail, unknown=status > 500, from_skald=True, retry_after=retry_after)
    detail = f"The server answered {status}, but not as a Skald node does"
    return Answer(status if 300 <= status < 500 else 502, detail, unknown=True, retry_after=retry_after)
