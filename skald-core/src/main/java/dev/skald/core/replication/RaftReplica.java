package dev.skald.core.replication;

import static java.util.Objects.requireNonNull;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.replication.RaftMessage.Detour;
import dev.skald.core.replication.RaftMessage.Found;
import dev.skald.core.replication.RaftMessage.Lagging;
import dev.skald.core.replication.RaftMessage.Offer;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Pull;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.Seek;
import dev.skald.core.replication.RaftMessage.SteppedDown;
import dev.skald.core.replication.RaftMessage.Tail;
import dev.skald.core.replication.RaftMessage.TailAnswer;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.core.replication.RaftMessage.Vote;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Replica}. It passes each event to its {@link Startup}, {@link Raft} or {@link
 * SnapshotInstaller}, as its {@link Phase} has it. It tells the owner what has changed only once
 * the event is fully handled, so the owner may throw, call back or close it.
 */
public final class RaftReplica implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);

  private final ReplicaContext context;
  private final Owner owner;
  private final RestartGuard guard;
  private final Startup startup;
  private final SnapshotInstaller snapshots;
  private final Notifier notifier;
  private ToIntFunction<List<Log.Entry>> leastTerm = unapplied -> 0;

  /** Set exactly in the phases {@link Phase#JOINED} and {@link Phase#INSTALLING}. */
  private @Nullable Raft raft;

  private @Nullable String brokenInvariant;
  private long checkpointed;

  /** The index after which the log was last asked to keep entries for peers, or -1 to ask anew. */
  private long wanted = -1;

  public RaftReplica(
      int node, ShardSpec spec, Loop loop, Log log, Store store, Replica.Owner owner) {
    this.context = new ReplicaContext(node, spec, loop, log, store, owner, this::halt);
    this.owner = owner;
    this.guard =
        new RestartGuard(
            context.learner ? List.of() : context.peers, loop.random().nextLong(), log.term());
    startup = new Startup(context, guard);
    snapshots = new SnapshotInstaller(context, owner::mayFetch, this::restartFromStore);
    notifier = new Notifier(context, owner);
  }

  @Override
  public void start() {
    resume(context.store.position());
  }

  @Override
  public void waiveGuard(int floor) {
    guard.waive(floor);
    // It asks no peer whether that is warm. Those of a group that has just moved were at work.
    context.warmPeer = floor > 0;
  }

  @Override
  public void end(long index, int floor) {
    context.end(index, floor);
    ifLeading(LeaderState::broadcastHeartbeat);
  }

  @Override
  public void onRecovered(ToIntFunction<List<Log.Entry>> leastTerm) {
    this.leastTerm = leastTerm;
  }

  @Override
  public boolean predates(Position position) {
    return !context.learner && guard.rulesOut(position);
  }

  @Override
  public void resume(Position from) {
    context.become(Phase.REPLAYING);
    checkpointed = context.store.position().index();
    context.log.onSynced(() -> context.handle(this::settle));
    tick();
    new LogReplay(
            context,
            owner,
            from,
            result -> {
              guard.raiseFloor(leastTerm.applyAsInt(result.rest()));
              startup.recovered(open(result), result.loss(), result.unusable());
              settle();
            })
        .start();
  }

  @Override
  public void receive(int node, Input frame) {
    if (!hears(node)) {
      throw new MalformedException("node " + node + " is no peer in shard " + context.spec.id());
    }
    RaftMessage message = MessageCodec.read(frame);
    if ((message instanceof Tail tail ? tail.append() : message) instanceof AppendEntries append) {
      append.entries().forEach(entry -> check(entry.payload()));
    }
    boolean reply =
        message instanceof AppendAccepted
            || message instanceof AppendRejected
            || message instanceof Pull;
    if (!context.outlived() && (reply || context.peers.contains(node))) {
      context.handle(() -> take(node, node, message));
    }
  }

  private void takeDetour(int via, Detour detour) {
    if (detour.to() == context.node && context.peers.contains(detour.from())) {
      take(detour.from(), via, detour.message());
    } else if (detour.from() == via && context.peers.contains(detour.to())) {
      context.send(detour.to(), detour);
    }
  }

  /** {@code via} is the member that passed the message on, or else its sender. */
  private void take(int node, int via, RaftMessage message) {
    guard.heard(node);
    if (message instanceof Detour detour) {
      takeDetour(node, detour);
    } else if (message instanceof Probe probe) {
      startup.answer(node, via, probe, raft);
      if (raft != null) {
        raft.onProbe(node);
        if (newGroup() && raft.leader() == NOBODY) {
          raft.campaignSoon(); // The peer has only now started, and missed any earlier request.
        }
      }
    } else if (message instanceof Report report) {
      startup.take(node, via, report, raft);
      context.warmPeer |= report.warm();
    } else if (message instanceof Tail tail) {
      startup.take(node, tail, raft, leastTerm.applyAsInt(tail.append().entries()));
    } else if (message instanceof TailAnswer answer) {
      startup.take(node, answer);
    } else if (raft != null) {
      dispatch(raft, node, message);
    }
    settle();
  }

  /** Whether its group has just been made by a split or a move, and has had no leader yet. */
  private boolean newGroup() {
    return guard.waived() && !notifier.everLed();
  }

  private void check(byte[] payload) {
    if (Exclusion.isIn(payload)) {
      Exclusion.read(payload);
    } else {
      owner.check(payload);
    }
  }

  @Override
  public boolean propose(int term, byte[] payload) {
    if (payload.length > Log.MAX_PAYLOAD) {
      throw new IllegalArgumentException("an entry of " + payload.length + " bytes is too large");
    }
    if (Exclusion.isIn(payload)) {
      throw new IllegalArgumentException("an entry starts with a mark that is reserved");
    }
    LeaderState leading = leaderState();
    try {
      return leading != null && leadsIn(leading, term) && leading.propose(payload);
    } catch (BrokenInvariantException broken) {
      halt(broken);
      return false;
    }
  }

  @Override
  public boolean confirm(int term) {
    LeaderState leading = leaderState();
    return leading != null && leadsIn(leading, term) && leading.beginRead();
  }

  private boolean leadsIn(LeaderState leading, int term) {
    return term == notifier.leadingTerm() && term == leading.term;
  }

  @Override
  public void flush() {
    ifLeading(LeaderState::flush);
    if (context.peers.isEmpty()) {
      ifLeading(leading -> settle()); // A lone member's reads wait for no answer.
    }
  }

  @Override
  public boolean excluded() {
    return raft != null && !raft.log.inSync.counts(context.node);
  }

  @Override
  public boolean allInSync() {
    return raft != null && raft.allInSync();
  }

  @Override
  public Lag lag() {
    return raft == null ? Lag.NONE : raft.lag();
  }

  @Override
  public int leader() {
    return raft == null ? NOBODY : raft.leader();
  }

  @Override
  public boolean hearsLeader() {
    return raft != null && raft.hearsLeader();
  }

  @Override
  public int referral() {
    return raft == null ? NOBODY : raft.referral();
  }

  @Override
  public boolean behind() {
    return raft == null || !caughtUp() || raft.behind();
  }

  @Override
  public boolean trailing() {
    return behind() || (raft != null && raft.trailing());
  }

  @Override
  public long syncDelayMillis() {
    return raft == null ? 0 : raft.log.gate.waitedMillis();
  }

  @Override
  public boolean fetching() {
    return snapshots.installingOnTime() || snapshots.flowing();
  }

  @Override
  public boolean caughtUp() {
    return raft != null && startup.over() && !snapshots.awaited(raft);
  }

  @Override
  public boolean canTransferTo(int node) {
    LeaderState leading = leaderState();
    return leading != null && leading.canTransferTo(node);
  }

  @Override
  public void setReluctant(boolean reluctant) {
    context.reluctant = reluctant;
  }

  @Override
  public void setSuccession(List<Integer> members) {
    context.succession = members;
  }

  @Override
  public boolean holdsUpCopies() {
    return context.exports.failing() || startup.strandsAPeer();
  }

  @Override
  public boolean wouldRatherFollow() {
    return context.wouldRatherFollow();
  }

  @Override
  public boolean reluctant(int node) {
    LeaderState leading = leaderState();
    return leading != null && leading.progress(node).reluctant();
  }

  @Override
  public boolean hears(int node) {
    LeaderState leading = leaderState();
    return context.peers.contains(node) || (leading != null && leading.isLearner(node));
  }

  @Override
  public void setLearners(List<Integer> nodes) {
    ifLeading(leading -> leading.setLearners(nodes));
  }

  @Override
  public boolean inStep(int node) {
    LeaderState leading = leaderState();
    return leading != null && hears(node) && leading.inStep(node);
  }

  @Override
  public @Nullable LeaderContact contact() {
    LeaderState leading = leaderState();
    return leading == null ? null : leading.contact();
  }

  @Override
  public boolean installing() {
    return context.installing();
  }

  @Override
  public void transferTo(int node) {
    ifLeading(
        leading -> {
          if (context.peers.contains(node)) {
            leading.transferTo(node);
          }
          context.after(
              Timing.TRANSFER,
              () -> {
                if (leading.equals(leaderState())) {
                  stepDown();
                }
              });
        });
  }

  @Override
  public void stepDown() {
    context.handle(
        () -> {
          if (raft != null) {
            raft.stepDown();
            settle();
          }
        });
  }

  @Override
  public void checkpointed(long index) {
    if (index > checkpointed) {
      context.handle(() -> trimTo(index));
      useRoom();
    }
  }

  @Override
  public void useRoom() {
    Raft joined = raft;
    if (joined != null && joined.heldUp() && owner.hasRoomToApply()) {
      context.handle(
          () -> {
            settle();
            if (!context.closed() && !owner.backlogged()) {
              joined.hasRoom();
            }
          });
    }
  }

  private void trimTo(long index) {
    long logged = Math.max(context.log.lastIndex(), context.log.expectedSnapshot());
    Invariant.WRITE_AHEAD.check(index <= logged, "it has entry %d of %d", index, logged);
    checkpointed = index;
    wanted = -1;
    trimLog();
  }

  @Override
  public boolean storeLost() {
    return context.storeLost();
  }

  @Override
  public void suspect(int node) {
    Raft joined = raft;
    if (joined != null) {
      context.handle(() -> joined.suspect(node));
    }
  }

  @Override
  public void assumeLost(int node) {
    guard.assumeLost(node);
    context.handle(this::settle);
  }

  @Override
  public @Nullable String brokenInvariant() {
    return brokenInvariant;
  }

  @Override
  public String describe() {
    return switch (context.phase()) {
      case NEW, REPLAYING -> "replaying its log";
      case PROBING -> startup.obstacle();
      case JOINED -> StatusText.of(context, requireNonNull(raft), guard, snapshots);
      case INSTALLING -> "installing a snapshot";
      case HALTED, CLOSED -> "stopped";
    };
  }

  @Override
  public void close() {
    stop(Phase.CLOSED);
  }

  private void halt(BrokenInvariantException broken) {
    LOG.error("Shard {} halts here, and keeps its files", context.spec.id(), broken);
    if (!context.closed()) {
      brokenInvariant = broken.getMessage();
      stop(Phase.HALTED);
    }
  }

  private void stop(Phase last) {
    context.become(last);
    // The log outlives the replica, and would keep it and its store in memory.
    context.log.onSynced(() -> {});
    startup.close();
    if (raft != null) {
      raft.close();
      raft = null;
    }
    snapshots.close();
  }

  private @Nullable LeaderState leaderState() {
    return raft == null ? null : raft.leaderState();
  }

  private void ifLeading(Consumer<LeaderState> event) {
    LeaderState leading = leaderState();
    if (leading != null) {
      context.handle(() -> event.accept(leading));
    }
  }

  private void dispatch(Raft joined, int from, RaftMessage message) {
    switch (message) {
      case AppendEntries m ->
          joined.onAppendEntries(from, m, owner.backlogged(), snapshots.installingOnTime());
      case AppendAccepted m -> joined.onAccepted(from, m);
      case AppendRejected m -> joined.onRejected(from, m);
      case RequestVote m -> joined.onRequestVote(from, m);
      case Vote m -> joined.onVote(from, m);
      case TimeoutNow m -> joined.onTimeoutNow(from, m);
      case SteppedDown m -> joined.onSteppedDown(from, m);
      case Seek m -> joined.onSeek(from, m);
      case Found m -> joined.onFound(from, m);
      case Lagging m -> joined.onLagging(m);
      case Pull m -> joined.onPull(from, m);
      case Offer m -> snapshots.offered(joined, from, m);
      case Chunk m -> snapshots.take(m);
      default -> throw new IllegalArgumentException("not for a member: " + message);
    }
  }

  private void tick() {
    context.after(
        Timing.TICK,
        () -> {
          tick();
          settle();
        });
    startup.tick();
    if (raft != null) {
      raft.tick();
    }
    snapshots.tick();
    context.exports.tick();
    trimLog();
  }

  private void trimLog() {
    LeaderState leading = leaderState();
    context.log.setPeerOutrun(leading != null && leading.outrunsAPeer());
    long needed = leading == null ? checkpointed : Math.min(checkpointed, leading.wanted());
    // What a lost store had is no use without it, and not needed if it returns, so it may still go.
    if (needed != wanted && !storeLost()) {
      wanted = needed;
      context.log.trim(checkpointed, wanted);
    }
  }

  private void restartFromStore() {
    Position position = context.store.position();
    context.log.clear(position.index());
    trimTo(position.index());
    owner.restored();
    if (!context.closed()) {
      join(open(new LogReplay.Result(position, List.of(), LostFiles.NONE)));
      settle();
    }
  }

  private RaftLog open(LogReplay.Result start) {
    InSyncSet inSync = new InSyncSet(context, guard, owner.membership());
    start.rest().forEach(entry -> inSync.logged(entry.index(), entry.payload()));
    return new RaftLog(context, start, inSync);
  }

  private void join(RaftLog log) {
    context.become(Phase.JOINED);
    raft = new Raft(context, guard, log, this::campaignIfDue);
    raft.advance();
    raft.tick();
    if (!newGroup() && guard.reportedLess(context.spec.nodes().getFirst(), log.last())) {
      raft.campaignSoon(); // The preferred leader has a head start that it can't use.
    }
  }

  private void campaignIfDue() {
    if (raft != null) {
      raft.campaignIfDue();
      settle();
    }
  }

  /** Ends every event: joins if it now can, and brings the owner up to date. */
  private void settle() {
    RaftLog start = startup.admit();
    if (start != null) {
      join(start);
    }
    if (raft != null) {
      raft.advance();
      startup.advance();
      notifier.tell(raft);
    }
  }
}
