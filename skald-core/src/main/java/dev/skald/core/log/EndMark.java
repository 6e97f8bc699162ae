package dev.skald.core.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that says how far the log went when it was last at rest. Without it, a log whose end has
 * been zeroed, or whose last files are gone, would look like one that had never been longer. It is
 * only a lower bound, so a mark that is old, torn or missing raises no false alarm. After a {@link
 * LogCut} it says how far the log must go before the loss is on record.
 */
final class EndMark {
  private static final Logger LOG = LoggerFactory.getLogger(EndMark.class);
  private static final String NAME = "end";
  private static final String DRAFT = "end.new";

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

  /** Unlike {@link #save}, it leaves either the old mark or the new, and never a torn one. */
  static void replace(Disk disk, LogFormat.End end) throws IOException {
    new EndMark(disk).write(DRAFT, end);
    disk.rename(DRAFT, NAME);
  }

  /** Takes the segment's frames to be durable. */
  void save(Segment newest) {
    try {
      write(NAME, new LogFormat.End(newest.sequence, newest.end));
    } catch (IOException e) {
      LOG.debug("The log's end was not marked, which loses nothing", e);
    }
  }

  private void write(String name, LogFormat.End end) throws IOException {
    LogFormat.putEnd(block, end, disk.blockSize());
    Disk.File file = disk.open(name);
    try {
      file.write(0, block);
      file.sync();
    } finally {
      file.close();
    }
  }
}
