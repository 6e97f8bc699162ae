package dev.skald.node.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Opens sockets on loops, with epoll where there is one. */
public final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** A listener takes this many connections in a round. Each may bring a TLS handshake. */
  private static final int ACCEPTS_A_ROUND = 16;

  private Sockets() {}

  /** An application shares the class path, and its build may have chosen older jars. */
  public static void warnIfNettyIsMixed() {
    Map<String, Set<String>> jars = new TreeMap<>();
    for (Class<?> oneOfAJar :
        List.of(
            AsciiString.class,
            ByteBuf.class,
            Channel.class,
            DecoderException.class,
            SslHandler.class,
            HttpMethod.class,
            Http2Error.class,
            ProxyHandler.class,
            Epoll.class)) {
      String version = String.valueOf(oneOfAJar.getPackage().getImplementationVersion());
      jars.computeIfAbsent(version, unseen -> new TreeSet<>()).add(oneOfAJar.getPackageName());
    }
    if (jars.size() > 1) {
      LoggerFactory.getLogger(Sockets.class)
          .warn(
              "Netty's jars are of several versions, which can break every connection. Import"
                  + " dev.skald:skald as a BOM in your build: {}",
              jars);
    }
  }

  static IoHandlerFactory ioHandlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Connects to a resolved address. The caller times it out by closing the channel. */
  public static ChannelFuture connect(
      Reactor loop, InetSocketAddress address, ChannelHandler... handlers) {
    ChannelFactory<Channel> channels = EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;
    return new Bootstrap()
        .group(loop)
        .channelFactory(channels)
        .disableResolver()
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(handlers);
              }
            })
        .connect(address);
  }

  /** Binds a port. {@code accepted} must register each new channel on the loop of its choice. */
  public static Channel listen(Reactor loop, InetSocketAddress address, Consumer<Channel> accepted)
      throws IOException {
    ChannelFactory<ServerChannel> channels =
        EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(channels)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false) // Otherwise epoll stops after one.
                    .maxMessagesPerRead(ACCEPTS_A_ROUND))
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object channel) {
                    accepted.accept((Channel) channel);
                  }
                })
            .childHandler(new ChannelInboundHandlerAdapter()) // Required, but never reached.
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }
}
