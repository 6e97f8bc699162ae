package dev.skald.node.security;

import dev.skald.node.config.NodeConfig;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** When the certificates that a node has started with end. */
public final class CertificateWatch {
  private static final Duration LONGEST_NOTICE = Duration.ofDays(90);

  private final Map<X509Certificate, Path> inUse = new LinkedHashMap<>();

  public CertificateWatch(NodeConfig config, boolean hasPeers) {
    if (hasPeers) {
      for (Path file : List.of(config.peer().identity().certificate(), config.peer().authority())) {
        inUse.put(Tls.certificate(file), file);
      }
    }
    NodeConfig.Identity https = config.http().tls();
    if (https != null) {
      Tls.read(https).chain().forEach(each -> inUse.put(each, https.certificate()));
    }
  }

  /** In epoch seconds. Empty if the node uses none. */
  public OptionalLong firstEnd() {
    return inUse.keySet().stream().mapToLong(each -> endOf(each).getEpochSecond()).min();
  }

  /** One for each certificate that has ended or soon will, or is not valid yet. */
  public List<String> warnings(Instant now) {
    return inUse.entrySet().stream()
        .filter(each -> needsAttention(each.getKey(), now))
        .map(
            each ->
                "The certificate of %s in %s is valid only from %s until %s; renew it and restart"
                    .formatted(
                        each.getKey().getSubjectX500Principal(),
                        each.getValue(),
                        startOf(each.getKey()),
                        endOf(each.getKey())))
        .toList();
  }

  /** A public authority's certificate may last no longer than the longest notice. */
  private static boolean needsAttention(X509Certificate certificate, Instant now) {
    Duration quarter = Duration.between(startOf(certificate), endOf(certificate)).dividedBy(4);
    Duration notice = Collections.min(List.of(quarter, LONGEST_NOTICE));
    return now.isBefore(startOf(certificate)) || now.plus(notice).isAfter(endOf(certificate));
  }

  private static Instant startOf(X509Certificate certificate) {
    return certificate.getNotBefore().toInstant();
  }

  private static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
