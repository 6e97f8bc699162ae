package dev.skald.verify.cli;

import dev.skald.verify.history.Names;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Target;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Progress;
import dev.skald.verify.trial.Checking;
import dev.skald.verify.trial.MixedLoad;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Verdict;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald verify drive}. */
@Command(
    name = "drive",
    description = "Loads a running Tidewell test cluster as one client, and records a history.")
final class DriveCommand extends Checking {
  @Mixin private RemoteOptions remote = new RemoteOptions();

  @Option(
      names = "--run",
      required = true,
      description = "New for each run; shared by its clients.")
  private String run = "";

  @Option(names = "--client", required = true, description = "Different for each client.")
  private String client = "";

  @Option(names = "--history", required = true, description = "The folder to record in.")
  private Path history = Path.of("");

  @Option(names = "--seconds", description = "How long the load lasts (default: 60).")
  private int seconds = 60;

  @Option(names = "--rate", description = "This client's checkouts a second (default: 500).")
  private double rate = 500;

  @Option(
      names = "--checkouts-only",
      description = "Sends the standard benchmark's checkouts, in place of the mixed load.")
  private boolean checkoutsOnly;

  @Option(
      names = "--java-client",
      description = "Starts checkouts through the Java client, in place of plain HTTP/1.1.")
  private boolean javaClient;

  @Mixin private PeakOptions peak = new PeakOptions();

  @Option(
      names = "--shared-clock",
      description =
          "The nodes run on this machine, so its clock can catch a reminder that fires early.")
  private boolean sharedClock;

  @Option(names = "--seed", description = "Seeds the load (default: a fresh one).")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Override
  protected Verdict run(PrintStream out) {
    require(rate > 0 && rate <= 1e6, "--rate must be above 0, and at most 1000000");
    require(seconds > 0, "--seconds must be above 0");
    peak.check(checkoutsOnly);
    Names names = peak.names(run, client);
    Target target = remote.target();
    try (Engine engine = new Engine(target, names, seed, Trial.threads(), history)) {
      if (javaClient) {
        engine.useJavaClient(target);
      }
      if (checkoutsOnly) {
        peak.start(engine, rate);
      } else {
        MixedLoad.start(engine, rate, seconds, sharedClock);
      }
      out.printf("Client %s of run %s began its load, with seed %d%n", client, run, seed);
      for (int left = seconds; left > 0; left -= 5) {
        Pause.seconds(Math.min(5, left));
        Progress progress = engine.progress();
        out.printf(
            "%6.1f s  %,d checkouts started, %,d ended%n",
            engine.now() / 1e6, progress.started(), progress.ended());
      }
      engine.drain((double) Trial.PATIENCE.toSeconds());
      engine.finishHistory();
    }
    out.println("Recorded in " + history + ". Nothing is checked until: skald verify check");
    return Verdict.PASSED;
  }
}
