package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.ClientJson;
import dev.skald.model.json.Json;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.TextFiles;
import dev.skald.node.security.Secrets;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * {@code cluster.json}: what tools need to start a cluster's nodes and to call them.
 *
 * @param dir the folder that the paths in this file were written for
 * @param separateHosts whether the nodes belong on other machines
 * @param provider the simulated payment provider, if the cluster has its own
 */
public record ClusterFile(
    int version,
    String dir,
    String token,
    String adminToken,
    String authority,
    boolean separateHosts,
    List<Node> nodes,
    @Nullable Provider provider) {
  static final int VERSION = 1;

  /** Something that {@code up} starts. Its command runs it in the foreground. */
  public sealed interface Program {
    String name();

    public URI http();

    public List<String> command();

    Path log(Path dir);
  }

  /** {@code router} is written only if it is true, as most nodes are hosts. */
  public record Node(
      String name,
      URI http,
      String config,
      String dataDir,
      List<String> command,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean router)
      implements Program {
    public Node {
      router = Boolean.TRUE.equals(router) ? router : null;
    }

    public boolean isRouter() {
      return router != null;
    }

    @Override
    public Path log(Path dir) {
      return dir.resolve(name).resolve("node.log");
    }

    /**
     * With the scheme that its configuration has it serve, if its address is that port on loopback.
     * Any other may be a proxy's.
     */
    public Node asConfigured() {
      return loadConfig()
          .map(NodeConfig::http)
          .filter(
              served ->
                  served.listen().port() == http.getPort()
                      && new Endpoint(http.getHost(), http.getPort()).loopback())
          .map(
              served ->
                  (served.tls() == null ? "http:" : "https:") + http.getRawSchemeSpecificPart())
          .map(address -> new Node(name, URI.create(address), config, dataDir, command, router))
          .orElse(this);
    }

    /** Empty if the file is lost or wrong, which must not stop commands that mend the cluster. */
    public Optional<NodeConfig> loadConfig() {
      try {
        return Optional.of(NodeConfig.load(Path.of(config)));
      } catch (ConfigException e) {
        return Optional.empty();
      }
    }
  }

  public record Provider(URI http, List<String> command) implements Program {
    @Override
    public String name() {
      return "provider";
    }

    @Override
    public Path log(Path dir) {
      return dir.resolve("provider.log");
    }
  }

  static Path in(Path dir) {
    return dir.resolve("cluster.json");
  }

  /** If the folder has been moved or restored elsewhere, the paths follow it. */
  public static ClusterFile read(Path dir) throws IOException {
    ClusterFile file = asWritten(dir);
    String now = dir.toRealPath().toString();
    return file.dir.equals(now) ? file : file.movedTo(now);
  }

  /** Whether the file was written for another folder. */
  static boolean hasMoved(Path dir) throws IOException {
    return !asWritten(dir).dir.equals(dir.toRealPath().toString());
  }

  /** With the paths of the folder that it was written for. */
  public static ClusterFile asWritten(Path dir) throws IOException {
    if (!Files.exists(in(dir))) {
      throw new ConfigException(dir + " holds no cluster; make one with: skald init --dir " + dir);
    }
    try {
      byte[] json = TextFiles.readSecret(in(dir)).getBytes(UTF_8);
      if (Json.tree(json).path("version").asInt(0) != VERSION) {
        throw new BadJsonException("this release reads only \"version\": " + VERSION);
      }
      return ClientJson.of(ClusterFile.class).read(json);
    } catch (BadJsonException e) {
      throw new ConfigException(in(dir) + ": " + e.getMessage(), e);
    }
  }

  /** Replaces the file atomically. It holds tokens, so only its owner may read it. */
  public void write() throws IOException {
    String json = Json.mapper().writerWithDefaultPrettyPrinter().writeValueAsString(this);
    Secrets.write(in(Path.of(dir)), json + "\n");
  }

  public Node node(String name) {
    return nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  /** The nodes that are no routers. */
  public List<Node> holders() {
    return nodes.stream().filter(node -> !node.isRouter()).toList();
  }

  /** The first node whose configuration can be read, or else the first. A router comes last. */
  public Node model() {
    return Stream.concat(holders().stream(), nodes.stream())
        .filter(node -> node.loadConfig().isPresent())
        .findFirst()
        .orElse(nodes.getFirst());
  }

  /** Likewise, but one in that role if there is any. */
  Node modelFor(boolean router) {
    return nodes.stream()
        .filter(node -> node.isRouter() == router && node.loadConfig().isPresent())
        .findFirst()
        .orElseGet(this::model);
  }

  /** The nodes whose configuration is gone, as with their folder, unless that is all of them. */
  List<Node> lost() {
    List<Node> lost = nodes.stream().filter(node -> Files.notExists(Path.of(node.config))).toList();
    return lost.size() < nodes.size() ? lost : List.of();
  }

  /** In the middle of an upgrade, the nodes on the older build come first. */
  public List<Node> byBuild() {
    return nodes.stream()
        .sorted(comparingInt(node -> Libraries.numberOf(JavaCommand.classpathOf(node.command))))
        .toList();
  }

  /** The cluster's identity, which a copy of its folder shares and a restored cluster does not. */
  public Optional<String> id() {
    return model().loadConfig().map(NodeConfig::cluster);
  }

  /**
   * Fails if a node's view names another cluster. That may have taken over these addresses and
   * tokens, as after a restore.
   */
  public void requireOwn(JsonNode view) {
    String other = view.path("cluster").asString("");
    String own = id().orElse(other);
    if (!other.isEmpty() && !other.equals(own)) {
      throw new ConfigException(
          "Another cluster (%s, not %s) answers at the addresses in %s; use that cluster's own folder"
              .formatted(other, own, in(Path.of(dir))));
    }
  }

  /** The provider first, since the nodes call it. */
  public List<Program> programs() {
    return Stream.<Program>concat(Stream.ofNullable(provider), nodes.stream()).toList();
  }

  public ClusterFile withClasspath(String classpath) {
    return rewritten(
        dir,
        UnaryOperator.identity(),
        old -> JavaCommand.withClasspath(AotCache.without(old), classpath));
  }

  ClusterFile withNodeCommands(UnaryOperator<List<String>> change) {
    return withNodes(rewritten(dir, UnaryOperator.identity(), change).nodes);
  }

  public ClusterFile withNode(Node changed) {
    return withNodes(
        nodes.stream().map(node -> node.name.equals(changed.name) ? changed : node).toList());
  }

  ClusterFile plus(Node added) {
    return withNodes(Stream.concat(nodes.stream(), Stream.of(added)).toList());
  }

  ClusterFile without(String name) {
    return withNodes(nodes.stream().filter(node -> !node.name.equals(name)).toList());
  }

  private ClusterFile withNodes(List<Node> all) {
    return new ClusterFile(
        version, dir, token, adminToken, authority, separateHosts, all, provider);
  }

  private ClusterFile movedTo(String newDir) {
    // A path starts a word, an entry of a class path, or an option's value.
    Pattern old = Pattern.compile("(?<=^|[:=,]|://)" + Pattern.quote(dir + File.separator));
    String replacement = Matcher.quoteReplacement(newDir + File.separator);
    UnaryOperator<String> move = word -> old.matcher(word).replaceAll(replacement);
    return rewritten(newDir, move, words -> words.stream().map(move).toList());
  }

  private ClusterFile rewritten(
      String newDir, UnaryOperator<String> path, UnaryOperator<List<String>> command) {
    return new ClusterFile(
        version,
        newDir,
        token,
        adminToken,
        path.apply(authority),
        separateHosts,
        nodes.stream()
            .map(
                node ->
                    new Node(
                        node.name,
                        node.http,
                        path.apply(node.config),
                        path.apply(node.dataDir),
                        command.apply(node.command),
                        node.router))
            .toList(),
        provider == null ? null : new Provider(provider.http, command.apply(provider.command)));
  }

  @Override
  public String toString() {
    return "the cluster in " + dir; // Not its tokens.
  }
}
