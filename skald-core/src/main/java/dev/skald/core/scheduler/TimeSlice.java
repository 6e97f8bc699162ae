package dev.skald.core.scheduler;

import dev.skald.core.port.Loop;

/** The stretch of the loop's time that the scheduler has given to the work now running. */
public final class TimeSlice {
  private final Loop loop;
  private WorkClass workClass = WorkClass.URGENT;
  private long end;
  private long reading;

  /** Whether the clock has been read since {@link #hasTime} was last asked. */
  private boolean fresh;

  private boolean ranOut;

  public TimeSlice(Loop loop) {
    this.loop = loop;
  }

  public void begin(WorkClass workClass, long now, long end) {
    this.workClass = workClass;
    this.end = end;
    ranOut = false;
    note(now);
  }

  /** Takes a reading that was made anyway, as each turn does, which saves making another. */
  public void note(long nanos) {
    reading = nanos;
    fresh = true;
  }

  public boolean hasTime() {
    if (!fresh) {
      reading = loop.nanos();
    }
    fresh = false;
    ranOut = reading - end >= 0;
    return !ranOut;
  }

  /** Whether its work was told to stop for want of time. */
  public boolean ranOut() {
    return ranOut;
  }

  /** The loop's time as it was last read, which is at the end of each turn. */
  public long millis() {
    return Math.floorDiv(reading, 1_000_000);
  }

  /** Stops its work after the present turn. */
  public void cutShort() {
    end = reading;
  }

  public boolean isBulk() {
    return workClass == WorkClass.BULK;
  }

  public WorkClass workClass() {
    return workClass;
  }
}
