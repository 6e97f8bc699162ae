package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.RequestVote;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be old or empty from breaking promises that it has forgotten.
 *
 * <p>Any vote that it cast is in a term that a peer has reached, so it never again votes at or
 * below the peers' highest term, the floor. Any commit that it helped is in a peer's log, so until
 * it has synced as much as the greater of theirs, the bar, it votes as if its log were the bar, and
 * does not campaign.
 *
 * <p>One peer's report is enough if it proves that the other is left out, since that peer has then
 * had a part in every election and commit. So is one that is no further on than this replica's own
 * log, if that proves it, since the other's return would be in the peer's log. The full argument is
 * in docs/replication.md.
 */
final class RestartGuard {
  /** More terms than a lost peer could have run through unnoticed. */
  private static final int LOST_PEER_TERMS = 1000;

  private final List<Integer> peers;
  private final long nonce;

  /** The least that each peer has reported, since a peer may lose entries it never synced. */
  private final Map<Integer, Position> reported = new TreeMap<>();

  /** The peers that count as having nothing, because the guard is waived or they are given up. */
  private final Set<Integer> excused = new TreeSet<>();

  /** The least that a peer has reported along with proof that the other is left out. */
  private @Nullable Position sufficient;

  /** Where this replica's own log ended at the start, and whom it proved to be left out. */
  private Position ownLast = Position.NONE;

  private int ownExcluded = Replica.NOBODY;
  private final Set<Integer> lost = new TreeSet<>();
  private int floor;

  /** How far above the floor a peer that was given up unheard may have gone. */
  private int unheardTerms;

  private boolean waived;
  private boolean onlySoundPeers;
  private boolean passedOverAPeer;

  /** Null unless the replica is rebuilding. */
  private @Nullable UnusableEntries unusable;

  /** The peers that have told a rebuilding replica that they have nothing, and never joined. */
  private final Set<Integer> empty = new TreeSet<>();

  /** The end of a tail that it has handed over or taken. The bar never falls below this. */
  private Position leastBar = Position.NONE;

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
    if (report.nonce() != nonce) {
      return;
    }
    if (onlySoundPeers && !report.sound()) {
      passedOverAPeer = true;
      return;
    }
    boolean wasInformed = informed();
    if (!wasInformed) {
      floor = Math.max(floor, report.term());
    }
    if (unusable != null && report.term() == 0) {
      empty.add(peer);
    } else {
      believe(peer, report);
    }
    if (unusable != null && !wasInformed) {
      compareWith(unusable);
    }
  }

  private void compareWith(UnusableEntries own) {
    // An empty disk may have had the only other copy of whatever the third replica lacks.
    if (reported.values().stream().anyMatch(own::allWithin)) {
      empty.forEach(peer -> reported.putIfAbsent(peer, Position.NONE));
    }
    if (informed() && excused.isEmpty() && !own.commitsWithin(bar())) {
      forgetReports(); // One was of an old disk, which may yet be replaced by the true one.
    }
  }

  private void believe(int peer, Report report) {
    reported.merge(peer, report.last(), RestartGuard::least);
    if (report.excluded() != peer && peers.contains(report.excluded())) {
      sufficient = sufficient == null ? report.last() : least(sufficient, report.last());
    }
    useOwnProof();
  }

  /** The replica has lost files, and joins only once a peer has shown as much as {@code own}. */
  void rebuilding(UnusableEntries own) {
    unusable = own;
    trustOnlySoundPeers();
  }

  /**
   * The replica is rebuilding or empty, so it can't be the one that makes up for another's loss.
   */
  void trustOnlySoundPeers() {
    onlySoundPeers = true;
    forgetReports();
  }

  boolean passedOverAPeer() {
    return passedOverAPeer;
  }

  private void forgetReports() {
    reported.clear();
    sufficient = null;
  }

  /** Takes in this replica's own log, once that has been read or has taken a tail. */
  void recovered(Position last, int excluded) {
    ownLast = last;
    ownExcluded = excluded;
    useOwnProof();
  }

  private void useOwnProof() {
    reported.forEach(
        (peer, last) -> {
          boolean otherIsOut = ownExcluded != peer && peers.contains(ownExcluded);
          if (!informed() && otherIsOut && last.compareTo(ownLast) <= 0) {
            sufficient = ownLast;
          }
        });
  }

  private static Position least(Position a, Position b) {
    return a.compareTo(b) <= 0 ? a : b;
  }

  private static Position greatest(Position a, Position b) {
    return a.compareTo(b) >= 0 ? a : b;
  }

  /** The group is newer than this process, so there is nothing that it could have forgotten. */
  void waive(int leastTerm) {
    raiseFloor(leastTerm);
    excused.addAll(peers);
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
      if (!informed() && !accountedFor(peer)) {
        unheardTerms = LOST_PEER_TERMS;
      }
      excused.add(peer);
    }
  }

  /** Whether an operator has given up a member other than {@code member}. */
  boolean lostOtherThan(int member) {
    return !lost.isEmpty()
        && peers.stream().anyMatch(peer -> peer != member && lost.contains(peer));
  }

  /** Whether it has heard enough to know its floor and its bar. */
  boolean informed() {
    return sufficient != null || heardAll();
  }

  /** Whether {@code peer} has reported a log that is behind {@code position}. */
  boolean reportedLess(int peer, Position position) {
    return accountedFor(peer) && lastOf(peer).compareTo(position) < 0;
  }

  private boolean heardAll() {
    return peers.stream().allMatch(this::accountedFor);
  }

  private boolean accountedFor(int peer) {
    return reported.containsKey(peer) || excused.contains(peer);
  }

  private Position lastOf(int peer) {
    return excused.contains(peer) ? Position.NONE : reported.getOrDefault(peer, Position.NONE);
  }

  /** The peers whose reports it goes by. */
  List<Integer> believedPeers() {
    return reported.keySet().stream().filter(peer -> !excused.contains(peer)).toList();
  }

  List<Integer> unheard() {
    return peers.stream().filter(peer -> !accountedFor(peer)).toList();
  }

  /** Fixed once the replica has joined its group. */
  int floor() {
    return floor + unheardTerms;
  }

  void raiseBar(Position least) {
    leastBar = greatest(leastBar, least);
  }

  Position bar() {
    return greatest(leastBar, reportedBar());
  }

  private Position reportedBar() {
    Position best =
        peers.stream().map(this::lastOf).max(Comparator.naturalOrder()).orElse(Position.NONE);
    if (sufficient == null) {
      return best;
    }
    return heardAll() ? least(sufficient, best) : sufficient;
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
