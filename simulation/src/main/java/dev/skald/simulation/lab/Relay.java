package dev.skald.simulation.lab;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Numbers the events that it sends to each relay, and notes any that it hears out of turn. */
public record Relay(Map<String, Integer> sent, Map<String, Integer> heard, List<String> wrong) {
  /** Sends {@code count} events, with so many bytes of padding. The first of them has the flaw. */
  @Exposed
  public record Emit(String to, int count, Flaw flaw, int padding) implements Event<Relay> {
    @Override
    public Relay apply(Relay relay, Turn<Relay> turn) {
      int before = relay.sent.getOrDefault(to, 0);
      for (int i = 1; i <= count; i++) {
        turn.send(
            new Hear(turn.key(), before + i, i == 1 ? flaw : Flaw.NONE, Lab.padding(padding)), to);
      }
      return new Relay(Lab.with(relay.sent, to, before + count), relay.heard, relay.wrong);
    }
  }

  /** Emits to itself {@code left} times in a chain. A long one spans several batches. */
  @Exposed
  public record Rally(int left) implements Event<Relay> {
    @Override
    public Relay apply(Relay relay, Turn<Relay> turn) {
      if (left > 1) {
        turn.send(new Rally(left - 1), turn.key());
      }
      return new Emit(turn.key(), 1, Flaw.NONE, 0).apply(relay, turn);
    }
  }

  /** Emits one event at {@code at}, in epoch milliseconds. */
  @Exposed
  public record EmitAt(String to, long at) implements Event<Relay> {
    @Override
    public Relay apply(Relay relay, Turn<Relay> turn) {
      turn.schedule("emit", Instant.ofEpochMilli(at), new Emit(to, 1, Flaw.NONE, 0));
      return relay;
    }
  }

  /** One numbered event. */
  public record Hear(String from, int number, Flaw flaw, String padding) implements Event<Relay> {
    @Override
    public Relay apply(Relay relay, Turn<Relay> turn) {
      int last = relay.heard.getOrDefault(from, 0);
      List<String> wrong =
          number == last + 1
              ? relay.wrong
              : Lab.with(relay.wrong, number + " after " + last + " from " + from);
      return flaw.pass(new Relay(relay.sent, Lab.with(relay.heard, from, number), wrong));
    }
  }
}
