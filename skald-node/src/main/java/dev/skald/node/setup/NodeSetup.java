package dev.skald.node.setup;

import static java.nio.file.FileVisitOption.FOLLOW_LINKS;

import dev.skald.core.directory.Overview;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.TextFiles;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Makes the folder of a node that joins a running cluster, with the settings and tokens of a node
 * that is in it. Its disk starts empty. Mistakes throw {@link ConfigException}.
 */
public final class NodeSetup {
  private static final String KNOWN_NODES = "knownNodes";
  private static final Pattern KNOWN_NODES_LINE =
      Pattern.compile("(?m)^[ \\t]*" + KNOWN_NODES + "[ \\t]*=.*$");

  /** What belongs to one node alone. */
  private static final Set<String> OWN =
      Set.of("data", "peer", "http", "nodes", "app", KNOWN_NODES);

  private final Path root;
  private final Path modelFolder;
  private final Authority authority;
  private final NodeConfig model;
  private final ObjectNode settings;

  /** {@code root} is the cluster's folder, and {@code modelFile} a node's configuration. */
  public NodeSetup(Path root, Path modelFile) throws IOException {
    this.root = root;
    modelFolder = modelFile.resolveSibling(".").toRealPath();
    authority = Authority.load(root.resolve(ClusterSetup.AUTHORITY));
    model = NodeConfig.load(modelFile);
    settings = (ObjectNode) TomlMapper.shared().readTree(TextFiles.read(modelFile));
  }

  /** The URL of a node that listens for clients at {@code endpoint}. */
  public URI url(Endpoint endpoint) {
    boolean plain = byProxy() || endpoint.loopback();
    return URI.create((plain ? "http://" : "https://") + endpoint);
  }

  /**
   * Refuses a folder that holds a node already. If the directory does not list that node, its data
   * is of another history of the cluster, and would overwrite this one.
   */
  public void requireUnused(String name) throws IOException {
    Path folder = root.resolve(name);
    if (!Folders.exists(folder)) {
      return;
    }
    try (Stream<Path> files =
        Files.find(folder, 2, (path, kind) -> kind.isRegularFile(), FOLLOW_LINKS)) {
      if (files.findAny().isPresent()) {
        throw new ConfigException(
            folder
                + " holds the files of a node that this cluster does not list, as after an earlier"
                + " copy was put back. Move it away, and never start it.");
      }
    }
  }

  /** Writes the folder of the last of {@code nodes}, which are the directory's up to that one. */
  public ClusterSetup.Node write(List<Overview.Node> nodes) throws IOException {
    Overview.Node added = nodes.getLast();
    Path file = root.resolve(added.name()).resolve(ClusterSetup.CONFIG);
    String text = text(nodes);
    NodeConfig config = NodeConfig.parse(text, file);
    Folders.createPrivate(root.resolve(added.name()));
    // Afresh even after an interrupted run, since tokens may have been revoked meanwhile.
    copyUnlessShared(model.http().clientTokens(), config.http().clientTokens());
    copyUnlessShared(model.http().adminTokens(), config.http().adminTokens());
    if (!Files.exists(file)) {
      Files.writeString(config.peer().authority(), TextFiles.read(model.peer().authority()));
      Folders.sync(config.peer().authority());
      try {
        ClusterSetup.issue(authority, config);
      } catch (GeneralSecurityException e) {
        throw new ConfigException("Can't make a certificate for " + added.name() + ": " + e, e);
      }
      Secrets.write(file, text); // Last, so that a folder with this file is whole.
    }
    return new ClusterSetup.Node(added.name(), URI.create(added.http()), file, config.data());
  }

