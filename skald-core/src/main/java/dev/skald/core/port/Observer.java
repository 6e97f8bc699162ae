package dev.skald.core.port;

/** Hears what a node has committed. It is called on every loop, and must be quick. */
public interface Observer {
  Observer NONE = new Observer() {};

  /** Counts work as it ends, before its commit. */
  interface Durations {
    /** {@code measure} is a position among the catalog's measures. */
    void add(int measure, long millis);
  }

  /** The counters of the calling thread, which no other may use beside it. */
  default Durations durations() {
    return (measure, millis) -> {};
  }

  /**
   * A piece of a traced saga's work, in epoch milliseconds. {@code trace} is a TraceContext's text.
   */
  default void span(
      String trace, String name, String address, String outcome, long from, long to) {}

  /** A leader has met a row that it can't read, and has stopped the work that needs it. */
  default void unreadable(RuntimeException cause) {}

  /** A batch has committed, this long after it was proposed. */
  default void committed(int shard, int bytes, long nanos) {}

  /** A saga's decision to undo led to an undo that the saga now knows of, this much later. */
  default void undone(String type, long millis) {}
}
