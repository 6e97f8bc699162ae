package dev.skald.api;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** A step of a plan, which takes options and stands for its result of type {@code R}. */
public abstract sealed class Planned<I, R> implements Result.OfStep<R> {
  /** A function of a plan that also gets the reason for a refusal. */
  public interface AfterRefusal<I, T> {
    T apply(I input, Progress done, String reason);
  }

  final Plan<I> plan;
  private final int index;

  private Planned(Plan<I> plan, int index) {
    this.plan = plan;
    this.index = index;
  }

  @Override
  public int index() {
    return index;
  }

  StepOptions<I> options() {
    return plan.entry(index).options();
  }

  void limitTo(Duration limit) {
    Names.checkPositive("The time limit", limit);
    plan.requireUndoable(index, "time out");
    plan.set(index, options().limitedTo(limit));
  }

  void addFallback(
      String name, AfterRefusal<I, Boolean> wanted, AfterRefusal<I, ?> work, boolean givesResult) {
    plan.takeName(name);
    plan.set(
        index,
        options().then(new StepOptions.Try<>(name, 1, Duration.ZERO, wanted, work, givesResult)));
  }

  /** Adds rounds of the latest fallback or, with none, of the step's {@code own} work. */
  void addRounds(BiFunction<I, Progress, ?> own, Predicate<String> wanted, Duration... rests) {
    if (rests.length == 0) {
      throw new IllegalArgumentException(
          "Step " + plan.entry(index).name() + " needs a wait for each further round");
    }
    for (Duration rest : rests) {
      Names.checkPositive("The wait before a round", rest);
      List<StepOptions.Try<I>> tries = options().laterTries();
      StepOptions.Try<I> last = tries.isEmpty() ? firstTry(own) : tries.getLast();
      StepOptions.Try<I> round =
          new StepOptions.Try<>(
              last.name(),
              last.round() + 1,
              rest,
              (input, done, reason) -> wanted.test(reason),
              last.work(),
              last.givesResult());
      plan.set(index, options().then(round));
    }
  }

  private StepOptions.Try<I> firstTry(BiFunction<I, Progress, ?> own) {
    String name = plan.entry(index).name();
    return new StepOptions.Try<>(name, 1, Duration.ZERO, always(), forAnyReason(own), true);
  }

  private static <I> AfterRefusal<I, Boolean> always() {
    return (input, done, reason) -> true;
  }

  private static <I, T> AfterRefusal<I, T> forAnyReason(BiFunction<I, Progress, T> function) {
    return (input, done, reason) -> function.apply(input, done);
  }

  /** A step with any number of pieces of work, or with children. */
  public static final class Group<I, R> extends Planned<I, R> {
    Group(Plan<I> plan, int index) {
      super(plan, index);
    }

    /** Undoes the saga unless all of the step has been applied this soon after it began. */
    public Group<I, R> within(Duration limit) {
      limitTo(limit);
      return this;
    }
  }

  /** A step with one piece of work, whose result has the type {@code W}. */
  public static final class Single<I, W, R> extends Planned<I, R> {
    private final BiFunction<I, Progress, ?> own;

    Single(Plan<I> plan, int index, BiFunction<I, Progress, ?> own) {
      super(plan, index);
      this.own = own;
    }

    /**
     * Undoes the saga unless the step is applied or refused this soon after it began. Each fallback
     * and round gets as long again. Running out of time is no refusal, so it leads to neither.
     */
    public Single<I, W, R> within(Duration limit) {
      limitTo(limit);
      return this;
    }

    /** Does other work if all before it was refused. Its result becomes the step's. */
    public Single<I, W, R> orElse(String name, BiFunction<I, Progress, Work<W>> work) {
      addFallback(name, always(), forAnyReason(work), true);
      return this;
    }

    /** The same, but it is left out unless {@code condition} holds. */
    public Single<I, W, R> orElseIf(
        String name, AfterRefusal<I, Boolean> condition, BiFunction<I, Progress, Work<W>> work) {
      plan.requireUndoable(index(), "leave a refusal unhandled");
      addFallback(name, condition, forAnyReason(work), true);
      return this;
    }

    /** As {@link #orElse}, for work with any result. The step's is then null, or empty. */
    public Single<I, W, R> onRefused(String name, AfterRefusal<I, Work<?>> work) {
      addFallback(name, always(), work, false);
      return this;
    }

    /**
     * Tries the work before it again under a new key, once for each of {@code waits}, and that long
     * after the last refusal. The saga's deadline begins anew with each round. The step's function
     * runs again for each, and may not read the results of steps that run alongside it.
     */
    public Single<I, W, R> retryRefusals(Duration... waits) {
      addRounds(own, reason -> true, waits);
      return this;
    }

