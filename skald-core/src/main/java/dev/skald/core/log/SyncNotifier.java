package dev.skald.core.log;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Wakes one loop at most once for a sync, however many of its replicas had writes in it. */
final class SyncNotifier {
  private final Executor loop;
  private final List<ShardLog> logs = new CopyOnWriteArrayList<>();
  private final AtomicBoolean posted = new AtomicBoolean();
  private final Runnable deliver = this::deliver;
  private long announced;

  SyncNotifier(Executor loop) {
    this.loop = loop;
  }

  boolean serves(Executor other) {
    return loop.equals(other);
  }

  void add(ShardLog log) {
    logs.add(log);
  }

  /** Called by the writer after each sync. */
  void synced() {
    long total = 0;
    for (ShardLog log : logs) {
      total += log.durableMark();
    }
    if (total != announced) {
      announced = total;
      post();
    }
  }

  private void post() {
    if (!posted.getAndSet(true)) {
      loop.execute(deliver);
    }
  }

  private void deliver() {
    posted.set(false);
    boolean finished = false;
    try {
      logs.forEach(ShardLog::catchUp);
      finished = true;
    } finally {
      // One replica's failure must not leave the others waiting.
      if (!finished) {
        post();
      }
    }
  }
}
