package dev.skald.cli.local;

import dev.skald.cli.local.ClusterFile.Program;
import dev.skald.client.ClientOptions;
import dev.skald.core.directory.Overview;
import dev.skald.model.json.Json;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.NodeStorage;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Asks a program on this machine how it is. */
public final class Probe {
  private static final int TIMEOUT_MILLIS = 3000;

  private Probe() {}

  /** Fails if its certificate is refused, which no wait would mend. */
  static boolean healthy(Program program) {
    try {
      return status(program, "/health", null) == 200;
    } catch (IOException e) {
      if (e.getCause() instanceof CertificateException refused) {
        throw new ConfigException(
            "%s runs, but its certificate is not valid for %s, its address in cluster.json: %s"
                .formatted(program.name(), program.http(), refused.getMessage()),
            e);
      }
      return false;
    }
  }

  /** Whether anything accepts connections at its address. */
  public static boolean listens(Program program) {
    try (Socket socket = new Socket()) {
      URI http = program.http();
      socket.connect(new InetSocketAddress(http.getHost(), http.getPort()), TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether someone started it by its own command. Fails if a stranger holds its port. */
  static boolean runsAlready(Program program, String token) throws IOException {
    int status;
    try {
      status =
          program instanceof ClusterFile.Node
              ? status(program, "/v1/routes", token)
              : status(program, "/admin/settings", null);
    } catch (ConnectException e) {
      return false;
    } catch (IOException e) {
      throw portHeld(program, "does not answer");
    }
    if (status != 200 && status != 503) {
      throw portHeld(program, "answers " + status);
    }
    if (program instanceof ClusterFile.Node node && !NodeStorage.isInUse(dataOf(node))) {
      throw copyRuns(node);
    }
    return true;
  }

  /**
   * Fails if a node of a copy of the cluster's folder, or of its original, answers in place of one
   * of these. It has the same ports and tokens, so it would obey any command.
   */
  public static void requireNoCopy(ClusterFile cluster) throws IOException {
    if (!cluster.separateHosts()) {
      for (ClusterFile.Node node : cluster.nodes()) {
        Optional<Path> data = node.loadConfig().map(NodeConfig::data).filter(Files::exists);
        if (data.isPresent()
            && isOnLoopback(node)
            && passes(node, "/v1/routes", cluster.adminToken())
            && !NodeStorage.isInUse(data.get())) {
          throw copyRuns(node);
        }
      }
    }
  }

  /** The names of the nodes that the directory has removed, or none if it can't be asked now. */
  static List<String> removedNodes(ClusterFile cluster) {
    return cluster.nodes().stream()
        .filter(node -> isOnLoopback(node) && passes(node, "/health", null))
        .findFirst()
        .map(node -> removedNodes(node, cluster.adminToken()))
        .orElse(List.of());
  }

  private static List<String> removedNodes(ClusterFile.Node asked, String token) {
    try (InputStream body = open(asked, "/v1/admin/nodes", token).getInputStream()) {
      return Json.mapper().readValue(body, Overview.class).nodes().stream()
          .filter(node -> node.state().equals("removed"))
          .map(Overview.Node::name)
          .toList();
    } catch (IOException | JacksonException e) {
      return List.of();
    }
  }

  private static boolean isOnLoopback(ClusterFile.Node node) {
    return new Endpoint(node.http().getHost(), node.http().getPort()).loopback();
  }

  private static boolean passes(ClusterFile.Node node, String path, @Nullable String token) {
    try {
      return status(node, path, token) == 200;
    } catch (IOException e) {
      return false;
    }
  }

  private static Path dataOf(ClusterFile.Node node) {
    return NodeConfig.load(Path.of(node.config())).data();
  }

  private static IOException portHeld(Program program, String trouble) {
    return new IOException(
        "%s needs port %d, but a program that %s holds it; stop that, or use another --dir and --port"
            .formatted(program.name(), program.http().getPort(), trouble));
  }

  private static IOException copyRuns(ClusterFile.Node node) {
    return new IOException(
        "%s needs port %d, but a node with another data folder holds it, such as one of a copy of this cluster; stop that first"
            .formatted(node.name(), node.http().getPort()));
  }

  private static int status(Program program, String path, @Nullable String token)
      throws IOException {
    HttpURLConnection connection = open(program, path, token);
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private static HttpURLConnection open(Program program, String path, @Nullable String token)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) program.http().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure
        && program instanceof ClusterFile.Node node) {
      trustFor(node).ifPresent(trust -> secure.setSSLSocketFactory(trust.getSocketFactory()));
    }
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    return connection;
  }

  /** Besides what the JVM trusts: the cluster's authority, or else the node's own certificate. */
  private static Optional<SSLContext> trustFor(ClusterFile.Node node) {
    try {
      NodeConfig config = NodeConfig.load(Path.of(node.config()));
      NodeConfig.Identity own = config.http().tls();
      Path pem =
          own == null || own.equals(config.peer().identity())
              ? config.peer().authority()
              : own.certificate();
      return ClientOptions.overPlainHttp(List.of(node.http()), "unused")
          .withExtraAuthority(pem)
          .tls();
    } catch (IllegalArgumentException unreadable) {
      return Optional.empty(); // The node exits, and says why.
    }
  }
}
