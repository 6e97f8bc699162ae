package dev.skald.core.replication;

import static dev.skald.core.replication.Replica.NOBODY;

import dev.skald.core.port.Log;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Found;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.Seek;
import dev.skald.core.replication.RaftMessage.SteppedDown;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.core.replication.RaftMessage.Vote;
import dev.skald.core.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft's rules for one member of a group of at most three, where its own vote and one more are a
 * majority. It calls nothing that could call back, and is replaced when a snapshot is installed.
 *
 * <p>Whatever promises something is sent through the log's {@link SyncGate}.
 */
final class Raft {
  private static final Logger LOG = LoggerFactory.getLogger(Raft.class);

  /** A follower that lacks more committed entries than this is catching up. */
  private static final int FAR_BEHIND = 64;

  private enum Role {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
  }

  final RaftLog log;
  private final ReplicaContext context;
  private final RestartGuard guard;
  private final ElectionTimer timer;
  private Role role = Role.FOLLOWER;
  private int term;
  private int votedFor;
  private int leader = NOBODY;
  private @Nullable LeaderState leaderState;

  // What a follower knows of its leader.
  private final Pursuit pursuit;
  private boolean trailing;
  private long leadersCommitted;
  private boolean leaderSawAllInSync;
  private long leaderHeardAt;
  private boolean leaderSuspected;
  private int abandonedTerm;

  private boolean refusedEntries;
  private boolean frozen;
  private long installedBy;

  /** {@code wake} must lead to {@link #campaignIfDue}. */
  Raft(ReplicaContext context, RestartGuard guard, RaftLog log, Runnable wake) {
    this.context = context;
    this.guard = guard;
    this.log = log;
    term = context.log.term();
    votedFor = context.log.vote();
    leaderHeardAt = context.now() - Timing.NEXT_LEADER;
    timer = new ElectionTimer(context, wake);
    pursuit = new Pursuit(0, context.now());
    becomeFollower(Math.max(guard.floor(), log.last().term()));
  }

  int term() {
    return term;
  }

  int leader() {
    return leader;
  }

  /** Null unless it leads. */
  @Nullable LeaderState leaderState() {
    return leaderState;
  }

  /** See {@link Replica#referral}. */
  int referral() {
    long silence = context.now() - leaderHeardAt;
    return !hearsLeader() && silence < Timing.NEXT_LEADER ? context.node : leader;
  }

  /** See {@link Replica#allInSync}. */
  boolean allInSync() {
    return leaderState != null ? leaderState.allInSync() : hearsLeader() && leaderSawAllInSync;
  }

  boolean behind() {
    return leadersCommitted - log.last().index() > FAR_BEHIND;
  }

  /** Whether it was failing to keep up when it last heard a leader. */
  boolean trailing() {
    return trailing && role != Role.LEADER;
  }

  /** While frozen for a snapshot's installation, it takes no entries and does not campaign. */
  void freeze(long allowedMillis) {
    frozen = true;
    installedBy = context.now() + allowedMillis;
  }

  void thaw() {
    frozen = false;
  }

  /** Whether it is frozen, and for no longer than a working disk would need. */
  boolean installingOnTime() {
    return frozen && context.now() < installedBy;
  }

  boolean frozen() {
    return frozen;
  }

  /** Follows up on whatever has just happened: a message, a sync or the passing of time. */
  void advance() {
    log.gate.advance();
    guard.synced(log.gate.synced());
    if (leaderState != null) {
      leaderState.advance();
    }
  }

  void tick() {
    if (leaderState == null) {
      timer.tick();
      return;
    }
    timer.heard(context.node);
    String unfit = leaderState.unfit();
    if (unfit == null) {
      leaderState.tick();
    } else {
      LOG.warn("Shard {}: n{} stops leading: {}", context.spec.id(), context.node + 1, unfit);
      stepDown();
    }
  }

  void campaignIfDue() {
    if (role != Role.LEADER && timer.expired()) {
      becomeFollower(term);
      if (electable()) {
        becomePreCandidate();
      }
    }
  }

