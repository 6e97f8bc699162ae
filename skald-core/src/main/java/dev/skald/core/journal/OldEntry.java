package dev.skald.core.journal;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A journal's entry of formats 1 to 3. A block is eight bytes of expiry, and then these.
 *
 * @param body a slice of the block, as {@code detail} is
 * @param object null in a saga's entry, and in format 1
 */
public record OldEntry<H>(
    int checksum,
    H previous,
    long time,
    String sender,
    String message,
    String key,
    Input body,
    int verdict,
    Input detail,
    @Nullable Address object) {
  /** Added to the verdict's byte if the object's address ends the entry. */
  private static final int NAMES_OBJECT = 0x80;

  static <H> OldEntry<H> read(Input in, Function<Input, H> head) {
    int marked;
    return new OldEntry<>(
        in.i32(),
        head.apply(in),
        in.varlong(),
        in.string(),
        in.string(),
        in.string(),
        in.slice(),
        (marked = in.u8()) & ~NAMES_OBJECT,
        in.slice(),
        (marked & NAMES_OBJECT) == 0 ? null : Address.read(in));
  }
}
