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
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Handler;
import dev.skald.model.wire.Bytes;
import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reverses the steps that objects have applied. An undo that deletes its object waits for other
 * sagas' steps there, but it could wait for ever for those of its own saga, or of one that waits in
 * turn. It then {@linkplain ObjectRow#condemned condemns} the object, which the last undo deletes.
 */
final class Undos {
  /** The most other steps whose undos one turn rehearses. */
  private static final int MOST_REHEARSED = 10_000;

  private static final Comparator<StepId> LAST_FIRST =
      Comparator.comparingLong(StepId::nonce).thenComparingInt(StepId::branch).reversed();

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
    Turns.Done done = reverse(object, undo, taken, null);
    BufferedTurn turn = done.turn();
    if (turn.deletes() || object.condemned) {
      boolean last = !keys.anyUndoable(undo.to(), (step, other) -> !step.equals(own));
      if (!last && !object.condemned) {
        if (keys.anyUndoable(
            undo.to(), (step, other) -> step.nonce() != own.nonce() && !other.waiting())) {
          return false;
        }
        if (wouldDeleteAsLast(object, undo, own, taken)) {
          condemn(object);
        }
      }
      turn.overruleDeletion(last);
    }
    keys.replace(own, Taken.CLOSED);
    turns.apply(
        object,
        done,
        new Entry(
            undo.saga(),
            taken.handler(),
            Entry.keyOf(own.branch()),
            taken.body(),
            Entry.Verdict.UNDONE,
            Bytes.EMPTY));
    return true;
  }

  private void condemn(ObjectRow object) throws Failure {
    if (context.rows.format() < ObjectRow.CONDEMNING_FORMAT) {
      throw new Failure(
          ResultCode.BUSY, "its deletion must wait until every node has been upgraded");
    }
    object.condemned = true;
  }

  /**
   * Rehearses the other undos and then this one, on a copy. An undo that deletes only an empty
   * purse must not delete what the others will put back. That is not the order that undos are
   * promised, so one may rightly throw. Nothing then shows that the deletion is safe.
   */
  private boolean wouldDeleteAsLast(ObjectRow object, Envelope.Undo undo, StepId own, Taken taken)
      throws Refusal, Failure {
    ObjectRow copy = object.copyOfState();
    TurnEntries entries = new TurnEntries(context);
    SortedSet<StepId> others = othersOn(undo.to(), own);
    try {
      for (StepId other : others) {
        Turns.Done done = reverse(copy, undo, requireNonNull(keys.find(other)), entries);
        copy.version = done.model().version();
        copy.state = done.state();
      }
      return reverse(copy, undo, taken, entries).turn().deletes();
    } catch (Refusal | Failure no) {
      if (no instanceof Failure failure
          && (failure.needsAnotherBuild() || failure.code() != ResultCode.FAILED)) {
        throw failure; // The code could not be run, and a later try may do that.
      }
      return false;
    }
  }

  private SortedSet<StepId> othersOn(Address object, StepId own) throws Failure {
    SortedSet<StepId> others = new TreeSet<>(LAST_FIRST);
    if (keys.anyUndoable(
        object,
        (step, taken) -> !step.equals(own) && others.add(step) && others.size() > MOST_REHEARSED)) {
      throw new Failure(
          ResultCode.BUSY,
          "its deletion must wait until fewer of the object's steps are left to undo");
    }
    return others;
  }

  /** {@code rehearsed} has the changes to collections of the undos before it in a rehearsal. */
  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Turns.Done reverse(
      ObjectRow object, Envelope.Undo undo, Taken taken, @Nullable TurnEntries rehearsed)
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
          if (rehearsed != null) {
            turn.continueFrom(rehearsed);
          }
          return handler.kind() == Handler.Kind.STEP
              ? ((Step<Object>) message).undo(state, turn)
              : ((StepWithResult<Object, Object>) message)
                  .undo(state, handler.resultCodec().fromStore(taken.result()), turn);
        });
  }
}
