package dev.skald.node.config;

/**
 * How a node's {@code memory}, which bounds its whole process, is divided. The table in
 * docs/configuration.md sums this up.
 *
 * @param router whether the node has no replicas, and so gives their memory to its traffic
 */
public record Memory(long total, boolean router) {
  public static final long LEAST = 768L << 20;
  public static final long LARGEST_DEFAULT = 4L << 30;

  /** The JVM's classes, compiled code, compilers and stacks, and the native libraries. */
  private static final long FIXED = 256L << 20;

  private static final long LARGEST_REGION = 32L << 20;

  /** For a node that holds replicas. */
  public Memory(long total) {
    this(total, false);
  }

  /** The total whose share for the heap is what this JVM has, up to the largest default. */
  static Memory aroundThisHeap() {
    long heap = Math.min(Runtime.getRuntime().maxMemory(), LARGEST_DEFAULT);
    return new Memory(Math.min((heap / 11 * 16 + FIXED) / 15 * 16, LARGEST_DEFAULT));
  }

  /** The heap that the JVM should be given. It is a multiple of the collector's largest region. */
  public long heap() {
    return sharedHeap() + heapForObjects();
  }

  /** The part of the heap for new objects. */
  public long young() {
    return sharedHeap() / 3;
  }

  /** On the heap: batches, from their first turn until their checkpoint. */
  public long batches() {
    return actualHeap() / 3;
  }

  /**
   * The heap that the core's budgets divide. The rest is for the copies that each loop makes of one
   * large turn, and for each replica's own buffers.
   */
  long budgeted(int loops, int replicas) {
    long reserved = Math.min(loops, replicas) * (24L << 20) + replicas * (512L << 10);
    return Math.max(actualHeap() / 3, actualHeap() - reserved);
  }

  /** On the heap: the objects that leaders have last read or written. */
  public long objects() {
    return actualHeap() / 10 + actualHeapForObjects();
  }

  /** On the heap: clients' requests and answers under way. */
  public long requests() {
    return actualHeap() / (router ? 3 : 10);
  }

  /** Off the heap: the stores' cache and filters. */
  public long stores() {
    return usable() / 4 - actualHeapForObjects();
  }

  /** Off the heap: frames that wait to be sent. As much again is left for connections' buffers. */
  public long frames() {
    return usable() / 16 * (router ? 3 : 1);
  }

  /** Off the heap: services' answers that have partly arrived, among the connections' buffers. */
  public long answers() {
    return usable() / 16;
  }

  /**
   * How many HTTPS connections fit in their share, at the 7 KiB of native memory that each takes.
   */
  int secureConnections() {
    return (int) Math.min(frames() / (8 << 10), Integer.MAX_VALUE);
  }

  /** A sixteenth is for the collector's tables, compactions, and what malloc can't give back. */
  private long usable() {
    return total - total / 16 - FIXED;
  }

  private long sharedHeap() {
    return usable() / 8 * 5 & -LARGEST_REGION;
  }

  /** Taken from the stores, since a byte of cached objects saves more than one of cached blocks. */
  private long heapForObjects() {
    return router ? 0 : usable() / 16 & -LARGEST_REGION;
  }

  /** A JVM that was started by hand, or by an earlier release, may have less than its share. */
  private long actualHeap() {
    return Math.min(sharedHeap(), Runtime.getRuntime().maxMemory());
  }

  private long actualHeapForObjects() {
    return Math.clamp(Runtime.getRuntime().maxMemory() - sharedHeap(), 0, heapForObjects());
  }
}
