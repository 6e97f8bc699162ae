package dev.skald.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What the methods of {@link Planned} have added to a step, as the runtime reads it.
 *
 * @param limit the time that each of its tries may take, or zero if only the deadline bounds that
 * @param byDefault a read's result once that time has passed
 * @param laterTries what may follow a refusal, in order
 * @param matching which of a wait's signals count, given the saga's input
 * @param exposed whether a wait's signal is open to any client, though there is a webhook
 * @param refundedBy the index of the step whose undo gives back what a wait's signal reports
 */
public record StepOptions<I>(
    Duration limit,
    Optional<Object> byDefault,
    List<Try<I>> laterTries,
    Optional<BiPredicate<I, Object>> matching,
    boolean exposed,
    OptionalInt refundedBy) {
  private static final int MOST_LATER_TRIES = 100;

  /**
   * A fallback or a round.
   *
   * @param name the step's own, or a fallback's
   * @param round counts the tries that have that name, from 1
   * @param rest how long after the refusal it begins
   * @param givesResult whether its result becomes the step's
   */
  public record Try<I>(
      String name,
      int round,
      Duration rest,
      Planned.AfterRefusal<I, Boolean> wanted,
      Planned.AfterRefusal<I, ?> work,
      boolean givesResult) {
    /** Names it in timelines and in its call's key. No step's name has a #. */
    public String label() {
      return round == 1 ? name : name + "#" + round;
    }
  }

  public StepOptions {
    laterTries = List.copyOf(laterTries);
    if (laterTries.size() > MOST_LATER_TRIES) {
      throw new IllegalArgumentException(
          "A step may have up to " + MOST_LATER_TRIES + " fallbacks and further rounds");
    }
  }

  static <I> StepOptions<I> none() {
    return new StepOptions<>(
        Duration.ZERO, Optional.empty(), List.of(), Optional.empty(), false, OptionalInt.empty());
  }

  static <I> StepOptions<I> ofWait(
      Optional<BiPredicate<I, Object>> matching, boolean exposed, OptionalInt refundedBy) {
    return new StepOptions<>(
        Duration.ZERO, Optional.empty(), List.of(), matching, exposed, refundedBy);
  }

  StepOptions<I> limitedTo(Duration time) {
    return new StepOptions<>(time, byDefault, laterTries, matching, exposed, refundedBy);
  }

  StepOptions<I> defaultingTo(Object value) {
    return new StepOptions<>(limit, Optional.of(value), laterTries, matching, exposed, refundedBy);
  }

  StepOptions<I> then(Try<I> next) {
    return new StepOptions<>(
        limit,
        byDefault,
        Stream.concat(laterTries.stream(), Stream.of(next)).toList(),
        matching,
        exposed,
        refundedBy);
  }

  /** The longest that it may spend between rounds, in all. */
  Duration allRests() {
    return laterTries.stream().map(Try::rest).reduce(Duration.ZERO, Duration::plus);
  }
}
