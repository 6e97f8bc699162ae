package dev.skald.core.relay;

import dev.skald.core.routing.Frames;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.List;

/** Frames that share one step of their way, being gathered into a frame of their own. */
final class Bundle {
  /** The largest frame that fits, beside what a bundle may already hold. */
  static final int MAX_ENTRY_BYTES = Frames.MAX_BYTES - (1 << 20);

  private static final int HEADER_BYTES = 1 + Integer.BYTES + 1;
  private static final int FULL_BYTES = 64 << 10;
  private static final int KEPT_BYTES = 4 * FULL_BYTES;

  /**
   * A frame on its way from {@code origin} to {@code destination}.
   *
   * @param relays how many more nodes it may visit in between
   */
  record Entry(int origin, int destination, int relays, byte[] frame) {
    static Entry read(Input in) {
      Entry entry = new Entry(in.varint(), in.varint(), in.u8(), in.bytes());
      if (!Frames.kind(new Input(entry.frame)).relayed()) {
        throw new MalformedException("a bundle holds a frame that is never relayed");
      }
      return entry;
    }

    Entry relayed() {
      return new Entry(origin, destination, relays - 1, frame);
    }
  }

  private Output entries = new Output(64);

  /** What is in a frame that {@link #take} made. */
  static List<Entry> entriesOf(byte[] frame) {
    Input in = new Input(frame, HEADER_BYTES, frame.length);
    List<Entry> all = new ArrayList<>();
    while (in.remaining() > 0) {
      all.add(Entry.read(in));
    }
    return all;
  }

  void add(Entry entry) {
    entries.varint(entry.origin).varint(entry.destination).u8(entry.relays).bytes(entry.frame);
  }

  boolean isEmpty() {
    return entries.size() == 0;
  }

  boolean isFull() {
    return entries.size() >= FULL_BYTES;
  }

  /** Empties it into a frame for {@code loop}. A {@code ping} asks for a pong. */
  byte[] take(int loop, boolean ping) {
    byte[] frame =
        Frames.start(Frames.Kind.BUNDLE, loop, entries.size())
            .bool(ping)
            .raw(entries.array(), 0, entries.size())
            .toBytes();
    entries = entries.size() > KEPT_BYTES ? new Output(64) : entries.clear();
    return frame;
  }
}
