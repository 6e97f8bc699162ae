package dev.skald.kafka;

import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a record from being applied under two sets of settings, which could make two calls of it. A
 * change needs the operator's leave. Unless it is only of handlers, it is granted only if every
 * record below the furthest one applied is settled. The settled mark becomes the partition's floor,
 * and records below it are passed over from then on.
 *
 * @param loss null in the history in which the sink began
 */
record SettingsChange(
    SinkConfig config, SinkNotes notes, ShardLists shards, Topics topics, @Nullable Loss loss) {
  private static final String NEVER = "never changed";

  /** Grants the change, if there is one, and gives the floors by their partitions' names. */
  Map<String, Mark> admit() throws Objection, ExecutionException, InterruptedException {
    String digest = config.digest();
    String last = notes.settings().read(digest);
    if (loss != null && loss.takesAll()) {
      lostChanges().forget();
    }
    try {
      grant(last, digest);
    } catch (Objection refused) {
      // Another task may have been granted it meanwhile, and have moved the marks.
      if (last.equals(digest) || !notes.settings().read(digest).equals(digest)) {
        throw refused;
      }
    }
    if (!last.equals(digest)) {
      notes.settings().write(digest);
    }
    notes.destination().keep(config.destination());
    notes.appliedList().keep(config.appliedList());
    if (loss != null) {
      requireEnd(loss);
    }
    return floors();
  }

  private void grant(String last, String digest)
      throws Objection, ExecutionException, InterruptedException {
    // A note that holds no digest was made after a loss, for a sink that had none.
    boolean changed = !last.equals(digest) && SinkConfig.isDigest(last);
    ChangeLeave leave = config.changeLeave;
    boolean mayHaveLostChange =
        loss != null && leave.to().equals(digest) && !leave.offsets().isEmpty();
    if (!changed && !mayHaveLostChange) {
      return;
    }
    Map<String, Mark> settled = shards.highest(SettledMarks.listOf(config));
    ChangeLeave change = ChangeLeave.at(last, digest, settled);
    if (loss != null) {
      requireLostRecords(loss, changed, change, settled);
    }
    if (changed) {
      // Settings between two lost changes hold the leave for the second. The first was given
      // before.
      if (loss == null || !leave.ends(digest) || !lostChanges().isNext(change)) {
        requireLeave(change);
      }
      // An object knows a record again under any handler, and a deploy may have removed the old
      // one.
      if (!notes.destination().read("unknown").equals(config.destination())) {
        raiseFloors(settled);
      }
    }
  }

  /** What the cluster has lost from before a change must return under the settings of that time. */
  private void requireLostRecords(
      Loss found, boolean changed, ChangeLeave change, Map<String, Mark> settled)
      throws Objection, ExecutionException, InterruptedException {
    Map<String, Mark> reached = new HashMap<>(floors());
    settled.forEach((partition, mark) -> reached.merge(partition, mark, Mark::max));
    ChangeLeave leave = config.changeLeave;
    boolean enters = leave.to().equals(config.digest());
    boolean behind = enters && leave.isAheadOf(reached);
    boolean answered = found.isAnswered(settled.keySet());
    LostChanges lost = lostChanges();
    if (behind && !answered) {
      lost.noteLast(leave);
    } else if (enters && !behind && lost.isLast(leave)) {
      lost.forget();
    }
    boolean inTurn = (enters && leave.from().equals(change.from())) || lost.isNext(change);
    boolean early = behind || (lost.remain() && !inTurn);
    if (answered ? changed && early : changed || behind) {
      throw new Objection(
          ("%s Some may be from before the sink's settings changed, and belong to the earlier ones."
                  + " Put those back, but keep the %s that you gave for leaving them, and follow"
                  + " the status. The sink then stops where you changed it. If these settings are"
                  + " to have all the records instead, %s")
              .formatted(found.news(), SinkConfig.ALLOW_CHANGE, found.offerToTakeAll()));
    }
  }

  /** While a lost change is still to be made again, no settings run without knowing their end. */
  private void requireEnd(Loss found) throws Objection, ExecutionException, InterruptedException {
    if (config.changeLeave.ends(config.digest())) {
      lostChanges().noteNext(config.changeLeave);
    } else if (lostChanges().remain()) {
      throw new Objection(
          ("%s These settings were changed in that time, and the sink can't tell where. Give it the"
                  + " %s that you gave for leaving them. If they are to have all the remaining"
                  + " records instead, %s")
              .formatted(found.news(), SinkConfig.ALLOW_CHANGE, found.offerToTakeAll()));
    }
  }

  private LostChanges lostChanges() {
    return new LostChanges(notes, shards.history());
  }

  private void requireLeave(ChangeLeave leave) throws Objection {
    if (!leave.equals(config.changeLeave)) {
      throw new Objection(
          ("The sink's object, saga, handlers, converters or transforms have changed, so a record"
                  + " that is read again could be applied again. If the change is meant, set %s to %s")
              .formatted(SinkConfig.ALLOW_CHANGE, leave.text()));
    }
  }

  private void raiseFloors(Map<String, Mark> settled)
      throws Objection, ExecutionException, InterruptedException {
    Map<String, Mark> applied = applied(settled);
    Map<String, Long> unfinished = new TreeMap<>();
    applied.forEach(
        (partition, mark) -> {
          long end = endInPresentTopic(partition, mark, offsetIn(settled, partition));
          if (end > offsetIn(settled, partition)) {
            unfinished.put(partition, end);
          }
        });
    if (!unfinished.isEmpty()) {
      throw new Objection(
          ("Under its earlier settings the sink applied some records and left earlier ones, so"
                  + " these settings would apply those again. Put the earlier settings back, with no"
                  + " %s, and run it until it has passed these offsets: %s. Then pause it, wait until"
                  + " its offsets stand still, stop it, and make the change again")
              .formatted(SinkConfig.ALLOW_CHANGE, unfinished));
    }
    Map<String, Mark> earlier = floors();
    Map<String, Mark> floors = new HashMap<>(earlier);
    settled.forEach(
        (partition, mark) -> {
          Mark floor = earlier.getOrDefault(partition, mark);
          // The sink has been rewound below its floor, or else its topic has been made again.
          long offset =
              floor.offset() > mark.offset()
                  ? Math.max(mark.offset(), topics.endOf(Topics.partitionNamed(partition), floor))
                  : mark.offset();
          long time = mark.max(floor).max(applied.getOrDefault(partition, mark)).time();
          floors.put(partition, new Mark(offset, time));
        });
    notes.change().write("changed");
    shards.write(floorsList(), 0, floors).get();
  }

  private static long offsetIn(Map<String, Mark> marks, String partition) {
    Mark mark = marks.get(partition);
    return mark == null ? 0 : mark.offset();
  }

  /**
   * Where the applied records may end. A mark beyond the partition's end is from a topic that has
   * been deleted, and only its time says anything of this one.
   */
  private long endInPresentTopic(String name, Mark applied, long settled) {
    TopicPartition partition = Topics.partitionNamed(name);
    long end = applied.offset() <= settled ? Long.MAX_VALUE : topics.end(partition);
    if (applied.offset() <= end) {
      return applied.offset();
    }
    AtomicLong past = new AtomicLong();
    if (settled < end) {
      topics.read(
          partition,
          settled,
          end,
          record ->
              past.set(record.timestamp() <= applied.time() ? record.offset() + 1 : past.get()));
    }
    return past.get();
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

  private Map<String, Mark> floors() throws ExecutionException, InterruptedException {
    return notes.change().read(NEVER).equals(NEVER) ? Map.of() : shards.onFirstShard(floorsList());
  }

  private String floorsList() {
    return "floors-" + config.nameHash();
  }
}
