package dev.skald.core.object;

import dev.skald.core.channel.Envelope;
import dev.skald.core.deploy.Parts;
import dev.skald.core.state.Key;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import java.util.function.Consumer;

/** Tells which handler a row of objects' pending work will run. */
public final class StoredWork {
  private StoredWork() {}

  /** {@code table} is that of schedules, of steps' keys or of parked events. */
  public static void partsNeeded(Rows rows, Table table, Key key, Consumer<String> needed) {
    switch (table) {
      case SCHEDULE_TIMER -> {
        String type = ScheduleBook.readTimer(key.from(1 + Long.BYTES)).object().type();
        needed.accept(Parts.handler(type, rows.require(key, Schedule::read).handler()));
      }
      case STEP_KEY -> {
        StepKeys.Taken taken = rows.require(key, StepKeys.Taken::read);
        if (taken.object() != null) {
          needed.accept(Parts.handler(taken.object().type(), taken.handler()));
          if (rows.format() >= Parts.FIRST_FORMAT_WITH_UNDOS) {
            needed.accept(Parts.undo(taken.object().type(), taken.handler()));
          }
        }
      }
      case PARKED_EVENT -> {
        Envelope.ForHandler message = rows.require(key, Envelope.ForHandler::read);
        needed.accept(Parts.handler(message.to().type(), message.handler()));
      }
      default -> throw new IllegalArgumentException(table + " holds no work of objects");
    }
  }
}
