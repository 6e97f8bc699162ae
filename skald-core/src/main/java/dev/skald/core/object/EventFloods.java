package dev.skald.core.object;

import dev.skald.core.channel.Envelope;
import dev.skald.model.catalog.CodeName;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Watches events whose handlers send more events. No client can be refused to stop such a flood, so
 * when it congests the inbox, the handler that sends the most is demoted: its events are parked as
 * they arrive, and handled in the time that other work leaves.
 */
final class EventFloods {
  /** Handlers that are demoted, and whether each has been seen to multiply its own events. */
  private final Map<CodeName, Boolean> demoted = new LinkedHashMap<>();

  /** The handlers to which each has been seen to send. */
  private final Map<CodeName, Set<CodeName>> receivers = new HashMap<>();

  /** The messages that each handler's events have sent since the last tick. */
  private final Map<CodeName, Integer> sent = new LinkedHashMap<>();

  private boolean watching;
  private int handled;

  /** An event's turn has been applied, with these effects. */
  void handled(CodeName code, List<TurnEffect> effects) {
    if (!watching) {
      return;
    }
    handled++;
    int messages = 0;
    for (TurnEffect effect : effects) {
      if (effect instanceof TurnEffect.Post post) {
        messages++;
        if (post.envelope() instanceof Envelope.Event event) {
          receivers
              .computeIfAbsent(code, unused -> new HashSet<>())
              .add(new CodeName(event.to().type(), event.handler()));
        }
      }
    }
    if (messages > 0) {
      sent.merge(code, messages, Integer::sum);
    }
    if (messages > 1 && !demoted.getOrDefault(code, true) && leadsBackToItself(code)) {
      demoted.put(code, true);
    }
  }

  private boolean leadsBackToItself(CodeName code) {
    Set<CodeName> reached = new LinkedHashSet<>();
    for (ArrayDeque<CodeName> next = new ArrayDeque<>(List.of(code)); !next.isEmpty(); ) {
      receivers.getOrDefault(next.remove(), Set.of()).stream()
          .filter(reached::add)
          .forEach(next::add);
    }
    return reached.contains(code);
  }

  boolean isDemoted(CodeName code) {
    return !demoted.isEmpty() && demoted.containsKey(code);
  }

  /** Whether it is demoted, and running it faster would only make its backlog grow faster. */
  boolean multiplies(CodeName code) {
    return !demoted.isEmpty() && demoted.getOrDefault(code, false);
  }

  Set<CodeName> demoted() {
    return demoted.keySet();
  }

  /** {@code caughtUp} says whether a demoted handler's parked events have all been handled. */
  void tick(boolean inboxCongested, Predicate<CodeName> caughtUp) {
    if (!inboxCongested) {
      demoted.keySet().removeIf(caughtUp);
    }
    sent.keySet().removeAll(demoted.keySet());
    if (inboxCongested && 2 * sent.values().stream().mapToInt(n -> n).sum() > handled) {
      demoted.put(Collections.max(sent.entrySet(), Map.Entry.comparingByValue()).getKey(), false);
    }
    sent.clear();
    handled = 0;
    watching = inboxCongested || !demoted.isEmpty();
  }
}
