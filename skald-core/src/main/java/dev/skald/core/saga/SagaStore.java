package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.TurnContext;
import dev.skald.core.identity.CallKey;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.metrics.Counters;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.SetAside;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's sagas. Each begins resident, and most end so, leaving only their outcome's row.
 * One that waits, stalls, idles or finds memory short spills to rows, and stays there.
 */
final class SagaStore {
  /** A larger saga spills, since every image would copy it. */
  private static final int LARGEST_RESIDENT = 32 << 10;

  // Roughly what a saga and each of its parts take as rows, besides names and values.
  private static final int SAGA_BYTES = 120;
  private static final int BRANCH_BYTES = 10;
  private static final int DETAIL_BYTES = 40;

  /**
   * What a saga was started with. It is written once, apart from the progress, which changes often.
   */
  record Origin(byte[] input, @Nullable ReplyTo replyTo) implements Row {
    static Origin read(Input in) {
      return new Origin(in.bytes(), ReplyTo.read(in));
    }

    @Override
    public void writeTo(Output out) {
      ReplyTo.write(replyTo, out.bytes(input));
    }
  }

  /**
   * What is needed to resend a branch, undo its call, or read its result.
   *
   * @param callKey that of its call, for the undo
   */
  record Detail(String name, byte[] body, byte[] result, @Nullable CallKey callKey) implements Row {
    /** It comes before a key. No name is empty, so no other detail starts with it. */
    private static final int KEYED = 0;

    Detail(String name, byte[] body, byte[] result) {
      this(name, body, result, null);
    }

    /** Of a read. One that has ended keeps its action. */
    boolean isDefault() {
      return body.length == 0;
    }

    static Detail read(Input in) {
      boolean keyed = in.duplicate().u8() == KEYED;
      in.skip(keyed ? 1 : 0);
      return new Detail(in.string(), in.bytes(), in.bytes(), keyed ? CallKey.read(in) : null);
    }

    /** The same, for one that an earlier format may have written. */
    static Detail read(Input in, RunningSaga saga, int branch) {
      Detail detail = read(in);
      if (detail.callKey != null || saga.branches.get(branch).kind != Branch.Kind.CALL) {
        return detail;
      }
      CallKey old = OldKeys.readKey(in, saga.address, saga.nonce, branch);
      return new Detail(detail.name, detail.body, detail.result, old);
    }

    @Override
    public void writeTo(Output out) {
      (callKey == null ? out : out.u8(KEYED)).string(name).bytes(body).bytes(result);
      if (callKey != null) {
        callKey.writeTo(out);
      }
    }
  }

  private final TurnContext context;
  private final Rows rows;
  private final Journal journal;
  private final DueQueue timers;
  final SetAside aside;

  /**
   * The timers that this leader has set for sagas that wait for no signal. They need not queue
   * behind a mass of time-outs.
   */
  private final TreeSet<Key> deadlines = new TreeSet<>();

  private final ResidentSagas resident;
  private final IdleSagas idle;
  private final Consumer<RunningSaga> spilling;
  final RunningSagas running;
  final SagaWarmer warmer;
  final SpentPages spentPages;

  /** Hears of a running saga's changes, and of its end. It is null unless sagas are indexed. */
  @Nullable Consumer<RunningSaga> indexer;

  /** Whether some index reads sagas' steps, which each branch's reply may change. */
  boolean indexesSteps;

  SagaStore(TurnContext context, Journal journal, Consumer<RunningSaga> spilling) {
    this.spilling = spilling;
    this.context = context;
    this.journal = journal;
    journal.redactor().keptUntil = this::keptUntil;
    rows = context.rows;
    resident = context.resident(Resident.Kind.SAGAS, ResidentSagas::new);
    idle = new IdleSagas(context, resident);
    warmer = new SagaWarmer(resident);
    spentPages = new SpentPages(context);
    running = new RunningSagas(rows, resident);
    timers = context.newQueue(Table.SAGA_TIMER.key());
    aside = new SetAside(timers, context.settings.queueWindow());
    context.beforeSplit(() -> resident.forEach(this::spill));
  }

  @Nullable SagaRow load(Address address) {
    SagaRow saga = resident.get(address);
    if (saga != null) {
      return saga;
    }
    saga = stored(rows, address);
    return saga == null || context.hasExpired(saga.expiresAt()) ? null : saga;
  }

