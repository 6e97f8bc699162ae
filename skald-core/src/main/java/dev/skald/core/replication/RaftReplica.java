package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.Message.Accepted;
import dev.skald.core.replication.Message.Append;
import dev.skald.core.replication.Message.Chunk;
import dev.skald.core.replication.Message.Offer;
import dev.skald.core.replication.Message.Probe;
import dev.skald.core.replication.Message.Pull;
import dev.skald.core.replication.Message.Rejected;
import dev.skald.core.replication.Message.Report;
import dev.skald.core.replication.Message.Resigned;
import dev.skald.core.replication.Message.TakeOver;
import dev.skald.core.replication.Message.Vote;
import dev.skald.core.replication.Message.VoteWanted;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Replica} on MicroRaft. It passes each event to its {@link Entrance}, {@link Member} or
 * {@link SnapshotInstaller}. It tells the owner what has changed only once the event is fully
 * handled, so the owner may throw, call back or close it.
 */
public final class RaftReplica implements Replica {
  private final Seat seat;
  private final Owner owner;
  private final RestartGuard guard;
  private final Entrance entrance;
  private final SnapshotInstaller snapshots;
  private @Nullable Member member;
  private long applied;
  private long checkpointed;
  private long wanted = -1;
  private int toldTerm;
  private int toldLeader = NOBODY;
  private int leadingTerm;
  private boolean telling;

  /** Whether its group has just been made by a split or a move, and has had no leader yet. */
  private boolean newborn;

  public RaftReplica(
      int node, ShardSpec spec, Loop loop, Log log, Store store, Replica.Owner owner) {
    this.seat = new Seat(node, spec, loop, log, store, owner);
    this.owner = owner;
    this.guard =
        new RestartGuard(
            seat.learner ? List.of() : seat.peers, loop.random().nextLong(), log.term());
    entrance = new Entrance(seat, guard);
    snapshots = new SnapshotInstaller(seat, owner::mayFetch, this::restartFromStore);
  }

  @Override
  public void start() {
    resume(seat.store.position());
  }

  @Override
  public void waiveGuard(int floor) {
    guard.waive(floor);
    newborn = true;
  }

  @Override
  public void end(long index, int floor) {
    seat.end(index, floor);
    Leadership leadership = leadership();
    if (leadership != null) {
      leadership.beat();
    }
  }

  @Override
  public boolean predates(Position position) {
    return !seat.learner && guard.rulesOut(position);
  }

  @Override
  public void resume(Position from) {
    checkpointed = seat.store.position().index();
    seat.log.onSynced(this::settle);
    tick();
    new Recovery(
            seat,
            owner,
            from,
            result -> {
              entrance.recovered(result);
              settle();
            })
        .start();
  }

  @Override
  public void receive(int node, Input frame) {
    if (!hears(node)) {
      throw new MalformedException("node " + node + " is no peer in shard " + seat.spec.id());
    }
    Message message = Codec.read(frame);
    if (message instanceof Append append) {
      append.entries().forEach(entry -> owner.check(entry.payload()));
    }
    boolean reply =
        message instanceof Accepted || message instanceof Rejected || message instanceof Pull;
    if (seat.closed() || seat.outlived() || !(reply || seat.peers.contains(node))) {
      return;
    }
    guard.heard(node);
    if (message instanceof Probe probe) {
      entrance.answer(node, probe, member);
      suspect(node); // A leader that probes has restarted.
      if (newborn && member != null && member.leader() == NOBODY) {
        member.standSoon(); // The peer has only now started, and missed any earlier canvass.
      }
    } else if (message instanceof Report report) {
      guard.take(node, report);
    } else if (member != null) {
      dispatch(member, node, message);
    }
    settle();
  }

  @Override
  public boolean propose(int term, byte[] payload) {
    if (payload.length > Log.MAX_PAYLOAD) {
      throw new IllegalArgumentException("an entry of " + payload.length + " bytes is too large");
    }
    return member != null
        && term == leadingTerm
        && term == member.term()
        && member.propose(payload);
  }

  @Override
  public void flush() {
    Leadership leadership = leadership();
    if (leadership != null) {
      leadership.pump();
    }
  }

  @Override
  public int leader() {
    return member == null ? NOBODY : member.leader();
  }

  @Override
  public int referral() {
    return member == null ? NOBODY : member.referral();
  }

  @Override
  public boolean behind() {
    return member == null || !caughtUp() || member.behind();
  }

  @Override
  public boolean fetching() {
    return installing() || snapshots.flowing();
  }

  @Override
  public boolean caughtUp() {
    return guard.caughtUp();
  }

  @Override
  public boolean canHandOverTo(int node) {
    Leadership leadership = leadership();
    return leadership != null && leadership.canHandOverTo(node);
  }

  @Override
  public boolean hears(int node) {
    Leadership leadership = leadership();
    return seat.peers.contains(node) || (leadership != null && leadership.teaches(node));
  }

  @Override
  public void teach(int node) {
    Leadership leadership = leadership();
    if (leadership != null) {
      leadership.teach(node);
    }
  }

  @Override
  public boolean inStep(int node) {
    Leadership leadership = leadership();
    return leadership != null && hears(node) && leadership.inStep(node);
  }

