package dev.skald.verify.cli;

import dev.skald.verify.bench.Backlog;
import dev.skald.verify.bench.BrownOut;
import dev.skald.verify.bench.CheckoutBench;
import dev.skald.verify.bench.Cold;
import dev.skald.verify.bench.Copy;
import dev.skald.verify.bench.Day;
import dev.skald.verify.bench.EventsBench;
import dev.skald.verify.bench.FlashSale;
import dev.skald.verify.bench.Grow;
import dev.skald.verify.bench.HostDeath;
import dev.skald.verify.bench.HotObject;
import dev.skald.verify.bench.NineOClock;
import dev.skald.verify.bench.Overload;
import dev.skald.verify.bench.Rebuild;
import dev.skald.verify.bench.Return;
import dev.skald.verify.bench.RollingRestart;
import dev.skald.verify.bench.Share;
import dev.skald.verify.bench.Trouble;
import dev.skald.verify.bench.Upkeep;
import dev.skald.verify.bench.Wide;
import dev.skald.verify.trial.Checking;
import dev.skald.verify.trial.Verdict;
import java.io.PrintStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code skald bench}. */
@Command(
    name = "bench",
    description = "Runs a scenario on a new cluster, audits it, and scores it against its targets.",
    subcommands = {
      CheckoutBench.class,
      EventsBench.class,
      FlashSale.class,
      HotObject.class,
      HostDeath.class,
      RollingRestart.class,
      Return.class,
      Rebuild.class,
      Copy.class,
      Backlog.class,
      Upkeep.class,
      Grow.class,
      NineOClock.class,
      BrownOut.class,
      Overload.class,
      Trouble.class,
      Cold.class,
      Day.class,
      Wide.class,
      Share.class
    })
public final class BenchCommand extends Checking {
  @Override
  protected Verdict run(PrintStream out) {
    CommandLine.usage(new BenchCommand(), out);
    return Verdict.COULD_NOT_RUN;
  }
}
