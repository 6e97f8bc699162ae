package dev.skald.core.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that says how far the log went when it was last at rest. Without it, a log whose end has
 * been zeroed, or whose last files are gone, would look like one that had never been longer. It is
 * only ever a lower bound, so a mark that is old, torn or missing does no harm.
 */
final class EndMark {
  private static final Logger LOG = LoggerFactory.getLogger(EndMark.class);
  private static final String NAME = "end";

  private final Disk disk;
  private final ByteBuffer block;

  EndMark(Disk disk) {
    this.disk = disk;
    block = disk.allocate(disk.blockSize());
  }

  static LogFormat.@Nullable End read(Disk disk) throws IOException {
    if (!disk.list().contains(NAME)) {
      return null;
    }
    Disk.File file = disk.open(NAME);
    try {
      return LogFormat.end(file.read(0, disk.blockSize()));
    } finally {
      file.close();
    }
  }

  /** For a log that has been cut, and goes on from there. */
  static void delete(Disk disk) throws IOException {
    disk.delete(NAME);
  }

  /** Takes the segment's frames to be durable. */
  void save(Segment newest) {
    LogFormat.putEnd(block, new LogFormat.End(newest.sequence, newest.end), disk.blockSize());
    try {
      Disk.File file = disk.open(NAME);
      try {
        file.write(0, block);
        file.sync();
      } finally {
        file.close();
      }
    } catch (IOException e) {
      LOG.debug("The log's end was not marked, which loses nothing", e);
    }
  }
}
