package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Probe;
import dev.skald.core.replication.Message.Report;
import dev.skald.core.replication.Message.VoteWanted;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps a replica whose disk may be old or empty from breaking promises that it has forgotten.
 *
 * <p>Any vote that it cast is in a term that a peer has reached, so it never again votes at or
 * below the peers' highest term, the floor. Any commit that it helped is in a peer's log, so until
 * it has synced as much as the greater of theirs, the bar, it votes as if its log were the bar, and
 * does not stand. The full argument is in journal/restart-guard.md.
 */
final class RestartGuard {
  /** More terms than a lost peer could have run through unnoticed. */
  private static final int LOST_PEER_TERMS = 1000;

  private final List<Integer> peers;
  private final long nonce;

  /** The least that each peer has reported, since a peer may lose entries it never synced. */
  private final Map<Integer, Position> reported = new TreeMap<>();

  private final Set<Integer> lost = new TreeSet<>();
  private int floor;
  private boolean guessing;
  private boolean caughtUp;

  RestartGuard(List<Integer> peers, long nonce, int ownTerm) {
    this.peers = peers;
    this.nonce = nonce;
    this.floor = ownTerm;
  }

  Probe probe() {
    return new Probe(nonce);
  }

  void take(int peer, Report report) {
    if (report.nonce() == nonce) {
      if (!reported.containsKey(peer)) {
        floor = Math.max(floor, report.term());
      }
      reported.merge(peer, report.last(), (a, b) -> a.compareTo(b) <= 0 ? a : b);
    }
  }

  /** The group is newer than this process, so there is nothing that it could have forgotten. */
  void waive(int leastTerm) {
    floor = Math.max(floor, leastTerm);
    peers.forEach(peer -> reported.put(peer, Position.NONE));
  }

  /** Whether an entry there was uncommitted at the start, since a peer would have had it. */
  boolean rulesOut(Position position) {
    return heardAll() && lost.isEmpty() && bar().compareTo(position) < 0;
  }

  /** A peer that speaks is not lost after all. */
  void heard(int peer) {
    if (!lost.isEmpty()) {
      lost.remove(peer);
    }
  }

  void assumeLost(int peer) {
    lost.add(peer);
    if (peers.contains(peer) && reported.put(peer, Position.NONE) == null) {
      guessing = true;
    }
  }

  boolean heardAll() {
    return reported.size() == peers.size();
  }

  List<Integer> unheard() {
    return peers.stream().filter(peer -> !reported.containsKey(peer)).toList();
  }

  /** Fixed once {@link #heardAll}. */
  int floor() {
    return guessing ? floor + LOST_PEER_TERMS : floor;
  }

  Position bar() {
    return reported.values().stream().max(Comparator.naturalOrder()).orElse(Position.NONE);
  }

  /** Takes in how far this replica's durable log goes. */
  void synced(Position position) {
    caughtUp = caughtUp || (heardAll() && position.index() > 0 && position.compareTo(bar()) >= 0);
  }

  boolean caughtUp() {
    return caughtUp;
  }

  boolean allows(VoteWanted request) {
    return request.term() > floor() && (caughtUp || request.last().compareTo(bar()) >= 0);
  }
}
