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
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Handler;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Reverses the steps that objects have applied. An undo that deletes its object goes last. It waits
 * for other sagas' steps there, but it could wait for ever for those of its own saga, or of one
 * that waits in turn. Those are certain to be undone, so it has them undone first.
 */
final class Undos {
  /** The most other steps that one try undoes. */
  private static final int MOST_AT_ONCE = 512;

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
    Reversal reversal = reverse(object, undo, own, taken);
    if (!reversal.deletes() || !keys.anyUndoable(undo.to(), (step, other) -> !step.equals(own))) {
      apply(object, undo, reversal);
    } else if (keys.anyUndoable(
        undo.to(), (step, other) -> step.nonce() != own.nonce() && !other.waiting())) {
      return false;
    } else {
      runAfterOthers(object, undo, own);
    }
    return true;
  }

  private void runAfterOthers(ObjectRow object, Envelope.Undo undo, StepId own)
      throws Refusal, Failure {
    NavigableSet<StepId> others = othersOn(undo.to(), own);
    List<StepId> deleting = new ArrayList<>();
    int tried = 0;
    do {
      Reversal other = reverse(object, undo, others.removeFirst());
      if (other.deletes()) {
        deleting.add(other.step);
      } else {
        apply(object, undo, other);
      }
    } while (!others.isEmpty() && ++tried < MOST_AT_ONCE && hasRoom());
    if (!others.isEmpty() && deleting.isEmpty()) {
      throw new Failure(
          ResultCode.BUSY,
          "the object has so many steps to undo that its deletion takes more tries");
    }
    Reversal reversal = reverse(object, undo, own);
    boolean passesOn = reversal.deletes() && !deleting.isEmpty();
    apply(object, undo, passesOn ? reversal.keepingObject() : reversal);
    if (passesOn && others.isEmpty()) {
      runUntilDeleted(object, undo, deleting);
    }
  }

  /** Of undos that would all delete, only the last does. */
  private void runUntilDeleted(ObjectRow object, Envelope.Undo undo, List<StepId> deleting) {
    try {
      for (int i = 0; i < deleting.size() && hasRoom(); i++) {
        Reversal next = reverse(object, undo, deleting.get(i));
        apply(object, undo, i < deleting.size() - 1 ? next.keepingObject() : next);
      }
    } catch (Refusal | Failure leftUndoable) {
      // Its own saga will send its undo, and show why that fails.
    }
  }

  /** The steps to undo next: all of them, or one more than a try undoes. */
  private NavigableSet<StepId> othersOn(Address object, StepId own) throws Failure {
    NavigableSet<StepId> others = new TreeSet<>(LAST_FIRST);
    keys.anyUndoable(
        object,
        (step, taken) -> {
          if (!step.equals(own) && others.add(step) && others.size() > MOST_AT_ONCE + 1) {
            others.removeLast();
          }
          return false;
        });
    return others;
  }

  private boolean hasRoom() {
    return context.batch.hasRoomFor(WorkClass.URGENT);
  }

  /** What a step's undo would do to the object as it is now. */
  private record Reversal(StepId step, Taken taken, Turns.Done done) {
    boolean deletes() {
      return done.turn().deletes();
    }

    Reversal keepingObject() {
      done.turn().keepObject();
      return this;
    }
  }

  private Reversal reverse(ObjectRow object, Envelope.Undo undo, StepId step)
      throws Refusal, Failure {
    return reverse(object, undo, step, requireNonNull(keys.find(step)));
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Reversal reverse(ObjectRow object, Envelope.Undo undo, StepId step, Taken taken)
      throws Refusal, Failure {
    Handler handler = turns.handler(object.address, taken.handler());
    if (handler.kind() == Handler.Kind.STEP_WITH_RESULT) {
      Turns.requireResult(handler, taken.result());
    }
    // Another saga's epoch is not known here, and the first is the one that any restore doubts.
    int epoch = step.nonce() == undo.key().nonce() ? undo.epoch() : 0;
    Turns.Done done =
        turns.runUnguarded(
            object,
            handler,
            UserCode.inputOf("undo", taken.body(), taken.result()),
            (state, turn) -> {
              Object message = handler.codec().fromStore(taken.body());
              turn.inEpoch(epoch);
              return handler.kind() == Handler.Kind.STEP
                  ? ((Step<Object>) message).undo(state, turn)
                  : ((StepWithResult<Object, Object>) message)
                      .undo(state, handler.resultCodec().fromStore(taken.result()), turn);
            });
    return new Reversal(step, taken, done);
  }

  private void apply(ObjectRow object, Envelope.Undo cause, Reversal reversal) {
    keys.replace(reversal.step, Taken.CLOSED);
    turns.apply(
        object,
        reversal.done,
        new Entry(
            cause.saga(),
            reversal.taken.handler(),
            Entry.keyOf(reversal.step.branch()),
            reversal.taken.body(),
            Entry.Verdict.UNDONE,
            Bytes.EMPTY));
  }
}
