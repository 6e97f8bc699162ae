package dev.skald.node.training;

import dev.skald.node.Skald;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private Training() {}

  /** The one argument is an empty folder for the cluster, which the caller deletes. */
  public static void main(String[] args) {
    System.setProperty("io.netty.leakDetection.level", "disabled"); // As in a real node.
    try {
      System.out.println(run(Path.of(args[0]), REQUESTS, PATIENCE, new ArrayList<>()));
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      System.err.println("The training failed: " + e);
      System.exit(1);
    }
    System.exit(0); // Stopping the nodes in good order would only take time.
  }

  /** Returns a count of the answers. It leaves the nodes running, in {@code nodes}. */
  static Map<String, Long> run(Path dir, int requests, Duration patience, List<Skald> nodes)
      throws IOException, InterruptedException {
    try (CourierServer courier = new CourierServer()) {
      ClusterSetup.Cluster cluster =
          ClusterSetup.onLoopback(NODES, freeBasePort())
              .set("memory", "768MiB")
              .set("loops", "2")
              .write(dir);
      for (ClusterSetup.Node node : cluster.nodes()) {
        nodes.add(start(node, courier));
      }
      await(patience, () -> nodes.stream().allMatch(Skald::healthy));
      List<URI> addresses = nodes.stream().map(Skald::uri).toList();
      try (Visitors visitors = new Visitors(addresses, cluster.token())) {
        // The restart comes early, because a method's profile is complete once it is compiled.
        await(patience, () -> visitors.answered() >= requests / 20);
        nodes.removeLast().close();
        nodes.add(start(cluster.nodes().getLast(), courier));
        await(patience, () -> nodes.getLast().healthy() && visitors.answered() >= requests);
        return visitors.answers();
      }
    }
  }

  private static Skald start(ClusterSetup.Node node, CourierServer courier) {
    return Skald.start(NodeConfig.loadOwn(node.config()), Library.app(courier.address()));
  }

  private static void await(Duration patience, BooleanSupplier condition)
      throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0) {
      Thread.sleep(20);
    }
  }

  /** A base among the ports that the system hands out, where nobody's own server belongs. */
  private static int freeBasePort() throws IOException {
    for (int attempt = 0; attempt < 100; attempt++) {
      int base = bind(0) - 10 * NODES;
      try {
        for (int node = 1; node <= NODES; node++) {
          bind(base + 10 * node);
          bind(base + 10 * node + 1);
        }
        return base;
      } catch (BindException taken) {
        // Try another base.
      }
    }
    throw new BindException("There are no free ports on the loopback address");
  }

  private static int bind(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.1"))) {
      return socket.getLocalPort();
    }
  }
}
