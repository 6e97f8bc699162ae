package dev.skald.core.saga;

import dev.skald.core.port.Loop;
import dev.skald.core.routing.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Clients that are waiting for sagas to end. They are in memory only: a new leader is asked anew.
 */
final class Waiters {
  private static final long SWEEP_MILLIS = 100;

  private record Waiter(long until, Consumer<SagaRow> answer) {}

  private final Loop loop;
  private final Map<Address, List<Waiter>> waiting = new HashMap<>();
  private long nextSweep;

  Waiters(Loop loop) {
    this.loop = loop;
    nextSweep = loop.millis();
  }

  void add(Address saga, int waitMillis, Consumer<SagaRow> answer) {
    waiting
        .computeIfAbsent(saga, any -> new ArrayList<>(1))
        .add(new Waiter(loop.millis() + waitMillis, answer));
  }

  void ended(SagaRow saga) {
    List<Waiter> waiters = waiting.remove(saga.address);
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.answer().accept(saga));
    }
  }

  /** Answers those whose time is up with the saga as it stands. */
  void expire(Function<Address, SagaRow> running) {
    long now = loop.millis();
    if (now < nextSweep) {
      return;
    }
    nextSweep = now + SWEEP_MILLIS;
    waiting.forEach(
        (saga, waiters) -> {
          for (Iterator<Waiter> each = waiters.iterator(); each.hasNext(); ) {
            Waiter waiter = each.next();
            if (waiter.until() <= now) {
              each.remove();
              waiter.answer().accept(running.apply(saga));
            }
          }
        });
    waiting.values().removeIf(List::isEmpty);
  }
}
