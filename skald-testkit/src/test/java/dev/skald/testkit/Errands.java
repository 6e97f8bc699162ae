package dev.skald.testkit;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Outcome;
import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An application whose orders are generated trees of calls, hand-overs, callbacks, events,
 * schedules and sagas. A node's path decides what it does, and names its effect. Each time that a
 * tree is run, its calls come in another order and have other bodies.
 */
final class Errands {
  static final String UNDO = "undo of ";

  private static final Duration KEY_LIFETIME = Duration.ofHours(2);
  private static final int DEPTH = 3;
  private static final int DELAY_MINUTES = 10;

  /** For how long a tree can do nothing but wait for its schedules. */
  static final int LONGEST_WAIT_MINUTES = DEPTH * DELAY_MINUTES + 5;

  private Errands() {}

  /** It applies whatever comes under a key that it has never seen, or has forgotten. */
  static final class Provider {
    private record Use(String effect, long at) {}

    final List<String> ledger = new ArrayList<>();
    final List<String> misuses = new ArrayList<>();
    int failEvery = 3;

    private final Map<String, Use> keys = new HashMap<>();
    private final Random random;
    private final LongSupplier clock;

    Provider(Random random, LongSupplier clock) {
      this.random = random;
      this.clock = clock;
    }

    record Pay(String effect, boolean named, long noise) implements ExternalStep<Provider, String> {
      @Override
      public @Nullable String callName() {
        return named ? effect : null;
      }

      @Override
      public CompletionStage<String> run(Provider provider, Attempt attempt) {
        return provider.take(attempt.idempotencyKey(), effect);
      }

      @Override
      public CompletionStage<?> undo(Provider provider, String result, Attempt attempt) {
        return provider.take(attempt.idempotencyKey(), UNDO + effect);
      }
    }

    /** It has a name, but may choose another successor each time that its tree is run. */
    record Choose(String effect, long noise) implements Action<Provider, String> {
      @Override
      public String callName() {
        return effect;
      }

      @Override
      public CompletionStage<String> run(Provider provider, Attempt attempt) {
        return attempt.then(new Pay(effect, noise % 2 == 0, noise));
      }
    }

    private CompletionStage<String> take(String key, String effect) {
      boolean fails = failEvery > 0 && random.nextInt(failEvery) == 0;
      if (!fails || random.nextBoolean()) {
        Use earlier = keys.get(key);
        if (earlier != null && !earlier.effect.equals(effect)) {
          misuses.add(effect + " has the key of " + earlier.effect);
        } else if (earlier == null || clock.getAsLong() - earlier.at >= KEY_LIFETIME.toMillis()) {
          keys.put(key, new Use(effect, clock.getAsLong()));
          ledger.add(effect);
        }
      }
      return fails
          ? CompletableFuture.failedStage(new IOException("no answer"))
          : CompletableFuture.completedStage("ok");
    }
  }

  private enum Kind {
    NAMED_CALL,
    UNNAMED_CALL,
    HAND_OVER,
    EVENT,
    SCHEDULE,
    SAGA
  }

  record Job(String path, long noise) {}

  private static final Saga<Job, String> ERRAND =
      Saga.of("errand", Job.class, plan -> steps(plan, 1));