  /**
   * Has each of these nodes' files count all the nodes that any of them does, so that a node knows
   * the later ones even with an old disk. All else in them stays as it is.
   */
  public static void introduce(List<Path> files) throws IOException {
    Map<Path, Integer> known = new TreeMap<>();
    for (Path file : files) {
      try {
        known.put(file, NodeConfig.load(file).knownNodes());
      } catch (ConfigException lost) {
        // A node whose file is lost or wrong must not stop the command that replaces it.
      }
    }
    int count = known.values().stream().reduce(0, Math::max);
    String line = KNOWN_NODES + " = " + count;
    for (Path file : known.keySet()) {
      if (known.getOrDefault(file, count) < count) {
        String text = TextFiles.read(file);
        Matcher old = KNOWN_NODES_LINE.matcher(text);
        String changed = old.find() ? old.replaceFirst(line) : line + "\n" + text;
        NodeConfig.parse(changed, file);
        Secrets.write(file, changed);
      }
    }
  }

  private void copyUnlessShared(Path tokens, Path to) throws IOException {
    if (sharedAs(tokens) == null) {
      Secrets.write(to, TextFiles.read(tokens));
    }
  }

  /** Where a file of the model's lies, if that is outside its folder, as in a secret store. */
  private @Nullable Path sharedAs(Path file) throws IOException {
    if (file.toRealPath().startsWith(modelFolder)) {
      return null;
    }
    // Only the model's own link is followed, since a store may turn its links at any time.
    boolean ownLink =
        Files.isSymbolicLink(file) && file.resolveSibling(".").toRealPath().startsWith(modelFolder);
    return (ownLink ? file.resolveSibling(Files.readSymbolicLink(file)) : file)
        .toAbsolutePath()
        .normalize();
  }

  private ObjectNode httpSettings(Overview.Node added) throws IOException {
    ObjectNode http = settings.objectNode();
    settings.path("http").optional("maxConnections").ifPresent(n -> http.set("maxConnections", n));
    Map<String, Path> files = new TreeMap<>();
    files.put("clientTokens", model.http().clientTokens());
    files.put("adminTokens", model.http().adminTokens());
    NodeConfig.Identity tls = model.http().tls();
    if (added.http().startsWith("https:")) {
      http.put("tls", true);
      if (tls != null && sharedAs(tls.certificate()) != null && sharedAs(tls.key()) != null) {
        files.put("certificate", tls.certificate());
        files.put("key", tls.key());
      }
    } else if (byProxy()) {
      http.put("tlsByProxy", true);
    }
    for (Map.Entry<String, Path> file : files.entrySet()) {
      Path shared = sharedAs(file.getValue());
      if (shared != null) {
        // A file of the cluster's folder must move with that folder.
        Path cluster = root.toAbsolutePath().normalize();
        Path path =
            shared.startsWith(cluster) ? cluster.resolve(added.name()).relativize(shared) : shared;
        http.put(file.getKey(), path.toString());
      }
    }
    return http;
  }

  private boolean byProxy() {
    return settings.path("http").path("tlsByProxy").asBoolean(false);
  }

  private String text(List<Overview.Node> nodes) throws IOException {
    Overview.Node added = nodes.getLast();
    ObjectNode top = settings.deepCopy().remove(OWN);
    top.put("node", added.name()).put("founders", model.founders());
    StringBuilder text = new StringBuilder(ClusterSetup.HEADING);
    text.append(TomlMapper.shared().writeValueAsString(top));
    ObjectNode http = httpSettings(added);
    if (!http.isEmpty()) {
      text.append("\n[http]\n").append(TomlMapper.shared().writeValueAsString(http));
    }
    for (Overview.Node node : nodes) {
      text.append(
          "\n[[nodes]]\nname = \"%s\"\npeer = \"%s\"\nhttp = \"%s\"\n"
              .formatted(node.name(), node.peer(), node.http()));
    }
    if (!added.zone().isEmpty()) {
      text.append(ClusterSetup.toml(Map.of("zone", added.zone())));
    }
    return text.append("\n[app]\n").append(ClusterSetup.toml(model.app())).toString();
  }
}
