package dev.skald.model.wire;

import java.util.Map;

/**
 * One of a shard's lists of places in Kafka's partitions, as JSON between a sink and a node.
 *
 * @param marks by the partition's name, such as {@code deposits-0}
 */
public record SinkMarks(Map<String, Mark> marks) {
  public SinkMarks {
    marks = Map.copyOf(marks);
  }

  /**
   * The place just after some records.
   *
   * @param time the latest of their timestamps, or for a settled mark, when it was made
   */
  public record Mark(long offset, long time) {
    public Mark max(Mark other) {
      return new Mark(Math.max(offset, other.offset), Math.max(time, other.time));
    }
  }

  /** The list that a shard itself keeps of the calls from the sink with that hash. */
  public static String ofCalls(String sink) {
    return "calls-" + sink;
  }

  /** The same for starts, whose keys name no sink. */
  public static String ofStarts(String sagaType) {
    return "starts-" + sagaType;
  }
}
