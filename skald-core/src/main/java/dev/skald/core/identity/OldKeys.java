package dev.skald.core.identity;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;

/**
 * Reads what formats 1 to 3 stored about calls' keys. A stored call keeps its key. What those
 * formats kept in order to work out the keys of later calls is passed over.
 */
public final class OldKeys {
  /** The epoch of work that an earlier release had put in doubt after a restore. */
  public static final int DOUBTED = -1;

  private OldKeys() {}

  /** Format 3 stored a number for a saga's call. Any other call went by its nonce and branch. */
  public static CallKey readKey(Input in, Address owner, long nonce, int branch) {
    long name = in.remaining() == 0 ? 0 : in.i64();
    return name == 0
        ? new CallKey(owner.hash(), nonce, branch, CallKey.Status.SOLE)
        : new CallKey(owner.hash(), name, 0, CallKey.Status.SOLE);
  }

  /** Reads the mark that format 3 gave to work in doubt, and gives that work's epoch. */
  public static int readMark(Input in) {
    return in.varlong() == 0 ? 0 : DOUBTED;
  }
}
