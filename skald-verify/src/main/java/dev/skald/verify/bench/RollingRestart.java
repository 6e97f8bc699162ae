package dev.skald.verify.bench;

import dev.skald.verify.cluster.Child;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Plot;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.trial.Trial;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The operator's {@code skald restart}, under load. */
@Command(name = "restart", description = "Every node is restarted in turn, under load.")
public final class RollingRestart extends Scenario {
  private static final double PAUSE_MILLIS = 250;

  /** Stands in for a service manager's command: asks by making a file, and waits until it goes. */
  private static final String ASK = "touch \"$0\"; while [ -e \"$0\" ]; do sleep 0.1; done";

  @Option(names = "--rate", description = "Checkouts a second (default: 5000).")
  private double rate = 5000;

  @Override
  List<String> prepare() {
    require(rate > 0, "--rate must be above 0");
    return List.of();
  }

  @Override
  void drive(Trial trial) {
    LocalCluster cluster = trial.cluster();
    warmUp(trial, scaled(rate), openShop(trial));
    trial.engine().probe(Trial.PROBES, 50);
    Span normal = trial.hold(5);
    trial.engine().progress().takeFailures();
    String requests = cluster.folder().resolve("{name}.restart").toString();
    CompletableFuture<Void> command =
        CompletableFuture.runAsync(
            () -> cluster.skald("restart", List.of("--", "sh", "-c", ASK, requests)));
    while (!command.isDone()) {
      cluster.nodes().forEach(node -> restartIfAsked(trial, node));
      Pause.seconds(0.05);
    }
    command.join();
    Span during = new Span(normal.to(), trial.hold(2).to());
    Map<Integer, Long> failures = trial.engine().progress().takeFailures();
    afterAudit(
        card -> {
          Series load = trial.timeline().series("checkout");
          card.heading("Restarting every node");
          card.figure("it took", during.seconds(), "s");
          double failed = failures.values().stream().mapToDouble(Long::doubleValue).sum();
          card.atMost("failed requests", failed, "", 0);
          failures.forEach((status, count) -> card.note("  " + count + " with status " + status));
          card.atMost("longest gap in service", gapMillis(trial, during), "ms", PAUSE_MILLIS);
          card.figure("longest gap before", gapMillis(trial, normal), "ms");
          card.figure("checkouts' p99", load.waitMillis(during, 99), "ms");
          card.figure("checkouts' p99 before", load.waitMillis(normal, 99), "ms");
        });
  }

  private void restartIfAsked(Trial trial, Child node) {
    Path request = trial.cluster().folder().resolve(node.name() + ".restart");
    if (Files.exists(request)) {
      mark(trial, node.name());
      node.restartGently();
      try {
        Files.delete(request);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }

  @Override
  Plot plot(Trial trial, Span whole) {
    return withGaps(super.plot(trial, whole), trial, whole);
  }
}
