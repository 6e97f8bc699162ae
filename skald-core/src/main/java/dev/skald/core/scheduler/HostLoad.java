package dev.skald.core.scheduler;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The one measure of this host's load, as of each loop's last tick. Any thread may ask. */
public final class HostLoad {
  private final List<LoadMeter> loops = new CopyOnWriteArrayList<>();

  /** Adds a loop, which must feed the meter. */
  public LoadMeter newMeter() {
    LoadMeter meter = new LoadMeter();
    loops.add(meter);
    return meter;
  }

  /** That of the loop which is worst off, since work can't pass from one loop to another. */
  public Load now() {
    Load worst = Load.IDLE;
    for (LoadMeter loop : loops) {
      worst = worst.worse(loop.load());
    }
    return worst;
  }
}
