package dev.skald.core.object.schedule;

import dev.skald.api.Recurrence;
import dev.skald.core.channel.StepKey;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored schedule.
 *
 * @param rule its recurrence, still encoded, since this node may not know its time zone
 * @param occurrence the time that it is firing for
 * @param due when to try it, which is later after a failure or behind another occurrence
 * @param offset a cron's offset from UTC at that occurrence, from format 3 on
 * @param epoch that of its firings, or null if each goes by the time at which it was due
 * @param changes the recurrences that format 5 gave it while it was late. No turn adds one now.
 * @param setBy the step that set a single time, if that step could be undone
 */
public record Schedule(
    String handler,
    byte[] body,
    byte[] rule,
    long occurrence,
    long due,
    int failures,
    @Nullable ZoneOffset offset,
    @Nullable Integer epoch,
    List<Change> changes,
    @Nullable StepKey setBy)
    implements Row {
  /** A recurrence that takes over once all the occurrences before {@code from} have fired. */
  record Change(
      long from, byte[] rule, long first, @Nullable ZoneOffset offset, @Nullable Integer epoch) {
    static Change read(Input in) {
      return new Change(
          in.varlong(),
          readRule(in),
          in.varlong(),
          in.bool() ? readOffset(in) : null,
          in.bool() ? Integer.valueOf((int) in.varlong()) : null);
    }

    void writeTo(Output out) {
      out.varint(from).raw(rule).varint(first).bool(offset != null);
      if (offset != null) {
        out.i32(offset.getTotalSeconds());
      }
      out.bool(epoch != null);
      if (epoch != null) {
        out.varint(epoch);
      }
    }
  }

  private static final int ONCE = 0;
  private static final int EVERY = 1;
  private static final int CRON = 3;

  /** A cron with random ranges: its expression as drawn, its zone, and its expression as given. */
  private static final int DRAWN_CRON = 4;

  /** It stands for a list of changes, which the recurrence in force follows. */
  private static final int HAS_CHANGES = 5;

  /** It comes before an epoch. No handler's name is empty, so no other row starts with it. */
  private static final int HAS_EPOCH = 0;

  public static Schedule of(
      String handler, byte[] body, @Nullable Recurrence recurrence, long first) {
    Output rule = new Output(16);
    switch (recurrence) {
      case null -> rule.u8(ONCE);
      case Recurrence.Every every -> rule.u8(EVERY).varint(every.period().toMillis());
      case Recurrence.Cron cron ->
          rule.u8(CRON).string(cron.expression()).string(cron.zone().getId());
    }
    return new Schedule(
        handler,
        body,
        rule.toBytes(),
        first,
        first,
        0,
        Occurrences.offsetAt(recurrence, first),
        null,
        List.of(),
        null);
  }

  public static Schedule read(Input in) {
    Integer epoch = null;
    if (in.duplicate().u8() == HAS_EPOCH) {
      in.skip(1);
      epoch = (int) in.varlong();
    }
    StepKey setBy = in.fields().get(Field.SET_BY_STEP, StepKey::read);
    String handler = in.string();
    byte[] body = in.bytes();
    List<Change> changes = List.of();
    if (in.duplicate().u8() == HAS_CHANGES) {
      in.skip(1);
      changes = in.list(Change::read);
    }
    Schedule schedule =
        new Schedule(
            handler,
            body,
            readRule(in),
            in.varlong(),
            in.varlong(),
            in.varint(),
            in.remaining() > 0 && in.bool() ? readOffset(in) : null,
            epoch,
            changes,
            setBy);
    if (in.remaining() > 0) { // Formats 3 and 4 may add the start and end of an outage.
      in.varlong();
      in.varlong();
    }
    return schedule;
  }

  private static ZoneOffset readOffset(Input in) {
    try {
      return ZoneOffset.ofTotalSeconds(in.i32());
    } catch (DateTimeException outOfRange) {
      throw new MalformedException("a schedule's offset from UTC is out of range");
    }
  }

  private static byte[] readRule(Input in) {
    int start = in.position();
    switch (in.u8()) {
      case ONCE -> {}
      case EVERY -> in.varlong();
      case CRON -> {
        in.skip(in.varint());
        in.skip(in.varint());
      }
      case DRAWN_CRON -> {
        in.skip(in.varint());
        in.skip(in.varint());
        in.skip(in.varint());
      }
      case OldCron.KIND -> {
        return new Output(64)
            .u8(CRON)
            .string(OldCron.rewrite(in.string()))
            .string(in.string())
            .toBytes();
      }
      default -> throw new MalformedException("unknown kind of recurrence");
    }
    return in.since(start);
  }

  /** Null for a one-off schedule. One that this node can't follow fails only its own firing. */
  public @Nullable Recurrence recurrence() throws Failure {
    Input in = new Input(rule);
    try {
      int kind = in.u8();
      return switch (kind) {
        case EVERY -> Recurrence.every(Duration.ofMillis(in.varlong()));
        case CRON, DRAWN_CRON -> {
          String expression = in.string();
          Occurrences.parse(expression);
          yield Recurrence.cron(expression, ZoneId.of(in.string()));
        }
        default -> null;
      };
    } catch (DateTimeException unknownZone) {
      throw new Failure(
          ResultCode.FAILED, "this node's JDK lacks its time zone: " + unknownZone.getMessage());
    } catch (IllegalArgumentException invalid) {
      throw new Failure(ResultCode.FAILED, "its recurrence is not valid: " + invalid.getMessage());
    }
  }

  @Override
  public void writeTo(Output out) {
    if (epoch != null) {
      out.u8(HAS_EPOCH).varint(epoch);
    }
    out.fields(Fields.NONE.with(Field.SET_BY_STEP, setBy, (value, key) -> key.writeTo(value)));
    out.string(handler).bytes(body);
    if (!changes.isEmpty()) {
      out.u8(HAS_CHANGES).list(changes, change -> change.writeTo(out));
    }
    out.raw(rule).varint(occurrence).varint(due).varint(failures);
    if (offset != null) {
      out.bool(true).i32(offset.getTotalSeconds());
    }
  }

  /** Notes the expression whose random ranges gave this cron. */
  public Schedule drawnFrom(String expression) {
    byte[] noted = new Output(64).raw(rule).string(expression).toBytes();
    noted[0] = DRAWN_CRON;
    return new Schedule(
        handler, body, noted, occurrence, due, failures, offset, epoch, changes, setBy);
  }

  public boolean recurs() {
    return rule[0] != ONCE;
  }

  private boolean isCron() {
    return rule[0] == CRON || rule[0] == DRAWN_CRON;
  }

  /** The schedule as it was last set. */
  public Schedule latest() {
    return changes.isEmpty() ? this : takingOver(changes.size() - 1, 0);
  }

  /** Whether both were last set as crons, with the same expression and zone. */
  public boolean isSameCron(Schedule other) {
    Schedule one = latest();
    Schedule two = other.latest();
    return one.isCron() && two.isCron() && one.cronAsGiven().equals(two.cronAsGiven());
  }

  private List<String> cronAsGiven() {
    Input in = new Input(rule);
    boolean drawn = in.u8() == DRAWN_CRON;
    String expression = in.string();
    String zone = in.string();
    return List.of(drawn ? in.string() : expression, zone);
  }

  private Schedule takingOver(int index, long passed) {
    Change change = changes.get(index);
    return new Schedule(
        handler,
        body,
        change.rule,
        change.first,
        Math.max(change.first, passed),
        0,
        change.offset,
        change.epoch,
        List.copyOf(changes.subList(index + 1, changes.size())),
        setBy);
  }

  /** This event, for the occurrences that {@code old} has left. */
  Schedule continuing(Schedule old) {
    long next = old.failures == 0 ? old.due : old.occurrence;
    return new Schedule(
        handler, body, old.rule, old.occurrence, next, 0, old.offset, epoch, old.changes, setBy);
  }

  public Schedule inEpoch(int ofItsSetter) {
    return new Schedule(
        handler, body, rule, occurrence, due, failures, offset, ofItsSetter, changes, setBy);
  }

  public Schedule setBy(StepKey step) {
    return new Schedule(
        handler, body, rule, occurrence, due, failures, offset, epoch, changes, step);
  }

  /** The same occurrence, to be tried at another time. */
  public Schedule dueAt(long time, int failures) {
    return new Schedule(
        handler, body, rule, occurrence, time, failures, offset, epoch, changes, setBy);
  }

  boolean isPutOff() {
    return due > occurrence;
  }

  /** Whether it has been put behind other schedules, though it has not failed. */
  public boolean isRequeued() {
    return failures == 0 && isPutOff();
  }

  /** A time, no sooner than {@code least}, after which none of its occurrences has fired. */
  public long spentUntil(long least) {
    try {
      Recurrence recurrence = recurrence();
      return recurrence == null
          ? Math.max(least, occurrence - 1)
          : Occurrences.previous(recurrence, occurrence, least);
    } catch (Failure unknownRule) {
      return Math.max(least, occurrence - 1);
    }
  }

  /** What is left once that occurrence has fired, if anything. */
  public @Nullable Schedule after(Recurrence recurrence, long fired, long passed) {
    long next = Occurrences.next(recurrence, fired);
    if (!changes.isEmpty() && (next == Occurrences.NEVER || next >= changes.getFirst().from)) {
      return takingOver(0, passed);
    }
    return next == Occurrences.NEVER ? null : forOccurrence(recurrence, next, passed);
  }

  /** Another occurrence. One that has passed queues behind the schedules that are due already. */
  public Schedule forOccurrence(Recurrence recurrence, long next, long passed) {
    return new Schedule(
        handler,
        body,
        rule,
        next,
        Math.max(next, passed),
        0,
        Occurrences.offsetAt(recurrence, next),
        epoch,
        changes,
        setBy);
  }
}
