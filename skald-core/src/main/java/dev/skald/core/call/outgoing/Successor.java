package dev.skald.core.call.outgoing;

import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The action to which a call has been handed over.
 *
 * @param names a hash of the action and the call name of each of the call's successors, which ends
 *     with this one's. No two are the same, so no two successors share a key.
 * @param earlier what the actions before it have left
 */
public record Successor(String action, byte[] body, List<Long> names, Earlier earlier) {
  /** The effects of a call's earlier actions, apart from those declared harmless. */
  public enum Earlier {
    /** There are some, or a format before 5 saved the hand-over. */
    MAY_STAND,
    /** There were some, and an operator has been told that they may undo them. */
    MAY_BE_UNDONE,
    NONE;

    /** For the successor of {@code last}, or of the first action if that is null. */
    public static Earlier after(@Nullable Successor last, boolean effectStands) {
      return effectStands || (last != null && last.earlier.mayStand()) ? MAY_STAND : NONE;
    }

    boolean mayStand() {
      return this != NONE;
    }
  }

  /** What to do about a call that was refused after a part of it had been applied. */
  public static final String FINISH_OR_UNDO =
      "Finish the call or undo that part by hand, and resolve it. Throw a decline from the reader, and pass a part that needs no undo to attempt.harmless";

  private static final int MOST = 1000;

  /** As 26 hexadecimal digits, these fit the shortest keys that providers allow. */
  private static final int KEY_BYTES = 13;

  /** The one that follows {@code last} or, if that is null, the call's first action. */
  public static Successor after(
      @Nullable Successor last,
      String action,
      @Nullable String callName,
      byte[] body,
      Earlier earlier)
      throws Failure {
    Output named = new Output(64).string(action).string(callName == null ? "" : callName);
    long name = Bytes.getLong(Sha256.of(named.toBytes()), 0);
    List<Long> names = new ArrayList<>(last == null ? List.of() : last.names);
    if (names.contains(name)) {
      throw new Failure(
          ResultCode.FAILED,
          "A call can be handed over to an action only once under each name. Give each %s its own callName()"
              .formatted(action));
    }
    if (names.size() == MOST) {
      throw new Failure(
          ResultCode.FAILED,
          "A call can be handed over up to " + MOST + " times. Go on in another call");
    }
    names.add(name);
    return new Successor(action, body, List.copyOf(names), earlier);
  }

  Successor refused() {
    return earlier.mayStand() ? new Successor(action, body, names, Earlier.MAY_BE_UNDONE) : this;
  }

  static Successor read(Input in, Earlier earlier) {
    return new Successor(in.name(), in.bytes(), in.list(Input::i64), earlier);
  }

  void writeTo(Output out) {
    out.string(action).bytes(body).list(names, out::i64);
  }

  /** Its idempotency key. Services have seen such keys, so this must never change. */
  String key(String callKey) {
    byte[] hash = Sha256.of(new Output(64).string(callKey).i64(names.getLast()).toBytes());
    return HexFormat.of().formatHex(hash, 0, KEY_BYTES);
  }

  int weight() {
    return body.length + names.size() * Long.BYTES;
  }
}
