package dev.skald.node.loop;

import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import dev.skald.node.thread.LibC;
import org.slf4j.LoggerFactory;

/**
 * Grows the process's table of open files ahead of need. Linux doubles it on demand, and each time
 * stops every thread that opens a socket for about 25 ms, which would be in the first burst of
 * load.
 */
public final class FileTable {
  /** A table that holds this descriptor has room for twice as many. */
  private static final int DESCRIPTOR = 8192;

  private static final int STANDARD_ERROR = 2;
  private static final int F_DUPFD_CLOEXEC = 1030;

  private FileTable() {}

  /** Starts growing it, on a thread of its own. */
  public static void growSoon() {
    Thread.ofPlatform().name("skald-file-table").daemon().start(FileTable::grow);
  }

  static void grow() {
    try {
      if (Platform.isLinux()) {
        LibC.call("close", LibC.call("fcntl", STANDARD_ERROR, F_DUPFD_CLOEXEC, DESCRIPTOR));
      }
    } catch (LastErrorException | LinkageError e) {
      LoggerFactory.getLogger(FileTable.class).debug("The file table will grow on demand", e);
    }
  }
}
