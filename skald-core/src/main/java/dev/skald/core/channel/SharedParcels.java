package dev.skald.core.channel;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * The parcels that a channel shares with others because its receiver has split. Each stays under
 * the key that it was made with, since a backlog can be far more than one batch could copy.
 */
record SharedParcels(List<Range> ranges) {
  static final SharedParcels NONE = new SharedParcels(List.of());

  /**
   * The parcels after the previous range's and before {@code until} were made for {@code owner}.
   */
  record Range(int owner, long until) {}

  static SharedParcels read(Input in) {
    return new SharedParcels(in.list(range -> new Range(range.i32(), range.varlong())));
  }

  /** Leaves out the ranges that end by {@code confirmed}. */
  void writeTo(Output out, long confirmed) {
    int first = 0;
    while (first < ranges.size() && ranges.get(first).until() <= confirmed) {
      first++;
    }
    out.varint(ranges.size() - first);
    for (int i = first; i < ranges.size(); i++) {
      out.i32(ranges.get(i).owner()).varint(ranges.get(i).until());
    }
  }

  SharedParcels and(int owner, long until) {
    List<Range> more = new ArrayList<>(ranges);
    more.add(new Range(owner, until));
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
