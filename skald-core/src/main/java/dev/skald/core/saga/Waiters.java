package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Clients that are waiting for sagas to end. They are in memory only: a new leader is asked anew. A
 * resident saga holds its first waiter itself.
 */
final class Waiters {
  private static final long SWEEP_MILLIS = 100;

  record Waiter(long until, ResultCode ifRunning, long group, Consumer<Response> answer) {}

  private record Owed(Waiter waiter, Response response) {}

  /** Says how a saga stands. */
  interface Reporter {
    Response describe(SagaRow saga, ResultCode ifRunning);
  }

  private final TurnContext context;
  private final Reporter reporter;
  private final Map<Address, List<Waiter>> waiting = new HashMap<>();
  private final ArrayDeque<Owed> owed = new ArrayDeque<>();

  private final Set<Long> hurried = new HashSet<>();

  /** No wait ends before this, unless it is hurried. */
  private long earliestEnd = Long.MAX_VALUE;

  private long nextSweep;

  Waiters(TurnContext context, Reporter reporter) {
    this.context = context;
    this.reporter = reporter;
    nextSweep = context.loop.millis();
  }

  void add(
      RunningSaga saga,
      int waitMillis,
      ResultCode ifRunning,
      long group,
      Consumer<Response> answer) {
    long until = context.loop.millis() + waitMillis;
    earliestEnd = Math.min(earliestEnd, until);
    Waiter waiter = new Waiter(until, ifRunning, group, answer);
    if (saga.isResident() && saga.waiter == null) {
      saga.waiter = waiter;
    } else {
      listOf(saga).add(waiter);
    }
  }

  private List<Waiter> listOf(RunningSaga saga) {
    return waiting.computeIfAbsent(saga.address, any -> new ArrayList<>(1));
  }

  /** Takes over the waiter that a saga holds, as it must before that spills. */
  void takeFrom(RunningSaga saga) {
    if (saga.waiter != null) {
      listOf(saga).add(saga.waiter);
      saga.waiter = null;
    }
  }

  /** Their gateways repeat this until they are answered, so one sweep's try is enough. */
  void hurry(List<Long> groups) {
    hurried.addAll(groups);
  }

  /** The saga has ended, or has something to show them while it waits for a signal. */
  void answerAll(RunningSaga saga) {
    List<Waiter> others = waiting.isEmpty() ? null : waiting.remove(saga.address);
    if (saga.waiter == null && others == null) {
      return;
    }
    Response report = reporter.describe(saga.current(), ResultCode.OK);
    if (saga.waiter != null) {
      tell(saga.waiter, saga, report);
      saga.waiter = null;
    }
    if (others != null) {
      others.forEach(waiter -> tell(waiter, saga, report));
    }
  }

  private void tell(Waiter waiter, RunningSaga saga, Response report) {
    Response outcome = saga.ended() ? report : new Response(waiter.ifRunning(), report.body());
    if (hasRoom()) {
      answer(waiter, outcome);
    } else {
      owed.add(new Owed(waiter, outcome));
    }
  }

  private boolean hasRoom() {
    return context.batch.hasRoomForAnswers();
  }

  private void answer(Waiter waiter, Response response) {
    waiter.answer().accept(response);
  }

  /** Answers those that earlier batches had no room for, and those whose time is up. */
  void tick(SagaStore store) {
    while (!owed.isEmpty() && hasRoom()) {
      Owed next = owed.remove();
      answer(next.waiter(), next.response());
    }
    long now = context.loop.millis();
    if (now < nextSweep || (now < earliestEnd && hurried.isEmpty())) {
      return;
    }
    nextSweep = now + SWEEP_MILLIS;
    earliestEnd = Long.MAX_VALUE;
    store.forEachResident(this::takeFrom);
    waiting.forEach(
        (saga, waiters) -> {
          for (Iterator<Waiter> each = waiters.iterator(); each.hasNext(); ) {
            Waiter waiter = each.next();
            if ((waiter.until() <= now || hurried.contains(waiter.group())) && hasRoom()) {
              each.remove();
              answer(
                  waiter, reporter.describe(requireNonNull(store.load(saga)), waiter.ifRunning()));
            } else {
              earliestEnd = Math.min(earliestEnd, waiter.until());
            }
          }
        });
    hurried.clear();
    waiting.values().removeIf(List::isEmpty);
  }
}
