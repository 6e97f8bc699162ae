package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.loop.Reactor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** Loops without a core. Closing them fails the test if anything was thrown on one. */
public final class TestLoops implements AutoCloseable {
  private static final int PORTS_IN_ROW = 64;
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();
  public static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  public final List<Throwable> failures = new CopyOnWriteArrayList<>();
  public final List<Reactor> all;

  public TestLoops(int count) {
    all = IntStream.range(0, count).mapToObj(i -> new Reactor(i, failures::add)).toList();
  }

  public Reactor first() {
    return all.getFirst();
  }

  public TestLoops start() {
    return start(loop -> {});
  }

  public TestLoops start(IntConsumer flush) {
    for (Reactor loop : all) {
      loop.start(
          new Reactor.Job() {
            @Override
            public boolean work() {
              return false;
            }

            @Override
            public void flush() {
              flush.accept(loop.index());
            }

            @Override
            public Runnable abandonTurn() {
              return () -> {};
            }
          });
    }
    return this;
  }

  @Override
  public void close() {
    all.forEach(Reactor::shutdownGracefully);
    all.forEach(loop -> loop.terminationFuture().awaitUninterruptibly());
    assertThat(failures).isEmpty();
  }

  public static void eventually(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(assertion);
  }

  /**
   * The first of 63 free ports, below those that the kernel hands out. Tests run side by side in
   * several JVMs, so this one claims the row by listening on the port after it until it exits.
   */
  public static synchronized int freePorts() {
    while (true) {
      int base = PORTS_IN_ROW * ThreadLocalRandom.current().nextInt(235, 500);
      int last = base + PORTS_IN_ROW - 1;
      try {
        CLAIMS.add(new ServerSocket(last, 1, LOOPBACK));
      } catch (IOException claimed) {
        continue;
      }
      if (IntStream.range(base, last).allMatch(TestLoops::isFree)) {
        return base;
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(LOOPBACK, port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
