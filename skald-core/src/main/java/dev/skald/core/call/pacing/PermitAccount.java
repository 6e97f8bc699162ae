package dev.skald.core.call.pacing;

import dev.skald.core.lease.Lease;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * What the next {@link PermitServer} must know of one run of a node. The counts are running totals.
 *
 * @param replyTo the shard through which the node last reported
 * @param askedAt when it sent that report, on its own clock
 * @param aged the permits whose attempts had arrived over a second before that
 * @param arrived those whose attempts had arrived by then, or 0 before format 6
 * @param timeoutMillis its attempts' longest time-out, or 0 for the service's
 */
public record PermitAccount(
    long run,
    int node,
    int replyTo,
    long askedAt,
    long granted,
    long aged,
    long arrived,
    long unused,
    long ended,
    long timeoutMillis)
    implements Row {
  /** No node has this run. It stands for those whose leases have just lapsed. */
  static final long LAPSED = 0;

  static PermitAccount ofLapsed(int permits) {
    return new PermitAccount(LAPSED, 0, 0, 0, permits, 0, 0, 0, permits, 0);
  }

  static Output keysOf(String service) {
    return Table.PERMITS.key().i32(Lease.hashOfServer(service)).string(service);
  }

  static Key key(String service, long run) {
    return Key.of(keysOf(service).i64(run));
  }

  public static String serviceOf(Key key) {
    return key.from(Table.OWNER_AT).string();
  }

  static PermitAccount read(Input in) {
    long run = in.i64();
    long arrived = in.fields().number(Field.PERMITS_ARRIVED);
    return new PermitAccount(
        run,
        in.varint(),
        in.i32(),
        in.i64(),
        in.varlong(),
        in.varlong(),
        arrived,
        in.varlong(),
        in.varlong(),
        in.remaining() > 0 ? in.varlong() : 0);
  }

  @Override
  public void writeTo(Output out) {
    out.i64(run).fields(Fields.NONE.with(Field.PERMITS_ARRIVED, arrived));
    out.varint(node).i32(replyTo).i64(askedAt);
    out.varint(granted).varint(aged).varint(unused).varint(ended);
    if (timeoutMillis > 0) {
      out.varint(timeoutMillis);
    }
  }
}
