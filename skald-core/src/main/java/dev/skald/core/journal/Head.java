package dev.skald.core.journal;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/** The number of a journal's newest entry, and where that is. */
public record Head(long number, int retentionSeconds, long batch, int offset) {
  /** An empty journal. */
  public static final Head NONE = new Head(0, 0, 0, 0);

  public static Head read(Input in) {
    long number = in.varlong();
    return number == 0 ? NONE : new Head(number, in.varint(), in.varlong(), in.varint());
  }

  public Output writeTo(Output out) {
    out.varint(number);
    return number == 0 ? out : out.varint(retentionSeconds).varint(batch).varint(offset);
  }
}
