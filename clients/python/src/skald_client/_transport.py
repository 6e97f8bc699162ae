import itertools
import random
import re
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from urllib3.util import parse_url

from ._answer import Answer
from ._node import Node
from ._request import Request
from ._silence import unless_silent

LOOPBACK = re.compile(r"localhost|127(\.[0-9]+){3}|\[::1\]")
TOKEN = re.compile("[!-~]+")
DAY = 86_400


def backoffs() -> Iterator[float]:
    """Waits that double, up to a second."""
    ceiling = 0.02
    while True:
        yield random.uniform(ceiling / 2, ceiling)
        ceiling = min(1, 2 * ceiling)


class Transport:
    """Sends requests to a cluster, and repeats them on other nodes until they are settled."""

    def __init__(
        self,
        urls: Sequence[str],
        token: Callable[[], str],
        timeout: float,
        attempt_timeout: float,
        tls: ssl.SSLContext | None,
        over_plain_http: bool,
    ) -> None:
        if not urls or isinstance(urls, str):
            raise ValueError("Give a list with the URL of at least one node")
        for url in map(parse_url, urls):
            private = over_plain_http or LOOPBACK.fullmatch(url.host or "")
            if not url.host or not (url.scheme == "https" or (url.scheme == "http" and private)):
                raise ValueError(
                    "A node's URL must be https, or http on loopback. On a private network, set over_plain_http"
                )
        if not (0 < timeout <= DAY and 0 < attempt_timeout <= DAY):
            raise ValueError("A time-out must be positive, and at most a day")
        self._nodes = [Node(url, tls) for url in urls]
        self._token = token
        self._timeout = timeout
        self._attempt_timeout = attempt_timeout
        self._turns = itertools.count(random.randrange(len(urls)))
        self._closed = False
        self._headers()

    def send(self, request: Request, began: float | None = None) -> Answer:
        """Sends a request that is safe to repeat. Gives the last answer, whose `unknown` covers every attempt."""
        unknown = False

        def ask(node: Node) -> Answer:
            nonlocal unknown
            answer = self.attempt(node, request).after(unknown)
            unknown = answer.unknown
            return answer

        return self.repeat(ask, request.hold, began)

    def once(self, request: Request, headers: dict[str, str]) -> Answer:
        """Makes one attempt, with a token from `headers_if_any`."""
        return self.attempt(self._pick(None), request, headers)

    def headers_if_any(self) -> dict[str, str] | None:
        """The headers for the present caller's token, or None if an attempt would fail to get it."""
        try:
            return self._headers()
        except Exception:  # noqa: BLE001 - That attempt reports it.
            return None

    def repeat(self, ask: Callable[[Node], Answer], hold: int = 0, began: float | None = None) -> Answer:
        """Asks one node after another, until the answer is not worth retrying or the time since `began` is up."""
        deadline = (time.monotonic() if began is None else began) + self._timeout + hold
        waits = backoffs()
        node = self._pick(None)
        while (answer := ask(node)).worth_retrying:
            wait = answer.retry_after + next(waits)
            if time.monotonic() + wait > deadline:
                break
            time.sleep(wait)
            node = self._pick(node)
        return answer

    def attempt(self, node: Node, request: Request, headers: dict[str, str] | None = None) -> Answer:
        if self._closed:
            return Answer(400, "The client is closed", unknown=False)
        try:
            headers = headers or self._headers()
        except Exception as error:  # noqa: BLE001 - Raised as it is, this would hide the doubt about earlier attempts.
            return Answer(400, f"The request could not be made: {error}", unknown=False)
        attempt = partial(node.attempt, request, headers, self._attempt_timeout)
        others = [other for other in self._nodes if other is not node]
        return unless_silent(node, others, attempt) if others else attempt()

    def close(self) -> None:
        self._closed = True
        for node in self._nodes:
            node.close()

    def _pick(self, failed: Node | None) -> Node:
        if len(self._nodes) == 1:
            return self._nodes[0]
        others = [node for node in self._nodes if node is not failed]
        usable = [node for node in others if node.usable()]
        choices = [node for node in usable if not node.behind_routers] or usable or others
        return choices[next(self._turns) % len(choices)]

    def _headers(self) -> dict[str, str]:
        token = self._token()
        if not TOKEN.fullmatch(token):
            raise ValueError("A token must be printable ASCII, with no spaces")
        return {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
