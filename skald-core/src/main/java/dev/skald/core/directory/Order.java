package dev.skald.core.directory;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * What the directory wants of a shard that is in {@code epoch}. It is only advice: the shard's own
 * log decides, so a late or mistaken order can cost time but not data.
 *
 * @param nodes where the shard should be, the preferred leader first, or none if it should split
 */
public record Order(int shard, int epoch, List<Integer> nodes) {
  static Order read(Input in) {
    return new Order(in.i32(), in.varint(), in.list(Input::varint));
  }

  void writeTo(Output out) {
    out.i32(shard).varint(epoch).varints(nodes);
  }

  public boolean splits() {
    return nodes.isEmpty();
  }
}
