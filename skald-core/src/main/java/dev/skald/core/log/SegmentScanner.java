package dev.skald.core.log;

import dev.skald.core.wire.Bytes;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Goes through a segment's frames from the first. */
final class SegmentScanner {
  private static final int MOST_READ_AHEAD = 2 << 20;

  private final Segment segment;
  private final int block;
  private byte[] window = Bytes.EMPTY;
  private int windowStart;
  private int offset;

  SegmentScanner(Segment segment, int block) {
    this.segment = segment;
    this.block = block;
    this.offset = block;
  }

  /** Where the frames given so far end. */
  int offset() {
    return offset;
  }

  /** Gives the next frame's records, or null if no sound frame comes next. */
  @Nullable List<Write> next() throws IOException {
    int length = lengthAt(offset);
    if (length < 0) {
      return null;
    }
    int at = load(offset, length);
    List<Write> writes = LogFormat.frame(window, at, segment.salt, offset);
    if (writes != null) {
      offset += LogFormat.roundUp(length, block);
    }
    return writes;
  }

  /**
   * Whether any frame starts beyond the one that {@link #next} refused. That proves damage rather
   * than a torn write, because a frame is written only once the one before it is durable.
   */
  boolean findsLaterFrame() throws IOException {
    long size = Math.min(segment.file.size(), Integer.MAX_VALUE - MOST_READ_AHEAD);
    for (int later = offset + block; later < size; later += block) {
      if (lengthAt(later) >= 0) {
        return true;
      }
    }
    return false;
  }

  private int lengthAt(int from) throws IOException {
    int at = load(from, LogFormat.FRAME_HEADER);
    return LogFormat.frameLength(window, at, segment.salt, from);
  }

  /** Brings a range into the window, and returns where it starts there. */
  private int load(int from, int length) throws IOException {
    if (from < windowStart || (long) from + length > windowStart + window.length) {
      int readAhead = Math.clamp(4L * window.length, block, MOST_READ_AHEAD);
      window = segment.file.read(from, Math.max(length, readAhead));
      windowStart = from;
    }
    return from - windowStart;
  }
}
