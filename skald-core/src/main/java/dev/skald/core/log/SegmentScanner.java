package dev.skald.core.log;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through segments' frames. It reuses one buffer, because a process that has just started
 * takes a page fault for all that it allocates.
 */
final class SegmentScanner {
  private final Segment segment;
  private final int block;
  private byte[] window;
  private int windowStart;
  private int filled;
  private int offset;

  /** {@code buffer} sets how far it reads ahead. No other scanner may use that meanwhile. */
  SegmentScanner(Segment segment, int block, byte[] buffer) {
    this.segment = segment;
    this.block = block;
    offset = block;
    window = buffer;
  }

  /** Where the frames given so far end. */
  int offset() {
    return offset;
  }

  /** Gives the next frame's records, or null if no sound frame comes next. */
  @Nullable List<Write> next() throws IOException {
    int length = loadFrame();
    List<Write> writes =
        length < 0 ? null : LogFormat.frame(window, offset - windowStart, segment.salt, offset);
    if (writes != null) {
      offset += LogFormat.roundUp(length, block);
    }
    return writes;
  }

  /** As {@link #next}, but only says whether the frame was sound. */
  boolean skip() throws IOException {
    int length = loadFrame();
    if (length < 0
        || !LogFormat.checkFrame(window, offset - windowStart, segment.salt, offset, at -> {})) {
      return false;
    }
    offset += LogFormat.roundUp(length, block);
    return true;
  }

  /**
   * Whether any frame starts beyond the one that {@link #next} refused. That proves damage rather
   * than a torn write, because a frame is written only once the one before it is durable.
   */
  boolean findsLaterFrame() throws IOException {
    long size = Math.min(segment.file.size(), Integer.MAX_VALUE - block);
    for (int later = offset + block; later < size; later += block) {
      if (lengthAt(later) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Brings the next frame into the window, and gives its length, or -1 if there is none. */
  private int loadFrame() throws IOException {
    int length = lengthAt(offset);
    return length >= 0 && load(offset, length) ? length : -1;
  }

  private int lengthAt(int from) throws IOException {
    return load(from, LogFormat.FRAME_HEADER)
        ? LogFormat.frameLength(window, from - windowStart, segment.salt, from)
        : -1;
  }

  /** Brings a range into the window, unless the file ends first. */
  private boolean load(int from, int length) throws IOException {
    if (from >= windowStart && (long) from + length <= (long) windowStart + filled) {
      return true;
    }
    if (length > window.length) {
      window = new byte[length];
    }
    windowStart = from;
    filled =
        segment.file.read(from, window, Math.clamp(4L * filled + block, length, window.length));
    return length <= filled;
  }
}
