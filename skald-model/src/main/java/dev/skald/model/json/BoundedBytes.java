package dev.skald.model.json;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Collects up to so many bytes, and fails a writer that has more. */
final class BoundedBytes extends OutputStream {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private long room;

  BoundedBytes(int most) {
    room = most;
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] more, int offset, int length) throws IOException {
    room -= length;
    if (overflowed()) {
      throw new IOException("There are too many bytes");
    }
    bytes.write(more, offset, length);
  }

  boolean overflowed() {
    return room < 0;
  }

  byte[] toBytes() {
    return bytes.toByteArray();
  }
}
