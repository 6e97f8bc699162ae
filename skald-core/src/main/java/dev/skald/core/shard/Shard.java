package dev.skald.core.shard;

import dev.skald.core.archive.Segmenter;
import dev.skald.core.call.AnswersAwaited;
import dev.skald.core.call.AnswersOwed;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.health.ReplicaHealth;
import dev.skald.core.leader.Leader;
import dev.skald.core.leader.UnreadableWork;
import dev.skald.core.legacy.Migration;
import dev.skald.core.memory.Budgets;
import dev.skald.core.metrics.Counters;
import dev.skald.core.metrics.Workload;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.LostChanges;
import dev.skald.core.reconfiguration.Mover;
import dev.skald.core.reconfiguration.Reconfiguration;
import dev.skald.core.reconfiguration.SplitChild;
import dev.skald.core.reconfiguration.SplitEntry;
import dev.skald.core.reconfiguration.Splitter;
import dev.skald.core.replication.RaftReplica;
import dev.skald.core.replication.Replica;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.OpenRequests;
import dev.skald.core.scheduler.Pace;
import dev.skald.core.scheduler.Scheduler;
import dev.skald.core.shard.Proposer.Speculation;
import dev.skald.core.state.BatchDates;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Rows;
import dev.skald.core.state.UnreadableRowException;
import dev.skald.core.state.UpperHalf;
import dev.skald.core.time.ShardClock;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one shard: its state, its place in the Raft group and, while it leads, its {@link
 * Proposer}.
 */
