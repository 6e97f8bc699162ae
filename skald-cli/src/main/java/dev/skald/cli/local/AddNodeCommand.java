package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import dev.skald.core.directory.Overview;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import dev.skald.node.setup.ClusterSetup;
import dev.skald.node.setup.FoundedMark;
import dev.skald.node.setup.NodeSetup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald add-node}. */
@Command(
    name = "add-node",
    sortOptions = false,
    description = "Add nodes to a running cluster, which then moves replicas to them.")
public final class AddNodeCommand extends FolderCommand {
  private static final int PORTS_A_NODE = 10;
  private static final Duration POLL = Duration.ofMillis(200);

  @Option(names = "--count", paramLabel = "N", description = "How many to add. Default: 1.")
  private int count = 1;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Their address, if the cluster was made with --hosts.")
  private @Nullable String host;

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description = "Nodes of one machine share no shard, if it can be helped. Default: the host.")
  private @Nullable String machine;

  @Option(names = "--zone", paramLabel = "NAME", description = "Likewise. Default: none.")
  private @Nullable String zone;

  @Option(names = "--rack", paramLabel = "NAME", description = "Likewise, within its zone.")
  private @Nullable String rack;

  @Option(names = "--router", description = "Add routers, which take clients and hold no replicas.")
  private boolean router;

  @Option(names = "--no-routers", description = "Grow beyond 64 nodes though there is no router.")
  private boolean noRouters;

  @Option(names = "--no-start", description = "Only write their folders, for you to start.")
  private boolean noStart;

  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();
  @Mixin private PlainHttp plainHttp = new PlainHttp();

  @Override
  protected void run() throws IOException, InterruptedException {
    if (count < 1) {
      throw new ConfigException("--count must be at least 1");
    }
    try (LocalCluster local = LocalCluster.lock(dir);
        DirectoryClient directory = new DirectoryClient(local.file(), plainHttp)) {
      ClusterFile cluster = local.file();
      Probe.requireNoCopy(cluster);
      if (cluster.separateHosts() != (host != null)) {
        throw new ConfigException("Give --host if, and only if, the cluster was made with --hosts");
      }
      directory.requireSupportedFormat();
      List<Overview.Node> listed = directory.list().nodes();
      List<ClusterFile.Node> added = new ArrayList<>(resume(cluster, listed));
      if (!router && !noRouters) {
        requireRouters(listed, count - added.size());
      }
      NodeSetup setup =
          new NodeSetup(Path.of(cluster.dir()), Path.of(cluster.modelFor(router).config()));
      while (added.size() < count) {
        ClusterFile before = cluster;
        // A revocation either comes before the tokens are copied, or finds the new node listed.
        TokenLock.holding(
            dir,
            () -> {
              added.add(add(before, directory, setup));
              before.plus(added.getLast()).write();
            });
        cluster = before.plus(added.getLast());
        say("%-9s%s".formatted(added.getLast().name() + " ", added.getLast().http()));
      }
      NodeSetup.introduce(cluster.nodes().stream().map(node -> Path.of(node.config())).toList());
      if (cluster.separateHosts()) {
        say("Copy each new folder and lib to its machine, and start the node there.");
        say("Copy the other nodes' node.toml to their machines too. They need no restart.");
      } else if (!noStart) {
        local.start(added, timeoutOption.timeout());
        awaitJoined(added, directory);
      }
      UnfinishedAddition.end(dir);
      say("Follow the rebalancing with: skald nodes --dir " + dir);
    }
  }

  /**
   * Gives the nodes that an unfinished run with these options has added, or else notes this run.
   */
  private List<ClusterFile.Node> resume(ClusterFile cluster, List<Overview.Node> listed)
      throws IOException {
    List<String> options =
        Stream.<@Nullable Object>of(count, host, machine, zone, rack, router)
            .map(option -> Objects.toString(option, ""))
            .toList();
    UnfinishedAddition earlier = UnfinishedAddition.in(dir);
    List<String> names =
        listed.stream()
            .filter(node -> earlier != null && node.id() >= earlier.firstId())
            .filter(node -> node.state().equals("joining") || node.state().equals("active"))
            .map(Overview.Node::name)
            .toList();
    List<ClusterFile.Node> added =
        cluster.nodes().stream().filter(node -> names.contains(node.name())).toList();
    if (earlier != null && earlier.options().equals(options) && !added.isEmpty()) {
      say("Finishing an earlier run, which had added " + String.join(", ", names) + ".");
      return added;
    }
    if (!added.isEmpty()) {
      warn("An unfinished run with other options added " + String.join(", ", names) + ".");
    }
    // The last node may have been listed by a run that ended before it wrote the folder.
    boolean lastIsWritten =
        cluster.nodes().stream().anyMatch(node -> node.name().equals(listed.getLast().name()));
    new UnfinishedAddition(options, listed.size() - (lastIsWritten ? 0 : 1)).leaveIn(dir);
    return List.of();
  }

  /** A node is healthy a moment before the directory counts it, and a drain needs the latter. */
  private void awaitJoined(List<ClusterFile.Node> added, DirectoryClient directory)
      throws IOException, InterruptedException {
    List<String> names = added.stream().map(ClusterFile.Node::name).toList();
    long deadline = System.nanoTime() + timeoutOption.timeout().toNanos();
    while (directory.list().nodes().stream()
        .anyMatch(node -> names.contains(node.name()) && node.state().equals("joining"))) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("The new nodes run, but have not all joined. See: skald nodes");
      }
      Thread.sleep(POLL);
    }
  }

  /** A cluster that is that large already may only be replacing a node, which must not wait. */
  private void requireRouters(List<Overview.Node> listed, int more) {
    List<Overview.Node> nodes =
        listed.stream().filter(node -> !node.state().equals("removed")).toList();
    if (nodes.size() + more <= ClusterOptions.MOST_WITHOUT_ROUTERS
        || nodes.stream().anyMatch(Overview.Node::router)) {
      return;
    }
    String advice = ClusterOptions.NEEDS_ROUTERS + " Add some with --router";
    if (nodes.size() <= ClusterOptions.MOST_WITHOUT_ROUTERS) {
      throw new ConfigException(advice + " first, or give --no-routers.");
    }
    warn(advice + ".");
  }

  /** A node with no label would count as apart from all others, though it may be beside them. */
  private static String label(String key, @Nullable String given, List<String> ofOthers) {
    if (given != null && given.isEmpty()) {
      throw new ConfigException("--" + key + " needs a name");
    } else if (given == null && !ofOthers.contains("")) {
      throw new ConfigException("Every other node has a %s, so give --%s".formatted(key, key));
    }
    return given == null ? "" : given;
  }

  /** The node that the options describe, if it gets that id. */
  private Overview.Node describe(int id, List<Overview.Node> listed, NodeSetup setup) {
    int firstPort = Endpoint.parse(listed.getFirst().peer()).port();
    boolean containers =
        listed.size() > 1 && Endpoint.parse(listed.get(1).peer()).port() == firstPort;
    int port = firstPort - 1 + (containers ? 0 : PORTS_A_NODE * id);
    Endpoint http = Endpoint.parse((host == null ? "127.0.0.1" : host) + ":" + port);
    return Overview.Node.joining(
        id,
        "n" + (id + 1),
        new Endpoint(http.host(), port + 1).toString(),
        setup.url(http).toString(),
        machine == null ? http.host() : machine,
        label("zone", zone, listed.stream().map(Overview.Node::zone).toList()),
        label("rack", rack, listed.stream().map(Overview.Node::rack).toList()),
        router);
  }

  private static Map<String, Object> detailsOf(Overview.Node node) {
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("zone", node.zone());
    details.put("rack", node.rack());
    details.values().removeIf(""::equals);
    details.put("peer", node.peer());
    details.put("http", node.http());
    details.put("machine", node.machine());
    if (node.router()) {
      details.put("router", true);
    }
    return details;
  }

  private ClusterFile.Node add(ClusterFile cluster, DirectoryClient directory, NodeSetup setup)
      throws IOException {
    List<Overview.Node> listed = directory.list().nodes();
    FoundedMark.leaveIn(dir);
    Overview.Node last = listed.getLast();
    Overview.Node added = describe(listed.size(), listed, setup);
    if (last.state().equals("joining")
        && cluster.nodes().stream().noneMatch(node -> node.name().equals(last.name()))) {
      // An earlier run may have ended between listing its node and writing the folder.
      Overview.Node again = describe(last.id(), listed, setup);
      if (detailsOf(again).equals(detailsOf(last))) {
        added = again;
      } else {
        warn(
            "%1$s was added with other options, and has not joined. If it never will, run: skald remove-node %1$s"
                .formatted(last.name()));
      }
    }
    String name = added.name();
    if (added.id() == listed.size()) {
      setup.requireUnused(name);
    }
    // A name is used up once it is listed.
    setup.check(Stream.concat(listed.stream().limit(added.id()), Stream.of(added)).toList());
    List<Overview.Node> all = directory.add(name, detailsOf(added)).nodes();
    int id = all.stream().map(Overview.Node::name).toList().indexOf(name);
    ClusterSetup.Node made = setup.write(all.subList(0, id + 1));
    setup.leftToDo(added).forEach(this::warn);
    ClusterFile.Node model = cluster.modelFor(router);
    String config = made.config().toString();
    return new ClusterFile.Node(
        name,
        made.http(),
        config,
        made.dataDir().toString(),
        model.command().stream().map(word -> word.equals(model.config()) ? config : word).toList(),
        router);
  }
}
