package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** A lane's next few messages, decoded together so that what they need can be fetched together. */
final class Lookahead {
  /** About as many misses of its cache as a processor can have under way. */
  private static final int MOST = 32;

  /** What is decoded is a copy, so it stops once it has this much. */
  private static final int MOST_BYTES = 64 << 10;

  private final int[] sizes = new int[MOST];
  private List<Envelope> messages = List.of();
  private int taken;
  private int bytes;

  boolean isEmpty() {
    return messages.isEmpty();
  }

  List<Envelope> messages() {
    return messages;
  }

  /**
   * Decodes what is left of a parcel, without moving on in it. Gives false if it has stopped, for
   * want of room or before a malformed message, so that no other parcel may follow.
   *
   * @throws BadMessageException if the malformed message is the next to be taken
   */
  boolean add(Input parcel) {
    if (messages.isEmpty()) {
      messages = new ArrayList<>();
    }
    Input in = parcel.duplicate();
    try {
      while (in.remaining() > 0 && hasRoom()) {
        int at = in.position();
        messages.add(Envelope.read(in));
        sizes[messages.size() - 1] = in.position() - at;
        bytes += in.position() - at;
      }
      return hasRoom();
    } catch (MalformedException malformed) {
      if (messages.isEmpty()) {
        // This tells it from a bad row, which its handler may meet after it has changed something.
        throw new BadMessageException(String.valueOf(malformed.getMessage()));
      }
      return false;
    }
  }

  private boolean hasRoom() {
    return messages.size() < MOST && bytes < MOST_BYTES;
  }

  /** Gives the next message, and moves past it in its parcel. */
  Envelope take(Input parcel) {
    parcel.skip(sizes[taken]);
    Envelope message = messages.get(taken++);
    if (taken == messages.size()) {
      clear();
    }
    return message;
  }

  void clear() {
    messages = List.of();
    taken = bytes = 0;
  }
}
