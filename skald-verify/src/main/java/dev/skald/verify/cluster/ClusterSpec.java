package dev.skald.verify.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * The cluster to start.
 *
 * @param launcher the command that runs {@code skald}
 * @param parent the folder in which to make a temporary one
 * @param port the first port to use, or 0 to find free ones
 * @param cpus for each node, a CPU list as {@code taskset} takes it; or empty. Any more are for
 *     nodes that join.
 * @param relayed whether the nodes reach each other through a {@link Network}
 * @param keep whether to leave the folder behind, however the run ends
 * @param initOptions more options for {@code skald init}
 * @param javaOptions more options for the nodes' and the provider's JVMs
 */
public record ClusterSpec(
    List<String> launcher,
    Path parent,
    int nodes,
    int port,
    List<String> cpus,
    boolean relayed,
    boolean keep,
    List<String> initOptions,
    List<String> javaOptions) {
  private static final int LOWEST_PORT = 10_000;

  /**
   * Stays clear of the ports that the kernel gives to outgoing connections, which on some machines
   * begin at 16,384. One of those could take a node's port while it is down.
   */
  private static final int HIGHEST_PORT = 15_000;

  public ClusterSpec {
    if (!cpus.isEmpty()
        && (cpus.size() < nodes || !cpus.stream().allMatch(list -> list.matches("\\d[\\d,-]*")))) {
      throw new IllegalArgumentException("--cpus needs one list for each node, as in 0-3:4-7:8-11");
    }
  }

  /** Three small nodes whose JVMs start fast, in place of running fast, to suit two cores. */
  public ClusterSpec light() {
    List<String> init = List.of("--memory", "768MiB", "--loops", "1", "--shards", "3");
    List<String> java = List.of("-XX:TieredStopAtLevel=1");
    return new ClusterSpec(launcher, parent, 3, port, List.of(), relayed, keep, init, java);
  }

  public ClusterSpec withJavaOptions(List<String> java) {
    return new ClusterSpec(launcher, parent, nodes, port, cpus, relayed, keep, initOptions, java);
  }

  public ClusterSpec withNodes(int count) {
    return new ClusterSpec(
        launcher, parent, count, port, cpus, relayed, keep, initOptions, javaOptions);
  }

  /** So many nodes, which reach each other through a {@link Network}. */
  public ClusterSpec relayed(int count) {
    return new ClusterSpec(
        launcher, parent, count, port, cpus, true, keep, initOptions, javaOptions);
  }

  /** With so many routers, which are numbered after the other nodes. */
  public ClusterSpec withRouters(int count) {
    return count == 0 ? this : withOption("--routers=" + count).withRoomFor(nodes + count);
  }

  /** With one more option for {@code skald init}. */
  public ClusterSpec withOption(String option) {
    List<String> init = Stream.concat(initOptions.stream(), Stream.of(option)).toList();
    return new ClusterSpec(launcher, parent, nodes, port, cpus, relayed, keep, init, javaOptions);
  }

  /** Picks its ports now, with room after them for {@code most} nodes. */
  public ClusterSpec withRoomFor(int most) {
    int first =
        new ClusterSpec(
                launcher, parent, most, port, List.of(), relayed, keep, initOptions, javaOptions)
            .choosePort();
    return new ClusterSpec(
        launcher, parent, nodes, first, cpus, relayed, keep, initOptions, javaOptions);
  }

  int choosePort() {
    if (port != 0) {
      if (!free(port)) {
        throw new IllegalArgumentException("Some of the ports from " + port + " up are in use");
      }
      return port;
    }
    return ThreadLocalRandom.current()
        .ints(100, LOWEST_PORT, HIGHEST_PORT)
        .filter(this::free)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("Can't find a run of free ports"));
  }

  private boolean free(int base) {
    try {
      for (int each = base; each < base + 10 * nodes + 10; each++) {
        new ServerSocket(each, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