  record Clerk() {
    @Exposed
    record Run(String path) implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        long noise = turn.now().toEpochMilli();
        List<String> children = children(path);
        Collections.shuffle(children, new Random(noise));
        for (String child : children) {
          switch (kindOf(child)) {
            case NAMED_CALL -> turn.call(new Provider.Pay(child, true, noise), new Next(child));
            case UNNAMED_CALL -> turn.call(new Provider.Pay(child, false, noise), new Next(child));
            case HAND_OVER -> turn.call(new Provider.Choose(child, noise), new Next(child));
            case SCHEDULE ->
                turn.schedule(child, turn.now().plusSeconds(60L * DELAY_MINUTES), new Run(child));
            case EVENT -> turn.send(new Run(child), child);
            case SAGA -> turn.start(ERRAND, child, new Job(child, noise), new Next(child));
          }
        }
        return clerk;
      }
    }

    record Next(String path) implements Callback<Clerk, String> {
      @Override
      public Clerk apply(Clerk clerk, Outcome<String> outcome, Turn<Clerk> turn) {
        return new Run(path).apply(clerk, turn);
      }
    }

    record Note(String path) implements Step<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.call(new Provider.Pay(path + " note", isEven(path), 0));
        return clerk;
      }

      @Override
      public Clerk undo(Clerk clerk, Turn<Clerk> turn) {
        turn.call(new Provider.Pay(path + " note struck", !isEven(path), 0));
        return clerk;
      }
    }
  }

  /** Each version has one more step in front. Only a client's "order" has several versions. */
  private static Result<String> steps(Plan<Job> plan, int version) {
    plan.deadline(Duration.ofDays(30));
    for (int i = 1; i < version; i++) {
      plan.all("nothing" + i, (job, done) -> List.<Work<String>>of());
    }
    Result<String> charge =
        plan.step("charge", (job, done) -> new Provider.Pay(job.path + " charge", false, version));
    plan.step("note", (job, done) -> new Clerk.Note(job.path).to(job.path + " notary"));
    plan.all(
        "lines",
        (job, done) -> {
          List<Work<String>> lines = new ArrayList<>();
          for (int i = 0; i < 3; i++) {
            lines.add(new Provider.Pay(job.path + " line " + i, i > 0, job.noise + version));
          }
          Collections.shuffle(lines, new Random(job.noise + version));
          return lines;
        });
    plan.require("kept", (job, done) -> isKept(job.path), "it was sent back");
    return charge;
  }

  static App app(Provider provider, int versions) {
    App app =
        App.named("errands")
            .object("clerk", new Clerk())
            .saga(ERRAND)
            .service(
                Service.of("provider", Provider.class, provider).withKeyLifetime(KEY_LIFETIME));
    for (int i = 1; i <= versions; i++) {
      int version = i;
      app = app.saga(Saga.of("order", version, Job.class, plan -> steps(plan, version)));
    }
    return app;
  }

  /** Gives a client's request, and adds the effects that it must have. */
  static Request order(String id, List<String> effects) {
    if (isEven(id)) {
      addEffectsOfSaga(id, effects);
      return Request.start("order", id, Json.write(new Job(id, 0)), 0);
    }
    addEffectsOfRun(id, effects);
    return Request.invoke("clerk", id, "run", Json.write(new Clerk.Run(id)), id);
  }

  private static void addEffectsOfRun(String path, List<String> effects) {
    for (String child : children(path)) {
      switch (kindOf(child)) {
        case NAMED_CALL, UNNAMED_CALL, HAND_OVER -> effects.add(child);
        case SAGA -> addEffectsOfSaga(child, effects);
        case EVENT, SCHEDULE -> {}
      }
      addEffectsOfRun(child, effects);
    }
  }

  private static void addEffectsOfSaga(String path, List<String> effects) {
    effects.add(path + " note");
    if (!isKept(path)) {
      effects.add(path + " note struck");
    }
    for (String call : List.of(" charge", " line 0", " line 1", " line 2")) {
      effects.add(path + call);
      if (!isKept(path)) {
        effects.add(UNDO + path + call);
      }
    }
  }

  private static List<String> children(String path) {
    List<String> children = new ArrayList<>();
    if (path.chars().filter(c -> c == '/').count() < DEPTH) {
      for (int i = draw(path, "children", 2); i >= 0; i--) {
        children.add(path + "/" + i);
      }
    }
    return children;
  }

  private static Kind kindOf(String path) {
    return Kind.values()[draw(path, "kind", Kind.values().length)];
  }

  private static boolean isEven(String path) {
    return draw(path, "even", 2) == 0;
  }

  private static boolean isKept(String path) {
    return draw(path, "kept", 3) > 0;
  }

  private static int draw(String path, String what, int bound) {
    return new SplittableRandom((path + what).hashCode()).nextInt(bound);
  }
}
