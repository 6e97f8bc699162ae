package dev.skald.node.outbound;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections to one origin, and the requests that wait for one. It uses the connection
 * that was freed last, so that spare ones fall idle and close.
 */
final class Pool {
  /** How often a name in use is resolved again. The JVM's own cache may add to this. */
  private static final int LOOK_UP_SECONDS = 2;

  private static final long LOOK_UP_TIMEOUT_MILLIS = 30_000;

  /** After a time-out, a connection that has been silent for this long is presumed dead. */
  private static final long SILENT_MILLIS = 2000;

  /**
   * It may have so many dials under way, and more only while they succeed promptly. Beyond that it
   * makes one a second, or a service that can't accept connections would get a dial for each call.
   */
  private static final int LEAST_DIALS = 16;

  private static final long SLOW_DIAL_MILLIS = 1000;

  /** Where an origin is, and how to speak to it. Finding out may block. */
  record Route(List<InetAddress> addresses, List<SslContext> tls) {}

  private enum Protocol {
    UNKNOWN,
    HTTP_1,
    HTTP_2,
    /** An offer of HTTP/2 without TLS was false, as when a proxy passes on its server's. */
    ONLY_HTTP_1
  }

  final String service;
  final Origin origin;
  final @Nullable Proxy proxy;
  final HttpCaller caller;

  final RequestsPerConnection requestsPerConnection = new RequestsPerConnection();

  /** The value of the Host header. */
  final String authority;

  private final Callable<Route> finder;
  private final SequencedSet<OutboundRequest> waiting = new LinkedHashSet<>();
  private final Set<ServiceConnection> open = new HashSet<>();

  /** Those of the open connections that may have room, the most recently freed last. */
  private final SequencedSet<ServiceConnection> free = new LinkedHashSet<>();

  private @Nullable Route route;
  private Protocol protocol;

  /** Whether its last connection spoke HTTP/2. Silence then means that the service is slow. */
  private boolean spokeHttp2;

  private int dialing;
  private int mostDials = LEAST_DIALS;
  private long dialedAt;
  private int preferredAddress;

  /** Which of the route's TLS settings last made a connection. */
  private int preferredTls;

  private boolean lookingUp;
  private long lookedUpAt;
  private long usedAt;

  /** For how long the service last said that an idle HTTP/1.1 connection may be used. */
  private long reusableMillis = KeepAlive.NO_HINT;

  /** A connection takes requests only if it has heard from the service since this time. */
  private long trustedFrom = Long.MIN_VALUE;

  Pool(
      HttpCaller caller,
      String service,
      Origin origin,
      @Nullable Proxy proxy,
      Callable<Route> finder) {
    this.caller = caller;
    authority = origin.authority();
    this.service = service;
    this.origin = origin;
    this.proxy = proxy;
    this.finder = finder;
    protocol = origin.tls() ? Protocol.UNKNOWN : Protocol.HTTP_1;
  }

  /** What its sockets connect to. */
  Origin peer() {
    return proxy == null ? origin : proxy.address();
  }

  /** The proxy, if requests are addressed to it. */
  @Nullable Proxy forwarder() {
    return proxy != null && proxy.forwards(origin) ? proxy : null;
  }

  int connections() {
    return open.size() + dialing;
  }

