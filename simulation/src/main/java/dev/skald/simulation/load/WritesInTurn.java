package dev.skald.simulation.load;

import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A client that sends each write once the one before has been answered, to many shards in turn. No
 * message between shards shows that order, yet a backup must keep it.
 */
public final class WritesInTurn {
  private final Client client;
  private final List<String> tapes;
  private int answered;
  private boolean stopped;

  /** Begins at once. */
  public WritesInTurn(Client client, List<String> tapes) {
    this.client = client;
    this.tapes = tapes;
    writeNext();
  }

  /** Begins at once, on so many new tapes. */
  public WritesInTurn(Client client, int tapes) {
    this(client, IntStream.range(0, tapes).mapToObj(i -> client.newName("turn")).toList());
  }

  private void writeNext() {
    int mark = answered + 1;
    client.persist(
        client.call(
            "tape", tapes.get(mark % tapes.size()), new Tape.Append(mark, false, Flaw.NONE, "")),
        answer -> {
          if (answer.code().succeeded()) {
            answered = mark;
          }
          if (answered == mark && !stopped) {
            writeNext();
          }
        });
  }

  public int answered() {
    return answered;
  }

  public void stop() {
    stopped = true;
  }

  /** Requires another cluster to have the first so many writes, and gives their number. */
  public int auditIn(Client restored) {
    List<Integer> marks =
        restored.states("tape", tapes, Tape.class).stream()
            .flatMap(tape -> tape.marks().stream())
            .sorted()
            .toList();
    Invariant.BACKUPS_SHOW_ONE_MOMENT.requireEqual(
        "A client's writes", marks, IntStream.rangeClosed(1, marks.size()).boxed().toList());
    return marks.size();
  }
}
