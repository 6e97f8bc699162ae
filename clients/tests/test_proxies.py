"""Whatever a proxy does, a real node's objects get their own calls, and in the order in which they were passed."""

from contextlib import closing

import pytest
from proxies import Proxy


@pytest.fixture
def proxy(client, node):
    with closing(Proxy(node.urls[0])) as started:
        client.connect([started.url], node.admin_token)
        yield started


@pytest.fixture
def key(request):
    return request.node.name


def test_a_repeated_query_sees_the_writes_before_it_and_no_others(client, proxy, key):
    proxy.loses_first_answers = True
    numbers = [1, None, 2, 3, None, None, 4]
    outcomes = client.fill_and_look((f"{key}{purse}", number) for purse in range(20) for number in numbers)
    assert outcomes == ["filled", "1", "filled", "filled", "3", "3", "filled"] * 20


def test_a_batch_that_is_too_large_goes_in_halves(client, proxy, key):
    proxy.max_bytes = 4000
    numbers = [str(number) for number in range(100, 300)]
    assert client.append_all((key, number) for number in numbers) == numbers
    assert client.do("state", key) == numbers


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)  # Java has no list to send again.
def test_nothing_passes_a_batch_whose_token_was_refused(client, proxy, key):
    proxy.tokens = ["revoked"]
    outcomes = client.append_all((key, number) for number in range(100, 1101))
    assert [outcomes[at]["status"] for at in (0, -1)] == [401, 429]
    assert client.do("state", key) == []


def test_a_path_that_is_decoded_reaches_no_other_key(client, proxy, key):
    proxy.decodes_paths = True
    assert client.append(7, key=key) == "7"
    assert client.do("run", key, wait=0) == "running"
    for method in ("state", "journal", "inspect", "cancel"):
        assert client.do(method, "x/../" + key)["status"] == 400
    client.append(8, key="x/../" + key)
    assert client.do("state", key) == ["7"]
