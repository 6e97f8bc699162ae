"""Each client against a real node, which shows that the mock nodes speak as it does."""

import os
import threading
import time
from urllib.parse import quote

import pytest
from cluster import until
from notes import filing, notebook, purse
from skald_client import Client

LARGE = 2**53 + 1


@pytest.fixture
def key(client, node, request):
    """Connects the client, and gives a key that is this test's own and needs escaping."""
    client.connect(node.urls, node.token)
    return request.node.name + " /?%+é"


def test_every_kind_of_value_comes_back_exactly(client, key):
    assert client.do("echo", key, size=20) is True
    assert client.do("look", key) == "0"  # Its type has a hash.


def test_undeclared_nulls_and_numbers_that_are_not_finite_are_read(client, key):
    assert client.do("odd", key) is True


@pytest.mark.parametrize("client", ["typescript"], indirect=True)  # Only there can a whole number be -0.
def test_a_negative_zero_suits_an_int_and_keeps_its_sign_in_a_double(client, key):
    assert client.do("negativeZero", key) is True


def test_a_call_takes_effect_once(client, node, key):
    assert [client.append(LARGE, key=key, idempotencyKey="k") for _ in range(2)] == [str(LARGE)] * 2
    assert client.append(2, key=key, idempotencyKey="k") == {"status": 409, "unknown": False, "key": "k"}
    assert client.append(13, key=key) == {"refused": "unlucky"}
    assert client.do("state", key) == [str(LARGE)]
    assert client.do("journal", key)["status"] == 403
    client.connect(node.urls, node.admin_token)
    assert client.do("journal", key) == 2


def test_indexes_find_objects_and_sagas(client, node, key):
    client.connect(node.urls, node.admin_token)

    def soon_has(wanted, *step, **fields):
        until(lambda: wanted in client.do(*step, **fields))

    assert client.do("fill", key, number=str(LARGE)) is True
    soon_has(f"{key}={LARGE}", "find", key, number=str(LARGE))
    assert client.do("find", key, number=str(LARGE - 1)) == []
    assert client.do("run", key, wait=0) == "running"
    soon_has(f"{key}=running", "findSagas", key)


def test_a_watch_waits_for_a_change_and_tells_of_those_that_it_missed(client, node, key):
    first = client.do("watch", key, after="", wait=30)
    assert first[:2] == ["0", False]
    assert client.do("watch", key, after=first[2], wait=1) == first
    with Client(node.urls, node.token) as other:
        threading.Timer(0.2, other.call, [purse.fill(key, {"cents": LARGE})]).start()
        second = client.do("watch", key, after=first[2], wait=30)
        assert second[:2] == [str(LARGE), False]
        for _ in range(2):
            client.do("fill", key, number="1")
        assert client.do("watch", key, after=second[2], wait=30)[1] is True

        assert client.do("watchSaga", key, after="", wait=0)["status"] == 404
        client.do("run", key, wait=0)
        threading.Timer(0.2, other.cancel, [filing, key]).start()
        status, version = None, ""
        while status != "compensated":
            status, _, version = client.do("watchSaga", key, after=version, wait=30)


def test_an_ordered_index_gives_a_range_in_reverse_and_its_totals(client, node, key):
    client.connect(node.urls, node.admin_token)
    least = LARGE + 10
    for i in range(4):
        client.do("fill", f"{key} {i}", number=str(least - 1 + i))

    def own():
        return [name for name in client.do("richest", key, number=str(least)) if name.startswith(key)]

    def totals():
        return [int(each) for each in client.do("totals", key)]

    until(lambda: own() == [f"{key} 2", f"{key} 1"])
    until(lambda: totals()[0] >= 4 and totals()[1] >= 4 * least)


def test_a_watch_token_opens_only_its_key(client, node, key):
    token = client.do("watchToken", key)
    for watched, status in ((key, 200), ("another", 401)):
        assert node.request("GET", f"/v1/objects/purse/{quote(watched, safe='')}/watch?token={token}").status == status


def test_feeds_begin_at_a_past_time(client, node, key):
    client.connect(node.urls, node.admin_token)
    client.do("fill", key + " before", number="1")
    time.sleep(0.05)
    since = str(round(time.time() * 1000))
    time.sleep(0.05)
    client.do("fill", key, number=str(LARGE))
    client.do("run", key, wait=0)
    client.do("cancel", key)

    until(lambda: client.do("outcomes", key, number=since) == [f"{key}=compensated"])
    assert client.do("changes", key, number=since) == [f"{key}={LARGE}"]
    assert client.do("changes", key, number="1000")["status"] == 410


@pytest.mark.parametrize("dots", [".", ".."])
def test_dots_are_keys_like_any_other(client, key, dots):
    before = client.do("state", dots)
    assert client.append(5, key=dots) == "5"
    assert client.do("state", dots) == [*before, "5"]


def test_many_calls_keep_their_order(client, key):
    numbers = [str(number) for number in range(100, 1300)]
    assert client.append_all((f"{key}{number[-1]}", number) for number in numbers) == numbers
    assert client.do("state", key + "0") == numbers[::10]


def test_a_saga_is_signalled_or_cancelled(client, key):
    client.append(key=key)
    assert client.do("inspect", key) == "none"
    assert client.do("run", key, wait=60) == "running"  # It awaits its signal.
    client.do("signal", key, number=str(LARGE))
    assert client.do("result", key) == str(LARGE)
    assert client.do("cancel", key) == {"status": 409, "unknown": False, "key": ""}
    client.do("run", key + "2", wait=0)
    assert client.do("cancel", key + "2") in ("compensating", "compensated")


def test_a_wrong_token_has_no_effect(client, node):
    client.connect(node.urls, "wrong")
    assert client.append().items() >= {"status": 401, "unknown": False}.items()
    assert client.append(idempotencyKey="k") == {"status": 401, "unknown": True, "key": "k"}


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)  # Java's types rule these out.
def test_a_number_that_may_be_wrong_is_refused(client, key):
    assert client.do("inexact", key, number=str(LARGE))["status"] == 400
    assert client.do("notFinite", key) == "invalid"


def test_python_calls_when_it_can_start_no_thread(node, monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    monkeypatch.setattr(threading.Thread, "start", refuse)
    with Client(node.urls * 2, node.token) as skald:
        assert skald.call(notebook.append("at exit", {"number": 1})) == 1


def test_forked_python_workers_get_their_own_answers(node):
    def work(number):
        return all(skald.call(notebook.append("forked", {"number": number})) == number for _ in range(50))

    with Client(node.urls, node.token) as skald:
        assert work(1)
        child = os.fork()
        if child == 0:
            try:
                os._exit(0 if work(2) else 1)
            finally:
                os._exit(1)
        assert work(3)
        assert os.waitpid(child, 0)[1] == 0
        assert len(skald.state(notebook, "forked")["numbers"]) == 150
