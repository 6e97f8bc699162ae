package dev.skald.core.call;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;

/**
 * What one leader has done with its permits for one service. The first three are running totals, so
 * a report that is lost, late or repeated does no harm.
 *
 * @param spent those whose calls have arrived, or that were not needed
 * @param ended those of the spent that are no longer in flight
 * @param wanted how many more it could use now
 * @param urgent how many of those are for new calls, which go ahead of any shard's held-back ones
 */
record PermitReport(long received, long spent, long ended, int wanted, int urgent) {
  static final int MOST_WANTED = 256;

  static PermitReport read(Input in) {
    PermitReport report =
        new PermitReport(in.varlong(), in.varlong(), in.varlong(), in.varint(), in.varint());
    if (report.ended > report.spent
        || report.spent > report.received
        || report.wanted > MOST_WANTED
        || report.urgent > report.wanted) {
      throw new MalformedException("a report of permits does not add up");
    }
    return report;
  }

  Output writeTo(Output out) {
    return out.varint(received).varint(spent).varint(ended).varint(wanted).varint(urgent);
  }

  boolean idle() {
    return wanted == 0 && ended == received;
  }
}
