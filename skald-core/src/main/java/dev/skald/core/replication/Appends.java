package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Append;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Numbers and encodes one term's appends. Followers that are level share a frame. */
final class Appends {
  /** An append stops growing once it has this much. */
  static final int MAX_BYTES = 2 << 20;

  /** An encoded append of the entries from {@code first} to {@code last}. */
  record Frame(long round, long first, Position last, byte[] bytes) {}

  private final Seat seat;
  private final Consensus consensus;
  private final Tail tail;
  private long round = Message.NO_ROUND;
  private @Nullable Frame latest;

  Appends(Seat seat, Consensus consensus, Tail tail) {
    this.seat = seat;
    this.consensus = consensus;
    this.tail = tail;
  }

  long nextRound() {
    return ++round;
  }

  Frame heartbeat(Position previous) {
    return encode(previous, List.of(), previous);
  }

  /** Entries in memory from {@code first} on, in a round later than {@code afterRound}. */
  Frame fromTail(long first, long afterRound) {
    if (latest == null || latest.first() != first || latest.round() <= afterRound) {
      latest = of(first, tail.last().index(), tail::get);
    }
    return latest;
  }

  /** As many of {@code entries} as fit, and at least one. */
  Frame fromDisk(List<Log.Entry> entries) {
    long first = entries.getFirst().index();
    return of(first, entries.getLast().index(), index -> entries.get((int) (index - first)));
  }

  private Frame of(long first, long last, LongFunction<Log.Entry> source) {
    List<Log.Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = first;
        index <= last && bytes < MAX_BYTES && entries.size() < Codec.MAX_ENTRIES;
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
    Append append =
        new Append(
            consensus.term(), nextRound(), previous, seat.lasting(consensus.committed()), entries);
    return new Frame(append.round(), previous.index() + 1, last, seat.encode(append));
  }
}
