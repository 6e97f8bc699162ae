package dev.skald.core.replication;

import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * The log entry that leaves a member out of its group's quorums, or takes it back. It names its
 * group, since the groups that a move or a split makes inherit the log but not the decision.
 *
 * @param out whether {@code node} is left out, or else taken back
 * @param others those that are out both before and after. Only a group of five has any.
 */
public record Exclusion(int shard, int generation, int node, boolean out, List<Integer> others) {
  /** Starts the entry. No entry of the owner's may start with it. */
  private static final byte MARK = (byte) 0x83;

  public static boolean isIn(byte[] payload) {
    return payload.length > 0 && payload[0] == MARK;
  }

  static Exclusion read(byte[] payload) {
    Input in = new Input(payload, 1, payload.length);
    int shard = in.i32();
    List<Integer> others = in.fields().get(Field.ALSO_OUT, MessageCodec::members);
    return new Exclusion(
        shard, in.varint(), in.varint(), in.bool(), others == null ? List.of() : others);
  }

  byte[] toPayload() {
    return new Output(16)
        .u8(MARK)
        .i32(shard)
        .fields(
            Fields.NONE.with(Field.ALSO_OUT, others.isEmpty() ? null : others, MessageCodec::put))
        .varint(generation)
        .varint(node)
        .bool(out)
        .toBytes();
  }
}
