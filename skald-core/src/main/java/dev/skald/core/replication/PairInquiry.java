package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Inquiry} of a group of at most three, which hears both peers. If this replica's disk
 * is bad then theirs are sound, so their reports may be of any moment since it started.
 *
 * <p>One peer's report is enough if it proves that the other is left out, since that peer has then
 * had a part in every election and commit. So is one that is no further on than this replica's own
 * log, if that proves it, since the other's return would be in the peer's log.
 */
final class PairInquiry implements Inquiry {
  private final List<Integer> peers;
  private final Probe probe;

  /** The least that each peer has reported, since a peer may lose entries it never synced. */
  private final Map<Integer, Position> reported = new TreeMap<>();

  private final Set<Integer> excused = new TreeSet<>();

  /** The least that a peer has reported along with proof that the other is left out. */
  private @Nullable Position sufficient;

  /** Where this replica's own log ends, and whom it proves to be left out. */
  private Position ownLast = Position.NONE;

  private List<Integer> ownProof = List.of();
  private boolean onlySoundPeers;
  private boolean passedOverAPeer;

  /** Null unless the replica is rebuilding. */
  private @Nullable UnusableEntries unusable;

  /** The peers that have told a rebuilding replica that they have nothing, and never joined. */
  private final Set<Integer> empty = new TreeSet<>();

  PairInquiry(List<Integer> peers, long nonce) {
    this.peers = peers;
    probe = new Probe(nonce);
  }

  @Override
  public Probe probe() {
    return probe;
  }

  @Override
  public boolean take(int peer, Report report) {
    if (report.nonce() != probe.nonce()) {
      return false;
    }
    if (onlySoundPeers && !report.sound()) {
      passedOverAPeer = true;
      return false;
    }
    boolean wasInformed = informed();
    if (unusable != null && report.term() == 0) {
      empty.add(peer);
    } else {
      believe(peer, report);
    }
    if (unusable != null && !wasInformed) {
      compareWith(unusable);
    }
    return true;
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
    reported.merge(peer, report.last(), Position::least);
    if (namesTheOther(report.provenOut(), peer)) {
      sufficient = sufficient == null ? report.last() : sufficient.least(report.last());
    }
    useOwnProof();
  }

  private boolean namesTheOther(List<Integer> proof, int peer) {
    return proof.stream().anyMatch(member -> member != peer && peers.contains(member));
  }

  @Override
  public void rebuilding(UnusableEntries own) {
    unusable = own;
  }

  @Override
  public void hasLostData() {
    onlySoundPeers = true;
    forgetReports();
  }

  @Override
  public boolean passedOverAPeer() {
    return passedOverAPeer;
  }

  private void forgetReports() {
    reported.clear();
    sufficient = null;
  }

  @Override
  public void recovered(Position last, List<Integer> provenOut) {
    ownLast = last;
    ownProof = provenOut;
    useOwnProof();
  }

  private void useOwnProof() {
    reported.forEach(
        (peer, last) -> {
          if (!informed() && namesTheOther(ownProof, peer) && last.compareTo(ownLast) <= 0) {
            sufficient = ownLast;
          }
        });
  }

  @Override
  public void excuse(int peer) {
    excused.add(peer);
  }

  @Override
  public boolean informed() {
    return sufficient != null || heardAll();
  }

  private boolean heardAll() {
    return peers.stream().allMatch(this::accountedFor);
  }

  private boolean accountedFor(int peer) {
    return reported.containsKey(peer) || excused.contains(peer);
  }

  @Override
  public Position lastOf(int peer) {
    return excused.contains(peer) ? Position.NONE : reported.getOrDefault(peer, Position.NONE);
  }

  @Override
  public List<Integer> believedPeers() {
    return reported.keySet().stream().filter(peer -> !excused.contains(peer)).toList();
  }

  @Override
  public List<Integer> unheard() {
    return peers.stream().filter(peer -> !accountedFor(peer)).toList();
  }

  @Override
  public Position bar() {
    Position best =
        peers.stream().map(this::lastOf).max(Comparator.naturalOrder()).orElse(Position.NONE);
    if (sufficient == null) {
      return best;
    }
    return heardAll() ? sufficient.least(best) : sufficient;
  }
}
