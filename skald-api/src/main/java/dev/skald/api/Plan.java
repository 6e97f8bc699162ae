package dev.skald.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Declares a saga's steps, in order, for input of type {@code I}. The functions given here run on
 * an event loop when their step's time comes, and what they return is stored.
 */
public final class Plan<I> {
  /** How long a saga has to be decided, unless its plan says otherwise. */
  public static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(30);

  /** How a step's pieces of work make up its result. */
  public enum Kind {
    /** One piece. */
    ONE,
    /** One piece or none. */
    OPTIONAL,
    /** Any number, in parallel. */
    EACH,
    /** None: it waits for a signal. */
    SIGNAL,
    /** As SIGNAL, but only if its maker gives anything. */
    CONDITIONAL_SIGNAL,
    /** As CONDITIONAL_SIGNAL, but its time-out leads on to the next step. */
    OPTIONAL_SIGNAL,
    /** One other saga. Its maker is a {@link Children}. */
    CHILD,
    /** The same, for any number. */
    CHILDREN;

    public boolean waits() {
      return this == SIGNAL || this == CONDITIONAL_SIGNAL || this == OPTIONAL_SIGNAL;
    }
  }

  /** Makes a step's work, as the runtime calls it. A refusal undoes the saga. */
  public interface Maker<I> {
    List<?> apply(I input, Progress done) throws Refusal;
  }

  /**
   * One declared step, as the runtime reads it.
   *
   * @param stage steps with the same number run in parallel
   * @param work makes its {@link Work}, or its {@link Action}s
   * @param signalType what a step waits for, and for how long in {@code timeout}; or the type of
   *     its children's results
   */
  public record Entry<I>(
      String name,
      Kind kind,
      int stage,
      Maker<I> work,
      Class<?> signalType,
      Duration timeout,
      StepOptions<I> options) {}

  /** A result that clients may read while the saga runs. */
  public record Published(String name, Result<?> result) {}

  private final List<Entry<I>> entries = new ArrayList<>();
  private final List<Published> published = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private Duration deadline = DEFAULT_DEADLINE;
  private boolean independentUndos;
  private boolean exposed = true;
  private String fairBy = "";
  private boolean joinLastStage;
  private boolean built;
  private int stages;
  private int firstFinalStage = Saga.NEVER;

  Plan() {}

  /**
   * Undoes the saga unless it is decided this soon after its start. The default is 30 s. It does
   * not run while the saga waits for a signal, and begins anew when that wait ends.
   */
  public Plan<I> deadline(Duration deadline) {
    Names.checkPositive("The deadline", deadline);
    this.deadline = deadline;
    return this;
  }

  /**
   * Runs all undos at once, so that none waits for another. By default they run in reverse order.
   */
  public Plan<I> undoIndependently() {
    independentUndos = true;
    return this;
  }

  /**
   * Names the field of the input that says whom a saga is for, such as its customer. When starts
   * have to be refused, those whose field has the commonest value are refused first.
   */
  public Plan<I> fairBy(String field) {
    fairBy = Objects.requireNonNull(field);
    return this;
  }

  /** Lets only handlers start, signal and cancel this saga, and not clients. */
  public Plan<I> internal() {
    exposed = false;
    return this;
  }

  /** Makes the next step run in parallel with the one before it. */
  public Plan<I> alongside() {
    if (stages == 0 || stages == firstFinalStage) {
      throw new IllegalStateException("alongside() must follow a step");
    }
    joinLastStage = true;
    return this;
  }

  /** Adds a step. */
  public <R> Planned.Single<I, R, R> step(String name, BiFunction<I, Progress, Work<R>> work) {
    return new Planned.Single<>(this, add(name, Kind.ONE, one(work)), work);
  }

  /**
   * Adds a step that runs only if {@code condition} holds. Its result is present if it ran, even if
   * that is {@code Void}, unless it gave null for a result of another type.
   */
  public <R> Planned.Single<I, R, Optional<R>> stepIf(
      String name, BiPredicate<I, Progress> condition, BiFunction<I, Progress, Work<R>> work) {
    return new Planned.Single<>(this, add(name, Kind.OPTIONAL, oneIf(condition, work)), work);
  }

