package dev.skald.core.lease;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * What one node has done with its permits for one service. It gives running totals, so a report
 * that is lost, late or repeated does no harm.
 *
 * @param run names the node's process
 * @param sentAt on that process's monotonic clock
 * @param departed the permits whose attempts have {@linkplain Arrivals reached the service}
 * @param unused those that it will never use
 * @param ended those of the departed and the unused that are no longer in flight
 * @param ages how many of the departed arrived in each part of the last second
 * @param wanted how many more it has calls waiting for
 * @param urgent how many of those are new calls
 * @param spare how many it would like beyond those, for calls to come
 * @param timeoutMillis its attempts' longest time-out, or 0 for the service's
 */
public record PermitReport(
    long run,
    long sentAt,
    long received,
    long departed,
    long unused,
    long ended,
    List<Integer> ages,
    int wanted,
    int urgent,
    int spare,
    long timeoutMillis) {
  static final int MOST_WANTED = 1 << 14;

  public static PermitReport read(Input in) {
    PermitReport report =
        new PermitReport(
            in.i64(),
            in.i64(),
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.list(Input::varint),
            in.varint(),
            in.varint(),
            in.varint(),
            in.remaining() > 0 ? in.varlong() : 0);
    if (report.ended > report.departed + report.unused
        || report.departed + report.unused > report.received
        || report.ages.size() > Departures.SLOTS) {
      throw new MalformedException("a report of permits does not add up");
    }
    return report;
  }

  /** How many had arrived over a second before it was sent. */
  public long aged() {
    return Math.max(0, departed - ages.stream().mapToLong(Integer::longValue).sum());
  }

  Output writeTo(Output out) {
    out.i64(run).i64(sentAt).varint(received).varint(departed).varint(unused).varint(ended);
    out.varints(ages);
    out.varint(wanted).varint(urgent).varint(spare);
    return timeoutMillis == 0 ? out : out.varint(timeoutMillis);
  }
}
