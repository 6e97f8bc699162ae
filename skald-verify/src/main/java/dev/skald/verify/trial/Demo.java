package dev.skald.verify.trial;

import dev.skald.verify.audit.Findings;
import dev.skald.verify.cluster.Child;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Progress;
import java.io.PrintStream;
import java.util.StringJoiner;

/** A minute's tour: checkouts, a crash, a recovery and an audit. */
public final class Demo {
  private static final int CUSTOMERS = 1000;
  private static final int ITEMS = 100;

  /** Each starts a checkout when its last has ended, so the load suits any machine. */
  private static final int SHOPPERS = 32;

  private static final int PROBES = 12;
  private static final int VICTIM = 1;

  private final Trial trial;
  private final PrintStream out;
  private final Progress progress;
  private long began;
  private long lastShown;
  private long endedWhenShown;

  public Demo(Trial trial, PrintStream out) {
    this.trial = trial;
    this.out = out;
    progress = trial.engine().progress();
  }

  public Verdict run() {
    Engine engine = trial.engine();
    LocalCluster cluster = trial.cluster();
    String victim = cluster.node(VICTIM).name();
    out.printf("Stocking %,d items and filling %,d wallets.%n", ITEMS, CUSTOMERS);
    Jobs.supply(engine, CUSTOMERS, ITEMS);
    out.println(
        """

        Each checkout reserves stock, debits a wallet, charges a card and ships.
        About one in nine has a declined card or a bad address, and must be undone.

          time  nodes        started  completed   undone  under way  a second\
        """);
    began = engine.now();
    lastShown = began;
    engine.flatOut(SHOPPERS, Checkouts.standard(CUSTOMERS, ITEMS));
    engine.probe(PROBES, 250);
    show(8);
    out.println("  >> Killing " + victim + " with SIGKILL, in the middle of its checkouts.");
    long killed = engine.now();
    cluster.node(VICTIM).kill();
    show(6);
    long restarted = engine.now();
    out.println("  >> Starting " + victim + " again. It catches up from the other two.");
    cluster.node(VICTIM).start();
    for (int second = 0; second < 30 && !cluster.admin().healthy(VICTIM); second++) {
      show(1);
    }
    trial.mend();
    show(4);
    out.println("\nAuditing every checkout, order, item and wallet, and the provider's ledger.");
    Findings findings = trial.audit(1, false);
    Scorecard card = new Scorecard();
    card.heading("Result");
    card.figure("checkouts completed", (double) progress.completed(), "");
    card.figure("checkouts undone", (double) progress.compensated(), "");
    card.figure(
        "charged to cards, less refunds",
        cluster.provider().summary().path("netAmount").asDouble(),
        "cents");
    card.figure(
        "longest wait for a write after the kill",
        Math.rint(trial.timeline().longestGapMillis(killed, restarted)),
        "ms");
    return Verdict.announce(findings, card, out);
  }

  private void show(int seconds) {
    for (int i = 0; i < seconds; i++) {
      Pause.seconds(1 - (trial.engine().now() - began) % 1_000_000 / 1e6);
      String nodes = nodes();
      long now = trial.engine().now();
      long ended = progress.ended();
      long started = progress.started();
      out.printf(
          "  %2d s  %-10s %,9d %,10d %,8d %,10d %,9d%n",
          (now - began) / 1_000_000,
          nodes,
          started,
          progress.completed(),
          progress.compensated(),
          started - ended,
          (ended - endedWhenShown) * 1_000_000 / (now - lastShown));
      lastShown = now;
      endedWhenShown = ended;
    }
  }

  /** A node's name if it is healthy, dots while it starts, and dashes while it is down. */
  private String nodes() {
    LocalCluster cluster = trial.cluster();
    StringJoiner names = new StringJoiner(" ");
    for (int i = 0; i < cluster.size(); i++) {
      Child node = cluster.node(i);
      names.add(!node.running() ? "--" : cluster.admin().healthy(i) ? node.name() : "..");
    }
    return names.toString();
  }
}
