package dev.skald.simulation.lab;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.NotSent;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Two builds of a toll booth, of which the newer keeps a part of each fare in an added field. A
 * fare passes through an input, a signal, a child, an action, a step, their results, an event, a
 * callback and a schedule. Any of them that is used without that field leaves the booth's takings
 * wrong.
 */
@SuppressWarnings("SameNameButDifferent") // Two builds give their classes the same names.
public final class Toll {
  public static final String BOOTH = "booth";
  public static final String SAGA = "toll";
  public static final String SIGNAL = "paid";

  /** The booth at which every toll's child takes the input's fare. */
  public static final String LANES = "lanes";

  /**
   * A saga whose only call long goes unsent, so that a cancel ends it in whichever turn drops that.
   */
  public static final String PERMIT = "permit";

  private static final int UNSENT_ATTEMPTS = 12;
  private static final Duration PERMIT_DEADLINE = Duration.ofSeconds(30);
  private static final Retry EAGER =
      new Retry(Duration.ofMillis(10), Duration.ofMillis(50), Duration.ofSeconds(1));
  private static final Duration KEY_LIFETIME = Duration.ofDays(7);
  private static final Duration WAIT = Duration.ofSeconds(3);
  private static final Duration BILLED_AFTER = Duration.ofMillis(700);

  interface Priced {
    long total();
  }

  private Toll() {}

  /** The build that lacks the field. */
  public static final class Older {
    private static final Plans<Fare> PLANS =
        Plans.of(
            Fare.class,
            Fare::new,
            Meter.Quote::new,
            Barrier.Hold::new,
            (fare, booth) -> new Booth.Take(fare).to(booth));

    record Fare(long cents) implements Priced {
      @Override
      public long total() {
        return cents;
      }
    }

    record Barrier() {
      record Hold(Fare fare) implements ExternalStep<Barrier, Void> {
        @Override
        public CompletionStage<Void> run(Barrier barrier, Attempt attempt) {
          return onceReachable(attempt);
        }

        @Override
        public CompletionStage<?> undo(Barrier barrier, Void held, Attempt attempt) {
          return CompletableFuture.completedFuture(null);
        }
      }
    }

    record Meter() {
      record Quote(Fare fare) implements Action<Meter, Fare> {
        @Override
        public CompletionStage<Fare> run(Meter meter, Attempt attempt) {
          return CompletableFuture.completedFuture(fare);
        }
      }
    }

    record Booth(long taken) {
      record Take(Fare fare) implements StepWithResult<Booth, Fare> {
        @Override
        public Reply<Booth, Fare> apply(Booth booth, Turn<Booth> turn) {
          turn.schedule("taken-" + booth.taken, turn.now().plus(BILLED_AFTER), new Count());
          return turn.reply(new Booth(booth.taken + fare.total()), fare);
        }

        @Override
        public Booth undo(Booth booth, Fare taken, Turn<Booth> turn) {
          return new Booth(booth.taken - taken.total());
        }
      }

      @Exposed
      record Pass(String name, long cents) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          turn.schedule(name, turn.now().plus(BILLED_AFTER), new Forward(new Fare(cents)));
          return booth;
        }
      }

