"""What each client sends, and tells its caller, when nodes and proxies misbehave."""

import ssl
from contextlib import closing

import pytest
from cluster import free_ports, output, until
from mock_nodes import CUT_SHORT, HANG_UP, POWER_CUT, SILENCE, STALL_IN_BODY, MockNodes, Reply, problem, proxy

DONE = Reply(200, 1)
RUNNING = Reply(202, {"status": "running"})
COMPLETED = Reply(200, {"status": "completed"})
DOUBTFUL = {"503": problem(503), "504": proxy(504), "page": proxy(200), "hang-up": HANG_UP, "cut": CUT_SHORT}

doubtful = pytest.mark.parametrize("fault", DOUBTFUL.values(), ids=DOUBTFUL)
each_write = pytest.mark.parametrize("method", ["append", "run", "signal", "cancel"])


@pytest.fixture
def nodes(client):
    with closing(MockNodes()) as mock:
        client.connect([mock.add()])
        yield mock


def nobody():
    return f"http://127.0.0.1:{free_ports(1)}"


def write(client, method):
    return client.do(method, number="1", wait=0, idempotencyKey="mine")


def verdict(failure):
    return failure["status"], "unknown" if failure["unknown"] else "no effect"


@doubtful
def test_a_call_is_repeated_on_another_node_under_its_key(client, nodes, fault):
    client.connect([nodes.add(), nodes.add()])
    nodes.will(fault, DONE)
    assert client.append() == "1"
    first, second, *_ = nodes.attempts
    assert first.key and (first.key, first.body) == (second.key, second.body)
    assert first.port != second.port


@doubtful
def test_a_start_is_repeated_under_its_id(client, nodes, fault):
    nodes.will(fault, COMPLETED)
    assert client.do("run", wait=0) == "completed"
    assert [(each.path, each.body) for each in nodes.attempts] == [("/v1/sagas/filing/a", {"notebook": "a"})] * 2


@pytest.mark.parametrize("fault", [SILENCE, STALL_IN_BODY], ids=["silence", "stall"])
def test_a_silent_node_is_left(client, nodes, fault):
    client.connect([nodes.add(), nodes.add()], attempt_timeout=0.5)
    nodes.will(fault, DONE)
    assert client.append() == "1"
    assert len({each.key for each in nodes.attempts}) == 1


def test_a_host_that_loses_power_is_left_before_the_attempt_times_out(client, nodes):
    client.connect([nodes.add(), nodes.add()], timeout=60, attempt_timeout=61)
    nodes.will(POWER_CUT, problem(403))
    assert verdict(client.append()) == (403, "unknown")
    assert len({each.key for each in nodes.attempts}) == 1


def test_dead_nodes_are_passed_over_and_each_call_has_a_new_key(client, nodes):
    client.connect([nobody(), nodes.add(), nobody()])
    nodes.will(DONE)
    assert [client.append(key=key) for key in "abcdef"] == ["1"] * 6
    assert len({each.key for each in nodes.attempts}) == 6


def test_a_node_that_fails_its_health_check_gets_nothing_new(client, nodes):
    client.connect([nodes.add(sick=True), nodes.add()])
    nodes.will(DONE)

    def ports_in_use():
        nodes.attempts.clear()
        for key in range(20):
            client.append(key=str(key))
        return {each.port for each in nodes.attempts}

    until(lambda: ports_in_use() == {nodes.servers[-1].server_port})
    nodes.servers[-2].sick = False
    until(lambda: len(ports_in_use()) == 2)


def test_routers_get_all_requests_while_one_of_them_is_healthy(client, nodes):
    client.connect([nodes.add(behind_routers=True), nodes.add(), nodes.add()])
    nodes.will(DONE)
    host, first, second = nodes.servers[-3:]

    def servers_in_use():
        nodes.attempts.clear()
        for key in range(20):
            client.append(key=str(key))
        return [each for each in nodes.servers if each.server_port in {attempt.port for attempt in nodes.attempts}]

    until(lambda: servers_in_use() == [first, second])
    first.sick = True
    until(lambda: servers_in_use() == [second])
    second.sick = True
    until(lambda: servers_in_use() == [host])
    first.sick = False
    until(lambda: servers_in_use() == [first])


def test_retry_after_is_obeyed(client, nodes):
    nodes.will(problem(429, **{"Retry-After": "1"}), DONE)
    assert client.append() == "1"
    assert nodes.attempts[1].at - nodes.attempts[0].at >= 1


