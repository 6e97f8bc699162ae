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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      NodeSetup setup = new NodeSetup(Path.of(cluster.dir()), Path.of(cluster.model().config()));
      List<ClusterFile.Node> added = new ArrayList<>();
      for (int i = 0; i < count; i++) {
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
      }
      say("Follow the rebalancing with: skald nodes --dir " + dir);
    }
  }

  /** A node with no label would count as apart from all others, though it may be beside them. */
  private static void label(
      Map<String, String> details, String key, @Nullable String given, List<String> ofOthers) {
    if (given != null) {
      details.put(key, given);
    } else if (!ofOthers.contains("")) {
      throw new ConfigException("Every other node has a %s, so give --%s".formatted(key, key));
    }
  }

  private ClusterFile.Node add(ClusterFile cluster, DirectoryClient directory, NodeSetup setup)
      throws IOException {
    List<Overview.Node> listed = directory.list().nodes();
    FoundedMark.leaveIn(dir);
    Overview.Node last = listed.getLast();
    // An earlier run may have ended between listing its node and writing the folder.
    boolean unfinished =
        last.state().equals("joining")
            && cluster.nodes().stream().noneMatch(node -> node.name().equals(last.name()));
    int number = unfinished ? listed.size() : listed.size() + 1;
    String name = "n" + number;
    if (!unfinished) {
      setup.requireUnused(name);
    }
    int firstPort = Endpoint.parse(listed.getFirst().peer()).port();
    boolean containers =
        listed.size() > 1 && Endpoint.parse(listed.get(1).peer()).port() == firstPort;
    int port = firstPort - 1 + (containers ? 0 : PORTS_A_NODE * (number - 1));
    Endpoint http = Endpoint.parse((host == null ? "127.0.0.1" : host) + ":" + port);
    Map<String, String> details = new LinkedHashMap<>();
    details.put("peer", new Endpoint(http.host(), port + 1).toString());
    details.put("http", setup.url(http).toString());
    details.put("machine", machine == null ? http.host() : machine);
    label(details, "zone", zone, listed.stream().map(Overview.Node::zone).toList());
    label(details, "rack", rack, listed.stream().map(Overview.Node::rack).toList());
    List<Overview.Node> all = directory.add(name, details).nodes();
    int id = all.stream().map(Overview.Node::name).toList().indexOf(name);
    ClusterSetup.Node made = setup.write(all.subList(0, id + 1));
    ClusterFile.Node model = cluster.model();
    String config = made.config().toString();
    return new ClusterFile.Node(
        name,
        made.http(),
        config,
        made.dataDir().toString(),
        model.command().stream().map(word -> word.equals(model.config()) ? config : word).toList());
  }
}
