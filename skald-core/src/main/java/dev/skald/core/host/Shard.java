package dev.skald.core.host;

import dev.skald.core.context.Context;
import dev.skald.core.context.Counters;
import dev.skald.core.context.Environment;
import dev.skald.core.context.ShardClock;
import dev.skald.core.leader.Leader;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftReplica;
import dev.skald.core.replication.Replica;
import dev.skald.core.routing.Address;
import dev.skald.core.routing.Exchange;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one shard: its state, its place in the Raft group and, while it leads, its {@link
 * Leader}.
 */
final class Shard implements Replica.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
  private static final int NO_TERM = -1;

  /** Code that no other leader has found to hang in this time is given another chance here. */
  private static final long HUNG_MEMORY_MILLIS = 60_000;

  private final Environment env;
  private final Loop loop;
  private final Log log;
  private final Store store;
  private final Counters counters;
  private final Birth.Nursery nursery;
  private final Consumer<DamagedException> onDamage;
  private final Preference preference;
  private ShardSpec spec;
  private ShardClock clock;
  private Replica replica;
  private Succession succession;
  private CommittedState state;
  private Checkpointer checkpointer;

  private int leadingTerm = NO_TERM;
  private @Nullable Leader leader;
  private @Nullable Mover mover;
  private @Nullable Splitter splitter;
  private @Nullable Birth birth;
  private int rangeEnd;
  private static final long WAIT_MILLIS = Integer.getInteger("batchWait", 0);
  private boolean waiting;
  private boolean proposing;
  private long proposedAt;
  private int successor = Replica.NOBODY;

  /** Whose code hung here and when, until any leader has committed its quarantine. */
  private final Map<Address, Long> hung = new LinkedHashMap<>();

  private int term;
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
    preference = new Preference(env, loop);
    clock = new ShardClock(loop, spec, env.node());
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

  /** Gives the directory a node's report, and returns false if this replica does not run it. */
  boolean receiveHello(int node, Input frame) {
    if (leader != null) {
      leader.receiveHello(node, frame);
    }
    return leader != null;
  }

  /** Whether it leads, and its group is not about to end. */
  boolean takesOrders() {
    return mover != null && !mover.closing();
  }

  /** Asks, if this replica leads, for the shard to go from {@code epoch} to {@code nodes}. */
  void move(int epoch, List<Integer> nodes) {
    if (mover != null) {
      mover.order(epoch, nodes);
    }
  }

  /** Asks, if this replica leads, for the shard to be halved, if it is still in {@code epoch}. */
  void split(int epoch) {
    if (splitter != null) {
      splitter.order(epoch);
    }
  }

  /** One change at a time: a split is not over until its upper half has committed an entry. */
  private boolean mayChange() {
    return successor == Replica.NOBODY && birth == null && !closing();
  }

  /** Whether the leader has filled its last batch. */
  private boolean closing() {
    return (mover != null && mover.closing()) || (splitter != null && splitter.closing());
  }

  long applied() {
    return state.applied();
  }

  void receive(int node, Frames.Kind kind, Input frame) {
    switch (kind) {
      case REPLICATION -> {
        if (frame.varint() != spec.generation()) {
          loop.send(node, env.atlas().about(spec.id()).toFrame());
        } else if (replica.hears(node)) {
          clock.read(node, frame);
          replica.receive(node, frame);
        }
      }
      case REQUEST -> {
        Exchange.Caller caller = Exchange.Caller.read(node, frame);
        int end = frame.i32();
        if (leader != null && end <= rangeEnd) {
          leader.receiveRequests(caller, frame);
        } else {
          if (leader != null) {
            // The gateway has not heard of a split.
            loop.send(node, env.atlas().about(spec.id()).toFrame());
          }
          caller.notLeader(loop, replica.referral(), trouble());
        }
      }
      case PARCEL, PERMIT_REQUEST -> {
        if (leader == null) {
          loop.send(node, Frames.redirect(frame.i32(), spec.id(), replica.referral()));
        } else if (kind == Frames.Kind.PARCEL) {
          leader.receiveParcel(node, frame);
        } else {
          leader.receivePermitRequest(node, frame);
        }
      }
      case PERMIT -> {
        if (leader != null) {
          leader.receivePermit(frame);
        }
      }
      case ROLL_CALL, PRESENT -> succession.receive(node, kind, frame);
      case CLAIM -> preference.claimedBy(node);
      case SPLIT_NOTICE -> checkpointer.hurry();
      case RECEIPT -> {
        if (leader != null) {
          leader.receiveReceipt(frame);
        }
      }
      case REDIRECT -> {
        int shard = frame.i32();
        env.leaders().doubt(shard, node, frame.varint() - 1);
        if (leader != null) {
          leader.redirected(shard, node);
        }
      }
      default -> throw new MalformedException("a frame of kind " + kind + " is not for a shard");
    }
  }

  /** Returns whether there is more to do at once. */
  boolean work() {
    boolean more = leader != null && lead(leader);
    replica.flush();
    succession.work();
    return more;
  }

  private boolean lead(Leader current) {
    current.release();
    if (succession.ended()) {
      return false;
    }
    boolean more =
        !closing()
            && successor == Replica.NOBODY
            && !checkpointer.backlogged()
            && current.runTurns();
    // A handler may have caught the exception of a damaged read, so its batch must not go out.
    if (proposing || store.damaged()) {
      return more;
    }
    if (current.wantsCommit() && loop.nanos() - proposedAt < WAIT_MILLIS * 1_000_000) {
      if (!waiting) {
        waiting = true;
        loop.schedule(1, () -> waiting = false);
      }
      return more;
    }
    if (current.wantsCommit()) {
      byte[] batch = current.seal();
      propose(mover != null && mover.closing() ? Succession.mark(batch) : batch);
      // The new batch has room for whatever the last one had to leave.
      return true;
    }
    if (splitter != null && splitter.closing()) {
      byte[] entry = splitter.entry(state);
      // The lower half gets a leader of its own when the entry is applied.
      closeLeader(env.node());
      propose(entry);
    } else if (successor != Replica.NOBODY) {
      int node = successor;
      stopLeading(node);
      replica.handOver(node);
    }
    return more;
  }

  private void propose(byte[] batch) {
    proposing = true;
    proposedAt = loop.nanos();
    if (!replica.propose(leadingTerm, batch)) {
      stopLeading(Replica.NOBODY);
      replica.stepDown();
    }
  }

  @Override
  public void apply(Position position, byte[] payload) {
    reportingDamage(() -> applyEntry(position, payload));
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
    if (!hung.isEmpty()) {
      hung.keySet().removeIf(owner -> state.contains(Key.of(Table.QUARANTINE.key(owner))));
    }
    if (proposing && payload.length > 0) {
      proposing = false;
      counters.add(Counters.Count.BATCHES, 1);
      counters.add(Counters.Count.BATCH_BYTES, payload.length);
      env.observer().committed(spec.id(), payload.length, loop.nanos() - proposedAt);
      if (leader != null) {
        leader.committed();
      } else {
        openLeader();
      }
    }
  }

  /** Starts the upper half from the state as it is, and gives the lower half's batch. */
  private byte[] divide(Position position, Split split) {
    env.atlas().learn(split.lower(), split.upper());
    // A later split proves that the one before it is over.
    endBirth();
    Birth begun = new Birth(split.upper(), state.position(), replica.predates(position));
    if (split.upper().isOn(env.node()) && !begun.over(env.atlas())) {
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
    leadingTerm = term;
    reportingDamage(this::openLeader);
  }

  private void openLeader() {
    Context context = new Context(env, spec, loop, state, clock, counters);
    Leader opened = new Leader(context);
    hung.keySet().forEach(opened::quarantine);
    leader = opened;
    rangeEnd = context.shard.end();
    splitter = new Splitter(context, replica, checkpointer);
    mover = new Mover(context, replica, succession, spec, leadingTerm);
  }

  @Override
  public void leaderChanged(int term, int node) {
    this.term = term;
    preference.leaderChanged();
    env.leaders().observe(spec.id(), node);
    if (term != leadingTerm || node != env.node()) {
      stopLeading(node);
    }
  }

  private void stopLeading(int next) {
    closeLeader(next);
    leadingTerm = NO_TERM;
    proposing = false;
    successor = Replica.NOBODY;
  }

  private void closeLeader(int next) {
    if (leader != null) {
      leader.close(next);
      leader = null;
      mover = null;
      splitter = null;
    }
  }

  /**
   * If the abandoned thread was in this shard, drops the open batch and starts over without the
   * culprit, which it returns.
   */
  @Nullable Address abandonTurn() {
    Address culprit = leader == null ? null : leader.running();
    if (culprit != null) {
      hung.put(culprit, loop.millis());
      closeLeader(env.node());
      if (!proposing) {
        openLeader();
      }
    }
    return culprit;
  }

  void forgetHang(Address owner) {
    hung.remove(owner);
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

  void tick(boolean retiring) {
    if (birth != null && birth.over(env.atlas())) {
      endBirth();
    } else if (birth != null) {
      birth.offer(store, nursery, loop.millis());
    }
    checkpointer.tick();
    succession.tick();
    if (replica.fetching()) {
      env.readiness().mayFetch(spec.id(), loop.millis());
    }
    if (!retiring && trouble().isEmpty()) {
      preference.tick(spec, replica, checkpointer);
    }
    if (!hung.isEmpty()) {
      hung.values().removeIf(since -> loop.millis() - since > HUNG_MEMORY_MILLIS);
    }
    if (leader != null) {
      leader.tick();
    }
    if (splitter != null && mayChange() && !retiring && !checkpointer.backlogged()) {
      splitter.tick();
    }
    if (mover != null) {
      mover.tick(mayChange() && !retiring);
      if (successor == Replica.NOBODY && !closing()) {
        successor = chooseSuccessor(retiring);
      }
    }
  }

  private int chooseSuccessor(boolean retiring) {
    if (retiring || (checkpointer.backlogged() && store.trouble() != null)) {
      return spec.nodes().stream()
          .filter(node -> node != env.node() && replica.canHandOverTo(node))
          .findFirst()
          .orElse(Replica.NOBODY);
    }
    return preference.successor(spec, replica);
  }

  boolean healthy() {
    return !spec.isOn(env.node())
        || (replica.caughtUp()
            && replica.leader() != Replica.NOBODY
            && log.trouble() == null
            && !succession.ended());
  }

  boolean leads() {
    return replica.leader() == env.node();
  }

  private String trouble() {
    return Objects.requireNonNullElse(
        log.trouble(), Objects.requireNonNullElse(store.trouble(), ""));
  }

  ShardStatus status() {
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
        leader == null ? Map.of() : leader.gauges(),
        counters.hot());
  }

  void close() {
    closed = true;
    stopLeading(Replica.NOBODY);
    replica.close();
    env.leaders().observe(spec.id(), Leaders.NOBODY);
  }
}
