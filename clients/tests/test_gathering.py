"""Calls that are made together share requests, and each still ends as it would have alone."""

import contextvars
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import drivers
import mock_nodes
import pytest
from mock_nodes import HANG_UP, SILENCE, MockNodes, Reply, problem, proxy
from notes import notebook
from skald_client import Client

CALLS = 40
DONE = Reply(200, 1)


class Crowd(MockNodes):
    """Holds lone calls until a batch has come, so that many are open at once."""

    def __init__(self):
        super().__init__()
        self.in_batch = self.alone = DONE
        self.batched = threading.Event()

    def take(self, attempt):
        self.attempts.append(attempt)
        if attempt.path == "/v1/batch":
            self.batched.set()
            return self.in_batch
        self.batched.wait(60)
        return self.alone

    def numbers(self, in_batch):
        return {each.body["number"] for each in self.attempts if (each.path == "/v1/batch") == in_batch}


@pytest.fixture(scope="module", params=["typescript", "python"])
def client(request):
    with drivers.start(request.param) as driver:
        yield driver


@pytest.fixture
def nodes():
    with closing(Crowd()) as mock:
        yield mock


def append_together(client, numbers, key="a", **options):
    return client.do("together", calls=[{"do": "append", "key": key, "number": str(n), **options} for n in numbers])


@pytest.mark.parametrize("reply", [DONE, problem(403), problem(422), problem(500)], ids=lambda reply: reply.status)
def test_a_verdict_in_a_batch_is_the_last(client, nodes, reply):
    client.connect([nodes.add()])
    nodes.in_batch = reply
    answers = append_together(client, range(CALLS))
    assert len(nodes.attempts) == CALLS and nodes.numbers(in_batch=True)
    for number in nodes.numbers(in_batch=True):
        if reply.status in (403, 500):
            assert (answers[number]["status"], answers[number]["unknown"]) == (reply.status, False)
        else:
            assert answers[number] == ("1" if reply is DONE else {"refused": "scripted"})


@pytest.mark.parametrize(
    ("fault", "unknown"),
    [(problem(429), False), (problem(503), True), (HANG_UP, True), (SILENCE, True), (proxy(413), True)],
    ids=["429", "503", "hang-up", "silence", "proxy"],
)
def test_a_call_with_no_verdict_goes_on_alone_under_its_key_and_keeps_its_doubt(client, nodes, fault, unknown):
    client.connect([nodes.add()], attempt_timeout=5)
    nodes.in_batch, nodes.alone = fault, problem(500)
    answers = append_together(client, range(CALLS))
    assert nodes.numbers(in_batch=False) == set(range(CALLS))
    assert {answer["status"] for answer in answers} == {500}
    assert {answers[number]["unknown"] for number in nodes.numbers(in_batch=True)} == {unknown}
    assert {(each.body["number"], each.key) for each in nodes.attempts} == {
        (number, answer["key"]) for number, answer in enumerate(answers)
    }


def test_each_caller_gets_its_own_answer_and_effect(client, node):
    key = f"together in {client.language}"
    client.connect(node.urls, node.token)
    answers = append_together(client, range(200), key)
    assert answers == [{"refused": "unlucky"} if number == 13 else str(number) for number in range(200)]
    assert sorted(map(int, client.do("state", key))) == [number for number in range(200) if number != 13]


def test_callers_who_share_a_key_have_one_effect(client, node):
    key = f"once in {client.language}"
    client.connect(node.urls, node.token)
    assert append_together(client, [7] * 100, key, idempotencyKey="ours") == ["7"] * 100
    assert client.do("state", key) == ["7"]


def test_no_python_call_travels_under_another_callers_token(nodes, monkeypatch):
    token, seen = contextvars.ContextVar("token", default="t"), []
    take = mock_nodes.Handler.take

    def noting(handler, key, body, carrier):
        seen.append((f"Bearer t{body['number'] % 3}", handler.headers["Authorization"]))
        return take(handler, key, body, carrier)

    def append(number):
        token.set(f"t{number % 3}")
        return skald.call(notebook.append("a", {"number": number}))

    monkeypatch.setattr(mock_nodes.Handler, "take", noting)
    with Client([nodes.add()], token.get) as skald, ThreadPoolExecutor(CALLS) as threads:
        assert list(threads.map(append, range(CALLS))) == [1] * CALLS
    assert nodes.numbers(in_batch=True) and all(own == sent for own, sent in seen)


class Throng(MockNodes):
    """Holds every call until as many have come alone as a client may send, and then for a little longer."""

    CALLS, MOST_ALONE = 1000, 32 + 256

    def __init__(self, in_batch):
        super().__init__()
        self.in_batch, self.held, self.most_held = in_batch, 0, 0
        self.full = threading.Event()

    def take(self, attempt):
        if attempt.path == "/v1/batch":
            self.full.wait(60)
            return self.in_batch
        with self.lock:
            self.held += 1
            self.most_held = max(self.most_held, self.held)
            if self.held == self.MOST_ALONE:
                self.full.set()
        self.full.wait(60)
        time.sleep(0.3)
        with self.lock:
            self.held -= 1
        return DONE


@pytest.mark.parametrize(("in_batch", "answers"), [(Reply(200, 2), {"1", "2"}), (problem(429), {"1"})])
def test_a_slow_batch_does_not_turn_into_a_connection_for_each_typescript_call(in_batch, answers):
    with drivers.start("typescript") as client, closing(Throng(in_batch)) as nodes:
        client.connect([nodes.add()], attempt_timeout=60)
        assert set(append_together(client, range(Throng.CALLS))) == answers
        assert nodes.most_held == Throng.MOST_ALONE
