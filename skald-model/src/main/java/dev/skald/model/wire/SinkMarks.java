package dev.skald.model.wire;

import java.util.Map;

/**
 * One of a shard's lists of places in Kafka's partitions, as JSON between a sink and a node.
 *
 * @param marks by the partition's name, such as {@code deposits-0}
 */
public record SinkMarks(Map<String, Mark> marks) {
  /** The only entry of a fence. Its offset is the stamp that the sink's keys must have. */
  public static final String STAMP = "stamp";

  public SinkMarks {
    marks = Map.copyOf(marks);
  }

  /**
   * The place just after some records.
   *
   * @param from where a settled mark's records begin, with none left out. Other marks have 0.
   * @param time the latest of their timestamps, or for a settled mark, when it was made
   */
  public record Mark(long from, long offset, long time) {
    public Mark(long offset, long time) {
      this(0, offset, time);
    }

    public Mark max(Mark other) {
      return new Mark(
          Math.max(from, other.from), Math.max(offset, other.offset), Math.max(time, other.time));
    }

    /** What both cover. */
    public Mark overlap(Mark other) {
      return new Mark(
          Math.max(from, other.from), Math.min(offset, other.offset), Math.min(time, other.time));
    }

    /**
     * This mark, which also covers the earlier one's records unless there is a gap between them.
     */
    public Mark after(Mark earlier) {
      return from <= earlier.offset ? new Mark(Math.min(from, earlier.from), offset, time) : this;
    }
  }

  /** The list that a shard itself keeps of the calls from the sink with that hash. */
  public static String ofCalls(String sink) {
    return "calls-" + sink;
  }

  /** The same for starts, whose keys need name no sink. */
  public static String ofStarts(String sagaType) {
    return "starts-" + sagaType;
  }

  /** The list by which a sink shuts out its tasks from before a change of its settings. */
  public static String ofFence(String sink) {
    return "fence-" + sink;
  }
}
