package dev.skald.core.json;

import dev.skald.core.wire.Output;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.ObjectWriter;

/**
 * Writes one value after another through a thread's one generator. Most values are a few dozen
 * bytes, and setting up a generator costs more than writing them.
 */
final class ReusedGenerator extends OutputStream {
  /** A generator is not kept once its buffer has grown beyond this. */
  private static final int LARGEST_KEPT = 64 << 10;

  private static final ThreadLocal<ReusedGenerator> IDLE = new ThreadLocal<>();

  private final Output bytes = new Output(512);
  private final JsonGenerator generator = Mappers.STORE.createGenerator(this);
  private boolean busy;

  private ReusedGenerator() {}

  /** {@code writer} must come from {@link Mappers#STORE}. */
  static byte[] write(ObjectWriter writer, @Nullable Object value) {
    try {
      return writeOrThrow(writer, value);
    } catch (JacksonException e) {
      throw Problems.writing(e);
    }
  }

  private static byte[] writeOrThrow(ObjectWriter writer, @Nullable Object value) {
    ReusedGenerator own = IDLE.get();
    // It stays busy after a failure, and is busy while a value's accessor writes JSON itself.
    if (own == null || own.busy) {
      own = new ReusedGenerator();
      IDLE.set(own);
    }
    own.busy = true;
    writer.writeValue(own.generator, value);
    own.generator.flush();
    byte[] json = own.bytes.toBytes();
    own.bytes.clear();
    own.busy = json.length > LARGEST_KEPT || !own.generator.streamWriteContext().inRoot();
    if (own.busy) {
      IDLE.remove();
    }
    return json;
  }

  @Override
  public void write(int value) {
    bytes.u8(value);
  }

  @Override
  public void write(byte[] from, int at, int length) {
    bytes.raw(from, at, length);
  }
}