  @Override
  public boolean installing() {
    return member != null && member.frozen();
  }

  @Override
  public void handOver(int node) {
    Leadership leadership = leadership();
    if (leadership == null) {
      return;
    }
    if (seat.peers.contains(node)) {
      leadership.handOver(node);
    }
    seat.after(
        Timing.HAND_OVER,
        () -> {
          if (member != null && member.term() == leadership.term) {
            stepDown();
          }
        });
  }

  @Override
  public void stepDown() {
    if (member != null) {
      member.stepDown();
      settle();
    }
  }

  @Override
  public void checkpointed(long index) {
    if (!seat.closed() && index > checkpointed) {
      checkpointed = index;
      wanted = -1;
      releaseLog();
      if (member != null && !member.frozen() && !owner.backlogged()) {
        member.hasRoom();
      }
    }
  }

  @Override
  public void suspect(int node) {
    if (member != null) {
      member.suspect(node);
    }
  }

  @Override
  public void assumeLost(int node) {
    guard.assumeLost(node);
    settle();
  }

  @Override
  public String describe() {
    if (seat.closed()) {
      return "stopped";
    }
    if (member == null) {
      return entrance.obstacle();
    }
    if (member.frozen()) {
      return "installing a snapshot";
    }
    String receiving = snapshots.progress();
    if (receiving != null) {
      return receiving;
    }
    if (seat.learner) {
      return "taking a copy, at entry " + member.tail().last().index();
    }
    if (!caughtUp()) {
      return "catching up, at entry " + member.tail().last().index() + " of " + guard.bar().index();
    }
    if (leader() == NOBODY) {
      return "waiting for an election after term " + member.term();
    }
    return (leader() == seat.node ? "leading" : "following " + Seat.name(leader()))
        + " in term "
        + member.term();
  }

  @Override
  public void close() {
    seat.close();
    // The log outlives the replica, and would keep it and its store in memory.
    seat.log.onSynced(() -> {});
    entrance.close();
    if (member != null) {
      member.close();
      member = null;
    }
    snapshots.close();
  }

  private @Nullable Leadership leadership() {
    return member == null ? null : member.leadership();
  }

  private void dispatch(Member joined, int from, Message message) {
    switch (message) {
      case Append m -> joined.append(from, m, owner.backlogged());
      case Accepted m -> joined.accepted(from, m);
      case Rejected m -> joined.rejected(from, m);
      case VoteWanted m -> joined.voteWanted(from, m);
      case Vote m -> joined.vote(from, m);
      case TakeOver m -> joined.takeOver(from, m);
      case Resigned m -> joined.resigned(from, m);
      case Pull m -> joined.pulled(from, m);
      case Offer m -> snapshots.offered(joined, from, m);
      case Chunk m -> snapshots.take(m);
      default -> throw new IllegalArgumentException("not for a member: " + message);
    }
  }

  private void tick() {
    seat.after(
        Timing.TICK,
        () -> {
          tick();
          settle();
        });
    entrance.tick();
    if (member != null) {
      member.tick();
    }
    snapshots.tick();
    releaseLog();
  }

  private void releaseLog() {
    Leadership leadership = leadership();
    long needed = leadership == null ? checkpointed : Math.min(checkpointed, leadership.wanted());
    if (needed != wanted) {
      wanted = needed;
      seat.log.release(checkpointed, wanted);
    }
  }

  private void restartFromStore() {
    Position position = seat.store.position();
    seat.log.clear();
    checkpointed(position.index());
    join(new Recovery.Result(position, List.of()));
    owner.restored();
    settle();
  }

  private void join(Recovery.Result start) {
    applied = start.applied().index();
    member =
        new Member(
            seat,
            guard,
            start,
            () -> {
              if (member != null) {
                member.standIfDue();
                settle();
              }
            });
    member.advance();
    member.tick();
  }

  /** Ends every event: joins if it now can, and brings the owner up to date. */
  private void settle() {
    Recovery.Result start = entrance.admit();
    if (start != null) {
      join(start);
    }
    if (member != null) {
      member.advance();
    }
    if (telling) {
      return;
    }
    telling = true;
    try {
      boolean more = true;
      while (more && member != null) {
        more = tellOwner(member);
      }
    } finally {
      telling = false;
    }
  }

  /** Tells the owner one thing, and returns false if there was nothing to tell. */
  private boolean tellOwner(Member joined) {
    Leadership leadership = joined.leadership();
    if (joined.term() != toldTerm || joined.leader() != toldLeader) {
      toldTerm = joined.term();
      toldLeader = joined.leader();
      newborn &= toldLeader == NOBODY;
      owner.leaderChanged(toldTerm, toldLeader);
    } else if (applied < joined.committed() && !joined.frozen()) {
      Log.Entry entry = joined.tail().get(++applied);
      joined.tail().trim(applied);
      owner.apply(new Position(entry.term(), entry.index()), entry.payload());
    } else if (leadership != null
        && leadingTerm != leadership.term
        && applied >= leadership.firstIndex) {
      leadingTerm = leadership.term;
      owner.leading(leadingTerm);
    } else {
      return false;
    }
    return true;
  }
}
