package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.api.Service;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Kiosk;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Till;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Payments;
import dev.skald.tidewell.Tidewell;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A cluster that runs Tidewell and the lab, with its services and a client. */
record World(Cluster cluster, Client client, Provider provider, Post post) {
  /** A service may get this many calls a second for each that may be in flight. */
  private static final int RATE_PER_CALL = 10;

  private static final long RECOVERY_MILLIS = 60_000;

  /**
   * Returns once every node is healthy.
   *
   * @param callLimit the most calls in flight to each service, or 0
   */
  static World start(Layout layout, long seed, int callLimit, @Nullable Consumer<String> reader) {
    World world = found(layout, seed, callLimit, app -> app, reader);
    world.awaitHealth();
    return world;
  }

  /** The same before any time has passed, with whatever {@code more} adds to the application. */
  static World found(
      Layout layout,
      long seed,
      int callLimit,
      UnaryOperator<App> more,
      @Nullable Consumer<String> reader) {
    Post post = new Post();
    Cluster cluster = new Cluster(more.apply(appOf(post, callLimit)), layout, seed, reader);
    Lab.open(cluster.time());
    LogWatch.watch(cluster);
    return new World(cluster, new Client(cluster), new Provider(cluster), post);
  }

  static App appOf(Post post, int callLimit) {
    return Lab.addTo(
        Tidewell.app(Provider.ADDRESS, RATE_PER_CALL * callLimit, callLimit),
        declared(Service.of("post", Post.class, post), callLimit),
        declared(
            Service.of("till", Till.class, new Till(Payments.at(Provider.ADDRESS), post)),
            callLimit),
        declared(Service.of("kiosk", Kiosk.class, new Kiosk(post)), callLimit));
  }

  private static <C> Service<C> declared(Service<C> service, int callLimit) {
    return service
        .withKeyLifetime(Duration.ofHours(3))
        .withAccount("lab")
        .withLimits(RATE_PER_CALL * callLimit, callLimit);
  }

  Timeline time() {
    return cluster.time();
  }

  void awaitHealth() {
    for (long waited = 0; !cluster.healthy(); waited += 10) {
      Invariant.EVERYTHING_ENDS.require(
          waited < RECOVERY_MILLIS, () -> "Not healthy: " + cluster.describe());
      time().runFor(10);
    }
  }
}
