package dev.skald.core.json;

import dev.skald.core.wire.Bytes;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads one stored value after another through a thread's one parser, which sees them as a stream
 * of values with a space after each. Setting up a parser costs more than reading most values.
 */
final class ReusedParser extends InputStream {
  /** A parser remembers the names and the longest text that it has met, so it is not kept long. */
  private static final int MOST_BYTES = 256 << 10;

  // A parser's own readValueAs follows the rules of the mapper that made it.
  private static final ThreadLocal<ReusedParser> IDLE_FOR_STORE = new ThreadLocal<>();
  private static final ThreadLocal<ReusedParser> IDLE_FOR_STATE = new ThreadLocal<>();

  private final JsonMapper mapper;
  private final Leftovers leftovers = new Leftovers();
  private @Nullable JsonParser parser;
  private byte[] json = Bytes.EMPTY;
  private int position;
  private int bytesRead;
  private boolean busy;

  private ReusedParser(JsonMapper mapper) {
    this.mapper = mapper;
  }

  /** Jackson would look for trailing text by reading on, which would end the stream. */
  static ObjectReader readerFor(JsonMapper mapper, JavaType type) {
    return mapper.readerFor(type).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  }

  /** {@code reader} must come from {@link #readerFor}. */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The reader was made for T.
  static <T> T read(ObjectReader reader, byte[] json) {
    boolean state = reader.parserFactory().equals(Mappers.STATE.tokenStreamFactory());
    ThreadLocal<ReusedParser> idle = state ? IDLE_FOR_STATE : IDLE_FOR_STORE;
    ReusedParser own = idle.get();
    // It stays busy after a failure, and is busy while a value's constructor reads JSON itself.
    if (own == null || own.busy) {
      own = new ReusedParser(state ? Mappers.STATE : Mappers.STORE);
      idle.set(own);
    }
    return own.readValue(reader, json);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private <T> T readValue(ObjectReader reader, byte[] next) {
    busy = true;
    json = next;
    position = 0;
    if (parser == null) {
      parser = mapper.createParser(this);
    }
    parser.nextToken();
    T value = reader.readValue(parser);
    // Whatever this value leaves must not pass for the start of the next.
    parser.releaseBuffered(leftovers);
    leftovers.write(json, position, json.length - position);
    if (leftovers.any || !parser.streamReadContext().inRoot()) {
      throw Problems.field(parser, "has more after its JSON value");
    }
    bytesRead += json.length;
    json = Bytes.EMPTY;
    busy = bytesRead > MOST_BYTES || parser.isClosed();
    if (busy) {
      parser.close();
    }
    return value;
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (position > json.length) {
      return -1;
    }
    int count = Math.min(length, json.length - position);
    System.arraycopy(json, position, into, at, count);
    if (count < length) {
      into[at + count++] = ' '; // It ends a number.
    }
    position += count;
    return count;
  }

  /** Notes whether it is given anything but white space. */
  private static final class Leftovers extends OutputStream {
    boolean any;

    @Override
    public void write(int value) {
      any |= value != ' ' && value != '\n' && value != '\r' && value != '\t';
    }

    @Override
    public void write(byte[] bytes, int at, int length) {
      for (int i = 0; i < length; i++) {
        write(bytes[at + i]);
      }
    }
  }
}
