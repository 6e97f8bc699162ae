package dev.skald.kafka;

import dev.skald.kafka.Changes.Change;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds which records a task's settings may take. The sink's {@link Changes} give each record to
 * one set of settings, and only the set whose turn it is may run. That is the latest, unless some
 * shard has lost records from before a change. A change is granted once, and no loss undoes it.
 */
final class SettingsChange {
  private final SinkConfig config;
  private final SinkNotes notes;
  private final ShardLists shards;
  private final ChangeStore store;
  private final Topics topics;

  /** Null in the history in which the sink began. */
  private final @Nullable Loss loss;

  SettingsChange(
      SinkConfig config, SinkNotes notes, ShardLists shards, Topics topics, @Nullable Loss loss) {
    this.config = config;
    this.notes = notes;
    this.shards = shards;
    this.topics = topics;
    this.loss = loss;
    store = new ChangeStore(config, notes, shards);
  }

  Tenure admit() throws Objection, ExecutionException, InterruptedException {
    while (true) {
      Changes granted = store.granted();
      try {
        return admit(granted);
      } catch (Objection refused) {
        // Another task may have been granted the change meanwhile, and have moved the marks.
        if (store.granted().equals(granted)) {
          throw refused;
        }
      }
    }
  }

  private Tenure admit(Changes granted) throws Objection, ExecutionException, InterruptedException {
    String digest = config.digest();
    Changes stored = withLost(granted);
    Changes known = loss != null && loss.takesAll() ? withoutUnreached(loss, stored) : stored;
    String noted = notes.settings().read(digest);
    String last = stored.size() == 0 ? noted : stored.settingsAfter(known.size());
    // A note that holds no digest was made after a loss, for a sink that had none.
    boolean differs = !last.equals(digest) && SinkConfig.isDigest(last);
    Changes leave = config.changeLeave;
    if (differs && leave.equals(known.plus(changeFrom(last)))) {
      Map<String, Long> unfinished = tryToGrant(leave, known.size());
      if (!unfinished.isEmpty()) {
        throw refusalAt(unfinished, known);
      }
      known = leave;
    } else if (wasLost(leave, known, last) && tryToGrant(leave, known.size()).isEmpty()) {
      known = leave;
    }

    int done = changesDone(known);
    String due = known.size() == 0 ? last : known.settingsAfter(done);
    if (!due.equals(digest) && SinkConfig.isDigest(due)) {
      throw objectionTo(known, done, due);
    }
    if (stored.size() > 0 || store.isFenced()) {
      store.fence(known);
    }
    notes.destination().keep(config.destination());
    notes.settings().keep(digest);
    notes.appliedList().keep(config.appliedList());
    if (!known.equals(granted)) {
      store.grant(known);
    }
    return new Tenure(known, done);
  }

  /** Until the sink has been rewound, another shard may know more than the directory. */
  private Changes withLost(Changes granted) throws ExecutionException, InterruptedException {
    if (loss == null || new UpgradeWatch(notes.transport()).format() < Format.V7) {
      return granted;
    }
    Changes longest = store.longest(granted);
    return longest.equals(granted) || loss.isRewound() ? granted : longest;
  }

  /** How far the sink has got. After a loss, only what every shard has counts. */
  private Map<String, Mark> settled() throws ExecutionException, InterruptedException {
    String list = SettledMarks.listOf(config);
    return loss == null ? shards.highest(list) : shards.common(list);
  }

  private Change changeFrom(String last) throws ExecutionException, InterruptedException {
    Map<String, Mark> settled = settled();
    Map<String, Mark> applied = applied(settled);
    Map<String, Mark> ends = new HashMap<>();
    settled.forEach(
        (partition, mark) -> {
          long time = mark.max(applied.getOrDefault(partition, mark)).time();
          ends.put(partition, new Mark(mark.offset(), time));
        });
    boolean onlyHandlers =
        notes.settings().read(last).equals(last)
            && notes.destination().read("unknown").equals(config.destination());
    return new Change(last, config.digest(), !onlyHandlers, ends);
  }

  /** Whether the leave tells of changes that the cluster has lost, and not of an abandoned one. */
  private boolean wasLost(Changes leave, Changes known, String last)
      throws ExecutionException, InterruptedException {
    if (loss == null || loss.takesAll() || !leave.follow(known)) {
      return false;
    }
    Change next = leave.all().get(known.size());
    return (next.from().equals(last) || !SinkConfig.isDigest(last))
        && shards.highest(SettledMarks.listOf(config)).entrySet().stream()
            .noneMatch(each -> isPast(each.getValue(), next.ends().get(each.getKey())));
  }

  private static boolean isPast(Mark mark, @Nullable Mark end) {
    return end != null && mark.offset() > end.offset() && mark.time() > end.time();
  }

