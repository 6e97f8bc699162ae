package dev.skald.core.log;

import java.io.IOException;

/** One file of the log. What changes in it is guarded by the {@link SegmentCatalog}. */
final class Segment {
  static final String SUFFIX = ".log";

  /** Each entry counts for at least this much of the allowance, which bounds the index. */
  private static final int LEAST_ENTRY_WEIGHT = 512;

  final Disk.File file;
  final long sequence;
  final long salt;

  /** When to move on to the next segment. A large frame may go past it. */
  final int capacity;

  private final boolean sized;

  /** Where the synced frames end. */
  int end;

  int entries;

  Segment(Disk.File file, LogFormat.Header header, int end) {
    this.file = file;
    this.sequence = header.sequence();
    this.salt = header.salt();
    this.capacity = header.capacity();
    this.sized = header.sized();
    this.end = end;
  }

  static String name(long sequence) {
    String digits = Long.toString(sequence);
    return "0".repeat(Math.max(0, 12 - digits.length())) + digits + SUFFIX;
  }

  String name() {
    return name(sequence);
  }

  /** Whether the file is shorter than it was made. */
  boolean isCut() throws IOException {
    return sized && file.size() < capacity;
  }

  long weight() {
    return Math.max(Math.max(capacity, end), (long) entries * LEAST_ENTRY_WEIGHT);
  }
}
