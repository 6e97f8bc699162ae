package dev.skald.core.replication;

import static dev.skald.core.replication.Invariant.ONE_LEADER;
import static dev.skald.core.replication.Replica.NOBODY;
import static dev.skald.core.replication.Role.Leaderless.CANDIDATE;
import static dev.skald.core.replication.Role.Leaderless.PRE_CANDIDATE;
import static dev.skald.core.replication.Role.Leaderless.UNATTACHED;

import dev.skald.core.port.Log;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Found;
import dev.skald.core.replication.RaftMessage.Lagging;
import dev.skald.core.replication.RaftMessage.Pull;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.Seek;
import dev.skald.core.replication.RaftMessage.SteppedDown;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.core.replication.RaftMessage.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft's rules for one member of a group. It calls nothing that could call back, and is replaced
 * when a snapshot is installed.
 *
 * <p>Whatever promises something is sent through the log's {@link SyncGate}.
 */
final class Raft {
  private static final Logger LOG = LoggerFactory.getLogger(Raft.class);

  /** A follower that lacks more committed entries than this is catching up. */
  private static final int FAR_BEHIND = 64;

  final RaftLog log;
  private final ReplicaContext context;
  private final RestartGuard guard;
  private final ElectionTimer timer;
  private final CatchUpTimer catchUp;
  private final LastBatchWitness witness;
  private Role role = UNATTACHED;

  /** The peers that have granted what it asks in its present role. */
  private final Set<Integer> voters = new HashSet<>();

  /** Its latest spell as a follower, which may be the present one. */
  private @Nullable FollowerState followed;

  /** The write of its last vote, until that is synced or it follows a leader, or else 0. */
  private long voteMark;

  /** The last term that it has led, or 0. */
  private int ledTerm;

  /** {@code wake} must lead to {@link #campaignIfDue}. */
  Raft(ReplicaContext context, RestartGuard guard, RaftLog log, Runnable wake) {
    this.context = context;
    this.guard = guard;
    this.log = log;
    timer = new ElectionTimer(context, wake);
    witness = new LastBatchWitness(context, guard, log);
    catchUp = new CatchUpTimer(0, context.now());
    becomeUnattached(Math.max(guard.floor(), log.last().term()));
  }

  int term() {
    return context.log.term();
  }

  int leader() {
    return role.leader();
  }

  /** Null unless it leads. */
  @Nullable LeaderState leaderState() {
    return role instanceof LeaderState leading ? leading : null;
  }

  /** See {@link Replica#referral}. */
  int referral() {
    boolean expectsOne =
        followed != null && context.now() - followed.heardAt() < Timing.NEXT_LEADER;
    return !hearsLeader() && expectsOne ? context.node : leader();
  }

  /** See {@link Replica#allInSync}. */
  boolean allInSync() {
    return switch (role) {
      case LeaderState leading -> leading.allInSync();
      case FollowerState following -> hearsLeader() && following.allInSync();
      case Role.Leaderless leaderless -> false;
    };
  }

  /** See {@link Replica#lag}. */
  Lag lag() {
    return role instanceof FollowerState following ? following.lag() : Lag.NONE;
  }

  boolean behind() {
    return followed != null && followed.committed() - log.last().index() > FAR_BEHIND;
  }

  /** Whether it was failing to keep up when it last heard a leader. */
  boolean trailing() {
    return followed != null && !leads() && !catchUp.level(followed.heardAt());
  }

  /** Follows up on whatever has just happened: a message, a sync or the passing of time. */
  void advance() {
    log.gate.advance();
    guard.synced(log.gate.synced());
    if (voteMark != 0 && voteMark <= context.log.synced()) {
      voteMark = 0;
      timer.voteLeft();
    }
    if (role instanceof LeaderState leading) {
      leading.advance();
    }
  }

  void tick() {
    if (role instanceof FollowerState following) {
      following.tick();
    }
    if (!(role instanceof LeaderState leading)) {
      timer.tick();
      return;
    }
    timer.heard(context.node);
    String unfit = leading.unfit();
    if (unfit == null) {
      leading.tick();
    } else {
      LOG.warn("Shard {}: n{} stops leading: {}", context.spec.id(), context.node + 1, unfit);
      stepDown();
    }
  }

