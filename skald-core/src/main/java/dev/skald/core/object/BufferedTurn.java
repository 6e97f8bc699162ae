package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Keyed;
import dev.skald.api.Message;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.backup.Restores;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.TurnContext;
import dev.skald.core.object.schedule.Occurrences;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.port.SideJob;
import dev.skald.core.request.Request;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.time.ShardTime;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.NotReadyException;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Codec;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Turn} that a handler is given. It only collects effects, so that a throw discards
 * them.
 */
final class BufferedTurn implements Turn<Object> {
  /** A replaced schedule's rows repeat its keys four times, and even that fits in one frame. */
  private static final int MAX_EFFECT_BYTES = 4 << 20;

  private static final int MAX_EFFECTS = 10_000;
  private static final int MAX_PAGE = 1000;

  private final TurnContext context;
  private final Catalog catalog;
  private final ObjectRow object;
  private final List<TurnEffect> effects = new ArrayList<>(0);
  private final long now;
  private final boolean nowIsCertain;
  private final long offsetOfNow;
  private final long stoodStillAt;
  private final TurnGuard guard = new TurnGuard();

  /** Set if the turn runs off the loop. */
  private SideJob.@Nullable LoopAccess loop;

  /** Null until the handler has asked. */
  private @Nullable Instant time;

  private long effectBytes;
  private boolean deletes;
  private boolean storesResult;
  private boolean isUndo;
  private @Nullable StepKey undoableStep;
  private boolean isQuery;
  private boolean holdsUpDeploy;
  private @Nullable TurnEntries entries;

  /** That of the message which it handles, or else of new work. */
  private int epoch;

  /** Work of an earlier epoch may be in doubt. */
  private final int latestEpoch;

  private @Nullable Instant dueAt;
  private boolean dueAtMayDiffer;

  /** What a newer build had added to the state, and to the entries that this turn has read. */
  private final UnknownFields unknownFields = new UnknownFields();

  BufferedTurn(TurnContext context, ObjectRow object, long now) {
    this.context = context;
    this.object = object;
    catalog = context.catalog;
    this.now = now;
    epoch = context.restores.epoch();
    latestEpoch = context.restores.latest();
    nowIsCertain = context.time.certain();
    offsetOfNow = context.time.offset();
    stoodStillAt = context.time.stoodStillAt();
  }

  void readShardThrough(SideJob.LoopAccess loop) {
    this.loop = loop;
  }

  private <T extends @Nullable Object> T useShard(Supplier<T> use) {
    guard.checkOpen();
    return guard.vital(() -> loop == null ? context.user.useShard(use) : loop.call(use));
  }

  /**
   * Runs the handler on this thread. Nothing that it catches or throws hides a failure of ours.
   * Unless it is a query, a turn that has read a value in part decides nothing, however it ends.
   */
  Object run(Turns.Invocation invocation, Object state) throws Refusal, Failure {
    guard.open();
    try {
      return invocation.invoke(state, this);
    } finally {
      guard.close();
      guard.requireSound();
      if (!isQuery) {
        unknownFields.requireNoneLost();
      }
    }
  }

  Object readState(ObjectModel model, int version, byte[] stored) {
    return context.states.read(model, version, stored, unknownFields);
  }

  /** The turn's last write, since only then is it known that it would erase nothing. */
  byte[] writeState(ObjectModel model, Object state, int sizeBefore) {
    return model.write(state, unknownFields, sizeBefore);
  }

  List<TurnEffect> effects() {
    return effects;
  }

  boolean deletes() {
    return deletes;
  }

  boolean isFiring() {
    return dueAt != null;
  }

  /** What {@link #now} gives, in milliseconds. */
  long time() {
    return now;
  }

  /** The time as of which it replaces schedules. A late firing acts as a punctual one would. */
  long actsAt() {
    return dueAt == null ? now : dueAt.toEpochMilli();
  }

  /** Marks the turn as a query, which may answer from the part of a value that this build reads. */
  void answersQuery() {
    isQuery = true;
  }

  /** Marks the turn as the step with that key, which its saga may yet undo. */
  void mayBeUndone(StepKey step) {
    undoableStep = step;
  }

  /** Marks the turn as a saga's step, whose result must be fit to read back. */
  void storeResult() {
    storesResult = true;
  }

  /** Marks it as that step's undo. A deploy that waits for the undo must not make it wait. */
  void undoes(Handler step) {
    isUndo = true;
    holdsUpDeploy = context.agreement().isLeaving(Parts.undo(step.owner(), step.name()));
  }

  boolean storesResult() {
    return storesResult;
  }

  boolean isUndo() {
    return isUndo;
  }

  @Override
  public String key() {
    return object.address.key();
  }

