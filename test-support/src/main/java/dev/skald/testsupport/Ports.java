package dev.skald.testsupport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Ports for the processes that tests start. -Dports.from and -Dports.to narrow the range. */
public final class Ports {
  private static final int IN_ROW = 64;
  private static final int FIRST_ROW =
      Math.ceilDiv(Integer.getInteger("ports.from", 15_000), IN_ROW);
  private static final int END_ROW = Integer.getInteger("ports.to", 32_000) / IN_ROW;
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private Ports() {}

  /**
   * The first of 63 free ports, below those that the kernel hands out. Tests run side by side in
   * several JVMs, so this one claims the row by listening on the port after it until it exits.
   */
  public static synchronized int freeRow() {
    while (true) {
      int base = IN_ROW * ThreadLocalRandom.current().nextInt(FIRST_ROW, END_ROW);
      int last = base + IN_ROW - 1;
      try {
        CLAIMS.add(new ServerSocket(last, 1, InetAddress.getLoopbackAddress()));
      } catch (IOException claimed) {
        continue;
      }
      if (IntStream.range(base, last).allMatch(Ports::isFree)) {
        return base;
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
