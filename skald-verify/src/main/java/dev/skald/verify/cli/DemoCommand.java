package dev.skald.verify.cli;

import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.trial.Checking;
import dev.skald.verify.trial.Demo;
import dev.skald.verify.trial.LocalOptions;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skald demo}. */
@Command(name = "demo", description = "Runs checkouts on three nodes, kills one, and audits.")
public final class DemoCommand extends Checking {
  @Mixin private LocalOptions local = new LocalOptions();

  @Override
  protected Verdict run(PrintStream out) throws IOException {
    out.println("Starting Tidewell, a marketplace, on three Skald nodes with a payment simulator.");
    ClusterSpec spec =
        local.spec(3, List.of(), false, List.of("--app", "customerIndex=true")).light();
    Verdict verdict = Trial.run(spec, local.seed(), out, trial -> new Demo(trial, out).run());
    if (verdict == Verdict.PASSED && !spec.keep()) {
      out.println("The nodes are stopped and their files deleted. For a cluster that stays up:");
      out.println("  bin/skald up --dir my-cluster --app customerIndex=true");
    }
    return verdict;
  }
}
