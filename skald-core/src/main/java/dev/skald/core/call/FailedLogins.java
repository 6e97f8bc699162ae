package dev.skald.core.call;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The calls whose every attempt in doubt has ended at a failed look-up, before asking for its
 * effect. They stay in doubt, since the action may have a client of its own. But one that goes on
 * to ask has none, so its refusal is believed. Another build's action may differ, which is why
 * nothing of this is stored.
 */
final class FailedLogins {
  /** The oldest are dropped, and their plain refusals then stall. */
  private static final int MOST = 16_384;

  /** How many attempts each has had, by the key of its action. */
  private final SequencedMap<String, Integer> attempts = new LinkedHashMap<>();

  void add(String key, AttemptStats stats) {
    attempts.put(key, stats.attempts());
    if (attempts.size() > MOST) {
      attempts.pollFirstEntry();
    }
  }

  /** Whether that is one of them, with no attempt since. It is then forgotten. */
  boolean take(String key, AttemptStats stats) {
    Integer had = attempts.remove(key);
    return had != null && had == stats.attempts() && !stats.progress().hasEffect();
  }
}
