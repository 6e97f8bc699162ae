"""The workers' protocol, against both libraries behind each kind of server. The test plays Skald."""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest
import urllib3
import workers
from workers import KINDS, NEW, Worker

APPLIED = (200, "applied", {"amount": 5, "extra": ""})
UNDONE = (200, "applied", None)
REFUSED = (422, "refused", "sold out \U0001f39f")
FAILED = (500, "failed", "see its log")


@pytest.fixture(scope="module", params=KINDS["typescript"] + KINDS["python"])
def worker(request, database):
    with Worker(database, request.param) as started:
        yield started


@pytest.fixture
def key():
    return uuid.uuid4().hex


@pytest.fixture
def background():
    with ThreadPoolExecutor(16) as pool:
        yield pool


def test_a_call_is_run_once_and_undone_once_each_under_its_key(worker, database, key):
    assert [worker.run(key), worker.run(key)] == [APPLIED] * 2
    assert [worker.undo(key), worker.undo(key)] == [UNDONE] * 2
    made = database.rows("select amount, key from effects where id = %s order by number", key)
    assert made == [(5, key), (-5, key + "-undo")]


def test_a_long_keeps_its_digits(worker, database, key):
    assert worker.run(key, 2**63 - 1)[2]["amount"] == 2**63 - 1
    worker.undo(key)
    assert database.effects(key) == [2**63 - 1, 1 - 2**63]


def test_a_refusal_leaves_nothing_and_is_final(worker, database, key):
    database.feel(key, "refuse")
    assert worker.run(key) == REFUSED
    database.feel(key, "")
    assert worker.run(key) == REFUSED
    assert worker.undo(key)[:2] == (409, "failed")
    assert database.effects(key) == []


@pytest.mark.parametrize("mood", ["throw", "swallow", "huge"])
def test_a_failed_run_leaves_nothing_and_can_be_repeated(worker, database, key, mood):
    database.feel(key, mood)
    assert worker.run(key) == ((500, "failed", "the result is too large") if mood == "huge" else FAILED)
    assert database.effects(key) == []
    database.feel(key, "")
    assert worker.run(key) == APPLIED


@pytest.mark.parametrize("mood", ["throw", "refuse"])
def test_an_undo_can_fail_but_not_refuse(worker, database, key, mood):
    worker.run(key)
    database.feel(key, mood)
    assert worker.undo(key) == FAILED
    database.feel(key, "")
    assert worker.undo(key) == UNDONE
    assert database.effects(key) == [5, -5]


@pytest.mark.parametrize("mood, answer", [("refuse", REFUSED), ("throw", FAILED), ("", APPLIED)])
def test_code_that_outlives_a_run_changes_nothing(worker, database, key, mood, answer):
    database.feel(key, "stray " + mood)
    assert worker.run(key) == answer
    time.sleep(0.2)
    assert database.effects(key) == ([] if mood else [5])


@pytest.mark.parametrize("left", ["builder", "savepoint"])
def test_a_refusal_stands_whatever_its_step_leaves_behind(worker, database, key, left):
    database.feel(key, left + " refuse")
    assert worker.run(key) == REFUSED
    time.sleep(0.2)
    assert worker.run(key) == REFUSED
    assert database.effects(key) == []


@pytest.mark.parametrize("mood, answer", [("throw", FAILED), ("", UNDONE)])
def test_nor_does_code_that_outlives_an_undo(worker, database, key, mood, answer):
    worker.run(key)
    database.feel(key, "stray " + mood)
    assert worker.undo(key) == answer
    time.sleep(0.2)
    assert database.effects(key) == ([5] if mood else [5, -5])


@pytest.mark.parametrize(
    "step, values",
    [
        ("mixed", '{"rate": 2.5, "rates": [2.0, 0.1, -1.0E-7, 1.0E20, 3], "exact": 0.12345678901234567890123}'),
        ("mixed", '{"rate": 1.7976931348623157E308, "rates": [], "exact": 19.99}'),
        ("price", '{"price": 19.90}'),
    ],
)
def test_fractions_pass_both_ways_and_lose_no_digit(worker, database, key, step, values):
    assert worker.post(key, f'{{"step": "{step}", "input": {values}}}'.encode())[0] == 200
    [(answer,)] = database.rows("select answer from skald_calls where key = %s", key)
    assert json.loads(answer, parse_float=Decimal).items() >= json.loads(values, parse_float=Decimal).items()
    assert worker.post(key + "-undo", {"step": step, "undo": key}) == UNDONE


def test_python_names_a_field_that_it_spells_differently(database, key):
    with Worker(database, "wsgi") as worker:
        status, _, reason = worker.post(key, {"step": "price", "input": {"price": 1.5, "couponCode": "TEN"}})
    assert status == 400 and "couponCode" in reason


def test_a_run_after_its_undo_is_refused(worker, database, key):
    worker.run(key), worker.undo(key)
    assert worker.run(key) == (422, "refused", "it has been undone")
    assert database.effects(key) == [5, -5]


def test_an_undo_that_overtakes_its_run_bars_it(worker, database, key, background):
    with database.holding(key) as hung:
        late = background.submit(worker.run, key)
        hung()
        assert worker.undo(key)[:2] == (409, "failed")
    assert late.result() == FAILED
    assert worker.run(key) == (422, "refused", "its undo came first")
    assert database.effects(key) == []


