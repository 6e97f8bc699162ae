package dev.skald.simulation;

import dev.skald.core.archive.Chains;
import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.archive.Segmenter;
import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Restorable;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Bytes;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.SimArchive;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Keeps a continuous archive amid faults, and takes a backup whenever that needs a base. It then
 * restores every second, and compares each shard with the state that its replicas had at that cut.
 */
final class ArchiveDrill {
  /** A simulated log is otherwise so short that a chain breaks at most changes of leader. */
  static final LogLimits AMPLE_LOG = new LogLimits(1 << 10, 64 << 10, 8 << 20);

  /** What the manual says may be lost. */
  private static final long MOST_LAG_MILLIS = 3000;

  /** A row that expires sooner than this after a cut may or may not have been dropped. */
  private static final long EXPIRY_MARGIN_MILLIS = 600_000;

  /** Stands for a state that a fault kept from being read. */
  private static final Map<String, Long> UNREADABLE = Map.of();

  private final Cluster cluster;
  private final RandomGenerator random;
  private final SimArchive archive;
  private final NavigableMap<Long, Snapshot> bases = new TreeMap<>();

  private Restorable restorable = new Restorable();

  /** For each shard, by cut. */
  private final Map<Integer, NavigableMap<Long, Map<String, Long>>> states = new HashMap<>();

  ArchiveDrill(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.newRandom();
    archive = new SimArchive(cluster, this::applied);
  }

  SimArchive archive() {
    return archive;
  }

  private void applied(int shard, byte[] payload, CommittedState state) {
    byte[] batch = payload.length == 0 ? payload : Segmenter.batchIn(payload);
    OptionalLong cut = batch.length == 0 ? OptionalLong.empty() : Cuts.reachedBy(batch);
    if (cut.isPresent()) {
      states
          .computeIfAbsent(shard, unseen -> new TreeMap<>())
          .computeIfAbsent(cut.getAsLong(), unseen -> digestOf(state));
    }
  }

  /** Running work and clients' keys are not listed as rows, and show in a restored cluster. */
  private static Map<String, Long> digestOf(CommittedState state) {
    Map<String, Long> digest = new TreeMap<>(Map.of("batch", state.batches()));
    try {
      Rows rows = new Rows(state);
      for (Table table : Table.values()) {
        if (table == Table.META || table == Table.CLIENT_KEY) {
          continue;
        }
        for (Key key : rows.keys(table.key(), Integer.MAX_VALUE)) {
          byte[] value = rows.require(key, Row.Raw::read).bytes();
          if (table.id() > Store.LAST_EXPIRING_TABLE
              || Bytes.getLong(value, 0) > state.time() + EXPIRY_MARGIN_MILLIS) {
            long hash = 31L * Arrays.hashCode(key.bytes()) + Arrays.hashCode(value);
            digest.merge(table.name(), Bytes.mix(hash), Long::sum);
          }
        }
      }
    } catch (DamagedException flipped) {
      return UNREADABLE;
    }
    return Map.copyOf(digest);
  }

  /** Lets at least {@code millis} pass. */
  void runFor(long millis) {
    long end = cluster.time().micros() + 1000 * millis;
    while (cluster.time().micros() < end) {
      if (random.nextInt(40) == 0) {
        archive.goDown(random.nextLong(5000));
      }
      backUpIfNeeded();
      cluster.time().runFor(Math.min(500, millis));
    }
  }

  private long lastBase() {
    return bases.isEmpty() ? 0 : bases.lastKey();
  }

  /** The latest time that the nodes say can be restored. */
  long claimed() {
    cluster.nodes().stream()
        .filter(node -> node.up() && archive.shipsHere(node))
        .forEach(node -> restorable.take(node.host().archive().reaches()));
    return restorable.advance(lastBase());
  }

  /** Has the directory's leader forget all reports, as one does that has just started. */
  void forgetReports() {
    restorable = new Restorable();
  }

  private void backUpIfNeeded() {
    var unused = claimed();
    if (restorable.needsBaseAfter() >= lastBase()) {
      try {
        add(new Snapshot.Taker(cluster).take());
      } catch (IOException spoiled) {
        cluster.trace().note(() -> "the backup fails: " + spoiled.getMessage());
      }
    }
  }

  /** Takes note of a backup, which may be of a format that has no archive. */
  void add(Snapshot backup) {
    Chains.cutOf(backup.cuts()).ifPresent(cut -> bases.put(cut, backup));
  }

  /** Once the faults are over, the archive must come close to the present, and the nodes say so. */
  void finish() {
    boolean archives = cluster.nodes().stream().anyMatch(Node::writesNewestFormat);
    for (int waited = 0; archives && !isLevel(); waited++) {
      Invariant.EVERYTHING_ENDS.require(
          waited < 120, () -> "The archive stays at " + claimed() + cluster.describe());
      backUpIfNeeded();
      cluster.time().runFor(500);
    }
    if (archives) {
      Chains chains = archive.chainsFrom(bases.lastEntry().getValue());
      long latest = chains.inOrderUpTo(Math.min(chains.latest(), claimed()));
      Invariant.BACKUPS_SHOW_ONE_MOMENT.require(
          latest >= claimed(), () -> "The nodes claim " + claimed() + ", but it ends at " + latest);
    }
    archive.close();
  }

  private boolean isLevel() {
    return claimed() > Math.max(lastBase(), cluster.time().trueMillis() - MOST_LAG_MILLIS);
  }

  /** Gives the number of seconds that it has restored. */
  int audit() {
    int restored = 0;
    for (Map.Entry<Long, Snapshot> base : bases.entrySet()) {
      Chains chains = archive.chainsFrom(base.getValue());
      Long next = bases.higherKey(base.getKey());
      long last = next == null ? chains.latest() : Math.min(chains.latest(), next + 1000);
      for (long second = Cuts.secondOf(base.getKey()) + 1000; second <= last; second += 1000) {
        compare(base.getValue(), chains.replayPlansTo(second), second);
        restored++;
      }
    }
    return restored;
  }

  private void compare(Snapshot base, List<ReplayPlan> replayPlans, long second) {
    Snapshot replayed = base.replayed(replayPlans, archive);
    Invariant.BACKUPS_SHOW_ONE_MOMENT.requireEqual(
        "What is amiss at " + second, replayed.disagreement(), Optional.empty());
    replayed.forEachShard(
        (shard, state) -> {
          var seen = states.getOrDefault(shard, new TreeMap<>()).ceilingEntry(second);
          if (seen == null || !seen.getValue().equals(UNREADABLE)) {
            Invariant.BACKUPS_SHOW_ONE_MOMENT.requireEqual(
                "Shard " + shard + " at " + second,
                digestOf(state),
                seen == null ? null : seen.getValue());
          }
        });
  }

  /** That backup, brought up to the first second after it, to the latest, or to any between. */
  Snapshot rollForward(Snapshot backup) {
    OptionalLong cut = Chains.cutOf(backup.cuts());
    if (cut.isEmpty()) {
      return backup;
    }
    Chains chains = archive.chainsFrom(backup);
    long first = Cuts.secondOf(cut.getAsLong()) + 1000;
    long second = random.nextBoolean() ? first : first + 1000 * random.nextLong(8);
    return backup.replayed(
        chains.replayPlansTo(chains.inOrderUpTo(Math.min(second, chains.latest()))), archive);
  }
}
