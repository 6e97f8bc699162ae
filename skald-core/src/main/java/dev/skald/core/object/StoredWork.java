package dev.skald.core.object;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.deploy.Parts;
import dev.skald.model.wire.Input;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells which handler a row of objects' pending work will run. */
public final class StoredWork {
  private StoredWork() {}

  /**
   * {@code table} is that of schedules, of steps' keys, of parked events or of refused messages.
   */
  public static void partsNeeded(Rows rows, Table table, Key key, Consumer<String> needed) {
    switch (table) {
      case SCHEDULE_TIMER -> {
        String type = ScheduleBook.readTimer(key.from(1 + Long.BYTES)).object().type();
        needed.accept(Parts.handler(type, rows.require(key, Schedule::read).handler()));
      }
      case STEP_KEY -> keyNeeds(rows.require(key, Row.Raw::read).bytes(), needed);
      case PARKED_EVENT -> partsNeeded(rows.require(key, Envelope.ForHandler::read), needed);
      case REFUSED_MESSAGE ->
          partsNeeded(Envelope.read(new Input(rows.require(key, Row.Raw::read).bytes())), needed);
      default -> throw new IllegalArgumentException(table + " holds no work of objects");
    }
  }

  /** The same for a message that has yet to be handled. */
  public static void partsNeeded(Envelope message, Consumer<String> needed) {
    switch (message) {
      case Envelope.Step step when step.undoable() ->
          stepNeeds(step.to().type(), step.handler(), needed);
      case Envelope.Undo undo -> {} // Its step's key names its handler.
      case Envelope.ForHandler any -> needed.accept(Parts.handler(any.to().type(), any.handler()));
      case Envelope.Start start -> {
        needed.accept(
            Parts.plan(start.saga().type(), start.terms().version(), start.terms().shape()));
        callbackNeeds(start.replyTo(), needed);
      }
      case Envelope.Signal signal -> {
        if (!signal.from().equals(signal.saga())) { // A saga's own is only listed.
          needed.accept(Parts.signals(signal.saga().type(), signal.version()));
        }
        callbackNeeds(signal.replyTo(), needed);
      }
      case Envelope.Cancel cancel -> callbackNeeds(cancel.replyTo(), needed);
      case Envelope.ChildStart start ->
          needed.accept(
              Parts.plan(start.child().type(), start.terms().version(), start.terms().shape()));
      default -> {}
    }
  }

  /** The same for the resident work of a store that no leader runs. */
  public static void residentNeeds(Rows rows, Consumer<String> needed) {
    residentNeeds(rows.replay(Resident.Kind.STEP_KEYS, ResidentKeys::new), needed);
  }

  static void residentNeeds(ResidentKeys keys, Consumer<String> needed) {
    keys.all().forEach(key -> keyNeeds(key.encoded(), needed));
  }

  private static void callbackNeeds(@Nullable ReplyTo callback, Consumer<String> needed) {
    if (callback != null) {
      needed.accept(Parts.handler(callback.object().type(), callback.handler()));
    }
  }

  private static void keyNeeds(byte[] encoded, Consumer<String> needed) {
    StepRecord step = StepRecord.read(encoded);
    if (step.object() != null) {
      stepNeeds(step.object().type(), step.handler(), needed);
    }
  }

  private static void stepNeeds(String type, String step, Consumer<String> needed) {
    needed.accept(Parts.handler(type, step));
    needed.accept(Parts.undo(type, step));
  }
}
