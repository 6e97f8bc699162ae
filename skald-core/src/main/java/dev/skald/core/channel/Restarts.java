package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.context.Lineage;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a channel's numbers may have been used before. A sender that has lost commits gives its new
 * parcels the numbers of lost ones, which the receiver would take for repeats. So each parcel says
 * at which number each of its sender's {@linkplain Lineage#era eras} began.
 */
record Restarts(List<Restart> all) implements Row {
  static final Restarts NONE = new Restarts(List.of());

  record Restart(int era, long number) {}

  /** Those of a channel whose next parcel has that number, with the shard's present era. */
  static Restarts of(BatchContext context, Backlog backlog) {
    int era = context.lineage.era();
    if (era == 0) {
      return NONE;
    }
    Restarts stored = context.rows.get(keyOf(context, backlog), Restarts::read);
    Restarts known = stored == null ? NONE : stored;
    if (known.era() >= era) {
      return known;
    }
    Stream<Restart> latest = Stream.of(new Restart(era, backlog.next()));
    return new Restarts(Stream.concat(known.all.stream(), latest).toList()).save(context, backlog);
  }

  Restarts save(BatchContext context, Backlog backlog) {
    if (!all.isEmpty()) {
      context.rows.put(keyOf(context, backlog), this);
    }
    return this;
  }

  private static Key keyOf(BatchContext context, Backlog backlog) {
    Output key = Table.HISTORY.key().u8(1).i32(context.shard.id());
    return Key.of(key.i32(backlog.destination).u8(backlog.lane.ordinal()));
  }

  static Restarts read(Input in) {
    List<Restart> all = in.list(each -> new Restart(each.varint(), each.varlong()));
    return all.isEmpty() ? NONE : new Restarts(all);
  }

  @Override
  public void writeTo(Output out) {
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
