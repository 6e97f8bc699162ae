package dev.skald.client;

import org.jspecify.annotations.Nullable;

/**
 * The places in a {@link Line} that lie behind a failed call: those of the calls that were passed
 * after it, and before its future failed.
 */
final class Holdback {
  private long after;
  private long upTo;
  private @Nullable Call latest;

  /**
   * {@code last} is the place of the line's newest call. A call that is itself behind a failed one
   * does not prolong the hold, which would then catch that one's repeat.
   */
  void failed(Call call, long last) {
    if (covers(call)) {
      return;
    }
    after = call.place > upTo ? call.place : Math.min(after, call.place);
    upTo = last;
    latest = call;
  }

  void added(Call call) {
    upTo = isReported() ? upTo : call.place;
  }

  boolean isReported() {
    return latest == null || latest.reported();
  }

  boolean covers(Call call) {
    return after < call.place && call.place <= upTo;
  }
}
