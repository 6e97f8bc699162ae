package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Accepted;
import dev.skald.core.replication.Message.Append;
import dev.skald.core.replication.Message.Pull;
import dev.skald.core.replication.Message.Rejected;
import dev.skald.core.replication.Message.Resigned;
import dev.skald.core.replication.Message.TakeOver;
import dev.skald.core.replication.Message.Vote;
import dev.skald.core.replication.Message.VoteWanted;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that has joined its group: it follows, votes, stands and leads. It calls nothing that
 * could call back, and is replaced when a snapshot is installed.
 */
final class Member {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);

  /** The most entries that a leader may have proposed and not yet committed. */
  private static final int MAX_UNCOMMITTED = 1024;

  /** A follower that lacks more committed entries than this is catching up. */
  private static final int FAR_BEHIND = 64;

  private final Seat seat;
  private final RestartGuard guard;
  private final Tail tail;
  private final SyncGate gate;
  private final ElectionTimer timer;
  private final Consensus consensus;
  private @Nullable Leadership leadership;

  /** An index known to be committed, which is written along with entries. */
  private long knownCommitted;

  private long leadersCommitted;
  private long leaderHeardAt;
  private boolean leaderSuspected;
  private int resignedTerm;
  private boolean refusedEntries;
  private boolean frozen;

  /** {@code wake} must lead to {@link #standIfDue}. */
  Member(Seat seat, RestartGuard guard, Recovery.Result start, Runnable wake) {
    this.seat = seat;
    this.guard = guard;
    tail = new Tail(start.applied());
    start.rest().forEach(entry -> tail.put(entry.index(), entry.term(), entry.payload()));
    knownCommitted = start.applied().index();
    leaderHeardAt = seat.now() - Timing.SUCCESSION;
    gate = new SyncGate(seat);
    timer = new ElectionTimer(seat, wake);
    int term = Math.max(guard.floor(), tail.last().term());
    if (term > seat.log.term()) {
      seat.log.saveTerm(term, Log.NO_VOTE);
    }
    gate.wrote(tail.last());
    consensus = new Consensus(seat, start.applied(), start.rest(), new LogWriter());
  }

  int term() {
    return consensus.term();
  }

  int leader() {
    return consensus.leader();
  }

  /** See {@link Replica#referral}. */
  int referral() {
    long silence = seat.now() - leaderHeardAt;
    boolean inDoubt =
        leader() == Replica.NOBODY || leaderSuspected || silence > Timing.MISSED_BEATS;
    return inDoubt && silence < Timing.SUCCESSION ? seat.node : leader();
  }

  boolean behind() {
    return leadersCommitted - tail.last().index() > FAR_BEHIND;
  }

  Tail tail() {
    return tail;
  }

  @Nullable Leadership leadership() {
    return leadership;
  }

  /** How far entries may be applied. MicroRaft commits a lone member's before they are synced. */
  long committed() {
    long committed = seat.lasting(consensus.committed());
    return seat.peers.isEmpty() ? Math.min(committed, gate.synced().index()) : committed;
  }

  /** Whether the log has, or once had, the committed entry at {@code position}. */
  boolean has(Position position) {
    return position.index() <= consensus.committed()
        || position.equals(tail.positionAt(position.index()));
  }

  /** While frozen for a snapshot's installation, it takes no entries and does not stand. */
  void freeze(boolean frozen) {
    this.frozen = frozen;
  }

  boolean frozen() {
    return frozen;
  }

  /** Follows up on whatever has just happened: a message, a sync or the passing of time. */
  void advance() {
    gate.advance();
    guard.synced(gate.synced());
    if (leadership != null && !(consensus.leads() && leadership.term == term())) {
      leadership.close();
      leadership = null;
    }
    if (leadership == null && consensus.leads()) {
      leadership = new Leadership(seat, consensus, tail, gate);
      timer.heard(seat.node);
      leadership.pump();
    }
    if (leadership != null) {
      leadership.count();
    }
  }

  void tick() {
    if (leadership == null) {
      timer.tick();
      return;
    }
    timer.heard(seat.node);
    String unfit = leadership.unfit();
    if (unfit == null) {
      leadership.tick();
    } else {
      LOG.warn("Shard {}: n{} stops leading: {}", seat.spec.id(), seat.node + 1, unfit);
      stepDown();
    }
  }

  void standIfDue() {
    if (!consensus.leads() && timer.expired()) {
      consensus.follow(term());
      if (electable()) {
        canvass(consensus.stand());
      }
    }
  }

  boolean propose(byte[] payload) {
    if (leadership == null
        || leadership.handingOver()
        || tail.last().index() - committed() >= MAX_UNCOMMITTED) {
      return false;
    }
    knownCommitted = committed();
    consensus.propose(payload);
    return true;
  }

  void stepDown() {
    if (consensus.leads()) {
      consensus.follow(term());
      timer.heard(seat.node);
      seat.broadcast(new Resigned(term()));
    }
  }

  /** Stands when its turn comes, unless a leader is heard first. */
  void standSoon() {
    timer.hurry(0);
  }

  /** Stands soon, unless {@code peer} is not the leader or its next heartbeat arrives. */
  void suspect(int peer) {
    if (peer == leader() && peer != seat.node) {
      leaderSuspected = true;
      consensus.doubtLeader();
      timer.hurry(Timing.TICK + Timing.TICK / 10);
    }
  }

  void append(int from, Append request, boolean backlogged) {
    if (request.term() < term()) {
      gate.send(from, new Rejected(term(), Message.NO_ROUND, 0));
      return;
    }
    if (request.term() == resignedTerm) {
      return;
    }
    leadersCommitted = request.committed();
    leaderHeardAt = seat.now();
    leaderSuspected = false;
    boolean full = backlogged || frozen || seat.log.trouble() != null;
    refusedEntries = full;
    Append taken = full ? withoutEntries(request) : request;
    knownCommitted = Math.max(consensus.committed(), taken.committed());
    long index = consensus.append(from, taken);
    knownCommitted = consensus.committed();
    timer.heard(from);
    if (index != Consensus.REFUSED) {
      gate.send(from, new Accepted(term(), request.round(), index, full, electable()));
    } else {
      long last = tail.last().index();
      long hint = last < request.previous().index() ? last : consensus.committed();
      gate.send(from, new Rejected(term(), request.round(), hint));
    }
    long waited = gate.waitedMillis();
    if (waited >= Timing.TICK && waited < Timing.STUCK_SYNC) {
      // Promises nothing, but keeps a slow sync from looking like a dead follower.
      seat.send(from, new Accepted(term(), Message.NO_ROUND, 0, full, false));
    }
  }

  /** Tells a leader that was turned away to go on, without waiting for its next heartbeat. */
  void hasRoom() {
    if (refusedEntries && leadership == null && leader() != Replica.NOBODY) {
      refusedEntries = false;
      seat.send(leader(), new Accepted(term(), Message.NO_ROUND, 0, false, false));
    }
  }

  void accepted(int from, Accepted reply) {
    if (leadership != null && reply.term() == term()) {
      leadership.feed(from).accepted(reply);
    }
  }

  void rejected(int from, Rejected reply) {
    if (reply.term() > term()) {
      consensus.follow(reply.term());
    } else if (leadership != null && reply.term() == term()) {
      leadership.feed(from).rejected(reply);
    }
  }

  void pulled(int from, Pull pull) {
    if (leadership != null && pull.term() == term()) {
      leadership.feed(from).pulled(pull);
    }
  }

  void voteWanted(int from, VoteWanted request) {
    boolean granted = guard.allows(request) && consensus.grants(from, request);
    if (granted && request.trial()) {
      timer.grantedTrial(request.term());
    } else if (granted) {
      timer.electionBegan();
    }
    gate.send(from, new Vote(granted ? request.term() : term(), request.trial(), granted));
  }

  void vote(int from, Vote vote) {
    if (!vote.granted() && vote.term() > term()) {
      // MicroRaft ignores the term of a refused pre-vote, and can then never elect anyone.
      consensus.follow(vote.term());
    } else if (vote.granted() && vote.term() == term() + (vote.trial() ? 1 : 0) && mayLead()) {
      canvass(consensus.count(from, vote));
    }
  }

  void takeOver(int from, TakeOver request) {
    if (electable()) {
      canvass(consensus.takeOver(from, request));
    }
  }

  void resigned(int from, Resigned notice) {
    if (notice.term() == term() && from == leader()) {
      resignedTerm = term();
      consensus.follow(term());
      consensus.doubtLeader();
      timer.hurry(0);
    }
  }

  void close() {
    frozen = true;
    if (leadership != null) {
      leadership.close();
      leadership = null;
    }
  }

  private boolean mayLead() {
    return !seat.learner && guard.caughtUp() && !frozen && seat.log.trouble() == null;
  }

  private boolean electable() {
    return mayLead() && gate.waitedMillis() < Timing.SLOW_SYNC;
  }

  private void canvass(@Nullable VoteWanted request) {
    if (request != null) {
      if (!request.trial()) {
        timer.electionBegan();
      }
      seat.peers.forEach(peer -> gate.send(peer, request));
    }
  }

  private Append withoutEntries(Append request) {
    long committed = frozen ? 0 : request.committed();
    return new Append(request.term(), request.round(), request.previous(), committed, List.of());
  }

  private final class LogWriter implements Consensus.Writer {
    @Override
    public void saveTerm(int term, int vote) {
      seat.log.saveTerm(term, vote);
      gate.wrote(tail.last());
    }

    @Override
    public void append(long index, int term, byte[] payload) {
      seat.log.append(
          tail.put(index, term, payload), Math.min(seat.lasting(knownCommitted), index));
      gate.wrote(tail.last());
    }
  }
}
