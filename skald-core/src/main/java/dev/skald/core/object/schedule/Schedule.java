package dev.skald.core.object.schedule;

import dev.skald.api.Recurrence;
import dev.skald.core.legacy.cron.OldCron;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stored schedule.
 *
 * @param rule its recurrence, still encoded, since this node may not know its time zone
 * @param occurrence the time that it is firing for
 * @param due when to try it, which is later after a failure or behind another occurrence
 * @param offset a cron's offset from UTC at that occurrence, from format 3 on
 * @param epoch that of its firings, or null if each goes by the time at which it was due
 * @param successors the crons that were set in its place while it was late, the earliest first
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
    List<Successor> successors)
    implements Row {
  /** A schedule that takes over once the occurrences up to {@code setAt} have fired. */
  public record Successor(long setAt, Schedule schedule) {}

  private static final int SUCCESSORS_FORMAT = 5;
  private static final int MOST_SUCCESSOR_BYTES = 256 << 10;

  /** It stands where formats 3 and 4 may have the start of an outage, which is never 0. */
  private static final int HAS_SUCCESSORS = 0;

  private static final int ONCE = 0;
  private static final int EVERY = 1;
  private static final int CRON = 3;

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
        List.of());
  }

  public static Schedule read(Input in) {
    Integer epoch = null;
    if (in.duplicate().u8() == HAS_EPOCH) {
      in.skip(1);
      epoch = (int) in.varlong();
    }
    return new Schedule(
        in.string(),
        in.bytes(),
        readRule(in),
        in.varlong(),
        in.varlong(),
        in.varint(),
        in.remaining() > 0 && in.bool() ? readOffset(in) : null,
        epoch,
        in.remaining() > 0 ? readSuccessors(in) : List.of());
  }

  private static List<Successor> readSuccessors(Input in) {
    if (in.varlong() == HAS_SUCCESSORS) {
      return in.list(each -> new Successor(each.varlong(), read(new Input(each.bytes()))));
    }
    in.varlong(); // The end of the outage.
    return List.of();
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
        case CRON -> {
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
    out.string(handler).bytes(body).raw(rule).varint(occurrence).varint(due).varint(failures);
    if (offset != null) {
      out.bool(true).i32(offset.getTotalSeconds());
    } else if (!successors.isEmpty()) {
      out.bool(false);
    }
    if (!successors.isEmpty()) {
      out.varint(HAS_SUCCESSORS).varint(successors.size());
      successors.forEach(next -> out.varint(next.setAt).bytes(next.schedule.encoded()));
    }
  }

  private byte[] encoded() {
    Output out = new Output(body.length + 64);
    writeTo(out);
    return out.toBytes();
  }

  public Schedule inEpoch(int ofItsSetter) {
    return new Schedule(
        handler, body, rule, occurrence, due, failures, offset, ofItsSetter, successors);
  }

  /** The same occurrence, to be tried at another time. */
  public Schedule dueAt(long time, int failures) {
    return new Schedule(handler, body, rule, occurrence, time, failures, offset, epoch, successors);
  }

  /** Whether it has been put behind other schedules, though it has not failed. */
  public boolean isRequeued() {
    return failures == 0 && due > occurrence;
  }

  /**
   * What to store when this is set under the name of {@code old}. A cron that replaces a cron takes
   * over from {@code time}, so the old one's late occurrences still fire, with their own event.
   */
  public Schedule inPlaceOf(@Nullable Schedule old, long time, int format) {
    long now = Math.min(time, occurrence - 1); // A slow turn read the time some while ago.
    if (old == null || rule[0] != CRON || old.rule[0] != CRON || old.occurrence > now) {
      return this;
    }
    List<Successor> all = new ArrayList<>(old.successors);
    Schedule last = all.isEmpty() ? old : all.getLast().schedule;
    if (last.isSameAs(this)) {
      return old;
    }
    if (format < SUCCESSORS_FORMAT) {
      return this;
    }
    if (last.occurrence > now
        || all.stream().mapToInt(next -> next.schedule.encoded().length).sum()
            > MOST_SUCCESSOR_BYTES) {
      all.add(new Successor(all.removeLast().setAt, this));
    } else {
      all.add(new Successor(now, this));
    }
    return old.followedBy(all);
  }

  private boolean isSameAs(Schedule other) {
    return handler.equals(other.handler)
        && Arrays.equals(body, other.body)
        && Arrays.equals(rule, other.rule)
        && Objects.equals(epoch, other.epoch);
  }

  private Schedule followedBy(List<Successor> later) {
    return new Schedule(handler, body, rule, occurrence, due, failures, offset, epoch, later);
  }

  /** What is left once that occurrence has fired, if anything. */
  public @Nullable Schedule after(Recurrence recurrence, long fired, long passed) {
    long next = Occurrences.next(recurrence, fired);
    boolean ends = next == Occurrences.NEVER;
    if (!successors.isEmpty() && (ends || next > successors.getFirst().setAt)) {
      return successors.getFirst().schedule.followedBy(successors.subList(1, successors.size()));
    }
    return ends ? null : forOccurrence(recurrence, next, passed);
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
        successors);
  }
}
