package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import java.util.List;

/**
 * How a replica that has started finds out from its peers' reports what it may have forgotten. A
 * group of three bears one bad disk, and a larger one bears two, so their rules differ.
 */
sealed interface Inquiry permits PairInquiry, RoundsInquiry {
  /** The question to ask now. It changes when earlier answers no longer count. */
  Probe probe();

  /** Takes a peer's answer, and says whether it was to this replica's question. */
  boolean take(int peer, Report report);

  /** Takes in this replica's own log, and whom that proves to be left out. */
  void recovered(Position last, List<Integer> provenOut);

  /** The replica has lost files, and joins only once a peer has shown as much as {@code own}. */
  void rebuilding(UnusableEntries own);

  /** The replica is rebuilding or empty, so it can't make up for another's loss. */
  void hasLostData();

  /** The peer counts as having nothing, because the guard is waived or it has been given up. */
  void excuse(int peer);

  /** Whether it has heard enough to know the floor and the bar. */
  boolean informed();

  /** A log that has every commit which the replica may have helped. It only falls. */
  Position bar();

  /** Where the log of a peer that is not {@link #unheard} ends. */
  Position lastOf(int peer);

  /** The peers whose reports it goes by. */
  List<Integer> believedPeers();

  List<Integer> unheard();

  /** Whether a peer's report would have done, had that not lost data too. */
  boolean passedOverAPeer();
}
