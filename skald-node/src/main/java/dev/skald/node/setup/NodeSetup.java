package dev.skald.node.setup;

import static java.nio.file.FileVisitOption.FOLLOW_LINKS;

import dev.skald.core.directory.Overview;
import dev.skald.node.config.BackupSettings;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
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

  /** What belongs to one node alone. */
  private static final Set<String> OWN =
      Set.of("data", "peer", "http", "nodes", "app", KNOWN_NODES);

  /** Likewise, in {@code [http]}. The files that it names are in {@link #files}. */
  private static final Set<String> OWN_HTTP =
      Set.of("listen", "tls", "tlsByProxy", "certificate", "key", "clientTokens", "adminTokens");

  /** A file that the model names at {@code table.key}. A new node's copy is called {@code copy}. */
  private record NamedFile(String table, String key, Path path, String copy) {}

  private final Path root;
  private final Path modelFolder;
  private final Authority authority;
  private final NodeConfig model;
  private final ObjectNode settings;
  private final Map<String, String> addresses = new HashMap<>();

  /** {@code root} is the cluster's folder, and {@code modelFile} a node's configuration. */
  public NodeSetup(Path root, Path modelFile) throws IOException {
    this.root = root;
    modelFolder = modelFile.resolveSibling(".").toRealPath();
    authority = Authority.load(root.resolve(ClusterSetup.AUTHORITY));
    model = NodeConfig.load(modelFile);
    authority.requireTrustedBy(model);
    settings = (ObjectNode) TomlMapper.shared().readTree(TextFiles.read(modelFile));
  }

  /** The URL of a node that listens for clients at {@code endpoint}. */
  public URI url(Endpoint endpoint) {
    boolean plain = byProxy() || (endpoint.loopback() && model.http().tls() == null);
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

  /** Refuses a node whose folder {@link #write} would refuse, before the directory lists it. */
  public void check(List<Overview.Node> nodes) throws IOException {
    NodeConfig.parse(
        text(nodes), root.resolve(nodes.getLast().name()).resolve(ClusterSetup.CONFIG));
  }

  /** What the operator must still see to, before that node starts. */
  public List<String> leftToDo(Overview.Node added) throws IOException {
    List<String> notes = new ArrayList<>();
    for (NamedFile file : files(added)) {
      if (!Files.exists(file.path())) {
        notes.add(
            "%s needs the file of %s.%s, which is not on this machine"
                .formatted(added.name(), file.table(), file.key()));
      } else if (file.key().equals("certificate")) {
        notes.add(
            "%s serves the certificate %s. Replace it if clients know the node by another name"
                .formatted(added.name(), file.path()));
      }
    }
    return notes;
  }

  /** Writes the folder of the last of {@code nodes}, which are the directory's up to that one. */
  public ClusterSetup.Node write(List<Overview.Node> nodes) throws IOException {
    Overview.Node added = nodes.getLast();
    Path file = root.resolve(added.name()).resolve(ClusterSetup.CONFIG);
    String text = text(nodes);
    NodeConfig config = NodeConfig.parse(text, file);
    Folders.createPrivate(root.resolve(added.name()));
    // Afresh even after an interrupted run, since tokens may have been revoked meanwhile.
    for (NamedFile named : files(added)) {
      if (Files.exists(named.path()) && sharedAs(named.path()) == null) {
        Secrets.write(file.resolveSibling(named.copy()), TextFiles.read(named.path()));
      }
    }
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
    raise(files, KNOWN_NODES, NodeConfig::knownNodes, 0);
  }

  /**
   * Notes a history's depth in these files, so that no node serves from a disk of an earlier one.
   */
  public static void noteHistory(List<Path> files, int depth) throws IOException {
    raise(files, "knownHistory", NodeConfig::knownHistory, depth);
  }

  /** Gives a key, in each file, the highest value that any has, and at least {@code least}. */
  private static void raise(
      List<Path> files, String key, ToIntFunction<NodeConfig> value, int least) throws IOException {
    Map<Path, Integer> known = new TreeMap<>();
    for (Path file : files) {
      try {
        known.put(file, value.applyAsInt(NodeConfig.load(file)));
      } catch (ConfigException lost) {
        // A node whose file is lost or wrong must not stop the command that replaces it.
      }
    }
    int count = known.values().stream().reduce(least, Math::max);
    String line = key + " = " + count;
    for (Path file : known.keySet()) {
      if (known.getOrDefault(file, count) < count) {
        String text = TextFiles.read(file);
        Matcher old = Pattern.compile("(?m)^[ \\t]*" + key + "[ \\t]*=.*$").matcher(text);
        String changed = old.find() ? old.replaceFirst(line) : line + "\n" + text;
        NodeConfig.parse(changed, file);
        Secrets.write(file, changed);
      }
    }
  }

  /** The model's files that a new node needs too. It gets a certificate for peers of its own. */
  private List<NamedFile> files(Overview.Node added) {
    List<NamedFile> files = new ArrayList<>();
    files.add(new NamedFile("http", "clientTokens", model.http().clientTokens(), "client.tokens"));
    files.add(new NamedFile("http", "adminTokens", model.http().adminTokens(), "admin.tokens"));
    NodeConfig.Identity tls = model.http().tls();
    if (tls != null
        && added.http().startsWith("https:")
        && settings.path("http").has("certificate")
        && !tls.certificate()
            .normalize()
            .equals(model.peer().identity().certificate().normalize())) {
      files.add(new NamedFile("http", "certificate", tls.certificate(), "http.crt"));
      files.add(new NamedFile("http", "key", tls.key(), "http.key"));
    }
    BackupSettings backup = model.backup();
    if (backup != null && backup.key() != null) {
      files.add(new NamedFile("backup", "key", backup.key(), "backup.key"));
    }
    if (backup != null && backup.credentials() != null) {
      files.add(new NamedFile("backup", "credentials", backup.credentials(), "backup.credentials"));
    }
    return files;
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

  /** Has a new node's settings name its own copy of a file, or the one that all nodes share. */
  private void name(NamedFile file, ObjectNode table, String node) throws IOException {
    if (!Files.exists(file.path())) {
      // It lies only on the nodes' own machines.
      settings.path(file.table()).optional(file.key()).ifPresent(as -> table.set(file.key(), as));
      return;
    }
    Path shared = sharedAs(file.path());
    Path cluster = root.toAbsolutePath().normalize();
    if (shared != null) {
      // A file of the cluster's folder must move with that folder.
      Path path = shared.startsWith(cluster) ? cluster.resolve(node).relativize(shared) : shared;
      table.put(file.key(), path.toString());
    } else if (!file.copy().endsWith(".tokens")) { // Those have their default names.
      table.put(file.key(), file.copy());
    }
  }

  private ObjectNode httpSettings(Overview.Node added) {
    ObjectNode http = settings.deepCopy().withObjectProperty("http").remove(OWN_HTTP);
    if (added.http().startsWith("https:")) {
      http.put("tls", true);
    } else if (byProxy()) {
      http.put("tlsByProxy", true);
    }
    return http;
  }

  private boolean byProxy() {
    return settings.path("http").path("tlsByProxy").asBoolean(false);
  }

  /**
   * The directory knows only the addresses with which a node was listed. An operator changes them
   * in the files, so this goes by the node's own, or else by the model.
   */
  private String addressesOf(Overview.Node node) {
    String lines = "peer = \"%s\"\nhttp = \"%s\"\n";
    NodeConfig source = model;
    try {
      source = NodeConfig.load(root.resolve(node.name()).resolve(ClusterSetup.CONFIG));
    } catch (ConfigException lost) {
      // The node is new, or has gone.
    }
    return source.nodes().stream()
        .filter(member -> member.name().equals(node.name()))
        .map(member -> lines.formatted(member.peer(), member.http()))
        .findFirst()
        .orElseGet(() -> lines.formatted(node.peer(), node.http()));
  }

  private String text(List<Overview.Node> nodes) throws IOException {
    Overview.Node added = nodes.getLast();
    ObjectNode top = settings.deepCopy().remove(OWN);
    top.put("node", added.name()).put("founders", model.founders());
    if (added.router() != model.router()) {
      top.remove(ClusterSetup.LOOPS);
    }
    ObjectNode http = httpSettings(added);
    for (NamedFile file : files(added)) {
      ObjectNode table = file.table().equals("http") ? http : top.withObjectProperty(file.table());
      name(file, table, added.name());
    }
    StringBuilder text = new StringBuilder(ClusterSetup.HEADING);
    text.append(TomlMapper.shared().writeValueAsString(top));
    if (!http.isEmpty()) {
      text.append("\n[http]\n").append(TomlMapper.shared().writeValueAsString(http));
    }
    for (Overview.Node node : nodes) {
      text.append("\n[[nodes]]\nname = \"%s\"\n".formatted(node.name()));
      text.append(addresses.computeIfAbsent(node.name(), name -> addressesOf(node)));
      if (node.router()) {
        text.append(ClusterSetup.ROUTER);
      }
    }
    if (!added.zone().isEmpty()) {
      text.append(ClusterSetup.toml(Map.of("zone", added.zone())));
    }
    return text.append("\n[app]\n").append(ClusterSetup.toml(model.app())).toString();
  }
}
