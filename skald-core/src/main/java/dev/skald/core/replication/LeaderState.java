package dev.skald.core.replication;

import static dev.skald.core.replication.Replica.NOBODY;

import dev.skald.core.replication.RaftMessage.Lagging;
import dev.skald.core.replication.RaftMessage.Seek;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as leader: sends the log, advances the commit index, confirms reads, and decides who is
 * left out.
 *
 * <p>A commit needs one follower, so only the quicker one is sent each entry at once. The other is
 * sent several together, which saves it most of its wake-ups and syncs, and takes the first one's
 * place as soon as that is late.
 */
final class LeaderState implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderState.class);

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
  private @Nullable FollowerProgress learner;

  /** The place in {@link #followers} of the one that is sent entries at once. */
  private int prompt;

  /** The first round whose answer confirms the read that waits. */
  private long readRound = NO_READ;

  private @Nullable FollowerProgress transferee;

  /** Whether the transferee has been asked to stand since the last tick. */
  private boolean timeoutNowSent;

  private long proposedSinceTick;

  /** The entry that left a member out, while no other follows it. */
  private long exclusionIndex;

  LeaderState(ReplicaContext context, int term, RaftLog log) {
    this.context = context;
    this.term = term;
    this.log = log;
    firstIndex = log.last().index();
    encoder = new AppendEncoder(context, term, log, this::allInSync);
    context.peers.forEach(peer -> followers.add(newProgress(peer)));
  }

  private FollowerProgress newProgress(int peer) {
    return new FollowerProgress(context, peer, term, log, encoder, () -> mayGather(peer));
  }

  /** Commits are rare and urgent while a term opens, a group changes or leadership moves. */
  private boolean mayGather(int peer) {
    boolean urgent = log.committed() < firstIndex || transferee != null || learner != null;
    return !urgent && peer != followers.get(prompt).peer;
  }

  @Override
  public int leader() {
    return context.node;
  }

  FollowerProgress progress(int peer) {
    return isLearner(peer) && learner != null
        ? learner
        : followers.get(context.peers.indexOf(peer));
  }

  boolean isLearner(int node) {
    return learner != null && learner.peer == node;
  }

  void setLearner(int node) {
    if (!isLearner(node)) {
      if (learner != null) {
        learner.close();
      }
      learner = node == NOBODY ? null : newProgress(node);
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
    long confirmedAt = Long.MIN_VALUE;
    int quietest = NOBODY;
    long heardAt = context.now();
    boolean copying = learner != null && learner.copying();
    for (FollowerProgress follower : followers) {
      if (counts(follower)) {
        confirmedAt = Math.max(confirmedAt, follower.contact.confirmedAt());
      }
      if (follower.contact.heardAt() < heardAt) {
        quietest = follower.peer;
        heardAt = follower.contact.heardAt();
      }
      copying |= follower.copying();
    }
    return new LeaderContact(confirmedAt, copying, quietest, heardAt);
  }

  /** Whether either follower could go on with the other, were this leader to stop. */
  boolean allInSync() {
    for (FollowerProgress follower : followers) {
      if (!follower.electable()) {
        return false;
      }
    }
    return log.inSync.excluded() == NOBODY;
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
    boolean confirmed = followers.isEmpty();
    for (FollowerProgress follower : followers) {
      confirmed |= counts(follower) && follower.contact.answeredRound() >= readRound;
    }
    if (confirmed) {
      readRound = NO_READ;
    }
    return confirmed;
  }

  /** Tells everyone at once what is committed. */
  void broadcastHeartbeat() {
    all().forEach(FollowerProgress::heartbeat);
  }

  /** Sends what is due. */
  void flush() {
    if (followers.size() == 2 && waiting()) {
      choosePrompt();
    }
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      follower.send();
      if (i == prompt && readRound != NO_READ) {
        follower.askSince(readRound);
      }
    }
    if (learner != null) {
      learner.send();
    }
  }

  private boolean waiting() {
    return readRound != NO_READ || log.committed() < log.last().index();
  }

  private void choosePrompt() {
    FollowerProgress current = followers.get(prompt);
    FollowerProgress other = followers.get(1 - prompt);
    if (counts(other)
        && (!counts(current)
            || (other.replicating()
                && (!current.replicating() || other.latency().beats(current.latency()))))) {
      prompt = 1 - prompt;
    }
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
   * Commits what this leader and a follower have both synced. Two followers are not enough: the
   * restart guard relies on a leader never losing an entry that it committed.
   */
  private void advanceCommitIndex() {
    long own = log.gate.durableIndex();
    long match = followers.isEmpty() ? own : 0;
    for (FollowerProgress follower : followers) {
      if (counts(follower)) {
        match = Math.max(match, follower.match());
      }
    }
    long both = Math.min(match, own);
    if (both >= firstIndex) {
      log.commitTo(both);
    }
  }

  /** A member that answers is soon taken back, since until then it can stand in for nobody. */
  private void takeBackIfHeard() {
    int excluded = log.inSync.excluded();
    if (context.peers.contains(excluded)
        && (progress(excluded).contact.answering() || progress(excluded).contact.answersTheOther())
        && !needsProof(excluded)
        && mayChangeSet()) {
      LOG.info("Shard {}: n{} is back, and counts again.", context.spec.id(), excluded + 1);
      log.append(term, log.inSync.entry(excluded, false));
    }
  }

  /**
   * Whether the other follower has yet to catch up after a start. It may have cleared its log on
   * the proof that {@code excluded} is out, and would need that proof again after another.
   */
  private boolean needsProof(int excluded) {
    return !log.inSync.counts(excluded)
        && followers.stream().anyMatch(other -> other.peer != excluded && !other.caughtUp());
  }

  private void excludeIfSilent(FollowerProgress follower, FollowerProgress other) {
    if (log.inSync.excluded() == NOBODY
        && follower.contact.gone()
        && other.contact.answering()
        && other.electable()
        && mayChangeSet()) {
      LOG.info("Shard {}: n{} is silent, and is left out.", context.spec.id(), follower.peer + 1);
      log.append(term, log.inSync.entry(follower.peer, true));
      exclusionIndex = log.last().index();
    }
  }

  private boolean mayChangeSet() {
    return !log.inSync.changing()
        && log.committed() >= firstIndex
        && transferee == null
        && !context.ended();
  }

  void tick() {
    timeoutNowSent = false;
    if (followers.size() == 2) {
      compare(followers.get(0), followers.get(1));
      compare(followers.get(1), followers.get(0));
    }
    if (exclusionIndex == log.last().index() && mayChangeSet()) {
      // The commit index reaches the disks only with a later entry, and a restart will need it.
      log.append(term, Bytes.EMPTY);
    }
    all().forEach(follower -> follower.tick(proposedSinceTick));
    proposedSinceTick = 0;
  }

  private void compare(FollowerProgress follower, FollowerProgress other) {
    excludeIfSilent(follower, other);
    if (!follower.contact.heardWithin(JUST_NOW_MILLIS) && other.contact.answering()) {
      // If only the link has failed, leaving it out would make the shard depend on this leader.
      context.send(other.peer, new Seek(follower.peer));
    }
    Lag lag = lag(follower, other);
    if (lag != Lag.NONE) {
      context.send(follower.peer, new Lagging(term, lag == Lag.MUCH));
    }
  }

  private static Lag lag(FollowerProgress follower, FollowerProgress other) {
    return follower.contact.heardWithin(Timing.LEADER_TIMEOUT) && other.electable()
        ? follower.latency().behind(other.latency())
        : Lag.NONE;
  }

  /** Why this replica should stop leading, or null if it should go on. */
  @Nullable String unfit() {
    if (!followers.isEmpty() && followers.stream().noneMatch(this::inTouch)) {
      return "it can't hear a majority";
    }
    if (followers.stream().anyMatch(FollowerProgress::starved)) {
      return "it can't read an entry that a follower needs";
    }
    // When every disk stalls at once, a change of leader would only add to the delay.
    long synced = log.gate.durableIndex();
    boolean outrun = followers.stream().anyMatch(follower -> follower.match() > synced);
    if (log.gate.waitedMillis() >= (outrun ? Timing.SLOW_SYNC : Timing.STUCK_SYNC)) {
      return "its log is not syncing";
    }
    return context.log.trouble();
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
        && log.last().index() - target.match() <= CLOSE_BEHIND
        && followers.stream().noneMatch(other -> lag(target, other) == Lag.MUCH);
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
    return Stream.concat(followers.stream(), Stream.ofNullable(learner));
  }
}
