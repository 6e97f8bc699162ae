package dev.skald.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.channel.Outbox;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Store;
import dev.skald.core.shard.ShardStatus;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Stream;

/** Looks at the disks of a cluster whose work has all ended. */
public final class FinalState {
  private static final long CHECKPOINT_MILLIS = 60_000;

  /**
   * An idle shard saves a service's pace while it awaits an outage's clients, and as that falls.
   */
  private static final long PACE_MILLIS = 2 * CHECKPOINT_MILLIS;

  /** A leader replaces the records of work that has ended with an image in less than this. */
  private static final long IMAGE_MILLIS = 5000;

  /** A former leader's attempt keeps its permit until it times out, and the lease then lapses. */
  private static final long PERMIT_MILLIS = 15_000;

  /** Every other table, including any added later, must end empty. */
  private static final Set<Table> LASTING =
      EnumSet.of(
          Table.META,
          Table.JOURNAL,
          Table.JOURNAL_BRIDGE,
          Table.CLIENT_KEY,
          Table.SAGA,
          Table.OBJECT,
          Table.COLLECTION,
          Table.SCHEDULES_PUT_OFF,
          Table.PLACEMENT,
          Table.DIRECTORY,
          Table.BUILDS,
          Table.LAST_BUILD,
          Table.BACKUP,
          Table.HISTORY,
          Table.SECRET,
          Table.SINK_MARK,
          Table.USED_NAME,
          Table.WEBHOOK_EVENT,
          Table.RESTORES,
          Table.INDEX_ENTRY,
          Table.INDEX_TOTAL,
          Table.INDEX_POSTED,
          Table.INDEX_TIMER,
          Table.INDEX_FILL,
          Table.INDEX_COVERAGE,
          Table.SERVICE);

  /** These keep their numbers. Every other kind of resident work must end empty too. */
  private static final EnumSet<Resident.Kind> NUMBERED =
      EnumSet.of(Resident.Kind.CHANNELS, Resident.Kind.INBOX_MARKS);

  /** Replays any kind of resident work, and only notes whether it has a record. */
  private static final class AnyRecord extends Resident {
    boolean found;

    @Override
    protected void replay(int tag, Input in) {
      found = true;
      in.skip(in.remaining());
    }

    @Override
    protected void recordImage() {}
  }

  private FinalState() {}

  /** Gives what rightly outlasts the work its time to go. */
  public static void awaitRest(Cluster cluster) {
    if (has(cluster, Table.PERMITS)) {
      cluster.time().runFor(PERMIT_MILLIS);
      awaitCheckpoints(cluster);
    }
    if (!residentWork(cluster).isEmpty()) {
      cluster.time().runFor(IMAGE_MILLIS);
      awaitCheckpoints(cluster);
    }
  }

