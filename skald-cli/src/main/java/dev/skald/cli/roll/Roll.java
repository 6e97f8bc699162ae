package dev.skald.cli.roll;

import dev.skald.cli.local.Survey;
import dev.skald.cli.local.Survey.Condition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Restarts nodes in waves that a {@link WavePlanner} chooses. The first is one node, and each may
 * be twice as large as the last could be. A wave begins once the last is steady, and has had time
 * to take its shards back.
 */
final class Roll {
  private static final long POLL_MILLIS = 500;

  /** Spaces out the surveys of a large cluster. */
  private static final long POLL_MILLIS_A_NODE = 10;

  /** How long the nodes that came back last get to compile what they have begun to run. */
  private static final long WARM_UP_MILLIS = 2000;

  /** A steady node without room may leave its shards to others for good, which is no danger. */
  private static final long LEADING_MILLIS = 60_000;

  /** A node is left out only once it has not answered for this long. */
  private static final long DOWN_MILLIS = 10_000;

  /** How often a long wait is explained. */
  private static final long TELL_MILLIS = 20_000;

  private static final int MOST_NAMED = 10;

  /** The cluster, and the time. */
  interface Site {
    Survey surveyAll() throws IOException;

    /** Asks only these nodes. */
    Survey survey(List<String> nodes) throws IOException;

    /** Whether the two other replicas of one of that node's shards are known to be cut apart. */
    boolean bridges(String node) throws IOException;

    long millis();

    void sleep(long millis) throws InterruptedException;
  }

  /** Stops a node and starts it again. It is called for all the nodes of a wave at once. */
  interface Restarter {
    void restart(String node) throws IOException, InterruptedException;
  }

  /** Says what is still to be waited for. */
  private interface Check {
    Optional<String> trouble() throws IOException;
  }

  private final Site site;
  private final RollProgress progress;
  private final int largestWave;
  private final Duration timeout;
  private final Consumer<String> say;
  private final Set<String> waiting = new LinkedHashSet<>();
  private final Map<String, Long> answeredAt = new HashMap<>();
  private List<String> wave = List.of();

  Roll(Site site, RollProgress progress, int largestWave, Duration timeout, Consumer<String> say) {
    this.site = site;
    this.progress = progress;
    this.largestWave = largestWave;
    this.timeout = timeout;
    this.say = say;
  }

  /** Returns the nodes that it left out because they are down. */
  List<String> run(List<String> nodes, Restarter restarter)
      throws IOException, InterruptedException {
    nodes.stream().filter(node -> !progress.isDone(node)).forEach(waiting::add);
    revive(restarter);
    for (int size = 1; !waiting.isEmpty(); size = Math.clamp(2L * size, 1, largestWave)) {
      int most = size;
      await(nodes.size(), () -> plan(site.surveyAll(), most));
      if (wave.isEmpty()) {
        break;
      }
      runWave(restarter);
    }
    progress.discard();
    return List.copyOf(waiting);
  }

  /**
   * Starts the nodes that an earlier run left stopped. That takes no copy from any shard, and may
   * be what gives one its majority back, so it needs neither the planner nor the directory.
   */
  private void revive(Restarter restarter) throws IOException, InterruptedException {
    wave = waiting.stream().filter(progress::isBegun).toList();
    long certainAt = site.millis() + DOWN_MILLIS;
    if (!wave.isEmpty()) {
      await(wave.size(), () -> keepOnlyTheSilent(site.survey(wave), certainAt));
    }
    if (!wave.isEmpty()) {
      runWave(restarter);
    }
  }

  private Optional<String> keepOnlyTheSilent(Survey survey, long certainAt) {
    wave =
        wave.stream()
            .filter(survey.nodes()::containsKey)
            .filter(node -> survey.node(node).condition() == Condition.DOWN)
            .toList();
    return wave.isEmpty() || site.millis() >= certainAt
        ? Optional.empty()
        : Optional.of(survey.describe(wave.getFirst()));
  }

  private void runWave(Restarter restarter) throws IOException, InterruptedException {
    wave.forEach(waiting::remove);
    say.accept("Restarting %s, with %d to follow.".formatted(names(wave), waiting.size()));
    progress.begin(wave);
    long began = site.millis();
    restartWave(restarter);
    await(wave.size(), () -> notBack(site.survey(wave), began));
    long giveUpAt = site.millis() + Math.min(LEADING_MILLIS, timeout.toMillis() / 2);
    await(wave.size(), () -> notLeading(site.survey(wave), began, giveUpAt));
    progress.finish(wave);
    site.sleep(waiting.isEmpty() ? 0 : WARM_UP_MILLIS);
  }

