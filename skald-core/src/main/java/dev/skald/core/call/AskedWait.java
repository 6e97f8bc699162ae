package dev.skald.core.call;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * A wait that {@link AskedWaits} is timing. The call stores it.
 *
 * @param due the due time that it gave the row
 * @param latestEnd when it is over by the later clock
 * @param timer names the leader on whose monotonic clock it {@code began}
 */
public record AskedWait(long due, long latestEnd, long millis, long timer, long began) {
  public static AskedWait read(Input in) {
    return new AskedWait(in.i64(), in.i64(), in.i64(), in.i64(), in.i64());
  }

  void writeTo(Output out) {
    out.i64(due).i64(latestEnd).i64(millis).i64(timer).i64(began);
  }
}
