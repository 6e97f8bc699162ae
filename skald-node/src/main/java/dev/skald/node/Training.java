package dev.skald.node;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import dev.skald.node.training.CourierServer;
import dev.skald.node.training.Library;
import dev.skald.node.training.Visitors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Puts nodes in this process under a made-up load, on loopback, so that the JVM learns and compiles
 * their code. It uses nothing of the user's application or cluster. For the start-up cache there
 * are three nodes, of which one dies and returns, and a shard splits. A node that {@linkplain
 * WarmUp warms up} runs one.
 */
public final class Training {
  private static final int NODES = 3;

  /** The JVM keeps a profile only of the methods that ran often enough to be compiled. */
  static final int REQUESTS = 15_000;

  /** For each stage. A slow machine gets a shorter training, rather than a longer wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Long enough for a dead node's peers to leave it out, and for its entries to leave memory. */
  private static final Duration ABSENCE = Duration.ofSeconds(3);

  /** The run must not load this. It is added to the cache afterwards: see {@code AotCache}. */
  interface Unused {}

  private Training() {}

  /**
   * Writes the cluster into an empty folder. Call it in another process than the training: making
   * certificates loads signed jars, which every node would then verify as it starts.
   */
  public static void prepare(Path dir) {
    write(dir, NODES);
  }

  private static void write(Path dir, int nodes) {
    ClusterSetup.onLoopback(nodes, 0).set("memory", "768MiB").set("loops", "2").write(dir);
  }

  /** Runs one node in a new folder until it is {@code done}, and returns a count of the answers. */
  static Map<String, Long> runAlone(Path dir, Duration timeout, Predicate<Visitors> done)
      throws IOException {
    write(dir, 1);
    NodeConfig config = NodeConfig.load(ClusterSetup.configFile(dir, 0)).withHttpPort(0);
    try (CourierServer courier = new CourierServer();
        Skald node = start(config, courier);
        Visitors visitors = new Visitors(List.of(node.uri()), node.token())) {
      Node.await(timeout, () -> done.test(visitors));
      return visitors.answers();
    }
  }

  /** The one argument is the prepared folder, which the caller deletes. */
  public static void main(String[] args) {
    System.setProperty("io.netty.leakDetection.level", "disabled"); // As in a real node.
    CoreClasses.initialiseSoon();
    try {
      System.out.println(run(Path.of(args[0]), REQUESTS, TIMEOUT, new ArrayList<>()));
    } catch (IOException | RuntimeException | Error e) {
      System.err.println("The training failed: " + e);
      System.exit(1);
    }
    System.exit(0); // Stopping the nodes in good order would only take time.
  }

  /** Returns a count of the answers. It leaves the nodes running, in {@code nodes}. */
  static Map<String, Long> run(Path dir, int requests, Duration timeout, List<Skald> nodes)
      throws IOException {
    try (CourierServer courier = new CourierServer()) {
      List<Path> configs =
          IntStream.range(0, NODES).mapToObj(i -> ClusterSetup.configFile(dir, i)).toList();
      Deque<Socket> ports = moveToFreePorts(configs);
      for (Path config : configs) {
        ports.remove().close();
        ports.remove().close();
        nodes.add(start(NodeConfig.load(config), courier));
      }
      Node.await(timeout, () -> nodes.stream().allMatch(Skald::healthy));
      List<URI> addresses = nodes.stream().map(Skald::uri).toList();
      try (Visitors visitors = new Visitors(addresses, nodes.getFirst().token())) {
        // The restart comes early, because a method's profile is complete once it is compiled.
        Node.await(timeout, () -> visitors.answered() >= requests / 20);
        loseANodeUnderACrowd(nodes, NodeConfig.load(configs.getLast()), courier, timeout);
        split(nodes.getFirst(), visitors, timeout);
        long enough = Math.max(requests, visitors.answered() + requests / 3);
        Node.await(timeout, () -> visitors.answered() >= enough);
        return visitors.answers();
      }
    }
  }

  /**
   * The compiler leaves out the branches that the profiles have never taken, and discards the code
   * when one is. A death, long queues, refusals and catching up take many, all over the hottest
   * code, at the moment when the survivors have no time to compile it again.
   */
  private static void loseANodeUnderACrowd(
      List<Skald> nodes, NodeConfig last, CourierServer courier, Duration timeout) {
    List<URI> addresses = nodes.stream().map(Skald::uri).toList();
    try (Visitors crowd = Visitors.crowd(addresses, nodes.getFirst().token())) {
      Node.await(timeout, () -> crowd.answered() >= Visitors.CROWD);
      nodes.removeLast().close();
      Node.await(ABSENCE, () -> false);
      nodes.add(start(last, courier));
      Node.await(timeout, nodes.getLast()::healthy);
    }
  }

  /**
   * A split takes branches all over the hottest code. If the profiles lacked those, every replica
   * would discard that code at once, under load.
   */
  private static void split(Skald node, Visitors visitors, Duration timeout) {
    ShardSpec whole = node.topology().shards().getLast();
    Node.await(timeout, () -> visitors.split(whole.id() + "-" + whole.end(), node.adminToken()));
    Node.await(timeout, () -> node.topology().shards().getLast().id() != whole.id());
  }

  private static Skald start(NodeConfig config, CourierServer courier) {
    return new Skald(config, Library.app(courier.address()), true);
  }

  /**
   * Moves the cluster to ports that the system hands out. Returns the sockets that hold them
   * meanwhile, two for each node in turn.
   */
  private static Deque<Socket> moveToFreePorts(List<Path> configs) throws IOException {
    Deque<Socket> holders = new ArrayDeque<>();
    for (var owner : NodeConfig.load(configs.getFirst()).nodes()) {
      for (int port : List.of(owner.http().getPort(), owner.http().getPort() + 1)) {
        Socket holder = new Socket();
        holder.bind(new InetSocketAddress(owner.http().getHost(), 0));
        holders.add(holder);
        for (Path config : configs) {
          String text = Files.readString(config);
          Files.writeString(
              config, text.replace(":" + port + '"', ":" + holder.getLocalPort() + '"'));
        }
      }
    }
    return holders;
  }
}
