package dev.skald.node.peer;

import static dev.skald.node.TestLoops.LOOPBACK;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes connections on to a port, and can make them hang with neither end being told. */
final class Relay implements AutoCloseable {
  /** While set, nothing passes. */
  volatile boolean paused;

  private final ServerSocket listener = new ServerSocket(0, 50, LOOPBACK);
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger generation = new AtomicInteger();

  Relay(int target) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket near = listener.accept();
              Socket far = new Socket(LOOPBACK, target);
              sockets.addAll(List.of(near, far));
              int born = generation.get();
              Thread.startVirtualThread(() -> pump(near, far, born));
              Thread.startVirtualThread(() -> pump(far, near, born));
            }
          } catch (IOException closed) {
            // The test is over.
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Connections made so far stay silent for good, and new ones work. */
  void forgetConnections() {
    generation.incrementAndGet();
    paused = false;
  }

  private void pump(Socket from, Socket to, int born) {
    byte[] buffer = new byte[16 << 10];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        while (paused) {
          Thread.sleep(5);
        }
        if (born != generation.get()) {
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException closed) {
      // One end has gone, and the other is not told.
    }
  }

  @Override
  public void close() throws IOException {
    paused = false;
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
