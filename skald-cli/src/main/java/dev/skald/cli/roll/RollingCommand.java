package dev.skald.cli.roll;

import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.DirectoryClient;
import dev.skald.cli.local.FolderCommand;
import dev.skald.cli.local.LocalCluster;
import dev.skald.cli.local.Survey;
import dev.skald.cli.local.TimeoutOption;
import dev.skald.cli.option.PlainHttp;
import dev.skald.node.HostNames;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.MissingNode;

/** A command that restarts nodes with a {@link Roll}. */
abstract class RollingCommand extends FolderCommand {
  /** The other nodes do a wave's work while it is away. */
  private static final int DEFAULT_WAVE_DIVISOR = 10;

  @Parameters(
      paramLabel = "WORD",
      description =
          "A command that restarts one node, in which {host} and {name} stand for that node's."
              + " Not needed for nodes that up started.")
  List<String> words = new ArrayList<>();

  @Option(
      names = "--wave",
      paramLabel = "NODES",
      description = "The most nodes to restart at once. Default: a tenth of them, or one.")
  private @Nullable Integer largestWave;

  @Option(names = "--resume", description = "Go on from where this command last stopped.")
  boolean resume;

  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();
  @Mixin PlainHttp plainHttp = new PlainHttp();

  /** The cluster's file, if a restart has changed an address since the roll last asked. */
  final AtomicReference<@Nullable ClusterFile> readdressed = new AtomicReference<>();

  abstract void run(LocalCluster local) throws IOException, InterruptedException;

  @Override
  protected final void run() throws IOException, InterruptedException {
    if (largestWave != null && largestWave < 1) {
      throw new ConfigException("--wave must be at least 1");
    }
    HostNames.cacheBriefly(); // A node may come back at another address.
    try (LocalCluster local = LocalCluster.lock(dir)) {
      run(local);
    }
  }

  final Duration timeout() {
    return timeoutOption.timeout();
  }

  /** Restarts these nodes, and says whether that was every node of the cluster. */
  final boolean roll(
      ClusterFile cluster,
      List<ClusterFile.Node> nodes,
      RollProgress progress,
      Roll.Restarter restarter)
      throws IOException, InterruptedException {
    int most =
        largestWave != null
            ? largestWave
            : Math.max(1, cluster.nodes().size() / DEFAULT_WAVE_DIVISOR);
    try (RealSite site = new RealSite(new DirectoryClient(cluster, plainHttp))) {
      List<String> down =
          new Roll(site, progress, most, timeout(), this::say)
              .run(nodes.stream().map(ClusterFile.Node::name).toList(), restarter);
      down.forEach(node -> warn(node + " is down, and was left out"));
      cluster.nodes().forEach(node -> site.members.remove(node.name()));
      site.members.forEach(node -> warn(node + " is not in cluster.json, and was left out"));
      return down.isEmpty() && site.members.isEmpty() && nodes.size() == cluster.nodes().size();
    } catch (IOException failure) {
      long done = nodes.stream().filter(node -> progress.isDone(node.name())).count();
      if (done > 0) {
        say("%d of %d nodes are done. Use --resume to go on.".formatted(done, nodes.size()));
      }
      throw failure;
    }
  }

  final void runWordsFor(ClusterFile.Node node) throws IOException, InterruptedException {
    List<String> command =
        words.stream()
            .map(
                word ->
                    word.replace("{host}", node.http().getHost()).replace("{name}", node.name()))
            .toList();
    Process process = new ProcessBuilder(command).inheritIO().start();
    if (!process.waitFor(timeout().toSeconds(), TimeUnit.SECONDS)) {
      process.destroy();
      throw new IOException("The command for " + node.name() + " did not end in time");
    }
    if (process.exitValue() != 0) {
      throw new IOException(
          "The command for " + node.name() + " failed, with status " + process.exitValue());
    }
  }

  private final class RealSite implements Roll.Site, AutoCloseable {
    private DirectoryClient client;

    /** As of the last survey of all. */
    private Set<String> members = new LinkedHashSet<>();

    RealSite(DirectoryClient client) {
      this.client = client;
    }

    private DirectoryClient client() {
      ClusterFile changed = readdressed.getAndSet(null);
      if (changed != null) {
        client.close();
        client = new DirectoryClient(changed, plainHttp);
      }
      return client;
    }

    @Override
    public void close() {
      client.close();
    }

    @Override
    public Survey surveyAll() throws IOException {
      Survey survey = client().survey();
      members = new LinkedHashSet<>(survey.nodes().keySet());
      return survey;
    }

    @Override
    public Survey survey(List<String> nodes) throws IOException {
      return Survey.of(client().views(nodes), MissingNode.getInstance());
    }

    /** Its view has all that its check has, but for the test of that link. */
    @Override
    public boolean bridges(String node) throws IOException {
      return client().failsCheck(node, "/health/safe-to-stop")
          && client().views(List.of(node)).at("/nodes/0/safeToStop").asBoolean(false);
    }

    @Override
    public long millis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void sleep(long millis) throws InterruptedException {
      Thread.sleep(millis);
    }
  }
}
