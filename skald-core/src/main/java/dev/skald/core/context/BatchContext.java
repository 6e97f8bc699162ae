package dev.skald.core.context;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Nonces;
import dev.skald.core.backup.Restoration;
import dev.skald.core.backup.Retention;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Settings;
import dev.skald.core.request.ResultCode;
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
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * What any code needs in order to add to a leader's batches: the shard's rows, its time and the
 * open batch. It knows nothing of the application or of the cluster, and it is all that channels
 * and journals are given. It is thrown away when the leadership ends.
 */
public sealed class BatchContext permits TurnContext {
  public final ShardSpec shard;
  public final Loop loop;
  public final Settings settings;
  public final Rows rows;
  public final Sweep sweep;
  public final ShardTime time;
  public final TimeSlice slice;
  public final OpenBatch batch;
  public final StalledWork stalledWork;
  public final Cuts cuts;
  public final Nonces nonces;

  private final CommittedState state;
  private final LongSupplier retentionMillis;
  private final BooleanSupplier retentionIsCurrent;
  private final LastSeen lastSeen;
  private Retention retention;
  private final List<Runnable> beforeSplit = new ArrayList<>();

  /**
   * One replica, as a leader finds it.
   *
   * @param format gives the version in which rows may be written
   * @param retentionMillis gives the longest retention of any node
   * @param retentionIsCurrent is false while the node may have missed a change to that
   */
  public record Replica(
      ShardSpec shard,
      Loop loop,
      CommittedState state,
      ShardClock clock,
      Settings settings,
      IntSupplier format,
      LongSupplier retentionMillis,
      BooleanSupplier retentionIsCurrent) {}

  public BatchContext(Replica replica) {
    loop = replica.loop();
    settings = replica.settings();
    state = replica.state();
    rows = new Rows(state, replica.format());
    shard = Placement.get(rows, replica.shard());
    sweep = new Sweep(rows, state, shard);
    lastSeen = new LastSeen(rows);
    time = new ShardTime(replica.clock(), loop, state.time(), lastSeen.time());
    slice = new TimeSlice(loop);
    batch = new OpenBatch(loop, rows, settings);
    stalledWork = new StalledWork(rows, time::now);
    cuts = new Cuts(rows, this::beginCut);
    retentionMillis = replica.retentionMillis();
    retentionIsCurrent = replica.retentionIsCurrent();
    retention = Retention.load(rows, retentionMillis.getAsLong());
    nonces = new Nonces(rows, retentionMillis, () -> loop.random().nextLong(), cuts.stamp() > 0);
    nonces.catchUpWith(Restoration.load(rows), time.passed());
  }

  /** See {@link ShardTime#now}. */
  public long now() {
    return time.now();
  }

  /** See {@link ShardTime#passed}. */
  public long passed() {
    return time.passed();
  }

  /**
   * For how long clients' keys and ended sagas are remembered. It may exceed this node's setting. A
   * node that may have missed a raise goes by no less than the shard's last leader did.
   */
  public long retentionMillis() {
    boolean current = retentionIsCurrent.getAsBoolean();
    return Math.max(retentionMillis.getAsLong(), current ? 0 : retention.inForce());
  }

  /** When a client's key or a saga that ends now may be forgotten. */
  public long expiry() {
    noteRetention();
    return now() + retentionMillis();
  }

  /** Records that the shard is running, if the times of its batches may not show it. */
  public void noteRunning() {
    lastSeen.note(time);
  }

  /** Records this leader's retention, so that a longer one can later be applied to its rows. */
  public void noteRetention() {
    retention = retention.adopt(rows, retentionMillis(), now());
  }

  /** Whether a client's key that was given that {@link #expiry} is forgotten. */
  public boolean isForgotten(long expiry) {
    return knowsRetention() && hasExpired(expiry);
  }

  /** False while this node may have missed a raise. It then forgets no key. */
  public boolean knowsRetention() {
    return retentionIsCurrent.getAsBoolean();
  }

  /** Refuses a key or id that is remembered only because a raise may have been missed. */
  public void requireUnexpired(long expiry) throws Failure {
    if (hasExpired(expiry)) {
      throw new Failure(
          ResultCode.BUSY,
          "that key or id has been used before, and this node can't tell whether it has expired until the directory confirms the retention");
    }
  }

  /** As {@link #isForgotten}, by the longest retention that this shard has heard of. */
  public boolean hasExpired(long expiry) {
    return expiry < retention.keepsFrom(retentionMillis(), passed())
        && expiry < nonces.keepsIdsFrom(passed());
  }

  private void beginCut() {
    nonces.beforeCut(passed());
    batch.await();
  }

  /** The number behind the idempotency keys of the request that is remembered under {@code row}. */
  public long nonce(Key row, long contents) {
    return nonces.of(row, contents, passed(), now());
  }

  /** See {@link Nonces#spend}. */
  public void spendNonce(Key row, long contents) {
    nonces.spend(row, contents, passed(), now());
  }

  /** See {@link Nonces#namesCalls}. */
  public boolean namesCalls() {
    return nonces.namesCalls(passed(), now());
  }

  /** Starts reading the rows that some work will need, if they may have to come from the disk. */
  public <T> Prefetch prefetch(T work, Prefetch.Needs<T> needs) {
    return Prefetch.start(loop, state, work, needs);
  }

  public DueQueue newQueue(Output prefix) {
    return new DueQueue(rows, prefix, settings.queueWindow());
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

  /** Whether the batch has room, and the slice has time, for another turn. */
  public boolean hasRoom() {
    return batch.hasRoomFor(slice.workClass()) && slice.hasTime();
  }
}
