package dev.skald.client;

import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.TraceContext;
import dev.skald.model.json.AnswerTypes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts one saga if it is given an input, and then asks after it until it has ended or the wait is
 * over. It has one attempt open at a time.
 */
final class SagaRun implements SagaStream.Receiver {
  /** The longest that a node is asked to hold an answer. A longer wait takes several requests. */
  static final long LONGEST_HOLD_NANOS = Duration.ofSeconds(10).toNanos();

  final CompletableFuture<SagaStatus> result = new CompletableFuture<>();

  private final Transport transport;
  private final Requests requests;
  private final Budget budget;
  private final AnswerTypes types;
  private final String type;
  private final String id;
  private final int hash;
  private final int bytes;
  private final boolean starts;
  private final long waitUntil;
  private final TraceContext trace = CurrentTrace.get();

  /** Null once the start has been acknowledged. */
  private byte @Nullable [] input;

  private StartKey key = StartKey.NONE;
  private long deadline;
  private int node;
  private int failures;
  private int polls;
  private boolean earlierUnknown;

  SagaRun(
      Transport transport,
      Requests requests,
      Budget budget,
      AnswerTypes types,
      Address saga,
      byte @Nullable [] input,
      Duration wait) {
    if (wait.isNegative() || wait.toDays() > 36_500) {
      throw new IllegalArgumentException("A wait must be from 0 to 100 years, not " + wait);
    }
    Address.checkKey("A saga's id", saga.key());
    this.transport = transport;
    this.requests = requests;
    this.budget = budget;
    this.types = types;
    type = saga.type();
    id = saga.key();
    this.input = input;
    starts = input != null;
    hash = saga.hash();
    bytes = input == null ? 0 : input.length;
    waitUntil = System.nanoTime() + wait.toNanos();
  }

  /** Sends the first attempt, first waiting for room if there is none. */
  CompletableFuture<SagaStatus> begin() {
    budget.take(bytes);
    ask();
    return result;
  }

  CompletableFuture<SagaStatus> begin(StartKey given) {
    key = given;
    return begin();
  }

  private void ask() {
    failures = 0;
    deadline = transport.deadline() + holdNanos();
    attempt();
  }

  private long holdNanos() {
    return Math.clamp(waitUntil - System.nanoTime(), 0, LONGEST_HOLD_NANOS);
  }

  private void attempt() {
    transport.router().refreshIfDue();
    node = transport.router().pick(hash, failures);
    int holdMillis = (int) Math.ceilDiv(holdNanos(), 1_000_000);
    if (!transport.streams().send(node, type, id, input, trace, key, holdMillis, this)) {
      unsupported();
    }
  }

  @Override
  public void unsupported() {
    byte[] body = input;
    HttpCall call =
        body == null
            ? HttpCall.saga("GET", type, id)
            : HttpCall.saga("PUT", type, id)
                .query("key", key.text())
                .query("history", transport.history)
                .query("refuseInvalid", key.refuseInvalid() ? "true" : "")
                .withBody(body)
                .within(trace);
    requests
        .attemptHeld(node, call, Duration.ofNanos(holdNanos()), deadline)
        .thenAccept(this::answered);
  }

  @Override
  public void answered(Answer answer) {
    if (answer.succeeded()) {
      acknowledged(answer);
      return;
    }
    long rest = Backoff.nanos(failures++, answer.retryAfter());
    if (answer.worthRetrying() && System.nanoTime() + rest - deadline <= 0) {
      earlierUnknown |= answer.unknown();
      transport.sleep(rest).thenRun(this::attempt);
    } else if (input != null || answer.says(410)) {
      fail(answer.failure(earlierUnknown, ""));
    } else if (polls == 0) {
      fail(answer.failureOfRead());
    } else {
      // A failed poll is a failed read, but the caller must not take it to mean that nothing began.
      fail(
          new SkaldException(
              "The saga has started. " + answer.detail(), answer.shownStatus(), true, ""));
    }
  }

  private void acknowledged(Answer answer) {
    SagaStatus status;
    try {
      status = SagaStatus.read(answer.body(), starts, types);
    } catch (SkaldException notAStatus) {
      fail(notAStatus);
      return;
    }
    input = null;
    long left = waitUntil - System.nanoTime();
    if (status.ended()
        || (starts && status.awaiting().isPresent())
        || left <= 0
        || budget.closed()) {
      budget.finish(1, bytes, () -> result.complete(status));
    } else {
      transport.sleep(Math.min(left, Backoff.nanos(polls++, Duration.ZERO))).thenRun(this::ask);
    }
  }

  private void fail(SkaldException failure) {
    budget.finish(1, bytes, () -> result.completeExceptionally(failure));
  }
}
