package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.time.ShardClock.Reading;
import dev.skald.model.wire.Output;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row that names a clock which the shard's two others have outvoted. If one of those dies, any
 * leader can still tell which of the remaining two to cut by.
 *
 * @param least how far ahead it was at least, which is negative if it was behind
 * @param most and how far at most
 */
public record WrongClock(int node, long least, long most) implements Row {
  /** Data of release 0.4.0 has another row under 24. */
  public static final Key KEY = Key.of(Table.BACKUP.key().u8(42));

  /** Two right clocks may be this far apart. */
  public static final long SLACK_MILLIS = 20;

  public static @Nullable WrongClock in(Rows rows) {
    return rows.get(KEY, in -> new WrongClock(in.varint(), in.i64(), in.i64()));
  }

  /** The one of three that is certainly further than that from the others, if those may agree. */
  public static @Nullable WrongClock among(List<Reading> three, long millis) {
    List<Reading> sorted = three.stream().sorted(Comparator.comparingLong(Reading::floor)).toList();
    WrongClock slow = between(sorted.get(0), sorted.get(1));
    WrongClock fast = between(sorted.get(2), sorted.get(1));
    if (slow.most < -millis && fast.least <= SLACK_MILLIS) {
      return slow;
    }
    return fast.least > millis && slow.most >= -SLACK_MILLIS ? fast : null;
  }

  private static WrongClock between(Reading wrong, Reading right) {
    return new WrongClock(
        wrong.node(), wrong.floor() - right.ceiling(), wrong.ceiling() - right.floor());
  }

  /** Whether that may be the same error of the same clock. */
  public boolean isLike(WrongClock other) {
    return node == other.node
        && other.least <= most + SLACK_MILLIS
        && least <= other.most + SLACK_MILLIS;
  }

  /** The right one of two, if this is the other and is still as wrong. */
  public @Nullable Reading rightOf(Reading one, Reading other) {
    return isLike(between(one, other)) ? other : isLike(between(other, one)) ? one : null;
  }

  @Override
  public void writeTo(Output out) {
    out.varint(node).i64(least).i64(most);
  }
}
