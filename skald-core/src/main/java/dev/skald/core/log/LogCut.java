package dev.skald.core.log;

import java.io.IOException;
import java.util.List;

/**
 * The end of a log that damage has cost. Its files are the evidence of the loss, and the next
 * segment's opening is what marks the replicas as rebuilding. So before the files are set aside,
 * the {@link EndMark} is made to name that opening: every start finds the loss until it has been
 * written.
 *
 * @param damage describes what was found
 * @param next the sequence number of the segment with which the log goes on
 * @param beyond the segments that follow those kept, in order
 * @param unused those of them that were never written to
 */
record LogCut(String damage, long next, List<String> beyond, List<String> unused) {
  static final String SET_ASIDE = ".damaged";

  /** Must succeed before a segment is made or trimmed. It may be repeated after a failure. */
  void carryOut(Disk disk) throws IOException {
    EndMark.replace(disk, new LogFormat.End(next, 0));
    for (String name : beyond.reversed()) {
      if (!disk.list().contains(name)) {
        continue;
      }
      if (unused.contains(name)) {
        SegmentPool.retire(disk, name);
      } else {
        disk.rename(name, name + SET_ASIDE);
      }
    }
  }
}
