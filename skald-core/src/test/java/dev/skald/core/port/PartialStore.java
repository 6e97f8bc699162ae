package dev.skald.core.port;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sound store that can do nothing, for a stand-in to add the parts that it needs. */
public abstract class PartialStore implements Store {
  @Override
  public byte @Nullable [] get(byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void scan(byte[] from, byte[] to, RowVisitor visitor) {
    throw new UnsupportedOperationException();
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

  @Override
  public void awaitReadable(Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean damaged() {
    return false;
  }

  @Override
  public @Nullable String trouble() {
    return null;
  }
}
