package dev.skald.core.rehearsal;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store with no rows. A rehearsal ends before its first checkpoint, so it is only read. */
final class EmptyStore implements Store {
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

  @Override
  public boolean damaged() {
    return false;
  }

  @Override
  public @Nullable String trouble() {
    return null;
  }

  @Override
  public void checkpoint(Changes changes, Position position, long time, Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void export(Consumer<@Nullable Export> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Import beginImport(List<Part> parts) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void adopt(Export copy, Consumer<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void discard(Runnable done) {
    throw new UnsupportedOperationException();
  }
}