  /** As {@link #step}, for a read, which can be given a default. */
  public <R> Planned.Read<I, R> read(
      String name, BiFunction<I, Progress, ExternalRead<?, R>> read) {
    return new Planned.Read<>(this, add(name, Kind.ONE, one(read)));
  }

  private Maker<I> one(BiFunction<I, Progress, ?> work) {
    return (input, done) -> List.of(work.apply(input, done));
  }

  private Maker<I> oneIf(BiPredicate<I, Progress> condition, BiFunction<I, Progress, ?> work) {
    return (input, done) ->
        condition.test(input, done) ? List.of(work.apply(input, done)) : List.of();
  }

  /** Adds a step that runs once for each of {@code items}, in parallel. */
  public <T, R> Planned.Group<I, List<R>> each(
      String name, Function<I, List<T>> items, Function<T, Work<R>> work) {
    return all(
        name,
        (input, done) -> {
          List<T> each = items.apply(input);
          List<Work<R>> pieces = new ArrayList<>(each.size());
          for (T item : each) {
            pieces.add(work.apply(item));
          }
          return pieces;
        });
  }

  /** Adds a step that runs all the given work in parallel. */
  public <R> Planned.Group<I, List<R>> all(
      String name, BiFunction<I, Progress, List<Work<R>>> work) {
    return new Planned.Group<>(this, add(name, Kind.EACH, work::apply));
  }

  /**
   * Adds a step that runs another saga, up to its point of no return or its end. The child then
   * completes or is undone with this saga. {@link Saga#childId} gives its id.
   */
  public <C> Planned.Group<I, Void> child(
      String name, Saga<C, ?> saga, BiFunction<I, Progress, C> input) {
    return addChildren(name, Kind.CHILD, only(saga, input), Void.class);
  }

  /** The same, with the child's result, which must not come from one of its final steps. */
  public <C, R> Planned.Group<I, R> child(
      String name, Saga<C, R> saga, BiFunction<I, Progress, C> input, Class<R> resultType) {
    return addChildren(name, Kind.CHILD, only(saga, input), resultType);
  }

  /**
   * As {@link #child}, once for each of {@code inputs}, in parallel. {@code itemName} gives each a
   * name of its own, which becomes part of its id.
   */
  public <C> Planned.Group<I, Void> children(
      String name,
      Saga<C, ?> saga,
      BiFunction<I, Progress, List<C>> inputs,
      Function<C, String> itemName) {
    return addChildren(name, Kind.CHILDREN, named(saga, inputs, itemName), Void.class);
  }

  /** The same, with the children's results, in the order of their inputs. */
  public <C, R> Planned.Group<I, List<R>> children(
      String name,
      Saga<C, R> saga,
      BiFunction<I, Progress, List<C>> inputs,
      Function<C, String> itemName,
      Class<R> resultType) {
    if (resultType == Void.class) {
      throw new IllegalArgumentException("Step " + name + " has no results; leave out their type");
    }
    return addChildren(name, Kind.CHILDREN, named(saga, inputs, itemName), resultType);
  }

  private <C> Children<I> only(Saga<C, ?> saga, BiFunction<I, Progress, C> input) {
    return new Children<>(
        saga, (in, done) -> List.of(new Children.Item("", input.apply(in, done))));
  }

  private <C> Children<I> named(
      Saga<C, ?> saga, BiFunction<I, Progress, List<C>> inputs, Function<C, String> itemName) {
    return new Children<>(
        saga,
        (in, done) ->
            inputs.apply(in, done).stream()
                .map(input -> new Children.Item(itemName.apply(input), input))
                .toList());
  }

