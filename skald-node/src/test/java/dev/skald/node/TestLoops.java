package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.loop.Reactor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** Loops without a core. Closing them fails the test if anything was thrown on one. */
public final class TestLoops implements AutoCloseable {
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

  /** The first of forty ports that are free just now. */
  public static int freePorts() {
    while (true) {
      int base = ThreadLocalRandom.current().nextInt(15_000, 29_000);
      if (IntStream.range(base, base + 40).allMatch(TestLoops::isFree)) {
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
