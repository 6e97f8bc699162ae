package dev.skald.node.http;

import dev.skald.node.loop.Reactor;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's client connections, and the memory and time that they may take. At the limit of
 * connections a new one waits while room can be made, and is closed if none can.
 */
final class Connections {
  /** Small reads bound how many pipelined requests are decoded at once. */
  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(1024, 2048, 32 << 10);

  /** How long a new connection has to show a token before it may be closed for another's sake. */
  private static final int GRACE_SECONDS = 2;

  private static final int ADMIT_AGAIN_MILLIS = 5;

  static final int SHORT_ANSWER = 1024;

  /** How long a client has to read an answer while others' answers find no room. */
  private static final int PRESSED_SECONDS = 5;

  final Reactor loop;
  final Router router;
  final HttpServer.Limits limits;
  final HeadParser heads = new HeadParser();
  final SpareBuffer spareBuffer;
  final ReadAnswers readAnswers;
  final AtomicInteger count = new AtomicInteger();
  final AtomicInteger openRequests = new AtomicInteger();

  /** The multiplexed connections that have been told of a stop, and have yet to close. */
  final AtomicInteger closing = new AtomicInteger();

  /** The configured limit, or less while the process is short of files. */
  volatile int maxCount;

  boolean draining;

  /** Seconds that the loop has been awake, so that a pause times nobody out. */
  long seconds;

  private final @Nullable SslContext tls;
  private final Runnable onDecided;
  private final Set<Connection> open = new LinkedHashSet<>();
  private final Queue<Channel> waiting = new ArrayDeque<>();
  private long roomMadeAt;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The connections that have been offered, and not yet admitted or closed. */
  private final AtomicInteger offered = new AtomicInteger();

  /** The part of {@link #usedBytes} that requests without a token hold. */
  long anonymousBytes;

  /** The part that is long answers, which have as much again and so take no request's room. */
  long longAnswerBytes;

  /** The connections that have an open request. */
  private int busy;

  /** {@code onDecided} runs once for each channel, when it is admitted or closed. */
  Connections(
      Reactor loop,
      Router router,
      @Nullable SslContext tls,
      HttpServer.Limits limits,
      Runnable onDecided) {
    this.loop = loop;
    readAnswers = new ReadAnswers(loop::atEndOfRound, loop::inSpareTime);
    this.router = router;
    this.tls = tls;
    this.limits = limits;
    this.onDecided = onDecided;
    spareBuffer = new SpareBuffer(loop);
    maxCount = limits.connections();
    loop.every(1000, this::sweep);
  }

  /** Whether it has fewer connections than that, and than its limit. Any thread may ask. */
  boolean hasFewerThan(int connections) {
    return offered.get() + count.get() < Math.min(connections, maxCount);
  }

  /** Any thread may ask. */
  boolean hasMemoryToSpare() {
    return usedBytes.getOpaque() < limits.memory() / 2;
  }

  /** Any thread may call it. */
  void offer(Channel channel) {
    offered.incrementAndGet();
    loop.execute(() -> enqueue(channel));
  }

  private void enqueue(Channel channel) {
    waiting.add(channel);
    if (waiting.size() == 1) {
      admitWaiting();
    }
  }

  private void admitWaiting() {
    while (!waiting.isEmpty()) {
      if (!loop.isShuttingDown() && (open.size() < maxCount || evictOne())) {
        roomMadeAt = seconds;
        admit(waiting.remove());
      } else if (loop.isShuttingDown() || seconds - roomMadeAt > GRACE_SECONDS) {
        waiting.remove().unsafe().closeForcibly();
      } else {
        loop.after(ADMIT_AGAIN_MILLIS, this::admitWaiting);
        return;
      }
      offered.decrementAndGet();
      onDecided.run();
    }
  }

