package dev.skald.node.outbound;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The TLS settings for calls to services. Each offers HTTP/2 as well as HTTP/1.1. */
final class TlsContexts {
  private static final ApplicationProtocolConfig PROTOCOLS =
      new ApplicationProtocolConfig(
          Protocol.ALPN,
          SelectorFailureBehavior.NO_ADVERTISE,
          SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2,
          ApplicationProtocolNames.HTTP_1_1);

  private static final class Own extends JdkSslContext {
    Own(SSLContext own) {
      super(
          own,
          true,
          null,
          IdentityCipherSuiteFilter.INSTANCE,
          PROTOCOLS,
          ClientAuth.NONE,
          null,
          false);
    }
  }

  private static @Nullable SslContext system;

  private TlsContexts() {}

  /** With null, it trusts the JVM's trust store. It may read files, so call it off the loops. */
  static SslContext of(@Nullable SSLContext own) throws IOException {
    return own == null ? system() : new Own(own);
  }

  /** Whether it is an application's, whose trust manager may not check the host's name. */
  static boolean isOwn(SslContext tls) {
    return tls instanceof Own;
  }

  private static synchronized SslContext system() throws IOException {
    if (system == null) {
      system =
          SslContextBuilder.forClient()
              .endpointIdentificationAlgorithm("HTTPS")
              .applicationProtocolConfig(PROTOCOLS)
              .build();
    }
    return system;
  }
}