  private <R> Planned.Group<I, R> addChildren(
      String name, Kind kind, Children<I> work, Class<?> resultType) {
    if (firstFinalStage != Saga.NEVER) {
      throw new IllegalStateException(
          "Step "
              + name
              + " runs a saga that may be undone, so it must come before pointOfNoReturn()");
    }
    if (resultType != Void.class) {
      work.requireEarlyResult(name);
    }
    return new Planned.Group<>(this, add(name, kind, work, resultType, Duration.ZERO));
  }

  /**
   * Waits for a client or a handler to send the signal {@code name}, and undoes the saga after
   * {@code timeout}. A signal that comes early is kept. The saga's {@link #deadline} begins anew
   * when the wait ends.
   */
  public <R> Planned.Wait<I, R, R> awaitSignal(String name, Class<R> type, Duration timeout) {
    return addWait(name, Kind.SIGNAL, (input, done) -> true, type, timeout);
  }

  /** As {@link #awaitSignal}, if {@code condition} holds. Otherwise its result is empty. */
  public <R> Planned.Wait<I, R, Optional<R>> awaitSignalIf(
      String name, BiPredicate<I, Progress> condition, Class<R> type, Duration timeout) {
    return addWait(name, Kind.CONDITIONAL_SIGNAL, condition, type, timeout);
  }

  /**
   * As {@link #awaitSignal}, but after {@code timeout} the saga goes on, with an empty result. It
   * may come after {@link #pointOfNoReturn}.
   */
  public <R> Planned.Wait<I, R, Optional<R>> awaitSignalOrContinue(
      String name, Class<R> type, Duration timeout) {
    return awaitSignalOrContinue(name, (input, done) -> true, type, timeout);
  }

  /** The same, but it waits only if {@code condition} holds. */
  public <R> Planned.Wait<I, R, Optional<R>> awaitSignalOrContinue(
      String name, BiPredicate<I, Progress> condition, Class<R> type, Duration timeout) {
    return addWait(name, Kind.OPTIONAL_SIGNAL, condition, type, timeout);
  }

  private <S, R> Planned.Wait<I, S, R> addWait(
      String name, Kind kind, BiPredicate<I, Progress> condition, Class<?> type, Duration timeout) {
    Names.checkPositive("The time-out", timeout);
    if (kind != Kind.OPTIONAL_SIGNAL && firstFinalStage != Saga.NEVER) {
      throw new IllegalStateException(
          "Step " + name + " may time out, so it must come before pointOfNoReturn()");
    }
    if (kind != Kind.SIGNAL && type == Void.class) {
      throw new IllegalArgumentException(
          "Step " + name + " could not tell a Void signal from none; use a record with no fields");
    }
    Maker<I> wanted = (input, done) -> condition.test(input, done) ? List.of(name) : List.of();
    return new Planned.Wait<>(this, add(name, kind, wanted, type, timeout));
  }

  /**
   * Shows a result to clients, under "results" in the saga's status, from when it is known until
   * the saga ends or begins to undo. A null or empty one is left out.
   */
  public Plan<I> publish(String name, Result<?> result) {
    Names.check("published result", name);
    if (published.stream().anyMatch(other -> other.name().equals(name))) {
      throw new IllegalArgumentException("Two published results are named " + name);
    }
    published.add(new Published(name, result));
    return this;
  }

  /**
   * Undoes the saga with {@code reason} unless {@code condition} holds of the results so far, such
   * as a signal's value. Checks of the input alone belong in its constructor.
   */
  public Plan<I> require(String name, BiPredicate<I, Progress> condition, String reason) {
    if (stages == 0 || joinLastStage || firstFinalStage != Saga.NEVER) {
      throw new IllegalStateException(
          "Step "
              + name
              + " must come after the step that it checks, and before pointOfNoReturn()");
    }
    add(
        name,
        Kind.OPTIONAL,
        (input, done) -> {
          if (!condition.test(input, done)) {
            throw new Refusal(reason);
          }
          return List.of();
        });
    return this;
  }