  private void admit(Channel channel) {
    Connection client = new Connection(channel, seconds);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setRecvByteBufAllocator(READS);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new ProtocolDetector(this, client));
    if (loop.register(channel).isSuccess()) {
      open.add(client);
      count.set(open.size());
      channel.closeFuture().addListener(closed -> forget(client));
    }
  }

  /**
   * Closes a connection that has had its time to show a token and has not, or else the longest
   * idle. Connections that may never show one can't displace more than half of those that have.
   */
  private boolean evictOne() {
    Connection victim = null;
    int unproven = 0;
    for (Connection client : open) {
      if (!client.authenticated && seconds - client.admittedAt >= GRACE_SECONDS) {
        return evict(client);
      } else if (!client.authenticated) {
        unproven++;
      } else if (client.openRequests == 0
          && (victim == null || client.activeAt < victim.activeAt)) {
        victim = client;
      }
    }
    return victim != null && 2 * unproven < maxCount && evict(victim);
  }

  private boolean evict(Connection client) {
    forget(client);
    client.channel.close();
    return true;
  }

  private void forget(Connection client) {
    open.remove(client);
    count.set(open.size());
  }

  /**
   * Whether a request that holds {@code own} bytes may take {@code more}. One that has most of the
   * memory to itself may go on, so that the largest request fits however small the limit.
   */
  boolean hasRoom(long more, long own) {
    long used = usedBytes.getPlain() - longAnswerBytes;
    return used + more <= limits.memory() || used - own <= limits.memory() / 2;
  }

  /** A webhook's body is read before its signature is checked, so anyone can send one. */
  boolean hasRoomForAnonymous(long own) {
    return anonymousBytes - own <= limits.memory() / 4;
  }

  /**
   * Whether to keep an answer for a request that holds {@code own} bytes. A short one always fits,
   * since its request has paid for it. A client that does not read can't take the others' memory.
   */
  boolean hasRoomForAnswer(Connection client, int bytes, long own) {
    return bytes <= SHORT_ANSWER || hasRoomForLongAnswer(client, own);
  }

  boolean hasRoomForLongAnswer(Connection client, long own) {
    return !isBehind(client) && longAnswerBytes <= limits.memory() && !answersPiledUp(own);
  }

  /** How long a client may take to read those of the {@link #longAnswerBytes}. */
  int secondsToRead(long own) {
    return own > 0 && longAnswerBytes > limits.memory() && longAnswerBytes > own
        ? Math.min(PRESSED_SECONDS, limits.transferSeconds())
        : limits.transferSeconds();
  }

  /** Whether answers that nobody reads have piled up. */
  boolean answersPiledUp(long own) {
    return usedBytes.getPlain() - own > 2 * limits.memory();
  }

  /** Whether it has so much left to read that it gets no more large answers. */
  private boolean isBehind(Connection client) {
    return client.unwrittenBytes > limits.memory() / 2;
  }

  /** Counts a client's requests that have begun or, if the number is negative, have ended. */
  void countOpen(Connection client, int requests) {
    busy -= Integer.signum(client.openRequests);
    client.openRequests += requests;
    busy += Integer.signum(client.openRequests);
    openRequests.addAndGet(requests);
  }

  /** The last tenth of the connections is kept from requests that would only wait. */
  boolean hasRoomToWait(Connection client) {
    return client.openRequests > 0 || busy < maxCount - maxCount / 10;
  }

  void account(long bytes) {
    usedBytes.setOpaque(usedBytes.getPlain() + bytes);
  }

  void drain() {
    draining = true;
    tellHandlers(Connection.Handler::drain);
  }

  void giveUp() {
    tellHandlers(Connection.Handler::giveUp);
  }

  private void tellHandlers(Consumer<Connection.Handler> news) {
    for (Connection client : List.copyOf(open)) {
      List.copyOf(client.handlers).forEach(news);
    }
  }

  /** Makes a stop wait for this connection to close. */
  void awaitClose(Connection client) {
    closing.incrementAndGet();
    client.channel.closeFuture().addListener(closed -> closing.decrementAndGet());
  }

  private void sweep() {
    seconds++;
    for (Connection client : List.copyOf(open)) {
      if (client.openRequests > 0) {
        List.copyOf(client.handlers).forEach(Connection.Handler::checkTime);
      } else if (seconds - client.activeAt > limits.idleSeconds()) {
        client.channel.close();
      }
    }
    for (boolean more = true; more && open.size() > maxCount; ) {
      more = evictOne();
    }
  }
}
