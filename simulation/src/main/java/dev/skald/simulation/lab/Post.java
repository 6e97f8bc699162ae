package dev.skald.simulation.lab;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Refusal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionStage;

/** A service that is called by blocking code, and remembers the keys used for each reference. */
public final class Post {
  private final Map<String, Set<String>> keys = new HashMap<>();

  /** Is applied with its reference as the result, or refused. */
  public record Letter(String reference, boolean refuse, Flaw flaw)
      implements Action<Post, String> {
    @Override
    public CompletionStage<String> run(Post post, Attempt attempt) {
      String key = attempt.idempotencyKey();
      return attempt.blocking(
          () -> {
            post.keys.computeIfAbsent(reference, unused -> new TreeSet<>()).add(key);
            if (flaw.pass(refuse)) {
              throw Refusal.keyChecked("asked to refuse");
            }
            return reference;
          });
    }
  }

  /** How many different letters with that reference there have been. */
  public int letters(String reference) {
    return keys.getOrDefault(reference, Set.of()).size();
  }
}
