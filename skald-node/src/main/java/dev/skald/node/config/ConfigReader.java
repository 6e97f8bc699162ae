package dev.skald.node.config;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.node.config.NodeConfig.Identity;
import dev.skald.node.config.NodeConfig.Member;
import dev.skald.node.http.HttpServer;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Turns a TOML file into a {@link NodeConfig}. */
final class ConfigReader {
  /** The keys at the top of the file that an operator may add. */
  private static final List<String> SETTINGS =
      List.of(
          "data",
          "loops",
          "memory",
          "retention",
          "handlerTimeout",
          "retainedLog",
          "eraseWithin",
          "directReads",
          "rebuildAfter",
          "shardsPerNode",
          "traces",
          "tracesHeaders",
          "watchOrigins");

  private static final int VERSION = 1;

  private final Path file;

  private ConfigReader(Path file) {
    this.file = file;
  }

  static NodeConfig read(String text, Path file, boolean withEnvironment) {
    try {
      if (text.isBlank()) {
        throw new ConfigException("the file is empty");
      }
      ObjectNode keys = (ObjectNode) TomlMapper.shared().readTree(text);
      if (withEnvironment) {
        EnvironmentVariables.override(keys);
      }
      ConfigTable root = new ConfigTable(keys, "");
      NodeConfig config = new ConfigReader(file.toAbsolutePath()).config(root);
      if (withEnvironment) {
        EnvironmentVariables.requireZoneOf(config.nodes().get(config.node()));
      }
      return config;
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      String hint = text.contains("\u00A0") ? " (the file has a no-break space)" : "";
      throw new ConfigException(
          file + line + ": not valid TOML: " + e.getOriginalMessage() + hint, e);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  private NodeConfig config(ConfigTable root) {
    if (root.has("version") && root.number("version", 1, 1000) != VERSION) {
      throw root.wrong("version", "must be " + VERSION + " for this release");
    }
    Stream<String> fixed =
        Stream.of(
            "version",
            "cluster",
            "node",
            "founders",
            "knownNodes",
            "knownHistory",
            "shards",
            "placement",
            "home");
    Stream<String> tables = Stream.of("peer", "http", "nodes", "backup", "app");
    root.allowing(
        Stream.of(fixed, SETTINGS.stream(), tables).flatMap(keys -> keys).toArray(String[]::new));
    List<Member> nodes = members(root);
    int node = nodes.stream().map(Member::name).toList().indexOf(root.text("node"));
    if (node < 0) {
      throw root.wrong(
          "node", "must be the name of one of the [[nodes]], not \"" + root.text("node") + "\"");
    }
    boolean router = nodes.get(node).router();
    Runtime runtime = Runtime.getRuntime();
    int founders = root.has("founders") ? root.number("founders", 3, nodes.size()) : nodes.size();
    if (nodes.subList(0, founders).stream().anyMatch(Member::router)) {
      throw root.wrong("founders", "must count only the nodes before the first router");
    }
    int shards = root.number("shards", 1, 65_536);
    Duration retention = root.duration("retention", Settings.DEFAULT.retention(), "1s");
    Memory memory =
        new Memory(
            root.size("memory", Memory.aroundThisHeap().total(), (Memory.LEAST >> 20) + "MiB"),
            router);
    return new NodeConfig(
        root.parsed("cluster", ConfigReader::name),
        node,
        nodes,
        founders,
        Math.max(nodes.size(), root.has("knownNodes") ? root.number("knownNodes", 1, 10_000) : 0),
        root.has("knownHistory") ? root.number("knownHistory", 0, 1_000_000) : 0,
        shards,
        root.has("placement") ? placement(root, founders, shards) : "",
        path(root, "data", "data"),
        root.has("loops")
            ? root.number("loops", 1, 256)
            : defaultLoops(runtime.availableProcessors(), router),
        memory,
        retention,
        root.duration("handlerTimeout", Duration.ofMillis(500), "100ms"),
        root.size("retainedLog", 2L << 30, "1MiB"),
        root.duration("eraseWithin", defaultEraseWithin(retention), "4s"),
        root.flag("directReads"),
        root.duration("rebuildAfter", Growth.DEFAULT_REBUILD_AFTER, "5s"),
        root.has("shardsPerNode")
            ? root.number("shardsPerNode", 0, NodeConfig.MAX_SHARDS_PER_NODE)
            : shards / founders,
        peer(root.table("peer"), nodes.get(node)),
        http(root, nodes.get(node), memory),
        root.has("traces") || root.has("tracesHeaders") ? traces(root) : null,
        root.has("backup") ? backup(root.table("backup")) : null,
        app(root.table("app")),
        root.only(SETTINGS.stream().filter(key -> !key.equals("data")).toList()));
  }

  private static String placement(ConfigTable root, int founders, int shards) {
    return PlacementText.write(
        root.parsed("placement", text -> PlacementText.read(text, founders, shards)), founders);
  }

  private static TraceSettings traces(ConfigTable root) {
    return new TraceSettings(
        root.parsed("traces", ConfigReader::url),
        root.has("tracesHeaders")
            ? root.parsed("tracesHeaders", TraceSettings::parseHeaders)
            : Map.of());
  }

  private BackupSettings backup(ConfigTable table) {
    return BackupSettings.read(table, key -> path(table, key, ""));
  }

  private static Duration defaultEraseWithin(Duration retention) {
    return Duration.ofSeconds(Math.clamp(retention.toSeconds(), 60, 24 * 3600));
  }

  /** A line added at the end of the file lands in this table, where it would be ignored. */
  private static Map<String, String> app(ConfigTable table) {
    for (String key : SETTINGS) {
      if (table.has(key)) {
        throw table.wrong(key, "belongs at the top of the file, before the first [table]");
      }
    }
    return table.all();
  }

  private static List<Member> members(ConfigTable root) {
    List<Member> members = new ArrayList<>();
    Set<Object> seen = new HashSet<>();
    List<String> home = root.has("home") ? root.parsed("home", ConfigReader::names) : List.of();
    for (ConfigTable table : root.tables("nodes")) {
      table.allowing("name", "peer", "http", "machine", "zone", "rack", "router");
      Endpoint peer = table.parsed("peer", Endpoint::parse);
      String zone = table.has("zone") ? table.parsed("zone", ConfigReader::name) : "";
      Member member =
          new Member(
              table.parsed("name", ConfigReader::name),
              peer,
              table.parsed("http", ConfigReader::url),
              table.has("machine") ? table.parsed("machine", ConfigReader::name) : peer.host(),
              zone,
              table.has("rack") ? table.parsed("rack", ConfigReader::name) : "",
              table.flag("router"),
              home.indexOf(zone) + 1);
      if (!seen.add(member.name())) {
        throw table.wrong("name", "is the same as an earlier node's");
      }
      if (!seen.add(member.peer())) {
        throw table.wrong("peer", "is the same as an earlier node's");
      }
      members.add(member);
    }
    if (members.isEmpty() || members.size() == 2) {
      throw root.wrong("nodes", "must list one node, or at least three");
    }
    return List.copyOf(members);
  }

  private static List<String> names(String text) {
    return Stream.of(text.split("\\s*,\\s*", -1)).map(ConfigReader::name).toList();
  }

  private NodeConfig.Peer peer(ConfigTable table, Member self) {
    table.allowing("listen", "authority", "certificate", "key");
    return new NodeConfig.Peer(
        table.has("listen") ? table.parsed("listen", Endpoint::parse) : self.peer(),
        path(table, "authority", "authority.crt"),
        identity(table));
  }

  private NodeConfig.Http http(ConfigTable root, Member self, Memory memory) {
    ConfigTable table = root.table("http");
    Identity forPeers = identity(root.table("peer"));
    table.allowing(
        "listen",
        "tls",
        "tlsByProxy",
        "certificate",
        "key",
        "clientTokens",
        "adminTokens",
        "maxConnections",
        "idleTimeout");
    URI own = self.http();
    int port = own.getPort() >= 0 ? own.getPort() : own.getScheme().equals("https") ? 443 : 80;
    Endpoint listen =
        table.has("listen")
            ? table.parsed("listen", Endpoint::parse)
            : new Endpoint(own.getHost(), port);
    boolean tls = table.flag("tls");
    if (!table.flag("tlsByProxy") && !tls && !listen.loopback()) {
      throw table.wrong(
          "tls",
          "must be true to listen on "
              + listen
              + ", or tokens would travel in the clear; if a proxy in front provides TLS, set"
              + " http.tlsByProxy = true");
    }
    if (!tls && (table.has("certificate") || table.has("key"))) {
      throw table.wrong("tls", "must be true when http.certificate or http.key is given");
    }
    boolean shared =
        EnvironmentVariables.owns(forPeers.key()) && !table.has("certificate") && !table.has("key");
    return new NodeConfig.Http(
        listen,
        !tls ? null : shared ? forPeers : identity(table),
        path(table, "clientTokens", "client.tokens"),
        path(table, "adminTokens", "admin.tokens"),
        table.has("maxConnections")
            ? table.number("maxConnections", 1, 10_000_000)
            : Math.min(openFiles(50), tls ? memory.secureConnections() : Integer.MAX_VALUE),
        table.duration("idleTimeout", HttpServer.Limits.IDLE_TIMEOUT, "1s"),
        root.has("watchOrigins") ? origins(root) : List.of());
  }

  /** Each is written as browsers send it, or it would never match. */
  private static List<String> origins(ConfigTable root) {
    List<String> origins = List.of(root.text("watchOrigins").strip().split("\\s*,\\s*"));
    for (String origin : origins) {
      if (!origin.matches("https?://[a-z0-9.:\\[\\]-]+")
          || origin.matches("https:.*:443|http:.*:80")) {
        throw root.wrong(
            "watchOrigins",
            "must be like https://shop.example, in lower case, with no path, wildcard or default port");
      }
    }
    return origins;
  }

  /** A share of the files that the process may have open. */
  static int openFiles(int percent) {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : 20_000;
    return (int) (Math.min(limit, 100_000) * percent / 100);
  }

  private Identity identity(ConfigTable table) {
    return new Identity(path(table, "certificate", "node.crt"), path(table, "key", "node.key"));
  }

  private Path path(ConfigTable table, String key, String fallback) {
    Path path = table.has(key) ? table.parsed(key, LocalPath::parse) : Path.of(fallback);
    return EnvironmentVariables.owns(path) ? path : file.resolveSibling(path).normalize();
  }

  private static String name(String text) {
    if (!text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,39}")) {
      throw new ConfigException("a name has 1 to 40 letters, digits, dots, - or _");
    }
    return text;
  }

  /** Its errors never quote the text, which may hold a password. */
  private static URI url(String text) {
    String problem = "it is not http://HOST:PORT or https://HOST:PORT";
    try {
      URI uri = new URI(text);
      if (uri.getHost() != null && text.matches("https?://.*")) {
        return uri;
      }
    } catch (URISyntaxException malformed) {
      problem += " (" + malformed.getReason() + ")";
    }
    throw new ConfigException(problem);
  }

  /**
   * The log, checkpoints and the compiler need cores too, and a loop that waits for one delays all.
   * A router has no log and no checkpoints.
   */
  private static int defaultLoops(int cores, boolean router) {
    return router ? cores : cores - cores / 4;
  }
}
