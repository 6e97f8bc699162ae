package dev.skald.core.state;

import dev.skald.core.port.DamagedException;
import dev.skald.model.catalog.Address;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A committed row passes its checksums but can't be decoded, or other rows name one that is not
 * there. Only a bug does that, and every replica has the same, so rebuilding one would not help.
 */
public final class UnreadableRowException extends DamagedException {
  private static final long serialVersionUID = 1;

  private final byte[] key;

  UnreadableRowException(String problem, Key key, @Nullable Throwable cause) {
    super(problem + ": " + HexFormat.of().formatHex(key.bytes()), cause, false);
    this.key = key.bytes();
  }

  /**
   * Whether it is that object's or saga's own row, which its work reads before changing anything.
   */
  public boolean isOwnRowOf(Address owner) {
    return Arrays.equals(key, Table.OBJECT.key(owner).toBytes())
        || Arrays.equals(key, Table.SAGA.key(owner).toBytes());
  }
}
