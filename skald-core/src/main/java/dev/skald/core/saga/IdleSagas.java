package dev.skald.core.saga;

import dev.skald.core.context.BatchContext;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Finds the resident sagas that are to spill because they are idle, or their deadline is near. Only
 * a spilled saga has a timer, so the many that end in good time are never sorted by deadline.
 */
final class IdleSagas {
  /** A saga that does not change between two looks this far apart is idle. */
  private static final long IDLE_MILLIS = 1000;

  /** How far ahead it looks for deadlines, so that it need not look again for each. */
  private static final long NEAR_MILLIS = 50;

  private final BatchContext context;
  private final ResidentSagas resident;
  private final ArrayDeque<RunningSaga> found = new ArrayDeque<>();
  private long nextLook;

  /** No resident saga that has not been found is due before this. */
  private long earliestWake = Long.MAX_VALUE;

  IdleSagas(BatchContext context, ResidentSagas resident) {
    this.context = context;
    this.resident = resident;
    nextLook = context.loop.millis() + IDLE_MILLIS;
    resident.forEach(this::changed);
  }

  void changed(RunningSaga saga) {
    saga.idle = false;
    noteWake(saga);
  }

  private void noteWake(RunningSaga saga) {
    if (saga.wakeAt != 0 && saga.wakeAt < earliestWake) {
      earliestWake = saga.wakeAt;
    }
  }

  void tick() {
    if (context.loop.millis() >= nextLook && found.isEmpty()) {
      nextLook = context.loop.millis() + IDLE_MILLIS;
      look(true);
    }
  }

  private void look(boolean forIdle) {
    long near = context.passed() + NEAR_MILLIS;
    earliestWake = Long.MAX_VALUE;
    resident.forEach(
        saga -> {
          if ((forIdle && saga.idle) || (saga.wakeAt != 0 && saga.wakeAt <= near)) {
            found.add(saga);
          } else {
            saga.idle |= forIdle;
            noteWake(saga);
          }
        });
  }

  boolean any() {
    return !found.isEmpty() || earliestWake <= context.passed();
  }

  /** Hands them over while there is room. */
  void drain(Consumer<RunningSaga> spill) {
    if (found.isEmpty() && any()) {
      look(false);
    }
    while (!found.isEmpty() && context.hasRoom()) {
      RunningSaga saga = found.remove();
      if (saga.isResident()) {
        spill.accept(saga);
      }
    }
  }

  /** When the first resident saga is due, or sooner. */
  long nextDue() {
    return resident.isEmpty() ? Long.MAX_VALUE : found.isEmpty() ? earliestWake : context.passed();
  }
}
