"""Checks a request's signature, as the Standard Webhooks specification describes it."""

import base64
import hmac
import re
import time
from collections.abc import Callable, Sequence

_TOLERANCE_SECONDS = 300
_SECRET = re.compile(r"(?:whsec_)?([A-Za-z0-9+/]{32,})={0,2}")

Header = Callable[[str], str]


class Signatures:
    def __init__(self, secrets: Sequence[str]) -> None:
        self._keys = [base64.b64decode(found[1] + "==") for found in map(_SECRET.fullmatch, secrets) if found]
        if not secrets or len(self._keys) < len(secrets):
            raise ValueError("Each secret must be at least 24 bytes in Base64. Make one with: openssl rand -base64 32")

    def objection(self, header: Header, body: bytes) -> str | None:
        """Why the request is not believed."""
        key, seconds = header("webhook-id"), header("webhook-timestamp")
        content = f"{key}.{seconds}.".encode() + body
        right = [b"v1," + base64.b64encode(hmac.digest(secret, content, "sha256")) for secret in self._keys]
        given = header("webhook-signature").encode().split(b" ")
        signed = any(hmac.compare_digest(one, other) for one in right for other in given)
        if not (signed and key and re.fullmatch("[0-9]{1,12}", seconds)):
            return "none of its secrets made the signature"
        if abs(int(seconds) - time.time()) > _TOLERANCE_SECONDS:
            return "the signature is dated over five minutes from its clock"
        return None
