package dev.skald.core.rehearsal;

import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import org.jspecify.annotations.Nullable;

/** A store with no rows. A rehearsal ends before its first checkpoint, so it is only read. */
final class EmptyStore extends PartialStore {
  @Override
  public Position position() {
    return Position.NONE;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return null;
  }

  @Override
  public void scan(byte[] from, byte[] to, RowVisitor visitor) {}
}
