package dev.skald.s3;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** An object's bytes. If an answer breaks off, it asks for the rest, which the client does not. */
final class Download extends FilterInputStream {
  private static final int MOST_ATTEMPTS = 4;

  interface Rest {
    InputStream from(long position) throws IOException;
  }

  private final long size;
  private final Rest rest;
  private long position;

  Download(InputStream first, long size, Rest rest) {
    super(first);
    this.size = size;
    this.rest = rest;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    for (int attempt = 1; position < size; attempt++) {
      try {
        int count = in.read(into, offset, length);
        if (count < 0) {
          throw new EOFException((size - position) + " bytes are missing");
        }
        position += count;
        return count;
      } catch (IOException broken) {
        if (attempt == MOST_ATTEMPTS) {
          throw broken;
        }
        in.close();
        in = rest.from(position);
      }
    }
    return -1;
  }
}
