package dev.skald.cli.local;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.skald.cli.jvm.ApplicationOptions;
import dev.skald.cli.jvm.Example;
import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.core.cluster.Topology;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Memory;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import dev.skald.node.storage.folder.Folders;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code init} and {@code up} share, and the cluster that they describe. */
public final class ClusterOptions {
  static final int MOST_WITHOUT_ROUTERS = 64;
  static final String NEEDS_ROUTERS =
      "A cluster of over " + MOST_WITHOUT_ROUTERS + " nodes needs routers (docs/cluster.md).";

  private static final int DEFAULT_NODES = 3;
  private static final int DEFAULT_PORT = 9000;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "1, or 3 or more. Default: one for each replica.")
  private @Nullable Integer nodes;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Copies of each shard: 3, or 5 to outlast any two hosts. Default: 3.")
  private @Nullable Integer replicas;

  @Option(
      names = "--port",
      paramLabel = "BASE",
      description = "Node i serves on BASE+10i, and meets peers on the next port. Default: 9000.")
  private @Nullable Integer port;

  @Option(
      names = "--provider",
      paramLabel = "URL",
      description = "Tidewell's payment provider. Default: a simulated one on port BASE.")
  private @Nullable URI provider;

  @Mixin private ApplicationOptions application = new ApplicationOptions();

  @Option(names = "--app", paramLabel = "KEY=VALUE", description = "A setting of the application.")
  private Map<String, String> app = new LinkedHashMap<>();

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "One machine for each node, instead of loopback. Clients then use HTTPS.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--routers",
      paramLabel = "N|HOST",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "How many routers to add, or with --hosts their machines. Default: none.")
  private List<String> routers = new ArrayList<>();

  @Option(
      names = "--zones",
      paramLabel = "ZONE",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Each node's zone, in order. A shorter list is repeated. Default: none.")
  private @Nullable List<String> zones;

  @Option(
      names = "--racks",
      paramLabel = "RACK",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Likewise, its rack.")
  private @Nullable List<String> racks;

  @Option(
      names = "--home",
      paramLabel = "ZONE",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Keep leaders in the first of these zones that is up. Default: in all.")
  private List<String> home = new ArrayList<>();

  @Option(
      names = "--tls-by-proxy",
      description = "With --hosts: serve plain HTTP, because a proxy in front provides TLS.")
  private boolean tlsByProxy;

  @Option(
      names = "--containers",
      description = "With --hosts: one pair of ports for all, and empty volumes. See: skald found")
  private boolean containers;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "In all. Default: 3 for each node. A loop should lead one.")
  private @Nullable Integer shards;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "For each node's whole process. Default: its share of half the machine, up to 4GiB.")
  private @Nullable String memory;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "How long keys, finished sagas and journals are kept. Default: 24h.")
  private @Nullable String retention;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Each node's event loops, but not a router's. Default: 3 for every 4 cores.")
  private @Nullable String loops;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A top-level key of node.toml, or backup.KEY.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--set-routers",
      paramLabel = "KEY=VALUE",
      description = "A top-level key of the routers' node.toml alone, such as loops or memory.")
  private Map<String, String> routersSettings = new LinkedHashMap<>();

  /** Writes the cluster's folder. {@code cluster.json} comes last, and marks it as complete. */
  ClusterFile create(Path folder, Example example, AotCache caches)
      throws IOException, InterruptedException {
    ClusterFile file = prepare(folder, example, UnaryOperator.identity());
    file.write(); // The cluster is usable even if the training is interrupted.
    file = caches.addTo(file);
    file.write();
    return file;
  }

  public boolean namesZones() {
    return zones != null;
  }

  public boolean namesCode() {
    return application.classpath != null;
  }

  /** The application's settings that options give. */
  public Map<String, String> givenApp() {
    Map<String, String> given = new LinkedHashMap<>(app);
    if (provider != null) {
      given.put("provider", provider.toString());
    }
    return given;
  }

  /** The names of those that the backup's cluster is not known to have had with that value. */
  public List<String> appChangedFrom(BackupStore.Origin origin) {
    Map<String, String> given = givenApp();
    boolean sealed = origin.sealed() != null && origin.sealed().names().contains("provider");
    // A backup names no provider if that was simulated, and so holds no charge to repeat.
    if (!app.containsKey("provider") && !origin.app().containsKey("provider") && !sealed) {
      given.remove("provider");
    }
    given.entrySet().removeAll(origin.app().entrySet());
    return List.copyOf(given.keySet());
  }

  /** Takes what no option has given from a backup. {@code classpath} is its code, or empty. */
  public void inherit(BackupStore.Origin origin, String classpath, Example example)
      throws IOException {
    boolean ofExample =
        origin.mainClass() == null || origin.mainClass().equals(example.mainClass());
    require(
        ofExample || application.given() || !classpath.isEmpty(),
        "That backup does not hold the application's code; give it with --classpath");
    require(
        shards == null || shards == origin.shards(),
        "A restored cluster keeps the backup's shards; leave out --shards");
    shards = origin.shards();
    nodes = nodes != null || separateHosts() ? nodes : Integer.valueOf(origin.nodes());
    Map<String, String> kept = new LinkedHashMap<>(origin.settings());
    boolean alone = (separateHosts() ? hosts.size() : nodeCount()) == 1;
    if (kept.remove(BackupStore.Origin.REPLICAS) != null && replicas == null && !alone) {
      replicas = Topology.MOST_COPIES;
    }
    kept.forEach(settings::putIfAbsent);
    origin.app().forEach(app::putIfAbsent);
    if (provider == null && ofExample && app.containsKey("provider")) {
      provider = URI.create(app.get("provider"));
    }
    if (!classpath.isEmpty()) {
      application.classpath = classpath;
    }
    if (application.mainClass == null
        && namesCode()
        && new Libraries(application.classpath).springBoot() == null) {
      application.mainClass = origin.mainClass();
    }
  }

  /**
   * The default of {@code shardsPerNode} counts only the founding shards, but all restored nodes
   * are founders. This counts the {@code saved} ones, and rounds down so that none splits at once.
   */
  public void keepGrowing(BackupStore.Origin origin, int saved) {
    int founders = Math.max(1, separateHosts() ? hosts.size() : nodeCount());
    int each = Math.min(saved / Math.max(founders, origin.nodes()), NodeConfig.MAX_SHARDS_PER_NODE);
    if (each > origin.shards() / founders) {
      settings.putIfAbsent("shardsPerNode", Integer.toString(each));
    }
  }

  /** As {@link #create}, but the caller adds the data, the cache and {@code cluster.json}. */
  public ClusterFile prepareWithoutData(Path folder, Example example) throws IOException {
    return prepare(folder, example, ClusterSetup::forRestore);
  }

  private ClusterFile prepare(Path folder, Example example, UnaryOperator<ClusterSetup> adjust)
      throws IOException {
    check(folder);
    Libraries libraries = new Libraries(application.classpath);
    List<String> jvm = libraries.jvmFlags();
    String main = application.mainClassIn(libraries, example);
    boolean ownProvider = provider == null && !application.given();
    URI providerUri = ownProvider ? URI.create("http://127.0.0.1:" + basePort()) : provider;

    Path dir = Folders.create(folder).toRealPath();
    ClusterSetup.Cluster cluster = adjust.apply(setup(providerUri)).write(dir);
    String installed = libraries.installIn(dir);
    List<ClusterFile.Node> members = new ArrayList<>();
    for (ClusterSetup.Node node : cluster.nodes()) {
      NodeConfig config = NodeConfig.load(node.config());
      members.add(
          new ClusterFile.Node(
              node.name(),
              node.http(),
              node.config().toString(),
              node.dataDir().toString(),
              JavaCommand.node(
                  config.memory(), config.loops(), jvm, installed, main, node.config()),
              config.router()));
    }
    return new ClusterFile(
        ClusterFile.VERSION,
        dir.toString(),
        cluster.token(),
        cluster.adminToken(),
        cluster.authority().toString(),
        !hosts.isEmpty(),
        members,
        ownProvider
            ? new ClusterFile.Provider(
                requireNonNull(providerUri),
                JavaCommand.provider(installed, example.providerClass(), basePort()))
            : null);
  }

  /** An option can't change a cluster that exists, so one that disagrees with it is a mistake. */
  void requireMatch(ClusterFile cluster) {
    ClusterFile.Node first = cluster.model();
    NodeConfig config = NodeConfig.load(Path.of(first.config()));
    match("--nodes", nodes, config.founders());
    match("--port", port, config.nodes().getFirst().http().getPort() - 10);
    if (!routers.isEmpty()) {
      long actual = cluster.nodes().stream().filter(ClusterFile.Node::isRouter).count();
      match("--routers", routerHosts().size(), actual);
    }
    match("--shards", shards, config.shards());
    match("--replicas", replicas, config.topology().copies());
    if (config.node() < config.founders()) { // Later nodes' files leave these to the directory.
      matchInTurn("--zones", zones, config.nodes().stream().map(NodeConfig.Member::zone).toList());
      matchInTurn("--racks", racks, config.nodes().stream().map(NodeConfig.Member::rack).toList());
    }
    match("--provider", provider, config.app().get("provider"));
    if (!JavaCommand.runsSpringBootJar(first.command())) { // Its jar names the real one.
      match("--main", application.mainClass, JavaCommand.mainClassOf(first.command()));
    }
  }

  /** Whether any option was given that only a new cluster heeds. */
  boolean hasSettings() {
    return application.classpath != null
        || !app.isEmpty()
        || !home.isEmpty()
        || !allSettings().isEmpty()
        || !routersSettings.isEmpty();
  }

  boolean containers() {
    return containers;
  }

  public boolean separateHosts() {
    return !hosts.isEmpty();
  }

  private static void matchInTurn(String option, @Nullable List<String> given, List<String> all) {
    if (given != null) {
      List<String> dealt =
          IntStream.range(0, all.size()).mapToObj(i -> given.get(i % given.size())).toList();
      match(option, String.join(",", dealt), String.join(",", all));
    }
  }

  private static void match(String option, @Nullable Object given, @Nullable Object actual) {
    if (given != null && !given.toString().equals(String.valueOf(actual))) {
      throw new ConfigException(
          "This cluster was made with %s %s, not %s; use another --dir for a new one"
              .formatted(option, actual, given));
    }
  }

  private void check(Path folder) throws IOException {
    require(!Files.exists(ClusterFile.in(folder)), folder + " already holds a cluster");
    require(!Files.isRegularFile(folder), folder + " is a file, not a folder");
    require(
        !folder.toAbsolutePath().toString().contains(File.pathSeparator),
        "Java can't load code from a folder with " + File.pathSeparator + " in its path");
    require(basePort() > 0, "--port must be a port number, from 1");
    require(!containers || separateHosts(), "--containers needs --hosts");
    require(routersSettings.isEmpty() || !routerHosts().isEmpty(), "--set-routers needs --routers");
    require(
        Math.max(nodeCount(), hosts.size()) <= MOST_WITHOUT_ROUTERS || !routers.isEmpty(),
        NEEDS_ROUTERS + " Give --routers, or --routers 0 to do without.");
    require(!tlsByProxy || separateHosts(), "--tls-by-proxy needs --hosts");
    require(
        !separateHosts() || nodes == null || nodes == hosts.size(),
        "--nodes must equal the number of --hosts");
    require(
        !separateHosts() || provider != null || application.given(),
        "--hosts needs --provider: for a test, run \"skald provider --listen HOST\" on a machine");
    require(
        provider == null
            || (provider.getHost() != null && provider.toString().matches("https?://[^?#]*")),
        "--provider must be a URL such as http://127.0.0.1:8999");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ConfigException(otherwise);
    }
  }

  private ClusterSetup setup(@Nullable URI providerUri) {
    ClusterSetup setup =
        separateHosts()
            ? ClusterSetup.onHosts(hosts, basePort())
            : ClusterSetup.onLoopback(nodeCount(), basePort());
    if (!routerHosts().isEmpty()) {
      setup = setup.routers(routerHosts());
    }
    routersSettings.forEach(setup::setOnRouters);
    if (shards != null) {
      setup = setup.shards(shards);
    }
    if (replicas != null) {
      setup = setup.copies(replicas);
    }
    if (zones != null) {
      setup = setup.label("zone", zones);
    }
    if (racks != null) {
      setup = setup.label("rack", racks);
    }
    if (containers) {
      setup = setup.inContainers();
    }
    if (tlsByProxy) {
      setup = setup.tlsByProxy();
    }
    Map<String, String> keys = allSettings();
    keys.putIfAbsent("memory", (defaultMemory() >> 20) + "MiB");
    for (Map.Entry<String, String> setting : keys.entrySet()) {
      setup = setup.set(setting.getKey(), setting.getValue());
    }
    Map<String, String> application = new LinkedHashMap<>(app);
    if (providerUri != null) {
      application.put("provider", providerUri.toString());
    }
    return setup.home(home).app(application);
  }

  private Map<String, String> allSettings() {
    Map<String, String> all = new LinkedHashMap<>(settings);
    all.compute("memory", (key, old) -> memory == null ? old : memory);
    all.compute("retention", (key, old) -> retention == null ? old : retention);
    all.compute("loops", (key, old) -> loops == null ? old : loops);
    return all;
  }

  private long defaultMemory() {
    if (separateHosts()) {
      return Memory.LARGEST_DEFAULT;
    }
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        machine / 2 / (nodeCount() + routerHosts().size()), Memory.LEAST, Memory.LARGEST_DEFAULT);
  }

  private List<String> routerHosts() {
    boolean counted = routers.size() == 1 && routers.getFirst().matches("\\d{1,4}");
    require(
        routers.isEmpty() || routers.equals(List.of("0")) || counted != separateHosts(),
        "--routers takes the routers' machines with --hosts, and otherwise how many there are");
    return counted
        ? Collections.nCopies(Integer.parseInt(routers.getFirst()), "127.0.0.1")
        : routers;
  }

  private int nodeCount() {
    return nodes != null
        ? nodes
        : replicas != null ? Math.max(replicas, DEFAULT_NODES) : DEFAULT_NODES;
  }

  private int basePort() {
    return port == null ? DEFAULT_PORT : port;
  }
}
