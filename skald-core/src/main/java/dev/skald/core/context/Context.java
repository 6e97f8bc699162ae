package dev.skald.core.context;

import dev.skald.api.Retry;
import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Nonces;
import dev.skald.core.backup.Restoration;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.model.Address;
import dev.skald.core.port.Loop;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Prefetch;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Sweep;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.List;

/** One leader's hold on one shard. All of it is thrown away when the leadership ends. */
public final class Context {

  private static final long MAX_CLOCK_LEAD_MILLIS = 1000;

  public final Environment env;
  public final ShardSpec shard;
  public final Loop loop;
  public final Rows rows;
  public final Sweep sweep;
  public final Counters counters;
  public final Troubles troubles;
  public final Pauses pauses;
  public final UserCode user;
  public final TimeSlice slice;
  public final OpenBatch batch;
  public final Cuts cuts;
  private final Nonces nonces;
  private Restoration restoration;

  private final ShardClock clock;
  private final CommittedState state;

  private final List<Runnable> beforeSplit = new ArrayList<>();

  private final long idleMillis;
  private long now;
  private long passed;

  public Context(
      Environment env,
      ShardSpec shard,
      Loop loop,
      CommittedState state,
      ShardClock clock,
      Counters counters) {
    this.env = env;
    this.loop = loop;
    this.clock = clock;
    this.state = state;
    this.counters = counters;
    rows = new Rows(state, () -> env.clusterMap().agreement().format());
    this.shard = Placement.get(rows, shard);
    sweep = new Sweep(rows, state, this.shard);
    passed = state.time();
    readClocks();
    idleMillis = now - state.time();
    batch = new OpenBatch(loop, rows);
    nonces =
        new Nonces(rows, env.settings().retention().toMillis(), () -> loop.random().nextLong());
    cuts = new Cuts(rows, this::beginCut);
    restoration = Restoration.load(rows);
    slice = new TimeSlice(loop);
    troubles = new Troubles(rows, () -> now);
    pauses = new Pauses(rows, env.slowCode(), () -> now);
    user = new UserCode(loop, slice, rows, troubles, counters, env.slowCode(), pauses);
  }

  private void beginCut() {
    nonces.beforeCut(passed);
    batch.await();
  }

  /** The number behind the idempotency keys of the request that is remembered under {@code row}. */
  public long nonce(Key row, long contents) {
    return nonces.of(row, contents, passed, now);
  }

  public Restoration restoration() {
    return restoration;
  }

  /** Lets outside calls go on, if they have been held since a restore. */
  public void releaseCalls() {
    restoration = restoration.release(rows, now);
  }

  /** Called at the start of each round of work. */
  public void readClocks() {
    passed = Math.max(passed, clock.passed());
    now = Math.max(passed, clock.now());
  }

  /** A time that is not behind the true one, from which deadlines and lifetimes are counted. */
  public long now() {
    return now;
  }

  /**
   * A time that has certainly passed. Only this makes anything fall due, and it never goes back.
   */
  public long passed() {
    return passed;
  }

  /** Whether {@link #now} and {@link #passed} are close. */
  public boolean clocksAgree() {
    return ShardClock.agree(passed, now);
  }

  /** As {@link #now}, but what the clocks last agreed on may overrule a fast one. */
  public long latest() {
    return Math.max(passed, clock.latest());
  }

  /** The most that can have passed since {@link Loop#millis} gave {@code start}. It may be ages. */
  public long longestSince(long start) {
    return clock.longestSince(start);
  }

  /** How long the shard had gone without a batch when this leader took it. */
  public long idleMillis() {
    return idleMillis;
  }

  /** When a retry falls due. One fast clock can't put it off. */
  public long after(long delayMillis) {
    return Math.min(now, passed + MAX_CLOCK_LEAD_MILLIS) + delayMillis;
  }

  /** A wait that doubles with each failure, less up to half at random. */
  public long backOff(int failures, Retry retry) {
    double doubled = retry.firstDelay().toMillis() * Math.pow(2, failures - 1);
    long delay = (long) Math.min(doubled, (double) retry.longestDelay().toMillis());
    return delay - loop.random().nextLong(delay / 2 + 1);
  }

  /** When to try failed application code again. */
  public long retryTime(int failures) {
    return after(backOff(failures, Retry.DEFAULT));
  }

  /** When a client's key or a saga that ends now may be forgotten. */
  public long expiry() {
    return now + env.settings().retention().toMillis();
  }

  /** Starts reading the rows that some work will need, if they may have to come from the disk. */
  public <T> Prefetch prefetch(T work, Prefetch.Needs<T> needs) {
    return Prefetch.start(state, work, needs);
  }

  public DueQueue newQueue(Output prefix) {
    return new DueQueue(rows, prefix, env.settings().queueWindow());
  }

  /** Holds an output until all that has been done so far is committed, and hurries that commit. */
  public void afterCommit(Runnable output) {
    batch.afterCommit(output);
  }

  /** Holds an output that nobody is waiting for, and lets the commit take its time. */
  public void afterEventualCommit(Runnable output) {
    batch.afterEventualCommit(output);
  }

  /** Has {@code task} add to the last batch before a split, after the last turn. */
  public void beforeSplit(Runnable task) {
    beforeSplit.add(task);
  }

  /** Makes the open batch the last before a split. No turn may run after this. */
  public void prepareSplit() {
    beforeSplit.forEach(Runnable::run);
    sweep.prepare();
    batch.await();
  }

  /** Records a span of a traced saga, if {@code trace} is not empty. */
  public void span(String trace, String name, Address address, String outcome, long from) {
    long to = now;
    if (!trace.isEmpty()) {
      afterEventualCommit(
          () -> env.observer().span(trace, name, address.toString(), outcome, from, to));
    }
  }

  /** Whether the batch has room, and the slice has time, for another turn. */
  public boolean hasRoom() {
    return batch.hasRoomFor(slice.workClass()) && slice.hasTime();
  }
}
