package dev.skald.node.http;

import dev.skald.node.loop.Reactor;
import dev.skald.node.loop.Sockets;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1 and HTTP/2, dealing connections to the loops in turn. */
public final class HttpServer {
  /**
   * What clients may take, all together.
   *
   * @param memory the bytes of requests and answers that may be under way
   * @param transferSeconds how long a client may take to send a body, or to read an answer
   */
  public record Limits(int connections, long memory, int transferSeconds, int idleSeconds) {
    public static Limits of(int connections, long memory) {
      return new Limits(connections, memory, 30, 300);
    }

    Limits dividedBy(int loops) {
      return new Limits(
          Math.ceilDiv(connections, loops), memory / loops, transferSeconds, idleSeconds);
    }
  }

  private final List<Desk> desks;
  private @Nullable Channel listener;
  private int next;

  public HttpServer(
      List<Reactor> loops,
      Function<Reactor, Router> routers,
      @Nullable SslContext tls,
      Limits limits) {
    Limits each = limits.dividedBy(loops.size());
    desks = loops.stream().map(loop -> new Desk(loop, routers.apply(loop), tls, each)).toList();
  }

  /** Starts serving, and returns the port. */
  public int listen(InetSocketAddress address) throws IOException {
    listener = Sockets.listen(desks.getFirst().loop, address, this::deal);
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Takes no more connections, and ends each open one after its next answer. */
  public void drain() {
    desks.forEach(desk -> desk.draining = true);
    if (listener != null) {
      listener.close();
    }
  }

  public int connections() {
    return desks.stream().mapToInt(desk -> desk.connections.get()).sum();
  }

  /** The requests that have begun, and whose answers are not yet sent. */
  public int openRequests() {
    return desks.stream().mapToInt(desk -> desk.openRequests.get()).sum();
  }

  private void deal(Channel channel) {
    next = (next + 1) % desks.size();
    Desk desk = desks.get(next);
    desk.loop.execute(() -> desk.admit(channel));
  }
}
