package dev.skald.node.storage;

import dev.skald.core.channel.SentRemovals;
import dev.skald.core.port.Store;
import dev.skald.core.state.StoredRows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Follows one kind of work that deletions leave for later, from each pass of the {@link Eraser} to
 * the next. A piece that is stored with no time is dated by the pass that first finds it.
 */
final class PendingRemovals {
  private static final int MOST_FOLLOWED = 20_000;

  /** Stands for all the work that a search has not reached. */
  private static final long UNSEEN = 0;

  /** A node has erased what a message removed when its second pass after that ends. */
  private static final int PASSES_OF_RECEIVER = 2;

  private static final class Piece {
    /** Its deletion came after this time, which is 0 if that is unknown. */
    final long since;

    /** Whether that time is stored with it. */
    final boolean dated;

    /** Whether more than one pass has found it. */
    boolean late;

    /** How many more passes it counts for once it is done. */
    int passesLeft;

    Piece(long stored, long otherwise) {
      dated = stored != Store.UNDATED;
      since = dated ? stored : otherwise;
    }
  }

  private final BiConsumer<StoredRows, SentRemovals.Visitor> finder;
  private final int mostPassesAfter;

  /** By the hash of its name, which a split or a snapshot does not change. */
  private final Map<Long, Piece> pieces = new HashMap<>();

  private PendingRemovals(
      BiConsumer<StoredRows, SentRemovals.Visitor> finder, int mostPassesAfter) {
    this.finder = finder;
    this.mostPassesAfter = mostPassesAfter;
  }

  /** The rows of {@link Table#REMOVALS}. */
  static PendingRemovals queued() {
    return new PendingRemovals(PendingRemovals::findQueued, 0);
  }

  /** Messages. Their receivers can't know that one is late, so it counts while they erase too. */
  static PendingRemovals sent() {
    return new PendingRemovals(SentRemovals::find, PASSES_OF_RECEIVER);
  }

  private static void findQueued(StoredRows rows, SentRemovals.Visitor found) {
    for (Table queue : Table.REMOVALS) {
      Output due = queue.key().i64(0);
      // A redaction's key changes with each entry that it blanks.
      rows.scan(
          due,
          (key, value) ->
              found.visit(
                  queue == Table.REDACTION ? upToOwner(key, due.size()) : key, Store.UNDATED));
    }
  }

  private static byte[] upToOwner(byte[] key, int ownerAt) {
    Input in = new Input(key, ownerAt, key.length);
    var unused = Address.read(in);
    return Arrays.copyOf(key, in.position());
  }

  /** At the last search, the stores held every deletion from before {@code searchedTo}. */
  void search(Collection<RocksStore> stores, long searchedTo) {
    Map<Long, Long> found = datesIn(stores);
    Piece unseen = pieces.get(UNSEEN);
    long since = unseen == null ? searchedTo : unseen.since;
    pieces
        .entrySet()
        .removeIf(each -> !found.containsKey(each.getKey()) && each.getValue().passesLeft-- == 0);
    for (Map.Entry<Long, Long> each : found.entrySet()) {
      Piece known = pieces.putIfAbsent(each.getKey(), new Piece(each.getValue(), since));
      if (known != null) {
        known.late = true;
        known.passesLeft = Math.min(known.passesLeft + 1, mostPassesAfter);
      }
    }
  }

  private Map<Long, Long> datesIn(Collection<RocksStore> stores) {
    Map<Long, Long> found = new HashMap<>();
    SentRemovals.Visitor note =
        (name, date) -> {
          boolean room = found.size() < MOST_FOLLOWED;
          found.put(room ? Bytes.hash(name, 0, name.length) : UNSEEN, room ? date : Store.UNDATED);
          return room;
        };
    for (RocksStore store : stores) {
      if (!store.upkeep.read(rows -> finder.accept(rows, note))) {
        found.put(UNSEEN, Store.UNDATED);
      }
    }
    return found;
  }

  /** A time that all the pieces with no date of their own reached this node after. */
  long undatedSince() {
    return pieces.values().stream()
        .filter(piece -> !piece.dated)
        .mapToLong(piece -> piece.since)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** For each piece a time that its deletion came after, or 0 if a later pass has yet to tell. */
  LongStream times() {
    return pieces.values().stream()
        .mapToLong(
            piece -> piece.late ? Math.max(piece.since, Eraser.NOTHING_ERASED) : piece.since);
  }
}
