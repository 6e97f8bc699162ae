/** The check copies this record for each case, with that case's name, type and sample. */
public record Box_NAME(Optional<TYPE> held, long touches, String heard) {
  public record Entry(TYPE value) {}

  static final Keyed<Entry> ENTRIES = new Keyed<>("entries", Entry.class);
  static final Saga<Entry, TYPE> SAGA = Saga.of("carry-NAME", Entry.class, plan -> {
    var echoed = plan.step("echo", (input, done) -> new Echo(input.value()).to(done.id()));
    plan.awaitSignal("go", Kinds.Go.class, Duration.ofHours(1));
    return echoed.map(value -> value);
  });

  public static TYPE sample() { return SAMPLE; }

  static App add(App app) { return app.object("NAME", new Box_NAME(Optional.empty(), 0, "")).saga(SAGA); }

  @Exposed public record Fill() implements Event<Box_NAME> {
    public Box_NAME apply(Box_NAME box, Turn<Box_NAME> turn) {
      turn.put(ENTRIES, "one", new Entry(sample()));
      turn.start(SAGA, turn.key(), new Entry(sample()), new Heard());
      return new Box_NAME(Optional.of(sample()), 0, "");
    }
  }
  @Exposed public record Put(TYPE value) implements Command<Box_NAME, TYPE> {
    public Reply<Box_NAME, TYPE> apply(Box_NAME box, Turn<Box_NAME> turn) {
      return turn.reply(new Box_NAME(Optional.of(value), box.touches + 1, box.heard), value);
    }
  }
  @Exposed public record Touch() implements Event<Box_NAME> {
    public Box_NAME apply(Box_NAME box, Turn<Box_NAME> turn) {
      turn.put(ENTRIES, "one", turn.get(ENTRIES, "one").orElseThrow());
      return new Box_NAME(box.held, box.touches + 1, box.heard);
    }
  }
  @Exposed public record Show() implements Query<Box_NAME, List<String>> {
    public List<String> read(Box_NAME box, View view) {
      return List.of(Kinds.compare(box.held.orElse(null), sample()), Kinds.compare(view.get(ENTRIES, "one").map(Entry::value).orElse(null), sample()), box.heard);
    }
  }
  public record Echo(TYPE value) implements StepWithResult<Box_NAME, TYPE> {
    public Reply<Box_NAME, TYPE> apply(Box_NAME box, Turn<Box_NAME> turn) { return turn.reply(box, value); }
    public Box_NAME undo(Box_NAME box, TYPE result, Turn<Box_NAME> turn) { return box; }
  }
  public record Heard() implements Callback<Box_NAME, TYPE> {
    public Box_NAME apply(Box_NAME box, Outcome<TYPE> outcome, Turn<Box_NAME> turn) {
      return new Box_NAME(box.held, box.touches, outcome instanceof Outcome.Done<TYPE>(var result) ? Kinds.compare(result, sample()) : outcome.toString());
    }
  }
}
