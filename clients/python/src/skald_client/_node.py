import math
import os
import re
import ssl
import threading
import time
from contextlib import suppress

import msgspec
import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, NewConnectionError

from ._answer import Answer, received
from ._json import decode_or_none
from ._request import Request

PROBE_EVERY = 1.0
PROBE_BEHIND_ROUTERS = 30.0  # There may be hundreds of those, and they are only a last resort.
IDLE_CONNECTIONS = 128


class Health(msgspec.Struct, rename="camel"):
    behind_routers: bool = False


class Node:
    """The connections to one node, and what is known of its health."""

    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        self._url = urllib3.util.parse_url(url)
        self._prefix = (self._url.path or "").rstrip("/")
        self._tls = {"ssl_context": tls} if self._url.scheme == "https" else {}
        # By process: a forked worker that shared its parent's connections would read another's answers.
        self._pools: dict[int, urllib3.HTTPConnectionPool] = {}
        self._avoided = False
        self._probed_at = -math.inf
        self.heard_at = -math.inf
        self.behind_routers = False  # It has said that the cluster has routers, and that it is not one.

    def usable(self) -> bool:
        """Whether to send it requests. Checks its health in the background, about once a second at most."""
        self.probe(PROBE_BEHIND_ROUTERS if self.behind_routers else PROBE_EVERY)
        return not self._avoided

    def probe(self, interval: float) -> None:
        """Checks its health in the background, unless a check began in the last `interval` seconds."""
        if time.monotonic() >= self._probed_at + interval:
            self._probed_at = time.monotonic()
            with suppress(RuntimeError):  # The interpreter is ending, or has no more threads.
                threading.Thread(target=self._probe, name="skald-probe", daemon=True).start()

    def abandon(self) -> Answer:
        """Avoids it until it passes a probe, and gives the answer for a request that is left open there."""
        self._avoided = True
        return Answer(503, f"{self._url.netloc} has fallen silent", unknown=True)

    def attempt(self, request: Request, headers: dict[str, str], timeout: float) -> Answer:
        """Sends the request once."""
        try:
            response = self._pool().urlopen(
                request.method,
                self._prefix + request.path,
                request.body,
                request.all_headers() | headers,
                retries=False,
                redirect=False,
                assert_same_host=False,
                timeout=urllib3.Timeout(total=timeout + request.hold, connect=timeout / 2),
            )
        except (HTTPError, OSError) as error:
            self._avoided = True
            return Answer(503, f"{self._url.netloc} did not answer: {error}", unknown=not _never_opened(error))
        self.heard_at = time.monotonic()
        seconds = response.headers.get("Retry-After", "")
        retry_after = int(seconds) if re.fullmatch("[0-9]{1,6}", seconds) else 0
        return received(response.status, response.data, retry_after, response.headers.get("Skald-Type-Hash", ""))

    def close(self) -> None:
        self._pool().close()

    def _pool(self) -> urllib3.HTTPConnectionPool:
        return self._pools.get(os.getpid()) or self._pools.setdefault(
            os.getpid(), urllib3.connection_from_url(self._url.url, maxsize=IDLE_CONNECTIONS, **self._tls)
        )

    def _probe(self) -> None:
        # Any other error is a proxy's that does not pass the probe on, and says nothing of health.
        answer = self.attempt(Request("GET", "/health"), {}, PROBE_EVERY)
        self._avoided = answer.worth_retrying
        if answer.status == 200:
            health = decode_or_none(answer.body, Health)
            self.behind_routers = health is not None and health.behind_routers


def _never_opened(error: Exception) -> bool:
    distrusted = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)
    return distrusted or isinstance(error, (NewConnectionError, ConnectTimeoutError))