  void add(OutboundRequest request) {
    usedAt = caller.seconds();
    waiting.add(request);
    caller.wants(this);
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /**
   * Gives a request up. A firewall or a dead host ends all connections at once and without a word,
   * so the retry must not try the others in turn, at a time-out each.
   */
  void timeOut(OutboundRequest request, long afterMillis) {
    if (!waiting.remove(request)) {
      long silent = Math.min(SILENT_MILLIS, afterMillis / 2);
      trustedFrom = Math.max(trustedFrom, HttpCaller.millis() - silent);
    }
    request.fail(new TimeoutException(origin + " did not answer in " + afterMillis + " ms"));
  }

  /** Holds for all of its connections, since one that has yet to be used has had no hint. */
  void keepAliveFor(long millis) {
    reusableMillis = millis;
  }

  /** Whether the service probably still has its end of the connection. */
  boolean trusts(ServiceConnection connection) {
    return connection.heardAt >= trustedFrom
        && (reusableMillis == KeepAlive.NO_HINT
            || connection instanceof Http2Connection
            || HttpCaller.millis() - connection.heardAt < reusableMillis);
  }

  /** A request on HTTP/1.1 takes a write of its own, for which the round's work must not wait. */
  void serveOneSoon() {
    if (protocol == Protocol.HTTP_2) {
      serveOne();
    } else {
      caller.loop.atEndOfRound(this::serveOne);
    }
  }

  void serve() {
    while (serveOne()) {}
  }

  /** Sends the first waiting request, or opens a connection, and says whether it could. */
  boolean serveOne() {
    if (waiting.isEmpty()) {
      return false;
    }
    if (route == null || caller.seconds() - lookedUpAt > LOOK_UP_SECONDS) {
      lookUp();
    }
    while (!free.isEmpty()) {
      ServiceConnection connection = free.getLast();
      if (connection.hasRoom()) {
        connection.usedAt = caller.seconds();
        connection.send(waiting.removeFirst());
        return true;
      }
      free.removeLast().closeIfUnused();
    }
    // One connection may turn out to carry them all, unless it has died with the others.
    int useful = !multiplexes() ? waiting.size() : dialedAt < trustedFrom ? dialing + 1 : 1;
    boolean tooMany = dialing >= mostDials && HttpCaller.millis() - dialedAt < SLOW_DIAL_MILLIS;
    if (route == null || dialing >= useful || tooMany || !caller.mayConnect(this)) {
      return false;
    }
    dialing++;
    caller.connections++;
    dialedAt = HttpCaller.millis();
    dial(route, preferredAddress, route.addresses.size(), preferredTls);
    return true;
  }

  private boolean multiplexes() {
    return protocol == Protocol.UNKNOWN || protocol == Protocol.HTTP_2;
  }

  /**
   * Tries each address in turn, and the later TLS settings if a handshake is refused. That is no
   * retry, since nothing has been sent.
   */
  private void dial(Route to, int choice, int tries, int tls) {
    InetAddress address = to.addresses.get(choice % to.addresses.size());
    long began = HttpCaller.millis();
    Dialer.dial(caller.loop, this, address, origin.tls() ? to.tls.get(tls) : null, tries == 1)
        .whenComplete(
            (connection, failure) -> {
              if (failure instanceof Dialer.NoHttp2Exception && triesPlainHttp2()) {
                protocol = spokeHttp2 ? Protocol.HTTP_1 : Protocol.ONLY_HTTP_1;
                dial(to, choice, tries, tls);
                return;
              }
              if (failure instanceof SSLException && tls + 1 < to.tls.size()) {
                dial(to, choice, tries, tls + 1);
                return;
              }
              if (failure != null) {
                preferredAddress = (choice + 1) % to.addresses.size();
              }
              if (failure != null && tries > 1) {
                dial(to, choice + 1, tries - 1, preferredTls);
                return;
              }
              boolean prompt = failure == null && HttpCaller.millis() - began < SLOW_DIAL_MILLIS;
              mostDials = prompt ? Math.clamp(2L * dialing, mostDials, mostDials + 1) : LEAST_DIALS;
              dialing--;
              caller.connections--;
              if (failure == null) {
                preferredTls = tls;
                opened(connection);
              } else {
                failWaiting(multiplexes() && open.isEmpty() ? waiting.size() : 1, failure);
              }
              caller.serveSoon();
            });
  }

  private void opened(ServiceConnection connection) {
    spokeHttp2 = connection instanceof Http2Connection;
    if (origin.tls()) {
      protocol = spokeHttp2 ? Protocol.HTTP_2 : Protocol.HTTP_1;
    }
    open.add(connection);
    caller.connections++;
    caller.opened(connection);
    connection
        .channel
        .closeFuture()
        .addListener(
            closed -> {
              open.remove(connection);
              caller.connections--;
              free.remove(connection);
              caller.serveSoon();
            });
    connection.usedAt = caller.seconds();
    if (connection.hasRoom()) {
      free.addLast(connection);
    } else {
      connection.retire();
      failWaiting(1, new IOException(origin + " takes no requests on a new connection"));
    }
  }

  private void failWaiting(int count, Throwable cause) {
    for (int i = 0; i < count && !waiting.isEmpty(); i++) {
      waiting.removeFirst().fail(cause);
    }
  }

  /** A connection has room again. */
  void offer(ServiceConnection connection) {
    connection.usedAt = caller.seconds();
    if (connection instanceof Http1Connection && triesPlainHttp2()) {
      connection.retire();
      return;
    }
    free.addLast(connection);
    if (!waiting.isEmpty()) {
      caller.loop.atEndOfRound(this::serveOne);
    }
  }

  /** An answer without TLS has said that the service speaks HTTP/2. */
  void offeredHttp2() {
    if (!origin.tls() && proxy == null && protocol == Protocol.HTTP_1) {
      protocol = Protocol.HTTP_2;
    }
  }

  boolean spokeHttp2() {
    return spokeHttp2;
  }

  boolean triesPlainHttp2() {
    return !origin.tls() && protocol == Protocol.HTTP_2;
  }

  private void lookUp() {
    if (lookingUp) {
      return;
    }
    lookingUp = true;
    // A dead name keeps its thread until the resolver gives up, so services share none.
    Blocking.of("look-ups for " + service)
        .run(caller.loop, service, finder, LOOK_UP_TIMEOUT_MILLIS)
        .whenComplete(
            (found, failure) -> {
              lookingUp = false;
              lookedUpAt = caller.seconds();
              if (found != null) {
                route = found;
                List.copyOf(open).stream()
                    .filter(connection -> !found.addresses.contains(connection.address))
                    .forEach(ServiceConnection::retire);
              } else if (route == null) {
                failWaiting(waiting.size(), failure);
              }
              caller.serveSoon();
            });
  }

  /** Closes what has been idle for over so many seconds, and says whether the pool is unused. */
  boolean closeIdle(int seconds) {
    long since = caller.seconds() - seconds;
    List.copyOf(free).stream()
        .filter(connection -> connection.requests == 0 && connection.usedAt < since)
        .forEach(ServiceConnection::retire);
    return connections() == 0 && waiting.isEmpty() && !lookingUp && usedAt < since;
  }
}
