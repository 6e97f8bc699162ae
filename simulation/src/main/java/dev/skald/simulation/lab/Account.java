package dev.skald.simulation.lab;

import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.util.List;
import java.util.Map;

/** Keeps a numbered line for each step and each undo that takes effect on it. */
public record Account(int lines) {
  private static final Keyed<Line> LINES = new Keyed<>("lines", Line.class);

  /**
   * One effect.
   *
   * @param given what a step was passed, or the result that an undo was passed
   * @param micros when it ran, by the simulation's own time
   */
  public record Line(int number, String saga, String step, boolean undo, int given, long micros) {}

  /** A step whose result is its line's number. */
  public record Hold(String saga, String step, int given, Trip.Leg leg)
      implements StepWithResult<Account, Integer> {
    @Override
    public Reply<Account, Integer> apply(Account account, Turn<Account> turn) throws Refusal {
      Account next = write(account, turn, false, given);
      if (leg.refuse()) {
        throw new Refusal("asked to refuse");
      }
      return leg.flaw().pass(turn.reply(next, next.lines));
    }

    @Override
    public Account undo(Account account, Integer result, Turn<Account> turn) {
      return leg.undoFlaw().pass(write(account, turn, true, result));
    }

    private Account write(Account account, Turn<Account> turn, boolean undo, int value) {
      int number = account.lines + 1;
      turn.put(
          LINES, keyOf(number), new Line(number, saga, step, undo, value, Lab.time().micros()));
      return new Account(number);
    }
  }

  /** The account's count of lines, and up to 1,000 of them. */
  public record Statement(int count, List<Line> lines) {}

  /** Reads the lines after that number. */
  @Exposed
  public record Audit(int after) implements Query<Account, Statement> {
    @Override
    public Statement read(Account account, View view) {
      return new Statement(
          account.lines,
          view.page(LINES, keyOf(after), 1000).stream().map(Map.Entry::getValue).toList());
    }
  }

  private static String keyOf(int number) {
    return Integer.toString(1_000_000 + number);
  }
}
