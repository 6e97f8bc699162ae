package dev.skald.verify.figures;

import java.util.stream.IntStream;

/** From one second of a client's clock up to another. */
public record Span(int from, int to) {
  public int seconds() {
    return to - from;
  }

  public IntStream each() {
    return IntStream.range(from, to);
  }
}
