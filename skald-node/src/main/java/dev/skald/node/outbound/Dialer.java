package dev.skald.node.outbound;

import static java.util.Objects.requireNonNull;

import dev.skald.node.loop.Reactor;
import dev.skald.node.loop.Sockets;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Opens one connection to one address: TCP, any proxy's tunnel, TLS, and the choice of protocol.
 */
final class Dialer extends ChannelInboundHandlerAdapter {
  private static final long LONGEST_MILLIS = 10_000;

  /** How long an address may be silent when there is another to try. */
  private static final long IMPATIENT_MILLIS = 1000;

  private final CompletableFuture<ServiceConnection> opened = new CompletableFuture<>();
  private final Pool pool;
  private final InetAddress address;
  private @Nullable ServiceConnection connection;

  private Dialer(Pool pool, InetAddress address) {
    this.pool = pool;
    this.address = address;
  }

  /** The stage fails unless the connection is ready for a request. Nothing is sent until then. */
  static CompletableFuture<ServiceConnection> dial(
      Reactor loop, Pool pool, InetAddress address, @Nullable SslContext tls, boolean lastAddress) {
    Dialer dialer = new Dialer(pool, address);
    try {
      dialer.connect(loop, tls, lastAddress);
    } catch (RuntimeException unusable) { // TLS and proxies have rules of their own for names.
      dialer.opened.completeExceptionally(unusable);
    }
    return dialer.opened;
  }

  private void connect(Reactor loop, @Nullable SslContext tls, boolean lastAddress) {
    Origin origin = pool.origin;
    InetSocketAddress peer = new InetSocketAddress(address, pool.peer().port());
    ProxyHandler tunnel =
        pool.proxy == null || pool.forwarder() != null ? null : pool.proxy.newTunnel(peer);
    SslHandler secure = tls == null ? null : secure(tls, origin);
    List<ChannelHandler> handlers = new ArrayList<>();
    if (tunnel != null) {
      handlers.add(tunnel);
    }
    if (secure != null) {
      handlers.add(secure);
    }
    handlers.add(this);
    ChannelFuture connecting =
        Sockets.connect(
            loop,
            tunnel == null
                ? peer
                : InetSocketAddress.createUnresolved(origin.host(), origin.port()),
            handlers.toArray(ChannelHandler[]::new));
    Channel channel = connecting.channel();
    if (!channel.isRegistered()) { // The process is out of files, or the address is unreachable.
      opened.completeExceptionally(
          connecting.cause() != null ? connecting.cause() : new IOException("Can't open a socket"));
      return;
    }
    Future<?> whole = loop.after(LONGEST_MILLIS, this::timeOut);
    Future<?> tcp =
        lastAddress ? whole : loop.after(IMPATIENT_MILLIS, () -> timeOutIf(!connecting.isDone()));
    opened.whenComplete(
        (ready, failure) -> {
          whole.cancel(false);
          tcp.cancel(false);
          if (failure != null) {
            channel.close();
          }
        });
    Future<?> reached = tunnel == null ? connecting : tunnel.connectFuture();
    Future<?> ready = secure == null ? reached : secure.handshakeFuture();
    Runnable begin =
        () -> {
          if (tls != null && TlsContexts.isOwn(tls)) {
            checkHost(requireNonNull(secure));
          }
          chooseProtocol(channel, secure);
        };
    after(connecting, () -> after(reached, () -> after(ready, begin)));
  }

  private void checkHost(SslHandler secure) {
    try {
      HostNames.check(secure.engine());
    } catch (SSLPeerUnverifiedException wrongHost) {
      opened.completeExceptionally(wrongHost);
    }
  }

  private void after(Future<?> step, Runnable next) {
    step.addListener(
        done -> {
          if (done.isSuccess()) {
            next.run();
          } else {
            opened.completeExceptionally(done.cause());
          }
        });
  }

  private static SslHandler secure(SslContext tls, Origin origin) {
    String name = origin.host().replaceFirst("\\.$", "");
    SslHandler handler = tls.newHandler(ByteBufAllocator.DEFAULT, name, origin.port());
    // An application's own SSLContext would not check the host's name.
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    handler.engine().setSSLParameters(parameters);
    return handler;
  }

  private void chooseProtocol(Channel channel, @Nullable SslHandler secure) {
    if (opened.isDone()) {
      return;
    }
    boolean http2 =
        secure == null
            ? pool.triesPlainHttp2()
            : ApplicationProtocolNames.HTTP_2.equals(secure.applicationProtocol());
    channel.pipeline().remove(this);
    if (http2) {
      channel
          .closeFuture()
          .addListener(closed -> opened.completeExceptionally(new NoHttp2Exception(pool.origin)));
      connection =
          new Http2Connection(
              channel, address, pool, () -> opened.complete(requireNonNull(connection)));
    } else {
      opened.complete(new Http1Connection(channel, address, pool));
    }
  }

  private void timeOut() {
    timeOutIf(true);
  }

  private void timeOutIf(boolean stillWaiting) {
    if (stillWaiting) {
      opened.completeExceptionally(
          connection != null && !pool.spokeHttp2()
              ? new NoHttp2Exception(pool.origin)
              : new ConnectException(pool.peer() + " did not accept a connection in time"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    opened.completeExceptionally(cause);
  }

  /** The service offered HTTP/2, and then did not speak it. */
  static final class NoHttp2Exception extends IOException {
    private static final long serialVersionUID = 1;

    NoHttp2Exception(Origin origin) {
      super(origin + " offered HTTP/2, but did not speak it");
    }
  }
}
