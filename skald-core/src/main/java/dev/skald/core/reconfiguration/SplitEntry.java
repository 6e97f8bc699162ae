package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The log entry that halves a shard. The upper half starts from the state just before it.
 *
 * @param batch what it changes in the lower half
 */
public record SplitEntry(ShardSpec lower, ShardSpec upper, byte[] batch) {
  /** Starts the entry, where a plain batch has the version of its format. */
  private static final byte MARK = (byte) 0x81;

  public static boolean isIn(byte[] payload) {
    return payload.length > 0 && payload[0] == MARK;
  }

  public static SplitEntry read(byte[] payload) {
    Input in = new Input(payload, 1, payload.length);
    return new SplitEntry(ShardSpec.read(in), ShardSpec.read(in), in.bytes());
  }

  byte[] toPayload() {
    Output out = new Output(256).u8(MARK);
    lower.writeTo(out);
    upper.writeTo(out);
    return out.bytes(batch).toBytes();
  }
}
