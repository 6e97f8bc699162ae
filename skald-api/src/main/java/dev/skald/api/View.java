package dev.skald.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a handler can see besides its state. Valid only on the handler's own thread, and until the
 * handler returns.
 */
public interface View {
  /** This object's key. */
  String key();

  /** The time that the shard's replicas agree on. */
  Instant now();

  /** One entry of one of this object's collections. */
  <V> Optional<V> get(Keyed<V> collection, String key);

  /**
   * Up to {@code limit} (at most 1,000) entries in key order, from the first key after {@code
   * after}.
   */
  <V> List<Map.Entry<String, V>> page(Keyed<V> collection, String after, int limit);
}
