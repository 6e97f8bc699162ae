package dev.skald.core.host;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.context.Counters;
import dev.skald.core.context.Environment;
import dev.skald.core.context.ShardClock;
import dev.skald.core.context.Workload;
import dev.skald.core.frame.Frames;
import dev.skald.core.health.ReplicaHealth;
import dev.skald.core.host.Tenure.Office;
import dev.skald.core.leader.Leader;
import dev.skald.core.model.Address;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftReplica;
import dev.skald.core.replication.Replica;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.OpenRequests;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.scheduler.Scheduler;
import dev.skald.core.state.CommittedState;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one shard: its state, its place in the Raft group and, while it leads, its {@link
 * Tenure}.
 */
final class Shard implements Replica.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

  private final Environment env;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private final Counters counters;
  private final Birth.Nursery nursery;
  private final Consumer<DamagedException> onDamage;
  private final LeaderPlacement placement;
  private final ExpiryClock expiry;
  private final CutKeeper cutKeeper;
  private final Hangs hangs = new Hangs();
  private ShardSpec spec;
  private ShardClock clock;
  private Replica replica;
  private Succession succession;
  private CommittedState state;
  private Checkpointer checkpointer;
  private @Nullable Tenure tenure;
  private @Nullable Birth birth;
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
      Birth.Nursery nursery,
      Consumer<DamagedException> onDamage) {
    this.onDamage = onDamage;
    this.env = env;
    this.spec = spec;
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.counters = counters;
    this.nursery = nursery;
    placement = new LeaderPlacement(env, loop);
    cutKeeper = new CutKeeper(env.node(), loop, store);
    clock = new ShardClock(loop, spec, env.node());
    expiry = new ExpiryClock(env.node(), loop, log, store);
    state = new CommittedState(store);
    checkpointer = newCheckpointer(state);
    replica = new RaftReplica(env.node(), spec, loop, log, store, this);
    succession = new Succession(env, loop, log, spec, replica, loop.random().nextLong());
    succession.inspect(state);
  }

  private Checkpointer newCheckpointer(CommittedState of) {
    return new Checkpointer(
        loop, log, of, env.settings().checkpointBytes(), index -> checkpointed(of, index));
  }

  private void checkpointed(CommittedState of, long index) {
    if (!closed && of.equals(state)) {
      replica.checkpointed(index);
    }
  }

  Replica replica() {
    return replica;
  }

  CutKeeper cutKeeper() {
    return cutKeeper;
  }

  Succession succession() {
    return succession;
  }

  /** Takes on a later epoch. A later generation is a new Raft group, which goes on with the log. */
  void follow(ShardSpec next) {
    boolean regroups = next.generation() > spec.generation();
    spec = next;
    if (regroups) {
      LOG.info("Shard {} is now on nodes {}.", spec.id(), spec.nodes());
      stopLeading(spec.nodes().getFirst());
      replica.close();
      env.leaders().observe(spec.id(), spec.nodes().getFirst());
      env.leaders().observe(spec.id(), Leaders.NOBODY);
      clock = new ShardClock(loop, spec, env.node());
      replica = new RaftReplica(env.node(), spec, loop, log, store, this);
      succession = succession.into(spec, replica);
      succession.inspect(state);
      replica.resume(state.position());
    }
  }

  private @Nullable Office office() {
    return tenure == null ? null : tenure.office();
  }

  /** Runs {@code action} if this replica leads, and says whether it does. */
  private boolean inOffice(Consumer<Office> action) {
    Office office = office();
    if (office != null) {
      action.accept(office);
    }
    return office != null;
  }

  /** Gives the directory a node's report, and returns false if this replica does not run it. */
  boolean receiveHeartbeat(int node, Input frame) {
    return inOffice(office -> office.leader().receiveHeartbeat(node, frame));
  }

  /** Whether it leads, and its group is not about to end. */
  boolean takesOrders() {
    Office office = office();
    return office != null && !office.mover().closing();
  }

  /** Asks, if this replica leads, for the shard to go from {@code epoch} to {@code nodes}. */
  void move(int epoch, List<Integer> nodes) {
    inOffice(office -> office.mover().order(epoch, nodes));
  }

  /** Asks, if this replica leads, for the shard to be halved, if it is still in {@code epoch}. */
  void split(int epoch) {
    inOffice(office -> office.splitter().order(epoch));
  }

  long applied() {
    return state.applied();
  }

  void receive(int node, Frames.Kind kind, Input frame) {
    switch (kind) {
      case REPLICATION -> {
        if (frame.varint() != spec.generation()) {
          loop.send(node, env.clusterMap().about(spec.id()).toFrame());
        } else if (replica.hears(node)) {
          clock.read(node, frame);
          if (frame.remaining() > 0) {
            replica.receive(node, frame);
          }
        }
      }
      case REQUEST -> receiveRequests(node, frame);
      case PARCEL, PERMIT_REQUEST -> {
        Office office = office();
        if (office == null) {
          loop.send(node, Frames.redirect(frame.i32(), spec.id(), replica.referral()));
        } else if (kind == Frames.Kind.PARCEL) {
          office.leader().receiveParcel(node, frame);
        } else {
          office.leader().receivePermitRequest(node, frame);
        }
      }
      case PERMIT -> inOffice(office -> office.leader().receivePermit(frame));
      case RECEIPT -> inOffice(office -> office.leader().receiveReceipt(node, frame));
      case REDIRECT -> {
        int shard = frame.i32();
        env.leaders().doubt(shard, node, frame.varint() - 1);
        inOffice(office -> office.leader().redirected(shard, node));
      }
      case ROLL_CALL, PRESENT -> succession.receive(node, kind, frame);
      case CLAIM -> placement.claimedBy(node);
      case SPLIT_NOTICE -> checkpointer.hurry();
      default -> throw new MalformedException("a frame of kind " + kind + " is not for a shard");
    }
  }

  private void receiveRequests(int node, Input frame) {
    RequestFrames.Caller caller = RequestFrames.Caller.read(node, frame);
    int end = frame.i32();
    Office office = office();
    if (office != null && end == RequestFrames.INQUIRY) {
      office.openRequests().answerInquiry(loop, caller, frame);
      return;
    }
    if (office != null && end <= office.rangeEnd()) {
      office.leader().receiveRequests(office.openRequests().hold(caller), frame);
      return;
    }
    if (office != null) {
      // The gateway has not heard of a split.
      loop.send(node, env.clusterMap().about(spec.id()).toFrame());
    }
    caller.notLeader(loop, replica.referral(), trouble());
  }

  void release() {
    if (tenure != null) {
      tenure.release();
    }
    replica.flush();
  }

  void beginRound(Scheduler scheduler) {
    if (tenure != null) {
      scheduler.offer(tenure.beginRound(succession.ended()), onDamage);
    }
  }

  /** Returns whether there is more to do at once. */
  boolean endRound(long roundNanos) {
    boolean more = tenure != null && tenure.endRound(succession.ended(), roundNanos);
    replica.flush();
    succession.work();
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
    if (tenure != null && tenure.proposing()) {
      counters.add(Counters.Count.READ_BATCHES, 1);
      tenure.committed();
    }
  }

  /**
   * The replica also calls back from timers and disk callbacks, where nobody else would catch it.
   */
  private void reportingDamage(Runnable readsTheStore) {
    try {
      readsTheStore.run();
    } catch (DamagedException damage) {
      onDamage.accept(damage);
    } catch (MalformedException unreadable) {
      // This must not pass for a bad frame, or the replica would go on without the entry.
      throw new IllegalStateException(
          "Shard " + spec.id() + " has committed data that can't be read", unreadable);
    }
  }

  private void applyEntry(Position position, byte[] payload) {
    if (Succession.isMarked(payload)) {
      state.apply(position, Succession.unmark(payload));
      succession.inspect(state);
    } else {
      state.apply(position, Split.isIn(payload) ? divide(position, Split.read(payload)) : payload);
    }
    checkpointer.applied();
    hangs.forgetQuarantined(state);
    if (tenure != null && tenure.proposing() && payload.length > 0) {
      counters.add(Counters.Count.BATCHES, 1);
      counters.add(Counters.Count.BATCH_BYTES, payload.length);
      env.observer().committed(spec.id(), payload.length, tenure.nanosSinceProposal());
      tenure.committed();
    }
  }

  /** Starts the upper half from the state as it is, and gives the lower half's batch. */
  private byte[] divide(Position position, Split split) {
    env.clusterMap().learn(split.lower(), split.upper());
    // A later split proves that the one before it is over.
    endBirth();
    Birth begun = new Birth(split.upper(), state.position(), replica.predates(position));
    if (split.upper().isOn(env.node()) && !begun.over(env.clusterMap())) {
      LOG.info("Shard {} splits, and its upper half is shard {}.", spec.id(), split.upper().id());
      birth = begun;
      checkpointer.saveAndHold();
      begun.offer(store, nursery, loop.millis());
    }
    return split.batch();
  }

  private void endBirth() {
    birth = null;
    checkpointer.release();
  }

  @Override
  public void leading(int term) {
    stopLeading(env.node());
    tenure =
        new Tenure(
            env.node(), term, loop, replica, store, state, checkpointer, () -> newOffice(term));
    reportingDamage(tenure::openOffice);
  }

  private Office newOffice(int leadingTerm) {
    Context context = new Context(env, spec, loop, state, clock, counters);
    context.cuts.onCommit(cut -> cutKeeper.take(cut, context.shard, state, checkpointer));
    Leader leader = new Leader(context);
    hangs.forEach(leader::quarantine);
    return new Office(
        leader,
        new OpenRequests(),
        new Mover(context, replica, succession, spec, leadingTerm),
        new Splitter(context, replica, checkpointer),
        context.shard.end());
  }

  @Override
  public void leaderChanged(int term, int node) {
    this.term = term;
    placement.leaderChanged();
    env.leaders().observe(spec.id(), node);
    if (tenure != null && (term != tenure.term() || node != env.node())) {
      stopLeading(node);
    }
  }

  private void stopLeading(int next) {
    if (tenure != null) {
      tenure.end(next);
      tenure = null;
    }
  }

  /**
   * If the abandoned thread was in this shard, drops the open batch and starts over without the
   * culprit, which it returns.
   */
  @Nullable Address abandonTurn() {
    Office office = office();
    Address culprit = office == null ? null : office.leader().running();
    if (tenure != null && culprit != null) {
      hangs.add(culprit, loop.millis());
      tenure.startOver();
    }
    return culprit;
  }

  void forgetHang(Address owner) {
    hangs.forget(owner);
  }

  @Override
  public Output newFrame(int capacity) {
    Output frame = Frames.start(Frames.Kind.REPLICATION, spec.id(), capacity + ShardClock.BYTES);
    return clock.writeTo(frame.varint(spec.generation()));
  }

  @Override
  public void check(byte[] payload) {
    CommittedState.check(
        Split.isIn(payload) ? Split.read(payload).batch() : Succession.unmark(payload));
  }

  @Override
  public boolean backlogged() {
    return checkpointer.backlogged();
  }

  @Override
  public boolean mayFetch() {
    return env.readiness().mayFetch(spec.id(), loop.millis());
  }

  @Override
  public void restored() {
    LOG.info("Shard {} was rebuilt from a peer's snapshot.", spec.id());
    endBirth();
    stopLeading(Replica.NOBODY);
    reportingDamage(
        () -> {
          state = new CommittedState(store);
          checkpointer = newCheckpointer(state);
          succession.inspect(state);
        });
  }

  void tick(Willingness willingness) {
    if (birth != null && birth.over(env.clusterMap())) {
      endBirth();
    } else if (birth != null) {
      birth.offer(store, nursery, loop.millis());
    }
    checkpointer.tick();
    expiry.tick(spec, clock, this);
    cutKeeper.tick();
    succession.tick();
    if (replica.fetching()) {
      env.readiness().mayFetch(spec.id(), loop.millis());
    }
    replica.setReluctant(willingness != Willingness.WILLING);
    if (willingness == Willingness.WILLING && trouble().isEmpty()) {
      placement.tick(spec, replica, checkpointer);
    }
    hangs.forgetOld(loop.millis());
    if (tenure != null) {
      // A split is not over until its upper half has committed an entry.
      tenure.tick(
          birth == null && willingness != Willingness.LEAVING, () -> chooseSuccessor(willingness));
    }
  }

  private int chooseSuccessor(Willingness willingness) {
    boolean failing = checkpointer.backlogged() && store.trouble() != null;
    return placement.successor(spec, replica, failing ? Willingness.LEAVING : willingness);
  }

  /** Call it at each tick, on a voting member. */
  ReplicaHealth health() {
    boolean level = replica.caughtUp() && !replica.excluded();
    // Being left out later is its peers' doing, and it is taken back as soon as they hear it.
    rejoined |= level;
    boolean led = replica.leader() != Replica.NOBODY;
    boolean comparable = level && led && !leads() && !replica.behind();
    return new ReplicaHealth(
        spec,
        rejoined && replica.caughtUp() && log.trouble() == null && !succession.ended(),
        led && !replica.excluded(),
        replica.allInSync(),
        comparable ? replica.lag() : null);
  }

  boolean leads() {
    return replica.leader() == env.node();
  }

  private String trouble() {
    return Objects.requireNonNullElse(
        log.trouble(), Objects.requireNonNullElse(store.trouble(), ""));
  }

  ShardStatus status() {
    Office office = office();
    return new ShardStatus(
        spec.id(),
        spec.nodes(),
        replica.leader(),
        term,
        state.applied(),
        state.checkpointed(),
        replica.caughtUp(),
        replica.describe(),
        trouble(),
        counters.totals(),
        office == null ? Map.of() : office.leader().gauges(),
        counters.hot(),
        counters.restrained(),
        office == null ? Workload.NONE : office.leader().workload());
  }

  void close() {
    closed = true;
    cutKeeper.release();
    stopLeading(Replica.NOBODY);
    replica.close();
    env.leaders().observe(spec.id(), Leaders.NOBODY);
  }
}