  /** Checks that replicas agree, and that nothing is left behind. */
  public static void check(Cluster cluster) {
    awaitRest(cluster);
    Invariant.NOTHING_LEFT_BEHIND.requireEqual("Resident work", residentWork(cluster), List.of());
    for (ShardSpec shard : cluster.topology().shards()) {
      Node first = cluster.node(shard.nodes().getFirst());
      for (int index : shard.nodes()) {
        requireContained(cluster, shard, first, cluster.node(index));
        requireContained(cluster, shard, cluster.node(index), first);
      }
      NavigableMap<byte[], byte[]> rows = first.disk().rows(shard.id());
      Set<Key> unusedSignals = rowsOfUnusedSignals(rows);
      for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
        byte[] key = row.getKey();
        Invariant.NOTHING_LEFT_BEHIND.require(
            (LASTING.contains(tableOf(key))
                    || tellsOfLoss(key, row.getValue())
                    || unusedSignals.contains(new Key(key)))
                && !isStray(shard, key, row.getValue()),
            () -> "Shard " + shard.id() + " still has " + describe(key));
      }
    }
  }

  /** The stored records stand for the leaders' memory, since every replay is compared with that. */
  private static List<String> residentWork(Cluster cluster) {
    List<String> work = new ArrayList<>();
    for (ShardSpec shard : cluster.topology().shards()) {
      Store store = cluster.node(shard.nodes().getFirst()).disk().copyOfStore(shard.id());
      Rows rows = new Rows(new CommittedState(store));
      for (Resident.Kind kind : EnumSet.complementOf(NUMBERED)) {
        if (rows.replay(kind, AnyRecord::new).found) {
          work.add("records of " + kind + " on shard " + shard.id());
        }
      }
      Outbox.forEachResident(rows, message -> work.add(message + " from shard " + shard.id()));
    }
    return work;
  }

  /**
   * Waits until all running replicas have saved all that they applied, so that a store is the whole
   * state. Only a shard whose own saved pace is still changing gets more than a minute.
   */
  public static void awaitCheckpoints(Cluster cluster) {
    Map<Integer, List<String>> halfway = Map.of();
    List<Set<Integer>> unsavedAtEachLook = new ArrayList<>();
    for (long waited = 0; ; waited += 500) {
      List<List<ShardStatus>> byNode = cluster.nodes().stream().map(cluster::status).toList();
      if (allPlaced(cluster, byNode)) {
        unsavedAtEachLook.add(unsavedShards(byNode));
        if (unsavedAtEachLook.getLast().isEmpty()) {
          return;
        }
      }
      if (waited == CHECKPOINT_MILLIS / 2) {
        halfway = savedPaces(cluster);
      } else if (waited == CHECKPOINT_MILLIS || waited == PACE_MILLIS) {
        Map<Integer, List<String>> changed = savedPaces(cluster);
        changed.entrySet().removeAll(halfway.entrySet());
        Invariant.EVERYTHING_ENDS.require(
            waited < PACE_MILLIS
                && unsavedAtEachLook.stream().anyMatch(changed.keySet()::containsAll),
            () -> "Replicas never come to rest: " + cluster.describe());
      }
      cluster.time().runFor(500);
    }
  }

  /** By shard. One that has saved none is left out. */
  private static Map<Integer, List<String>> savedPaces(Cluster cluster) {
    Map<Integer, List<String>> paces = new HashMap<>();
    for (ShardSpec shard : cluster.topology().shards()) {
      rowsOf(cluster, shard, Table.SERVICE)
          .map(row -> Arrays.toString(row.getValue()))
          .forEach(
              pace -> paces.computeIfAbsent(shard.id(), unused -> new ArrayList<>()).add(pace));
    }
    return paces;
  }

  private static Stream<Map.Entry<byte[], byte[]>> rowsOf(
      Cluster cluster, ShardSpec shard, Table table) {
    return cluster.node(shard.nodes().getFirst()).disk().rows(shard.id()).entrySet().stream()
        .filter(row -> row.getKey()[0] == table.id());
  }

  /** Whether any shard, once at rest, has a row in that table. */
  public static boolean has(Cluster cluster, Table table) {
    return count(cluster, table) > 0;
  }

  /** How many rows the shards, once at rest, have in that table. */
  public static long count(Cluster cluster, Table table) {
    awaitCheckpoints(cluster);
    return cluster.topology().shards().stream()
        .flatMap(shard -> rowsOf(cluster, shard, table))
        .count();
  }

  private static boolean allPlaced(Cluster cluster, List<List<ShardStatus>> byNode) {
    for (Node node : cluster.nodes()) {
      if (node.up()
          && byNode.get(node.index()).size() < cluster.topology().shardsOn(node.index()).size()) {
        return false;
      }
      for (ShardSpec shard : cluster.topology().shards()) {
        if (node.up()
            && !shard.isOn(node.index())
            && node.disk().position(shard.id()).index() > 0) {
          return false; // A replica that has moved must be deleted.
        }
      }
    }
    return true;
  }

  private static Set<Integer> unsavedShards(List<List<ShardStatus>> byNode) {
    Map<Integer, Long> applied = new HashMap<>();
    Set<Integer> unsaved = new HashSet<>();
    for (List<ShardStatus> replicas : byNode) {
      for (ShardStatus replica : replicas) {
        if (replica.checkpointed() < replica.applied()
            || applied.computeIfAbsent(replica.shard(), unused -> replica.applied())
                != replica.applied()) {
          unsaved.add(replica.shard());
        }
      }
    }
    return unsaved;
  }

  /** Each store drops expired rows when it likes, so only those may be missing. */
  private static void requireContained(Cluster cluster, ShardSpec shard, Node one, Node other) {
    NavigableMap<byte[], byte[]> theirs = other.disk().rows(shard.id());
    one.disk()
        .rows(shard.id())
        .forEach(
            (key, value) -> {
              boolean expired =
                  key[0] >= Store.JOURNAL_TABLE
                      && key[0] <= Store.LAST_EXPIRING_TABLE
                      && Bytes.getLong(value, 0) <= cluster.time().trueMillis();
              byte[] twin = theirs.get(key);
              Invariant.REPLICAS_AGREE.require(
                  twin == null ? expired : Arrays.equals(value, twin),
                  () -> one + " and " + other + " differ in " + describe(key));
            });
  }

  /** Such an entry is no work, and stays until an operator dismisses it. */
  private static boolean tellsOfLoss(byte[] key, byte[] value) {
    return tableOf(key) == Table.STALLED
        && StalledWork.Item.read(new Input(value)).name().startsWith("reconcile-loss-");
  }

  /** So do the entry and the value of a signal whose wait never began. Each is listed once. */
  private static Set<Key> rowsOfUnusedSignals(NavigableMap<byte[], byte[]> rows) {
    Set<Key> keys = new HashSet<>();
    Set<String> signals = new HashSet<>();
    for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
      if (tableOf(row.getKey()) == Table.STALLED) {
        StalledWork.Item item = StalledWork.Item.read(new Input(row.getValue()));
        if (item.reason().matches("signal \\S+: it was acknowledged, .*")
            && signals.add(item.owner() + item.reason())) {
          keys.add(new Key(row.getKey()));
          keys.add(Key.of(Table.REFUSED_MESSAGE.key(item.owner()).string(item.name())));
        }
      }
    }
    return keys;
  }

  /** Whether a split has left it in the wrong half for good. */
  private static boolean isStray(ShardSpec shard, byte[] key, byte[] value) {
    return switch (tableOf(key)) {
      case OBJECT, COLLECTION, INDEX_ENTRY, INDEX_TOTAL, INDEX_POSTED ->
          !shard.holds(Bytes.getInt(key, 1));
      case CLIENT_KEY, SAGA ->
          !shard.holds(Bytes.getInt(key, 1)) && Bytes.getLong(value, 0) == Long.MAX_VALUE;
      case DIRECTORY, BUILDS -> shard.id() != 0;
      default -> false;
    };
  }

  private static Table tableOf(byte[] key) {
    for (Table table : Table.values()) {
      if (table.id() == key[0]) {
        return table;
      }
    }
    throw Invariant.NO_INTERNAL_ERROR.broken("A row is in the unknown table " + key[0]);
  }

  private static String describe(byte[] key) {
    return tableOf(key) + " " + new String(key, UTF_8).replaceAll("[^!-~]", ".");
  }
}
