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
import java.util.stream.IntStream;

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

  /**
   * Writes the cluster into an empty folder. Call it in another process than the training: making
   * certificates loads signed jars, which every node would then verify as it starts.
   */
  public static void prepare(Path dir) {
    ClusterSetup.onLoopback(NODES, 0).set("memory", "768MiB").set("loops", "2").write(dir);
  }

  /** The one argument is the prepared folder, which the caller deletes. */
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
      List<Path> configs =
          IntStream.range(0, NODES).mapToObj(i -> ClusterSetup.configFile(dir, i)).toList();
      Deque<Socket> ports = moveToFreePorts(configs);
      for (Path config : configs) {
        ports.remove().close();
        ports.remove().close();
        nodes.add(start(config, courier));
      }
      await(timeout, () -> nodes.stream().allMatch(Skald::healthy));
      List<URI> addresses = nodes.stream().map(Skald::uri).toList();
      try (Visitors visitors = new Visitors(addresses, nodes.getFirst().token())) {
        // The restart comes early, because a method's profile is complete once it is compiled.
        await(timeout, () -> visitors.answered() >= requests / 20);
        nodes.removeLast().close();
        nodes.add(start(configs.getLast(), courier));
        await(timeout, () -> nodes.getLast().healthy() && visitors.answered() >= requests);
        return visitors.answers();
      }
    }
  }

  private static Skald start(Path config, CourierServer courier) {
    return Skald.start(NodeConfig.loadOwn(config), Library.app(courier.address()));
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