      @Exposed
      record Drive(String name, long cents) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          turn.start(PLANS.toll, name, new Fare(cents), new Driven());
          turn.signal(PLANS.toll, name, SIGNAL, new Fare(cents), new Signalled());
          return booth;
        }
      }

      record Driven() implements Callback<Booth, Fare> {
        @Override
        public Booth apply(Booth booth, Outcome<Fare> outcome, Turn<Booth> turn) {
          return new Booth(booth.taken + totalOf(outcome));
        }
      }

      record Signalled() implements Callback<Booth, Void> {
        @Override
        public Booth apply(Booth booth, Outcome<Void> outcome, Turn<Booth> turn) {
          return booth;
        }
      }

      /** A step sets it, so a restore holds it. It must leave nothing stalled. */
      record Count() implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          return booth;
        }
      }

      record Forward(Fare fare) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          turn.send(new Collect(fare), officeOf(turn.key()));
          return booth;
        }
      }

      record Collect(Fare fare) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          return new Booth(booth.taken + fare.total());
        }
      }
    }

    private Older() {}

    public static App addTo(App app) {
      return PLANS.addTo(
          app.object(BOOTH, new Booth(0))
              .service(
                  Service.of("barrier", Barrier.class, new Barrier())
                      .withKeyLifetime(KEY_LIFETIME)
                      .withRetry(EAGER))
              .service(
                  Service.of("meter", Meter.class, new Meter()).withKeyLifetime(KEY_LIFETIME)));
    }
  }

  /** The build that has it, and fills it in every fare that it makes. */
  public static final class Newer {
    private static final Plans<Fare> PLANS =
        Plans.of(
            Fare.class,
            Fare::of,
            Meter.Quote::new,
            Barrier.Hold::new,
            (fare, booth) -> new Booth.Take(fare).to(booth));

    record Fare(long cents, Optional<Long> fee) implements Priced {
      static Fare of(long total) {
        return new Fare(total - 1, Optional.of(1L));
      }

      @Override
      public long total() {
        return cents + fee.orElse(0L);
      }
    }

    record Barrier() {
      record Hold(Fare fare) implements ExternalStep<Barrier, Void> {
        @Override
        public CompletionStage<Void> run(Barrier barrier, Attempt attempt) {
          return onceReachable(attempt);
        }

        @Override
        public CompletionStage<?> undo(Barrier barrier, Void held, Attempt attempt) {
          return CompletableFuture.completedFuture(null);
        }
      }
    }

    record Meter() {
      record Quote(Fare fare) implements Action<Meter, Fare> {
        @Override
        public CompletionStage<Fare> run(Meter meter, Attempt attempt) {
          return CompletableFuture.completedFuture(Fare.of(fare.total()));
        }
      }
    }

    record Booth(long taken) {
      record Take(Fare fare) implements StepWithResult<Booth, Fare> {
        @Override
        public Reply<Booth, Fare> apply(Booth booth, Turn<Booth> turn) {
          turn.schedule("taken-" + booth.taken, turn.now().plus(BILLED_AFTER), new Count());
          return turn.reply(new Booth(booth.taken + fare.total()), Fare.of(fare.total()));
        }

        @Override
        public Booth undo(Booth booth, Fare taken, Turn<Booth> turn) {
          return new Booth(booth.taken - taken.total());
        }
      }

      @Exposed
      record Pass(String name, long cents) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          turn.schedule(name, turn.now().plus(BILLED_AFTER), new Forward(Fare.of(cents)));
          return booth;
        }
      }

      @Exposed
      record Drive(String name, long cents) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          turn.start(PLANS.toll, name, Fare.of(cents), new Driven());
          turn.signal(PLANS.toll, name, SIGNAL, Fare.of(cents), new Signalled());
          return booth;
        }
      }

      record Driven() implements Callback<Booth, Fare> {
        @Override
        public Booth apply(Booth booth, Outcome<Fare> outcome, Turn<Booth> turn) {
          return new Booth(booth.taken + totalOf(outcome));
        }
      }

      record Signalled() implements Callback<Booth, Void> {
        @Override
        public Booth apply(Booth booth, Outcome<Void> outcome, Turn<Booth> turn) {
          return booth;
        }
      }

      /** A step sets it, so a restore holds it. It must leave nothing stalled. */
      record Count() implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          return booth;
        }
      }

      record Forward(Fare fare) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          turn.send(new Collect(Fare.of(fare.total())), officeOf(turn.key()));
          return booth;
        }
      }

      record Collect(Fare fare) implements Event<Booth> {
        @Override
        public Booth apply(Booth booth, Turn<Booth> turn) {
          return new Booth(booth.taken + fare.total());
        }
      }
    }

    private Newer() {}

    public static App addTo(App app) {
      return PLANS.addTo(
          app.object(BOOTH, new Booth(0))
              .service(
                  Service.of("barrier", Barrier.class, new Barrier())
                      .withKeyLifetime(KEY_LIFETIME)
                      .withRetry(EAGER))
              .service(
                  Service.of("meter", Meter.class, new Meter()).withKeyLifetime(KEY_LIFETIME)));
    }
  }

  private static CompletionStage<Void> onceReachable(Attempt attempt) {
    return Lab.strikes(attempt.idempotencyKey(), UNSENT_ATTEMPTS)
        ? CompletableFuture.failedFuture(new NotSent("the barrier refuses connections"))
        : CompletableFuture.completedFuture(null);
  }

  /** Refuses past the point of no return, as a language without checked exceptions allows. */
  private static <F> F refusedOnce(F fare, String toll) {
    if (Lab.strikes("surcharge of " + toll, 1)) {
      Toll.<RuntimeException>raise(new Refusal("not yet"));
    }
    return fare;
  }

  @SuppressWarnings("unchecked")
  private static <T extends Exception> void raise(Exception thrown) throws T {
    throw (T) thrown;
  }

  private static long totalOf(Outcome<? extends Priced> outcome) {
    return outcome instanceof Outcome.Done<? extends Priced>(Priced fare) ? fare.total() : 0;
  }

  /** The booth that collects another's scheduled fares. */
  public static String officeOf(String booth) {
    return booth + "-office";
  }

  /**
   * A toll that completes has taken its input and its signal twice, at the booth that has its id.
   */
  private record Plans<F>(Saga<F, F> lane, Saga<F, F> toll, Saga<F, ?> permit) {
    App addTo(App app) {
      return app.saga(lane).saga(toll).saga(permit);
    }

    static <F extends Priced> Plans<F> of(
        Class<F> type,
        LongFunction<F> fareOf,
        Function<F, Action<?, F>> quote,
        Function<F, Work<Void>> hold,
        BiFunction<F, String, Work<F>> take) {
      Saga<F, F> lane =
          Saga.of("lane", type, plan -> plan.step("take", (fare, done) -> take.apply(fare, LANES)));
      Saga<F, F> toll =
          Saga.of(
              SAGA,
              type,
              plan -> {
                Result<F> passed =
                    plan.child("lane", lane, (fare, done) -> fareOf.apply(fare.total()), type);
                Result<F> paid =
                    plan.awaitSignal(SIGNAL, type, WAIT)
                        .matching((fare, signal) -> signal.total() == fare.total());
                Result<F> taken =
                    plan.step(
                        "take",
                        (fare, done) ->
                            take.apply(
                                fareOf.apply(done.get(passed).total() + done.get(paid).total()),
                                done.id()));
                plan.pointOfNoReturn();
                Result<F> quoted =
                    plan.action("quote", (fare, done) -> quote.apply(done.get(taken)));
                return plan.finish(
                    "surcharge",
                    (fare, done) ->
                        take.apply(refusedOnce(done.get(quoted), done.id()), done.id()));
              });
      Saga<F, ?> permit =
          Saga.of(
              PERMIT,
              type,
              plan ->
                  plan.deadline(PERMIT_DEADLINE)
                      .step("hold", (fare, done) -> hold.apply(fareOf.apply(fare.total()))));
      return new Plans<>(lane, toll, permit);
    }
  }
}
