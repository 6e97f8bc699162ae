package dev.skald.core.request;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * Where one build would take a webhook's event. It names nobody, since it is stored for ever.
 *
 * @param receivers the hashes of their addresses, in the order in which they are tried
 * @param build the digest of that build
 * @param messages a checksum of what it would send them
 */
public record Itinerary(List<Integer> receivers, long build, int messages) {
  public static Itinerary read(Input in) {
    return new Itinerary(in.list(Input::i32), in.i64(), in.i32());
  }

  public Output writeTo(Output out) {
    out.list(receivers, out::i32);
    return out.i64(build).i32(messages);
  }

  /** Another build may word an event otherwise, but one build may not give its id two meanings. */
  public boolean contradicts(Itinerary other) {
    return build == other.build && messages != other.messages;
  }
}
