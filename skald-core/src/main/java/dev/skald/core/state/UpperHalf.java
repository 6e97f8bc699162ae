package dev.skald.core.state;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * The row by which the lower half of a split remembers the upper, until that is known to have
 * committed an entry of its own.
 *
 * @param term the term of the split. The upper half's own entries are of later ones.
 */
public record UpperHalf(ShardSpec spec, int term) implements Row {
  public static final Key KEY = Key.of(Table.SWEEP.key().u8(1));

  public static @Nullable UpperHalf in(CommittedState state) {
    Input stored = state.get(KEY);
    return stored == null ? null : new UpperHalf(ShardSpec.read(stored), stored.varint());
  }

  @Override
  public void writeTo(Output out) {
    spec.writeTo(out);
    out.varint(term);
  }
}
