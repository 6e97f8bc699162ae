package dev.skald.core.backup;

import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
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
   * @param inDoubt whether it ends in a cut that is in doubt: see {@link CutDoubt}
   */
  public record Link(int shard, Mark from, Mark to, int upper, boolean inDoubt) {
    public static Link read(Input in) {
      int shard = in.i32();
      boolean inDoubt = in.fields().has(Field.CUT_IN_DOUBT);
      return new Link(shard, Mark.read(in), Mark.read(in), in.i32(), inDoubt);
    }

    public Output writeTo(Output out) {
      out.i32(shard).fields(Fields.NONE.with(Field.CUT_IN_DOUBT, inDoubt));
      return to.writeTo(from.writeTo(out)).i32(upper);
    }

    public boolean endsInCut() {
      return to.cut() > from.cut();
    }
  }

  public long bytes() {
    return batches.stream().mapToLong(batch -> batch.length).sum();
  }
}
