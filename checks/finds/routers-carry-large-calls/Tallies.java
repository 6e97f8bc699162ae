import dev.skald.api.*;
import dev.skald.node.Skald;

/** Counts the calls that it takes, and those that it takes again. */
public class Tallies {
  static final Keyed<Boolean> SEEN = new Keyed<>("seen", Boolean.class);

  public record Tally(long calls, long repeats) {
    @Exposed
    public record Note(String id, String padding) implements Event<Tally> {
      public Tally apply(Tally tally, Turn<Tally> turn) {
        boolean seen = turn.get(SEEN, id).isPresent();
        turn.put(SEEN, id, true);
        return new Tally(tally.calls + 1, tally.repeats + (seen ? 1 : 0));
      }
    }

    /** Passes the note on, so that it travels between two hosts too. */
    @Exposed
    public record Pass(String id, String padding, String to) implements Event<Tally> {
      public Tally apply(Tally tally, Turn<Tally> turn) {
        turn.send(new Note(id, padding), to);
        return tally;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("tallies").object("tally", new Tally(0, 0)));
  }
}
