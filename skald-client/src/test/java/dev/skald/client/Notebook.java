package dev.skald.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Query;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The tests' application: a list that shows the order in which calls took effect. */
record Notebook(List<Integer> numbers) {
  static final Saga<Append, Void> FILING =
      Saga.of(
          "filing",
          Append.class,
          plan -> {
            plan.awaitSignal("approval", Append.class, Duration.ofMinutes(1));
            return plan.step("file", (input, done) -> new Hold().to("a"));
          });

  static final App APP =
      App.named("notes").object("notebook", new Notebook(List.of())).saga(FILING);

  @Exposed
  record Append(int number) implements Command<Notebook, Integer> {
    @Override
    public Reply<Notebook, Integer> apply(Notebook state, Turn<Notebook> turn) {
      List<Integer> more = Stream.concat(state.numbers.stream(), Stream.of(number)).toList();
      return turn.reply(new Notebook(more), more.size());
    }
  }

  @Exposed
  record Numbers() implements Query<Notebook, List<Long>> {
    @Override
    public List<Long> read(Notebook state, View view) {
      return state.numbers.stream().map(Long::valueOf).toList();
    }
  }

  record Count(int shown, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String hidden) {}

  /** Its result can't be read back from an answer. */
  @Exposed
  record Audit(int number) implements Command<Notebook, Count> {
    @Override
    public Reply<Notebook, Count> apply(Notebook state, Turn<Notebook> turn) {
      return turn.reply(state, new Count(number, "secret"));
    }
  }

  record Clear() implements Event<Notebook> {
    @Override
    public Notebook apply(Notebook state, Turn<Notebook> turn) {
      return new Notebook(List.of());
    }
  }

  record Hold() implements Step<Notebook> {
    @Override
    public Notebook apply(Notebook state, Turn<Notebook> turn) {
      return state;
    }

    @Override
    public Notebook undo(Notebook state, Turn<Notebook> turn) {
      return state;
    }
  }
}
