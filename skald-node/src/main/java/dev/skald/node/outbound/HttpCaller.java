package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.node.http.HeadParser;
import dev.skald.node.http.SpareBuffer;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.loop.Reactor;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * One loop's HTTP client. A service gets to process each request at most once. One that it can't
 * have processed fails with {@link dev.skald.core.port.NotSentException}.
 */
final class HttpCaller {
  private static final int IDLE_SECONDS = 30;
  private static final long MOST_SPILLED_BYTES = 4L << 30;

  /** Finds a name's addresses. It may block. */
  interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  /** Services share no connections, since each may have its own proxy and certificate. */
  private record PoolKey(String service, Origin origin) {}

  final Reactor loop;
  final AnswerBudget answers;
  final HeadParser heads = new HeadParser();
  final SpareBuffer spareBuffer;

  private final TimeOuts timeOuts;
  private final int maxConnections;
  private final Resolver resolver;
  private final Map<String, String> environment;
  private final Map<PoolKey, Pool> pools = new HashMap<>();
  private final Map<String, Integer> poolsByService = new HashMap<>();

  /** The pools in which requests may be waiting. */
  private final Set<Pool> wanting = new LinkedHashSet<>();

  /** Those that are open or being opened, in all pools. */
  int connections;

  private long seconds;
  private boolean serving;
  private Set<String> multiplexing = new HashSet<>();
  private volatile boolean shortOfConnections;

  /**
   * Requests that would need more than {@code maxConnections} wait for their turn.
   *
   * @param answerBytes see {@link AnswerBudget}
   * @param folder where answers go that don't fit in that
   */
  HttpCaller(Reactor loop, int maxConnections, long answerBytes, Path folder) {
    this(loop, maxConnections, answerBytes, folder, InetAddress::getAllByName, System.getenv());
  }

  HttpCaller(
      Reactor loop,
      int maxConnections,
      long answerBytes,
      Path folder,
      Resolver resolver,
      Map<String, String> environment) {
    this.loop = loop;
    answers = new AnswerBudget(answerBytes, new SpillFile(folder, MOST_SPILLED_BYTES), loop);
    spareBuffer = new SpareBuffer(loop);
    timeOuts = new TimeOuts(loop);
    this.maxConnections = maxConnections;
    this.resolver = resolver;
    this.environment = environment;
    loop.every(1000, this::sweep);
  }

  CompletionStage<Http.Response> send(
      Service<?> service, Http.Request request, long timeoutMillis) {
    return send(service, request, timeoutMillis, Long.MAX_VALUE);
  }

  CompletionStage<Http.Response> send(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy) {
    return send(service, request, timeoutMillis, sendBy, loop);
  }

  /**
   * Safe in the application's code, which may be abandoned: it only adds a task to a loop.
   *
   * @param sendBy the last moment at which it may leave, in milliseconds of {@link System#nanoTime}
   * @param asker the loop on which the stage completes
   */
  CompletionStage<Http.Response> send(
      Service<?> service, Http.Request request, long timeoutMillis, long sendBy, Reactor asker) {
    try {
      OutboundRequest outbound =
          new OutboundRequest(request, sendBy, asker.equals(loop) ? Runnable::run : asker);
      if (!LoopThread.callerIsAbandoned()) {
        loop.execute(() -> start(service, outbound, timeoutMillis));
      }
      return outbound.outcome;
    } catch (RuntimeException e) {
      CompletableFuture<Http.Response> failed = new CompletableFuture<>();
      asker.execute(() -> failed.completeExceptionally(OutboundRequest.notSent(e)));
      return failed;
    }
  }

  private void start(Service<?> service, OutboundRequest request, long timeoutMillis) {
    Pool pool;
    try {
      pool =
          pools.computeIfAbsent(
              new PoolKey(service.name(), request.origin), key -> newPool(service, key.origin));
    } catch (IllegalArgumentException badProxy) {
      request.fail(badProxy);
      return;
    }
    pool.add(request);
    request.timer = timeOuts.after(timeoutMillis, () -> pool.timeOut(request, timeoutMillis));
    pool.serveOneSoon();
  }

  private Pool newPool(Service<?> service, Origin origin) {
    Proxy proxy =
        service.proxy() != null
            ? Proxy.of(service.proxy())
            : Proxy.fromEnvironment(origin, environment);
    String host = proxy == null ? origin.host() : proxy.address().host();
    poolsByService.merge(service.name(), 1, Integer::sum);
    return new Pool(
        this,
        service.name(),
        origin,
        proxy,
        () ->
            new Pool.Route(
                List.of(resolver.resolve(host)),
                origin.tls() ? TlsContexts.of(service.tls()) : List.of()));
  }

  /** Has it keep the names of the services that speak HTTP/2 in this set. */
  void noteMultiplexingIn(Set<String> services) {
    multiplexing = services;
  }

  void opened(ServiceConnection connection) {
    if (connection instanceof Http2Connection) {
      multiplexing.add(connection.pool.service);
    } else {
      multiplexing.remove(connection.pool.service);
    }
  }

  /** Whether it has lately had all the connections that it may. Any thread may ask. */
  boolean isShortOfConnections() {
    return shortOfConnections;
  }

  /** The monotonic clock. */
  static long millis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  /** A coarse clock, for idle connections and look-ups. */
  long seconds() {
    return seconds;
  }

  /** A request waits in that pool for a connection. */
  void wants(Pool pool) {
    wanting.add(pool);
  }

  void serveSoon() {
    if (!serving) {
      serving = true;
      loop.atEndOfRound(
          () -> {
            serving = false;
            for (Pool pool : List.copyOf(wanting)) {
              pool.serve();
              if (!pool.hasWaiting()) {
                wanting.remove(pool);
              }
            }
          });
    }
  }

  /** With several services, one that hangs can't take the connections of the others. */
  boolean mayConnect(Pool pool) {
    if (connections < maxConnections || pool.connections() == 0) {
      return true;
    }
    shortOfConnections = true;
    // A quarter more is shared among the services, and each one's part among its hosts.
    int hosts = poolsByService.getOrDefault(pool.service, 1);
    return pool.connections() < maxConnections / 4 / Math.max(1, poolsByService.size()) / hosts;
  }

  private void sweep() {
    seconds++;
    shortOfConnections = false;
    int idleSeconds = Math.max(connections, pools.size()) < maxConnections ? IDLE_SECONDS : 1;
    serveSoon();
    pools.values().removeIf(pool -> pool.closeIdle(idleSeconds));
    poolsByService.clear();
    pools.values().forEach(pool -> poolsByService.merge(pool.service, 1, Integer::sum));
  }
}
