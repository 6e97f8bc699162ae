package dev.skald.core.channel;

import dev.skald.core.context.LastLedHistory;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a channel's numbers may have been used before. A sender that has lost commits gives its new
 * parcels the numbers of lost ones, which the receiver would take for repeats. So each parcel says
 * at which number each of its sender's {@linkplain LastLedHistory#era eras} began.
 */
public record Restarts(List<Restart> all) {
  public static final Restarts NONE = new Restarts(List.of());

  public record Restart(int era, long number) {}

  Restarts and(int era, long number) {
    return new Restarts(Stream.concat(all.stream(), Stream.of(new Restart(era, number))).toList());
  }

  static Restarts read(Input in) {
    int count = in.count();
    return count == 0
        ? NONE
        : new Restarts(
            Stream.generate(() -> new Restart(in.varint(), in.varlong())).limit(count).toList());
  }

  void writeTo(Output out) {
    out.varint(all.size());
    for (int i = 0; i < all.size(); i++) {
      out.varint(all.get(i).era).varint(all.get(i).number);
    }
  }

  /** The latest, or 0. */
  int era() {
    return all.isEmpty() ? 0 : all.getLast().era;
  }

  /** The first number that may mean another parcel now than it did in an {@code earlier} era. */
  long firstReusedAfter(int earlier) {
    return all.stream()
        .filter(restart -> restart.era > earlier)
        .mapToLong(Restart::number)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
