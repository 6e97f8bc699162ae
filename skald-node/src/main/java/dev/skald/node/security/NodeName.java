package dev.skald.node.security;

import dev.skald.node.config.NodeConfig;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/** Who a node is, as the subject of its certificate says. */
public record NodeName(String cluster, int number, String name) {
  /** The far end of a finished handshake. */
  public static NodeName ofPeer(SSLSession session) throws SSLPeerUnverifiedException {
    return of((X509Certificate) session.getPeerCertificates()[0]);
  }

  public static NodeName of(NodeConfig config) {
    return new NodeName(config.clusterIdentity(), config.node(), config.name());
  }

  public static NodeName of(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      Map<String, String> parts = new HashMap<>();
      for (Rdn part : new LdapName(subject).getRdns()) {
        parts.put(part.getType(), part.getValue().toString());
      }
      return new NodeName(
          parts.getOrDefault("O", ""),
          Integer.parseInt(parts.getOrDefault("OU", "")),
          parts.getOrDefault("CN", ""));
    } catch (InvalidNameException | NumberFormatException e) {
      throw new IllegalArgumentException(subject + " is not the name of a node", e);
    }
  }

  public X500Principal principal() {
    return new X500Principal("CN=" + name + ",OU=" + number + ",O=" + cluster);
  }

  @Override
  public String toString() {
    return name + " (number " + number + " of " + cluster + ")";
  }
}
