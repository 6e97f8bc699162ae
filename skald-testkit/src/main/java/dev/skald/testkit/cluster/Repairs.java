package dev.skald.testkit.cluster;

import java.util.ArrayList;
import java.util.List;

/** The ends of the faults that are under way. Each runs once, when it is due or on healing. */
final class Repairs {
  private final Timeline time;
  private final List<Runnable> pending = new ArrayList<>();

  Repairs(Timeline time) {
    this.time = time;
  }

  void after(long millis, Runnable repair) {
    pending.add(repair);
    time.afterMillis(millis, () -> run(repair));
  }

  void runAll() {
    List.copyOf(pending).forEach(this::run);
  }

  private void run(Runnable repair) {
    if (pending.remove(repair)) {
      repair.run();
    }
  }
}
