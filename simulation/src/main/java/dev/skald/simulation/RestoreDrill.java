package dev.skald.simulation;

import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.load.CheckoutLoad;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.IndexLoad;
import dev.skald.simulation.load.Reconciler;
import dev.skald.simulation.load.WritesInTurn;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backs a cluster up amid faults and checkouts. Once that cluster has finished its work, restores
 * the backup as another, in which clients repeat every purchase against the same payment provider.
 * An operator either assumes the same course, or checks each call and saga in doubt.
 */
final class RestoreDrill {
  private static final int ATTEMPTS_AFTER_HEALING = 100;
  private static final Set<Fault> FAULTS_AFTER_RESTORE =
      EnumSet.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PARTITION, Fault.EMPTY_DISK, Fault.SPLIT);

  private final World world;
  private final CheckoutLoad checkouts;
  private final RandomGenerator random;
  private final Snapshot.Taker taker;
  private final boolean fromCopy;
  private final @Nullable ArchiveDrill archive;
  private @Nullable Snapshot backup;

  /** The sagas that clients knew of before the backup began. */
  private List<String> known = List.of();

  /** Clients that were writing while it was taken. */
  private List<WritesInTurn> writers = List.of();

  /** With an {@code archive}, it restores some second after the backup. */
  RestoreDrill(World world, CheckoutLoad checkouts, @Nullable ArchiveDrill archive) {
    this.archive = archive;
    this.world = world;
    this.checkouts = checkouts;
    random = world.cluster().newRandom();
    fromCopy = random.nextBoolean() && archive == null;
    taker = new Snapshot.Taker(world.cluster());
  }

  /** Lets at least {@code millis} pass, and takes backups meanwhile. The last whole one is kept. */
  void backUpFor(long millis) {
    long end = world.time().micros() + 1000 * millis;
    while (world.time().micros() < end) {
      world.time().runFor(random.nextLong(1, millis / 2));
      attempt();
    }
  }

  /** Call it once the faults are over. */
  void ensureBackup() {
    for (int attempt = 0; backup == null; attempt++) {
      Invariant.EVERYTHING_ENDS.require(
          attempt < ATTEMPTS_AFTER_HEALING, () -> "No backup succeeds");
      world.time().runFor(1000);
      attempt();
    }
  }

  private void attempt() {
    for (int i = 0; i < 12; i++) {
      world.client().later(random.nextInt(40), checkouts::act);
    }
    world.time().runFor(random.nextInt(20));
    List<String> knownNow = checkouts.known();
    List<WritesInTurn> writing =
        Stream.generate(() -> new WritesInTurn(world.client(), 8)).limit(3).toList();
    try {
      backup = fromCopy ? stopAndCopy() : taker.take();
      known = knownNow;
      writers = writing;
      Invariant.BACKUPS_SHOW_ONE_MOMENT.requireEqual(
          "What is amiss", backup.disagreement(), Optional.empty());
      if (archive != null) {
        archive.add(backup);
        archive.runFor(1000); // So that the clients write across the next second too.
      }
    } catch (IOException spoiled) {
      world.cluster().trace().note(() -> "the backup fails: " + spoiled.getMessage());
    } finally {
      writing.forEach(WritesInTurn::stop);
    }
  }

  /** A copy is made while all nodes are stopped, so the best log in it also wins afterwards. */
  private Snapshot stopAndCopy() throws IOException {
    List<Node> running = world.cluster().nodes().stream().filter(Node::up).toList();
    if (running.stream().anyMatch(node -> node.clockError() != 0)) {
      throw new IOException("a node that was suspended may not be stopped yet");
    }
    running.forEach(Node::crash);
    try {
      return Snapshot.ofCopy(world.cluster());
    } finally {
      running.forEach(Node::start);
    }
  }

  void restoreAndAudit(@Nullable Consumer<String> reader) {
    Cluster old = world.cluster();
    Layout layout = old.layout();
    int nodes = List.of(1, 3, layout.copies(), layout.copies() + 1).get(random.nextInt(4));
    Cluster cluster =
        new Cluster(
            old.app(),
            new Layout(nodes, layout.loops(), layout.shards(), layout.settings())
                .withCopies(nodes >= 5 ? 5 : 3),
            random.nextLong(),
            reader,
            archive == null || backup == null ? backup : archive.rollForward(backup));
    // Later than every saga's deadline, and sooner than any is forgotten.
    cluster.time().skip(Duration.ofMinutes(20).toMillis());
    LogWatch.watch(cluster);
    Client client = new Client(cluster);
    World restored =
        new World(cluster, client, world.provider().continuedIn(cluster), world.post());
    restored.awaitHealth();
    checkouts.requireStarted(client, known);
    writers.forEach(writer -> writer.auditIn(client));

    Nemesis nemesis = new Nemesis(cluster, FAULTS_AFTER_RESTORE, 1000);
    nemesis.start();
    checkouts.repeatAll(client);
    cluster.time().runFor(2000);
    Invariant.STEPS_APPLY_ONCE.requireEqual(
        "The calls made before the release", restored.provider().calls(), 0);
    nemesis.heal();
    restored.awaitHealth();
    Reconciler operator = new Reconciler(client, restored.provider(), restored.post());
    boolean sameCourse = random.nextBoolean();
    operator.release(sameCourse);
    if (sameCourse) {
      Invariant.EVERYTHING_ENDS.require(
          cluster.time().runUntil(client::idle, 120_000)
              && new Pace(cluster).drain(Duration.ofMinutes(30)),
          () -> "Work is left after a restore: " + cluster.describe());
    } else {
      new Pace(cluster).advance(Duration.ofMinutes(12));
      Invariant.STEPS_APPLY_ONCE.requireEqual(
          "The calls that no operator had allowed", restored.provider().calls(), 0);
      operator.finishWork(cluster);
    }
    operator.endRecovery();
    operator.reconcileAndAudit();
    cluster.time().awaitArrivals();
    FinalState.check(cluster);
    checkouts.auditRestored(client, restored.provider(), operator::wasUnconfirmed);
    IndexLoad.auditAny(client, cluster);
  }
}
