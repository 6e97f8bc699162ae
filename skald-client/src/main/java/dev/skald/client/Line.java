package dev.skald.client;

import dev.skald.model.catalog.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The unsettled calls to one object, in send order.
 *
 * <p>Batches can overtake each other, so each call names its unanswered predecessor, and the server
 * turns it away if it comes first. After any failure the line waits for all its answers, and starts
 * again from its oldest call.
 *
 * <p>A query that is repeated runs anew, so no write is sent until those before it are settled.
 *
 * <p>A call that fails with no verdict may be sent again, so none passes it.
 */
final class Line {
  final Address address;

  /** Whether it is in a node's queue. */
  boolean queued;

  private final Deque<Call> sent = new ArrayDeque<>();
  private final Deque<Call> waiting = new ArrayDeque<>();

  /** Calls that were given up although they may still take effect. None may be overtaken. */
  private final List<Call> inDoubt = new ArrayList<>();

  private final Holdback holdback = new Holdback();

  private long added;
  private long stops;
  private int inFlight;
  private int failures;
  private boolean resting;
  private boolean mustRewind;
  private boolean mustRest;

  private Duration retryAfter = Duration.ZERO;

  private String lastKey = "";

  /** Whether {@code lastKey} stands for all the calls before it, as another batch needs it to. */
  private boolean chained;

  Line(Address address) {
    this.address = address;
  }

  void add(Call call) {
    if (isEmpty()) {
      inDoubt.clear();
    }
    call.place = ++added;
    holdback.added(call);
    waiting.add(call);
  }

  /** Whether nothing is left to order: each call is over, and the caller knows of each failure. */
  boolean isEmpty() {
    return waiting.isEmpty()
        && inFlight == 0
        && holdback.isReported()
        && (inDoubt.isEmpty() || inDoubt.stream().allMatch(Call::reported));
  }

  int failures() {
    return failures;
  }

  /** How many of its calls have failed with no verdict, and so held those behind them. */
  long stops() {
    return stops;
  }

  boolean wouldHold(Call call) {
    return holdback.wouldHold(call);
  }

  boolean canSend() {
    if (waiting.isEmpty() || resting || mustRewind) {
      return false;
    }
    return inFlight == 0 || (chained && waiting.getFirst().provesOrder && !waiting.getFirst().held);
  }

  /** Moves calls into {@code batch} while they fit and can keep their order. */
  void fill(Batch batch) {
    boolean pipelining = inFlight > 0;
    lastKey = pipelining ? lastKey : "";
    boolean behindQuery = false;
    while (!waiting.isEmpty() && batch.fits(waiting.getFirst())) {
      Call call = waiting.getFirst();
      boolean query = call.idempotencyKey.isEmpty();
      if ((pipelining && !call.provesOrder) || (behindQuery && !query) || call.held) {
        return;
      }
      behindQuery = query;
      waiting.removeFirst();
      call.after = lastKey;
      lastKey = query ? lastKey : call.idempotencyKey;
      chained = call.provesOrder;
      sent.add(call);
      inFlight++;
      batch.add(this, call);
    }
  }

  void heard(Call call, Answer answer) {
    inFlight--;
    call.heard(answer);
    if (call.settled()) {
      noteFailure(call);
      // A call that failed leaves no key for the next to name.
      mustRewind |= !answer.succeeded() && !answer.says(422);
      failures = mustRest ? failures : 0;
    } else if (!mustRewind || answer.status() != 429) {
      // A 429 behind a failure only keeps the order, and is no reason to rest.
      mustRewind = true;
      mustRest |= answer.worthRetrying();
      retryAfter = answer.retryAfter().compareTo(retryAfter) > 0 ? answer.retryAfter() : retryAfter;
    }
    while (!sent.isEmpty() && sent.getFirst().settled()) {
      sent.removeFirst();
    }
  }

  /** Once every answer is in, puts the unsettled calls back. Returns the nanoseconds to rest. */
  long rewind(long now) {
    if (inFlight > 0 || !mustRewind) {
      return 0;
    }
    while (!sent.isEmpty()) {
      Call call = sent.removeLast();
      if (!call.settled()) {
        waiting.addFirst(call);
      }
    }
    long rest = 0;
    if (mustRest && !waiting.isEmpty()) {
      long left = Math.max(1, waiting.getFirst().deadline - now);
      rest = Math.min(Backoff.nanos(failures++, retryAfter), left);
      resting = true;
    }
    mustRewind = false;
    mustRest = false;
    retryAfter = Duration.ZERO;
    return rest;
  }

  void wake() {
    resting = false;
  }

  /** Gives up the calls that are out of time, and all behind one that might still take effect. */
  void expire(long now, List<Call> settled) {
    while (inFlight == 0 && !waiting.isEmpty()) {
      Call call = waiting.getFirst();
      if (now - call.deadline >= 0) {
        call.giveUp();
      } else if (!inDoubt.isEmpty()) {
        call.abandon();
      } else if (call.held) {
        call.holdBack();
      } else {
        return;
      }
      noteFailure(call);
      settled.add(waiting.removeFirst());
    }
  }

  private void noteFailure(Call call) {
    if (call.awaitsRepeat() && !call.held) {
      stops++;
      holdback.failed(
          call,
          Stream.concat(sent.stream(), waiting.stream())
              .filter(other -> other.place > call.place && !other.settled())
              .toList());
    }
    if (call.inDoubt()) {
      inDoubt.add(call);
    }
  }
}
