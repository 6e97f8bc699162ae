package dev.skald.simulation.lab;

import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.util.List;

/** A list that only grows, so that its last state gives the true order of all writes and reads. */
public record Tape(List<Integer> marks) {
  /** Returns the new length. {@code padding} only fills the log. */
  @Exposed
  public record Append(int mark, boolean refuse, Flaw flaw, String padding)
      implements Command<Tape, Integer> {
    @Override
    public Reply<Tape, Integer> apply(Tape tape, Turn<Tape> turn) throws Refusal {
      if (refuse) {
        throw new Refusal("asked to refuse");
      }
      return flaw.pass(turn.reply(new Tape(Lab.with(tape.marks, mark)), tape.marks.size() + 1));
    }
  }

  /** Reads the tape through a handler. */
  @Exposed
  public record Peek() implements Query<Tape, Tape> {
    @Override
    public Tape read(Tape tape, View view) {
      return tape;
    }
  }
}
