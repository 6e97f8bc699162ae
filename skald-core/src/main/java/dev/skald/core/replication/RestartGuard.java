package dev.skald.core.replication;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.RequestVote;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a replica whose disk may be old or empty from breaking promises that it has forgotten.
 *
 * <p>Any vote that it cast is in a term that a peer has reached, so it never again votes at or
 * below the peers' highest term, the floor. Any commit that it helped is in a peer's log, so until
 * it has synced as much as the best of theirs, the bar, it votes as if its log were the bar, and
 * does not campaign. Its {@link Inquiry} says which reports are enough. The full argument is in
 * journal/restart-guard.md.
 */
final class RestartGuard {
  /** More terms than a lost peer could have run through unnoticed. */
  private static final int LOST_PEER_TERMS = 1000;

  /** Random. It names this replica since it started in this group. */
  final long run;

  final Inquiry inquiry;
  private final List<Integer> peers;
  private final Set<Integer> lost = new TreeSet<>();
  private int floor;

  /** How far above the floor a peer that was given up unheard may have gone. */
  private int unheardTerms;

  private boolean waived;

  /** The end of a tail that it has handed over or taken. The bar never falls below this. */
  private Position leastBar = Position.NONE;

  private boolean caughtUp;

  RestartGuard(List<Integer> peers, long run, int ownTerm) {
    this.peers = peers;
    this.run = run;
    this.floor = ownTerm;
    int quorum = ShardSpec.quorumOf(peers.size() + 1);
    inquiry = quorum > 2 ? new RoundsInquiry(peers, quorum, run) : new PairInquiry(peers, run);
  }

  /** Whether its peers' reports must name their runs. */
  boolean asksInRounds() {
    return inquiry instanceof RoundsInquiry;
  }

  void take(int peer, Report report) {
    boolean wasInformed = informed();
    if (inquiry.take(peer, report) && !wasInformed) {
      floor = Math.max(floor, report.term());
    }
  }

  /** The group is newer than this process, so there is nothing that it could have forgotten. */
  void waive(int leastTerm) {
    raiseFloor(leastTerm);
    peers.forEach(inquiry::excuse);
    waived = true;
  }

  boolean waived() {
    return waived;
  }

  /** Call it only before the replica has joined its group. */
  void raiseFloor(int leastTerm) {
    floor = Math.max(floor, leastTerm);
  }

  /** Whether an entry there was uncommitted at the start, since a peer would have had it. */
  boolean rulesOut(Position position) {
    return informed() && lost.isEmpty() && bar().compareTo(position) < 0;
  }

  /** A peer that speaks is not lost after all. */
  void heard(int peer) {
    if (!lost.isEmpty()) {
      lost.remove(peer);
    }
  }

  void assumeLost(int peer) {
    lost.add(peer);
    if (peers.contains(peer)) {
      if (!informed() && inquiry.unheard().contains(peer)) {
        unheardTerms = LOST_PEER_TERMS;
      }
      inquiry.excuse(peer);
    }
  }

  /** How many of its peers, other than {@code those}, an operator has given up. */
  int lostOtherThan(List<Integer> those) {
    return lost.isEmpty()
        ? 0
        : (int) peers.stream().filter(peer -> !those.contains(peer) && lost.contains(peer)).count();
  }

  /** Whether it has heard enough to know its floor and its bar. */
  boolean informed() {
    return inquiry.informed();
  }

  /** Whether {@code peer} has reported a log that is behind {@code position}. */
  boolean reportedLess(int peer, Position position) {
    return peers.contains(peer)
        && !inquiry.unheard().contains(peer)
        && inquiry.lastOf(peer).compareTo(position) < 0;
  }

  /** Whether a peer has reported a log that has that entry, and none of a later term. */
  boolean peerEndedWith(Position entry) {
    return peers.stream()
        .map(inquiry::lastOf)
        .anyMatch(last -> last.term() == entry.term() && last.index() >= entry.index());
  }

  /** Fixed once the replica has joined its group. */
  int floor() {
    return floor + unheardTerms;
  }

  void raiseBar(Position least) {
    leastBar = leastBar.greatest(least);
  }

  Position bar() {
    return leastBar.greatest(inquiry.bar());
  }

  /** Takes in how far this replica's durable log goes. */
  void synced(Position position) {
    caughtUp = caughtUp || (informed() && position.index() > 0 && position.compareTo(bar()) >= 0);
  }

  boolean caughtUp() {
    return caughtUp;
  }

  boolean allows(RequestVote request) {
    return request.term() > floor() && (caughtUp || request.last().compareTo(bar()) >= 0);
  }
}
