package dev.skald.core.object;

import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.object.StepRecord.StepId;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.Handler;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs sagas' steps and undos on objects. Each step's key is recorded with what it did, so that an
 * undo reverses exactly what was applied, and a step that comes after its undo does nothing.
 */
final class Steps {
  private final TurnContext context;
  private final Turns turns;
  private final Outbox outbox;
  private final StepKeys keys;
  private final ParkedMessages parking;
  private final SlowTurns slow;
  private final HeldSchedules held;

  Steps(
      TurnContext context,
      Turns turns,
      Outbox outbox,
      StepKeys keys,
      ParkedMessages parking,
      SlowTurns slow,
      HeldSchedules held) {
    this.held = held;
    this.slow = slow;
    this.parking = parking;
    this.context = context;
    this.turns = turns;
    this.outbox = outbox;
    this.keys = keys;
  }

  void apply(Envelope.Step step) {
    StepId key = new StepId(step.to().hash(), step.key());
    if (keys.find(key) != null) {
      return;
    }
    ObjectRow object = ObjectRow.load(context.rows, step.to());
    if (parkedSteps(object, step.saga()) != null || isSlow(step) || !take(object, step, key)) {
      park(object, step);
    }
  }

  private void park(ObjectRow object, Envelope.OfSaga work) {
    ParkedMessages.Queue earlier = parkedSteps(object, work.from());
    if (earlier != null) {
      parking.append(object, earlier, work);
    } else {
      parking.begin(object, queueName(work.from()), work, context.passed(), 0);
    }
    if (object.parkedEvents > Events.QUOTA) {
      outbox.post(new Envelope.Congested(work.from().hash(), work.to()));
    }
  }

  /** Steps are parked apart from their saga's callbacks, which may fail for good. */
  private static Address queueName(Address saga) {
    return new Address("steps of " + saga.type(), saga.key());
  }

  private ParkedMessages.@Nullable Queue parkedSteps(ObjectRow object, Address saga) {
    if (object.parkedEvents == 0) {
      return null;
    }
    ParkedMessages.Queue own = parking.find(object, queueName(saga));
    if (own != null) {
      return own;
    }
    // Before format 5, steps were parked with their saga's callbacks.
    ParkedMessages.Queue shared = parking.find(object, saga);
    return shared != null && parking.holds(shared, Envelope.Step.class::isInstance) ? shared : null;
  }

  private boolean isSlow(Envelope.Step step) {
    return context.slowCode.isSlow(new CodeName(step.to().type(), step.handler()), step.to());
  }

  /**
   * Runs what was parked, or returns false if it must first join its object's line. A step's undo
   * would have withdrawn it, so it has no fence.
   */
  boolean runParked(ObjectRow object, Envelope.OfSaga work) {
    StepId key = new StepId(work.to().hash(), work.key());
    return switch (work) {
      case Envelope.Step step -> take(object, step, key);
      case Envelope.Undo undo -> reverseAndReply(object, undo, key, keys.find(key));
    };
  }

  /** Returns false if the step has not run, and must join its object's line. */
  private boolean take(ObjectRow object, Envelope.Step step, StepId key) {
    try {
      Turns.Done done = run(object, step);
      // After the point of no return it could only be refused for ever.
      int limit = step.undoable() ? Json.MAX_STEP_RESULT : Request.MAX_BODY;
      byte[] result = Failure.checkSize("a step's result", done.result(), limit);
      if (step.undoable() && done.turn().deletes()) {
        throw new Failure(
            ResultCode.FAILED,
            "no undo could bring back what it deletes; put it after pointOfNoReturn()");
      }
      keys.add(
          key,
          step.undoable()
              ? new StepRecord(step.to(), step.handler(), step.body(), result)
              : StepRecord.CLOSED);
      turns.apply(
          object,
          done,
          entry(
              step.saga(),
              step.key(),
              step.handler(),
              step.body(),
              Entry.Verdict.APPLIED,
              done.result()));
      outbox.post(
          new Envelope.StepReply(
              step.saga(),
              step.key(),
              Envelope.StepReply.Kind.APPLIED,
              done.result().length == 0 ? "" : step.handler(),
              done.result()));
    } catch (Refusal | Failure no) {
      if (no instanceof Failure failure && slow.mustJoin(step.to(), failure)) {
        return false;
      }
      if (step.undoable() && no instanceof Failure failure && failure.needsAnotherBuild()) {
        defer(step, failure.reason());
        return true;
      }
      if (step.undoable() && no instanceof Refusal && held.mayExplainRefusal(step)) {
        defer(step, HeldSchedules.STEP_WAITS);
        return true;
      }
      byte[] reason = Failure.reasonOf(no);
      keys.add(key, StepRecord.CLOSED);
      turns.record(
          object,
          entry(
              step.saga(),
              step.key(),
              step.handler(),
              step.body(),
              no instanceof Refusal ? Entry.Verdict.REFUSED : Entry.Verdict.FAILED,
              reason));
      outbox.post(
          new Envelope.StepReply(
              step.saga(),
              step.key(),
              no instanceof Refusal
                  ? Envelope.StepReply.Kind.REFUSED
                  : Envelope.StepReply.Kind.FAILED,
              "",
              reason));
    }
    return true;
  }

