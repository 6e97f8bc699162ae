package dev.skald.core.context;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Restores;
import dev.skald.core.backup.Retention;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.identity.Names;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Budgets;
import dev.skald.core.memory.Use;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Settings;
import dev.skald.core.scheduler.TimeSlice;
import dev.skald.core.state.BatchDates;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Placement;
import dev.skald.core.state.Prefetch;
import dev.skald.core.state.Recorder;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Sweep;
import dev.skald.core.time.DatesAhead;
import dev.skald.core.time.GapKeeper;
import dev.skald.core.time.Gaps;
import dev.skald.core.time.LastCertainTime;
import dev.skald.core.time.LastSeen;
import dev.skald.core.time.Leaps;
import dev.skald.core.time.ShardClock;
import dev.skald.core.time.ShardTime;
import dev.skald.core.time.SteadyTime;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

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
  public final CutWait cutWait;
  public final LastLedHistory lastLed;
  public final Names names;
  public final Restores restores;

  /**
   * Each kind of resident work spills its oldest once its image would be larger than this. It is
   * lower while the node's replicas hold too many records.
   */
  public int mostResidentBytes;

  private final int usualResidentBytes;
  private final Budget.Account records;

  private final CommittedState state;
  private final Budgets budgets;
  private final Budget.Account keptRows;
  private final List<Budget.Account> accounts = new ArrayList<>();
  private final LongSupplier retentionMillis;
  private final Supplier<History> history;

  private final LastSeen lastSeen;
  private final LastCertainTime lastCertain;
  public final DatesAhead datesAhead;
  private final GapKeeper gapKeeper;
  private final SteadyTime steady;
  private Leaps leaps;
  private Retention retention;
  private final List<Recorder<?>> recorders = new ArrayList<>();
  private final List<Runnable> beforeSplit = new ArrayList<>();
  private boolean splitting;

  /**
   * One replica, as a leader finds it.
   *
   * @param format gives the version in which rows may be written
   * @param retentionMillis gives the longest retention of any node
   */
  public record Replica(
      ShardSpec shard,
      Loop loop,
      CommittedState state,
      ShardClock clock,
      Settings settings,
      Budgets budgets,
      Supplier<History> history,
      IntSupplier format,
      LongSupplier retentionMillis) {}

  public BatchContext(Replica replica) {
    loop = replica.loop();
    settings = replica.settings();
    budgets = replica.budgets();
    keptRows = account(Use.KEPT_ROWS);
    records = account(Use.RECORDS);
    mostResidentBytes = usualResidentBytes = Math.min(settings.checkpointBytes() / 4, 3 << 20);
    state = replica.state();
    rows = new Rows(state, replica.format(), settings.cacheBytes());
    shard = Placement.get(rows, replica.shard());
    sweep = new Sweep(rows, state, shard);
    lastSeen = new LastSeen(rows);
    datesAhead = new DatesAhead(rows);
    lastCertain = new LastCertainTime(rows);
    long readUpTo = lastCertain.of(state.dates(), state.time());
    time = new ShardTime(replica.clock(), loop, state.time(), readUpTo);
    steady = replica.clock().steady;
    leaps = Leaps.load(rows);
    steady.inherit(leaps, time.passed(), loop.elapsedMillis());
    slice = new TimeSlice(loop);
    batch = new OpenBatch(loop, rows, settings, account(Use.UNCOMMITTED_BATCHES));
    stalledWork = new StalledWork(rows, time::now);
    cuts = new Cuts(rows, batch::await, account(Use.EARLY_PARCELS));
    cutWait = new CutWait(loop, time);
    retentionMillis = replica.retentionMillis();

    retention = Retention.load(rows, retentionMillis.getAsLong());
    gapKeeper =
        new GapKeeper(
            rows, time, shard.nodes().size() > 1, state.dates(), retentionMillis.getAsLong());
    restores = new Restores(rows);
    lastLed = new LastLedHistory(rows);
    history = replica.history();
    History atElection = history.get();
    if (lastLed.elected(atElection)) {
      // Before Names can make a secret, since the one that calls had used may be lost too.
      restores.beginAlone(Math.max(state.time(), lastSeen.time()), atElection.depth());
    }
    if (!Names.haveSecret(rows)) {
      batch.await(); // A copy of the disks may be taken at any moment, and needs it.
    }
    names = new Names(rows, loop);
  }

  /** Notes any new history, which this shard has then entered with no loss of its own. */
  public final void followHistory() {
    if (lastLed.servesIn(history.get())) {
      restores.allowForOthers(now());
    }
  }

  /** Opens an account with one of the node's budgets, until {@link #closeAccounts}. */
  public final Budget.Account account(Use use) {
    return kept(budgets.of(use).open(loop::millis));
  }

  /** As {@link #account(Use)}, in a group with the other shards' accounts of that name. */
  public final Budget.Account account(Use use, String group) {
    return kept(budgets.of(use).open(loop::millis, group));
  }

  private Budget.Account kept(Budget.Account account) {
    accounts.add(account);
    return account;
  }

  /** The leadership has ended, and all that it held is dropped. */
  public void closeAccounts() {
    accounts.forEach(Budget.Account::close);
  }

  /** Called at the start of each round of work. */
  public void readClocks() {
    time.readClocks();
    gapKeeper.clocksRead(retentionMillis);
    datesAhead.clocksRead(time);
  }

  /** See {@link Gaps#latestStart}. */
  public long latestStart(long date) {
    return gapKeeper.gaps().latestStart(date);
  }

  /** See {@link GapKeeper#inheritedBegunBy}. */
  public long inheritedBegunBy() {
    return gapKeeper.inheritedBegunBy();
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
   * For how long clients' keys and ended sagas are remembered. It may exceed this node's setting.
   */
  public long retentionMillis() {
    return retentionMillis.getAsLong();
  }

  /** When a client's key or a saga that ends now may be forgotten. */
  public long expiry() {
    noteRetention();
    return now() + retentionMillis();
  }

  /** Records what the times of its batches may not show: that it runs, or that its clocks leapt. */
  public void noteRunning() {
    lastSeen.note(time);
    leaps = leaps.update(rows, steady.leaps());
  }

  /** Whether the retention may have been raised without this node's having heard of it. */
  public boolean mayHaveMissedRaise() {
    return false;
  }

  /** As {@link #hasExpired}, but a key that may have been extended still answers its repeats. */
  public boolean keyHasExpired(long expiry) {
    return hasExpired(expiry) && !mayHaveMissedRaise();
  }

  /** Records this leader's retention, so that a longer one can later be applied to its rows. */
  public void noteRetention() {
    retention = retention.adopt(rows, retentionMillis(), now());
  }

  /**
   * Whether a client's key or a saga that was given that {@link #expiry} is forgotten. If so, that
   * is recorded, so that no later raise of the retention brings it back.
   */
  public boolean hasExpired(long expiry) {
    if (expiry > passed()) {
      return false;
    }
    long keptFrom = keptFrom(passed());
    if (expiry < keptFrom && !mayHaveMissedRaise()) {
      retention = retention.forget(rows, expiry, keptFrom);
    }
    return expiry < keptFrom;
  }

  /** The first time still to come at which that expiry counts, unless it is extended further. */
  public long forgetsAt(long expiry) {
    long first = Math.max(expiry, passed()) + 1;
    long kept = first - 1;
    long gone = first;
    while (expiry >= keptFrom(gone)) {
      kept = gone;
      gone += gone - first + 1;
    }
    while (gone - kept > 1) {
      long middle = (kept + gone) >>> 1;
      if (expiry < keptFrom(middle)) {
        gone = middle;
      } else {
        kept = middle;
      }
    }
    return gone;
  }

  /** The earliest expiry that is still kept once that time has passed. */
  private long keptFrom(long time) {
    long passed = passed();
    long lag = passed - steady.of(passed, loop.elapsedMillis(), retentionMillis());
    return gapKeeper.gaps().keepsFrom(retention.keepsFrom(retentionMillis(), time - lag));
  }

  /** Starts reading the rows that some work will need, if they may have to come from the disk. */
  public <T> Prefetch prefetch(T work, Prefetch.Needs<T> needs) {
    return Prefetch.start(loop, rows, work, needs);
  }

  /** Takes over one kind of resident work, and logs its transitions. Call it once for each kind. */
  public <T extends Resident> T resident(Resident.Kind kind, Supplier<T> empty) {
    Recorder<T> recorder = rows.record(kind, empty, mostResidentBytes / 16, loop.checksReplays());
    recorders.add(recorder);
    return recorder.work();
  }

  /** Logs images of resident work in the place of records that have grown old. */
  public void noteResidentWork() {
    mostResidentBytes = records.hasRoom() ? usualResidentBytes : usualResidentBytes / 16;
    recorders.forEach(recorder -> recorder.tick(loop.millis()));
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

  /**
   * Has {@code task} end every batch that may be the last before a split. Both halves start with
   * all resident work, so it must spill whatever belongs to only one.
   */
  public void beforeSplit(Runnable task) {
    beforeSplit.add(task);
  }

  /** Makes the open batch the last before a split. No turn may run after this. */
  public void prepareSplit() {
    splitting = true;
    sweep.prepare();
    batch.await();
  }

  /** Must come before the open batch is sealed and its outputs are taken. */
  public void endBatch() {
    if (splitting) {
      beforeSplit.forEach(Runnable::run);
    }
  }

  /** Closes the open batch, and gives its entry. */
  public byte[] seal() {
    datesAhead.seal(passed() - retentionMillis());
    BatchDates dates = gapKeeper.takeDates();
    lastCertain.seal(dates, time);
    return rows.seal(passed(), dates);
  }

  /** The sealed batch is now in the committed state. */
  public void committed() {
    rows.committed();
    batch.committed();
    keptRows.hold(rows.keptBytes());
    if (!keptRows.hasRoom()) {
      rows.forgetKept();
      keptRows.hold(0);
    }
  }

  /** Whether the batch has room, and the slice has time, for another turn. */
  public boolean hasRoom() {
    return batch.takes(slice.workClass()) && slice.hasTime();
  }
}
