package dev.skald.node.loop;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Grows the process's table of open files ahead of need. Linux doubles it on demand, and each time
 * stops every thread that opens a socket for about 25 ms, which would be in the first burst of
 * load.
 */
public final class FileTable {
  /** One past a power of two, so that the table then has room for twice as many. */
  private static final int FILES = 8193;

  private FileTable() {}

  /** Starts growing it, on a thread of its own. */
  public static void growSoon() {
    Thread.ofPlatform().name("skald-file-table").daemon().start(FileTable::grow);
  }

  private static void grow() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : 0;
    List<SocketChannel> held = new ArrayList<>();
    try {
      try {
        while (held.size() < Math.min(FILES, limit / 2)) {
          held.add(SocketChannel.open());
        }
      } finally {
        for (SocketChannel socket : held) {
          socket.close();
        }
      }
    } catch (IOException shortOfFiles) {
      LoggerFactory.getLogger(FileTable.class)
          .debug("The file table will grow on demand", shortOfFiles);
    }
  }
}
