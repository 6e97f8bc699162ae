package dev.skald.verify.cli;

import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Job;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** One client's share of the benchmark's load: checkouts, and events and reminders beside them. */
final class PeakOptions {
  private static final int EVENT_BATCH = 200;
  private static final int WARM_UP_STEPS = 10;
  private static final int PROBE_PERIOD_MILLIS = 1000;

  @Option(names = "--customers", description = "How many wallets (default: 100000).")
  private int customers = Checkouts.CUSTOMERS;

  @Option(names = "--items", description = "How many items (default: 10000).")
  private int items = Checkouts.ITEMS;

  @Option(names = "--even-items", description = "No item is more popular than another.")
  private boolean evenItems;

  @Option(
      names = "--prefixed-ids",
      description =
          "Starts each checkout's id with its wallet's key, for Tidewell's placeByPrefix.")
  private boolean prefixedIds;

  @Option(names = "--wallet-only", description = "The share that needs no card (default: 0).")
  private double walletOnly;

  @Option(
      names = "--flat-out",
      paramLabel = "N",
      description = "Keeps N checkouts under way, in place of --rate.")
  private int width;

  @Option(names = "--supplied", description = "An earlier client of the run has stocked the shop.")
  private boolean supplied;

  @Option(names = "--events", description = "This client's events a second (default: 0).")
  private double events;

  @Option(names = "--reminders", description = "How many reminders to set (default: 0).")
  private int reminders;

  @Option(
      names = "--due",
      paramLabel = "EPOCH_SECONDS",
      description = "When all the reminders are due.")
  private long due;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Climbs to the rates over this time, before --seconds begin (default: 0).")
  private int warmUpSeconds;

  void check(boolean checkoutsOnly) {
    if (customers < 1 || items < 1 || !(events >= 0) || reminders < 0 || warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "--customers and --items must be above 0, and --events, --reminders and --warm-up not below");
    }
    if (!(walletOnly >= 0 && walletOnly <= 1) || width < 0) {
      throw new IllegalArgumentException("--wallet-only is from 0 to 1, and --flat-out from 1");
    }
    if ((reminders > 0) != (due > 0)) {
      throw new IllegalArgumentException("--reminders and --due go together");
    }
    boolean resized = customers != Checkouts.CUSTOMERS || items != Checkouts.ITEMS;
    boolean reshaped = evenItems || prefixedIds || walletOnly > 0 || width > 0 || warmUpSeconds > 0;
    if (!checkoutsOnly && (resized || reshaped || supplied || events > 0 || reminders > 0)) {
      throw new IllegalArgumentException("The mixed load's shape is fixed: add --checkouts-only");
    }
  }

  Names names(String run, String client) {
    return new Names(run, client, prefixedIds ? customers : 0);
  }

  /** Stocks the shop and sets the reminders, and then starts the load. */
  void start(Engine engine, double rate) {
    if (!supplied) {
      Jobs.supply(engine, customers, items);
    }
    Jobs.callEach(engine, Calls.Kind.REMIND, 0, reminders, due * 1000);
    Checkouts mix =
        evenItems
            ? new Checkouts(Keys.skewed(customers, 0.5), Keys.even(0, items))
            : Checkouts.standard(customers, items);
    mix.walletOnly(walletOnly);
    Job tracks = Jobs.events("events", Keys.skewed(Checkouts.CUSTOMERS, 0.8), EVENT_BATCH, 0.1);
    for (int step = 1; warmUpSeconds > 0 && step <= WARM_UP_STEPS; step++) {
      // It begins very gently, since the first requests make the nodes dial each other.
      double share = Math.pow((double) step / WARM_UP_STEPS, 3);
      List<Engine.Flow> flows = new ArrayList<>(List.of(engine.atRate(share * rate, mix)));
      if (events > 0) {
        flows.add(engine.atRate(share * events / EVENT_BATCH, tracks));
      }
      Pause.seconds((double) warmUpSeconds / WARM_UP_STEPS);
      flows.forEach(Engine.Flow::stop);
    }
    if (width > 0) {
      engine.flatOut(width, mix.alwaysAwaited());
    } else {
      engine.atRate(rate, mix);
    }
    if (events > 0) {
      engine.atRate(events / EVENT_BATCH, tracks);
    }
    engine.probe(Trial.PROBES, PROBE_PERIOD_MILLIS);
  }
}
