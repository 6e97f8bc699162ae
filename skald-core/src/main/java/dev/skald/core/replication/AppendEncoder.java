package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Numbers and encodes one term's appends. Followers that are level share a frame. */
final class AppendEncoder {
  /** An append stops growing once it has this much. */
  static final int MAX_BYTES = 2 << 20;

  /** An encoded append of the entries from {@code first} to {@code last}. */
  record Frame(long round, long first, Position last, byte[] bytes) {}

  private final ReplicaContext context;
  private final int term;
  private final RaftLog log;
  private final BooleanSupplier allInSync;
  private long round = RaftMessage.NO_ROUND;
  private @Nullable Frame latest;

  AppendEncoder(ReplicaContext context, int term, RaftLog log, BooleanSupplier allInSync) {
    this.context = context;
    this.term = term;
    this.log = log;
    this.allInSync = allInSync;
  }

  long nextRound() {
    return ++round;
  }

  Frame heartbeat(Position previous) {
    latest = null; // It may be megabytes, and an idle leader would keep it.

    return encode(previous, List.of(), previous);
  }

  /**
   * Entries in memory from {@code first} up to {@code last}, in a round after {@code afterRound}.
   */
  Frame fromCache(long first, long last, long afterRound) {
    if (latest == null
        || latest.first() != first
        || latest.last().index() != last
        || latest.round() <= afterRound) {
      latest = of(first, last, log.cache::get);
    }
    return latest;
  }

  /** As many of {@code entries} up to {@code last} as fit, and at least one. */
  Frame fromDisk(List<Log.Entry> entries, long last) {
    long first = entries.getFirst().index();
    return of(
        first,
        Math.min(last, entries.getLast().index()),
        index -> entries.get((int) (index - first)));
  }

  private Frame of(long first, long last, LongFunction<Log.Entry> source) {
    List<Log.Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = first;
        index <= last && bytes < MAX_BYTES && entries.size() < MessageCodec.MAX_ENTRIES;
        index++) {
      Log.Entry entry = source.apply(index);
      entries.add(entry);
      bytes += entry.payload().length;
    }
    Position previous = new Position(entries.getFirst().previousTerm(), first - 1);
    return encode(
        previous, entries, new Position(entries.getLast().term(), entries.getLast().index()));
  }

  private Frame encode(Position previous, List<Log.Entry> entries, Position last) {
    AppendEntries append =
        new AppendEntries(
            term, nextRound(), previous, log.committed(), allInSync.getAsBoolean(), entries);
    return new Frame(append.round(), previous.index() + 1, last, context.encode(append));
  }
}
