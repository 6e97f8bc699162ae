package dev.skald.testkit.storage;

import dev.skald.core.port.Loop;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Virtual time, and as much of a loop as storage uses. */
final class VirtualLoop implements SimStorage.Scheduler {
  private record Event(long micros, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::order));
  private long now;
  private long order;
  int wakeUps;

  final Loop loop =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (proxy, method, args) -> {
                if (method.getName().equals("equals")) {
                  return true;
                }
                wakeUps++;
                schedule(0, (Runnable) args[0]);
                return null;
              });

  @Override
  public void schedule(long delayMicros, Runnable task) {
    events.add(new Event(now + delayMicros, order++, task));
  }

  void run(long micros) {
    long until = now + micros;
    while (!events.isEmpty() && events.peek().micros() <= until) {
      Event event = events.remove();
      now = event.micros();
      event.task().run();
    }
    now = until;
  }

  /** Runs long enough for all work to end, unless the disk is full. */
  void settle() {
    run(10_000_000);
  }

  void dropEvents() {
    events.clear();
  }
}