  @Override
  public Instant now() {
    if (!nowIsCertain) {
      throw guard.fail(new NotReadyException(ShardTime.DOUBT));
    }
    if (time == null) {
      // On the loop it only lowers a number, which no overflow or abandoned thread can leave half
      // done.
      guard.checkOpen();
      time = loop == null ? readTime() : useShard(this::readTime);
    }
    return time;
  }

  private Instant readTime() {
    context.time.handlerRead(offsetOfNow, stoodStillAt);
    return Instant.ofEpochMilli(now);
  }

  @Override
  public Instant dueAt() {
    if (dueAt == null) {
      throw new IllegalStateException("Only a turn that a schedule has begun has a due time");
    }
    if (dueAtMayDiffer) {
      epoch = Restores.RENAMED;
    }
    return dueAt;
  }

  @Override
  public void send(Event<?> event, String key) {
    Handler handler = catalog.handlerOf(event);
    requireStaying(handler.part());
    Address to = address(handler.owner(), "An object's key", key);
    add(
        new TurnEffect.Post(
            new Envelope.Event(
                object.address,
                to,
                handler.name(),
                encode(handler.codec(), event),
                false,
                Bytes.EMPTY,
                epoch),
            to),
        key);
  }

  @Override
  public void schedule(String name, Instant at, Event<Object> event) {
    // Rounded up, so that it is never early.
    long time = Math.max(0, at.plusNanos(999_999).toEpochMilli());
    add(
        new TurnEffect.SetSchedule(name, withEpoch(newSchedule(name, null, time, event)), null),
        name);
  }

  @Override
  public void schedule(String name, Recurrence given, Event<Object> event) {
    Recurrence recurrence =
        Occurrences.settled(
            given, (low, high) -> useShard(() -> context.loop.random().nextInt(low, high + 1)));
    long first = Occurrences.first(recurrence, now().toEpochMilli());
    Schedule schedule = newSchedule(name, recurrence, first, event);
    if (given instanceof Recurrence.Cron cron && !cron.equals(recurrence)) {
      schedule = schedule.drawnFrom(cron.expression());
    }
    add(new TurnEffect.SetSchedule(name, withEpoch(schedule), recurrence), name);
  }

  /**
   * The schedule that replaces {@code stored}. If that is due, a late firing's recurrence takes
   * over where it has got to, so that no period is skipped and none comes twice.
   */
  @Nullable Schedule replacing(@Nullable Schedule stored, TurnEffect.SetSchedule set) {
    Recurrence recurrence = set.recurrence();
    Schedule given = set.schedule();
    if (undoableStep != null && given != null && recurrence == null) {
      return context.rows.writes(Format.V7) ? given.setBy(undoableStep) : given;
    }
    if (!isFiring()
        || given == null
        || recurrence == null
        || stored == null
        || stored.occurrence() > now) {
      return given;
    }
    long first = Occurrences.next(recurrence, stored.spentUntil(actsAt()));
    return withEpoch(given.forOccurrence(recurrence, first, now));
  }

  private Schedule newSchedule(
      String name, @Nullable Recurrence recurrence, long first, Event<Object> event) {
    Address.checkKey("A schedule's name", name);
    Handler handler = ownHandler(event);
    return Schedule.of(handler.name(), encode(handler.codec(), event), recurrence, first);
  }

  /** Its due time must tell nothing if a lost cluster may have set it sooner, or if it is past. */
  private Schedule withEpoch(Schedule schedule) {
    boolean inherits = epoch < latestEpoch || (schedule.occurrence() < now && epoch != 0);
    return inherits ? schedule.inEpoch(epoch) : schedule;
  }

  @Override
  public void cancel(String name) {
    Address.checkKey("A schedule's name", name);
    add(new TurnEffect.SetSchedule(name, null, null), name);
  }

  @Override
  public void call(Action<?, ?> action) {
    makeCall(action, null);
  }

  @Override
  public <R> void call(Action<?, R> action, Callback<Object, R> callback) {
    makeCall(action, replyTo(callback));
  }

  /** Says that it handles a message of that epoch, which passes to all that it sends. */
  BufferedTurn inEpoch(int ofMessage) {
    epoch = ofMessage;
    return this;
  }

  /**
   * Says that it handles a schedule's occurrence.
   *
   * @param setAnew whether a lost cluster may have set that schedule too, for other times
   */
  BufferedTurn dueAt(long occurrence, boolean setAnew) {
    dueAt = Instant.ofEpochMilli(occurrence);
    dueAtMayDiffer = setAnew;
    return this;
  }

