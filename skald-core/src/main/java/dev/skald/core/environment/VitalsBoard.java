package dev.skald.core.environment;

import dev.skald.model.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Holds what this node wants operators to know, for its heartbeats to carry, and what other nodes'
 * have brought while it leads the directory. The core never reads them. Any thread may use it.
 */
public final class VitalsBoard {
  /** Vitals count for this long, which is three heartbeats and a little. */
  static final long FRESH_MILLIS = 3500;

  private record Posted(byte[] vitals, long until) {}

  private final Map<Integer, Posted> received = new HashMap<>();
  private volatile Posted own = new Posted(Bytes.EMPTY, Long.MIN_VALUE);
  private long receivingUntil = Long.MIN_VALUE;
  private long completeFrom;

  public void post(byte[] vitals, long now) {
    own = new Posted(vitals, now + FRESH_MILLIS);
  }

  /**
   * Empty once they are old, so that a node which is stuck does not go on reporting good health.
   */
  public byte[] own(long now) {
    Posted posted = own;
    return now < posted.until ? posted.vitals : Bytes.EMPTY;
  }

  public synchronized void receive(int node, byte[] vitals, long now) {
    if (vitals.length > 0) {
      if (now >= receivingUntil) {
        completeFrom = now + FRESH_MILLIS;
      }
      receivingUntil = now + FRESH_MILLIS;
      received.put(node, new Posted(vitals, receivingUntil));
    }
  }

  /** The fresh ones, by node, if every live node has had time to find the directory here. */
  public synchronized Optional<Map<Integer, byte[]>> all(long now) {
    if (now >= receivingUntil || now < completeFrom) {
      return Optional.empty();
    }
    received.values().removeIf(posted -> now >= posted.until);
    Map<Integer, byte[]> fresh = new TreeMap<>();
    received.forEach((node, posted) -> fresh.put(node, posted.vitals));
    return Optional.of(fresh);
  }
}
