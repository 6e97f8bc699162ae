package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Inquiry} of a group of four or five. It asks in rounds, each of which must hear every
 * peer that the best log does not prove to be out. A quorum of reports would not do: this replica
 * may have acknowledged an entry whose other acknowledgements are still to come.
 *
 * <p>The leader that had that acknowledgement may have lost its disk too. Then only a third member
 * holds the commit, and it may have reported before it took the entry. So a peer that is found to
 * have restarted voids the round. The rules are those of simulation/model/five-copies.
 */
final class RoundsInquiry implements Inquiry {
  /** What has been heard under one nonce. */
  private static final class Round {
    /** Each peer's latest. */
    final Map<Integer, Report> reports = new TreeMap<>();

    Position best = Position.NONE;

    /** The best log that has its store, and whom it proves to be out. */
    Position proofAt = Position.NONE;

    final Set<Integer> proof = new TreeSet<>();

    void add(int peer, Report report) {
      reports.put(peer, report);
      best = best.greatest(report.last());
      if (!report.storeless() && report.last().compareTo(proofAt) >= 0) {
        if (!report.last().equals(proofAt)) {
          proofAt = report.last();
          proof.clear();
        }
        proof.addAll(report.provenOut());
      }
    }
  }

  private final List<Integer> peers;

  /** How many of the peers that a replica goes by may have lost their data, if it has too. */
  private final int mostLostPeers;

  private final Set<Integer> excused = new TreeSet<>();

  /** The peers' runs that have voided a round. */
  private final Set<Long> restarts = new HashSet<>();

  private long nonce;
  private Round round = new Round();

  /** The last round that ended. */
  private @Nullable Round ended;

  private Position bar = Position.NONE;

  /** Where this replica's own log ends, once that has been read. */
  private @Nullable Position ownLast;

  private List<Integer> ownProof = List.of();
  private UnusableEntries unusable = UnusableEntries.NONE;
  private boolean lostData;

  RoundsInquiry(List<Integer> peers, int quorum, long nonce) {
    this.peers = peers;
    this.nonce = nonce;
    mostLostPeers = quorum - 2;
  }

  @Override
  public Probe probe() {
    return new Probe(nonce);
  }

  @Override
  public boolean take(int peer, Report report) {
    Report.Run run = report.run();
    if (report.nonce() != nonce || run == null) {
      return false;
    }
    // A peer that now has less must not hold this round to what it had.
    if ((!run.caughtUp() && restarts.add(run.id())) || hasLess(peer, report)) {
      beginRound();
    }
    round.add(peer, report);
    endIfComplete();
    return true;
  }

  private boolean hasLess(int peer, Report report) {
    Report earlier = round.reports.get(peer);
    return earlier != null && report.last().compareTo(earlier.last()) < 0;
  }

  private void beginRound() {
    nonce++;
    round = new Round();
  }

  private void endIfComplete() {
    Position own = ownLast;
    if (own == null
        || !(heardAllBut(round.proof)
            || (own.compareTo(round.proofAt) >= 0 && heardAllBut(ownProof)))) {
      return;
    }
    if (informed() || !excused.isEmpty() || unusable.commitsWithin(round.best)) {
      bar = informed() ? bar.least(round.best) : round.best;
      ended = round;
      beginRound();
    }
  }

  /** An operator who gives up a member has accepted that commits may be lost. */
  private boolean heardAllBut(Collection<Integer> out) {
    List<Integer> needed = neededBesides(out);
    return round.reports.keySet().containsAll(needed)
        && (!lostData || !excused.isEmpty() || lostAmong(needed).size() <= mostLostPeers);
  }

  private List<Integer> neededBesides(Collection<Integer> out) {
    return peers.stream().filter(peer -> !out.contains(peer) && !excused.contains(peer)).toList();
  }

  private List<Integer> lostAmong(List<Integer> some) {
    return round.reports.entrySet().stream()
        .filter(each -> some.contains(each.getKey()) && !each.getValue().sound())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void recovered(Position last, List<Integer> provenOut) {
    ownLast = last;
    boolean storeless = !informed() && unusable.last().compareTo(last) > 0;
    ownProof = storeless ? List.of() : provenOut;
    endIfComplete();
  }

  @Override
  public void rebuilding(UnusableEntries own) {
    unusable = own;
  }

  @Override
  public void hasLostData() {
    lostData = true;
  }

  @Override
  public void excuse(int peer) {
    excused.add(peer);
    endIfComplete();
  }

  @Override
  public boolean informed() {
    return ended != null;
  }

  @Override
  public Position bar() {
    return bar;
  }

  private Map<Integer, Report> reports() {
    return (ended == null ? round : ended).reports;
  }

  @Override
  public Position lastOf(int peer) {
    Report report = reports().get(peer);
    return report == null ? Position.NONE : report.last();
  }

  @Override
  public List<Integer> believedPeers() {
    return reports().entrySet().stream()
        .filter(each -> each.getValue().sound() && !excused.contains(each.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public List<Integer> unheard() {
    List<Integer> silent =
        neededBesides(informed() ? List.of() : round.proof).stream()
            .filter(peer -> !reports().containsKey(peer))
            .toList();
    return silent.isEmpty() && !informed() ? lostAmong(peers) : silent;
  }

  @Override
  public boolean passedOverAPeer() {
    return lostData && lostAmong(peers).size() > mostLostPeers;
  }
}
