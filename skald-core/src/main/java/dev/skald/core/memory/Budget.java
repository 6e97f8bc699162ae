package dev.skald.core.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of the heap that a node's shards share, each through an {@link Account}.
 *
 * <p>An account may take one more item while it holds less than twice what is free. This is
 * Choudhury and Hahne's dynamic threshold: those that hold most stop first, and leave room for the
 * others. The item's size is not asked, so any item fits in the end, and the budget is passed by at
 * most one item for each thread.
 *
 * <p>Accounts that may all be stuck at once form a group, and would otherwise leave almost nothing
 * between them. Each counts its group's holdings on top of its own. Half the budget is divided
 * equally between the groups, and a group may take its part whatever the others hold.
 */
public final class Budget {
  /** Holdings are rounded down to this at most, so that small ones cost the loops no contention. */
  private static final int LARGEST_GRAIN = 16 << 10;

  /** An account that has waited this long goes before all others of its line. */
  private static final long STARVED_MILLIS = 200;

  /** It loses its place if it does not ask for this long, and keeps its turn for as long. */
  private static final long TURN_MILLIS = 50;

  private static final long NEVER = Long.MIN_VALUE;

  private final long limit;
  private final long grain;
  private final Map<String, Group> groups = new ConcurrentHashMap<>();

  /** It is written under this object's lock. */
  private volatile long used;

  /** That of the accounts which are in no group. */
  private final Line commonLine = new Line();

  Budget(long limit) {
    this.limit = limit;
    grain = Long.highestOneBit(Math.clamp(limit / 1024, 1, LARGEST_GRAIN));
  }

  /** {@code millis} is a monotonic clock, which must agree with those of the other accounts. */
  public Account open(LongSupplier millis) {
    return new Account(millis, null);
  }

  /** As {@link #open(LongSupplier)}, for one of a few groups. */
  public Account open(LongSupplier millis, String group) {
    return new Account(millis, groups.computeIfAbsent(group, unused -> new Group()));
  }

  public long limit() {
    return limit;
  }

  public long used() {
    return used;
  }

  /** Accounts that take turns. */
  private static class Line {
    /** It is written under the budget's lock. */
    volatile @Nullable Account starved;
  }

  private static final class Group extends Line {
    /** It is written under the budget's lock. */
    volatile long held;
  }

  /** One holder's part. Only one thread at a time may use it, though any may close it. */
  public final class Account {
    private final LongSupplier millis;
    private final @Nullable Group group;
    private final Line line;
    private long held;
    private boolean closed;
    private long waitingSince = NEVER;
    private long askedAt;
    private long turnEndsAt = NEVER;

    private Account(LongSupplier millis, @Nullable Group group) {
      this.millis = millis;
      this.group = group;
      line = group == null ? commonLine : group;
    }

    /** Says how much it now holds in all. */
    public void hold(long bytes) {
      long rounded = bytes & -grain;
      if (rounded != held) {
        synchronized (Budget.this) {
          if (!closed) {
            setHeld(rounded);
          }
        }
      }
    }

    private void setHeld(long bytes) {
      long others = used - held;
      used = others + bytes;
      if (group != null) {
        long fellows = group.held - held;
        group.held = fellows + bytes;
      }
      held = bytes;
    }

    /** Whether it may take one more item. This is for a holder that otherwise turns it away. */
    public boolean hasRoom() {
      return (held + (group == null ? 0 : group.held)) / 2 < limit - used || assured();
    }

    private boolean assured() {
      return group != null && group.held < limit / 2 / groups.size();
    }

    /** Whether the budget is spent that many times over, and its group has had its part. */
    public boolean overdrawn(int times) {
      return used / times > limit && !assured();
    }

    /**
     * As {@link #hasRoom}, for a holder that otherwise waits, and asks again at every tick. It gets
     * its turn even if others would take all that is freed.
     */
    public boolean pollForRoom() {
      return pollForRoom(false);
    }

    /** The same, but a holder that is {@code excused} needs only its turn, and no room. */
    public boolean pollForRoom(boolean excused) {
      if (line.starved == null && (excused || hasRoom())) {
        waitingSince = NEVER;
        return true;
      }
      synchronized (Budget.this) {
        return contend(excused, millis.getAsLong());
      }
    }

    private boolean contend(boolean excused, long now) {
      Account first = line.starved;
      if (first != null && now - first.askedAt > TURN_MILLIS) {
        line.starved = first = null;
      }
      if ((excused || hasRoom()) && (first == null || equals(first) || now < turnEndsAt)) {
        if (equals(first)) {
          line.starved = null;
          turnEndsAt = now + TURN_MILLIS;
        }
        waitingSince = NEVER;
        return true;
      }
      askedAt = now;
      if (waitingSince == NEVER) {
        waitingSince = now;
      } else if (now - waitingSince >= STARVED_MILLIS
          && held == 0 // What it holds may be stuck, and then its turn might never come.
          && (first == null || waitingSince < first.waitingSince)) {
        line.starved = this;
      }
      return false;
    }

    /** Gives back all that it holds, for good. */
    public void close() {
      synchronized (Budget.this) {
        setHeld(0);
        closed = true;
      }
    }
  }
}
