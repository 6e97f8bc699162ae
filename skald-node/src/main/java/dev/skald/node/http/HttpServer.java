package dev.skald.node.http;

import dev.skald.node.loop.Reactor;
import dev.skald.node.loop.Sockets;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1 and HTTP/2, on several loops. */
public final class HttpServer {
  /**
   * What clients may take, all together.
   *
   * @param memory the bytes of requests and answers that may be under way
   * @param transferSeconds how long a client may take to send a body, or to read an answer
   */
  public record Limits(int connections, long memory, int transferSeconds, long idleSeconds) {
    /**
     * Longer than common load balancers keep an idle connection, which is up to an hour. If the
     * node closed it first, a request that was just setting out on it would fail.
     */
    public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(65);

    public static Limits of(int connections, long memory) {
      return of(connections, memory, IDLE_TIMEOUT);
    }

    public static Limits of(int connections, long memory, Duration idleTimeout) {
      return new Limits(connections, memory, 30, idleTimeout.toSeconds());
    }

    /** How many watches leave other requests half of the connections, and most of the memory. */
    public int watchers() {
      return (int) Math.min(connections / 2, memory / 4096);
    }

    Limits dividedBy(int loops) {
      return new Limits(
          Math.ceilDiv(connections, loops), memory / loops, transferSeconds, idleSeconds);
    }
  }

  /** Beyond this many connections that wait for a loop or for room, the rest wait in the kernel. */
  private static final int MAX_UNDECIDED = 64;

  private final List<Connections> perLoop;
  private final ConnectionBalancer balancer;
  private final AtomicInteger undecided = new AtomicInteger();
  private volatile @Nullable Channel listener;

  /**
   * @param loops one for each equal share of the limits. The first listens.
   * @param dedicated whether a loop has no other work
   */
  public HttpServer(
      List<Reactor> loops,
      Predicate<Reactor> dedicated,
      Function<Reactor, Router> routers,
      @Nullable SslContext tls,
      Limits limits) {
    Limits each = limits.dividedBy(loops.size());
    perLoop =
        loops.stream()
            .map(loop -> new Connections(loop, routers.apply(loop), tls, each, this::decided))
            .toList();
    balancer = new ConnectionBalancer(perLoop, dedicated);
  }

  /** Starts serving, and returns the port. */
  public int listen(InetSocketAddress address) throws IOException {
    listener = Sockets.listen(perLoop.getFirst().loop, address, this::deal);
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /**
   * Takes no more connections. It ends each HTTP/1.1 connection after its next answer, and tells
   * the clients of the others to leave.
   */
  public void drain() {
    Channel open = listener;
    if (open != null) {
      open.close();
    }
    onEveryLoop(Connections::drain);
  }

  /** Answers the HTTP requests that are still open with 503, since their outcome is unknown. */
  public void giveUp() {
    onEveryLoop(Connections::giveUp);
  }

  private void onEveryLoop(Consumer<Connections> work) {
    perLoop.stream()
        .map(each -> each.loop.submit(() -> work.accept(each)))
        .toList()
        .forEach(told -> told.awaitUninterruptibly(1000));
  }

  /** Whether, after {@link #drain}, stopping would cut nobody off. */
  public boolean drained() {
    return openRequests() == 0 && perLoop.stream().allMatch(each -> each.closing.get() == 0);
  }

  /** Allows no more than {@code most} connections, even if the limits do. */
  public void limitConnections(int most) {
    int share = Math.ceilDiv(most, perLoop.size());
    perLoop.forEach(each -> each.maxCount = Math.min(share, each.limits.connections()));
  }

  public int connections() {
    return perLoop.stream().mapToInt(each -> each.count.get()).sum();
  }

  /** The requests that have begun, and whose answers are not yet sent. */
  public int openRequests() {
    return perLoop.stream().mapToInt(each -> each.openRequests.get()).sum();
  }

  private void deal(Channel channel) {
    if (undecided.incrementAndGet() >= MAX_UNDECIDED) {
      throttle();
    }
    balancer.next().offer(channel);
  }

  private void decided() {
    if (undecided.decrementAndGet() == MAX_UNDECIDED - 1) {
      perLoop.getFirst().loop.execute(this::throttle);
    }
  }

  /** Runs on the listener's loop. */
  private void throttle() {
    Channel open = listener;
    if (open != null && open.isOpen()) {
      open.config().setAutoRead(undecided.get() < MAX_UNDECIDED);
    }
  }
}
