package dev.skald.model.catalog;

import dev.skald.api.ExternalRead;
import dev.skald.model.json.Codec;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.Optional;

/** One kind of action, of the service with that name. */
public record ActionModel(
    String service, String name, Class<?> type, Codec<Object> codec, Codec<Object> resultCodec) {
  private static final byte[] NULL = Stored.ofNull();

  /** A null with a space after it, which a journal still shows as null. */
  private static final byte[] GIVEN_NULL = new Output(8).raw(NULL).u8(' ').toBytes();

  /** Whether it declares that it changes nothing. */
  public boolean onlyReads() {
    return ExternalRead.class.isAssignableFrom(type);
  }

  public boolean hasResult() {
    return !resultCodec.type().hasRawClass(Void.class);
  }

  /**
   * What a saga keeps of its result from format 6 on. Earlier formats kept a null for no result
   * too, so a later build that gives it one could not tell.
   */
  public byte[] toKeep(byte[] result) {
    if (!hasResult()) {
      return Bytes.EMPTY;
    }
    return isNull(result) ? GIVEN_NULL.clone() : result;
  }

  /**
   * Reads what a saga has kept of its result.
   *
   * @throws UnreadableException if that may stand for no result at all
   */
  public Object readKept(byte[] stored) {
    if (Arrays.equals(stored, GIVEN_NULL)) {
      return resultCodec.fromStore(NULL);
    } else if (isNull(stored) && hasResult() && !resultCodec.type().hasRawClass(Optional.class)) {
      throw new UnreadableException(
          "before format 6, %s gave either null or no result. Declare its result as an Optional, or as Void again"
              .formatted(name));
    }
    return resultCodec.fromStore(stored);
  }

  /** The earliest formats wrote no header. */
  private static boolean isNull(byte[] stored) {
    return Arrays.equals(stored, NULL)
        || Arrays.equals(stored, 0, stored.length, NULL, Stored.HEADER, NULL.length);
  }
}
