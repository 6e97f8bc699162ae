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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Replica} on MicroRaft. It recovers its log, hears from its peers, and then joins as a
 * {@link Member}. It tells the owner what has changed only once each event is fully handled, so the
 * owner may throw, call back or close it.
 */
public final class RaftReplica implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);

  private final Seat seat;
  private final Owner owner;
  private final RestartGuard guard;
  private final Set<Integer> probedBack = new HashSet<>();
  private Recovery.@Nullable Result recovered;
  private @Nullable Member member;
  private @Nullable SnapshotReceiver incoming;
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
              recovered = result;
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
      seat.send(node, report(probe));
      if (guard.unheard().contains(node) && probedBack.add(node)) {
        seat.send(node, guard.probe()); // It started later, and missed the first one.
      }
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
    return installing() || (incoming != null && incoming.flowing());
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
    if (member == null && recovered == null) {
      return "replaying its log";
    }
    if (member == null) {
      return guard.heardAll()
          ? "its only copy is lost"
          : "waiting to hear from " + guard.unheard().stream().map(RaftReplica::name).toList();
    }
    if (member.frozen()) {
      return "installing a snapshot";
    }
    if (incoming != null && incoming.pulling()) {
      return "receiving a snapshot, " + incoming.percent() + "% done";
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
    return (leader() == seat.node ? "leading" : "following " + name(leader()))
        + " in term "
        + member.term();
  }

  @Override
  public void close() {
    seat.close();
    recovered = null;
    if (member != null) {
      member.close();
      member = null;
    }
    if (incoming != null) {
      incoming.abandon();
    }
  }

  /** As operators count nodes. */
  private static String name(int node) {
    return "n" + (node + 1);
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
      case Offer m -> consider(joined, from, m);
      case Chunk m -> {
        if (incoming != null) {
          incoming.take(m);
        }
      }
      default -> throw new IllegalArgumentException("not for a member: " + message);
    }
  }

  private Report report(Probe probe) {
    if (member != null) {
      return new Report(probe.nonce(), member.term(), member.tail().last());
    }
    if (recovered != null) {
      return new Report(
          probe.nonce(), Math.max(seat.log.term(), recovered.last().term()), recovered.last());
    }
    // Where the log will end is not known yet. The peer asks again, so an upper bound will do.
    Position stored = seat.store.position();
    int term = Math.max(seat.log.term(), stored.term());
    return new Report(
        probe.nonce(), term, new Position(term, Math.max(seat.log.lastIndex(), stored.index())));
  }

  private void tick() {
    seat.after(
        Timing.TICK,
        () -> {
          tick();
          settle();
        });
    if (!guard.caughtUp() && !seat.learner) {
      seat.broadcast(guard.probe());
    }
    if (member != null) {
      member.tick();
    }
    if (incoming != null) {
      incoming.tick();
    }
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

  private void consider(Member joined, int from, Offer offer) {
    if (offer.term() != joined.term()
        || from != joined.leader()
        || joined.frozen()
        || joined.has(offer.position())) {
      return;
    }
    if (incoming != null) {
      if (offer.term() == incoming.offer.term() && offer.id() <= incoming.offer.id()) {
        return;
      }
      incoming.abandon();
    }
    if (owner.mayFetch()) {
      incoming = new SnapshotReceiver(seat, from, offer, this::install);
      incoming.advance();
    }
  }

  private void install() {
    Member old = member;
    if (old == null || incoming == null) {
      return;
    }
    // Another leader may have sent the entries meanwhile, and counted on them and on later ones.
    if (old.leadership() != null || old.has(incoming.offer.position())) {
      incoming.abandon();
      return;
    }
    old.freeze(true);
    incoming.install(
        installed -> {
          if (seat.closed()) {
            return;
          }
          if (installed) {
            old.close();
            restartFromStore();
          } else {
            LOG.warn("Shard {}: a snapshot could not be installed", seat.spec.id());
            old.freeze(false);
          }
        });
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
    // A lone member with an empty log has nobody to recover from, and must not start afresh.
    if (recovered != null
        && guard.heardAll()
        && !(seat.peers.isEmpty() && recovered.last().index() == 0)) {
      Recovery.Result start = recovered;
      recovered = null;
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
