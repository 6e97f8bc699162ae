package dev.skald.core.object;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.core.channel.Envelope;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.object.Taken.StepId;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Handler;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Reverses the steps that objects have applied. An undo that deletes its object waits for other
 * sagas' steps there, but it could wait for ever for those of its own saga, or for earlier ones of
 * a saga that waits in turn. Waiting for later steps makes no cycle, since a saga's undos too wait
 * only for those of later steps.
 *
 * <p>Only an object's last undo deletes it, and only by asking. Any other runs without its
 * deletion, and the object is listed. If deleting was all that it did, it has reversed nothing, so
 * it runs again after the last. Only an operator takes an object off the list, since nothing shows
 * whether an undo that was denied its deletion has reversed its step.
 */
final class Undos {
  /** The first format that has {@link Taken#entry} and {@link Taken#deletion}. */
  static final int FORMAT = 5;

  private final TurnContext context;
  private final Turns turns;
  private final StepKeys keys;

  Undos(TurnContext context, Turns turns, StepKeys keys) {
    this.context = context;
    this.turns = turns;
    this.keys = keys;
  }

  /** Undoes the step {@code own}, or returns false if that must wait to delete its object. */
  boolean run(Envelope.Undo undo, StepId own, Taken taken) throws Refusal, Failure {
    ObjectRow object = ObjectRow.load(context.rows, undo.to());
    Turns.Done done = reverse(object, undo, taken);
    BufferedTurn turn = done.turn();
    if (turn.deletes() && anyLeft(undo.to(), (step, other) -> !step.equals(own))) {
      if (anyLeft(
          undo.to(), (step, other) -> step.nonce() != own.nonce() && goesFirst(other, taken))) {
        return false;
      }
      listAsKept(undo, taken);
      turn.withdrawDeletion();
      if (turn.effects().isEmpty()
          && Arrays.equals(done.state(), object.state)
          && context.rows.format() >= FORMAT) {
        commit(object, done, undo, own, taken);
        keys.replace(own, taken.with(Taken.Deletion.RUNS_AGAIN));
        return true;
      }
    }
    List<StepId> again = toRunAgain(undo.to(), own);
    commit(object, done, undo, own, taken);
    if (turn.deletes()) {
      again.forEach(step -> keys.replace(step, Taken.CLOSED));
    } else {
      runAgain(object, undo, own, again);
    }
    return true;
  }

  /** Fails while an undo is to run again, since the last undo learns of that from the list. */
  void checkMayUnlist(Address object) throws Failure {
    if (keys.anyUndoable(object, (step, taken) -> taken.deletion() == Taken.Deletion.RUNS_AGAIN)) {
      throw new Failure(
          ResultCode.CONFLICT,
          "an undo has yet to run there: check the object once its sagas have ended");
    }
  }

  /** Undos that would all delete need no order, and taking turns would cost each a retry. */
  private static boolean goesFirst(Taken other, Taken own) {
    return !other.waiting()
        || (other.entry() > own.entry() && other.deletion() == Taken.Deletion.NONE);
  }

  private boolean anyLeft(Address object, BiPredicate<StepId, Taken> test) throws Failure {
    return keys.anyUndoable(
        object,
        (step, taken) -> taken.deletion() != Taken.Deletion.RUNS_AGAIN && test.test(step, taken));
  }

  private boolean isKept(Address object) {
    return Reconciliation.KEPT_OBJECT.find(context.stalledWork, object) != null;
  }

  /** Empty unless {@code own} is the last undo. Only a listed object can have any. */
  private List<StepId> toRunAgain(Address object, StepId own) throws Failure {
    List<StepId> steps = new ArrayList<>(0);
    if (isKept(object) && !anyLeft(object, (step, taken) -> !step.equals(own))) {
      keys.anyUndoable(object, (step, taken) -> !step.equals(own) && !steps.add(step));
    }
    return steps;
  }

  /** Runs those of its own saga, latest first. What it can't reverse is left to the listing. */
  private void runAgain(ObjectRow object, Envelope.Undo undo, StepId own, List<StepId> steps) {
    steps.sort(Comparator.comparingInt(StepId::branch).reversed());
    boolean going = true;
    for (StepId step : steps) {
      Taken taken = requireNonNull(keys.find(step));
      keys.replace(step, Taken.CLOSED);
      if (going && step.nonce() == own.nonce()) {
        try {
          Turns.Done done = reverse(object, undo, taken);
          going = !done.turn().deletes();
          if (going) {
            commit(object, done, undo, step, taken);
          }
        } catch (Refusal | Failure no) {
          going = false;
        }
      }
    }
  }

  private void commit(
      ObjectRow object, Turns.Done done, Envelope.Undo undo, StepId step, Taken taken) {
    keys.replace(step, Taken.CLOSED);
    turns.apply(
        object,
        done,
        new Entry(
            undo.saga(),
            taken.handler(),
            Entry.keyOf(step.branch()),
            taken.body(),
            Entry.Verdict.UNDONE,
            Bytes.EMPTY));
  }

  private void listAsKept(Envelope.Undo undo, Taken taken) {
    Reconciliation.KEPT_OBJECT.list(
        context.stalledWork,
        undo.to(),
        "the undo of %s for %s ran without the deletion that it asked for, which could have erased what other undos give back. Once they have run, put right what the object holds, and dismiss this"
            .formatted(taken.handler(), undo.saga()),
        Bytes.EMPTY);
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Turns.Done reverse(ObjectRow object, Envelope.Undo undo, Taken taken)
      throws Refusal, Failure {
    Handler handler = turns.handler(object.address, taken.handler());
    if (handler.kind() == Handler.Kind.STEP_WITH_RESULT) {
      Turns.requireResult(handler, taken.result());
    }
    return turns.runUnguarded(
        object,
        handler,
        UserCode.inputOf("undo", taken.body(), taken.result()),
        (state, turn) -> {
          Object message = handler.codec().fromStore(taken.body());
          turn.inEpoch(undo.epoch());
          turn.undoes(handler);
          return handler.kind() == Handler.Kind.STEP
              ? ((Step<Object>) message).undo(state, turn)
              : ((StepWithResult<Object, Object>) message)
                  .undo(state, handler.resultCodec().fromStore(taken.result()), turn);
        });
  }
}
