package dev.skald.core.time;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * The leaps of the wall clocks that held a leader's {@link SteadyTime} back, oldest first. They are
 * stored for replicas that did not see them, as after a restart, a move or a split. Since format 7.
 */
public record Leaps(List<Leap> all) implements Row {
  public static final Leaps NONE = new Leaps(List.of());

  private static final Key KEY = Key.of(Table.BACKUP.key().u8(44));

  /**
   * For a retention after {@code time}, the time for expiry is {@code lag} behind the wall clocks.
   * Both numbers include any later leap.
   */
  record Leap(long time, long lag) {}

  public static Leaps load(Rows rows) {
    Leaps stored = rows.get(KEY, Leaps::read);
    return stored == null ? NONE : stored;
  }

  private static Leaps read(Input in) {
    return new Leaps(in.list(leap -> new Leap(leap.varlong(), leap.varlong())));
  }

  @Override
  public void writeTo(Output out) {
    out.varint(all.size());
    all.forEach(leap -> out.varint(leap.time).varint(leap.lag));
  }

  /** The time of the last leap, or 0. */
  long latest() {
    return all.isEmpty() ? 0 : all.getLast().time;
  }

  /** Stores {@code seen} in the place of these if it has a new leap. Gives what is then stored. */
  public Leaps update(Rows rows, Leaps seen) {
    if (seen.latest() <= latest() + ShardTime.HELD_BACK_MILLIS || !rows.writes(Format.V7)) {
      return this;
    }
    rows.put(KEY, seen);
    return seen;
  }
}
