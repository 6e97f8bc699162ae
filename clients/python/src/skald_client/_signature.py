"""Checks a request's signature, as the Standard Webhooks specification describes it, and signs its answer."""

import base64
import hmac
import re
import time
from collections.abc import Callable, Sequence

_TOLERANCE_SECONDS = 300
_SECRET = re.compile(r"(?:whsec_)?([A-Za-z0-9+/]{32,})={0,2}")

Header = Callable[[str], str]
Signer = Callable[[int, str], str]


def _signature(secret: bytes, content: bytes) -> bytes:
    return b"v1," + base64.b64encode(hmac.digest(secret, content, "sha256"))


class Signatures:
    def __init__(self, secrets: Sequence[str]) -> None:
        self._keys = [base64.b64decode(found[1] + "==") for found in map(_SECRET.fullmatch, secrets) if found]
        if not secrets or len(self._keys) < len(secrets):
            raise ValueError("Each secret must be at least 24 bytes in Base64. Make one with: openssl rand -base64 32")

    def check(self, header: Header, body: bytes) -> str | Signer:
        """Why the request is not believed, or else what signs its answer with the same secret."""
        key, seconds = header("webhook-id"), header("webhook-timestamp")
        content = f"{key}.{seconds}.".encode() + body
        given = header("webhook-signature")
        right = {secret: _signature(secret, content) for secret in self._keys}
        items = given.encode().split(b" ")
        used = [secret for secret in right if any(hmac.compare_digest(right[secret], item) for item in items)]
        if not (used and key and re.fullmatch("[0-9]{1,12}", seconds)):
            return "none of its secrets made the signature"
        if abs(int(seconds) - time.time()) > _TOLERANCE_SECONDS:
            return "the signature is dated over five minutes from its clock"
        return lambda status, answer: _signature(used[0], f"{given}.{status}.{answer}".encode()).decode()