final class Shard implements Replica.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

  /** How long a node that is stopping waits for outside calls, within its time to hand over. */
  private static final long LAST_CALLS_MILLIS = 2000;

  private static final long ARCHIVE_REPORT_MILLIS = 250;

  private final Environment env;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private final Counters counters;
  private final SplitChild.Receiver childReceiver;
  private final Consumer<DamagedException> onDamage;
  private final LeaderPlacement placement;
  private final LeaderFrames leaderFrames;
  private final ExpiryClock expiry;
  private final MissedDeletions deletions;
  private final RetainedCuts retainedCuts;
  private final HungCode hungCode = new HungCode();
  private final SuspectReports suspects;
  private final AnswersAwaited awaited = new AnswersAwaited();
  private final Consumer<AnswersOwed> onOwed;
  private final UnreadableWork unreadableWork;
  private final LeaderStarts leaderStarts;
  private final long lastIndexAtOpen;

  /** Whether it has applied a batch that its log did not have when it was opened. */
  private boolean advanced;

  private ShardSpec spec;
  private ShardClock clock;
  private Replica replica;
  private Reconfiguration reconfiguration;
  private CommittedState state;
  private CheckpointPolicy checkpoints;
  private @Nullable Proposer proposer;

  /** Whether the proposer waits for {@link LeaderStarts} to begin its first speculation. */
  private boolean awaitsStart;

  private @Nullable SplitChild splitChild;
  private long reportsAt = Long.MIN_VALUE;
  private int term;
  private boolean rejoined;
  private boolean closed;

  Shard(
      Environment env,
      ShardSpec spec,
      Loop loop,
      Log log,
      Store store,
      Counters counters,
      SplitChild.Receiver childReceiver,
      LeaderStarts leaderStarts,
      Consumer<AnswersOwed> onOwed,
      Consumer<DamagedException> onDamage) {
    this.onDamage = onDamage;
    this.env = env;
    this.spec = spec;
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.counters = counters;
    this.childReceiver = childReceiver;
    this.leaderStarts = leaderStarts;
    this.onOwed = onOwed;
    lastIndexAtOpen = log.lastIndex();
    placement = new LeaderPlacement(env, loop);
    suspects = new SuspectReports(env, loop, spec);
    if (spec.isOn(env.node())) {
      env.claims().behind(loop.millis());
    }
    unreadableWork = new UnreadableWork(spec.id(), loop, env.observer());
    deletions = new MissedDeletions(loop, store, env.settings().eraseWithin());
    retainedCuts = new RetainedCuts(env.node(), loop, store, env.settings().eraseWithin());
    clock = new ShardClock(loop, spec, env.node());
    expiry = new ExpiryClock(env, loop, log, store);
    state = new CommittedState(store, this::checkpointBytes);
    checkpoints = newCheckpointPolicy(state);
    replica = new RaftReplica(env.node(), spec, loop, log, store, this);
    reconfiguration = new Reconfiguration(env, loop, log, spec, replica, loop.random().nextLong());
    reconfiguration.inspect(state);
    leaderFrames = new LeaderFrames(env, loop, spec.id(), () -> replica.referral(), this::obstacle);
    UpperHalf upper = UpperHalf.in(state);
    if (upper != null && upper.spec().isOn(env.node())) {
      env.clusterMap().learn(upper.spec());
      splitChild = new SplitChild(upper);
      childReceiver.take(splitChild, null);
    }
    reportPassedSplit();
  }

  /** The store's last batch came before a split or a restore, so no cut can be wrong about it. */
  void foundedOnItsStore() {
    clock.foundedAfter(state.dates().last());
  }

  private void reportPassedSplit() {
    Placement stored = Placement.in(state);
    if (stored != null && stored.spec().id() == spec.id()) {
      childReceiver.passed(stored.spec().end());
    }
  }

  private CheckpointPolicy newCheckpointPolicy(CommittedState of) {
    return new CheckpointPolicy(
        loop, log, of, this::checkpointBytes, budgets(), index -> checkpointed(of, index));
  }

  private int checkpointBytes() {
    return env.settings().checkpointBytes();
  }

  @Override
  public Budgets budgets() {
    return env.shares().budgets();
  }

  private void checkpointed(CommittedState of, long index) {
    if (!closed && of.equals(state)) {
      replica.checkpointed(index);
    }
  }

  Replica replica() {
    return replica;
  }

  RetainedCuts retainedCuts() {
    return retainedCuts;
  }

  Reconfiguration reconfiguration() {
    return reconfiguration;
  }

  /** Takes on a later epoch. A later generation is a new Raft group, which goes on with the log. */
  void follow(ShardSpec next) {
    boolean regroups = next.generation() > spec.generation();
    spec = next;
    if (regroups) {
      LOG.info("Shard {} is now on nodes {}.", spec.id(), spec.nodes());
      stopLeading(spec.nodes().getFirst());
      awaited.expect(loop.millis());
      replica.close();
      env.leaders().observe(spec.id(), spec.nodes().getFirst());
      env.leaders().observe(spec.id(), Leaders.NOBODY);
      clock = new ShardClock(loop, spec, env.node(), clock.steady);
      replica = new RaftReplica(env.node(), spec, loop, log, store, this);
      reconfiguration = reconfiguration.into(spec, replica);
      reconfiguration.inspect(state);
      replica.resume(state.position());
    }
  }

  private @Nullable Speculation speculation() {
    return proposer == null ? null : proposer.speculation();
  }

  /** Runs {@code action} if this replica leads, and says whether it does. */
  private boolean ifLeading(Consumer<Speculation> action) {
    Speculation speculation = speculation();
    if (speculation != null) {
      action.accept(speculation);
    }
    return speculation != null;
  }

  /** Gives the directory a node's report, and returns false if this replica does not run it. */
  boolean receiveHeartbeat(int node, Input frame) {
    return ifLeading(speculation -> speculation.leader().receiveHeartbeat(node, frame));
  }

  /** Whether it leads, and its group is not about to end. */
  boolean takesOrders() {
    Speculation speculation = speculation();
    return speculation != null && !speculation.mover().closing();
  }

  /** Asks, if this replica leads, for the shard to go from {@code epoch} to {@code nodes}. */
  void move(int epoch, List<Integer> nodes) {
    ifLeading(speculation -> speculation.mover().order(epoch, nodes));
  }

  /** Asks, if this replica leads, for the shard to be halved, if it is still in {@code epoch}. */
  void split(int epoch) {
    ifLeading(speculation -> speculation.splitter().order(epoch));
  }

  /** The last entry applied. */
  Position position() {
    return state.position();
  }

  void receive(int node, Frames.Kind kind, Input frame) {
    switch (kind) {
      case REPLICATION -> {
        if (frame.varint() != spec.generation()) {
          loop.send(node, env.clusterMap().about(spec.id()).toFrame());
        } else if (replica.hears(node)) {
          suspects.heard(node);
          if (clock.read(node, frame, leads()) && leads()) {
            LOG.warn(
                "Shard {} gets a new leader, since this machine may have been suspended, or else n{}'s clock is fast.",
                spec.id(),
                node + 1);
            replica.stepDown(); // What it has not committed may be dated in the past.
          }
          if (frame.remaining() > 0) {
            replica.receive(node, frame);
          }
        }
      }
      case MOVE_POLL, MOVE_STATUS -> reconfiguration.receive(node, kind, frame);
      case CLAIM -> placement.claimedBy(node, frame, spec);
      case OFFER -> placement.offered(node, frame, replica.leader());
      case LATE_ANSWER -> awaited.receive(frame, loop.millis());
      case SUSPECTS -> suspects.receive(node, frame);
      case SPLIT_NOTICE -> checkpoints.hurry();
      default -> leaderFrames.receive(speculation(), node, kind, frame);
    }
  }

  void sendOutputs() {
    if (proposer != null) {
      proposer.sendOutputs();
    }
    replica.flush();
  }

  void beginRound(Scheduler scheduler) {
    if (proposer != null) {
      scheduler.offer(proposer.beginRound(reconfiguration.ended()), onDamage);
    }
  }

  /** Returns whether there is more to do at once. */
  boolean endRound(long roundNanos) {
    boolean more = proposer != null && proposer.endRound(reconfiguration.ended(), roundNanos);
    replica.flush();
    reconfiguration.work();
    return more;
  }

  @Override
  public void apply(Position position, byte[] payload) {
    reportingDamage(() -> applyEntry(position, payload));
  }

  @Override
  public void applyMembership(Position position, byte[] entry) {
    state.applyMembership(position, entry);
  }

  @Override
  public byte[] membership() {
    return state.membership();
  }

  @Override
  public void confirmed() {
    if (proposer != null && proposer.proposing() && proposer.confirmed()) {
      counters.add(Counters.Count.READ_BATCHES, 1);
    }
  }

  /**
   * The replica also calls back from timers and disk callbacks, where nobody else would catch it.
   */
  private void reportingDamage(Runnable readsTheStore) {
    try {
      readsTheStore.run();
    } catch (UnreadableRowException unreadable) {
      stopLeading(Replica.NOBODY); // The entry may be half applied, so the replica must halt.
      onDamage.accept(unreadable);
    } catch (DamagedException damage) {
      onDamage.accept(damage);
    } catch (MalformedException unreadable) {
      // This must not pass for a bad frame, or the replica would go on without the entry.
      throw new IllegalStateException(
          "Shard " + spec.id() + " has committed data that can't be read", unreadable);
    }
  }

  private void applyEntry(Position position, byte[] payload) {
    if (Reconfiguration.isMarked(payload)) {
      state.apply(position, Reconfiguration.unmark(payload));
      reconfiguration.inspect(state);
    } else {
      state.apply(
          position,
          SplitEntry.isIn(payload) ? divide(position, SplitEntry.read(payload)) : payload);
    }
    byte[] batch = Segmenter.batchIn(payload);
    retainedCuts.applied(batch, state, checkpoints);
    checkpoints.applied();
    advanced |= batch.length > 0 && position.index() > lastIndexAtOpen;
    env.archive().watcher().applied(spec.id(), payload, state);
    Speculation speculation = speculation();
    if (speculation != null) {
      speculation.archiver().applied(position.index(), payload);
    }
    env.rejoinPacer().applied(payload.length);
    hungCode.forgetQuarantined(state);
    if (proposer != null && proposer.proposing() && batch.length > 0) {
      counters.add(Counters.Count.BATCHES, 1);
      counters.add(Counters.Count.BATCH_BYTES, payload.length);
      env.observer().committed(spec.id(), payload.length, proposer.nanosSinceProposal());
      proposer.committed();
    }
  }

  /** Starts the upper half from the state as it is, and gives the lower half's batch. */
  private byte[] divide(Position position, SplitEntry split) {
    env.clusterMap().learn(split.lower(), split.upper());
    // A later split proves that the one before it is over.
    forgetChild();
    SplitChild begun = new SplitChild(split.upper(), state.position(), replica.predates(position));
    if (split.upper().isOn(env.node()) && !begun.over(env.clusterMap())) {
      LOG.info("Shard {} splits, and its upper half is shard {}.", spec.id(), split.upper().id());
      splitChild = begun;
      checkpoints.saveAndHold();
      begun.offer(store, childReceiver, loop.millis());
    }
    return split.batch();
  }

  private void tendChild(SplitChild child) {
    if (child.over(env.clusterMap())) {
      forgetChild();
    } else if (child.needsCopy()) {
      child.offer(store, childReceiver, loop.millis());
    } else if (UpperHalf.in(state) == null) {
      forgetChild(); // A leader has seen it established, though its replica here lags.
    } else {
      checkpoints.endHold();
    }
  }

  private void forgetChild() {
    splitChild = null;
    checkpoints.endHold();
  }

  @Override
  public void leading(int term) {
    stopLeading(env.node());
    proposer =
        new Proposer(
            env.node(),
            term,
            loop,
            replica,
            store,
            state,
            checkpoints,
            () -> newSpeculation(term),
            () -> Migration.nextBatch(state, spec, loop),
            unreadableWork,
            this::handingOver);
    if (Migration.isDue(state)) {
      if (env.catalog().hasPrefixes()) {
        throw new IllegalStateException("This build can't run here. " + Migration.NO_PREFIXES);
      }
      LOG.info(
          "Shard {} is migrating from an earlier release's format, and serves after that.",
          spec.id());
    }
    tryToStart(proposer);
  }

  /** {@code successor} is nobody if the shard's next group is to elect one. */
  private void handingOver(int successor, AnswersOwed answers) {
    onOwed.accept(answers);
    if (successor != Replica.NOBODY) {
      placement.handingOver(successor, spec);
    }
  }

  private void tryToStart(Proposer elected) {
    awaitsStart = !leaderStarts.tryToRun(() -> reportingDamage(elected::beginSpeculation));
  }

  private Speculation newSpeculation(int leadingTerm) {
    ShardSpec begun = LostChanges.asBegun(spec, state, env.clusterMap());
    Context context = new Context(env, begun, loop, state, clock, counters);
    context.user.onOutOfMemory(owner -> hungCode.add(owner, loop.millis()));
    context.user.awaitFormerLeader(() -> suspects.awaitsFormerLeader(spec), suspects.soundWork);
    Leader leader = new Leader(context, unreadableWork);
    leader.await(awaited);
    hungCode.forEach(leader::quarantine);
    return new Speculation(
        leader,
        new OpenRequests(),
        new Mover(context, replica, reconfiguration, spec, leadingTerm),
        new Splitter(context, replica, checkpoints, UpperHalf.in(state) != null),
        new Archiver(context, state, log, !advanced),
        context.shard.end());
  }

  @Override
  public void leaderChanged(int term, int node) {
    this.term = term;
    leaderFrames.leaderChanged(node);
    placement.leaderChanged(node);
    suspects.leaderChanged(node);
    env.leaders().observe(spec.id(), node);
    if (proposer != null && (term != proposer.term() || node != env.node())) {
      stopLeading(node);
    }
  }

  private void stopLeading(int next) {
    if (proposer != null) {
      proposer.end(next);
      proposer = null;
    }
  }

  /**
   * If the abandoned thread was in this shard, drops the open batch and starts over without the
   * culprit, which it returns.
   */
  @Nullable Address abandonTurn() {
    Speculation speculation = speculation();
    Address culprit = speculation == null ? null : speculation.leader().running();
    if (proposer != null && culprit != null) {
      hungCode.add(culprit, loop.millis());
      proposer.startOver();
    }
    return culprit;
  }

  /** Has its leader stop the work that met the row. Gives false if it has none. */
  boolean contain(UnreadableRowException cause) {
    if (proposer != null) {
      awaitsStart = false; // It resumes by itself.
      proposer.stop(cause);
    }
    return proposer != null;
  }

  void forgetHang(Address owner) {
    hungCode.forget(owner);
  }

  @Override
  public Output newFrame(int capacity) {
    Output frame = Frames.start(Frames.Kind.REPLICATION, spec.id(), capacity + clock.bytes());
    return clock.writeTo(frame.varint(spec.generation()));
  }

  @Override
  public void check(byte[] payload) {
    CommittedState.check(
        SplitEntry.isIn(payload)
            ? SplitEntry.read(payload).batch()
            : Reconfiguration.unmark(payload));
  }

  @Override
  public boolean backlogged() {
    return checkpoints.backlogged();
  }

  @Override
  public boolean hasRoomToApply() {
    return checkpoints.nodeHasRoom();
  }

  @Override
  public boolean cold() {
    return env.rejoinPacer().cold();
  }

  @Override
  public boolean busy() {
    return !env.load().now().hasAmpleRoom();
  }

  @Override
  public Pace copyingPace() {
    return env.load().copying;
  }

  @Override
  public boolean mayFetch() {
    return env.rejoinPacer().mayFetch(spec.id(), loop.millis());
  }

  @Override
  public boolean writes(int format) {
    return env.clusterMap().agreement().writes(format);
  }

  @Override
  public boolean mayStartEmpty() {
    return spec.epoch() > 0 && !env.rejoinPacer().refilling();
  }

  @Override
  public boolean knowsTheTime(int peer) {
    return clock.hasHeardUs(peer);
  }

  @Override
  public long date() {
    return loop.wallMillis();
  }

  @Override
  public byte[] verdict(OptionalLong takenAt) {
    return new BatchDates.Verdict(takenAt.orElseGet(clock::now), takenAt.isPresent()).toPayload();
  }

  @Override
  public long distanceMillis(int peer) {
    String zone = env.clusterMap().zoneOf(peer);
    return zone.equals(env.clusterMap().zoneOf(env.node()))
        ? 0
        : clock.leastRoundTrip(other -> env.clusterMap().zoneOf(other).equals(zone));
  }

  @Override
  public boolean mayOffer() {
    return splitChild == null;
  }

  @Override
  public void restored() {
    LOG.info("Shard {} was rebuilt from a peer's snapshot.", spec.id());
    forgetChild();
    stopLeading(Replica.NOBODY);
    reportingDamage(
        () -> {
          state = new CommittedState(store, this::checkpointBytes);
          checkpoints.close();
          checkpoints = newCheckpointPolicy(state);
          reconfiguration.inspect(state);
          reportPassedSplit();
        });
  }

  void tick(Willingness willingness, LoopLoad loopLoad) {
    if (splitChild != null) {
      tendChild(splitChild);
    }
    checkpoints.tick();
    replica.useRoom();
    if (proposer == null && leads() && storeIsFailing()) {
      replica.stepDown(); // It was elected with entries that it has no room to apply.
    }
    boolean held = splitChild != null && splitChild.needsCopy();
    log.setStoreStuck(held || store.trouble() != null || replica.storeLost());
    expiry.tick(spec, clock, state, replica, this);
    deletions.tick(state, replica);
    retainedCuts.tick();
    reportToArchive();
    reconfiguration.tick();
    if (replica.fetching()) {
      env.rejoinPacer().mayFetch(spec.id(), loop.millis());
    }
    placement.orderSuccession(spec, replica);
    replica.setReluctant(willingness != Willingness.WILLING);
    if (willingness == Willingness.WILLING && trouble().isEmpty()) {
      placement.claimIfDue(spec, replica, checkpoints, loopLoad);
    }
    if (leads()) {
      placement.offerIfDue(spec, replica, loopLoad, counters.load());
    }
    if (!leads()) {
      awaited.forgetIfLapsed(loop.millis());
    }
    suspects.tick(spec);
    hungCode.forgetOld(loop.millis());
    hungCode.forgetResumed(env.slowCode(), state);
    if (proposer != null) {
      // A split is not over until its upper half has committed an entry.
      proposer.tick(
          splitChild == null && willingness != Willingness.LEAVING,
          () -> chooseSuccessor(willingness));
    }
    if (proposer != null && awaitsStart) {
      tryToStart(proposer);
    }
  }

  /** Followers report too, so that a shard with no leader still holds the node's figure back. */
  private void reportToArchive() {
    if (env.archive().isOpen() && spec.isOn(env.node()) && loop.millis() >= reportsAt) {
      reportsAt = loop.millis() + ARCHIVE_REPORT_MILLIS;
      env.archive().report(spec, new Rows(state, env.clusterMap().agreement()::format));
    }
  }

  private boolean storeIsFailing() {
    return store.trouble() != null && checkpoints.backlogged();
  }

  private int chooseSuccessor(Willingness willingness) {
    Willingness own = storeIsFailing() ? Willingness.LEAVING : willingness;
    Speculation current = speculation();
    int successor = placement.successor(spec, replica, own);
    // A leader that runs no turns could not record its calls' answers.
    if (successor == Replica.NOBODY || current == null || checkpoints.backlogged()) {
      return successor;
    }
    long mostMillis = own == Willingness.LEAVING ? LAST_CALLS_MILLIS : Proposer.WIND_DOWN_MILLIS;
    if (current.leader().windDownCalls(mostMillis, true)) {
      return successor;
    }
    placement.keepClaimOf(successor);
    return Replica.NOBODY;
  }

  long queueDelayMillis() {
    Speculation current = speculation();
    return current == null ? 0 : current.leader().liveDelayMillis();
  }

  /** Call it at each tick, on a voting member. */
  ReplicaHealth health() {
    boolean level = replica.caughtUp() && !replica.excluded();
    // Once it has rejoined, a later exclusion does not count: that ends when its peers hear it.
    rejoined |= level;
    boolean led = replica.leader() != Replica.NOBODY;
    boolean comparable = level && led && !leads() && !replica.behind() && !cold();
    return new ReplicaHealth(
        spec,
        rejoined
            && replica.caughtUp()
            && !Migration.isDue(state)
            && trouble().isEmpty()
            && !reconfiguration.ended(),
        reconfiguration.ended(),
        led && !replica.excluded(),
        !replica.trailing(),
        replica.allInSync() && !replica.trailing(),
        comparable ? replica.lag() : null);
  }

  boolean leads() {
    return replica.leader() == env.node();
  }

  /**
   * A stopped leader is shown as trouble, but its node is healthy: the others would do no better.
   */
  private String obstacle() {
    return proposer == null || proposer.stoppage().isEmpty() ? trouble() : proposer.stoppage();
  }

  private String trouble() {
    return Objects.requireNonNullElse(
        log.trouble(), Objects.requireNonNullElse(store.trouble(), ""));
  }

  ShardStatus status() {
    Speculation speculation = speculation();
    return new ShardStatus(
        spec.id(),
        spec.nodes(),
        replica.leader(),
        term,
        state.applied(),
        state.checkpointed(),
        replica.caughtUp(),
        replica.describe(),
        obstacle(),
        counters.totals(),
        speculation == null ? Map.of() : speculation.leader().gauges(),
        counters.hot(),
        counters.restrained(),
        speculation == null ? Workload.NONE : speculation.leader().workload());
  }

  void close() {
    closed = true;
    checkpoints.close();
    retainedCuts.discard();
    env.archive().forget(spec.id());
    stopLeading(Replica.NOBODY);
    replica.close();
    env.leaders().observe(spec.id(), Leaders.NOBODY);
  }
}