  private void makeCall(Action<?, ?> action, @Nullable ReplyTo replyTo) {
    ActionModel model = catalog.actionOf(action);
    requireStaying(Parts.action(model.service(), model.name()));
    String name = action.callName();
    if (name != null) {
      Address.checkKey("A call's name", name);
    }
    byte[] body = encode(model.codec(), action);
    add(new TurnEffect.MakeCall(model.service(), model.name(), name, body, replyTo, epoch), "");
  }

  @Override
  public <I> void start(Saga<I, ?> saga, String id, I input) {
    startSaga(saga, id, input, null);
  }

  @Override
  public <I, O> void start(Saga<I, O> saga, String id, I input, Callback<Object, O> callback) {
    startSaga(saga, id, input, replyTo(callback));
  }

  /** The plan to which an operator has routed new sagas, if that takes the same input. */
  private SagaModel routed(SagaModel named) {
    Saga<?, ?> saga = named.saga();
    int version = context.agreement().routes().versionFor(saga.name(), saga.version());
    SagaModel routed = version == saga.version() ? named : catalog.saga(saga.name(), version);
    if (routed == null) {
      throw guard.fail(new UnavailableCodeException("plan " + version + " of " + saga.name()));
    }
    return routed.saga().inputType() == saga.inputType() ? routed : named;
  }

  private void startSaga(Saga<?, ?> saga, String id, Object input, @Nullable ReplyTo replyTo) {
    SagaModel named = modelOf(saga);
    SagaModel model =
        catalog.startable(replyTo == null ? routed(named) : named, context.agreement());
    // A callback was written for the named plan's result, whose type is not known here.
    if (model == null
        || model.saga().inputType() != named.saga().inputType()
        || (replyTo != null && model != named)) {
      throw guard.fail(new UnavailableCodeException(named.part()));
    }
    Address to = address(saga.name(), "A saga's id", id);
    String reserved = model.whyReserved(to);
    if (reserved != null) {
      throw new IllegalArgumentException(reserved);
    }
    byte[] json = encode(() -> model.storeInput(input));
    Envelope start = new Envelope.Start(object.address, to, model.terms(), json, replyTo, epoch);
    add(new TurnEffect.Post(start, to), id);
  }

  @Override
  public void signal(Saga<?, ?> saga, String id, String name, Object value) {
    signalSaga(saga, id, name, value, null);
  }

  @Override
  public void signal(
      Saga<?, ?> saga, String id, String name, Object value, Callback<Object, Void> callback) {
    signalSaga(saga, id, name, value, replyTo(callback));
  }

  private void signalSaga(
      Saga<?, ?> saga, String id, String name, Object value, @Nullable ReplyTo replyTo) {
    SagaModel named = modelOf(saga);
    byte[] json = encode(named.codecFor(name, value), value);
    SagaModel plan = catalog.toSignal(named, name, context.agreement());
    requireStaying(plan.part());
    int version = plan.saga().version();
    Address to = address(saga.name(), "A saga's id", id);
    add(
        new TurnEffect.Post(
            new Envelope.Signal(object.address, to, version, name, json, replyTo), to),
        id);
  }

  @Override
  public void cancel(Saga<?, ?> saga, String id) {
    cancelSaga(saga, id, null);
  }

  @Override
  public void cancel(Saga<?, ?> saga, String id, Callback<Object, Void> callback) {
    cancelSaga(saga, id, replyTo(callback));
  }

  private void cancelSaga(Saga<?, ?> saga, String id, @Nullable ReplyTo replyTo) {
    Address to = address(modelOf(saga).saga().name(), "A saga's id", id);
    add(new TurnEffect.Post(new Envelope.Cancel(object.address, to, replyTo), to), id);
  }

  private SagaModel modelOf(Saga<?, ?> saga) {
    SagaModel model = catalog.saga(saga.name(), saga.version());
    if (model == null) {
      throw new IllegalArgumentException(
          "The application has no saga " + saga.name() + " of version " + saga.version());
    }
    return model;
  }

  @Override
  public <V> void put(Keyed<V> collection, String key, V value) {
    Address.checkKey("An entry's key", key);
    requireNonNull(value, "value");
    byte[] json = encode(() -> catalog.codecOf(collection).toStore(value));
    setEntry(collection, key, json);
  }

  @Override
  public void remove(Keyed<?> collection, String key) {
    guard.checkOpen();
    Address.checkKey("An entry's key", key);
    setEntry(collection, key, null);
  }

  private void setEntry(Keyed<?> collection, String key, byte @Nullable [] json) {
    add(new TurnEffect.SetEntry(collection.name(), key, json), key);
    guard.vital(
        () -> {
          entries().set(entryKey(object, collection.name(), key), json);
          return true;
        });
  }

  private TurnEntries entries() {
    if (entries == null) {
      entries = new TurnEntries(context);
    }
    return entries;
  }

