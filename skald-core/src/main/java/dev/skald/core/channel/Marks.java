package dev.skald.core.channel;

import dev.skald.core.state.Resident;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a shard has got with each incoming channel. A batch has one record for each that moved.
 */
public final class Marks extends Resident {
  private static final int MOVED = 1;
  private static final int RECORD_BYTES = 12;
  private static final int LANES = Lane.values().length;

  /** Only {@link Marks} changes it. */
  public static final class Mark {
    /** Whole parcels. */
    long handled;

    /** Bytes of the next, since a parcel may span batches. */
    int handledBytes;

    /** The sender's era that these numbers belong to. */
    int era;

    private final int channel;
    private boolean moved;

    private Mark(int channel) {
      this.channel = channel;
    }
  }

  private final Map<Integer, Mark> all = new TreeMap<>();
  private final List<Mark> moved = new ArrayList<>();

  /** The mark of the channel from the shard {@code source}. */
  public Mark of(int source, Lane lane) {
    return all.computeIfAbsent(LANES * source + lane.ordinal(), Mark::new);
  }

  /** The shards from which it has handled a parcel in that lane. */
  List<Integer> sourcesIn(Lane lane) {
    return all.values().stream()
        .filter(mark -> mark.handled > 0)
        .map(mark -> Integer.toUnsignedLong(mark.channel))
        .filter(channel -> channel % LANES == lane.ordinal())
        .map(channel -> (int) (channel / LANES))
        .toList();
  }

  public void move(Mark mark, int era, long handled, int handledBytes) {
    mark.era = era;
    mark.handled = handled;
    mark.handledBytes = handledBytes;
    if (!mark.moved) {
      mark.moved = true;
      moved.add(mark);
      defer(RECORD_BYTES);
    }
  }

  @Override
  protected void recordDeferred() {
    for (int i = 0; i < moved.size(); i++) {
      recordMark(moved.get(i));
      moved.get(i).moved = false;
    }
    moved.clear();
  }

  @Override
  protected void recordImage() {
    for (Mark mark : all.values()) {
      if (mark.era > 0 || mark.handled > 0 || mark.handledBytes > 0) {
        recordMark(mark);
      }
    }
  }

  private void recordMark(Mark mark) {
    record(MOVED).i32(mark.channel).varint(mark.era).varint(mark.handled).varint(mark.handledBytes);
  }

  @Override
  protected void replay(int tag, Input in) {
    if (tag != MOVED) {
      throw new MalformedException("unknown kind of record " + tag);
    }
    move(all.computeIfAbsent(in.i32(), Mark::new), in.varint(), in.varlong(), in.varint());
  }
}
