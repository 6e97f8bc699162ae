package dev.skald.node.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.Set;

/** One client's TCP connection. */
final class Connection {
  /** Whatever serves requests on a connection, or on one HTTP/2 stream of it. */
  interface Handler {
    /** Called every second while requests are open, to drop a client that is too slow. */
    default void checkTime() {}

    /** The node is about to stop, and the client should send new requests elsewhere. */
    default void drain() {}

    /** The node can wait no longer for an answer to the open request. */
    default void giveUp() {}
  }

  final Channel channel;
  final Set<Handler> handlers = new HashSet<>(2);

  /** Whether it has shown a valid token. */
  boolean authenticated;

  int openRequests;

  /** The bytes of the answers that have been made for it, and not yet written. */
  long unwrittenBytes;

  /** When it was admitted, by {@link Connections#seconds}. */
  final long admittedAt;

  /** When it was admitted or its last request ended. */
  long activeAt;

  Connection(Channel channel, long now) {
    this.channel = channel;
    admittedAt = now;
    activeAt = now;
  }
}