  void campaignIfDue() {
    if (!leads() && voteMark == 0 && timer.expired()) {
      becomeUnattached(term());
      if (electable()) {
        becomePreCandidate();
      }
    }
  }

  /** Campaigns when its turn comes, unless a leader is heard first, or its votes are on the way. */
  void campaignSoon() {
    if (role != CANDIDATE) {
      timer.hurry(0);
    }
  }

  void stepDown() {
    if (leads()) {
      becomeUnattached(term());
      timer.heard(context.node);
      context.broadcast(new SteppedDown(term()));
    }
  }

  /** Unless {@code peer} is soon heard from, replaces it as leader or leaves it out as follower. */
  void suspect(int peer) {
    if (role instanceof LeaderState leading && context.peers.contains(peer)) {
      leading.progress(peer).contact.suspect();
    } else if (role instanceof FollowerState following && peer == following.leader()) {
      following.suspect();
      timer.hurry(Timing.TICK + Timing.TICK / 10);
    }
  }

  /**
   * @param backlogged whether the owner can take no more entries for now
   * @param installingOnTime whether a snapshot is being installed, and has not stalled
   */
  void onAppendEntries(
      int from, AppendEntries request, boolean backlogged, boolean installingOnTime) {
    if (request.term() < term()) {
      log.gate.send(from, new AppendRejected(term(), RaftMessage.NO_ROUND, 0));
      return;
    }
    if (request.term() == term()) {
      checkOneLeader(from);
      if (followed != null && followed.term == term() && followed.resigned()) {
        return;
      }
    }
    long committedBefore = followed == null ? Long.MAX_VALUE : followed.committed();
    FollowerState following = follow(from, request);
    boolean full = backlogged || !context.takesEntries();
    following.readiness = full ? Readiness.FULL : readiness();
    if (log.has(request.previous())) {
      boolean refused = full || mayBeMisdated(from, request);
      long match = log.accept(refused ? withoutEntries(request) : request);
      if (!refused) {
        witness.took(from, request, committedBefore);
      }
      RaftMessage answer = new AppendAccepted(term(), request.round(), match, following.readiness);
      if (context.learner && match < request.committed() && context.yielding()) {
        // Nothing waits for a learner, and its leader then sends little more than it must.
        context.after(Timing.TICK, () -> log.gate.send(from, answer));
      } else {
        log.gate.send(from, answer);
      }
    } else {
      long hint = log.hint(request.previous());
      log.gate.send(from, new AppendRejected(term(), request.round(), hint));
    }
    catchUp.note(log.committed(), request.committed(), context.now());
    long waited = log.gate.waitedMillis();
    if (installingOnTime || (waited >= Timing.TICK && waited < Timing.STUCK_SYNC)) {
      // Promises nothing, but keeps a slow sync or a long installation from looking like a failure.
      context.send(from, AppendAccepted.busy(term(), full));
    }
  }

  private void checkOneLeader(int claimant) {
    int known = followed != null && followed.term == term() ? followed.leader() : leader();
    ONE_LEADER.check(
        known == NOBODY || known == claimant, "n%d and n%d both lead", known + 1, claimant + 1);
  }

  /**
   * A leader that may have been suspended must hear an answer before its new entries are taken. It
   * then either sends them again, or finds that they are misdated and steps down.
   */
  private boolean mayBeMisdated(int leader, AppendEntries request) {
    return request.previous().index() + request.entries().size() > request.committed()
        && !context.knowsTheTime(leader);
  }

  /** Whether it has entries to apply, or has told its leader to send none. */
  boolean heldUp() {
    return log.hasUnapplied()
        || (role instanceof FollowerState following && following.readiness == Readiness.FULL);
  }

  /** Tells a leader that was turned away to go on, without waiting for its next heartbeat. */
  void hasRoom() {
    if (role instanceof FollowerState following
        && following.readiness == Readiness.FULL
        && context.takesEntries()) {
      following.readiness = Readiness.FOLLOWING;
      context.send(following.leader(), AppendAccepted.busy(term(), false));
    }
  }