  /**
   * Decides to finish once the steps so far have applied. Later steps are retried, never undone.
   */
  public Plan<I> pointOfNoReturn() {
    if (firstFinalStage != Saga.NEVER || joinLastStage) {
      throw new IllegalStateException("pointOfNoReturn() comes once, between two steps");
    }
    firstFinalStage = stages;
    return this;
  }

  /** Adds a step that needs no undo, which is allowed only after {@link #pointOfNoReturn}. */
  public <R> Planned.Final<I, R, R> finish(
      String name, BiFunction<I, Progress, FinalWork<R>> work) {
    return new Planned.Final<>(this, addFinal(name, Kind.ONE, one(work)), work);
  }

  /** As {@link #finish}, but only if {@code condition} holds. */
  public <R> Planned.Final<I, R, Optional<R>> finishIf(
      String name, BiPredicate<I, Progress> condition, BiFunction<I, Progress, FinalWork<R>> work) {
    return new Planned.Final<>(this, addFinal(name, Kind.OPTIONAL, oneIf(condition, work)), work);
  }

  /** As {@link #finish}, for any number of pieces of work in parallel. */
  public <R> Result<List<R>> finishAll(
      String name, BiFunction<I, Progress, List<? extends FinalWork<R>>> work) {
    return new Planned.Group<>(this, addFinal(name, Kind.EACH, work::apply));
  }

  /** As {@link #finish}, for an action. */
  public <R> Planned.Final<I, R, R> action(
      String name, BiFunction<I, Progress, Action<?, R>> action) {
    return finish(name, action::apply);
  }

  private int addFinal(String name, Kind kind, Maker<I> work) {
    if (firstFinalStage == Saga.NEVER) {
      throw new IllegalStateException(
          "Step " + name + " has no undo, so it must come after pointOfNoReturn()");
    }
    return add(name, kind, work);
  }

  private int add(String name, Kind kind, Maker<I> work) {
    return add(name, kind, work, Void.class, Duration.ZERO);
  }

  /** Gives the new step's index. */
  private int add(String name, Kind kind, Maker<I> work, Class<?> signalType, Duration timeout) {
    takeName(name);
    if (!joinLastStage) {
      stages++;
    }
    joinLastStage = false;
    entries.add(new Entry<>(name, kind, stages - 1, work, signalType, timeout, StepOptions.none()));
    return entries.size() - 1;
  }

  /** Steps and fallbacks share their names, since calls' keys are made from those. */
  void takeName(String name) {
    Names.check("step", name);
    if (!names.add(name)) {
      throw new IllegalArgumentException("Two steps are named " + name);
    }
  }

  Entry<I> entry(int index) {
    return entries.get(index);
  }

  void set(int index, StepOptions<I> options) {
    Entry<I> old = entry(index);
    if (built) {
      throw new IllegalStateException("Step " + old.name + " can't change once its saga is made");
    }
    entries.set(
        index,
        new Entry<>(old.name, old.kind, old.stage, old.work, old.signalType, old.timeout, options));
  }

  void requireUndoable(int index, String whatItMay) {
    if (entry(index).stage >= firstFinalStage) {
      throw new IllegalStateException(
          "Step %s may %s, so it must come before pointOfNoReturn()"
              .formatted(entry(index).name, whatItMay));
    }
  }

  <O> Saga<I, O> build(String name, int version, Class<I> inputType, Result<O> result) {
    built = true;
    for (Entry<I> entry : entries) {
      if (entry.options.limit().compareTo(deadline) > 0) {
        throw new IllegalArgumentException(
            "Saga %s needs a deadline of at least %s, which is the time limit of its step %s"
                .formatted(name, entry.options.limit(), entry.name));
      }
      if (entry.work() instanceof Children<I> children) {
        children.requireWaitsWithin(deadline, name);
      }
    }
    return new Saga<>(
        name,
        version,
        inputType,
        entries,
        result,
        deadline,
        independentUndos,
        firstFinalStage,
        exposed,
        published,
        fairBy,
        Object.class);
  }
}
