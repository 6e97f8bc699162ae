package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.core.state.Table;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.check.Violation;
import dev.skald.simulation.lab.Indexes;
import dev.skald.simulation.lab.Toll;
import dev.skald.simulation.load.AlarmLoad;
import dev.skald.simulation.load.BillLoad;
import dev.skald.simulation.load.ChallengeLoad;
import dev.skald.simulation.load.CheckoutLoad;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.CustomerLoad;
import dev.skald.simulation.load.Dice;
import dev.skald.simulation.load.FeedLoad;
import dev.skald.simulation.load.IndexLoad;
import dev.skald.simulation.load.KioskLoad;
import dev.skald.simulation.load.Load;
import dev.skald.simulation.load.Operator;
import dev.skald.simulation.load.Provider;
import dev.skald.simulation.load.RelayLoad;
import dev.skald.simulation.load.ShelfLoad;
import dev.skald.simulation.load.TapeLoad;
import dev.skald.simulation.load.TillLoad;
import dev.skald.simulation.load.TollLoad;
import dev.skald.simulation.load.TourLoad;
import dev.skald.simulation.load.TripLoad;
import dev.skald.simulation.load.WebhookLoad;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seed: load under faults, then healing, then the audit. */
final class Run {
  private static final long CLIENT_PATIENCE_MILLIS = 120_000;
  private static final long MOST_EVENTS = 20_000_000;

  /** Less than any recipe's retention, so that no saga is forgotten before it is seen to end. */
  private static final Duration SLICE = Duration.ofMinutes(30);

  /** One seed in this many is also backed up and restored. */
  private static final int RESTORE_EVERY = 7;

  /** As many, those with this remainder, end by losing writes with a node. */
  private static final int LOSES = 3;

  /** One seed in this many is run again, and then restored with all its kinds of work. */
  private static final int RECOVERY_EVERY = 14;

  private static final int RECOVERS = 5;

  /** One seed in this many has indexes. */
  private static final int INDEX_EVERY = 3;

  /** One seed in this many begins in the last release's format. */
  static final int ROLL_EVERY = 5;

  /** One seed in this many rolls between two builds of the application. */
  private static final int DEPLOY_EVERY = 4;

  /** Four seeds in this many keep a continuous archive, and restore each of its seconds. */
  private static final int ARCHIVE_EVERY = 11;

  private static final long MOST_COLD_MILLIS = 5000;

  /** About how long a slow trio comes before the other faults. */
  private static final long SLOW_TRIO_MILLIS = 8000;

  /** What a seed came to. The hash is of its whole trace. */
  record Verdict(long seed, @Nullable Violation violation, long hash, Map<Fault, Integer> faults) {}

  private final Recipe recipe;
  private final boolean deploys;
  private final boolean archives;
  private final World world;
  private final Timeline time;
  private final RandomGenerator random;
  private final Nemesis nemesis;
  private final Operator operator;

  private Run(Recipe recipe, long seed, @Nullable Consumer<String> reader) {
    this.recipe = recipe;
    deploys = seed % DEPLOY_EVERY == 0;
    archives = seed % ARCHIVE_EVERY < 4;
    UnaryOperator<App> indexed = app -> seed % INDEX_EVERY == 0 ? Indexes.addTo(app) : app;
    world =
        World.found(
            archives && seed % ARCHIVE_EVERY > 0
                ? recipe.layout().with(ArchiveDrill.AMPLE_LOG)
                : recipe.layout(),
            seed,
            recipe.callLimit(),
            app -> indexed.apply(deploys ? Toll.Newer.addTo(app) : app),
            reader);
    for (int i = recipe.layout().nodes(); i < recipe.layout().size(); i++) {
      world.cluster().node(i).setClientLoops(i % 3); // Routers and hosts differ in their loops.
    }
    BuildRolls builds =
        deploys
            ? new BuildRolls(
                world.cluster(),
                indexed.apply(Toll.Older.addTo(World.appOf(world.post(), recipe.callLimit()))))
            : null;
    ReleaseRoll roll = rollsRelease(seed) ? new ReleaseRoll(world.cluster()) : null;
    if (recipe.layout().zones() == 3 && recipe.faults().contains(Fault.NEW_HOME)) {
      Network network = world.cluster().network();
      network.setDistance("z0", "z1", 5);
      List.of("z0", "z1").forEach(zone -> network.setDistance(zone, "z2", 70));
    }
    world.awaitHealth();
    if (roll != null) {
      roll.begin(recipe.millis(), !recipe.faults().contains(Fault.MOVE));
    }
    if (builds != null) {
      builds.begin(
          recipe.millis() + (recipe.faults().contains(Fault.SLOW_TRIO) ? SLOW_TRIO_MILLIS : 0));
    }
    time = world.time();
    random = world.cluster().newRandom();
    world.cluster().startCold(MOST_COLD_MILLIS);
    nemesis = new Nemesis(world.cluster(), recipe.faults(), recipe.faultGapMillis());
    operator = new Operator(world.client(), world.cluster());
  }

