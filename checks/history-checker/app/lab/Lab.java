package lab;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.api.Planned;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.WebhookVerifier;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** An application that only leaves evidence: every turn appends to a list that is never cut. */
public final class Lab {
  private static volatile boolean planted;
  private static volatile boolean slow;

  public static void main(String[] args) {
    Skald.run(args, config -> {
      planted = config.app("bugs").equals("planted");
      slow = config.app("bugs").equals("slow");
      return app(URI.create(config.app("service")));
    });
  }

  static App app(URI service) {
    Retry retry = new Retry(Duration.ofMillis(50), Duration.ofSeconds(1), Duration.ofSeconds(2));
    App app = App.named("lab")
        .object("log", new Log(0, 0, 0, ""))
        .object("temp", new Temp(0))
        .object("box", new Box(0))
        .object("card", new Card("", ""))
        .object("hang", new Hang(0, 0)).saga(Hang.SAGA)
        .service(service("outside", Outside.class, new Outside(service)).withRetry(retry))
        .service(service("metered", Outside.Metered.class, new Outside.Metered(service))
            .withRetry(retry).withLimits(40, 8));
    for (var saga : Flow.SAGAS.values()) app = app.saga(saga);
    for (var saga : Job.SAGAS.values()) app = app.saga(saga).addToFeed(saga.name());
    return app.placeByPrefix("leaf").placeByPrefix("tree")
        .webhook("go", WebhookVerifier.stripe("only-for-this-test"), Job.Hook.class, Job.Hook::delivery)
        .addToFeed("card").index(Index.of(Card.class, "owned").by("owner"))
        .index(Index.of(Job.LEAF, "status").by("status")).index(Index.of(Job.LEAF, "awaiting").by("awaiting"));
  }

  /** Opens a wait's signal to clients. */
  static <W extends Planned.Wait<?, ?, ?>> W exposed(W wait) {
    return declared(wait, "exposed");
  }

  /** Calls a method that an earlier release may lack, and then does not need. */
  @SuppressWarnings("unchecked")
  static <T> T declared(T target, String name, Object... arguments) {
    try {
      for (var method : target.getClass().getMethods()) {
        if (method.getName().equals(name)) return (T) method.invoke(target, arguments);
      }
      return target;
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static <P> Service<P> service(String name, Class<P> type, P instance) {
    return declared(Service.of(name, type, instance).withKeyLifetime(Duration.ofHours(3)), "withAccount", "lab");
  }

  static boolean planted() {
    return planted;
  }

  /** True now and then, and only in the scenario that shows that the checker can fail. */
  static boolean bug() {
    return planted && oneIn(25);
  }

  /** In the slow scenarios, a fifth of the keys take 12 to 18 ms for four seconds in every six. */
  static void dawdle(String key) {
    int hash = Math.floorMod(key.hashCode(), 1 << 20);
    if (slow && hash % 5 == 0 && !key.startsWith("probe") && (mono() / 2_000_000 + hash) % 3 != 0) {
      java.util.concurrent.locks.LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(12_000_000, 18_000_000));
    }
  }

  /** Bytes that do not compress, which keep a "cold" object's row out of the small caches. */
  static String padding(String key) {
    if (!key.startsWith("cold")) return "";
    byte[] bytes = new byte[6000];
    ThreadLocalRandom.current().nextBytes(bytes);
    return java.util.Base64.getEncoder().encodeToString(bytes);
  }

  static boolean oneIn(int n) {
    return ThreadLocalRandom.current().nextInt(n) == 0;
  }

  /** CLOCK_MONOTONIC in microseconds, which all processes of the test share. */
  static long mono() {
    return System.nanoTime() / 1000;
  }
}
