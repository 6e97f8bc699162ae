package dev.skald.core.object;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.core.call.Call;
import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.TurnContext;
import dev.skald.core.identity.CallKey;
import dev.skald.core.index.Owners;
import dev.skald.core.index.Postings;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one message on one object, in two halves. {@link #run} calls the handler and applies none of
 * its effects; {@link #apply} carries out all that it asked for, and can't fail.
 */
final class Turns {
  /** The messages of a turn that sends more than this are bulk work. */
  private static final int MOST_LIVE_MESSAGES = 32;

  /** How often a handler is run for one message, if each run replaces a schedule that is due. */
  private static final int MOST_RUNS = 4;

  /** Calls a handler. A {@link Reply} carries a result; anything else is the new state. */
  interface Invocation {
    Object invoke(Object state, BufferedTurn turn) throws Refusal, Failure;
  }

  /** See {@link OwedFirings#fireBefore}. */
  interface Owed {
    void fireBefore(ObjectRow object, BufferedTurn turn) throws Failure;
  }

  /** What a handler did. {@code result} is empty if it has none. */
  record Done(
      ObjectModel model, byte[] state, byte[] result, List<Term> terms, BufferedTurn turn) {}

  private final TurnContext context;
  private final Journal journal;
  private final Outbox outbox;
  private final CallIntake calls;
  private final ScheduleBook schedules;
  private final Purger purger;
  private final StepKeys stepKeys;
  private final SlowTurns slow;
  private final StateSeals seals = new StateSeals();
  private final Postings postings;
  private final ScheduleOrder order;
  private Owed owed = (object, turn) -> {};

  Turns(
      TurnContext context,
      Journal journal,
      Outbox outbox,
      CallIntake calls,
      ScheduleBook schedules,
      ScheduleOrder order,
      Purger purger,
      StepKeys stepKeys,
      SlowTurns slow,
      Postings postings) {
    this.postings = postings;
    this.order = order;
    this.slow = slow;
    this.context = context;
    this.journal = journal;
    this.outbox = outbox;
    this.calls = calls;
    this.schedules = schedules;
    this.purger = purger;
    this.stepKeys = stepKeys;
  }

  /** Closes the cycle: a turn may have to fire schedules, and each firing is a turn. */
  void fireOwedThrough(Owed firings) {
    owed = firings;
  }

  /** The handler of a stored message, which another build may have sent. */
  Handler handler(Address object, String name) throws Failure {
    ObjectModel model = context.catalog.object(object.type());
    Handler handler = model == null ? null : model.handler(name);
    if (handler == null) {
      throw Failure.wrongBuild("this build has no handler " + name + " of " + object.type());
    }
    return handler;
  }

  /** Fails a handler that takes a result where an earlier build stored none. */
  static void requireResult(Handler handler, byte[] stored) throws Failure {
    if (stored.length == 0 && !handler.resultCodec().type().hasRawClass(Void.class)) {
      throw Failure.wrongBuild(
          "in this build, " + handler.name() + " takes a result, but none was stored");
    }
  }

  /** Runs a stored event. {@code cause} tells its turn what has led to it. */
  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  Done runEvent(ObjectRow object, Handler handler, byte[] body, UnaryOperator<BufferedTurn> cause)
      throws Refusal, Failure {
    return run(
        object,
        handler,
        body,
        (state, turn) -> {
          Object message = handler.codec().fromStore(body);
          // A webhook's fallback may be a command, whose result nobody reads.
          return handler.kind() == Handler.Kind.COMMAND
              ? ((Command<Object, Object>) message).apply(state, cause.apply(turn))
              : ((Event<Object>) message).apply(state, cause.apply(turn));
        });
  }

  /**
   * Runs a handler. If it replaces schedules that are due, those fire, and it runs again on what
   * they have left. {@link Firings} makes its own checks of a firing.
   */
  Done run(ObjectRow object, Handler handler, byte[] body, Invocation invocation)
      throws Refusal, Failure {
    Done done = runOnce(object, handler, body, invocation);
    if (done.turn().isFiring()) {
      return done;
    }
    ScheduleBook.Due replaced;
    for (int runs = 1; (replaced = order.firstOwed(object, done.turn(), null)) != null; runs++) {
      if (runs == MOST_RUNS) {
        throw ScheduleOrder.mustFireFirst(replaced, "more keep falling due");
      }
      owed.fireBefore(object, done.turn());
      done = runOnce(object, handler, body, invocation);
    }
    checkDeletion(object, done);
    return done;
  }

  /** Fails a turn that would delete the object from under a saga's undo. */
  void checkDeletion(ObjectRow object, Done done) throws Failure {
    if (done.turn().deletes() && stepKeys.anyUndoable(object.address)) {
      throw new Failure(
          ResultCode.BUSY, "the object can't be deleted while a saga may undo a step on it");
    }
  }

  private Done runOnce(ObjectRow object, Handler handler, byte[] body, Invocation invocation)
      throws Refusal, Failure {
    ObjectModel model = requireNonNull(context.catalog.object(handler.owner()));
    BufferedTurn turn = new BufferedTurn(context, object, slow.timeOfTurn(object.address));
    boolean isQuery = handler.kind() == Handler.Kind.QUERY;
    if (isQuery) {
      turn.answersQuery();
    }
    context.counters.turn(object.address);
    // Off the loop, the row may change under it.
    int version = object.version;
    byte[] state = object.state;
    return slow.run(
        object.address,
        new CodeName(handler.owner(), handler.name()),
        body,
        turn,
        () -> {
          Object returned = turn.run(invocation, turn.readState(model, version, state));
          byte[] result = Bytes.EMPTY;
          if (returned instanceof Reply<?, ?> reply) {
            result =
                Failure.checkSize(
                    "the result", encodeResult(handler, reply, turn), Request.MAX_BODY);
            returned = reply.state();
          }
          if (isQuery) {
            // It stores nothing, so it can lose nothing.
            return new Done(model, state, result, List.of(), turn);
          }
          byte[] written = turn.writeState(model, returned, state.length);
          return new Done(
              model,
              Failure.checkSize("the object's state", written, Request.MAX_BODY),
              result,
              model.file(model.version(), written).terms(),
              turn);
        });
  }

  /** A step's result is read back by its undo or its saga. Any other only goes to a client. */
  private static byte[] encodeResult(Handler handler, Reply<?, ?> reply, BufferedTurn turn) {
    return turn.storesResult()
        ? handler.resultCodec().toStore(reply.result())
        : handler.resultCodec().write(reply.result());
  }

  /** Whether the turn sends to an object or a shard that is too far behind. */
  boolean sendsToCongested(Done done) {
    if (done.model().isIndexed() && !done.turn().deletes()) {
      Address object = context.catalog.address(done.model().name(), done.turn().key());
      if (postings.anyCongested(object, done.terms())) {
        return true;
      }
    }
    boolean fansOut = fansOut(done);
    for (TurnEffect effect : done.turn().effects()) {
      if (effect instanceof TurnEffect.Post post
          && outbox.congested(post.to(), Lane.EVENTS, fansOut)) {
        return true;
      }
    }
    return false;
  }

  private static boolean fansOut(Done done) {
    List<TurnEffect> effects = done.turn().effects();
    return effects.size() > MOST_LIVE_MESSAGES
        && effects.stream().filter(TurnEffect.Post.class::isInstance).count() > MOST_LIVE_MESSAGES;
  }

  void apply(ObjectRow object, Done done, Entry entry) {
    apply(object, done, entry, "");
  }

  /** {@code trace} is the traceparent that the turn's actions pass on, or empty. */
  void apply(ObjectRow object, Done done, Entry entry, String trace) {
    slow.changed(object.address);
    boolean deletes = done.turn().deletes();
    boolean fansOut = fansOut(done);
    for (TurnEffect effect : done.turn().effects()) {
      if (!deletes || effect instanceof TurnEffect.Post || effect instanceof TurnEffect.MakeCall) {
        carryOut(object, effect, trace, fansOut, done.turn());
      }
    }
    if (deletes) {
      // Its journal ends here, but the feed of changes must tell of the deletion.
      addEntry(object, done.model(), entry.asDeletion(), Bytes.EMPTY);
      purger.add(object);
      object.state = Bytes.EMPTY;
      object.journal = Head.NONE;
      journal.end(object.address);
      object.life = 0;
      object.feedKey = Bytes.EMPTY;
    } else {
      object.version = done.model().version();
      object.state = done.state();
      boolean inFeed = context.catalog.isInFeed(done.model().name());
      addEntry(
          object, done.model(), entry, inFeed ? seals.seal(object, context.loop) : Bytes.EMPTY);
    }
    if (done.model().isIndexed()) {
      postings.set(object.address, deletes ? List.of() : done.terms(), Owners.NEVER);
    }
    object.save(context.rows);
  }

  private void carryOut(
      ObjectRow object, TurnEffect effect, String trace, boolean fansOut, BufferedTurn turn) {
    switch (effect) {
      case TurnEffect.Post post -> outbox.post(post.envelope(), Lane.EVENTS, fansOut);
      case TurnEffect.MakeCall invoke ->
          calls.add(invoke.service(), callOf(object.address, invoke).traced(trace), context.now());
      case TurnEffect.SetSchedule set -> {
        boolean hadAny = beginLife(object);
        ScheduleBook.Timer timer = new ScheduleBook.Timer(object.address, object.life, set.name());
        Schedule stored = hadAny ? schedules.get(timer) : null;
        object.hasOneSchedule &= stored != null;
        schedules.set(timer, stored, turn.replacing(stored, set), turn.actsAt());
      }
      case TurnEffect.SetEntry set -> {
        beginLife(object);
        Key key = BufferedTurn.entryKey(object, set.collection(), set.key());
        if (set.value() == null) {
          context.rows.delete(key);
        } else {
          context.rows.put(key, new Row.Raw(set.value()));
        }
      }
    }
  }

  private Call callOf(Address object, TurnEffect.MakeCall invoke) {
    String name = invoke.name();
    CallKey id = context.keyIfRead(invoke.service(), invoke.action());
    if (id == null) {
      id =
          name == null
              ? context.names.ofUnnamedCall()
              : context.names.takeForCall(object, invoke.service(), invoke.action(), name);
    }
    return Call.of(
        object,
        new StepKey(context.loop.random().nextLong(), 0),
        Call.Purpose.ACTION,
        invoke.action(),
        invoke.body(),
        Bytes.EMPTY,
        invoke.replyTo(),
        context.restores.judge(id, name != null, invoke.epoch()),
        invoke.epoch());
  }

  /** Returns whether it had begun already. */
  private boolean beginLife(ObjectRow object) {
    if (object.life != 0) {
      return true;
    }
    object.life = context.loop.random().nextLong() >>> 16 | 1;
    return false;
  }

  /** Adds a journal entry, and saves the object's row. */
  void record(ObjectRow object, Entry entry) {
    addEntry(object, context.catalog.object(object.address.type()), entry, Bytes.EMPTY);
    object.save(context.rows);
  }

  private void addEntry(
      ObjectRow object, @Nullable ObjectModel model, Entry entry, byte[] sealedState) {
    Duration retention = context.settings.retention();
    object.journal =
        journal.appendToFeed(
            object.address,
            object.journal,
            model == null ? retention : model.journalRetention(retention),
            entry,
            sealedState);
  }
}