@pytest.mark.parametrize("mood", ["", "refuse"])
def test_a_slow_attempt_has_no_effect_after_its_repeat(worker, database, key, background, mood):
    with database.holding(key) as hung:
        slow = background.submit(worker.run, key)
        hung()
        database.feel(key, mood)
        assert worker.run(key) == (REFUSED if mood else APPLIED)
        worker.undo(key)
    assert slow.result() == FAILED
    assert database.effects(key) == ([] if mood else [5, -5])


def test_attempts_side_by_side_have_one_effect(worker, database, key, background):
    for attempt, answer in [(worker.run, APPLIED), (worker.undo, UNDONE)]:
        answers = list(background.map(attempt, [key] * 16))
        assert answer in answers and all(each in (answer, FAILED) for each in answers)
    assert database.effects(key) == [5, -5]


def test_nothing_runs_on_a_ledger_whose_key_is_not_unique(worker, database, key):
    database.rows("alter table skald_calls drop constraint skald_calls_pkey")
    try:
        assert worker.run(key) == FAILED
    finally:
        database.rows("alter table skald_calls add primary key (key)")
    assert database.effects(key) == []


def test_a_worker_is_killed_in_its_run_and_in_its_undo(worker, database, key, background):
    for attempt, answer in [(worker.run, APPLIED), (worker.undo, UNDONE)]:
        with database.holding(key) as hung:
            lost = background.submit(attempt, key)
            hung()
            worker.kill_and_start()
        assert isinstance(lost.exception(), urllib3.exceptions.HTTPError)
        assert attempt(key) == answer
    assert database.effects(key) == [5, -5]


def test_a_worker_outlives_its_connection_to_the_database(worker, database, key, background):
    with database.holding(key) as hung:
        lost = background.submit(worker.run, key)
        database.rows("select pg_terminate_backend(%s)", hung())
        assert lost.result() == FAILED
    assert worker.run(key) == APPLIED
    assert database.effects(key) == [5]


def test_what_a_deploy_may_mend_is_not_recorded(worker, key):
    assert worker.run(key, step="constructor") == (404, "failed", "it has no step constructor")
    assert worker.run(key, amount="five") == (400, "failed", "the input does not fit take")
    assert worker.run(key) == APPLIED


def test_another_input_does_not_get_the_first_one_s_result(worker, database, key):
    worker.run(key)
    assert worker.run(key, 6)[:2] == (409, "failed")
    assert database.effects(key) == [5]


def test_only_a_recent_signature_by_one_of_its_secrets_counts(worker, database, key):
    for wrong in [
        {"secret": "A" * 32},
        {"age": 310},
        {"age": -310},
        {"sent": b'{"step": "take", "input": {"id": "other", "amount": 500}}'},
        {"headers": {"webhook-id": "other"}},
        {"headers": {"webhook-timestamp": "soon"}},
        {"headers": {"webhook-signature": ""}},
        {"headers": {"webhook-signature": "v1,é"}},
    ]:
        assert worker.run(key, **wrong)[:2] == (401, "failed"), wrong
    assert database.effects(key) == []
    assert [worker.run(key, age=280), worker.run(key, secret=NEW)] == [APPLIED] * 2


def test_a_malformed_body_gets_400(worker, key):
    deep = b'{"step":"take","input":' + b"[" * 100_000 + b"]" * 100_000 + b"}"
    for body in [b"", b"\xff", b"{", b"null", [], {"step": 1, "input": {}}, {"step": "take"}, deep]:
        assert worker.post(key, body)[:2] == (400, "failed")


def test_a_body_may_have_4_mib_and_come_in_chunks(worker, key):
    assert worker.run(key, padding="x" * (4 << 20))[:2] == (413, "failed")
    assert worker.run(key, padding="é" * 690_000, chunked=True) == APPLIED
    assert worker.undo(key) == UNDONE


def test_a_middleware_that_has_read_the_body_is_named(database, key):
    with Worker(database, "express") as worker:
        assert "middleware" in worker.run(key, path="late")[2]


@pytest.mark.parametrize("kind", ["http", "asgi"])
def test_a_worker_does_not_start_with_a_weak_secret(database, kind):
    worker = Worker(database, kind, [NEW, "c2hvcnQ="])
    with pytest.raises(AssertionError):
        worker.__enter__()
    assert worker.process.returncode


@pytest.mark.parametrize("encoding", ["UTF8", "SQL_ASCII"])
@pytest.mark.parametrize("kind", ["loyalty.ts", "loyalty.py"])
def test_the_marketplace_s_workers(key, kind, encoding):
    buyer = "Zoë"

    def redeem(call):
        body = {"step": "redeem", "input": {"buyer": buyer, "points": 60}}
        return worker.post(call, json.dumps(body, ensure_ascii=False).encode())

    with workers.database(encoding) as database, Worker(database, kind) as worker:
        database.rows("insert into points values (%s, 100)", buyer)
        assert [redeem(key), redeem(key)] == [(200, "applied", {"cents": 60})] * 2
        assert redeem(key + "2") == (422, "refused", "too few points")
        assert worker.post(key + "-undo", {"step": "redeem", "undo": key}) == UNDONE
        assert database.rows("select balance from points where buyer = %s", buyer) == [(100,)]
