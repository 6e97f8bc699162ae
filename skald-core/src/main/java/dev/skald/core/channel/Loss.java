package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The owners with hashes {@code from} up to {@code to} may have lost all that they did between two
 * times, while the others have not.
 */
public record Loss(int from, int to, long since, long until) {
  /** How far two shards' dates of one moment may differ. */
  private static final long SKEW_MILLIS = 1000;

  public static Loss read(Input in) {
    return new Loss(in.i32(), in.i32(), in.varlong(), in.varlong());
  }

  public Output writeTo(Output out) {
    return out.i32(from).i32(to).varint(since).varint(until);
  }

  public boolean holds(int hash) {
    return hash >= from && hash < to;
  }

  /** The earliest date that another shard may have given to its side of what was lost. */
  public long earliestDate() {
    return since - SKEW_MILLIS;
  }
}
