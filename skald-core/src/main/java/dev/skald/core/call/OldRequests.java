package dev.skald.core.call;

import dev.skald.core.wire.Input;
import java.util.List;

/** Reads a call's saved requests as formats 2 and 3 stored them. */
final class OldRequests {
  private static final int DIGESTED = 1;
  private static final int HAS_BUILD = 4;

  private OldRequests() {}

  static Trail read(Input in, byte[] actionBody) {
    return new Trail(null, in.list(item -> request(item, actionBody)), List.of());
  }

  private static SavedRequest request(Input in, byte[] actionBody) {
    String key = in.string();
    String method = in.string();
    String path = in.string();
    String contentType = in.string();
    byte[] body = in.bool() ? actionBody : in.bytes();
    int flags = in.u8();
    if ((flags & HAS_BUILD) != 0) {
      in.i64();
    }
    // Format 3 set other flags on any request that was not all that its action did.
    boolean sole = (flags & ~DIGESTED) == 0;
    return new SavedRequest(
        key, "Idempotency-Key", "", method, path, contentType, body, (flags & DIGESTED) != 0, sole);
  }
}
