package dev.skald.node.training;

import dev.skald.node.Skald;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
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
import java.util.function.BooleanSupplier;

/**
 * Runs three nodes in this process, on loopback, and puts them under load while one of them
 * restarts. It uses nothing of the user's application or cluster.
 */
public final class Training {
  private static final int NODES = 3;

  /** The JVM keeps a profile only of the methods that ran often enough to be compiled. */
  private static final int REQUESTS = 15_000;

  /** For each stage. A slow machine gets a shorter training, rather than a longer wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The run must not load this. It is added to the cache afterwards: see {@code AotCache}. */
  interface Unused {}

  private Training() {}

  /** The one argument is an empty folder for the cluster, which the caller deletes. */
  public static void main(String[] args) {
    System.setProperty("io.netty.leakDetection.level", "disabled"); // As in a real node.
    try {
      System.out.println(run(Path.of(args[0]), REQUESTS, TIMEOUT, new ArrayList<>()));
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      System.err.println("The training failed: " + e);
      System.exit(1);
    }
    System.exit(0); // Stopping the nodes in good order would only take time.
  }

  /** Returns a count of the answers. It leaves the nodes running, in {@code nodes}. */
  static Map<String, Long> run(Path dir, int requests, Duration timeout, List<Skald> nodes)
      throws IOException, InterruptedException {
    try (CourierServer courier = new CourierServer()) {
      ClusterSetup.Cluster cluster =
          ClusterSetup.onLoopback(NODES, 0).set("memory", "768MiB").set("loops", "2").write(dir);
      Deque<Socket> ports = moveToFreePorts(cluster);
      for (ClusterSetup.Node node : cluster.nodes()) {
        ports.remove().close();
        ports.remove().close();
        nodes.add(start(node, courier));
      }
      await(timeout, () -> nodes.stream().allMatch(Skald::healthy));
      List<URI> addresses = nodes.stream().map(Skald::uri).toList();
      try (Visitors visitors = new Visitors(addresses, cluster.token())) {
        // The restart comes early, because a method's profile is complete once it is compiled.
        await(timeout, () -> visitors.answered() >= requests / 20);
        nodes.removeLast().close();
        nodes.add(start(cluster.nodes().getLast(), courier));
        await(timeout, () -> nodes.getLast().healthy() && visitors.answered() >= requests);
        return visitors.answers();
      }
    }
  }

  private static Skald start(ClusterSetup.Node node, CourierServer courier) {
    return Skald.start(NodeConfig.loadOwn(node.config()), Library.app(courier.address()));
  }

  private static void await(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0) {
      Thread.sleep(20);
    }
  }

  /**
   * Moves the cluster to ports that the system hands out. Returns the sockets that hold them
   * meanwhile, two for each node in turn.
   */
  private static Deque<Socket> moveToFreePorts(ClusterSetup.Cluster cluster) throws IOException {
    Deque<Socket> holders = new ArrayDeque<>();
    for (ClusterSetup.Node owner : cluster.nodes()) {
      for (int port : List.of(owner.http().getPort(), owner.http().getPort() + 1)) {
        Socket holder = new Socket();
        holder.bind(new InetSocketAddress(owner.http().getHost(), 0));
        holders.add(holder);
        for (ClusterSetup.Node node : cluster.nodes()) {
          String text = Files.readString(node.config());
          Files.writeString(
              node.config(), text.replace(":" + port + '"', ":" + holder.getLocalPort() + '"'));
        }
      }
    }
    return holders;
  }
}
