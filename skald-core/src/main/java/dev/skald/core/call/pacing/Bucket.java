package dev.skald.core.call.pacing;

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

  /** Takes a token, even from an empty bucket, unless it would then owe over {@code mostDebt}. */
  void take(double mostDebt) {
    tokens = Math.max(-mostDebt, tokens - 1);
  }
}