  @Override
  public void delete() {
    guard.checkOpen();
    if (isUndo) {
      throw guard.fail(
          new IllegalStateException(
              "An undo may not delete its object. Have it reverse its step, cancel its schedules,"
                  + " and send its object an event that deletes it if it is empty"));
    }
    deletes = true;
  }

  @Override
  public <V> Optional<V> get(Keyed<V> collection, String key) {
    guard.checkOpen();
    Address.checkKey("An entry's key", key);
    return decode(collection, find(collection, key));
  }

  private byte @Nullable [] find(Keyed<?> collection, String key) {
    return this.<byte @Nullable []>useShard(
        () -> entries().get(entryKey(object, collection.name(), key)));
  }

  @Override
  public <V> List<Map.Entry<String, V>> page(Keyed<V> collection, String after, int limit) {
    guard.checkOpen();
    if (limit < 1 || limit > MAX_PAGE) {
      throw new IllegalArgumentException("A page has 1 to " + MAX_PAGE + " entries");
    }
    Key prefix = entryKey(object, collection.name(), "");
    Key from = entryKey(object, collection.name(), after).next();
    List<Map.Entry<Key, byte[]>> rows =
        useShard(() -> entries().page(from, prefix.endOfPrefix(), limit));
    if (rows.stream().mapToLong(row -> row.getValue().length).sum() > TurnEntries.MAX_PAGE_BYTES) {
      throw new IllegalStateException(
          "A page may have up to " + TurnEntries.MAX_PAGE_BYTES + " bytes; ask for fewer entries");
    }
    int skip = prefix.bytes().length;
    List<Map.Entry<String, V>> page = new ArrayList<>();
    for (Map.Entry<Key, byte[]> row : rows) {
      byte[] whole = row.getKey().bytes();
      String key = new String(whole, skip, whole.length - skip, UTF_8);
      decode(collection, row.getValue()).ifPresent(value -> page.add(Map.entry(key, value)));
    }
    return List.copyOf(page);
  }

  static Key entryKey(ObjectRow object, String collection, String key) {
    return Key.of(object.childKey(Table.COLLECTION).string(collection).raw(key.getBytes(UTF_8)));
  }

  private <V> Optional<V> decode(Keyed<V> collection, byte @Nullable [] value) {
    if (value == null) {
      return Optional.empty();
    }
    Object entry = guard.vital(() -> catalog.codecOf(collection).fromStore(value, unknownFields));
    return Optional.ofNullable(collection.valueType().cast(entry));
  }

  /** Work for a part that the build now being deployed lacks would never be done. */
  private void requireStaying(String part) {
    if (!holdsUpDeploy && context.agreement().isLeaving(part)) {
      throw guard.fail(new UnavailableCodeException(part));
    }
  }

  private ReplyTo replyTo(Callback<Object, ?> callback) {
    Handler handler = ownHandler(callback);
    return new ReplyTo(object.address, handler.name(), encode(handler.codec(), callback), epoch);
  }

  private Handler ownHandler(Message<?> message) {
    Handler handler = catalog.handlerOf(message);
    requireStaying(handler.part());
    if (!handler.owner().equals(object.address.type())) {
      throw new IllegalArgumentException(
          handler.name() + " is not a message for " + object.address.type());
    }
    return handler;
  }

  private Address address(String type, String what, String key) {
    Address.checkKey(what, key);
    return catalog.address(type, key);
  }

  private byte[] encode(Codec<Object> codec, Object value) {
    return encode(() -> codec.toStore(value));
  }

  private byte[] encode(Supplier<byte[]> write) {
    guard.checkOpen();
    byte[] json;
    try {
      json = write.get();
    } catch (UnreadableException needsAnotherBuild) {
      throw guard.fail(needsAnotherBuild);
    }
    if (json.length > Request.MAX_BODY) {
      throw new IllegalArgumentException(
          "A message or a value may have up to " + Request.MAX_BODY + " bytes");
    }
    effectBytes += json.length;
    return json;
  }

  private void add(TurnEffect effect, String key) {
    guard.checkOpen();
    effectBytes += key.getBytes(UTF_8).length + object.address.key().getBytes(UTF_8).length;
    if (effectBytes > MAX_EFFECT_BYTES || effects.size() >= MAX_EFFECTS) {
      throw new IllegalStateException(
          "One turn may have up to %d effects, of %d bytes in all. This has come to %d effects of %d bytes, each with its key and its object's"
              .formatted(MAX_EFFECTS, MAX_EFFECT_BYTES, effects.size() + 1, effectBytes));
    }
    effects.add(effect);
  }

  /** What it holds: its effects, and the state that it began with. */
  long bytes() {
    return effectBytes + object.state.length;
  }
}
