package dev.skald.core.state;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Stretches of hashes that do not touch, as the start and the end of each in turn. */
public record HashRanges(List<Integer> bounds) implements Row {
  public static final HashRanges NONE = new HashRanges(List.of());

  public static HashRanges read(Input in) {
    return new HashRanges(in.list(Input::i32));
  }

  @Override
  public void writeTo(Output out) {
    out.list(bounds, out::i32);
  }

  /** A hash is covered if an odd number of bounds lie on either side of it. */
  public HashRanges with(int from, int to, boolean covered) {
    List<Integer> changed = new ArrayList<>(bounds.stream().filter(bound -> bound < from).toList());
    List<Integer> after = bounds.stream().filter(bound -> bound > to).toList();
    if ((changed.size() % 2 == 1) != covered) {
      changed.add(from);
    }
    if ((after.size() % 2 == 1) != covered) {
      changed.add(to);
    }
    changed.addAll(after);
    return new HashRanges(changed);
  }

  /** Shows the start and the end of each stretch that is not covered. Some may be empty. */
  public void forEachGap(BiConsumer<Integer, Integer> visitor) {
    for (int i = 0; i <= bounds.size(); i += 2) {
      visitor.accept(
          i == 0 ? 0 : bounds.get(i - 1), i == bounds.size() ? Address.HASHES : bounds.get(i));
    }
  }

  public long size() {
    long size = 0;
    for (int i = 0; i < bounds.size(); i += 2) {
      size += (long) bounds.get(i + 1) - bounds.get(i);
    }
    return size;
  }
}
