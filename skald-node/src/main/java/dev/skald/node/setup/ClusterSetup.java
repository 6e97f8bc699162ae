package dev.skald.node.setup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.FirstPlacement;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.PlacementText;
import dev.skald.node.security.NodeName;
import dev.skald.node.security.Secrets;
import dev.skald.node.security.Tls;
import dev.skald.node.storage.NodeStorage;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Makes a new cluster: a folder for its certificate authority, and for each node a folder that can
 * be copied to its machine. Node <i>i</i>, counted from 1, serves HTTP on the base port plus
 * 10<i>i</i>, and its peers on the next port. Mistakes throw {@link ConfigException}.
 */
public final class ClusterSetup {
  /** What was made. {@code authority} is the certificate that HTTPS clients should trust. */
  public record Cluster(String token, String adminToken, Path authority, List<Node> nodes) {}

  /** One node's folder. The paths are absolute. */
  public record Node(String name, URI http, Path config, Path dataDir) {}

  public static final String CONFIG = "node.toml";
  static final String AUTHORITY = "authority";
  static final String HEADING =
      """
      # A Skald node. Paths are relative to this file.
      # Never change cluster, founders, shards, placement, or the names, order and number of [[nodes]].
      """;

  static final String ROUTER = "router = true\n";

  /** A router has more cores than the other nodes, so neither takes this key from the other. */
  static final String LOOPS = "loops";

  private static final String BACKUP_KEY = "backup.";
  private static final String UNFINISHED = "skald-unfinished";
  private static final int SHARDS_A_NODE = 3;

  private final List<Endpoint> http = new ArrayList<>();
  private final Map<String, Object> settings = new TreeMap<>();
  private final Map<String, Object> backup = new TreeMap<>();
  private final Map<String, String> app = new TreeMap<>();
  private final Map<String, List<String>> labels = new TreeMap<>();
  private final Map<String, Object> routersSettings = new TreeMap<>();
  private final int basePort;
  private final int founders;
  private int shards;
  private int copies = Topology.FEWEST_COPIES;
  private List<String> home = List.of();
  private boolean tlsByProxy;
  private boolean containers;
  private boolean withData = true;
  private String idPrefix = "skald-";

  private ClusterSetup(List<String> hosts, int basePort) {
    checkCount(hosts.size());
    this.basePort = basePort;
    founders = hosts.size();
    shards = SHARDS_A_NODE * founders;
    addNodes(hosts);
  }

  private void addNodes(List<String> hosts) {
    if (basePort < 0 || basePort + 10L * (http.size() + hosts.size()) + 1 > 65_535) {
      throw new ConfigException("The base port " + basePort + " leaves no room for the nodes");
    }
    for (String host : hosts) {
      http.add(Endpoint.parse(host + ":" + (basePort + 10 * (http.size() + 1))));
    }
  }

  public static ClusterSetup onLoopback(int nodes, int basePort) {
    checkCount(nodes);
    return onHosts(Collections.nCopies(nodes, "127.0.0.1"), basePort);
  }

  /** A node on each host. Off loopback, its clients use HTTPS. */
  public static ClusterSetup onHosts(List<String> hosts, int basePort) {
    return new ClusterSetup(hosts, basePort);
  }

  /** Adds a router on each host. They are numbered after the other nodes. */
  public ClusterSetup routers(List<String> hosts) {
    if (founders == 1) {
      throw new ConfigException("A cluster of one node has no routers");
    }
    addNodes(hosts);
    return this;
  }

  /** How many to begin with. The default is three for each node. */
  public ClusterSetup shards(int shards) {
    this.shards = shards;
    return this;
  }

  /** How many of each shard to keep. The default is three. */
  public ClusterSetup copies(int copies) {
    if (copies != Topology.FEWEST_COPIES && copies != Topology.MOST_COPIES) {
      throw new ConfigException("A cluster keeps 3 or 5 replicas of each shard, not " + copies);
    }
    if (copies > founders) {
      throw new ConfigException(
          "%1$d replicas need at least %1$d nodes, not %2$d. Change --nodes or --replicas"
              .formatted(copies, founders));
    }
    this.copies = copies;
    return this;
  }

  /** Keeps leaders in the first of these zones that is up. */
  public ClusterSetup home(List<String> zones) {
    home = List.copyOf(zones);
    return this;
  }

