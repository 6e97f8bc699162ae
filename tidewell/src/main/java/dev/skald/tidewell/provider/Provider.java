package dev.skald.tidewell.provider;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.TimeUnit;

/** The provider's HTTP server. It asks for no token, so it listens on loopback by default. */
public final class Provider implements AutoCloseable {

  private static final int MAX_LOOPS = 4;
  private static final int BACKLOG = 8192;

  private final EventLoopGroup loops;
  private final Channel listener;
  private final PaymentHandler handler;

  private Provider(EventLoopGroup loops, Channel listener, PaymentHandler handler) {
    this.loops = loops;
    this.listener = listener;
    this.handler = handler;
  }

  /** Port 0 picks one. Throws IllegalArgumentException if the port can't be had. */
  public static Provider start(int port) {
    return start(InetAddress.getLoopbackAddress(), port);
  }

  /** Anyone who can reach {@code host} can use the provider and change its settings. */
  public static Provider start(InetAddress host, int port) {
    InetSocketAddress address = new InetSocketAddress(host, port);
    boolean epoll = Epoll.isAvailable();
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            Math.min(MAX_LOOPS, Runtime.getRuntime().availableProcessors()),
            epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    PaymentHandler handler = new PaymentHandler();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new ProtocolDetector(handler));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      throw new IllegalArgumentException(
          "The provider can't listen on port " + port + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return new Provider(loops, bound.channel(), handler);
  }

  public URI uri() {
    return URI.create(
        "http://" + NetUtil.toSocketAddressString((InetSocketAddress) listener.localAddress()));
  }

  /** As {@code PUT /admin/settings} does. */
  public void set(Behaviour behaviour) {
    handler.set(behaviour);
  }

  void awaitClose() {
    listener.closeFuture().awaitUninterruptibly();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