  /** Sets the next wave, which is empty if only nodes that are down remain. */
  private Optional<String> plan(Survey survey, int most) throws IOException {
    long now = site.millis();
    waiting.retainAll(survey.nodes().keySet());
    for (String node : waiting) {
      if (survey.node(node).condition() != Condition.DOWN || !answeredAt.containsKey(node)) {
        answeredAt.put(node, now);
      }
    }
    WavePlanner planner = new WavePlanner(survey);
    // If these passed for dead nodes, each new attempt would put a bad build on more.
    List<String> begun = waiting.stream().filter(progress::isBegun).toList();
    if (!begun.isEmpty()) {
      wave = planner.choose(begun, largestWave);
      return wave.isEmpty() ? Optional.of(whyNot(begun, survey, planner)) : Optional.empty();
    }
    wave = planner.choose(waiting.stream().filter(survey::steady).toList(), most);
    for (String node : wave) {
      if (site.bridges(node)) {
        return Optional.of(
            "A shard's majority needs " + node + ", since its peers can't reach each other");
      }
    }
    boolean onlyTheDead =
        waiting.stream().allMatch(node -> now - answeredAt.getOrDefault(node, now) >= DOWN_MILLIS);
    return wave.isEmpty() && !onlyTheDead
        ? Optional.of(whyNot(waiting, survey, planner))
        : relapse(survey);
  }

  /** One node, or a tenth, may fail for other reasons. More are taken for the restart's doing. */
  private Optional<String> relapse(Survey survey) {
    List<String> done = survey.nodes().keySet().stream().filter(progress::isDone).toList();
    List<String> failing = done.stream().filter(node -> !survey.steady(node)).toList();
    return failing.size() > Math.max(1, done.size() / 10)
        ? Optional.of(names(failing) + " came back, but are no longer steady")
        : Optional.empty();
  }

  private static String whyNot(Collection<String> nodes, Survey survey, WavePlanner planner) {
    for (String node : nodes) {
      Optional<String> obstacle = planner.obstacleTo(node);
      if (obstacle.isPresent()) {
        List<String> held =
            nodes.stream().filter(other -> planner.obstacleTo(other).equals(obstacle)).toList();
        String needy = survey.routers().contains(node) ? "The traffic" : "A shard's majority";
        return "%s needs %s, since %s"
            .formatted(needy, names(held), survey.describe(obstacle.get()));
      }
    }
    return nodes.stream().limit(MOST_NAMED).map(survey::describe).collect(Collectors.joining(", "));
  }

  private Optional<String> notBack(Survey survey, long began) {
    for (String name : wave) {
      Survey.Node node = survey.node(name);
      if (node.uptimeMillis() >= site.millis() - began) {
        return Optional.of(name + " has not started again");
      } else if (!survey.steady(name)) {
        return Optional.of(survey.describe(name));
      }
    }
    return Optional.empty();
  }

  private Optional<String> notLeading(Survey survey, long began, long giveUpAt) {
    Optional<String> trouble = notBack(survey, began);
    List<String> following =
        wave.stream().filter(node -> survey.node(node).condition() != Condition.LEADING).toList();
    if (trouble.isPresent() || following.isEmpty()) {
      return trouble;
    } else if (site.millis() < giveUpAt) {
      return Optional.of(survey.describe(following.getFirst()));
    }
    say.accept("Going on, though other nodes still lead shards of " + names(following) + ".");
    return Optional.empty();
  }

  /** If one fails, the others are still seen through, so that none is left stopped. */
  private void restartWave(Restarter restarter) throws IOException, InterruptedException {
    List<Callable<String>> restarts = new ArrayList<>();
    for (String node : wave) {
      restarts.add(
          () -> {
            restarter.restart(node);
            return node;
          });
    }
    List<Throwable> failures = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<String> restart : threads.invokeAll(restarts)) {
        if (restart.state() == Future.State.FAILED) {
          failures.add(restart.exceptionNow());
        }
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(
          failures.stream().map(Throwable::getMessage).collect(Collectors.joining("\n")),
          failures.getFirst());
    }
  }

  private void await(int nodesAsked, Check check) throws IOException, InterruptedException {
    long deadline = site.millis() + timeout.toMillis();
    long tellAt = site.millis() + TELL_MILLIS;
    for (Optional<String> trouble = look(check); trouble.isPresent(); trouble = look(check)) {
      if (site.millis() > deadline) {
        throw new IOException(
            "%s after %d s, so no more nodes are restarted"
                .formatted(trouble.get(), timeout.toSeconds()));
      } else if (site.millis() > tellAt) {
        tellAt += TELL_MILLIS;
        say.accept("Waiting. " + trouble.get() + ".");
      }
      site.sleep(Math.max(POLL_MILLIS, POLL_MILLIS_A_NODE * nodesAsked));
    }
  }

  private static Optional<String> look(Check check) {
    try {
      return check.trouble();
    } catch (IOException unanswered) {
      return Optional.of("The cluster does not answer (" + unanswered.getMessage() + ")");
    }
  }

  private static String names(List<String> nodes) {
    String first = nodes.stream().limit(MOST_NAMED).collect(Collectors.joining(", "));
    return nodes.size() > MOST_NAMED
        ? first + " and " + (nodes.size() - MOST_NAMED) + " more"
        : first;
  }
}