  static boolean rollsRelease(long seed) {
    return seed % ROLL_EVERY == 0;
  }

  /** {@code reader}, if any, takes the trace. */
  static Verdict of(long seed, @Nullable Consumer<String> reader) {
    Recipe recipe = Recipe.of(seed);
    if (reader != null) {
      reader.accept(recipe.toString());
    }
    try {
      Run run = new Run(recipe, seed, reader);
      run.play(seed % RESTORE_EVERY == 0, reader);
      if (seed % RESTORE_EVERY == LOSES && LossDrill.suits(recipe, run.world.cluster())) {
        new LossDrill(run.world).run();
      }
      if (seed % RECOVERY_EVERY == RECOVERS && RecoveryDrill.suits(recipe)) {
        new Run(recipe, seed, reader).playAndRecover(reader);
      }
      return new Verdict(seed, null, run.world.cluster().trace().hash(), run.nemesis.injected());
    } catch (Violation e) {
      return new Verdict(seed, e, 0, Map.of());
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      return new Verdict(
          seed, new Violation(Invariant.NO_INTERNAL_ERROR, e.toString(), e), 0, Map.of());
    }
  }

  private void playAndRecover(@Nullable Consumer<String> reader) {
    watchForRunaway();
    List<Load> loads = chooseLoads(false);
    RecoveryDrill drill = new RecoveryDrill(world);
    upsetProvider();
    nemesis.start();
    drive(loads, drill::backUpFor);
    nemesis.heal();
    world.provider().setMoods(() -> Provider.Mood.NORMAL);
    settle();
    finishWork(loads);
    drill.restoreAndAudit(reader);
  }

  private void play(boolean restores, @Nullable Consumer<String> reader) {
    watchForRunaway();
    // A clock that is a day fast ends the secret behind idempotency keys early, as it may.
    boolean drills = restores && !recipe.faults().contains(Fault.CLOCK_STEP);
    List<Load> loads = chooseLoads(drills);
    ArchiveDrill archive = archives ? new ArchiveDrill(world.cluster()) : null;
    RestoreDrill drill =
        drills ? new RestoreDrill(world, (CheckoutLoad) loads.getFirst(), archive) : null;
    // A wrong clock can end a cursor's retention.
    if (!drills && !recipe.faults().contains(Fault.CLOCK_STEP) && random.nextInt(3) == 0) {
      loads.addAll(FeedLoad.ofEachType(world.client(), world.cluster()));
    }
    if (recipe.hangChance() > 0) {
      operator.arrive();
    }
    upsetProvider();
    nemesis.setOmen(() -> burst(loads, 0, random.nextInt(6)));
    nemesis.slowATrio();
    nemesis.start();
    if (recipe.faults().contains(Fault.RESIZE)) {
      new Reshaper(world.cluster()).keep(5);
    }
    drive(
        loads, drill != null ? drill::backUpFor : archive != null ? archive::runFor : time::runFor);
    nemesis.heal();
    world.provider().setMoods(() -> Provider.Mood.NORMAL);
    if (drill != null) {
      drill.ensureBackup();
    }
    if (archive != null) {
      archive.finish();
      archive.audit();
    }
    settle();
    if (nemesis.injected().keySet().stream().anyMatch(Fault::spoilsAClock)) {
      world.awaitHealth();
      Punctuality.check(world);
    }
    finishWork(loads);
    awaitSlowedDisks();
    if (recipe.hangChance() > 0) {
      releaseQuarantines();
    }
    FinalState.check(world.cluster());
    loads.forEach(Load::audit);
    if (drill != null) {
      drill.restoreAndAudit(reader);
    }
  }

  /**
   * A replica that saw a hang quarantines the object when it next leads, which may be this late.
   */
  private void releaseQuarantines() {
    operator.leave();
    FinalState.awaitRest(world.cluster());
    for (int round = 0; round < 3 && FinalState.has(world.cluster(), Table.QUARANTINE); round++) {
      operator.freeQuarantined();
      FinalState.awaitRest(world.cluster());
    }
  }

  /** Work that breeds more work would otherwise use up real time long before virtual time. */
  private void watchForRunaway() {
    Invariant.EVERYTHING_ENDS.require(
        time.events() < MOST_EVENTS, () -> "The cluster never stops working");
    time.afterMillis(100, this::watchForRunaway);
  }