  /**
   * Grants the changes from that number on, unless the old settings have applied records past the
   * first of them. It then gives where those end.
   */
  private Map<String, Long> tryToGrant(Changes changes, int number)
      throws ExecutionException, InterruptedException {
    Change first = changes.all().get(number);
    // An object knows a record again under any handler, and a deploy may have removed the old one.
    Map<String, Long> unfinished = first.moves() ? appliedPast(first) : Map.of();
    if (unfinished.isEmpty()) {
      store.fence(changes);
      // Only now is the answer final, since a task of the old settings may still have been sending.
      unfinished = first.moves() ? appliedPast(first) : Map.of();
    }
    if (unfinished.isEmpty()) {
      store.grant(changes);
    }
    return unfinished;
  }

  /** How many changes there are before the first whose old settings have records to apply again. */
  private int changesDone(Changes changes) throws ExecutionException, InterruptedException {
    if (loss == null || changes.size() == 0) {
      return changes.size();
    }
    Map<String, Mark> settled = settled();
    return (int)
        changes.all().stream().takeWhile(change -> topicsBehind(change, settled).isEmpty()).count();
  }

  /** The topics with records to apply again before the change, whichever this task reads. */
  private Set<String> topicsBehind(Change change, Map<String, Mark> settled) {
    Set<String> behind = new TreeSet<>();
    for (var each : change.ends().entrySet()) {
      TopicPartition partition = Topics.partitionNamed(each.getKey());
      Mark end = each.getValue();
      Mark mark = settled.getOrDefault(each.getKey(), new Mark(0, 0));
      if ((mark.offset() < end.offset() || mark.time() < end.time())
          && topics.offsetOf(partition, mark) < topics.offsetOf(partition, end)) {
        behind.add(partition.topic());
      }
    }
    return behind;
  }

  /** The operator gives the lost records to these settings, so the changes among them are void. */
  private Changes withoutUnreached(Loss found, Changes changes)
      throws Objection, ExecutionException, InterruptedException {
    int done = changesDone(changes);
    boolean moves = changes.all().stream().skip(done).anyMatch(Change::moves);
    if (moves && !appliedPast(changes.all().get(done)).isEmpty()) {
      throw new Objection(
          ("%s One set of settings can't have them all, since Skald still has records from after"
                  + " a change, which would be applied twice. Remove %s, and follow the status")
              .formatted(found.news(), SinkConfig.ALLOW_LOSS));
    }
    return changes.first(done);
  }

  private Objection objectionTo(Changes known, int done, String due)
      throws ExecutionException, InterruptedException {
    if (loss != null && (done < known.size() || !loss.isAnswered() || isPassedOver(loss, known))) {
      String which =
          done < known.size()
              ? "before change %d of %d, and the sink must read %s for them"
                  .formatted(done + 1, known.size(), topicsBehind(known.all().get(done), settled()))
              : known.size() > 0 ? "after its last change" : "as Skald last knew it";
      String stop =
          config.hasUnplacedChange()
              ? "The sink will not stop at a change that was made before 0.7.0."
              : "The sink stops where you changed it.";
      return new Objection(
          ("%s The next ones belong to the settings that the sink had %s. Put those back, keep"
                  + " the latest %s, and follow the status. %s"
                  + " If these settings are to have all the records instead, %s")
              .formatted(loss.news(), which, SinkConfig.ALLOW_CHANGE, stop, loss.offerToTakeAll()));
    }
    return new Objection(
        ("The sink's object, saga, handlers, converters or transforms have changed, so a record"
                + " that is read again could be applied again. If the change is meant, set %s to %s")
            .formatted(SinkConfig.ALLOW_CHANGE, known.plus(changeFrom(due)).text()));
  }

  /** A replay passes over settings that had no records. To put them in is no new change. */
  private boolean isPassedOver(Loss found, Changes known)
      throws ExecutionException, InterruptedException {
    return known.all().stream().anyMatch(change -> change.from().equals(config.digest()))
        && !found.takesAll()
        && found.isReplaying();
  }

  private static Objection refusalAt(Map<String, Long> unfinished, Changes known) {
    String leave =
        known.size() == 0
            ? "no " + SinkConfig.ALLOW_CHANGE
            : SinkConfig.ALLOW_CHANGE + " set to " + known.text();
    return new Objection(
        ("Under its earlier settings the sink applied some records and left earlier ones, so"
                + " these settings would apply those again. Put the earlier settings back, with"
                + " %s and run it until it has passed these offsets: %s. Then pause it, wait until"
                + " its offsets stand still, stop it, and make the change again")
            .formatted(leave, unfinished));
  }

  /** The partitions in which records past the change have been applied, and where those end. */
  private Map<String, Long> appliedPast(Change change)
      throws ExecutionException, InterruptedException {
    Map<String, Long> past = new TreeMap<>();
    applied(change.ends())
        .forEach(
            (partition, mark) -> {
              long settled = change.endIn(partition).offset();
              long end = endInPresentTopic(partition, mark, settled);
              if (end > settled) {
                past.put(partition, end);
              }
            });
    return past;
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
}
