package dev.skald.verify.cluster;

import dev.skald.verify.http.Pause;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A TCP relay for each ordered pair of nodes. A cut holds bytes back without closing anything, as a
 * network that drops packets does: neither end is told, and the old bytes arrive when it heals.
 */
public final class Network implements AutoCloseable {
  private final Set<Direction> cut = ConcurrentHashMap.newKeySet();
  private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
  private final LongAdder relayed = new LongAdder();

  private final ScheduledExecutorService delayLine =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private volatile long delayNanos;

  private record Direction(int from, int to) {}

  /** Opens the relay through which {@code from} reaches {@code to}, and gives its port. */
  int relay(int from, int to, int destinationPort) throws IOException {
    ServerSocket server = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    open.add(server);
    Thread.startVirtualThread(
        () -> {
          try (server) {
            while (true) {
              Socket caller = server.accept();
              Thread.startVirtualThread(() -> serve(caller, from, to, destinationPort));
            }
          } catch (IOException e) {
            open.remove(server);
          }
        });
    return server.getLocalPort();
  }

  private void serve(Socket caller, int from, int to, int destinationPort) {
    Direction out = new Direction(from, to);
    Direction back = new Direction(to, from);
    open.add(caller);
    awaitOpen(out);
    try {
      Socket callee = new Socket(InetAddress.getLoopbackAddress(), destinationPort);
      open.add(callee);
      Thread.startVirtualThread(() -> pump(callee, caller, back));
      pump(caller, callee, out);
    } catch (IOException e) {
      awaitOpen(back);
      shut(caller);
    }
  }

  private void pump(Socket source, Socket sink, Direction direction) {
    byte[] buffer = new byte[64 << 10];
    try {
      sink.setTcpNoDelay(true);
      InputStream in = source.getInputStream();
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        awaitOpen(direction);
        relayed.add(length);
        if (delayNanos == 0) {
          sink.getOutputStream().write(buffer, 0, length);
        } else {
          byte[] bytes = Arrays.copyOf(buffer, length);
          delayLine.schedule(() -> deliver(bytes, sink), delayNanos, TimeUnit.NANOSECONDS);
        }
      }
    } catch (IOException e) {
      shut(source);
    }
    awaitOpen(direction);
    shut(source);
    shut(sink);
  }

  private void deliver(byte[] bytes, Socket sink) {
    try {
      sink.getOutputStream().write(bytes);
    } catch (IOException e) {
      shut(sink);
    }
  }

  private void awaitOpen(Direction direction) {
    while (cut.contains(direction)) {
      Pause.seconds(0.01);
    }
  }

  private void shut(Closeable socket) {
    open.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Holds back all that {@code from} sends to {@code to}, whichever of them dialled. */
  public void cut(int from, int to) {
    if (relayed.sum() == 0) {
      throw new IllegalStateException("The nodes aren't using the relays, so a cut would be void");
    }
    cut.add(new Direction(from, to));
  }

  /** Holds all bytes for half that time. Call it once: a shorter time would reorder them. */
  public void addRoundTrip(Duration time) {
    delayNanos = time.toNanos() / 2;
  }

  public void heal() {
    cut.clear();
  }

  @Override
  public void close() {
    heal();
    open.forEach(this::shut);
    delayLine.shutdownNow();
  }
}