  private List<Load> chooseLoads(boolean onlyCheckouts) {
    Client client = world.client();
    Dice dice =
        new Dice(world.cluster().newRandom(), client, recipe.throwChance(), recipe.hangChance());
    List<Supplier<Load>> kinds =
        List.of(
            () -> new CheckoutLoad(client, dice, time, world.provider()),
            () -> new TripLoad(client, dice, time, world.provider(), world.post()),
            () -> new TapeLoad(client, dice, time, recipe.layout().settings().retention()),
            () -> new CustomerLoad(client, dice, time),
            () -> new RelayLoad(client, dice),
            () -> new AlarmLoad(client, dice, time),
            () -> new ShelfLoad(client, dice),
            () -> new ChallengeLoad(client, dice, world.cluster()),
            () -> new WebhookLoad(client, dice, world.cluster()),
            () -> new TourLoad(client, dice, time, world.provider(), world.post()),
            () -> new BillLoad(client, dice, world.cluster(), world.provider(), world.post()),
            () -> new TillLoad(client, dice, time, world.provider(), world.post()),
            () -> new KioskLoad(client, dice, time, world.post()));
    if (onlyCheckouts) {
      return new ArrayList<>(List.of(kinds.getFirst().get()));
    }
    int certain = random.nextInt(3);
    List<Load> loads = new ArrayList<>();
    for (int i = 0; i < kinds.size(); i++) {
      if (i == certain || random.nextInt(5) < 2) {
        loads.add(kinds.get(i).get());
      }
    }
    if (recipe.faults().contains(Fault.CLOCK_STEP)
        && loads.stream().noneMatch(AlarmLoad.class::isInstance)) {
      loads.add(new AlarmLoad(client, dice, time)); // A wrong clock shows best in schedules.
    }
    if (deploys) {
      loads.add(new TollLoad(client, dice));
    }
    if (!world.cluster().app().indexes().isEmpty()) {
      loads.add(new IndexLoad(client, world.cluster()));
    }
    return loads;
  }

  private void upsetProvider() {
    List<Provider.Mood> bad = List.copyOf(EnumSet.range(Provider.Mood.SLOW, Provider.Mood.LATE));
    world.provider().setLateMillis(random.nextLong(1, 15_000));
    world
        .provider()
        .setMoods(
            () ->
                random.nextDouble() < recipe.providerTrouble()
                    ? bad.get(random.nextInt(bad.size()))
                    : Provider.Mood.NORMAL);
  }

  /** Spreads the operations over the recipe's time, some alone and some in bursts. */
  private void drive(List<Load> loads, LongConsumer passTime) {
    int left = recipe.operations();
    while (left > 0) {
      int size = random.nextInt(8) == 0 ? random.nextInt(2, 16) : 1;
      burst(loads, random.nextLong(recipe.millis()), size);
      left -= size;
    }
    passTime.accept(recipe.millis());
  }

  private void burst(List<Load> loads, long afterMillis, int size) {
    for (int i = 0; i < size; i++) {
      world
          .client()
          .later(afterMillis + random.nextInt(4), loads.get(random.nextInt(loads.size()))::act);
    }
  }

  /** Healing does not hasten what a slow disk had begun, which may take a minute. */
  private void awaitSlowedDisks() {
    List<Node> nodes = world.cluster().nodes();
    time.runUntil(
        () -> nodes.stream().noneMatch(node -> node.disk().slowed()), CLIENT_PATIENCE_MILLIS);
  }

  /** Waits for the directory to finish moving replicas. */
  private void settle() {
    Cluster cluster = world.cluster();
    if (cluster.nodes().size() > 1 && recipe.faults().contains(Fault.MOVE)) {
      world.awaitHealth();
      Invariant.EVERYTHING_ENDS.require(
          new Reshaper(cluster).settle(CLIENT_PATIENCE_MILLIS),
          () -> "Replicas never stop moving: " + cluster.describe());
    }
  }

  /** A node that was paused may still hold a request whose client has given up. */
  private boolean noRequestIsOpen() {
    return world.client().idle() && world.cluster().nodes().stream().noneMatch(Node::holdsRequests);
  }

  private void finishWork(List<Load> loads) {
    world.awaitHealth();
    Invariant.EVERYTHING_ENDS.require(
        time.runUntil(this::noRequestIsOpen, CLIENT_PATIENCE_MILLIS),
        () -> "Clients still get no outcome: " + world.cluster().describe());
    time.awaitArrivals();
    // With one node down and a clock a day fast, a delay rightly starts a day late.
    int slices = nemesis.injected().containsKey(Fault.CLOCK_STEP) ? 50 : 1;
    Pace pace = new Pace(world.cluster());
    boolean drained = false;
    for (int i = 0; i < slices && !drained; i++) {
      drained = pace.drain(SLICE);
      loads.forEach(Load::catchUp);
    }
    // Catching up may have had refused messages delivered again, which is new work.
    drained = drained && pace.drain(SLICE);
    Invariant.EVERYTHING_ENDS.require(drained, () -> "Work is left: " + world.cluster().describe());
    time.awaitArrivals();
  }
}
