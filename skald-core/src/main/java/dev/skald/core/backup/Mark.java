package dev.skald.core.backup;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * Names a shard's state between two batches. A number alone would not: a shard that has lost
 * commits, or whose disks were put back, uses it again, but in a later era or at a later time.
 *
 * @param era see {@code Lineage.era}
 * @param batch the number of the last batch
 * @param time the time that had passed by that batch
 * @param cut the latest cut that the shard had reached
 */
public record Mark(int era, long batch, long time, long cut) {
  public static Mark read(Input in) {
    return new Mark(in.varint(), in.varlong(), in.varlong(), in.varlong());
  }

  public Output writeTo(Output out) {
    return out.varint(era).varint(batch).varint(time).varint(cut);
  }
}
