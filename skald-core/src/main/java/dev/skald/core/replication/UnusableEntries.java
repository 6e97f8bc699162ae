package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import java.util.List;

/**
 * What the log of a replica with a {@link LostFiles} shows of entries that it can no longer apply.
 *
 * @param last where they end. It may overstate the term.
 * @param committed the last that is known to be committed. It may understate the term.
 * @param complete whether the replica has acknowledged nothing after them
 * @param tail those after {@code committed} that a {@link TailSender} may hand over
 */
record UnusableEntries(Position last, Position committed, boolean complete, List<Log.Entry> tail) {
  static final UnusableEntries NONE =
      new UnusableEntries(Position.NONE, Position.NONE, false, List.of());

  /** Whether a log that ends there has all that the replica may have helped to commit. */
  boolean allWithin(Position end) {
    return complete && end.compareTo(last) >= 0;
  }

  /** Whether a log that ends there has all that the replica knows to be committed. */
  boolean commitsWithin(Position end) {
    return end.term() > last.term()
        || (end.term() >= committed.term() && end.index() >= committed.index());
  }
}
