package dev.skald.kafka;

import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;

/**
 * Keeps a record from being applied under two sets of settings, which could make two calls of it. A
 * change needs the operator's leave. Unless it is only of handlers, it is granted only if every
 * record below the furthest one applied is settled. The settled mark becomes the partition's floor,
 * and records below it are passed over from then on.
 */
record SettingsChange(SinkConfig config, SinkNotes notes, ShardLists shards) {
  private static final String NEVER = "never changed";

  /** Grants the change, if there is one, and gives the floors by their partitions' names. */
  Map<String, Mark> admit() throws Objection, ExecutionException, InterruptedException {
    String digest = config.digest();
    String last = notes.settings().read(digest);
    // A note that holds no digest was made after a loss, for a sink that had none.
    if (!last.equals(digest) && SinkConfig.isDigest(last)) {
      requireLeave(last + ":" + digest);
      // An object knows a record again under any handler, and a deploy may have removed the old
      // one.
      if (!notes.destination().read("unknown").equals(config.destination())) {
        raiseFloors();
      }
    }
    if (!last.equals(digest)) {
      notes.settings().write(digest);
    }
    notes.destination().keep(config.destination());
    notes.appliedList().keep(config.appliedList());
    return notes.change().read(NEVER).equals(NEVER) ? Map.of() : shards.onFirstShard(floorsList());
  }

  private void requireLeave(String leave) throws Objection {
    if (!leave.equals(config.getString(SinkConfig.ALLOW_CHANGE))) {
      throw new Objection(
          ("The sink's object, saga, handlers, converters or transforms have changed, so a record"
                  + " that is read again could be applied again. If the change is meant, set %s to %s")
              .formatted(SinkConfig.ALLOW_CHANGE, leave));
    }
  }

  private void raiseFloors() throws Objection, ExecutionException, InterruptedException {
    Map<String, Mark> settled = shards.highest(SettledMarks.listOf(config));
    Map<String, Mark> applied = applied(settled);
    Map<String, Long> unfinished = new TreeMap<>();
    applied.forEach(
        (partition, mark) -> {
          Mark reached = settled.get(partition);
          if (reached == null || reached.offset() < mark.offset()) {
            unfinished.put(partition, mark.offset());
          }
        });
    if (!unfinished.isEmpty()) {
      throw new Objection(
          ("Under its earlier settings the sink applied some records and left earlier ones, so"
                  + " these settings would apply those again. Put the earlier settings back, and run"
                  + " it until it has passed these offsets: %s. Then pause it, wait until its offsets"
                  + " stand still, stop it, and make the change again")
              .formatted(unfinished));
    }
    Map<String, Mark> floors = new HashMap<>(shards.onFirstShard(floorsList()));
    settled.forEach((partition, mark) -> floors.merge(partition, mark, Mark::max));
    applied.forEach((partition, mark) -> floors.merge(partition, mark, Mark::max)); // For its time.
    notes.change().write("changed");
    shards.write(floorsList(), 0, floors).get();
  }

  /** How far the sink's records have been applied, under its last settings or earlier ones. */
  private Map<String, Mark> applied(Map<String, Mark> settled)
      throws ExecutionException, InterruptedException {
    String calls = SinkMarks.ofCalls(config.nameHash());
    String last = notes.appliedList().read(calls);
    Map<String, Mark> applied = new HashMap<>();
    if (!last.equals(calls)) {
      applied.putAll(shards.highest(last));
      applied.keySet().retainAll(settled.keySet()); // Other sinks may start that saga too.
    }
    shards.highest(calls).forEach((partition, mark) -> applied.merge(partition, mark, Mark::max));
    return applied;
  }

  private String floorsList() {
    return "floors-" + config.nameHash();
  }
}
