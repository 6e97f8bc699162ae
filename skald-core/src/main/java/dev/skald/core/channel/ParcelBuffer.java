package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;

/**
 * A queue of parcels, each of which is one batch's messages for one channel. They lie back to back
 * in a buffer that is used again, and the log and the wire both copy them from there.
 */
final class ParcelBuffer {
  private static final int LEAST_PARCELS = 4;

  /** Spare room up to this is always kept. */
  private static final int KEPT_BYTES = 512;

  private Output buffer = new Output(0);

  // The parcels begin at the `count` places from `starts[first]` on.
  private int[] starts = new int[LEAST_PARCELS];
  private int first;
  private int count;

  int count() {
    return count;
  }

  /** Of all its parcels. */
  int bytes() {
    return buffer.size() - startOf(0);
  }

  /** Adds an empty parcel, and gives the buffer that it ends. */
  Output start() {
    if (first + count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[first + count++] = buffer.size();
    return buffer;
  }

  /** Adds to the last parcel, and says how many bytes that took. */
  int append(Envelope message) {
    int before = buffer.size();
    message.writeTo(buffer);
    return buffer.size() - before;
  }

  /** A parcel's messages, which are valid until the next change. The oldest is at place 0. */
  Input get(int place) {
    return new Input(buffer.array(), startOf(place), startOf(place + 1));
  }

  private int startOf(int place) {
    return place == count ? buffer.size() : starts[first + place];
  }

  void keepLast(int parcels) {
    first += count - parcels;
    count = parcels;
    // Moving no more than has been dropped takes constant time for each byte.
    if (first > 0 && startOf(0) >= bytes()) {
      moveTo(buffer, starts);
    }
  }

  /** Gives up its room if that is mostly unused. */
  void trim() {
    if (buffer.array().length > KEPT_BYTES + 8L * bytes()) {
      moveTo(new Output(4 * bytes()), new int[LEAST_PARCELS + 2 * count]);
    }
  }

  private void moveTo(Output newBuffer, int[] newStarts) {
    int from = startOf(0);
    int length = bytes();
    for (int i = 0; i < count; i++) {
      newStarts[i] = starts[first + i] - from;
    }
    byte[] old = buffer.array();
    buffer = newBuffer.clear().raw(old, from, length);
    starts = newStarts;
    first = 0;
  }
}
