package dev.skald.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.NodeConfig.Identity;
import dev.skald.node.config.TextFiles;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/** TLS from a node's files. Netty uses BoringSSL where its library loads, and else the JDK's. */
public final class Tls {
  /** Mutual TLS within one cluster. */
  public record Peers(NodeName self, SslContext dialing, SslContext accepting) {}

  /**
   * It exists only in memory. The default type would spend 0.2 s deriving keys from no password.
   */
  private static final String KEY_STORE = "JKS";

  private Tls() {}

  /**
   * Throws {@link ConfigException} unless the certificate names this very node, and is in date. Its
   * signature is left to {@link #peers}, since a process takes up to half a second over its first.
   */
  public static void checkPeerCertificate(NodeConfig config) {
    Identity identity = config.peer().identity();
    X509Certificate own = certificate(identity.certificate());
    NodeName self = NodeName.of(config);
    try {
      own.checkValidity();
      if (!NodeName.of(own).equals(self)) {
        throw new CertificateException(
            "it was issued to %s, but the configuration describes %s. The cluster's id, its number of shards and the order of its nodes can't change"
                .formatted(NodeName.of(own), self));
      }
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw unusable(identity, e);
    }
  }

  /** For a node whose certificate has passed {@link #checkPeerCertificate}. */
  public static Peers peers(NodeConfig config) {
    Identity identity = config.peer().identity();
    X509Certificate authority = certificate(config.peer().authority());
    KeyedCertificate own = read(identity);
    try {
      own.chain().getFirst().verify(authority.getPublicKey());
      return new Peers(
          NodeName.of(config),
          SslContextBuilder.forClient()
              .keyManager(own.key(), own.chain().getFirst())
              .keyStoreType(KEY_STORE)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null) // The link checks the NodeName instead.
              .protocols("TLSv1.3")
              .build(),
          SslContextBuilder.forServer(own.key(), own.chain().getFirst())
              .keyStoreType(KEY_STORE)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols("TLSv1.3")
              .build());
    } catch (GeneralSecurityException | SSLException | IllegalArgumentException e) {
      throw unusable(identity, e);
    }
  }

  /** For the HTTP API. */
  public static SslContext clients(Identity identity) {
    KeyedCertificate own = read(identity);
    try {
      return SslContextBuilder.forServer(own.key(), own.chain())
          .keyStoreType(KEY_STORE)
          .protocols("TLSv1.3", "TLSv1.2")
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  ApplicationProtocolNames.HTTP_2,
                  ApplicationProtocolNames.HTTP_1_1))
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw unusable(identity, e);
    }
  }

  public static X509Certificate certificate(Path file) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509").generateCertificate(pem(TextFiles.read(file)));
    } catch (CertificateException e) {
      throw new ConfigException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  /** Throws {@link ConfigException} unless the key is that of the certificate. */
  public static PrivateKey key(Identity identity) {
    return read(identity).key();
  }

  static KeyedCertificate read(Identity identity) {
    try {
      return KeyedCertificate.read(identity);
    } catch (GeneralSecurityException
        | IOException
        | IllegalArgumentException
        | IllegalStateException e) {
      throw unusable(identity, e);
    }
  }

  private static InputStream pem(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private static ConfigException unusable(Identity identity, Exception e) {
    return new ConfigException(
        "Can't use the certificate %s with the key %s: %s"
            .formatted(identity.certificate(), identity.key(), e.getMessage()),
        e);
  }
}
