package dev.skald.core.object;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.core.channel.Envelope;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.object.Taken.StepId;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Handler;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reverses the steps that objects have applied. An undo that deletes its object waits for other
 * sagas' steps there, but it could wait for ever for those of its own saga, or for earlier ones of
 * a saga that waits in turn. Waiting for later steps makes no cycle, since a saga's undos too wait
 * only for those of later steps.
 *
 * <p>If it can't wait, and the object is made of nothing but the steps that are being undone, that
 * is {@linkplain ObjectRow#condemned condemned}, and the last undo deletes it. Any other object is
 * owed what the remaining undos put back, so it is never deleted after them. It goes before them if
 * the undo returns the state unchanged, since nothing else would reverse the step. Otherwise it
 * stays, and is listed.
 */
final class Undos {
  /** The first format that has {@link Taken#entry} and {@link ObjectRow#foundingSteps}. */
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
    if (turn.deletes() || object.condemned) {
      boolean last = !keys.anyUndoable(undo.to(), (step, other) -> !step.equals(own));
      boolean deletes = last;
      if (!last && !object.condemned) {
        if (anyOfOtherSagas(undo.to(), own, other -> !other.waiting())) {
          return false;
        } else if (isMadeOfUndoableSteps(object)) {
          object.condemned = true;
        } else if (anyOfOtherSagas(undo.to(), own, other -> other.entry() > taken.entry())) {
          return false;
        } else if (turn.returnedItsState() || Arrays.equals(done.state(), object.state)) {
          forgetEntries(undo.to());
          deletes = true;
        } else {
          listAsKept(undo, taken);
        }
      }
      turn.overruleDeletion(deletes);
    }
    keys.replace(own, Taken.CLOSED);
    turns.applyFounding(
        object,
        done,
        new Entry(
            undo.saga(),
            taken.handler(),
            Entry.keyOf(own.branch()),
            taken.body(),
            Entry.Verdict.UNDONE,
            Bytes.EMPTY),
        Math.max(0, object.foundingSteps - 1));
    return true;
  }

  private boolean anyOfOtherSagas(Address object, StepId own, Predicate<Taken> test)
      throws Failure {
    return keys.anyUndoable(
        object, (step, taken) -> step.nonce() != own.nonce() && test.test(taken));
  }

  /** A founding step that can't be undone any more belongs to a saga that has completed. */
  private boolean isMadeOfUndoableSteps(ObjectRow object) throws Failure {
    long[] unseen = {object.foundingSteps};
    return unseen[0] > 0
        && !keys.anyUndoable(object.address, (step, taken) -> taken.entry() == 0)
        && keys.anyUndoable(object.address, (step, taken) -> --unseen[0] == 0);
  }

  /** The object's journal begins anew, and the steps that are left come before all of it. */
  private void forgetEntries(Address object) throws Failure {
    List<StepId> numbered = new ArrayList<>();
    keys.anyUndoable(object, (step, taken) -> taken.entry() > 0 && !numbered.add(step));
    numbered.forEach(step -> keys.replace(step, requireNonNull(keys.find(step)).withoutEntry()));
  }

  private void listAsKept(Envelope.Undo undo, Taken taken) {
    Reconciliation.KEPT_OBJECT.list(
        context.stalledWork,
        undo.to(),
        "the undo of %s for %s asked to delete it, which could have erased what other undos give back. Delete it if it should go, or dismiss this"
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
          Object after =
              handler.kind() == Handler.Kind.STEP
                  ? ((Step<Object>) message).undo(state, turn)
                  : ((StepWithResult<Object, Object>) message)
                      .undo(state, handler.resultCodec().fromStore(taken.result()), turn);
          turn.noteReturn(state, after);
          return after;
        });
  }
}