def test_a_call_under_a_new_key_that_reached_no_node_had_no_effect(client):
    client.connect([nobody(), nobody()], timeout=0.2)
    assert client.append()["unknown"] is False


@each_write
def test_a_chosen_key_that_no_node_has_looked_up_may_have_been_used(client, method):
    client.connect([nobody(), nobody()], timeout=0.2)
    assert write(client, method)["unknown"] is True


def test_a_request_that_was_always_too_early_had_no_effect(client, nodes):
    client.connect([nodes.add()], timeout=0.2)
    nodes.will(problem(429))
    assert verdict(client.append()) == (429, "no effect")


@each_write
@pytest.mark.parametrize(
    ("replies", "expected"),
    [
        ([problem(500)], (500, "no effect")),
        ([problem(429), problem(404)], (404, "no effect")),
        ([problem(429), problem(403)], (403, "unknown")),
        ([problem(503), problem(403)], (403, "unknown")),
        ([HANG_UP, problem(429), problem(500)], (500, "unknown")),
        ([problem(503), problem(409)], (409, "no effect")),
        ([problem(410)], (410, "unknown")),
        ([proxy(403)], (403, "unknown")),
        ([Reply(307, b"", {"Location": "/elsewhere"})], (307, "unknown")),
        ([Reply(409, b'{"title": "Busy", "status": 409, "detail": ""}')], (502, "unknown")),
    ],
)
def test_only_skalds_word_on_every_attempt_means_no_effect(client, nodes, method, replies, expected):
    nodes.will(*replies)
    assert verdict(write(client, method)) == expected
    assert len(nodes.attempts) == len(replies)


@each_write
def test_the_callers_repeat_stays_unknown_until_it_is_settled(client, nodes, method):
    nodes.will(problem(503), problem(500), problem(500), problem(409))
    expected = [(500, "unknown"), (500, "unknown"), (409, "no effect")]
    assert [verdict(write(client, method)) for _ in expected] == expected


def test_a_key_from_an_error_keeps_its_doubt_in_another_client(client, nodes):
    nodes.will(problem(503), problem(500))
    key = client.append()["key"]
    client.connect([nodes.add()])
    assert verdict(client.append(idempotencyKey=key)) == (500, "unknown")
    assert {each.key for each in nodes.attempts} == {key}


def test_a_refusal_settles_a_doubt(client, nodes):
    nodes.will(problem(503), problem(422))
    assert client.append() == {"refused": "scripted"}


@pytest.mark.parametrize("method", ["state", "look", "inspect", "journal"])
def test_a_read_is_never_unknown_and_believes_no_proxy(client, nodes, method):
    nodes.will(problem(503), proxy(404))
    assert verdict(client.do(method)) == (502, "no effect")


def test_a_saga_is_started_once_and_then_awaited(client, nodes):
    nodes.will(RUNNING, problem(503), RUNNING, COMPLETED)
    assert client.do("run", wait=60) == "completed"
    assert [each.method for each in nodes.attempts] == ["PUT", "GET", "GET", "GET"]


def test_a_failed_wait_does_not_deny_the_start(client, nodes):
    nodes.will(RUNNING, problem(403))
    assert verdict(client.do("run", wait=60)) == (403, "unknown")


def test_an_answer_that_is_no_status_leaves_a_start_unknown(client, nodes):
    nodes.will(Reply(200, {"status": "ok"}))
    assert verdict(client.do("run", wait=0)) == (502, "unknown")


def test_only_the_unfinished_calls_of_a_batch_are_repeated(client, nodes):
    nodes.will(DONE, problem(422), problem(503), DONE)
    outcomes = client.append_all([("a", 0), ("b", 1), ("c", 2)])
    done, refused, unknown, repeat = nodes.attempts  # In any order, since their objects differ.
    assert [outcomes[each.body["number"]] for each in (done, refused, unknown)] == ["1", {"refused": "scripted"}, "1"]
    assert (unknown.key, unknown.body) == (repeat.key, repeat.body)


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)  # Java's batches form by timing.
def test_nothing_overtakes_a_call_that_stays_in_doubt(client, nodes):
    nodes.will(HANG_UP, problem(500), problem(429))
    outcomes = client.append_all(("a", number) for number in range(1001))
    assert [verdict(outcomes[at]) for at in (0, 1, 1000)] == [(500, "unknown"), (429, "unknown"), (429, "no effect")]
    assert len(nodes.attempts) == 1 + 1000


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)  # Java's batches form by timing.
def test_the_unsent_half_of_a_batch_is_not_called_too_large(client, nodes):
    nodes.will(proxy(413), problem(500))
    outcomes = client.append_all([("a", 0), ("a", 1)])
    assert [each["status"] for each in outcomes] == [500, 429]


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)  # Java has no list to send again.
@pytest.mark.parametrize(("failure", "behind"), [(500, 429), (403, 412)])
def test_a_failed_call_holds_back_only_its_own_object(client, nodes, failure, behind):
    nodes.will(problem(failure), problem(behind), problem(429), DONE)
    first, second, other = client.append_all([("a", 0), ("a", 1), ("b", 2)])
    assert [verdict(first), verdict(second), other] == [(failure, "no effect"), (429, "no effect"), "1"]
    assert [each.body["number"] for each in nodes.attempts] == [0, 1, 2, 2]