  /** Campaigns when its turn comes, unless a leader is heard first. */
  void campaignSoon() {
    timer.hurry(0);
  }

  void stepDown() {
    if (role == Role.LEADER) {
      becomeFollower(term);
      timer.heard(context.node);
      context.broadcast(new SteppedDown(term));
    }
  }

  /** Unless {@code peer} is soon heard from, replaces it as leader or leaves it out as follower. */
  void suspect(int peer) {
    if (leaderState != null && context.peers.contains(peer)) {
      leaderState.progress(peer).suspect();
    } else if (peer == leader && peer != context.node) {
      leaderSuspected = true;
      timer.hurry(Timing.TICK + Timing.TICK / 10);
    }
  }

  void onAppendEntries(int from, AppendEntries request, boolean backlogged) {
    if (request.term() < term) {
      log.gate.send(from, new AppendRejected(term, RaftMessage.NO_ROUND, 0));
      return;
    }
    if (request.term() == abandonedTerm) {
      return;
    }
    follow(from, request);
    refusedEntries = backlogged || frozen || context.log.trouble() != null;
    if (log.has(request.previous())) {
      long match = log.accept(refusedEntries ? withoutEntries(request) : request);
      log.gate.send(
          from,
          new AppendAccepted(
              term, request.round(), match, refusedEntries, electable(), context.reluctant));
    } else {
      log.gate.send(from, new AppendRejected(term, request.round(), log.hint(request.previous())));
    }
    pursuit.note(log.committed(), request.committed(), context.now());
    trailing = !pursuit.level(context.now());
    long waited = log.gate.waitedMillis();
    if (installingOnTime() || (waited >= Timing.TICK && waited < Timing.STUCK_SYNC)) {
      // Promises nothing, but keeps a slow sync or a long installation from looking like a failure.
      context.send(from, AppendAccepted.busy(term, refusedEntries));
    }
  }

  /** Tells a leader that was turned away to go on, without waiting for its next heartbeat. */
  void hasRoom() {
    if (refusedEntries && role == Role.FOLLOWER && leader != NOBODY) {
      refusedEntries = false;
      context.send(leader, AppendAccepted.busy(term, false));
    }
  }

  void onAccepted(int from, AppendAccepted reply) {
    if (leaderState != null && reply.term() == term) {
      leaderState.progress(from).accepted(reply);
    }
  }

  void onRejected(int from, AppendRejected reply) {
    if (reply.term() > term) {
      becomeFollower(reply.term());
    } else if (leaderState != null && reply.term() == term) {
      leaderState.progress(from).rejected(reply);
    }
  }

  void onRequestVote(int from, RequestVote request) {
    boolean considered =
        guard.allows(request) && request.term() >= term && !(request.sticky() && hasLeader(from));
    if (considered && !request.preVote() && request.term() > term) {
      becomeFollower(request.term());
    }
    boolean upToDate = request.last().compareTo(log.last()) >= 0;
    boolean free = request.term() > term || votedFor == Log.NO_VOTE || votedFor == from;
    boolean granted = considered && upToDate && free;
    if (granted && request.preVote()) {
      timer.grantedPreVote(request.term());
    } else if (granted) {
      saveTerm(term, from);
      timer.electionBegan();
    }
    log.gate.send(from, new Vote(granted ? request.term() : term, request.preVote(), granted));
    if (considered && !upToDate && role == Role.FOLLOWER && electable()) {
      // The candidate has no leader either, and this log is the one that can win.
      becomePreCandidate();
    }
  }

  void onVote(int from, Vote vote) {
    if (!vote.granted()) {
      if (vote.term() > term) {
        becomeFollower(vote.term());
      }
    } else if (mayLead() && log.inSync.counts(from)) {
      if (role == Role.PRE_CANDIDATE && vote.preVote() && vote.term() == term + 1) {
        becomeCandidate(true);
      } else if (role == Role.CANDIDATE && !vote.preVote() && vote.term() == term) {
        becomeLeader();
      }
    }
  }

