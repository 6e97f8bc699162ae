package dev.skald.node.outbound;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.concurrent.TimeoutException;

/** An open connection to a service, or to the proxy in front of it. */
abstract sealed class ServiceConnection permits Http1Connection, Http2Connection {
  final Channel channel;
  final InetAddress address;
  final Pool pool;

  /** When it last had a request, on {@link HttpCaller#seconds}. */
  long usedAt;

  /** When anything last came from the service, on {@link HttpCaller#millis}. */
  long heardAt = HttpCaller.millis();

  int requests;
  private boolean retired;

  ServiceConnection(Channel channel, InetAddress address, Pool pool) {
    this.channel = channel;
    this.address = address;
    this.pool = pool;
  }

  abstract int mostRequests();

  abstract void write(OutboundRequest request);

  boolean hasRoom() {
    return !retired && channel.isActive() && requests < mostRequests() && pool.trusts(this);
  }

  void send(OutboundRequest request) {
    if (request.tooLate()) {
      request.fail(new TimeoutException("the node was held up before it could send it"));
      pool.offer(this);
      return;
    }
    requests++;
    try {
      write(request);
    } catch (RuntimeException unwritable) {
      request.fail(unwritable);
      retire();
      ended();
    }
  }

  /** A request has ended, and another may take its place. */
  void ended() {
    requests--;
    if (hasRoom()) {
      pool.offer(this);
    } else {
      closeIfUnused();
    }
  }

  /** Takes no more requests, and closes once those under way have ended. */
  void retire() {
    retired = true;
    closeIfUnused();
  }

  void closeIfUnused() {
    if (requests == 0) {
      channel.close();
    }
  }
}
