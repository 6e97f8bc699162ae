package dev.skald.node.storage;

import dev.skald.core.channel.SentRemovals;
import dev.skald.core.state.StoredRows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Follows one kind of work that deletions leave for later, from each pass of the {@link Eraser} to
 * the next. The work is stored with no time, so each piece is dated by the pass that first finds
 * it.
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

    /** Whether more than one pass has found it. */
    boolean late;

    /** How many more passes it counts for once it is done. */
    int passesLeft;

    Piece(long since) {
      this.since = since;
    }
  }

  private final BiConsumer<StoredRows, Predicate<byte[]>> finder;
  private final int mostPassesAfter;

  /** By the hash of its name, which a split or a snapshot does not change. */
  private final Map<Long, Piece> pieces = new HashMap<>();

  private PendingRemovals(BiConsumer<StoredRows, Predicate<byte[]>> finder, int mostPassesAfter) {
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

  private static void findQueued(StoredRows rows, Predicate<byte[]> found) {
    for (Table queue : Table.REMOVALS) {
      Output due = queue.key().i64(0);
      // A redaction's key changes with each entry that it blanks.
      rows.scan(
          due,
          (key, value) -> found.test(queue == Table.REDACTION ? upToOwner(key, due.size()) : key));
    }
  }

  private static byte[] upToOwner(byte[] key, int ownerAt) {
    Input in = new Input(key, ownerAt, key.length);
    var unused = Address.read(in);
    return Arrays.copyOf(key, in.position());
  }

  /** At the last search, the stores held every deletion from before {@code searchedTo}. */
  void search(Collection<RocksStore> stores, long searchedTo) {
    Set<Long> found = namesIn(stores);
    Piece unseen = pieces.get(UNSEEN);
    long since = unseen == null ? searchedTo : unseen.since;
    pieces
        .entrySet()
        .removeIf(each -> !found.contains(each.getKey()) && each.getValue().passesLeft-- == 0);
    for (long name : found) {
      Piece known = pieces.putIfAbsent(name, new Piece(since));
      if (known != null) {
        known.late = true;
        known.passesLeft = Math.min(known.passesLeft + 1, mostPassesAfter);
      }
    }
  }

  private Set<Long> namesIn(Collection<RocksStore> stores) {
    Set<Long> found = new HashSet<>();
    Predicate<byte[]> note =
        name -> {
          boolean room = found.size() < MOST_FOLLOWED;
          found.add(room ? Bytes.hash(name, 0, name.length) : UNSEEN);
          return room;
        };
    for (RocksStore store : stores) {
      if (!store.upkeep.read(rows -> finder.accept(rows, note))) {
        found.add(UNSEEN);
      }
    }
    return found;
  }

  /** For each piece a time that its deletion came after, or 0 if a later pass has yet to tell. */
  LongStream times() {
    return pieces.values().stream()
        .mapToLong(
            piece -> piece.late ? Math.max(piece.since, Eraser.NOTHING_ERASED) : piece.since);
  }
}
