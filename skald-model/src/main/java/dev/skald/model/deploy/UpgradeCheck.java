package dev.skald.model.deploy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Readies a cluster for another build, or refuses one that would strand work. {@code skald upgrade}
 * and the test kit both run it before they restart any node.
 */
public final class UpgradeCheck {
  private static final long POLL_MILLIS = 250;

  /** The way to a cluster, and to the passing of time. */
  public interface Cluster {
    /** Throws {@link Refused} if the directory does. */
    BuildsView announce(Announcement next);

    void withdraw();

    /** Ends the hold on new work, since the upgrade will not go on. */
    default void withdrawAfter(Exception failure) {
      withdraw();
    }

    /** One page of {@code {"needs": [{"part", "count"}], "next"}}. */
    JsonNode needs(String cursor);

    long millis();

    void sleep(long millis);
  }

  /** The build must not be deployed, for the reason in the message. */
  public static final class Refused extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public Refused(String reason) {
      super(reason);
    }
  }

  private final Cluster cluster;
  private final Manifest build;

  public UpgradeCheck(Cluster cluster, Manifest build) {
    this.cluster = cluster;
    this.build = build;
  }

  /**
   * Stops new work that the build could not do, and waits for what is left of it to end. On success
   * the build stays announced until every node runs it.
   *
   * @param timeoutMillis after which it begins no further wait
   * @param firmTimeoutMillis how long running work is held back before trees get their chance
   */
  public void run(long timeoutMillis, long firmTimeoutMillis) {
    try {
      long deadline = cluster.millis() + timeoutMillis;
      Predicate<String> missing = part -> lacks(part) && !Parts.isAction(part);
      // Running work may need any part in order to end, so at first only clients are held back.
      if (obstacleAfter(false, timeoutMillis / 2, missing) != null) {
        if (obstacleAfter(false, deadline - cluster.millis(), missing.and(Parts::isPlan)) != null) {
          drain(false, 0, missing); // Its refusal names the handlers too.
        }
      }
      // The plans and handlers that stay may be making such work as fast as it ends.
      drainFirmly(deadline, firmTimeoutMillis);
    } catch (RuntimeException failure) {
      cluster.withdrawAfter(failure);
      throw failure;
    }
  }

  /** Announces the build whatever it would strand. */
  public void force() {
    cluster.announce(new Announcement(build, true, true));
  }

  /** One child may hold up the deploy while its sibling waits for it, so trees get their turns. */
  private void drainFirmly(long deadline, long roundMillis) {
    TreeSet<String> parts = new TreeSet<>(build.parts());
    parts.add(Parts.BEGUN_TREES);
    UpgradeCheck forTrees =
        new UpgradeCheck(cluster, new Manifest(build.format(), parts, build.schema()));
    while (obstacleAfter(true, roundMillis, part -> true) != null) {
      String obstacle = forTrees.obstacleAfter(true, roundMillis, part -> true);
      if (cluster.millis() >= deadline) {
        if (obstacle != null) {
          throw new Refused(obstacle);
        }
        drain(true, roundMillis, part -> true);
        return;
      }
    }
  }

  private void drain(boolean firm, long timeoutMillis, Predicate<String> counts) {
    String obstacle = obstacleAfter(firm, timeoutMillis, counts);
    if (obstacle != null) {
      throw new Refused(obstacle);
    }
  }

  /** Null as soon as no work needs a part that {@code counts}. */
  private @Nullable String obstacleAfter(
      boolean firm, long timeoutMillis, Predicate<String> counts) {
    long deadline = cluster.millis() + timeoutMillis;
    while (true) {
      BuildsView view = cluster.announce(new Announcement(build, firm, false));
      if (view.leaving().isEmpty()) {
        return null;
      }
      Predicate<String> leaving = counts.and(part -> lacks(part) || isChanging(view, part));
      Map<String, Long> stranded = stranded(leaving);
      if (firm && view.heard() && stranded.isEmpty()) {
        // A message may have gone from a shard that was read late to one that was read early.
        stranded = stranded(leaving);
      }
      if (view.heard() && stranded.isEmpty()) {
        return null;
      }
      if (cluster.millis() >= deadline) {
        return stranded.isEmpty()
            ? "Some nodes have not heard of the new build."
            : explain(stranded);
      }
      cluster.sleep(POLL_MILLIS);
    }
  }

  private Map<String, Long> stranded(Predicate<String> counts) {
    Map<String, Long> stranded = new TreeMap<>();
    String cursor = "";
    do {
      JsonNode page = cluster.needs(cursor);
      for (String list : List.of("needs", "conditions")) { // A node of 0.5.0 has both.
        for (JsonNode need : page.path(list)) {
          String part = need.path("part").asString();
          if (counts.test(part)) {
            stranded.merge(part, need.path("count").asLong(), Long::sum);
          }
        }
      }
      cursor = page.hasNonNull("next") ? page.get("next").asString() : "";
    } while (!cursor.isEmpty());
    return stranded;
  }

  private boolean isChanging(BuildsView view, String need) {
    return Parts.include(view.leaving(), need)
        || view.leaving().stream()
            .anyMatch(part -> Parts.mayBeStepOf(need, part) && build.isStepWithResult(part));
  }

  private boolean lacks(String part) {
    return !build.meets(part);
  }

  private String describe(String part) {
    return lacks(part) || !build.parts().contains(part)
        ? part
        : "a migration of the result of " + part + " (or its former kind)";
  }

  private String explain(Map<String, Long> stranded) {
    String end =
        stranded.keySet().stream().anyMatch(Parts::isPlan)
            ? ". To give new sagas an earlier plan while those finish, use skald route."
            : ".";
    return stranded.entrySet().stream()
        .map(need -> describe(need.getKey()) + ", needed by " + need.getValue())
        .collect(Collectors.joining("; ", "It lacks code that stored work needs: ", end));
  }
}
