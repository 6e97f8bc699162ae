package dev.skald.verify.trial;

import dev.skald.verify.cluster.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The command-line options of every command that starts a cluster. */
public final class LocalOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to make the cluster's temporary folder (default: the system's).")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--port", description = "The first port to use (default: free ones).")
  private int port;

  @Option(names = "--seed", description = "Seeds the load and the faults (default: a fresh one).")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--keep", description = "Keeps the logs, data and history of a good run too.")
  private boolean keep;

  public long seed() {
    return seed;
  }

  public ClusterSpec spec(int nodes, List<String> cpus, boolean relayed, List<String> initOptions) {
    String launcher = System.getProperty("skald.launcher");
    if (launcher == null) {
      throw new IllegalStateException("Run this through bin/skald, which sets skald.launcher");
    }
    return new ClusterSpec(
        List.of(launcher),
        parent.toAbsolutePath(),
        nodes,
        port,
        cpus,
        relayed,
        keep,
        initOptions,
        List.of());
  }
}
