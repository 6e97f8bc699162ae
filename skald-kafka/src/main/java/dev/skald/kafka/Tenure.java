package dev.skald.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.skald.kafka.Changes.Change;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The records that a task's settings may take: in each partition, those from a floor to a ceiling.
 *
 * @param done how many of the changes lie behind these settings. Only after a loss is it not all.
 */
record Tenure(Changes changes, int done) {
  static final Tenure WHOLE = new Tenure(Changes.NONE, 0);

  boolean hasCeilings() {
    return done < changes.size();
  }

  /** Whether these settings were left, and then taken up again. */
  boolean returns() {
    return hasCeilings()
        && changes.settingsAfter(done).equals(changes.settingsAfter(changes.size()));
  }

  private List<Change> earlier() {
    return changes.all().subList(0, done);
  }

  /** The time tells such a record from one of a topic that has been made again. */
  boolean isBelowFloor(TopicPartition partition, SinkRecord record) {
    for (Change change : earlier()) {
      Mark end = change.endIn(partition.toString());
      if (record.originalKafkaOffset() < end.offset()
          && requireNonNullElse(record.timestamp(), 0L) <= end.time()) {
        return true;
      }
    }
    return false;
  }

  /** The first offset from {@code start} on that may be for these settings. */
  long floorFrom(long start, TopicPartition partition, Topics topics) {
    long floor = start;
    for (Change change : earlier().reversed()) {
      Mark end = change.endIn(partition.toString());
      floor = end.offset() > floor ? Math.max(floor, topics.endOf(partition, end)) : floor;
    }
    return floor;
  }

  long ceilingOf(TopicPartition partition, Topics topics) {
    return hasCeilings()
        ? topics.offsetOf(partition, changes.all().get(done).endIn(partition.toString()))
        : Long.MAX_VALUE;
  }
}
