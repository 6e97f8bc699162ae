"""The parts of a request. Each is checked before anything is sent."""

from urllib.parse import quote

import msgspec
from opentelemetry import trace

from ._json import encode

MAX_KEY_BYTES = 512
MAX_BODY_BYTES = 1 << 20


class Request(msgspec.Struct, frozen=True):
    """A node may hold its answer for `hold` seconds."""

    method: str
    path: str
    body: bytes | None = None
    headers: dict[str, str] = msgspec.field(default_factory=dict)
    hold: int = 0

    def all_headers(self) -> dict[str, str]:
        headers = dict(self.headers)
        if self.hold:
            headers["Prefer"] = f"wait={self.hold}"
        path = self.path.partition("?")[0]
        if "%" in path:
            headers["Skald-Path"] = path  # A proxy that decodes it could make it another key's.
        return headers


def path_of(kind: str, type_name: str, key: str) -> str:
    if not 0 < len(key.encode()) <= MAX_KEY_BYTES:
        raise ValueError(f"A key or an id must have 1 to {MAX_KEY_BYTES} bytes")
    # A proxy would resolve a segment of one or two dots.
    return f"/v1/{kind}/{type_name}/" + (key.replace(".", "%2E") if key in (".", "..") else quote(key, safe=""))


def body_of(value: object) -> bytes:
    text = encode(value)
    if len(text) > MAX_BODY_BYTES:
        raise ValueError(f"A message may have {MAX_BODY_BYTES} bytes of JSON")
    return text


def current_trace() -> dict[str, str]:
    """The W3C headers of the current OpenTelemetry span, if it is sampled."""
    span = trace.get_current_span().get_span_context()
    if not (span.is_valid and span.trace_flags.sampled):
        return {}
    headers = {"traceparent": f"00-{span.trace_id:032x}-{span.span_id:016x}-01"}
    if span.trace_state:
        headers["tracestate"] = span.trace_state.to_header()
    return headers