  void onAccepted(int from, AppendAccepted reply) {
    if (role instanceof LeaderState leading && reply.term() == term()) {
      leading.progress(from).accepted(reply);
    }
  }

  void onRejected(int from, AppendRejected reply) {
    if (reply.term() > term()) {
      becomeUnattached(reply.term());
    } else if (role instanceof LeaderState leading && reply.term() == term()) {
      leading.progress(from).rejected(reply);
    }
  }

  void onPull(int from, Pull pull) {
    if (role instanceof LeaderState leading && pull.term() == term()) {
      leading.progress(from).pulled(pull);
    }
  }

  void onLagging(Lagging notice) {
    if (role instanceof FollowerState following && notice.term() == term()) {
      following.lagging(notice.lag());
    }
  }

  void onRequestVote(int from, RequestVote request) {
    boolean considered =
        guard.allows(request) && request.term() >= term() && !(request.sticky() && hasLeader(from));
    if (considered && !request.preVote() && request.term() > term()) {
      becomeUnattached(request.term());
    }
    int vote = context.log.vote();
    boolean upToDate = request.last().compareTo(log.last()) >= 0;
    boolean free = request.term() > term() || vote == Log.NO_VOTE || vote == from;
    boolean granted = considered && upToDate && free && !winsTie(from, request);
    if (granted && request.preVote()) {
      if (timer.grantedPreVote(request.term()) && role == PRE_CANDIDATE && mayTie()) {
        becomeUnattached(term());
      }
    } else if (granted) {
      vote(term(), from);
    }
    log.gate.send(from, new Vote(granted ? request.term() : term(), request.preVote(), granted));
    boolean passive = role == UNATTACHED || role instanceof FollowerState;
    if (considered && !upToDate && passive && electable()) {
      // The candidate has no leader either, and this log is the one that can win.
      becomePreCandidate();
    }
  }

  /** Whether two that stand could each win half of the survivors of a dead leader. */
  private boolean mayTie() {
    return context.spec.quorum() > 2;
  }

  /** Two pre-candidates that granted each other's requests would both stand, and split the vote. */
  private boolean winsTie(int rival, RequestVote request) {
    return role == PRE_CANDIDATE
        && request.preVote()
        && request.term() == term() + 1
        && request.last().equals(log.last())
        && context.node < rival; // They may disagree about the order of preference.
  }

  void onVote(int from, Vote vote) {
    if (!vote.granted()) {
      if (vote.term() > term()) {
        becomeUnattached(vote.term());
      }
    } else if (mayLead() && log.inSync.counts(from)) {
      if (role == PRE_CANDIDATE && vote.preVote() && vote.term() == term() + 1 && tally(from)) {
        becomeCandidate(true);
      } else if (role == CANDIDATE && !vote.preVote() && vote.term() == term() && tally(from)) {
        becomeLeader();
      }
    }
  }

  /** Counts a grant, and says whether it now has a quorum. */
  private boolean tally(int voter) {
    voters.add(voter);
    voters.removeIf(each -> !log.inSync.counts(each));
    return voters.size() + 1 >= context.spec.quorum();
  }

  void onTimeoutNow(int from, TimeoutNow request) {
    if (request.term() == term()
        && from == leader()
        && request.last().equals(log.last())
        && electable()) {
      becomeCandidate(false);
    }
  }

  void onSteppedDown(int from, SteppedDown notice) {
    if (role instanceof FollowerState following && notice.term() == term() && from == leader()) {
      following.resign();
      becomeUnattached(term());
      timer.hurry(0);
    }
  }

  /**
   * {@code peer} has restarted, and has been answered. It may clear its log on this replica's proof
   * that a member is out, and would need that proof again after another start. So if it led, no
   * late entry of its own may take that member back. The probe may be the late one, so this is only
   * for a group of three, whose leader then lacks a quorum and is replaced.
   */
  void onProbe(int peer) {
    if (role instanceof LeaderState leading) {
      leading.progress(peer).restarted();
    } else if (!guard.asksInRounds() && !log.inSync.provenOut().isEmpty()) {
      onSteppedDown(peer, new SteppedDown(term()));
    }
    suspect(peer);
  }

