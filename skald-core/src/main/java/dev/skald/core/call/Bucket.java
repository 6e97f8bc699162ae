package dev.skald.core.call;

/** A token bucket, which spreads calls evenly. */
final class Bucket {
  private double tokens;
  private long filledAt;

  Bucket(long now, double tokens) {
    this.tokens = tokens;
    filledAt = now;
  }

  void fill(long now, double perSecond, double depth) {
    tokens = Math.min(depth, tokens + (now - filledAt) * perSecond / 1000);
    filledAt = now;
  }

  double tokens() {
    return tokens;
  }

  /** A bucket never goes into debt. */
  void take() {
    tokens = Math.max(0, tokens - 1);
  }

  void giveBack() {
    tokens++;
  }
}
