package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.loop.Reactor;
import dev.skald.node.loop.Sockets;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One loop's HTTP/1.1 client. It sends each request at most once, on the connection that was used
 * last, so that spare connections fall idle and close.
 */
public final class HttpCaller {
  private static final int IDLE_SECONDS = 30;
  private static final int LOOK_UP_SECONDS = 30;

  private final Reactor loop;
  private final int maxConnections;
  private final Callable<SslContext> tlsSource;
  private final Map<Origin, Pool> pools = new HashMap<>();
  private int connections;
  private long seconds;
  private boolean serving;

  /** Trusts the JVM's trust store. Calls beyond {@code maxConnections} wait for their turn. */
  public HttpCaller(Reactor loop, int maxConnections) {
    this(loop, maxConnections, SystemTrust::context);
  }

  HttpCaller(Reactor loop, int maxConnections, Callable<SslContext> tlsSource) {
    this.loop = loop;
    this.maxConnections = maxConnections;
    this.tlsSource = tlsSource;
    loop.every(1000, this::sweep);
  }

  /** Safe in the application's code, which may be abandoned: it only adds a task to the loop. */
  public CompletionStage<Http.Response> send(Http.Request request, long timeoutMillis) {
    try {
      Call call = new Call(request);
      if (!LoopThread.callerIsAbandoned()) {
        loop.execute(() -> start(call, timeoutMillis));
      }
      return call.outcome;
    } catch (RuntimeException e) {
      CompletableFuture<Http.Response> failed = new CompletableFuture<>();
      loop.execute(() -> failed.completeExceptionally(e));
      return failed;
    }
  }

  private void start(Call call, long timeoutMillis) {
    Pool pool = pools.computeIfAbsent(call.origin, Pool::new);
    pool.usedAt = seconds;
    pool.waiting.add(call);
    call.timer =
        loop.after(
            timeoutMillis,
            () -> {
              pool.waiting.remove(call);
              call.fail(
                  new TimeoutException(
                      call.origin + " did not answer in " + timeoutMillis + " ms"));
            });
    loop.atEndOfRound(pool::serveOne);
  }

  private void serveSoon() {
    if (!serving) {
      serving = true;
      loop.atEndOfRound(
          () -> {
            serving = false;
            pools.values().forEach(Pool::serve);
          });
    }
  }

  /** With several services, one that hangs can't take the connections of the others. */
  private boolean mayConnect(Pool pool) {
    return connections < maxConnections
        || pool.open < Math.max(1, maxConnections / 4 / pools.size());
  }

  private void sweep() {
    seconds++;
    for (Pool pool : pools.values()) {
      int patience = connections < maxConnections ? IDLE_SECONDS : 1;
      while (!pool.idle.isEmpty() && seconds - pool.idle.getFirst().idleSince > patience) {
        pool.idle.removeFirst().close();
      }
    }
    pools.values().removeIf(p -> p.open == 0 && p.waiting.isEmpty() && seconds - p.usedAt > 60);
  }

  /** Where an origin is, and how to speak to it. Finding out may block. */
  private record Route(List<InetAddress> addresses, @Nullable SslContext tls) {}

  private final class Pool {
    final Origin origin;
    final Deque<ServiceConnection> idle = new ArrayDeque<>();
    final Set<Call> waiting = new LinkedHashSet<>();
    int open;
    long usedAt;
    private @Nullable Route route;
    private long lookedUpAt;
    private boolean lookingUp;
    private int preferred;

    Pool(Origin origin) {
      this.origin = origin;
    }

    void serve() {
      while (serveOne()) {}
    }

    /** Sends the first waiting call, or opens a connection for it, and says whether it could. */
    boolean serveOne() {
      if (waiting.isEmpty()) {
        return false;
      }
      for (ServiceConnection ready; (ready = idle.pollLast()) != null; ) {
        if (ready.isOpen()) {
          ready.send(takeWaiting());
          return true;
        }
      }
      if (route == null || seconds - lookedUpAt > LOOK_UP_SECONDS) {
        lookUp();
      }
      if (route == null || !mayConnect(this)) {
        return false;
      }
      connect(takeWaiting(), route, preferred, route.addresses.size());
      return true;
    }

    private Call takeWaiting() {
      Call first = waiting.iterator().next();
      waiting.remove(first);
      return first;
    }

    private void lookUp() {
      if (lookingUp) {
        return;
      }
      lookingUp = true;
      Callable<Route> find =
          () ->
              new Route(
                  List.of(InetAddress.getAllByName(origin.host())),
                  origin.tls() ? tlsSource.call() : null);
      Blocking.run(loop, find, LOOK_UP_SECONDS * 1000L)
          .whenComplete(
              (found, failure) -> {
                lookingUp = false;
                lookedUpAt = seconds;
                route = found != null ? found : route;
                while (route == null && !waiting.isEmpty()) {
                  takeWaiting().fail(failure);
                }
                serveSoon();
              });
    }

    /** Tries each address in turn. That is no retry, since nothing has been sent. */
    private void connect(Call call, Route to, int choice, int tries) {
      ServiceConnection connection = new ServiceConnection(origin, this::release);
      InetAddress address = to.addresses.get(choice % to.addresses.size());
      ChannelFuture connecting =
          Sockets.connect(
              loop, new InetSocketAddress(address, origin.port()), handlers(connection, to));
      if (!connecting.channel().isRegistered()) { // The process is out of files.
        call.fail(new IOException("Can't open a socket", connecting.cause()));
        return;
      }
      call.channel = connecting.channel();
      open++;
      connections++;
      connecting
          .channel()
          .closeFuture()
          .addListener(
              closed -> {
                open--;
                connections--;
                serveSoon();
              });
      connecting.addListener(
          done -> {
            if (done.isSuccess()) {
              connection.send(call);
              return;
            }
            preferred = (choice + 1) % to.addresses.size();
            if (tries > 1 && !call.outcome.isDone()) {
              connect(call, to, choice + 1, tries - 1);
            } else {
              call.fail(done.cause());
            }
          });
    }

    private ChannelHandler[] handlers(ServiceConnection connection, Route to) {
      List<ChannelHandler> handlers = new ArrayList<>();
      if (to.tls != null) {
        handlers.add(to.tls.newHandler(ByteBufAllocator.DEFAULT, origin.host(), origin.port()));
      }
      handlers.add(connection.newDecoder());
      handlers.add(connection);
      return handlers.toArray(ChannelHandler[]::new);
    }

    private void release(ServiceConnection connection) {
      connection.idleSince = seconds;
      idle.addLast(connection);
      if (!waiting.isEmpty()) {
        loop.atEndOfRound(this::serveOne);
      }
    }
  }

  /** Loaded on first use, off the loops. */
  private static final class SystemTrust {
    private static @Nullable SslContext context;

    static synchronized SslContext context() throws IOException {
      if (context == null) {
        context = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS").build();
      }
      return context;
    }
  }
}