@pytest.mark.parametrize("client", ["typescript", "python"], indirect=True)
def test_no_write_passes_a_failed_query(client, nodes):
    nodes.will(problem(500), DONE)
    assert [each["status"] for each in client.fill_and_look([("a", None), ("a", 1)])] == [500, 429]
    assert len(nodes.attempts) == 1


@pytest.mark.parametrize(("method", "reply"), [("append", DONE), ("run", COMPLETED), ("appendAll", DONE)])
def test_every_attempt_carries_the_trace(client, nodes, method, reply):
    nodes.will(problem(503), reply)
    call = {"key": "a", "number": "1"}
    client.do("traced", trace="0a" * 16, span="0b" * 8, step={"do": method, "wait": 0, "calls": [call], **call})
    assert [each.trace for each in nodes.attempts] == [(f"00-{'0a' * 16}-{'0b' * 8}-01", "shop=1")] * 2


@pytest.mark.parametrize(
    ("answer", "expected"),
    [
        ({"state": {"numbers": [2**63 - 1], "added": 1}}, [str(2**63 - 1)]),
        ({"state": {"renamed": []}}, "unreadable"),
        ({"state": {"numbers": [1.5]}}, "unreadable"),
        ({"state": {"numbers": [1]}, "typeHash": "00000000000000ff"}, "unreadable"),
    ],
)
def test_another_builds_answer_is_never_misread(client, nodes, answer, expected):
    nodes.will(Reply(200, answer))
    assert client.do("state") == expected


@pytest.mark.parametrize(
    ("answer", "expected"),
    [
        ({"result": {"stamp": 7, "added": 1}}, "7"),
        ({"result": {"renamed": 7}}, "unreadable"),
        ({"result": {"stamp": 7}, "typeHash": "00000000000000ff"}, "unreadable"),
    ],
)
def test_another_plans_result_is_never_misread_and_hides_no_status(client, nodes, answer, expected):
    nodes.will(Reply(200, {"status": "completed"} | answer))
    assert client.do("result") == expected
    assert client.do("inspect") == "completed"


def test_a_result_that_the_node_could_not_give_is_not_null(client, nodes):
    nodes.will(Reply(200, {"status": "completed", "error": "it has a migration"}))
    assert client.do("result") in ("invalid", "unreadable")
    assert client.do("inspect") == "completed"


def test_a_status_shows_its_family_and_its_rounds(client, nodes):
    fields = {"decided": True, "parent": "order/1", "childrenLeft": 2, "refusal": "no", "nextRoundAt": 1900000000000}
    nodes.will(Reply(200, {"status": "running"} | fields))
    assert client.do("progress") == list(fields.values())


def test_bad_input_is_not_sent(client, nodes):
    for key in ("", "é" * 257, "\ud800"):
        assert client.append(key=key) == client.do("run", key=key, wait=0) == "invalid"
    assert client.append(idempotencyKey="a\r\nb: c") == "invalid"
    assert client.do("run", wait=-1) == "invalid"
    assert client.do("echo", size=100_000) == "invalid"
    assert client.connect([nodes.add()], token="a\nb") == "invalid"
    assert client.connect([]) == "invalid"
    assert not nodes.attempts


def test_only_a_trusted_node_gets_the_request(client, nodes, tmp_path):
    certificate, key = tmp_path / "node.pem", tmp_path / "node.key"
    names = ["-subj", "/CN=node", "-addext", "subjectAltName=IP:127.0.0.1"]
    output("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, "-keyout", key, "-out", certificate)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    url = nodes.add(tls)
    nodes.will(DONE)
    client.connect([url], timeout=0.2)
    assert client.append()["unknown"] is False
    assert not nodes.attempts
    client.connect([url], authority=str(certificate))
    assert client.append() == "1"