    /** The same, for as long as the reason for the last refusal meets {@code condition}. */
    public Single<I, W, R> retryRefusalsIf(Predicate<String> condition, Duration... waits) {
      plan.requireUndoable(index(), "leave a refusal unhandled");
      addRounds(own, condition, waits);
      return this;
    }

    /** Whether a fallback was applied in place of the step's own work. */
    public Result<Boolean> fellBack() {
      return new Result.FellBack(index());
    }
  }

  /** A step that is one {@link ExternalRead}. */
  public static final class Read<I, R> extends Planned<I, R> {
    Read(Plan<I> plan, int index) {
      super(plan, index);
    }

    /** Undoes the saga unless the read ends this soon after it began, or has a default. */
    public Read<I, R> within(Duration limit) {
      limitTo(limit);
      return this;
    }

    /**
     * Goes on with {@code value} as the result once the time of {@link #within} has passed. A
     * refusal still undoes the saga.
     */
    public Read<I, R> orDefault(R value) {
      if (options().limit().isZero()) {
        throw new IllegalStateException(
            "Step " + plan.entry(index()).name() + " needs within(...) before its default");
      }
      plan.set(index(), options().defaultingTo(Objects.requireNonNull(value, "value")));
      return this;
    }

    /** Whether the step took its default. */
    public Result<Boolean> fellBack() {
      return new Result.FellBack(index());
    }
  }

  /** A step after the point of no return, with one piece of work. Its last try must be applied. */
  public static final class Final<I, W, R> extends Planned<I, R> {
    private final BiFunction<I, Progress, ?> own;

    Final(Plan<I> plan, int index, BiFunction<I, Progress, ?> own) {
      super(plan, index);
      this.own = own;
    }

    /** As {@link Single#orElse}. */
    public Final<I, W, R> orElse(String name, BiFunction<I, Progress, FinalWork<W>> work) {
      addFallback(name, always(), forAnyReason(work), true);
      return this;
    }

    /** As {@link Single#onRefused}. */
    public Final<I, W, R> onRefused(String name, AfterRefusal<I, FinalWork<?>> work) {
      addFallback(name, always(), work, false);
      return this;
    }

    /** As {@link Single#retryRefusals}. */
    public Final<I, W, R> retryRefusals(Duration... waits) {
      addRounds(own, reason -> true, waits);
      return this;
    }

    /** Whether the work of {@link #orElse} or {@link #onRefused} was applied. */
    public Result<Boolean> fellBack() {
      return new Result.FellBack(index());
    }
  }

  /** A wait for a signal of type {@code S}. */
  public static final class Wait<I, S, R> extends Planned<I, R> {
    Wait(Plan<I> plan, int index) {
      super(plan, index);
    }

    /**
     * Passes over any signal of which {@code condition} does not hold, and goes on waiting. Each is
     * judged as it arrives, even if that is early, so the condition gets no step's result.
     */
    @SuppressWarnings("unchecked") // The runtime reads the signal as this wait's type.
    public Wait<I, S, R> matching(BiPredicate<I, S> condition) {
      BiPredicate<I, Object> added = (input, signal) -> condition.test(input, (S) signal);
      BiPredicate<I, Object> all = options().matching().map(old -> old.and(added)).orElse(added);
      plan.set(
          index(),
          StepOptions.ofWait(Optional.of(all), options().exposed(), options().refundedBy()));
      return this;
    }

    /**
     * Opens this signal to every client that may send signals. An application that has a webhook
     * needs this, since any other of its signals may stand for a signed event.
     */
    public Wait<I, S, R> exposed() {
      plan.set(index(), StepOptions.ofWait(options().matching(), true, options().refundedBy()));
      return this;
    }

    /**
     * Says that once all of {@code step} is applied, its undo gives back the payment that this
     * wait's signal reports. A webhook's signal is then not listed when the saga is undone. Adding
     * this does not change the plan's version.
     */
    public Wait<I, S, R> refundedBy(Planned<I, ?> step) {
      if (step.plan != plan || step instanceof Wait) {
        throw new IllegalArgumentException(
            "refundedBy needs a step of the same plan, with an undo");
      }
      plan.requireUndoable(step.index(), "be undone to refund a signal");
      plan.set(
          index(),
          StepOptions.ofWait(
              options().matching(), options().exposed(), OptionalInt.of(step.index())));
      return this;
    }
  }
}
