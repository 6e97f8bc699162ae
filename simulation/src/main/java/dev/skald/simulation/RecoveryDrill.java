package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.core.request.Request;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Reconciler;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Backs a cluster up under every kind of load, and later takes the backup through the manual's
 * checklist. Clients repeat all that they sent, at other times and in another order, and a build
 * that renames a step may be deployed. Once an operator has dealt with what is listed, and with
 * nothing else, the provider's ledger must agree with the sagas. The operator may assume the same
 * course at once, after some work by hand, or never.
 */
final class RecoveryDrill {
  private static final Set<Fault> FAULTS =
      EnumSet.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PARTITION, Fault.SPLIT);

  private final World lost;
  private final RandomGenerator random;
  private final Snapshot.Taker taker;
  private final List<Request> sent = new ArrayList<>();
  private @Nullable Snapshot backup;

  RecoveryDrill(World lost) {
    this.lost = lost;
    random = lost.cluster().newRandom();
    taker = new Snapshot.Taker(lost.cluster());
    lost.client().copyWritesTo(sent::add);
    // No fault has begun, but an upgrade may be restarting each node once.
    for (int attempt = 0; backup == null && attempt <= lost.cluster().nodes().size(); attempt++) {
      lost.awaitHealth();
      backUp();
    }
  }

  /** A hang needs an operator of its own, and a wrong clock may make any key seem old. */
  static boolean suits(Recipe recipe) {
    return recipe.hangChance() == 0 && !recipe.faults().contains(Fault.CLOCK_STEP);
  }

  /** Lets {@code millis} pass, and tries to take a later backup meanwhile. */
  void backUpFor(long millis) {
    long before = random.nextLong(millis);
    lost.time().runFor(before);
    backUp();
    lost.time().runFor(millis - before);
  }

  private void backUp() {
    try {
      backup = taker.take();
    } catch (IOException spoiled) {
      lost.cluster().trace().note(() -> "the backup fails: " + spoiled.getMessage());
    }
  }

  void restoreAndAudit(@Nullable Consumer<String> reader) {
    Invariant.EVERYTHING_ENDS.require(backup != null, () -> "No backup succeeds");
    Layout old = lost.cluster().layout();
    Layout layout = new Layout(3, old.loops(), old.shards(), old.settings());
    Cluster cluster = new Cluster(lost.cluster().app(), layout, random.nextLong(), reader, backup);
    cluster.time().skip(Duration.ofMinutes(20).toMillis());
    Lab.moveTo(cluster.time());
    LogWatch.watch(cluster);
    Client client = new Client(cluster);
    World world = new World(cluster, client, lost.provider().continuedIn(cluster), lost.post());
    world.awaitHealth();
    if (random.nextInt(4) == 0) {
      deploy(world, cluster.app().saga(Trip.RENAMED));
    }

    Reconciler operator = new Reconciler(client, world.provider(), world.post());
    boolean sameCourse = random.nextBoolean();
    if (random.nextBoolean()) {
      operator.release(sameCourse);
    }
    Nemesis nemesis = new Nemesis(cluster, FAULTS, 1000);
    nemesis.start();
    for (Request request : sent) {
      client.later(random.nextInt(2000), () -> client.persist(request, anyAnswer -> {}));
    }
    cluster.time().runFor(3000);
    nemesis.heal();
    world.awaitHealth();
    operator.release(sameCourse);
    if (!sameCourse) {
      Invariant.STEPS_APPLY_ONCE.requireEqual(
          "The calls that no operator had allowed", world.provider().calls(), 0);
      operator.resolveCalls();
      operator.release(random.nextInt(4) == 0);
    }
    operator.finishWork(cluster);
    operator.endRecovery();
    operator.reconcileAndAudit();
    cluster.time().awaitArrivals();
    FinalState.check(cluster);
  }

  private static void deploy(World world, App build) {
    for (Node node : world.cluster().nodes()) {
      node.crash();
      node.install(build);
      node.start();
      world.awaitHealth();
    }
  }
}
