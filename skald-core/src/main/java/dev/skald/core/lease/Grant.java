package dev.skald.core.lease;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * A permit server's answer to a {@link PermitReport}, which it repeats as it grants more.
 *
 * @param askedAt that report's {@code sentAt}, from which the lease runs
 * @param total all the permits that this run of the node has ever been granted
 * @param holders how many nodes share the limits
 */
public record Grant(long run, long askedAt, long total, int holders) {
  static Grant read(Input in) {
    return new Grant(in.i64(), in.i64(), in.varlong(), in.varint());
  }

  public Output writeTo(Output out) {
    return out.i64(run).i64(askedAt).varint(total).varint(holders);
  }
}