  private long keptUntil(Address owner) {
    if (context.catalog.saga(owner.type()) == null) {
      return Long.MAX_VALUE;
    }
    return switch (load(owner)) {
      case null -> 0;
      case RunningSaga running -> context.passed() + context.retentionMillis();
      case EndedSaga ended -> context.forgetsAt(ended.expiresAt);
    };
  }

  /** Null if the saga has ended, or was never started. */
  @Nullable RunningSaga loadRunning(Address address) {
    return load(address) instanceof RunningSaga saga ? saga : null;
  }

  /** The saga that sent a step or a call, unless it has ended. */
  @Nullable RunningSaga sender(Address address, StepKey key) {
    RunningSaga saga = resident.get(address, key.nonce());
    if (saga != null) {
      return saga;
    }
    return stored(rows, address) instanceof RunningSaga spilled && spilled.nonce == key.nonce()
        ? spilled
        : null;
  }

  /** Its row, even if that has expired. */
  static @Nullable SagaRow stored(Rows rows, Address address) {
    Key key = Key.of(Table.SAGA.key(address));
    return rows.get(key, in -> SagaRow.read(address, in));
  }

  /** The row of a saga that is known to have spilled, and not to have ended. */
  static RunningSaga spilled(Rows rows, Address address) {
    return requireRunning(stored(rows, address));
  }

  static RunningSaga requireRunning(@Nullable SagaRow saga) {
    if (saga instanceof RunningSaga running) {
      return running;
    }
    throw new IllegalStateException("a running saga has no row");
  }

  /** A new saga, which is not stored until {@link #begin}. */
  RunningSaga draft(Address address, SagaModel.Terms terms, int epoch) {
    RunningSaga saga = new RunningSaga(address);
    saga.nonce = context.loop.random().nextLong();
    saga.isNew = true;
    saga.terms = terms;
    saga.epoch = epoch;
    saga.startedAt = saga.phaseAt = context.now();
    return saga;
  }

  void begin(RunningSaga saga, Origin origin) {
    saga.hasCallback = origin.replyTo() != null;
    saga.origin = origin;
    resident.add(saga);
    int callback = origin.replyTo() == null ? 0 : sizeOf(origin.replyTo());
    int names = 3 * saga.address.size() + saga.trace.length();
    resident.grew(saga, SAGA_BYTES + names + origin.input().length + callback);
  }

  private static int sizeOf(ReplyTo callback) {
    return callback.object().size() + callback.handler().length() + callback.body().length;
  }

  void addBranch(RunningSaga saga, Branch branch) {
    saga.branches.add(branch);
    if (saga.isResident()) {
      resident.grew(saga, BRANCH_BYTES + branch.target.size());
    }
  }

  /** Gives the place of a closed branch to another, in a saga that has spilled. */
  void replaceBranch(RunningSaga saga, int index, Branch branch) {
    if (saga.branches.set(index, branch).hasDetail) {
      rows.delete(detailKey(saga, false, index));
    }
  }

  /** Notes why it is to be undone. */
  void putReason(RunningSaga saga, String step, String reason) {
    saga.failedStep = step;
    saga.reason = reason;
    if (saga.isResident()) {
      resident.grew(saga, step.length() + reason.length());
    }
  }

  /** Lengthens the waits that it may have begun at a date which the shard does not trust. */
  void redate(RunningSaga saga) {
    if (saga.status != SagaRow.Status.COMPENSATING
        && saga.redate(context::latestStart)
        && saga.isResident()) {
      resident.recordAfresh(saga);
    }
  }

