package dev.skald.core.context;

import dev.skald.api.App;
import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.environment.Environment;
import dev.skald.core.environment.RejoinPacer;
import dev.skald.core.memory.Budgets;
import dev.skald.core.metrics.Counters;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Position;
import dev.skald.core.port.Settings;
import dev.skald.core.port.SideJob;
import dev.skald.core.port.Store;
import dev.skald.core.routing.Leaders;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.MapStore;
import dev.skald.core.time.ShardClock;
import dev.skald.core.usercode.SlowCode;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.wire.Format;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.random.RandomGenerator;

/** One shard's rows and loop, with no log, network or node. A test plays all of those. */
public final class LoneShard implements Loop {
  /** What has been sent, which the test may deliver, lose or repeat. */
  public final List<byte[]> sent = new ArrayList<>();

  /** Those of them that were urgent. */
  public final List<byte[]> urgent = new ArrayList<>();

  /** The timers that have been set. None runs by itself. */
  public final List<Runnable> timers = new ArrayList<>();

  public boolean heapFull;

  public double coreShortage;

  /** The format that its leaders write. */
  public int format = Format.oldestWritten();

  /** Those of the leaders that are made from now on. */
  public Budgets budgets = new Budgets(Budgets.BOUNDLESS);

  private final RandomGenerator random = new SplittableRandom(1);
  private final ShardSpec shard;
  private final CommittedState state;
  private long millis = 1_000_000;
  private long starvedMillis;

  /** {@code shard} must have a single replica, on node 0. */
  public LoneShard(ShardSpec shard) {
    this(shard, new MapStore());
  }

  public LoneShard(ShardSpec shard, Store store) {
    state = new CommittedState(store);
    this.shard = shard;
  }

  /** What a new leader would find: all that has been committed, and nothing else. */
  public BatchContext.Replica replica() {

    return new BatchContext.Replica(
        shard,
        this,
        state,
        new ShardClock(this, shard, 0),
        Settings.DEFAULT,
        budgets,
        () -> History.FIRST,
        () -> format,
        Settings.DEFAULT.retention()::toMillis);
  }

  /** As {@link #replica}, for the whole of a leader, with an application that has nothing. */
  public Context newContext() {
    ClusterMap map = new ClusterMap(Topology.even(1, 2), List.of());
    Environment env =
        new Environment(
            0,
            map,
            new Catalog(App.named("empty")),
            Settings.DEFAULT,
            new Growth(0, Growth.DEFAULT_REBUILD_AFTER),
            new Leaders(map),
            new RejoinPacer(),
            new SlowCode(),
            Observer.NONE,
            0);
    return new Context(env, shard, this, state, new ShardClock(this, shard, 0), new Counters());
  }

  public void commit(BatchContext leader) {
    commitInFormat(leader.rows.format(), leader);
  }

  /** Commits the batch as if a leader of that format had sealed it. */
  public void commitInFormat(int format, BatchContext leader) {
    leader.endBatch();
    List<Runnable> outputs = leader.batch.takeOutputs();
    byte[] batch = leader.rows.seal(leader.passed());
    batch[0] = (byte) format;
    state.apply(new Position(1, state.applied() + 1), batch);
    leader.committed();
    outputs.forEach(Runnable::run);
  }

  /** Lets time pass, and begins a round in which the leader may work for as long as it likes. */
  public void beginRound(BatchContext leader, long afterMillis) {
    millis += afterMillis;
    leader.time.readClocks();
    leader.slice.begin(WorkClass.RUNNING, nanos(), nanos() + 1);
  }

  /** Lets time pass, in which the loop's thread first runs and then waits for a core. */
  public void spend(long runningMillis, long waitingMillis) {
    millis += runningMillis + waitingMillis;
    starvedMillis += waitingMillis;
  }

  @Override
  public long waitedForCoreNanos(long now) {
    return starvedMillis * 1_000_000;
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Override
  public boolean checksReplays() {
    return true;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void deliver(int origin, byte[] frame) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(int node, byte[] frame) {
    sent.add(frame);
  }

  @Override
  public void sendUrgently(int node, byte[] frame) {
    urgent.add(frame);
    send(node, frame);
  }

  @Override
  public double coreShortage() {
    return coreShortage;
  }

  @Override
  public boolean heapWasFull() {
    return heapFull;
  }

  @Override
  public void enterUserCode() {}

  @Override
  public void exitUserCode() {}

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    timers.add(task);
  }

  @Override
  public void runAside(SideJob job) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletionStage<Http.Response> http(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> CompletionStage<T> blocking(
      Service<?> service, String lane, Callable<T> work, long timeoutMillis) {
    throw new UnsupportedOperationException();
  }
}
