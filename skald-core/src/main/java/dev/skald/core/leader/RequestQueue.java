package dev.skald.core.leader;

import dev.skald.core.context.BatchQuota;
import dev.skald.core.context.Context;
import dev.skald.core.context.Counters;
import dev.skald.core.context.Failure;
import dev.skald.core.routing.Address;
import dev.skald.core.routing.Exchange;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.Response;
import dev.skald.core.routing.ResultCode;
import dev.skald.core.state.Rows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Clients' requests of one kind, waiting for their turn. Each batch takes only so many, after the
 * work that is already under way. A queue that stands means overload, and then the excess is
 * refused.
 */
final class RequestQueue {
  /** Nothing is refused until the queue has not been empty for this long. */
  private static final long BURST_MILLIS = 600;

  /**
   * A request may then wait this long, and a millisecond less for each that passes. Refusing
   * thousands at once would hold up the loop, and every undo on it.
   */
  private static final long FIRST_PATIENCE_MILLIS = 300;

  /** How long a request may wait, however long the queue has stood. */
  private static final long STANDING_MILLIS = 40;

  /** A queue stands once it has not been empty for this long. */
  private static final long STANDS_AFTER_MILLIS = 60;

  private static final long MAX_BYTES = 32 << 20;
  private static final int MAX_ANSWER_BYTES = 16 << 20;
  private static final Response BUSY =
      Response.problem(ResultCode.BUSY, "the shard has more work than it can take");
  private static final Response BEHIND =
      Response.problem(
          ResultCode.BUSY, "an earlier call of the batch to this object was not handled");

  /** One gateway's requests, handled in order and answered together. */
  private final class Group {
    final Exchange.Caller caller;
    final List<Request> requests;
    final Response[] responses;
    final int bytes;
    final long arrivedAt = context.loop.millis();
    int next;
    int answered;
    long answerBytes;

    /** Objects whose later calls must not pass one that has to be repeated. */
    @Nullable Set<Address> blocked;

    Group(Exchange.Caller caller, List<Request> requests, int bytes) {
      this.caller = caller;
      this.requests = requests;
      this.bytes = bytes;
      responses = new Response[requests.size()];
    }

    void answer(int position, Response response) {
      responses[position] = response;
      answerBytes += response.body().length;
      if (++answered == responses.length) {
        context.afterCommit(this::send);
      }
    }

    private void send() {
      begun.remove(this);
      caller.answer(context.loop, Arrays.asList(responses));
    }
  }

  private final Context context;
  private final BatchQuota quota;

  /** Bounds the bytes of answers that wait for one commit. */
  private final BatchQuota answers;

  private final Dispatcher dispatcher;
  private final ArrayDeque<Group> waiting = new ArrayDeque<>();
  private final Set<Group> begun = new LinkedHashSet<>();
  private long waitingBytes;
  private long lastEmpty;

  RequestQueue(Context context, int perBatch, Dispatcher dispatcher) {
    this.context = context;
    this.dispatcher = dispatcher;
    quota = new BatchQuota(context, perBatch);
    answers = new BatchQuota(context, MAX_ANSWER_BYTES);
  }

  void add(Exchange.Caller caller, List<Request> requests, int bytes) {
    Group group = new Group(caller, requests, bytes + 128 * requests.size());
    if (waiting.isEmpty()) {
      lastEmpty = group.arrivedAt;
    }
    if (waitingBytes > MAX_BYTES) {
      refuse(group);
    } else {
      waiting.add(group);
      waitingBytes += group.bytes;
    }
  }

  /** Refuses what has waited too long. That depends on no state, so it needs no commit. */
  void shed() {
    long now = waiting.isEmpty() ? 0 : context.loop.millis();
    long stood = waiting.isEmpty() ? 0 : now - lastEmpty;
    if (stood <= BURST_MILLIS) {
      return;
    }
    long patience = Math.max(STANDING_MILLIS, FIRST_PATIENCE_MILLIS - (stood - BURST_MILLIS));
    for (Iterator<Group> each = waiting.iterator(); each.hasNext(); ) {
      Group group = each.next();
      if (now - group.arrivedAt <= patience) {
        return;
      }
      if (group.next == 0) {
        each.remove();
        waitingBytes -= group.bytes;
        refuse(group);
      }
    }
  }

  private void refuse(Group group) {
    context.counters.add(Counters.Count.REFUSED_AS_BUSY, group.requests.size());
    group.caller.answer(context.loop, Collections.nCopies(group.requests.size(), BUSY));
  }

  /** Runs requests until the open batch has taken that share of its quota. */
  void drain(double share) {
    while (!waiting.isEmpty()) {
      Group group = waiting.element();
      if (!answers.take(0) || !quota.take(cost(group.requests.get(group.next)), share)) {
        return;
      }
      if (group.next == 0) {
        begun.add(group);
      }
      if (group.next % Rows.READ_AHEAD == 0 && group.requests.size() > 1) {
        int end = Math.min(group.next + Rows.READ_AHEAD, group.requests.size());
        dispatcher.prepare(group.requests.subList(group.next, end));
      }
      long answered = group.answerBytes;
      run(group, group.next++);
      answers.charge((int) (group.answerBytes - answered));
      if (group.next == group.requests.size()) {
        waiting.remove();
        waitingBytes -= group.bytes;
      }
    }
  }

  private static int cost(Request request) {
    return request instanceof Request.Paged page ? 1 + Math.min(page.limit(), 1000) : 1;
  }

  private void run(Group group, int position) {
    Request request = group.requests.get(position);
    Address address = request instanceof Request.Addressed to ? to.address() : null;
    if (group.answerBytes > MAX_ANSWER_BYTES
        || (group.blocked != null && group.blocked.contains(address))) {
      group.answer(position, group.answerBytes > MAX_ANSWER_BYTES ? BUSY : BEHIND);
      return;
    }
    try {
      dispatcher.run(request, response -> group.answer(position, response));
    } catch (Failure failure) {
      ResultCode code = failure.code();
      // An error that another copy of the request may belie reaches the client as unknown.
      boolean mustBeRepeated =
          code.isTransient() || (group.caller.repeat() && !request.isSettledBy(code));
      if (address != null && mustBeRepeated) {
        group.blocked = group.blocked == null ? new HashSet<>() : group.blocked;
        group.blocked.add(address);
        context.counters.add(Counters.Count.REFUSED_AS_BUSY, code == ResultCode.BUSY ? 1 : 0);
      }
      group.answer(position, failure.toResponse());
    }
  }

  /** Whether it has not been empty for a while. */
  boolean stands() {
    return !waiting.isEmpty() && context.loop.millis() - lastEmpty > STANDS_AFTER_MILLIS;
  }

  int size() {
    return waiting.size();
  }

  /** Tells every caller that the leadership has ended. */
  void close(int leader) {
    begun.forEach(group -> group.caller.unknown(context.loop));
    waiting.stream()
        .filter(group -> !begun.contains(group))
        .forEach(group -> group.caller.notLeader(context.loop, leader, ""));
  }
}
