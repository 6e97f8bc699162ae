package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * The spilled parcels that a channel shares with others because its receiver has split. Each stays
 * under the key that it was made with, since a backlog can be far more than one batch could copy.
 */
public record SharedParcels(List<Range> ranges) {
  static final SharedParcels NONE = new SharedParcels(List.of());

  /**
   * The parcels after the previous range's and before {@code until} were made for {@code owner}.
   */
  public record Range(int owner, long until) {}

  public static SharedParcels read(Input in) {
    return new SharedParcels(in.list(range -> new Range(range.i32(), range.varlong())));
  }

  Output writeTo(Output out) {
    out.list(ranges, range -> out.i32(range.owner()).varint(range.until()));
    return out;
  }

  /** Adds a range, and leaves out those that end by {@code confirmed}. */
  SharedParcels and(int owner, long until, long confirmed) {
    List<Range> more = new ArrayList<>(ranges);
    more.add(new Range(owner, until));
    more.removeIf(range -> range.until() <= confirmed);
    return new SharedParcels(more);
  }

  boolean contains(long number) {
    return !ranges.isEmpty() && number < ranges.getLast().until();
  }

  /** The destination in the parcel's key, which is {@code own} unless it is shared. */
  int owner(long number, int own) {
    for (int i = 0; i < ranges.size(); i++) {
      if (number < ranges.get(i).until()) {
        return ranges.get(i).owner();
      }
    }
    return own;
  }
}