  /** Gives the nodes a {@code zone} or a {@code rack}: they take these names in turn. */
  public ClusterSetup label(String key, List<String> names) {
    if (names.isEmpty() || names.size() > http.size()) {
      throw new ConfigException(
          "Name from 1 to %s %ss, not %s".formatted(http.size(), key, names.size()));
    }
    Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      String first = spellings.computeIfAbsent(name, itself -> itself);
      if (!first.equals(name)) {
        throw new ConfigException(
            "The %ss %s and %s differ only in case, and would count as two"
                .formatted(key, first, name));
      }
    }
    labels.put(key, List.copyOf(names));
    return this;
  }

  /** Serves plain HTTP off loopback too, because a proxy in front provides TLS. */
  public ClusterSetup tlsByProxy() {
    tlsByProxy = true;
    return this;
  }

  /**
   * For nodes that each have a network address and an empty volume of their own. All use the first
   * node's ports, and no data folder is made: {@code skald found} founds them once they run.
   */
  public ClusterSetup inContainers() {
    containers = true;
    withData = false;
    return this;
  }

  /** Makes no data folders, because a backup is to fill them. Such a cluster can't be founded. */
  public ClusterSetup forRestore() {
    idPrefix = NodeConfig.RESTORED_PREFIX;
    withData = false;
    return this;
  }

  /** Sets a key of every node's file: a top-level one, or one such as {@code backup.every}. */
  public ClusterSetup set(String key, String value) {
    Map<String, Object> table = key.startsWith(BACKUP_KEY) ? backup : settings;
    String name = key.startsWith(BACKUP_KEY) ? key.substring(BACKUP_KEY.length()) : key;
    table.put(name, typed(value));
    return this;
  }

  /** Sets a top-level key of the routers' files alone. */
  public ClusterSetup setOnRouters(String key, String value) {
    routersSettings.put(key, typed(value));
    return this;
  }

  private static Object typed(String value) {
    if (value.matches("true|false")) {
      return Boolean.valueOf(value);
    }
    return value.matches("\\d{1,9}") ? Integer.valueOf(value) : value;
  }

  /** Adds settings of the application. */
  public ClusterSetup app(Map<String, String> settings) {
    app.putAll(settings);
    return this;
  }

  /** Writes the cluster into {@code dir}, which may hold other files but no cluster. */
  public Cluster write(Path dir) {
    Path root = dir.toAbsolutePath().normalize();
    String id = idPrefix + Secrets.randomHex(8);
    // This fails before anything is written.
    NodeConfig unplaced = NodeConfig.parse(configText(id, 0, ""), Path.of(CONFIG));
    NodeConfig.parse(configText(id, http.size() - 1, ""), Path.of(CONFIG));
    List<NodeSpec> members = unplaced.clusterMap().nodes();
    String objection = NodeSpec.objectionToHome(home, members);
    if (objection != null) {
      throw new ConfigException("--home is wrong: " + objection);
    }
    String placement = PlacementText.write(FirstPlacement.of(members, shards, copies), founders);
    requireNoCluster(root);
    try {
      Authority authority = Authority.create(root.resolve(AUTHORITY), id);
      Path trusted = root.resolve(AUTHORITY).resolve(Authority.CERTIFICATE);
      String token = Secrets.randomHex(24);
      String adminToken = Secrets.randomHex(24);
      List<Node> nodes = new ArrayList<>();
      for (int i = 0; i < http.size(); i++) {
        Folders.createPrivate(root.resolve(name(i)));
        Path file = configFile(root, i);
        String text = configText(id, i, placement);
        NodeConfig config = NodeConfig.parse(text, file);
        Folders.sync(Files.copy(trusted, config.peer().authority()));
        issue(authority, config);
        Secrets.write(config.http().clientTokens(), token + "\n");
        Secrets.write(config.http().adminTokens(), adminToken + "\n");
        List<Integer> held = config.topology().shardsOn(i).stream().map(ShardSpec::id).toList();
        if (withData) {
          NodeStorage.format(config.data(), config.clusterIdentity(), i, held);
        }
        Secrets.write(file, text); // Last, so that a folder with this file is whole.
        nodes.add(new Node(name(i), url(i), file, config.data()));
      }
      return new Cluster(token, adminToken, trusted, List.copyOf(nodes));
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException("Can't write a cluster in " + root + ": " + e, e);
    }
  }

  /**
   * Writes the cluster unless {@code dir} has it already, and begins again if a crash cut an
   * earlier call short. A file marks the time in which all of the cluster is new and nothing has
   * run.
   */
  public void writeIfAbsent(Path dir) {
    Path last = configFile(dir, http.size() - 1);
    Path mark = dir.resolve(UNFINISHED);
    try {
      if (!Folders.exists(mark)) {
        if (Folders.exists(configFile(dir, 0))) {
          return;
        }
        requireNoCluster(dir);
        Folders.createPrivate(dir);
      }
      try (FileChannel marked = FileChannel.open(mark, CREATE, WRITE)) {
        marked.lock(); // Another process may be writing it now.
        Folders.sync(dir);
        if (!Folders.exists(last)) {
          for (Path part : partsIn(dir)) {
            Folders.delete(part);
          }
          write(dir);
        }
        Files.deleteIfExists(mark);
        Folders.sync(dir);
      }
    } catch (IOException e) {
      throw new ConfigException("Can't write a cluster in " + dir + ": " + e, e);
    }
  }

  private List<Path> partsIn(Path root) {
    return IntStream.range(-1, http.size())
        .mapToObj(i -> root.resolve(i < 0 ? AUTHORITY : name(i)))
        .toList();
  }

  private void requireNoCluster(Path root) {
    for (Path part : partsIn(root)) {
      if (Files.exists(part, LinkOption.NOFOLLOW_LINKS)) {
        throw new ConfigException(part + " exists already; make a new cluster in a new folder");
      }
    }
  }

  /** Where {@link #write} puts the configuration of a node, counted from 0. */
  public static Path configFile(Path dir, int node) {
    return dir.resolve(name(node)).resolve(CONFIG);
  }

  /**
   * Gives each of these nodes whose folder is in {@code dir} a new key and certificate, which it
   * takes up when it restarts. Old and new work together. Returns the files that changed.
   */
  public static List<Path> renewCertificates(Path dir, List<String> names) {
    try {
      Authority authority = Authority.load(dir.resolve(AUTHORITY));
      List<Path> changed = new ArrayList<>();
      for (Path file :
          names.stream()
              .map(name -> dir.resolve(name).resolve(CONFIG))
              .filter(Files::exists)
              .toList()) {
        NodeConfig config = NodeConfig.load(file);
        NodeConfig.Identity files = config.peer().identity();
        if (!NodeName.of(Tls.certificate(files.certificate())).equals(NodeName.of(config))) {
          throw new ConfigException(file + " describes another node than " + files.certificate());
        }
        authority.requireTrustedBy(config);
        issue(authority, config);
        changed.addAll(List.of(files.certificate(), files.key()));
      }
      return changed;
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException("Can't renew the certificates in " + dir + ": " + e, e);
    }
  }

  static void issue(Authority authority, NodeConfig config)
      throws IOException, GeneralSecurityException {
    String host = config.nodes().get(config.node()).http().getHost();
    authority.issue(NodeName.of(config), host, config.peer().identity());
  }

  private String configText(String id, int node, String placement) {
    Map<String, Object> keys = new TreeMap<>(settings);
    if (founders < http.size()) {
      keys.put("founders", founders);
    }
    if (node >= founders) {
      keys.remove(LOOPS);
      keys.putAll(routersSettings);
    }
    if (!home.isEmpty()) {
      keys.put("home", String.join(",", home));
    }
    if (!placement.isEmpty()) {
      keys.put("placement", placement);
    }
    StringBuilder text = new StringBuilder(HEADING);
    text.append(
        """
        version = 1
        cluster = "%s"
        node = "%s"
        shards = %s
        %s
        """
            .formatted(id, name(node), shards, toml(keys)));
    // Containers' files differ only in the node's name, so that one can serve for all.
    text.append(
        containers
            ? "[http]\n"
            : "[peer]\nlisten = \"%s\"\n\n[http]\nlisten = \"%s\"\n"
                .formatted(peer(node), endpoint(node)));
    if (!http.get(node).loopback()) {
      text.append(tlsByProxy ? "tlsByProxy = true\n" : "tls = true\n");
    }
    for (int i = 0; i < http.size(); i++) {
      text.append(
          "\n[[nodes]]\nname = \"%s\"\npeer = \"%s\"\nhttp = \"%s\"\n"
              .formatted(name(i), peer(i), url(i)));
      if (i >= founders) {
        text.append(ROUTER);
      }
      for (Map.Entry<String, List<String>> label : labels.entrySet()) {
        List<String> names = label.getValue();
        text.append(toml(Map.of(label.getKey(), names.get(i % names.size()))));
      }
    }
    if (!backup.isEmpty()) {
      text.append("\n[backup]\n").append(toml(backup));
    }
    return text.append("\n[app]\n").append(toml(app)).toString();
  }

  static String toml(Map<String, ?> values) {
    return values.isEmpty() ? "" : TomlMapper.shared().writeValueAsString(values);
  }

  private static String name(int node) {
    return "n" + (node + 1);
  }

  private Endpoint endpoint(int node) {
    return new Endpoint(http.get(node).host(), http.get(containers ? 0 : node).port());
  }

  private Endpoint peer(int node) {
    return new Endpoint(http.get(node).host(), endpoint(node).port() + 1);
  }

  private URI url(int node) {
    boolean plain = tlsByProxy || http.get(node).loopback();
    return URI.create((plain ? "http://" : "https://") + endpoint(node));
  }

  private static void checkCount(int nodes) {
    if (nodes < 1 || nodes == 2) {
      throw new ConfigException("A cluster has one node, or at least three, not " + nodes);
    }
  }
}
