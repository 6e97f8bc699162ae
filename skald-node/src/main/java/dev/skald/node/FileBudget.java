package dev.skald.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.skald.node.http.HttpServer;
import java.lang.management.ManagementFactory;

/** Keeps clients' connections from taking the open files that stores, peers and calls need. */
final class FileBudget {
  /** One part in this many of the process's limit is kept free for the others to grow into. */
  private static final int RESERVE = 4;

  private FileBudget() {}

  /** Sets the server's limit from what the process has open now. Call it every second or so. */
  static void apply(HttpServer server) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      long limit = unix.getMaxFileDescriptorCount();
      long open;
      try {
        open = unix.getOpenFileDescriptorCount();
      } catch (InternalError noFileLeftToCountWith) {
        open = limit;
      }
      server.limitConnections(forClients(limit, open - server.connections()));
    }
  }

  /** A few are always allowed, so that an operator can still reach a node that is short. */
  static int forClients(long limit, long usedByOthers) {
    return Math.clamp(limit - limit / RESERVE - usedByOthers, 16, Integer.MAX_VALUE);
  }
}
