package dev.skald.core.port;

import dev.skald.model.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's share of the node's write-ahead log. Writes return at once and become durable in
 * order. After a crash or damage it holds some prefix of what was written.
 *
 * <p>A newly formatted log has term 1 and one empty entry, at index 1 of term 1. A lost one has
 * nothing.
 *
 * <p>The log is written ahead of the replica's store: the store takes an entry, takes a snapshot or
 * is deleted only once the log durably says so. No crash can therefore leave the two at odds.
 */
public interface Log {
  /** The vote of a replica that has not voted in its term. */
  int NO_VOTE = -1;

  /** The first entry of a shard that its cluster is founded with. */
  Entry FOUNDING_ENTRY = new Entry(1, 1, 0, Bytes.EMPTY);

  /** The most bytes in an entry's payload. */
  int MAX_PAYLOAD = 28 << 20;

  /** An entry, with the term of the one before it. */
  record Entry(long index, int term, int previousTerm, byte[] payload) {}

  int term();

  /** The node voted for in {@link #term}, or {@link #NO_VOTE}. */
  int vote();

  void saveTerm(int term, int vote);

  /** The entries held are those from here to {@link #lastIndex}; none if this is the greater. */
  long firstIndex();

  long lastIndex();

  /** The highest {@code committed} given to {@link #append}, at most {@link #lastIndex}. */
  long committedIndex();

  /**
   * Writes an entry in place of any at or after its index. One beyond {@code lastIndex() + 1}
   * replaces them all.
   *
   * @param committed an index known to be committed, so that a restart can apply that far
   */
  void append(Entry entry, long committed);

  /**
   * Drops every entry, and keeps the term and the vote.
   *
   * @param index how far the store goes, which becomes the {@link #lastIndex}
   */
  void clear(long index);

  /** Whether the replica is known to have lost something, and has not caught up since. */
  boolean rebuilding();

  void setRebuilding(boolean rebuilding);

  /** The highest index given to {@link #expectSnapshot} since the last {@link #clear}, or 0. */
  long expectedSnapshot();

  /** Says that a snapshot may take the store as far as {@code index}, without this log. */
  void expectSnapshot(long index);

  /** A mark that covers every write to this log so far. Marks only grow. */
  long written();

  /** Every write up to this mark is durable. It stands still while the disk is full or failing. */
  long synced();

  /** Sets what to run when {@link #synced} has moved. */
  void onSynced(Runnable listener);

  /**
   * Reads synced entries off the loop, starting at {@code from}: at least one, and no more once
   * {@code maxBytes} is passed. Gives none if that entry is trimmed, damaged or not yet synced.
   */
  void read(long from, int maxBytes, Consumer<List<Entry>> done);

  /**
   * Says that the store durably holds everything up to {@code checkpointed}. Such entries are kept
   * for peers that lag, as space allows; those after {@code wanted} get a larger allowance.
   */
  void trim(long checkpointed, long wanted);

  /**
   * Says whether a peer's snapshots are being outrun by the writes. The entries that are wanted are
   * then kept for as long as the disk has ample room.
   */
  default void setPeerOutrun(boolean outrun) {}

  /** Whether this replica's entries hold back the trimming of the shared log. */
  boolean wantsCheckpoint();

  /** Says whether the store can't be written, so that the log must not wait for its checkpoint. */
  default void setStoreStuck(boolean stuck) {}

  /** Why writes are not becoming durable (such as a full disk), or null if all is well. */
  @Nullable String trouble();
}