  void onSeek(int from, Seek seek) {
    if (seek.member() == context.node) {
      if (guard.caughtUp() && context.log.trouble() == null) {
        log.gate.send(from, new Found(context.node));
      }
    } else if (from == leader() && context.peers.contains(seek.member())) {
      context.send(seek.member(), seek);
    }
  }

  void onFound(int from, Found found) {
    if (role instanceof LeaderState leading && context.peers.contains(found.member())) {
      leading.progress(found.member()).contact.found();
    } else if (from == found.member() && context.peers.contains(leader())) {
      context.send(leader(), found);
    }
  }

  void close() {
    become(UNATTACHED);
  }

  private void become(Role next) {
    Role last = role;
    role = last.become(next);
    voters.clear();
    if (last instanceof LeaderState leading) {
      leading.close();
    }
  }

  /** Follows nobody yet, in {@code newTerm} if that is later. */
  void becomeUnattached(int newTerm) {
    become(UNATTACHED);
    if (newTerm > term()) {
      log.saveTerm(newTerm, Log.NO_VOTE);
    }
  }

  private FollowerState follow(int leader, AppendEntries request) {
    FollowerState following =
        role instanceof FollowerState same && request.term() == term()
            ? same
            : becomeFollower(request.term(), leader);
    following.heard(request, context.now());
    timer.heard(leader);
    return following;
  }

  private FollowerState becomeFollower(int newTerm, int leader) {
    becomeUnattached(newTerm);
    FollowerState following = new FollowerState(newTerm, leader);
    become(following);
    voteMark = 0;
    followed = following;
    return following;
  }

  private void becomePreCandidate() {
    become(PRE_CANDIDATE);
    timer.preVoteBegan();
    askForVotes(new RequestVote(term() + 1, log.last(), true, true));
    if (context.peers.isEmpty()) {
      becomeCandidate(true);
      becomeLeader();
    }
  }

  private void becomeCandidate(boolean sticky) {
    become(CANDIDATE);
    vote(term() + 1, context.node);
    askForVotes(new RequestVote(term(), log.last(), false, sticky));
  }

  /** Nobody hears of a vote until it is synced, so the election's time counts from then. */
  private void vote(int term, int candidate) {
    log.saveTerm(term, candidate);
    voteMark = context.log.written();
    timer.electionBegan();
  }

  private void askForVotes(RequestVote request) {
    context.peers.forEach(peer -> log.gate.send(peer, request));
  }

  /**
   * Opens the term with an entry of its own, whose commit also commits all before it.
   *
   * <p>If the log still ends with entries that this process proposed and did not commit, they may
   * be misdated, and are withdrawn. Nobody else has committed them either: a later leader would
   * have committed an entry of its own too, and this log could not have won without that.
   */
  private void becomeLeader() {
    timer.heard(context.node);
    log.open(term(), ledTerm, witness);
    ledTerm = term();
    LeaderState leading = new LeaderState(context, term(), log);
    become(leading);
    leading.flush();
  }

  private boolean leads() {
    return role instanceof LeaderState;
  }

  /** Whether it leads, or has lately heard from a leader other than {@code candidate}. */
  private boolean hasLeader(int candidate) {
    return leads() || (leader() != candidate && heardLeaderWithin(Timing.STICKINESS));
  }

  boolean hearsLeader() {
    return leads() || heardLeaderWithin(Timing.MISSED_BEATS);
  }

  private boolean heardLeaderWithin(long millis) {
    return role instanceof FollowerState following && following.heardWithin(millis, context.now());
  }

  private boolean mayLead() {
    return !context.learner
        && guard.caughtUp()
        && log.inSync.counts(context.node)
        && !context.installing()
        && context.log.trouble() == null;
  }

  private boolean electable() {
    return mayLead() && log.gate.waitedMillis() < Timing.SLOW_SYNC;
  }

  private Readiness readiness() {
    if (!electable()) {
      return Readiness.FOLLOWING;
    }
    return context.wouldRatherFollow() ? Readiness.RELUCTANT : Readiness.WILLING;
  }

  private AppendEntries withoutEntries(AppendEntries request) {
    long committed = context.installing() ? 0 : request.committed();
    return new AppendEntries(
        request.term(), request.round(), request.previous(), committed, false, List.of());
  }
}
