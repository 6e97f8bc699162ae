package dev.skald.verify.cli;

import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.cluster.Fault;
import dev.skald.verify.trial.Checking;
import dev.skald.verify.trial.FaultRun;
import dev.skald.verify.trial.LocalOptions;
import dev.skald.verify.trial.MixedLoad;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald verify}. */
@Command(
    name = "verify",
    description = "Loads a local cluster, injects faults, and checks every promise.",
    subcommands = {DriveCommand.class, CheckCommand.class})
public final class VerifyCommand extends Checking {
  private static final int CORES_A_NODE = 4;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "In order, from: ${COMPLETION-CANDIDATES} (default: all but zone, shuffled).")
  private List<Fault> faults = new ArrayList<>();

  @Option(names = "--rounds", description = "How often to go through the faults (default: 1).")
  private int rounds = 1;

  @Option(names = "--fault-seconds", description = "About how long each lasts (default: 4).")
  private double faultSeconds = 4;

  @Option(names = "--rate", description = "Checkouts a second (default: 500).")
  private double rate = 500;

  @Option(names = "--gap-ms", description = "The target for gaps; 0 for none (default: 2000).")
  private double gapMillis = 2000;

  @Option(names = "--nodes", description = "Three or more (default: 3).")
  private int nodes = 3;

  @Option(names = "--routers", description = "Besides those. They meet faults too (default: 0).")
  private int routers;

  @Option(names = "--prefixed-ids", description = "Places each checkout beside its wallet.")
  private boolean prefixedIds;

  @Option(names = "--memory", description = "For each node (default: 1GiB).")
  private String memory = "1GiB";

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  private List<String> settings = new ArrayList<>();

  @Mixin private LocalOptions local = new LocalOptions();

  @Override
  protected Verdict run(PrintStream out) throws IOException {
    require(nodes >= 3 && routers >= 0, "--nodes must be at least 3, and --routers at least 0");
    require(rate > 0 && rate <= 1e6, "--rate must be above 0, and at most 1000000");
    require(rounds > 0 && faultSeconds > 0, "--rounds and --fault-seconds must be above 0");
    List<Fault> plan = new ArrayList<>();
    RandomGenerator random = new SplittableRandom(local.seed());
    for (int round = 0; round < rounds; round++) {
      List<Fault> all = new ArrayList<>(EnumSet.complementOf(EnumSet.of(Fault.ZONE)));
      Collections.shuffle(all, random);
      plan.addAll(faults.isEmpty() ? all : faults);
    }
    List<String> init = new ArrayList<>(List.of("--memory", memory));
    settings.forEach(setting -> init.addAll(List.of("--set", setting)));
    if (faults.contains(Fault.ZONE)) {
      require(nodes >= 6, "The zone fault needs --nodes of at least 6");
      init.addAll(List.of("--zones", String.join(",", Fault.ZONES)));
    }
    out.printf("%d nodes, %.0f checkouts a second, seed %d%n", nodes, rate, local.seed());
    FaultRun run = new FaultRun(plan, rate, faultSeconds, gapMillis, random.nextLong());
    // Each node would otherwise start threads for the whole machine, which they all share.
    int cores = Math.min(CORES_A_NODE, Runtime.getRuntime().availableProcessors());
    ClusterSpec spec =
        local
            .spec(nodes, List.of(), true, init)
            .withRouters(routers)
            .withJavaOptions(List.of("-XX:ActiveProcessorCount=" + cores));
    int wallets = prefixedIds ? MixedLoad.CUSTOMERS : 0;
    return Trial.run(spec, wallets, local.seed(), out, trial -> run.run(trial, out));
  }
}
