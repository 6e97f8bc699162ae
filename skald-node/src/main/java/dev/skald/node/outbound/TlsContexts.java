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
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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

  private static final Map<SslProvider, SslContext> SYSTEM = new EnumMap<>(SslProvider.class);

  private TlsContexts() {}

  /**
   * The settings to try in turn. With null, they trust the JVM's trust store. BoringSSL comes first
   * for its quick handshakes, but only the JDK takes P-521 and EdDSA keys. It may read files, so
   * call it off the loops.
   */
  static List<SslContext> of(@Nullable SSLContext own) throws IOException {
    return own == null
        ? List.of(system(SslContext.defaultClientProvider()), system(SslProvider.JDK))
        : List.of(new Own(own));
  }

  /** Whether it is an application's, whose trust manager may not check the host's name. */
  static boolean isOwn(SslContext tls) {
    return tls instanceof Own;
  }

  private static synchronized SslContext system(SslProvider provider) throws IOException {
    SslContext context = SYSTEM.get(provider);
    if (context == null) {
      context =
          SslContextBuilder.forClient()
              .sslProvider(provider)
              .endpointIdentificationAlgorithm("HTTPS")
              .applicationProtocolConfig(PROTOCOLS)
              .build();
      SYSTEM.put(provider, context);
    }
    return context;
  }
}