  /**
   * Hands the step back to its saga, which keeps no copy. The key stays free, so an undo that
   * overtakes the next attempt still fences it. After the point of no return, every refused step is
   * sent again anyway.
   */
  private void defer(Envelope.Step step, String reason) {
    byte[] detail = new Output(step.body().length + 64).string(reason).bytes(step.body()).toBytes();
    outbox.post(
        new Envelope.StepReply(
            step.saga(), step.key(), Envelope.StepReply.Kind.DEFERRED, step.handler(), detail));
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Turns.Done run(ObjectRow object, Envelope.Step step) throws Refusal, Failure {
    Handler handler = turns.handler(step.to(), step.handler());
    boolean hasUndo =
        handler.kind() == Handler.Kind.STEP || handler.kind() == Handler.Kind.STEP_WITH_RESULT;
    if (step.undoable() && !hasUndo) {
      throw Failure.wrongBuild("in this build, " + handler.name() + " has no undo");
    }
    return turns.run(
        object,
        handler,
        step.body(),
        (state, turn) -> {
          Object message = handler.codec().fromStore(step.body());
          turn.storeResult();
          turn.inEpoch(step.epoch());
          if (step.undoable()) {
            turn.mayBeUndone(step.key());
          }
          return switch (handler.kind()) {
            case STEP -> ((Step<Object>) message).apply(state, turn);
            case STEP_WITH_RESULT -> ((StepWithResult<Object, Object>) message).apply(state, turn);
            case EVENT -> ((Event<Object>) message).apply(state, turn);
            case COMMAND -> ((Command<Object, Object>) message).apply(state, turn);
            case QUERY, CALLBACK -> throw Failure.wrongBuild(handler.name() + " is not a step");
          };
        });
  }

  void undo(Envelope.Undo undo) {
    StepId key = new StepId(undo.to().hash(), undo.key());
    StepRecord applied = keys.find(key);
    if (applied == null) {
      withdrawIfParked(undo);
      keys.add(key, StepRecord.CLOSED); // The step has not run, and this is its fence.
    }
    ObjectRow object = ObjectRow.load(context.rows, undo.to());
    if (!reverseAndReply(object, undo, key, applied)) {
      park(object, undo);
    }
  }

  /** Returns false if the undo has not run, and must join its object's line. */
  private boolean reverseAndReply(
      ObjectRow object, Envelope.Undo undo, StepId key, @Nullable StepRecord applied) {
    try {
      if (applied != null && applied.object() != null) {
        reverse(object, undo, key, applied);
      }
      reply(undo, Envelope.StepReply.Kind.UNDONE, Bytes.EMPTY);
    } catch (Refusal | Failure no) {

      if (no instanceof Failure failure && slow.mustJoin(undo.to(), failure)) {
        return false;
      }
      reply(undo, Envelope.StepReply.Kind.UNDO_FAILED, Failure.reasonOf(no));
    }
    return true;
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private void reverse(ObjectRow object, Envelope.Undo undo, StepId key, StepRecord applied)
      throws Refusal, Failure {
    Handler handler = turns.handler(object.address, applied.handler());
    if (handler.kind() == Handler.Kind.STEP_WITH_RESULT) {
      Turns.requireResult(handler, applied.result());
    }
    Turns.Done done =
        turns.run(
            object,
            handler,
            UserCode.inputOf("undo", applied.body(), applied.result()),
            (state, turn) -> {
              Object message = handler.codec().fromStore(applied.body());
              turn.inEpoch(undo.epoch());
              turn.undoes(handler);
              return handler.kind() == Handler.Kind.STEP
                  ? ((Step<Object>) message).undo(state, turn)
                  : ((StepWithResult<Object, Object>) message)
                      .undo(state, handler.resultCodec().fromStore(applied.result()), turn);
            });
    keys.replace(key, StepRecord.CLOSED);
    turns.apply(
        object,
        done,
        entry(
            undo.saga(),
            undo.key(),
            applied.handler(),
            applied.body(),
            Entry.Verdict.UNDONE,
            Bytes.EMPTY));
  }

  /**
   * The fence would not stop a parked step, since the saga may free its key before the step's turn.
   */
  private void withdrawIfParked(Envelope.Undo undo) {
    ParkedMessages.Queue queue = parkedSteps(ObjectRow.load(context.rows, undo.to()), undo.saga());
    if (queue != null) {
      parking.withdraw(
          queue, message -> message instanceof Envelope.Step step && step.key().equals(undo.key()));
    }
  }

  private void reply(Envelope.Undo undo, Envelope.StepReply.Kind kind, byte[] reason) {
    outbox.post(new Envelope.StepReply(undo.saga(), undo.key(), kind, "", reason));
  }

  void listRows(Envelope.FreeKey message, Consumer<Key> needed) {
    StepId id = new StepId(message.destination(), message.key());
    if (keys.mayHaveRow(id)) {
      needed.accept(id.rowKey());
    }
  }

  void freeKey(Envelope.FreeKey message) {
    keys.remove(new StepId(message.destination(), message.key()));
  }

  private static Entry entry(
      Address saga,
      StepKey key,
      String handler,
      byte[] body,
      Entry.Verdict verdict,
      byte[] detail) {
    return new Entry(saga, handler, Entry.keyOf(key.branch()), body, verdict, detail);
  }
}
