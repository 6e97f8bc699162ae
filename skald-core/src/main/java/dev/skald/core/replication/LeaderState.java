package dev.skald.core.replication;

import dev.skald.core.replication.RaftMessage.Lagging;
import dev.skald.core.replication.RaftMessage.Seek;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as leader: sends the log, advances the commit index, confirms reads, and decides who is
 * left out.
 *
 * <p>A commit needs half of the followers, so only the quicker half is sent each entry at once. The
 * others are sent several together, which saves them most of their wake-ups and syncs, and one
 * takes a prompt follower's place as soon as that is late.
 */
final class LeaderState implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderState.class);

  /** The syncs, one after another, of two votes, an opening entry and the write that waits. */
  private static final int SYNCS_TO_REPLACE = 4;

  /** The most entries that may be proposed and not yet committed. */
  private static final int MAX_UNCOMMITTED = 1024;

  /** A follower within this many entries can take over without a noticeable wait. */
  private static final int CLOSE_BEHIND = 2 * FollowerProgress.GATHER_ENTRIES;

  /** The log is no longer kept for a follower that has been silent this long. */
  private static final long PIN_MILLIS = 10_000;

  /**
   * A little over a heartbeat, or members at different distances might never all qualify at once.
   */
  private static final long JUST_NOW_MILLIS = Timing.TICK + 30;

  private static final long NO_READ = Long.MAX_VALUE;

  final int term;

  /** The index of the empty entry that opens the term. */
  final long firstIndex;

  private final ReplicaContext context;
  private final RaftLog log;
  private final AppendEncoder encoder;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final List<FollowerProgress> learners = new ArrayList<>();

  /** How many followers make a quorum with the leader. */
  private final int needed;

  /** By place in {@link #followers}, whether each is sent entries at once. So many are needed. */
  private final boolean[] prompt;

  /** The first round whose answer confirms the read that waits. */
  private long readRound = NO_READ;

  private @Nullable FollowerProgress transferee;

  /** Whether the transferee has been asked to stand since the last tick. */
  private boolean timeoutNowSent;

  private long proposedSinceTick;

  /** When it was last seen not to be behind a whole quorum of its followers. */
  private long keptUpAt;

  LeaderState(ReplicaContext context, int term, RaftLog log) {
    this.context = context;
    this.term = term;
    this.log = log;
    firstIndex = log.last().index();
    keptUpAt = context.now();
    encoder = new AppendEncoder(context, term, log, this::allInSync);
    needed = context.spec.quorum() - 1;
    prompt = new boolean[context.peers.size()];
    Arrays.fill(prompt, 0, needed, true);
    context.peers.forEach(peer -> followers.add(newProgress(peer)));
  }

  private FollowerProgress newProgress(int peer) {
    int place = context.peers.indexOf(peer);
    return new FollowerProgress(context, peer, term, log, encoder, () -> mayGather(place));
  }

  /** Commits are rare and urgent while a term opens, a group changes or leadership moves. */
  private boolean mayGather(int place) {
    boolean urgent = log.committed() < firstIndex || transferee != null || !learners.isEmpty();
    return !urgent && place >= 0 && !prompt[place];
  }

  @Override
  public int leader() {
    return context.node;
  }

  FollowerProgress progress(int peer) {
    int place = context.peers.indexOf(peer);
    return place >= 0
        ? followers.get(place)
        : learners.stream().filter(learner -> learner.peer == peer).findFirst().orElseThrow();
  }

  boolean isLearner(int node) {
    return !learners.isEmpty() && learners.stream().anyMatch(learner -> learner.peer == node);
  }

  void setLearners(List<Integer> nodes) {
    for (FollowerProgress learner : List.copyOf(learners)) {
      if (!nodes.contains(learner.peer)) {
        learner.close();
        learners.remove(learner);
      }
    }
    for (int node : nodes) {
      if (!isLearner(node)) {
        learners.add(newProgress(node));
      }
    }
  }

  /** See {@link Replica#inStep}. */
  boolean inStep(int node) {
    FollowerProgress progress = progress(node);
    return progress.contact.heardWithin(JUST_NOW_MILLIS)
        && (isLearner(node) ? progress.level() : progress.electable() && counts(progress))
        && (progress.match() >= log.last().index() - CLOSE_BEHIND || progress.settled());
  }

  LeaderContact contact() {
    Stream<FollowerProgress> members =
        followers.stream()
            .sorted(Comparator.comparingLong(FollowerProgress::idleSince))
            .limit(context.spec.spareMembers());
    List<LeaderContact.Idle> quietest =
        Stream.concat(members, learners.stream())
            .map(follower -> new LeaderContact.Idle(follower.peer, follower.idleSince()))
            .toList();
    long confirmedAt = ofQuorum(follower -> follower.contact.confirmedAt());
    return new LeaderContact(confirmedAt, all().anyMatch(FollowerProgress::copying), quietest);
  }

  /** The most that enough followers for a quorum have all reached, by some measure. */
  private long ofQuorum(ToLongFunction<FollowerProgress> measure) {
    long best = Long.MIN_VALUE;
    for (int i = 0; i < followers.size(); i++) {
      long value = measure.applyAsLong(followers.get(i));
      if (value > best && counts(followers.get(i))) {
        int level = 1;
        for (int j = 0; j < followers.size() && level < needed; j++) {
          FollowerProgress other = followers.get(j);
          level += j != i && counts(other) && measure.applyAsLong(other) >= value ? 1 : 0;
        }
        best = level == needed ? value : best;
      }
    }
    return best;
  }

  private int count(Predicate<FollowerProgress> test) {
    int count = 0;
    for (int i = 0; i < followers.size(); i++) {
      count += test.test(followers.get(i)) ? 1 : 0;
    }
    return count;
  }

  /** Whether a quorum that is fit to lead would be left, were any one member to stop. */
  boolean allInSync() {
    List<Integer> out = log.inSync.excluded();
    int fit = 0;
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      fit += follower.electable() && (out.isEmpty() || !out.contains(follower.peer)) ? 1 : 0;
    }
    return fit > needed || followers.isEmpty();
  }

  boolean propose(byte[] payload) {
    if (transferee != null || log.last().index() - log.committed() >= MAX_UNCOMMITTED) {
      return false;
    }
    log.append(term, payload);
    proposedSinceTick += payload.length;
    return true;
  }

  /** Begins to confirm, by an answer to a later message, that no other leader has been elected. */
  boolean beginRead() {
    if (transferee != null) {
      return false;
    }
    readRound = encoder.nextRound();
    return true;
  }

  /** Says, once, that the read has been confirmed. */
  boolean takeConfirmedRead() {
    if (readRound == NO_READ) {
      return false;
    }
    boolean confirmed =
        followers.isEmpty() || ofQuorum(follower -> follower.contact.answeredRound()) >= readRound;
    if (confirmed) {
      readRound = NO_READ;
    }
    return confirmed;
  }

  /** Tells everyone at once what is committed. */
  void broadcastHeartbeat() {
    all().forEach(FollowerProgress::heartbeat);
  }

  /**
   * A change of who is left out has committed, and followers act on it only once they know that.
   * The commit index reaches their disks only with a later entry, and a restart will need it.
   */
  void setChanged() {
    if (!log.inSync.provenOut().isEmpty() && mayChangeSet()) {
      log.append(term, Bytes.EMPTY);
      flush();
    }
    broadcastHeartbeat();
  }

  /** Sends what is due. */
  void flush() {
    if (waiting()) {
      choosePrompt();
    }
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      follower.send();
      if (prompt[i] && readRound != NO_READ) {
        follower.askSince(readRound);
      }
    }
    for (int i = 0; i < learners.size(); i++) {
      learners.get(i).send();
    }
  }

  private boolean waiting() {
    return readRound != NO_READ || log.committed() < log.last().index();
  }

  private void choosePrompt() {
    for (int i = 0; i < prompt.length; i++) {
      for (int j = 0; j < prompt.length && prompt[i]; j++) {
        if (!prompt[j] && isBetter(followers.get(j), followers.get(i))) {
          prompt[i] = false;
          prompt[j] = true;
        }
      }
    }
  }

  private boolean isBetter(FollowerProgress other, FollowerProgress current) {
    return counts(other)
        && (!counts(current)
            || (other.replicating()
                && (!current.replicating() || other.latency().beats(current.latency()))));
  }

  /** Follows up on an answer or a sync. */
  void advance() {
    advanceCommitIndex();
    takeBackIfHeard();
    if (transferee != null && !timeoutNowSent && transferee.match() == log.last().index()) {
      timeoutNowSent = true;
      context.send(transferee.peer, new TimeoutNow(term, log.last()));
    }
  }

  /**
   * Commits what a quorum has synced. That must include this leader: the restart guard relies on a
   * leader never losing an entry that it committed.
   */
  private void advanceCommitIndex() {
    long own = log.gate.durableIndex();
    long match = followers.isEmpty() ? own : ofQuorum(FollowerProgress::match);
    long both = Math.min(match, own);
    if (both >= firstIndex) {
      log.commitTo(both);
    }
  }

  /** A member that answers is soon taken back, since until then it can stand in for nobody. */
  private void takeBackIfHeard() {
    List<Integer> out = log.inSync.excluded();
    for (int i = 0; i < out.size(); i++) {
      int excluded = out.get(i);
      if (context.peers.contains(excluded)
          && (progress(excluded).contact.answering()
              || progress(excluded).contact.answersTheOther())
          && !needsProof(excluded)
          && mayChangeSet()) {
        LOG.info("Shard {}: n{} is back, and counts again.", context.spec.id(), excluded + 1);
        log.append(term, log.inSync.entry(excluded, false));
      }
    }
  }

  /**
   * Whether a quorum would need a follower that has yet to catch up after a start. It may have
   * cleared its log on the proof that {@code excluded} is out, and would need that proof again
   * after another.
   */
  private boolean needsProof(int excluded) {
    return !log.inSync.counts(excluded)
        && count(other -> counts(other) && other.caughtUp()) < needed;
  }

  private void excludeIfSilent(FollowerProgress follower) {
    if (follower.contact.gone()
        && log.inSync.hasRoom()
        && !log.inSync.excluded().contains(follower.peer)
        && count(other -> !other.equals(follower) && canStandIn(other)) >= needed
        && mayChangeSet()) {
      LOG.info("Shard {}: n{} is silent, and is left out.", context.spec.id(), follower.peer + 1);
      log.append(term, log.inSync.entry(follower.peer, true));
    }
  }

  private boolean canStandIn(FollowerProgress follower) {
    return counts(follower) && follower.contact.answering() && follower.electable();
  }

  private boolean mayChangeSet() {
    return !log.inSync.changing()
        && log.committed() >= firstIndex
        && transferee == null
        && !context.ended();
  }

  void tick() {
    timeoutNowSent = false;
    followers.forEach(each -> each.latency().setDistance(context.distanceMillis(each.peer)));
    followers.forEach(this::review);
    all().forEach(follower -> follower.tick(proposedSinceTick));
    proposedSinceTick = 0;
  }

  private void review(FollowerProgress follower) {
    excludeIfSilent(follower);
    if (!follower.contact.heardWithin(JUST_NOW_MILLIS)) {
      // If only the link has failed, leaving it out would make the shard depend on this leader.
      followers.stream()
          .filter(other -> !other.equals(follower) && other.contact.answering())
          .findFirst()
          .ifPresent(other -> context.send(other.peer, new Seek(follower.peer)));
    }
    Lag lag = lag(follower);
    if (lag != Lag.NONE) {
      boolean besideBusy = lag == Lag.MUCH && context.busy();
      context.send(follower.peer, new Lagging(term, besideBusy ? Lag.MUCH_BESIDE_BUSY : lag));
    }
  }

  /** How far it is behind enough other followers for a quorum. */
  private Lag lag(FollowerProgress follower) {
    int some = 0;
    int much = 0;
    for (FollowerProgress other : followers) {
      if (!other.equals(follower)
          && other.electable()
          && follower.contact.heardWithin(Timing.LEADER_TIMEOUT)) {
        Lag lag = follower.latency().behind(other.latency());
        some += lag == Lag.NONE ? 0 : 1;
        much += lag == Lag.MUCH ? 1 : 0;
      }
    }
    return much >= needed ? Lag.MUCH : some >= needed ? Lag.SOME : Lag.NONE;
  }

  /** Why this replica should stop leading, or null if it should go on. */
  @Nullable String unfit() {
    if (count(this::inTouch) < needed) {
      return "it can't hear a majority";
    }
    if (followers.stream().anyMatch(FollowerProgress::starved)) {
      return "it can't read an entry that a follower needs";
    }
    if (log.gate.waitedMillis() >= Timing.STUCK_SYNC || holdsOthersUp()) {
      return "its log is not syncing";
    }
    return context.log.trouble();
  }

  /**
   * Whether the others would be quicker without it. A whole quorum of them must be ahead, and for
   * longer than their own disks would take over an election. They may only have stalled once, so a
   * slow sync's lead is always enough. Until its term has opened, a change loses no work.
   */
  private boolean holdsOthersUp() {
    long synced = log.gate.durableIndex();
    if (count(each -> each.match() > synced) < needed
        || count(each -> couldGoOn(each, synced)) <= needed) {
      keptUpAt = context.now();
      return false;
    }
    long waited = log.gate.waitedMillis();
    long behind = context.now() - keptUpAt;
    long theirSync = waited - behind;
    return behind >= Math.min(SYNCS_TO_REPLACE * theirSync, Timing.SLOW_SYNC)
        && (waited >= Timing.SLOW_SYNC || (synced < firstIndex && behind >= Timing.TRANSFER));
  }

  /** Whether it has synced more than {@code index}, or may have behind a cut link. */
  private boolean couldGoOn(FollowerProgress follower, long index) {
    return inTouch(follower)
        ? follower.match() > index
        : counts(follower) && follower.contact.answersTheOther();
  }

  private boolean inTouch(FollowerProgress follower) {
    return counts(follower) && follower.contact.heardWithin(Timing.LEADER_TIMEOUT);
  }

  private boolean counts(FollowerProgress follower) {
    return log.inSync.counts(follower.peer);
  }

  boolean canTransferTo(int node) {
    if (!context.peers.contains(node)) {
      return false;
    }
    FollowerProgress target = progress(node);
    return target.electable()
        && counts(target)
        && (log.last().index() - target.match() <= CLOSE_BEHIND
            || (target.latency().distant() && target.settled()))
        && lag(target) != Lag.MUCH;
  }

  void transferTo(int peer) {
    transferee = progress(peer);
    flush();
    advance();
  }

  /** The index after which some follower that is in touch still needs the log. */
  long wanted() {
    return all()
        .filter(progress -> progress.contact.heardWithin(PIN_MILLIS))
        .mapToLong(FollowerProgress::match)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean outrunsAPeer() {
    return all()
        .anyMatch(progress -> progress.contact.heardWithin(PIN_MILLIS) && progress.outrun());
  }

  void close() {
    all().forEach(FollowerProgress::close);
  }

  @Override
  public String toString() {
    return "LEADER";
  }

  private Stream<FollowerProgress> all() {
    return Stream.concat(followers.stream(), learners.stream());
  }
}
