package dev.skald.simulation.lab;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Refusal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionStage;

/** A service that is called by blocking code, and remembers the keys used for each reference. */
public final class Post {
  /** With the true time at which each was first used, in that order. */
  private final Map<String, Map<String, Long>> keys = new HashMap<>();

  /** Is applied with its reference as the result, or refused. */
  public record Letter(String reference, boolean refuse, Flaw flaw)
      implements Action<Post, String> {
    @Override
    public CompletionStage<String> run(Post post, Attempt attempt) {
      String key = attempt.idempotencyKey();
      return attempt.blocking(
          () -> {
            post.take(reference, key);
            if (flaw.pass(refuse)) {
              throw Refusal.keyChecked("asked to refuse");
            }
            return reference;
          });
    }
  }

  void take(String reference, String key) {
    keys.computeIfAbsent(reference, unused -> new LinkedHashMap<>())
        .putIfAbsent(key, Lab.time().trueMillis());
  }

  /** What any letter has been for. */
  public Set<String> references() {
    return new TreeSet<>(keys.keySet());
  }

  /** How many different letters with that reference there have been. */
  public int letters(String reference) {
    return times(reference).size();
  }

  /** When each of them was first sent. */
  public List<Long> times(String reference) {
    return List.copyOf(keys.getOrDefault(reference, Map.of()).values());
  }
}
