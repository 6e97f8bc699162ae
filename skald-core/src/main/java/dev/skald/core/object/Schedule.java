package dev.skald.core.object;

import dev.skald.api.Recurrence;
import dev.skald.core.state.Row;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.time.Duration;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A stored schedule.
 *
 * @param occurrence the time that it is firing for
 * @param due when to try it, which is later after a failure
 */
record Schedule(
    String handler,
    byte[] body,
    @Nullable Recurrence recurrence,
    long occurrence,
    long due,
    int failures)
    implements Row {
  static Schedule read(Input in) {
    return new Schedule(
        in.string(), in.bytes(), readRecurrence(in), in.varlong(), in.varlong(), in.varint());
  }

  private static @Nullable Recurrence readRecurrence(Input in) {
    return switch (in.u8()) {
      case 0 -> null;
      case 1 -> Recurrence.every(Duration.ofMillis(in.varlong()));
      case 2 -> Recurrence.cron(in.string(), ZoneId.of(in.string()));
      default -> throw new MalformedException("unknown kind of recurrence");
    };
  }

  @Override
  public void writeTo(Output out) {
    out.string(handler).bytes(body);
    switch (recurrence) {
      case null -> out.u8(0);
      case Recurrence.Every every -> out.u8(1).varint(every.period().toMillis());
      case Recurrence.Cron cron -> out.u8(2).string(cron.expression()).string(cron.zone().getId());
    }
    out.varint(occurrence).varint(due).varint(failures);
  }

  @Override
  public int weight() {
    return body.length
        + handler.length()
        + (recurrence instanceof Recurrence.Cron cron ? cron.expression().length() : 0);
  }

  Schedule at(long occurrence, long due, int failures) {
    return new Schedule(handler, body, recurrence, occurrence, due, failures);
  }
}
