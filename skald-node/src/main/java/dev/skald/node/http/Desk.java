package dev.skald.node.http;

import dev.skald.node.loop.Reactor;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One loop's clients, and the memory and time that they may take. */
final class Desk {
  /** One TCP connection. */
  static final class Client {
    final Channel channel;
    final Set<Exchanges> streams = new HashSet<>(2);
    boolean authenticated;
    int openRequests;
    long activeAt;

    Client(Channel channel) {
      this.channel = channel;
    }
  }

  /** Small reads bound how many pipelined requests are decoded at once. */
  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(1024, 2048, 32 << 10);

  private static final Comparator<Client> LEAST_MISSED =
      Comparator.<Client, Boolean>comparing(client -> client.authenticated)
          .thenComparingLong(client -> client.activeAt);

  final Reactor loop;
  final Router router;
  final HttpServer.Limits limits;
  final AtomicInteger connections = new AtomicInteger();
  final AtomicInteger openRequests = new AtomicInteger();
  volatile boolean draining;

  /** Seconds that the loop has been awake, so that a pause times nobody out. */
  long seconds;

  private final @Nullable SslContext tls;
  private final Set<Client> clients = new HashSet<>();
  private long used;

  Desk(Reactor loop, Router router, @Nullable SslContext tls, HttpServer.Limits limits) {
    this.loop = loop;
    this.router = router;
    this.tls = tls;
    this.limits = limits;
    loop.every(1000, this::sweep);
  }

  void admit(Channel channel) {
    if (loop.isShuttingDown() || (clients.size() >= limits.connections() && !makeRoom())) {
      channel.unsafe().closeForcibly();
      return;
    }
    Client client = new Client(channel);
    client.activeAt = seconds;
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setRecvByteBufAllocator(READS);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new Protocols(this, client));
    if (loop.register(channel).isSuccess()) {
      clients.add(client);
      connections.set(clients.size());
      channel.closeFuture().addListener(closed -> forget(client));
    }
  }

  /**
   * Whether a request that holds {@code own} bytes may take {@code more}. One that has most of the
   * memory to itself may go on, so that the largest request fits however small the limit.
   */
  boolean hasRoom(long more, long own) {
    return used + more <= limits.memory() || used - own <= limits.memory() / 2;
  }

  /** Whether answers that nobody reads have piled up. */
  boolean swamped(long own) {
    return used - own > 2 * limits.memory();
  }

  void account(long bytes) {
    used += bytes;
  }

  private boolean makeRoom() {
    Client idle =
        clients.stream()
            .filter(client -> client.openRequests == 0 || !client.authenticated)
            .min(LEAST_MISSED)
            .orElse(null);
    if (idle != null) {
      forget(idle);
      idle.channel.close();
    }
    return idle != null;
  }

  private void forget(Client client) {
    clients.remove(client);
    connections.set(clients.size());
  }

  private void sweep() {
    seconds++;
    for (Client client : List.copyOf(clients)) {
      if (client.openRequests > 0) {
        List.copyOf(client.streams).forEach(Exchanges::checkTime);
      } else if (seconds - client.activeAt > limits.idleSeconds()) {
        client.channel.close();
      }
    }
  }
}
