package dev.skald.core.call;

import dev.skald.core.wire.Input;
import java.util.List;

/** Reads a call's {@link History} as formats 1 to 3 stored it. */
final class OldHistory {
  private static final int DIGESTED = 1;
  private static final int HAS_BUILD = 4;

  private OldHistory() {}

  static History read(Input in, byte[] actionBody) {
    long firstAt = in.varlong();
    int failures = in.varint();
    if (in.remaining() == 0) { // Format 1 ends here.
      int attempts = firstAt == 0 ? 0 : failures + 1;
      return new History(
          firstAt, failures, attempts, 0, 0, "", trailOf(List.of(), firstAt), false, 0);
    }
    return new History(
        firstAt,
        failures,
        in.varint(),
        in.varint(),
        in.varint(),
        in.string(),
        trailOf(in.list(item -> request(item, actionBody)), firstAt),
        false,
        0);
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

  /** A call that is in doubt with no saved request may be so by its blocking work. */
  private static Trail trailOf(List<SavedRequest> requests, long firstAt) {
    return new Trail(null, requests, List.of(), firstAt != 0 && requests.isEmpty());
  }
}