  void onTimeoutNow(int from, TimeoutNow request) {
    if (request.term() == term
        && from == leader
        && request.last().equals(log.last())
        && electable()) {
      becomeCandidate(false);
    }
  }

  void onSteppedDown(int from, SteppedDown notice) {
    if (notice.term() == term && from == leader) {
      abandonedTerm = term;
      becomeFollower(term);
      timer.hurry(0);
    }
  }

  void onSeek(int from, Seek seek) {
    if (seek.member() == context.node) {
      if (guard.caughtUp() && context.log.trouble() == null) {
        log.gate.send(from, new Found(context.node));
      }
    } else if (from == leader && context.peers.contains(seek.member())) {
      context.send(seek.member(), seek);
    }
  }

  void onFound(int from, Found found) {
    if (leaderState != null && context.peers.contains(found.member())) {
      leaderState.progress(found.member()).found();
    } else if (from == found.member() && context.peers.contains(leader)) {
      context.send(leader, found);
    }
  }

  void close() {
    frozen = true;
    becomeFollower(term);
  }

  /** Follows nobody yet, in {@code newTerm} if that is later. */
  private void becomeFollower(int newTerm) {
    if (leaderState != null) {
      leaderState.close();
      leaderState = null;
    }
    role = Role.FOLLOWER;
    leader = NOBODY;
    if (newTerm > term) {
      saveTerm(newTerm, Log.NO_VOTE);
    }
  }

  private void follow(int from, AppendEntries request) {
    if (request.term() > term || role != Role.FOLLOWER) {
      becomeFollower(request.term());
    }
    leader = from;
    leadersCommitted = request.committed();
    leaderSawAllInSync = request.allInSync();
    leaderHeardAt = context.now();
    leaderSuspected = false;
    timer.heard(from);
  }

  private void becomePreCandidate() {
    if (context.peers.isEmpty()) {
      saveTerm(term + 1, context.node);
      becomeLeader();
    } else {
      role = Role.PRE_CANDIDATE;
      leader = NOBODY;
      timer.preVoteBegan();
      askForVotes(new RequestVote(term + 1, log.last(), true, true));
    }
  }

  private void becomeCandidate(boolean sticky) {
    role = Role.CANDIDATE;
    leader = NOBODY;
    saveTerm(term + 1, context.node);
    timer.electionBegan();
    askForVotes(new RequestVote(term, log.last(), false, sticky));
  }

  private void askForVotes(RequestVote request) {
    context.peers.forEach(peer -> log.gate.send(peer, request));
  }

  /** Opens the term with an empty entry, whose commit also commits all before it. */
  private void becomeLeader() {
    role = Role.LEADER;
    leader = context.node;
    timer.heard(context.node);
    log.append(term, Bytes.EMPTY);
    leaderState = new LeaderState(context, term, log);
    leaderState.flush();
  }

  private void saveTerm(int newTerm, int vote) {
    term = newTerm;
    votedFor = vote;
    log.saveTerm(newTerm, vote);
  }

  /** Whether it leads, or has lately heard from a leader other than {@code candidate}. */
  private boolean hasLeader(int candidate) {
    return role == Role.LEADER || (leader != candidate && heardLeaderWithin(Timing.STICKINESS));
  }

  private boolean hearsLeader() {
    return role == Role.LEADER || heardLeaderWithin(Timing.MISSED_BEATS);
  }

  private boolean heardLeaderWithin(long millis) {
    return leader != NOBODY && !leaderSuspected && context.now() - leaderHeardAt <= millis;
  }

  private boolean mayLead() {
    return !context.learner
        && guard.caughtUp()
        && log.inSync.counts(context.node)
        && !frozen
        && context.log.trouble() == null;
  }

  private boolean electable() {
    return mayLead() && log.gate.waitedMillis() < Timing.SLOW_SYNC;
  }

  private AppendEntries withoutEntries(AppendEntries request) {
    long committed = frozen ? 0 : request.committed();
    return new AppendEntries(
        request.term(), request.round(), request.previous(), committed, false, List.of());
  }
}