  /** Moves a resident saga to rows. */
  private void spill(RunningSaga saga) {
    spilling.accept(saga);
    context.counters.add(Counters.Count.SAGAS_SPILLED, 1);
    resident.drop(saga);
    Key input = originKey(saga);
    rows.insert(input, requireNonNull(saga.origin));
    running.changed(saga.address, input, 1);
    saga.origin = null;
    saga.wakeAt = 0; // It has had no timer.
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.detail != null) {
        rows.insert(detailKey(saga, false, i), branch.detail);
        keepOnlyDetailOf(saga, branch);
      }
    }
    saveAsRows(saga);
  }

  Origin origin(RunningSaga saga) {
    return origin(rows, saga);
  }

  static Origin origin(Rows rows, RunningSaga saga) {
    return saga.origin != null ? saga.origin : rows.require(originKey(saga), Origin::read);
  }

  /** Saves its progress, and brings its timer and its listing as stalled up to date. */
  void save(RunningSaga saga) {
    if (saga.ended()) {
      return; // Its outcome was stored as it ended.
    }
    if (indexer != null) {
      indexer.accept(saga);
    }
    if (!saga.isResident()) {
      saveAsRows(saga);
    } else if (saga.isPlain()) {
      if (saga.status == SagaRow.Status.RUNNING) {
        resident.setWake(
            saga, Math.min(saga.startedAt + saga.terms.deadlineMillis(), saga.limitAt()));
      } else {
        saga.wakeAt = 0;
      }
      saveProgress(saga);
    } else {
      spill(saga);
    }
  }

  /** Saves a spilled saga with a timer for its retry, whatever else seems to be due. */
  void saveUntilRetry(RunningSaga saga) {
    saveAsRows(saga, saga.retryAt);
  }

  private void saveAsRows(RunningSaga saga) {
    saveAsRows(saga, saga.nextWake());
  }

  private void saveAsRows(RunningSaga saga, long wake) {
    setTimer(saga, wake);
    setListing(saga, saga.stalled(false)); // A stalled call is listed by itself, with its key.
    saga.forgetSize();
    rows.put(saga.key(), saga);
  }

  private void setTimer(RunningSaga saga, long wake) {
    if (wake != saga.wakeAt) {
      if (saga.wakeAt != 0) {
        Key timer = timerKey(saga);
        timers.remove(timer);
        deadlines.remove(timer);
      }
      saga.wakeAt = wake;
      if (wake != 0) {
        addTimer(saga);
      }
    }
  }

  private void setListing(RunningSaga saga, String stalled) {
    if (!stalled.isEmpty()) {
      int failures =
          saga.branches.stream()
              .mapToInt(branch -> branch.failures)
              .reduce(saga.failures, Math::max);
      context.stalledWork.report(
          saga.address, StalledWork.Kind.SAGA, "", stalled, failures, Bytes.EMPTY);
    } else if (saga.listed) {
      context.stalledWork.clear(saga.address, StalledWork.Kind.SAGA, "");
    }
    saga.listed = !stalled.isEmpty();
  }

  private void addTimer(RunningSaga saga) {
    Key timer = timerKey(saga);
    timers.add(timer, Row.Raw.EMPTY);
    if (saga.wakeAt == Math.min(saga.deadline(), saga.limitAt())
        && saga.awaitedStep() < 0
        && deadlines.size() < context.settings.queueWindow()) {
      deadlines.add(timer);
    }
  }

  /** As {@link #saveProgress}, when one of a stage's branches has been applied or undone. */
  void branchSettled(RunningSaga saga) {
    // After a restore, a step that is applied may also hold the saga for an operator.
    if (indexer != null && (indexesSteps || context.restores.ever())) {
      indexer.accept(saga);
    }
    saveProgress(saga);
  }

  /** As {@link #save}, when nothing but its journal or the state of a sound branch has changed. */
  void saveProgress(RunningSaga saga) {
    if (!saga.isResident()) {
      rows.put(saga.key(), saga);
    } else if (saga.residentBytes > LARGEST_RESIDENT
        || resident.bytes() > context.mostResidentBytes) {
      spill(saga);
    } else {
      resident.changed(saga);
      idle.changed(saga);
      if (rows.hasListener()) {
        rows.announce(saga.key());
      }
    }
  }

  /** Saves a change to a saga's signals or its journal, whether or not it has ended. */
  void saveEither(SagaRow saga) {
    if (saga instanceof RunningSaga running) {
      saveProgress(running);
    } else {
      rows.put(saga.key(), saga);
    }
  }

  /** Replaces a saga with its outcome, and removes all that only a running one needs. */
  void retire(RunningSaga saga, SagaResult result) {
    EndedSaga ended = saga.retire(result, context.now(), context.expiry());
    if (indexer != null) {
      indexer.accept(saga);
    }
    if (saga.isResident()) {
      resident.drop(saga);
      saga.wakeAt = 0; // It has had no timer.
    } else {
      deleteParts(saga);
    }
    for (int i = 0; i < saga.signals.size(); i++) {
      rows.delete(detailKey(saga, true, saga.signals.get(i).step()));
    }
    PublishedResults.forget(rows, saga);
    setTimer(saga, 0);
    setListing(saga, "");
    ended.flags = saga.flags();
    rows.put(ended.key(), ended);
  }

  private void deleteParts(RunningSaga saga) {
    Key input = originKey(saga);
    rows.delete(input);
    running.changed(saga.address, input, -1);
    spentPages.add(saga);
    for (int i = 0; i < saga.branches.size(); i++) {
      if (saga.branches.get(i).hasDetail) {
        rows.delete(detailKey(saga, false, i));
      }
    }
  }

  void putDetail(RunningSaga saga, int index, Detail detail) {
    Branch branch = saga.branches.get(index);
    branch.detail = detail;
    if (saga.isResident()) {
      resident.grew(saga, DETAIL_BYTES + detail.body().length + detail.result().length);
    } else {
      keepOnlyDetailOf(saga, branch);
      if (branch.hasDetail) {
        rows.put(detailKey(saga, false, index), detail);
      } else {
        rows.insert(detailKey(saga, false, index), detail);
      }
    }
    branch.hasDetail = true;
  }

  private static void keepOnlyDetailOf(RunningSaga saga, Branch branch) {
    if (saga.lastDetailed != null && saga.lastDetailed != branch) {
      saga.lastDetailed.detail = null;
    }
    saga.lastDetailed = branch;
  }

  Detail detail(RunningSaga saga, int branch) {
    return detail(rows, saga, branch);
  }

  static Detail detail(Rows rows, RunningSaga saga, int branch) {
    Detail kept = saga.branches.get(branch).detail;
    return kept != null
        ? kept
        : rows.require(detailKey(saga, false, branch), in -> Detail.read(in, saga, branch));
  }

  void putSignal(RunningSaga saga, SagaRow.Signal signal, byte[] value) {
    saga.signals = Stream.concat(saga.signals.stream(), Stream.of(signal)).toList();
    rows.insert(detailKey(saga, true, signal.step()), new Row.Raw(value));
  }

  byte[] signal(RunningSaga saga, int step) {
    return rows.require(detailKey(saga, true, step), Row.Raw::read).bytes();
  }

  void record(SagaRow saga, Entry entry) {
    Head before = saga.journal;
    Duration retention = context.settings.retention();
    saga.journal =
        entry.outcome().endsSaga() && context.catalog.isInFeed(saga.address.type())
            ? journal.appendToFeed(saga.address, before, retention, entry, Bytes.EMPTY)
            : journal.append(saga.address, before, retention, entry);
  }

  boolean isResident(Address address) {
    return resident.get(address) != null;
  }

  void forEachResident(Consumer<RunningSaga> visitor) {
    resident.forEach(visitor);
  }

  void tick() {
    idle.tick();
  }

  boolean anyToSpill() {
    return idle.any();
  }

  /** Spills those that are idle or nearly due, while there is room. */
  void spillIdle() {
    idle.drain(this::spill);
  }

  @Nullable Address firstDue() {
    Key key = timers.firstDue(context.passed());
    return key == null ? null : Address.read(timers.rest(key));
  }

  /** Passes over the saga that {@link #firstDue} has just given. */
  void setAside() {
    aside.add(requireNonNull(timers.firstDue(context.passed())));
  }

  /** The oldest that was set aside, unless its timer has changed since. */
  @Nullable Address release() {
    Key key = aside.release();
    return key == null ? null : Address.read(timers.rest(key));
  }

  @Nullable Address firstPastDeadline() {
    return deadlines.isEmpty() || timers.due(deadlines.first()) > context.passed()
        ? null
        : Address.read(timers.rest(deadlines.first()));
  }

  long nextDue() {
    return Math.min(Math.min(idle.nextDue(), timers.nextDue()), spentPages.nextDue());
  }

  private Key timerKey(RunningSaga saga) {
    return Key.of(saga.address.writeTo(timers.key(saga.wakeAt)));
  }

  private static Key originKey(RunningSaga saga) {
    return Key.of(Table.SAGA_INPUT.key(saga.address));
  }

  private static Key detailKey(RunningSaga saga, boolean signal, int index) {
    Key paged = signal ? null : FinalPages.detailKey(saga, index);
    return paged != null ? paged : Key.of(partKey(saga, signal ? 1 : 0).varint(index));
  }

  /** Starts the key of one of a running saga's rows. Details are of kind 0, and signals of 1. */
  static Output partKey(RunningSaga saga, int kind) {
    return Table.SAGA_DETAIL.key().i32(saga.address.hash()).i64(saga.nonce).u8(kind);
  }
}
