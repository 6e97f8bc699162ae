package dev.skald.core.scheduler;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The one measure of this host's load, as of each loop's last tick. Any thread may ask. */
public final class HostLoad {
  // Each floor takes about a twentieth of one loop, as bulk work's does.
  private static final double LEAST_BYTES_A_SECOND = 16 << 20;
  private static final double LEAST_CALLS_A_SECOND = 250;

  /** In bytes, for all that it sends, takes or reads to copy data: replicas, backups and logs. */
  public final Pace copying = new Pace(this, LEAST_BYTES_A_SECOND);

  /** For outside calls that are long overdue, and can wait longer. */
  public final Pace oldCalls = new Pace(this, LEAST_CALLS_A_SECOND);

  private final List<LoadMeter> loops = new CopyOnWriteArrayList<>();

  /** Adds a loop, which must feed the meter. */
  public LoadMeter newMeter() {
    LoadMeter meter = new LoadMeter();
    loops.add(meter);
    return meter;
  }

  /** That of one loop, counted in the order in which they were added. */
  public Load of(int loop) {
    return loops.get(loop).load();
  }

  /** That of the loop which is worst off, since work can't pass from one loop to another. */
  public Load now() {
    Load worst = Load.IDLE;
    for (LoadMeter loop : loops) {
      worst = worst.worse(loop.load());
    }
    return worst;
  }

  /** The share of its time, from 0 to 1, that background work may begin by taking. */
  public double spare() {
    return copying.yielding() ? 0 : now().room();
  }

  /** The share of late in which live work has been waiting for a loop, or else for the disk. */
  double waiting() {
    double worst = 0;
    for (LoadMeter loop : loops) {
      worst = Math.max(worst, Math.max(loop.load().queueing(), loop.slowSyncs()));
    }
    return worst;
  }
}
