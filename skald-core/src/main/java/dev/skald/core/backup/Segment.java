package dev.skald.core.backup;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/** Consecutive batches of one shard, as the archive holds them. No cut falls inside one. */
public record Segment(Link link, List<byte[]> batches) {
  /**
   * Which state it turns into which.
   *
   * @param upper 0, unless it is the batch of a split: then the shard that also begins at {@code
   *     from}
   */
  public record Link(int shard, Mark from, Mark to, int upper) {
    public static Link read(Input in) {
      return new Link(in.i32(), Mark.read(in), Mark.read(in), in.i32());
    }

    public Output writeTo(Output out) {
      return to.writeTo(from.writeTo(out.i32(shard))).i32(upper);
    }

    public boolean endsInCut() {
      return to.cut() > from.cut();
    }
  }

  public long bytes() {
    return batches.stream().mapToLong(batch -> batch.length).sum();
  }
}
