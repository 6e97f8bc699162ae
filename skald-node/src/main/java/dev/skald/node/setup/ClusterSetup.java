package dev.skald.node.setup;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Makes a new cluster's folders: one for each node, and one for its certificate authority. */
public final class ClusterSetup {
  /** What was made. Every path is absolute. */
  public record Cluster(String token, String adminToken, Path authority, List<Node> nodes) {}

  /** One node's folder. */
  public record Node(String name, URI http, Path config, Path dataDir) {}

  private ClusterSetup() {}

  public static ClusterSetup onLoopback(int nodes, int basePort) {
    throw new UnsupportedOperationException();
  }

  public static ClusterSetup onHosts(List<String> hosts, int basePort) {
    throw new UnsupportedOperationException();
  }

  public ClusterSetup shards(int shards) {
    return this;
  }

  public ClusterSetup tlsByProxy() {
    return this;
  }

  public ClusterSetup set(String key, String value) {
    return this;
  }

  public ClusterSetup app(Map<String, String> settings) {
    return this;
  }

  public Cluster write(Path dir) {
    throw new UnsupportedOperationException();
  }

  public static List<Path> renewCertificates(Path dir) {
    throw new UnsupportedOperationException();
  }
}
