package dev.skald.core.shard;

import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Pauses;
import dev.skald.core.usercode.SlowCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Whose code hung or ran out of memory on one replica, remembered until any leader has committed
 * its quarantine.
 */
final class HungCode {
  /** Code that no other leader has found to hang in this time is given another chance here. */
  private static final long MEMORY_MILLIS = 60_000;

  private final Map<Address, Long> hungAt = new LinkedHashMap<>();

  /**
   * Of the code that has hung too often on this node, what this shard had paused at the last look.
   */
  private List<CodeName> paused = List.of();

  void add(Address owner, long now) {
    hungAt.put(owner, now);
  }

  void forEach(Consumer<Address> action) {
    hungAt.keySet().forEach(action);
  }

  void forget(Address owner) {
    hungAt.remove(owner);
  }

  void forgetQuarantined(CommittedState state) {
    if (!hungAt.isEmpty()) {
      hungAt.keySet().removeIf(owner -> state.contains(Key.of(Table.QUARANTINE.key(owner))));
    }
  }

  void forgetOld(long now) {
    if (!hungAt.isEmpty()) {
      hungAt.values().removeIf(since -> now - since > MEMORY_MILLIS);
    }
  }

  /** Only leaders are told of a resumption. A follower sees it as the end of the pause's row. */
  void forgetResumed(SlowCode slowCode, CommittedState state) {
    List<CodeName> hanging = slowCode.hangingTooOften();
    if (!hanging.isEmpty() || !paused.isEmpty()) {
      List<CodeName> before = paused;
      paused = hanging.stream().filter(code -> state.contains(Pauses.keyOf(code))).toList();
      before.stream().filter(code -> !paused.contains(code)).forEach(slowCode::forgetHangs);
    }
  }
}
