package dev.skald.core.state;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The dates that a batch gave to the waits and the keys that it began. They are in the past if its
 * leader had been suspended, so the next leader opens its term with a {@link Verdict} on them.
 *
 * @param begunBy a time by which all that had truly begun. Until a verdict it is {@code last},
 *     unless a slow link could hide a suspension from a follower.
 */
public record BatchDates(long first, long last, long begunBy) {
  /** Of a batch that began nothing, or whose shard keeps no gaps. */
  public static final BatchDates NONE = new BatchDates(0, 0);

  /** Starts a verdict's entry, and the dates in the {@link Table#META} row. */
  private static final byte MARK = (byte) 0x84;

  /** No follower takes a batch that is further in the past, unless its link is as slow. */
  private static final long MOST_HIDDEN_MILLIS = 2000;

  /**
   * A log entry that says by when the batch before it had begun.
   *
   * @param followed whether a follower took that batch from its leader at that time
   */
  public record Verdict(long begunBy, boolean followed) {
    public static boolean isIn(byte[] payload) {
      return payload.length > 0 && payload[0] == MARK;
    }

    static Verdict read(byte[] payload) {
      Input in = new Input(payload, 1, payload.length);
      return new Verdict(in.varlong(), in.bool());
    }

    public byte[] toPayload() {
      return new Output(16).u8(MARK).varint(begunBy).bool(followed).toBytes();
    }
  }

  public BatchDates(long first, long last) {
    this(first, last, last);
  }

  public boolean isEmpty() {
    return last == 0;
  }

  /** A follower knows when it took the batch, so its word replaces the maker's allowance. */
  public BatchDates after(Verdict verdict) {
    if (verdict.followed) {
      return new BatchDates(first, last).begunUpTo(verdict.begunBy);
    }
    return isEmpty() ? this : new BatchDates(first, last, Math.max(begunBy, verdict.begunBy));
  }

  /** The bound keeps a new leader's fast clock from lengthening a sound batch's waits by much. */
  public BatchDates begunUpTo(long time) {
    long latest = Math.max(begunBy, Math.min(time, last + MOST_HIDDEN_MILLIS));
    return isEmpty() ? this : new BatchDates(first, last, latest);
  }

  /** Reads what {@link #writeTo} wrote, if the input goes on with that. */
  static BatchDates readIfNext(Input in) {
    if (in.remaining() == 0 || in.array()[in.position()] != MARK) {
      return NONE;
    }
    in.skip(1);
    long first = in.varlong();
    long last = first + in.varlong();
    return new BatchDates(first, last, last + in.varlong());
  }

  Output writeTo(Output out) {
    return isEmpty() ? out : out.u8(MARK).varint(first).varint(last - first).varint(begunBy - last);
  }
}
