package dev.skald.core.port;

import java.util.List;
import java.util.function.Consumer;

/** A sound store that can do nothing, for a test to add the parts that it needs. */
public abstract class PartialStore implements Store {
  @Override
  public byte[] get(byte[] key) {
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
  public void export(Consumer<Export> done) {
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
  public boolean damaged() {
    return false;
  }

  @Override
  public String trouble() {
    return null;
  }
}
