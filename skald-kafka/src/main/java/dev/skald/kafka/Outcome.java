package dev.skald.kafka;

import dev.skald.client.SkaldException;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.connect.errors.ConnectException;

/** What one attempt came to, as an HTTP status and its explanation. */
record Outcome(int status, String detail) {
  static final Outcome APPLIED = new Outcome(200, "");

  static Outcome of(ExecutionException failure) {
    if (failure.getCause() instanceof SkaldException e) {
      return new Outcome(e.status(), String.valueOf(e.getMessage()));
    }
    throw new ConnectException(failure.getCause());
  }

  boolean applied() {
    return status / 100 == 2;
  }

  /** Whether Skald has stored something by which every repeat would be turned away too. */
  boolean rejected() {
    return status == 409 || status == 410 || status == 422;
  }

  /** Whether this build can't take the record. Nothing is stored, and another build might. */
  boolean invalid() {
    return status == 400 || status == 413;
  }

  /** Whether the trouble should pass without an operator. */
  boolean passing() {
    return status == 408 || status == 429 || status == 502 || status == 503;
  }

  /** Whether it will be the same until an operator changes something, such as the build. */
  boolean lasting() {
    return !applied() && !rejected() && !passing();
  }

  @Override
  public String toString() {
    return status + ": " + detail;
  }
}
